//! Headers and previews: which parts a steward has named, and so which are gathered.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessel_network::shards::{self, Part};
use tessel_protocol::{Header, MAX_BODY_BYTES, MAX_PARTS, Offence, PartRef, Proposal, Slot, ValidatorId};

use super::repairing::SILENCE_INTERVAL;
use super::{Dissemination, Outlook};
use crate::chain::{Block, Place, Stage};
use crate::context::Context;
use crate::event::Event;
use crate::interface::Recipients;
use crate::message::INLINE_BYTES;
use crate::notice::Notice;
use crate::work::{Inputs, Task};

impl Dissemination {
    /// Verifies a steward's first proposal for a slot. A second one is an offence.
    pub fn on_proposal(&self, cx: &mut Context, outlook: Outlook, from: ValidatorId, proposal: &Proposal) {
        let header = &proposal.header;
        match self.proposals.get(&(header.slot, header.proposer)) {
            Some(first) if first.header == *header => {}
            Some(first) => {
                let offence =
                    Offence::Proposals { first: first.clone().into(), second: proposal.clone().into() };
                cx.notify(Notice::Conflict { source: Some(from), offence });
            }
            None if !outlook.welcomes(cx, header.slot, header.proposer) => {}
            None if proposal.clone().verify(&cx.chain).is_none() => cx.distrust(from),
            None => {
                if outlook.blocks.check_parent_certificate(cx, from, header) {
                    cx.notify(Notice::Proposal(proposal.clone().into()));
                }
            }
        }
    }

    /// Starts gathering the body of a verified proposal, which the rules have been told of.
    pub fn admit(&mut self, cx: &mut Context, outlook: Outlook, proposal: Proposal) {
        let header = Arc::new(proposal.header.clone());
        let Header { slot, proposer, transfers, .. } = *header;
        self.proposals.insert((slot, proposer), proposal);
        // A clock that jumps away and back makes this part forget a proposal that the tree still holds.
        let is_rival =
            |block: &Block| block.proposed && block.header.proposer == proposer && block.header != header;
        let is_second = outlook.blocks.of_slot(slot).any(is_rival);
        if is_second || slot <= outlook.blocks.anchor().checkpoint.slot || !outlook.is_viable(&header) {
            return;
        }
        cx.emit(Event::Seen { checkpoint: header.checkpoint(), proposer, transfers });
        cx.notify(Notice::Candidate(Arc::clone(&header)));
        self.repairs.invite(slot, proposer);
        let missing = self.reuse(cx, outlook, slot, &header.parts);
        self.drop_passed_over(cx, outlook, slot, &header.parts);
        if outlook.blocks.backlog_bytes() < cx.limits.backlog_bytes {
            // The header took one hop and the shards take two, so its delay says when they are due.
            let hop = cx.now.duration_since(cx.chain.start_of(slot)).min(cx.chain.slot_duration() / 2);
            let is_overdue =
                missing.first() == header.parts.first() && self.missed_the_start(cx, outlook, &header);
            let wait = if is_overdue { Duration::ZERO } else { hop + cx.chain.duration_of(SILENCE_INTERVAL) };
            self.repairs.schedule(slot, cx.now + wait);
            missing.into_iter().for_each(|name| self.gather(cx, slot, proposer, name, hop));
        }
    }

    /// Whether a block's first part is short of shards that may have been spread before the header.
    /// They were if other parts follow. A node that lacks the parent was away, and cannot tell. One that
    /// waited for another leader until that was overdue (L1) has turned them away.
    fn missed_the_start(&self, cx: &Context, outlook: Outlook, header: &Header) -> bool {
        let [first, rest @ ..] = &header.parts[..] else { return false };
        let held = self.assembler.held(header.slot, first);
        let was_away = outlook.blocks.state_at(header.parent).is_none();
        let turned_away = outlook.rules.is_overdue(cx.now, header.slot);
        let is_coming = held > 0 && self.mending.awaits(header.slot, first);
        (was_away || turned_away || !rest.is_empty()) && held < shards::needed(first) && !is_coming
    }

    /// Takes the parts that came with a proposal: small ones from anyone, and large ones if invited.
    pub fn on_parts(
        &mut self,
        cx: &mut Context,
        outlook: Outlook,
        from: ValidatorId,
        header: &Header,
        parts: &[Bytes],
    ) {
        let is_admitted =
            self.proposals.get(&(header.slot, header.proposer)).is_some_and(|first| first.header == *header);
        let Some(block) = outlook.blocks.get(&header.checkpoint()).filter(|_| is_admitted) else { return };
        let missing = block.missing_parts();
        // A part that is already here may have the length of one that is missing.
        let fits = |bytes: &&Bytes| missing.iter().any(|name| name.bytes as usize == bytes.len());
        let useful = parts.iter().take(MAX_PARTS).filter(fits).cloned();
        let (small, large): (Vec<_>, Vec<_>) = useful.partition(|part| part.len() <= INLINE_BYTES);
        small.into_iter().for_each(|bytes| self.on_part(cx, header.slot, Part::new(bytes)));
        let large_bytes = large.iter().map(Bytes::len).sum();
        if (1..=MAX_BODY_BYTES).contains(&large_bytes) && self.repairs.take_invitation(header.slot, from) {
            cx.work(Task::Commit { slot: header.slot, parts: large });
        }
    }

    /// Follows one preview a slot: that of the best steward known to be present.
    pub fn on_preview(&mut self, cx: &mut Context, outlook: Outlook, from: ValidatorId, named: Inputs) {
        let (slot, names) = (named.slot, named.parts.clone());
        if outlook.rules.expected_proposer(slot) == Some(from)
            && PartRef::fit_a_block(&names)
            && outlook.welcomes(cx, slot, from)
            && !self.proposals.contains_key(&(slot, from))
            && self.previews.follow(from, named)
        {
            self.drop_passed_over(cx, outlook, slot, &[]);
            for name in self.reuse(cx, outlook, slot, &names) {
                self.gather(cx, slot, from, name, Duration::ZERO);
            }
        }
    }

    /// Gives the parts that are here already to all who name them, and returns the other names.
    fn reuse(&mut self, cx: &mut Context, outlook: Outlook, slot: Slot, names: &[PartRef]) -> Vec<PartRef> {
        let is_missing = |name: &PartRef| {
            let in_a_block = || outlook.blocks.of_slot(slot).find_map(|block| block.part(name));
            let held = self.previews.part(slot, name).or_else(in_a_block).cloned();
            held.map(|part| self.on_part(cx, slot, part)).is_none()
        };
        names.iter().copied().filter(is_missing).collect()
    }

    /// Lets go of what a slot's worse stewards have named, so that they cannot add up. A block that
    /// has been found valid stays, since this validator may have voted for it.
    fn drop_passed_over(&mut self, cx: &mut Context, outlook: Outlook, slot: Slot, just_named: &[PartRef]) {
        if self.previews.proposer(slot).is_some_and(|proposer| !outlook.welcomes(cx, slot, proposer)) {
            self.previews.forget(slot);
        }
        let mut named = [just_named, self.previews.named(slot)].concat();
        for Block { checkpoint, header, place, stage, .. } in outlook.blocks.of_slot(slot) {
            let is_unproved = *place < Place::Justified && matches!(stage, Stage::Waiting | Stage::Invalid);
            if is_unproved && !outlook.wants(cx, header) {
                cx.notify(Notice::PassedOver(*checkpoint));
            } else {
                named.extend(&header.parts);
            }
        }
        self.assembler.keep_only(slot, &named);
        self.mending.keep_only(slot, &named);
    }

    /// This validator has signed a block, which is in the tree.
    pub fn on_signed(&mut self, cx: &mut Context, outlook: Outlook, proposal: Proposal) {
        let slot = proposal.header.slot;
        self.proposals.insert((slot, self.me), proposal);
        self.announce(cx, outlook, slot);
    }

    /// Sends this validator's own header for a slot to everyone, after the blocks that it rests on.
    pub fn announce(&self, cx: &mut Context, outlook: Outlook, slot: Slot) {
        let Some(proposal) = self.proposals.get(&(slot, self.me)) else { return };
        if let Some(passed) = outlook.blocks.passed(proposal.header.parent) {
            cx.send(Recipients::Everyone, passed);
        }
        cx.send(Recipients::Everyone, outlook.message_for(proposal, &[]));
    }

    /// The slot's certified proposal, or else the best-ranked one that could still be certified.
    pub(super) fn best_proposal(&self, outlook: Outlook, slot: Slot) -> Option<&Proposal> {
        let stewards = outlook.rules.stewards(slot);
        let proposals = stewards.iter().filter_map(|&steward| self.proposals.get(&(slot, steward)));
        let viable = proposals.filter(|proposal| outlook.is_viable(&proposal.header));
        viable.min_by_key(|proposal| !outlook.is_certified(&proposal.header))
    }
}
