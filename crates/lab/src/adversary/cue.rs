//! A moment of the timetable at which a tactic acts in every slot.

use tessel_consensus::Moment;
use tessel_protocol::{Slot, Time};

use super::Hand;

pub struct Cue {
    /// Milliseconds from a slot's start, were slots 4 s long.
    moment: i64,
    given: Slot,
}

impl Cue {
    pub const fn at(moment: i64) -> Self {
        Self { moment, given: Slot(0) }
    }

    /// The slot whose moment has just come, once. One that passed a quarter of a slot ago is let go.
    pub fn take(&mut self, hand: &Hand) -> Option<Slot> {
        let slot = self.latest(hand);
        let is_fresh = hand.now.since(hand.moment(slot, self.moment)) < hand.chain.slot_ms() / 4;
        (std::mem::replace(&mut self.given, slot) < slot && is_fresh).then_some(slot)
    }

    pub fn next(&self, hand: &Hand) -> Time {
        hand.moment(self.latest(hand) + 1, self.moment)
    }

    fn latest(&self, hand: &Hand) -> Slot {
        Moment::from_millis(self.moment).last_slot(&hand.chain, hand.now)
    }
}
