//! S6: holding a node to its operator's checkpoint, if its store was too far along to start from that.
//!
//! It enters only the epochs that lead to the checkpoint, and in each it holds the checkpoint's certificates, so another
//! branch gives evidence. It answers no client until its own final blocks have reached the checkpoint.
//! E13: the handovers that it was shown while it was epochs behind hold it too.

use tessel_protocol::{Chain, Checkpoint, Handover, TrustedCheckpoint, Verified};

use super::Blocks;
use crate::context::Context;
use crate::interface::{Doubt, Step};
use crate::way::Way;

impl Blocks {
    /// Unless the store has that block as final, or is of the same epochs and has yet to fill it in, behind a later checkpoint
    /// or after the loss of a file.
    pub fn bind(&mut self, chain: &Chain, trusted: &Verified<TrustedCheckpoint>) -> Step {
        let (header, epoch) = (&trusted.header, trusted.header.epoch());
        let stored = self.store.final_header(header.height)?;
        let after = self.store.holes().get(&header.height).map(|hole| self.store.final_header(hole.end));
        let is_in_a_hole =
            after.transpose()?.flatten().is_some_and(|after| header.round <= after.parent.round)
                && chain.of_round(header.round).epoch().number == epoch
                && trusted.is_after(chain, epoch);
        let is_reached =
            self.anchor.checkpoint == header.checkpoint() || is_in_a_hole || stored.as_ref() == Some(header);
        self.trusted = (!is_reached).then(|| trusted.clone());
        Ok(())
    }

    /// Only the very block counts. Another branch may pass its round with no halt, if the fork is spent there.
    pub(super) fn release_if_trusted(&mut self, anchored: Checkpoint) {
        self.trusted.take_if(|it| it.header.round == anchored.round && it.header.checkpoint() == anchored);
    }

    /// The epoch has just begun.
    pub fn accept_trusted(&mut self, cx: &mut Context) -> Step {
        let epoch = cx.chain.epoch().number;
        let Some(trusted) = self.trusted.clone().filter(|it| it.is_after(&cx.chain, epoch)) else {
            return Ok(());
        };
        trusted.certificates_in(epoch).try_for_each(|certificate| self.accept(cx, certificate))
    }

    /// Unless it parts from the handovers that are known already. A halt is never judged again.
    pub fn keep_to(&mut self, chain: &Chain, way: Way) {
        let own = self.closed_into().unwrap_or(chain);
        if !self.is_halted && way.passes(own) && way.passes(&self.store.furthest(chain)) {
            self.destination = Some(way.furthest().clone());
            self.store.show_handovers(way.handovers);
        }
    }

    pub fn is_on_its_way(&self, chain: &Chain) -> bool {
        self.destination.as_ref().is_some_and(|it| chain.epoch().number < it.epoch().number)
    }

    /// Whether the checkpoint and the destination can lie on one branch with this handover.
    pub(super) fn may_close_with(&self, handover: &Handover) -> bool {
        let foreseen = self.destination.as_ref().and_then(|it| it.in_epoch(handover.terms.epoch));
        if foreseen.is_some_and(|it| it.epoch().id() != handover.begins()) {
            return false;
        }
        let closing = &handover.finality.header;
        self.trusted.as_ref().is_none_or(|trusted| match trusted.handovers.get(closing.epoch() as usize) {
            Some(own) => own.finality.header == *closing,
            None => closing.epoch() == trusted.header.epoch() && closing.round > trusted.header.round,
        })
    }

    pub fn checkpoint_doubt(&self, chain: &Chain) -> Option<Doubt> {
        self.trusted.as_ref().map(|trusted| {
            match trusted.is_after(chain, chain.epoch().number)
                && self.anchor.checkpoint.round < trusted.header.round
            {
                true => Doubt::BeforeCheckpoint(trusted.header.height),
                false => Doubt::OffCheckpoint,
            }
        })
    }
}
