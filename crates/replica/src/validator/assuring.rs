//! L12: becoming sure that the disk is no old image, and so a witness for others.

use tessel_consensus::witnesses_needed;
use tessel_protocol::{Role, Round};
use tessel_signer::{Assurance, Signatory};

use super::{Successors, Validator, unless_refused};
use crate::chain::Blocks;
use crate::context::Context;
use crate::event::Event;
use crate::interface::{FewWitnesses, Step};

impl Validator {
    /// Rounds go on after a closing block, and say nothing of how far an earlier life got in the next epoch.
    pub fn review_assurance(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        let head = blocks.head();
        if self.signer.assurance() == Assurance::Sure || blocks.is_halted() || !blocks.is_kept(head) {
            return Ok(());
        }
        let is_open = blocks.header(head).is_some_and(|it| it.role() == Role::Plain {});
        let held = if is_open { self.rules.held_round().min(head.round) } else { Round(0) };
        self.signer.note_held(held)?.into_iter().for_each(|floor| cx.emit(Event::Sure { floor }));
        Ok(())
    }

    pub fn vouch(&mut self, word: Assurance) -> Step {
        Self::vouch_for(&mut self.signer, word)
    }

    pub fn vouch_for(signer: &mut Signatory, word: Assurance) -> Step {
        unless_refused(signer.vouch(word)).map(drop)
    }

    /// With no record, and too few stores among the others, no witness would help.
    pub fn few_witnesses(&self) -> Option<FewWitnesses> {
        let has_way = self.signer.marks().is_some() || self.successors.heard().is_some();
        let may_resume = self.rules.is_oriented() && has_way && !self.rules.may_sign();
        let (sure, mut unheard) =
            self.rules.lacks_witnesses().filter(|_| may_resume || self.rules.has_heard_stores())?;
        if self.successors == Successors::ListenedFor && unheard.is_empty() {
            return None;
        }
        let stranger = self.successors.heard();
        unheard.extend(stranger);
        Some(FewWitnesses { sure, needed: witnesses_needed(self.signer.chain()), unheard, stranger })
    }
}
