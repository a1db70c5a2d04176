//! How many transfers a node may renew for one turn. All nodes together should offer a leader a few blocks' worth, each
//! in proportion to its part of the backlog, which none of them can see.

use std::time::Duration;

use tessel_protocol::{Chain, MAX_BODY_BYTES, Time};

use crate::compact;

/// The smallest allowance, however many validators there are, and the same while blocks are crowded.
const LEAST_ALLOWED_TRANSFERS: [usize; 2] = [64, 16];
/// A node's part of the backlog is judged by the last so many transfers that were paid: half as many again as any block holds.
const SAMPLED_TRANSFERS: usize = MAX_BODY_BYTES / compact::MIN_BYTES * 3 / 2;
/// So many rounds can begin before a block is final, with none of them lost.
const OPEN_ROUNDS: u32 = 2;

/// It is the largest of an equal share, `part`, `earned` and `burst`.
pub(super) struct Allowance {
    slot: Duration,
    slot_transfers: usize,
    /// The most that a usual block can hold, which has the room of two beats.
    pub block_transfers: usize,
    /// An equal share of a slot, since a node that lags spends some on what is paid. While blocks are crowded, of two usual blocks.
    shares: [usize; 2],
    /// About how many of the [`SAMPLED_TRANSFERS`] were this node's clients'. Empty blocks and lost rounds leave it as it is,
    /// so the first honest leader after them can be offered the whole backlog.
    part: usize,
    /// Twice what they lately got into one block.
    earned: usize,
    /// As many as lately became due in one round, or a wallet that starts with a burst or changes its node would climb by doubling.
    ///
    /// That costs clients nothing, so it must not add up or linger while nothing is final. A stall is one long round,
    /// which counts a slot at a time, or a run of lost rounds, each of which halves it.
    burst: usize,
    /// Since the last final block.
    rounds: u32,
    round: Tally,
}

/// Of the present round.
#[derive(Default)]
struct Tally {
    admitted: usize,
    /// Since when `admitted` counts.
    since: Option<Time>,
}

impl Allowance {
    pub fn new(chain: &Chain) -> Self {
        let blocks = chain.beats_per_slot().div_ceil(2) as usize;
        let block_transfers = MAX_BODY_BYTES.min(chain.slot_body_bytes() / blocks) / compact::MIN_BYTES;
        let slot_transfers = chain.slot_body_bytes() / compact::MIN_BYTES;
        let [quiet, busy] =
            LEAST_ALLOWED_TRANSFERS.map(|least| least.max(2 * block_transfers / chain.size()));
        let (slot, shares) = (chain.slot_duration(), [quiet.max(slot_transfers / chain.size()), busy]);
        let (part, earned, burst, rounds, round) = Default::default();
        Self { slot, slot_transfers, block_transfers, shares, part, earned, burst, rounds, round }
    }

    /// A later slot has a final block. A few empty ones do not undo a good record.
    pub fn next_slot(&mut self) {
        (self.earned, self.burst) = (self.earned * 3 / 4, self.burst * 3 / 4);
    }

    pub fn next_round(&mut self) {
        (self.rounds, self.round) = (self.rounds + 1, Tally::default());
        if self.rounds > OPEN_ROUNDS {
            self.burst /= 2;
        }
    }

    pub fn on_time(&mut self, now: Time) {
        let round = &mut self.round;
        if now.distance_to(*round.since.get_or_insert(now)) >= self.slot {
            (round.admitted, round.since) = (0, Some(now));
            self.burst = self.burst * 3 / 4;
        }
    }

    /// A final block paid `all` transfers, of which so many were this node's `own`.
    pub fn paid(&mut self, own: usize, all: usize) {
        (self.earned, self.rounds) = (self.earned.max(2 * own), 0);
        let sampled = SAMPLED_TRANSFERS.min(self.slot_transfers);
        self.part = self.part - self.part * all.min(sampled) / sampled + own;
    }

    pub fn admitted(&mut self, due: usize) {
        self.round.admitted += due;
        self.burst = self.burst.max(self.round.admitted.min(2 * self.block_transfers));
    }

    /// While blocks are crowded, what clients send says nothing of what will be paid, and no block can clear the backlog.
    pub fn whole(&self, is_crowded: bool) -> usize {
        self.unearned(is_crowded).max(self.earned).max(if is_crowded { 0 } else { self.part })
    }

    /// So many that earlier leaders have in hand do not count: about what two blocks take. Without a limit, each leader
    /// would be sent an allowance more than the one before, and soon the whole backlog.
    pub fn in_hand(&self, is_crowded: bool) -> usize {
        self.earned.max(self.unearned(is_crowded) * if is_crowded { 1 } else { 2 })
    }

    /// So many may be peers' transfers. A former leader holds every node's, which would leave no room for those that
    /// only it can send.
    pub fn of_peers(&self, is_crowded: bool) -> usize {
        self.whole(is_crowded) / 2
    }

    fn unearned(&self, is_crowded: bool) -> usize {
        self.shares[usize::from(is_crowded)].max(if is_crowded { 0 } else { self.burst })
    }
}
