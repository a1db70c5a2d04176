//! P5: what a lane may carry, which follows from the chain's parameters.

use std::time::Duration;

use tessel_protocol::{Chain, MAX_BODY_BYTES, Time};

use crate::packers::MOST_LANES;

/// Up to so many validators, a packer sends its shards to each of them itself.
const MOST_UNRELAYED: usize = 24;
/// How many relays a shard has on a worldwide network.
const USUAL_RELAYS: usize = 8;
/// What a packer may send. It is 150 Mbit/s, less what coding and framing add.
const UPLINK_BYTES_S: usize = 13_000_000;
/// A lane may take so many times its even share, since load is uneven.
const SHARES: usize = 2;
const LEAST_LANE_BYTES_S: usize = 20_000;
/// Among many, junk is dear. A lane there gets only so many times its even share of what the chain lately paid, or the second.
const PAID_SHARES: usize = 4;
const ASSURED_LANE_BYTES_S: usize = 256_000;
/// From a batch's sealing until it is final, besides the wait for a beat.
const FLIGHT: Duration = Duration::from_secs(1);
/// A batch lasts for so many blocks, and those of half a slot.
const LEAST_LIFETIME: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Bounds {
    pub lanes: usize,
    pub is_relayed: bool,
    /// A lane's quota.
    pub lane_bytes_s: usize,
    /// What that comes to in the time from a batch's sealing until it is final.
    pub lane_flight: usize,
    /// What a lane may have unpaid while the lanes are not crowded, and what all may together. Neither follows what was
    /// lately paid, or each gap between blocks would keep the next block short.
    pub lane_window: usize,
    pub window: usize,
    /// A batch may be cited by the blocks of so many heights above its own.
    pub lifetime: u32,
    /// The least time between two batches that are not full.
    pub tick: Duration,
    /// How often a validator greets each packer.
    pub period: Duration,
}

impl Bounds {
    /// The most that they can be.
    pub fn of(chain: &Chain) -> Self {
        Self::at_load(chain, chain.slot_body_bytes())
    }

    /// While the chain pays so much in a second.
    pub fn at_load(chain: &Chain, paid_bytes_s: usize) -> Self {
        let (lanes, is_relayed) = (chain.size().min(MOST_LANES), chain.size() > MOST_UNRELAYED);
        let copies = if is_relayed { USUAL_RELAYS } else { chain.size().max(2) - 1 };
        let bytes_s = chain.slot_body_bytes() * 1_000 / chain.slot_ms() as usize;
        let earned = if is_relayed {
            ASSURED_LANE_BYTES_S.max(PAID_SHARES * paid_bytes_s / lanes)
        } else {
            usize::MAX
        };
        let share = SHARES * bytes_s / lanes;
        let lane_bytes_s = share.min(earned).min(UPLINK_BYTES_S / copies).max(LEAST_LANE_BYTES_S);
        let in_flight =
            |bytes_s: usize| bytes_s * (FLIGHT + chain.beat_duration()).as_millis() as usize / 1_000;
        Self {
            lanes,
            is_relayed,
            lane_bytes_s,
            lane_flight: in_flight(lane_bytes_s),
            lane_window: in_flight(share.max(LEAST_LANE_BYTES_S)),
            window: in_flight(bytes_s.max(LEAST_LANE_BYTES_S)),
            lifetime: LEAST_LIFETIME + chain.beats_per_slot() / 2,
            // Among many, each batch costs everyone two datagrams and a signature check, however little it holds.
            tick: Duration::from_millis((2 * chain.size() as u64).clamp(15, 40)),
            period: chain.slot_duration() / 2,
        }
    }

    /// Whether a block with a body of this length had room for more.
    pub fn had_room(chain: &Chain, body_bytes: usize) -> bool {
        body_bytes < (chain.slot_body_bytes() / chain.beats_per_slot() as usize).min(MAX_BODY_BYTES) * 7 / 8
    }

    /// What a batch takes of its lane's quota. Even an empty one is work, so a lane has at most 400 in a second.
    pub(crate) fn charge(&self, bytes: usize) -> usize {
        bytes.max(self.lane_bytes_s / 400)
    }

    /// How long a lane takes to carry so much.
    pub(crate) fn time_us(&self, bytes: usize) -> u64 {
        bytes as u64 * 1_000_000 / self.lane_bytes_s as u64
    }
}

/// An allowance that comes back as time passes. It begins whole, and may be overdrawn.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Allowance {
    whole_at_us: u64,
}

/// How fast an [`Allowance`] comes back, and how much it holds.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pace {
    pub per_second: usize,
    pub burst: usize,
}

impl Allowance {
    pub fn left(&self, pace: Pace, now: Time) -> usize {
        let owed_us = self.whole_at_us.saturating_sub(1_000 * now.0);
        pace.burst.saturating_sub((owed_us * pace.per_second as u64 / 1_000_000) as usize)
    }

    pub fn spend(&mut self, amount: usize, pace: Pace, now: Time) {
        self.whole_at_us =
            self.whole_at_us.max(1_000 * now.0) + amount as u64 * 1_000_000 / pace.per_second as u64;
    }

    /// Spends the amount if anything is left, and says whether it was.
    pub fn try_spend(&mut self, amount: usize, pace: Pace, now: Time) -> bool {
        let is_left = self.left(pace, now) > 0;
        self.spend(if is_left { amount } else { 0 }, pace, now);
        is_left
    }
}
