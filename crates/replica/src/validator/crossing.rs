//! E4 to E6: signing in the next epoch.
//!
//! A wiped validator may already have voted there. L12 covers that, but takes seconds. If the origin's hash depends on a
//! challenge that was drawn in this run, no earlier run can have signed over it, and the validator signs at once.

use std::sync::Arc;

use tessel_consensus::{Highest, Input};
use tessel_protocol::{Checkpoint, Marks};
use tessel_signer::Signatory;
use tessel_store::StoreError;

use super::questions::Questions;
use super::{Validator, unless_refused};
use crate::chain::Blocks;
use crate::context::Context;
use crate::event::{Detail, Event};
use crate::interface::{Fault, Step};

fn is_witnessed(cx: &Context, blocks: &Blocks, witness: Option<Checkpoint>) -> Result<bool, StoreError> {
    witness.map_or(Ok(false), |it| blocks.store().precedes(&cx.chain, it))
}

/// Whether the store's headers begin after the witness of a record that has yet to be carried.
fn lacks_witness(blocks: &Blocks, signer: &Signatory) -> Result<bool, Fault> {
    let Some(witness) = signer.witness_to_carry() else { return Ok(false) };
    Ok(blocks
        .store()
        .first_final_after(witness.round - 1)?
        .is_some_and(|it| it.parent.round >= witness.round))
}

impl Validator {
    /// Takes a signer to the epoch that the store is in. Its record goes with it if its witness is on this branch.
    pub fn bring(cx: &Context, blocks: &Blocks, signer: &mut Signatory) -> Step {
        let is_witnessed = is_witnessed(cx, blocks, signer.witness())?;
        Ok(signer.enter(Arc::clone(&cx.chain), is_witnessed, |closed| blocks.store().handover(closed))?)
    }

    /// Whether the record's witness, which lay among the headers that a checkpoint left out, has now come and is on this branch.
    pub fn has_found_witness(&mut self, cx: &Context, blocks: &Blocks) -> Result<bool, Fault> {
        if !self.awaits_witness {
            return Ok(false);
        }
        self.awaits_witness = lacks_witness(blocks, &self.signer)?;
        Ok(!self.awaits_witness && is_witnessed(cx, blocks, self.signer.witness_to_carry())?)
    }

    /// The handover is synced. Nothing that peers have said, or that a start has made sure of, holds any longer.
    pub fn enter_epoch(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        Self::bring(cx, blocks, &mut self.signer)?;
        self.awaits_witness = self.signer.witness_to_carry().is_some();
        let (clock, highest) = (cx.now, Highest { finalized: cx.chain.origin().round, ..Highest::default() });
        self.rules.next_epoch(Arc::clone(&cx.chain), clock, highest);
        cx.trace(|| Some(Detail::NextEpoch { clock, highest, is_carried: self.signer.marks().is_some() }));
        (self.questions, self.askers) = (Questions::new(cx), Default::default());
        (self.has_rejoined, self.has_started_over) = (false, false);
        // The rounds after the closing block are counted again.
        Ok(())
    }

    pub fn signer(&self) -> &Signatory {
        &self.signer
    }

    /// The node goes on as a follower.
    pub fn into_signer(self) -> Signatory {
        self.signer
    }

    /// It may have signed in this epoch already, in this very run, so only L12 lets it sign.
    pub fn forgo_crossing(&mut self) {
        self.has_started_over = true;
    }

    /// This final block met a challenge of this run.
    pub fn on_witness(&mut self, cx: &mut Context, blocks: &Blocks, witness: Checkpoint) -> Step {
        let is_fresh = witness.round <= cx.chain.origin().round && !self.has_started_over;
        if blocks.is_halted() {
            return Ok(());
        }
        if is_fresh && !self.rules.may_sign() && unless_refused(self.signer.cross(witness))?.is_some() {
            let origin = cx.chain.origin();
            self.input(cx, Input::Cross { origin: origin.round });
            cx.emit(Event::Resumed { marks: Marks::default(), from_record: false, head: origin });
        }
        Ok(self.signer.note_witness(witness)?)
    }
}
