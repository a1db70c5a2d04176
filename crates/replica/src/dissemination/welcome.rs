//! Whose blocks are worth taking in. Any steward can make one up, so most are not.

use tessel_consensus::{Consensus, Moment, timetable};
use tessel_protocol::{Header, Interval, PartRef, Proposal, Reached, Slot, ValidatorId};
use tessel_signer::LEAD_SLOTS;

use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{INLINE_BYTES, Message};

/// A steward other than the first is heard from this moment on, which is when the first's call has
/// reached everyone on a fast network. An honest one says nothing until a quarter of a second later.
const STAND_INS_FROM: Moment = timetable::PRESENT.minus(Interval::from_millis(250));

/// What dissemination reads of the rest of a validator.
#[derive(Clone, Copy)]
pub struct Outlook<'a> {
    pub blocks: &'a Blocks,
    pub rules: &'a Consensus,
    /// S8: the latest sum of timeouts that this validator has made or been sent.
    pub reached: Option<&'a Reached>,
}

impl Outlook<'_> {
    /// Whether to take in, or relay, anything of a steward's block.
    pub(super) fn welcomes(self, cx: &Context, slot: Slot, proposer: ValidatorId) -> bool {
        !self.blocks.is_halted()
            && slot >= self.blocks.certificates().justified_slot()
            && self.rules.welcomes(cx.now, slot, proposer)
            && (cx.now >= STAND_INS_FROM.of(&cx.chain, slot) || self.rules.stewards(slot)[0] == proposer)
    }

    /// Whether a block is certified, or could still be: one that skips a final block never will.
    pub(super) fn is_viable(self, header: &Header) -> bool {
        header.parent.slot >= self.blocks.certificates().finalized_slot() || self.is_certified(header)
    }

    pub(super) fn is_certified(self, header: &Header) -> bool {
        self.blocks.certificates().get(&header.link()).is_some()
    }

    /// Whether a block's body is worth holding.
    pub(super) fn wants(self, cx: &Context, header: &Header) -> bool {
        self.is_certified(header)
            || (self.is_viable(header) && self.welcomes(cx, header.slot, header.proposer))
    }

    /// A proposal as it is sent: with its small parts, the `wanted` ones, and all that a voter's signer needs.
    pub(super) fn message_for(self, proposal: &Proposal, wanted: &[PartRef]) -> Message {
        let (header, block) = (&proposal.header, self.blocks.get(&proposal.header.checkpoint()));
        let names =
            header.parts.iter().filter(|name| wanted.contains(name) || name.bytes as usize <= INLINE_BYTES);
        let parts = names.filter_map(|name| Some(block?.part(name)?.bytes().clone())).collect();
        let reached = self.reached.filter(|_| header.parent.slot + LEAD_SLOTS < header.slot);
        Message::Proposal {
            proposal: proposal.clone().into(),
            parts,
            reached: reached.cloned().map(Box::new),
        }
    }

    /// Whether a block's body is worth checking now.
    pub fn could_vote_for(self, cx: &Context, header: &Header) -> bool {
        cx.now >= timetable::VOTE_FROM.of(&cx.chain, header.slot) && self.wants(cx, header)
    }
}
