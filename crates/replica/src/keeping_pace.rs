//! S8 in a stall: showing the signer, and the voters, that a quorum has reached a block's slot.
//!
//! The signer signs nothing far ahead of a quorum, and as a rule a block's parent is recent enough to
//! show that it is not. Otherwise its proposer has waited for a quorum of reports, and their sum goes
//! out with the header. That takes no further message.

use tessel_protocol::{Reached, ValidatorId, Verified};

use crate::interface::Step;
use crate::{Event, Replica};

/// The latest sum of reports that this validator has made or been sent.
#[derive(Default)]
pub struct Pace(Option<Verified<Reached>>);

impl Replica {
    pub(crate) fn on_reached(&mut self, from: ValidatorId, reached: &Reached) -> Step {
        if self.validator.as_ref().is_some_and(|validator| validator.signer.reached() < reached.slot) {
            let Some(reached) = reached.clone().verify(&self.cx.chain) else { return self.distrust(from) };
            self.see_reached(reached);
        }
        Ok(())
    }

    pub(crate) fn see_reached(&mut self, reached: Verified<Reached>) {
        let Some(validator) = &mut self.validator else { return };
        let event = Event::Reached { slot: reached.slot, signers: reached.signers.clone() };
        validator.signer.see_reached(&reached);
        if validator.pace.0.as_ref().is_none_or(|latest| latest.slot < reached.slot) {
            validator.pace = Pace(Some(reached));
        }
        self.cx.emit(event);
        self.stale = true;
    }
}

impl crate::voting::Validator {
    pub fn outlook<'a>(&'a self, blocks: &'a crate::chain::Blocks) -> crate::dissemination::Outlook<'a> {
        crate::dissemination::Outlook { blocks, rules: &self.rules, reached: self.pace.0.as_deref() }
    }
}
