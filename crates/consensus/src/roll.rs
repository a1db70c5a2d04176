//! What a validator has heard about one slot.

use tessel_protocol::{Slot, Time};

use crate::tally::Timeouts;
use crate::{Call, STEWARDS};

#[derive(Default)]
pub struct Roll {
    /// L1: the ranks that answered each call, a bit each.
    answered: [u16; 2],
    /// L1: those whose second call came as on a fast network.
    near: u16,
    /// The parent's slot, for each steward whose signed header has been seen.
    proposed: [Option<Slot>; STEWARDS],
    /// L7: the highest head that each steward has shown.
    pub shown: [Slot; STEWARDS],
    /// L6: the witness seats that have not seen the slot justified, a bit each.
    pub misses: u32,
    /// L7: the timeouts of the slot before, if this validator is a steward.
    pub timeouts: Option<Timeouts>,
}

impl Roll {
    /// The best rank that answered `call`, or has proposed. A steward whose head was below `floor`
    /// does not count: it has been cut off, and the others may have passed it over already.
    pub fn best(&self, call: Call, floor: Slot) -> Option<usize> {
        let heard = |rank| self.has_proposed(rank) || self.answered[call as usize] >> rank & 1 == 1;
        (0..STEWARDS).find(|&rank| heard(rank) && self.shown[rank] >= floor)
    }

    /// Whether the best steward of the second call is near, and has not proposed.
    pub fn is_kept_waiting(&self, floor: Slot) -> bool {
        self.best(Call::Second, floor)
            .is_some_and(|rank| self.near >> rank & 1 == 1 && !self.has_proposed(rank))
    }

    fn has_proposed(&self, rank: usize) -> bool {
        self.proposed[rank].is_some()
    }

    /// The best rank that has proposed on a parent no lower than `parent`.
    pub fn best_on(&self, parent: Slot) -> Option<usize> {
        self.proposed.iter().position(|&proposed| proposed >= Some(parent))
    }

    /// Whether any steward has proposed on a parent in this slot.
    pub fn has_block_on(&self, parent: Slot) -> bool {
        self.proposed.contains(&Some(parent))
    }

    /// Whether the best steward of the first call has proposed.
    pub fn is_under_way(&self, floor: Slot) -> bool {
        self.best(Call::First, floor).is_some_and(|rank| self.has_proposed(rank))
    }

    pub fn note_present(&mut self, rank: usize, call: Call, head: Slot) {
        self.answered[call as usize] |= 1 << rank;
        self.shown[rank] = self.shown[rank].max(head);
    }

    pub fn note_near(&mut self, rank: usize) {
        self.near |= 1 << rank;
    }

    pub fn note_proposal(&mut self, rank: usize, parent: Slot) {
        self.proposed[rank] = Some(parent);
        self.shown[rank] = self.shown[rank].max(parent);
    }

    /// When most of the timeouts were in, once a quorum is.
    pub fn timed_out_at(&self) -> Option<Time> {
        self.timeouts.as_ref()?.complete_at()
    }
}
