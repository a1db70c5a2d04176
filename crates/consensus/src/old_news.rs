//! L1: which final blocks a steward can be expected to have.

use std::collections::VecDeque;

use tessel_protocol::{Chain, Slot, Time};

use crate::timetable::STALL_SLOTS;

/// The part of a rising slot number that is no longer news. Colluders choose the moment at which a
/// certificate of theirs is shown, so it counts against a steward only after a slot in which to fetch the block.
#[derive(Default)]
pub(crate) struct OldNews {
    slot: Slot,
    fresh: VecDeque<Heard>,
}

struct Heard {
    slot: Slot,
    at: Time,
}

impl OldNews {
    /// The highest value that has been known for a slot, or is more than a stall ago.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Takes in the latest value.
    pub fn update(&mut self, chain: &Chain, now: Time, latest: Slot) {
        if latest > self.fresh.back().map_or(self.slot, |heard| heard.slot) {
            self.fresh.push_back(Heard { slot: latest, at: now });
        }
        // The clock may have been set back.
        self.fresh.iter_mut().for_each(|heard| heard.at = heard.at.min(now));
        while let Some(heard) = self.fresh.pop_front_if(|heard| heard.at + chain.slot_duration() <= now) {
            self.slot = self.slot.max(heard.slot);
        }
        // A steward that is back from a long absence must know at once that it has been passed over. Colluders
        // that hide blocks for this long stall the chain, and then only small blocks count, which travel with timeouts.
        self.slot = self.slot.max(latest.min(chain.slot_at(now) - STALL_SLOTS));
    }
}
