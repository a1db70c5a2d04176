//! How fast a node forwards while its links seem slow.
//!
//! They may be slow because its own uplink is thin and full. Every vote then waits behind its transfers, rounds are lost,
//! and each lost round has the backlog sent once more. A node cannot tell that from distance. So it holds itself to a few
//! times what its clients get paid: that is enough on any link, and it falls if the chain falters.

use std::time::Duration;

use tessel_protocol::{Chain, Interval, Time};

/// No link on Earth takes so long, unless it has a queue.
const SLOW_HOP: Interval = Interval::from_millis(400);
/// The ration holds for so long afterwards, since it is what has emptied the queue.
const HELD_SLOTS: u32 = 4;
/// With slots of 4 s that is 2 Mbit/s.
const LEAST_TRANSFERS_IN_A_SLOT: usize = 8_000;
const COPIES_OF_EACH_PAID: usize = 3;
/// This part of a slot's ration may leave at once.
const BURST_PART: u32 = 4;

#[derive(Default)]
pub(super) struct Ration {
    slot: Duration,
    slow_hop: Duration,
    was_slow: Option<Time>,
    /// The clients' transfers that were paid. It is halved once in a slot.
    pub paid: usize,
    halved: Time,
    /// When all that was sent would have left at the ration's rate.
    spent_until: Time,
}

impl Ration {
    pub fn new(chain: &Chain) -> Self {
        Self { slot: chain.slot_duration(), slow_hop: chain.duration_of(SLOW_HOP), ..Self::default() }
    }

    pub fn on_hop(&mut self, now: Time, hop: Duration) {
        let is_held = |at: &Time| now.distance_to(*at) < HELD_SLOTS * self.slot;
        self.was_slow = (hop > self.slow_hop).then_some(now).or(self.was_slow.filter(is_held));
        if now.distance_to(self.halved) >= self.slot {
            (self.paid, self.halved) = (self.paid / 2, now);
        }
    }

    /// So many transfers have been sent. Returns when more may be.
    pub fn spend(&mut self, now: Time, transfers: usize) -> Time {
        let in_a_slot = LEAST_TRANSFERS_IN_A_SLOT.max(COPIES_OF_EACH_PAID * self.paid);
        let took = self.slot.mul_f64(transfers as f64 / in_a_slot as f64);
        // The clock may have jumped back.
        self.spent_until = self.was_slow.map_or(now, |_| self.spent_until.clamp(now, now + self.slot) + took);
        self.spent_until - self.slot / BURST_PART
    }
}
