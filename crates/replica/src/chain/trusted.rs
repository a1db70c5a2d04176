//! S6: holding a node to its operator's checkpoint, if its store was too far along to start from that.
//!
//! It enters only the epochs that lead to the checkpoint, and in each it holds the checkpoint's certificates, so another
//! branch gives evidence. It answers no client until its own final blocks have reached the checkpoint.

use tessel_protocol::{Chain, Handover, TrustedCheckpoint, Verified};

use super::Blocks;
use crate::context::Context;
use crate::interface::{Doubt, Step};

impl Blocks {
    pub fn bind(&mut self, chain: &Chain, trusted: &Verified<TrustedCheckpoint>) {
        self.trusted = Some(trusted.clone());
        self.release_if_reached(chain);
    }

    /// A block that is final in the checkpoint's epoch, and in no earlier round, descends from it or has halted this node.
    pub(super) fn release_if_reached(&mut self, chain: &Chain) {
        self.trusted.take_if(|trusted| {
            let (round, epoch) = (trusted.header.round, trusted.header.epoch());
            self.anchor.checkpoint.round >= round
                && chain.of_round(round).epoch().number == epoch
                && trusted.is_after(chain, epoch)
        });
    }

    /// The epoch has just begun.
    pub fn accept_trusted(&mut self, cx: &mut Context) -> Step {
        let epoch = cx.chain.epoch().number;
        let Some(trusted) = self.trusted.clone().filter(|it| it.is_after(&cx.chain, epoch)) else {
            return Ok(());
        };
        trusted.certificates_in(epoch).try_for_each(|certificate| self.accept(cx, certificate))
    }

    /// Whether the checkpoint can lie on one branch with this handover.
    pub(super) fn may_close_with(&self, handover: &Handover) -> bool {
        let closing = &handover.finality.header;
        self.trusted.as_ref().is_none_or(|trusted| match trusted.handovers.get(closing.epoch() as usize) {
            Some(own) => own.finality.header == *closing,
            None => closing.epoch() == trusted.header.epoch() && closing.round > trusted.header.round,
        })
    }

    pub fn checkpoint_doubt(&self, chain: &Chain) -> Option<Doubt> {
        self.trusted.as_ref().map(|trusted| match trusted.is_after(chain, chain.epoch().number) {
            true => Doubt::BeforeCheckpoint(trusted.header.height),
            false => Doubt::OffCheckpoint,
        })
    }
}
