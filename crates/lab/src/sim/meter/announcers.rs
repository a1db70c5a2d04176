//! Only stewards tell everyone of a certificate. The bound on deliveries shows a return of all-to-all
//! only among hundreds of validators. This shows it as soon as some are not stewards.

use tessel_consensus::{Roster, Signal};
use tessel_protocol::{Slot, ValidatorId};
use tessel_replica::{Message, Output, Recipients};

/// A vote for the next slot is counted by the stewards of up to two slots after that.
const AHEAD_SLOTS: u32 = 3;

#[derive(Default)]
pub struct Announcer {
    /// The slot that the process's clock shows, and the latest that it ever has.
    present: Slot,
    reached: Slot,
    reported: bool,
}

impl Announcer {
    pub fn reach(&mut self, slot: Slot) {
        (self.present, self.reached) = (slot, self.reached.max(slot));
    }

    /// Describes the first announcement by a validator that has not been a steward since the certificate's slot.
    pub fn see(&mut self, roster: &Roster, me: ValidatorId, output: &Output) -> Option<String> {
        let Output::Send { to: Recipients::Everyone, message } = output else { return None };
        let Message::Signal { signal: Signal::Certified, best: Some(best) } = &**message else { return None };
        let first = best.justified.iter().chain(&best.finalized).map(|it| it.vote.target().slot).min()?;
        // A witness speaks of the slot that its clock shows, which may be behind.
        let first = first.min(self.present);
        let last = self.reached + AHEAD_SLOTS;
        let is_steward = (first.0..=last.0).any(|slot| roster.rank(Slot(slot), me).is_some());
        (!is_steward && !std::mem::replace(&mut self.reported, true)).then(|| {
            format!("it told everyone of a certificate, and is no steward of slots {first} to {last}")
        })
    }
}
