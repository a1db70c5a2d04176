//! Putting a proposed block together: its header from the proposer, its shards from the relays,
//! and whatever is lost from a peer. Whole parts are the last resort, after `mending`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tessel_consensus::timetable::{self, CURRENT_SLOTS};
use tessel_network::shards::{self, Assembler, Part, Shard};
use tessel_protocol::{Checkpoint, Header, MAX_BODY_BYTES, MAX_PARTS, Offence, PartRef, Proposal};
use tessel_protocol::{Slot, Time, ValidatorId};

use crate::blocks::{Block, Place, Stage};
use crate::job::Task;
use crate::message::INLINE_BYTES;
use crate::replica::Step;
use crate::validity::Inputs;
use crate::{Event, Fault, Message, Recipients, Replica, Request};

/// A block is repaired when none of its shards has come for this long.
const SILENCE_MS: u64 = 400;
/// A steward other than the first is heard from this moment on, which is when the first's call has
/// reached everyone on a fast network. An honest one says nothing until a quarter of a second later.
const STAND_INS_FROM: i64 = timetable::PRESENT - 250;
/// A node that is catching up gathers no new bodies while so many bytes wait to be executed.
const BACKLOG_BYTES: u64 = 32_000_000;

pub struct Arrivals {
    pub assembler: Option<Assembler>,
    /// The first proposal of each steward, for the current slots.
    proposals: BTreeMap<(Slot, ValidatorId), Proposal>,
    /// When to ask for what is missing of each current slot.
    repairs: BTreeMap<Slot, Time>,
    /// Whole parts are taken once from the proposer, and once for each time that a peer is asked.
    invited: BTreeSet<(Slot, ValidatorId)>,
    /// Peers that have had a body from this node, by slot. Each gets one.
    repaired: BTreeSet<(Slot, ValidatorId)>,
}

impl Arrivals {
    pub fn new(assembler: Option<Assembler>) -> Self {
        let (invited, repaired) = (BTreeSet::new(), BTreeSet::new());
        Self { assembler, proposals: BTreeMap::new(), repairs: BTreeMap::new(), invited, repaired }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.repairs.values().min().copied()
    }

    pub fn enter(&mut self, slot: Slot) {
        let current = slot - CURRENT_SLOTS..=slot + 1;
        self.proposals.retain(|(slot, _), _| current.contains(slot));
        self.repairs.retain(|slot, _| current.contains(slot));
        self.invited.retain(|(slot, _)| current.contains(slot));
        self.repaired.retain(|(slot, _)| current.contains(slot));
        self.assembler.iter_mut().for_each(|assembler| assembler.forget_before(*current.start()));
    }
}

impl Replica {
    /// Whether to take in, or relay, anything of a steward's block.
    pub(crate) fn welcomes(&mut self, slot: Slot, proposer: ValidatorId) -> bool {
        let now = self.now;
        !self.halted
            && slot >= self.best_slots().0
            && self.validator.as_mut().is_some_and(|validator| validator.rules.welcomes(now, slot, proposer))
            && (now >= timetable::at(&self.chain, slot, STAND_INS_FROM)
                || self.roster.stewards(slot)[0] == proposer)
    }

    /// Whether a block is certified, or could still be: one that skips a final block never will.
    fn is_viable(&self, header: &Header) -> bool {
        header.parent.slot >= self.best_slots().1 || self.is_certified(header)
    }

    fn is_certified(&self, header: &Header) -> bool {
        self.witness.get(&header.link()).is_some()
    }

    /// Whether a block's body is worth holding and checking.
    pub(crate) fn wants(&mut self, header: &Header) -> bool {
        self.is_certified(header) || (self.is_viable(header) && self.welcomes(header.slot, header.proposer))
    }

    /// Follows one preview a slot: that of the best steward known to be present.
    pub(crate) fn on_preview(
        &mut self,
        from: ValidatorId,
        slot: Slot,
        parent: Checkpoint,
        parts: &[PartRef],
    ) {
        let expected = self.validator.as_mut().and_then(|validator| validator.rules.expected_proposer(slot));
        if expected == Some(from)
            && PartRef::fit_a_block(parts)
            && self.welcomes(slot, from)
            && !self.arrivals.proposals.contains_key(&(slot, from))
            && self.ahead.follow(from, Inputs { parent, slot, parts: parts.to_vec() })
        {
            self.drop_passed_over(slot);
            parts.iter().for_each(|&part| self.want(slot, from, part, 0));
        }
    }

    /// Lets go of what a slot's worse stewards have named, so that they cannot add up. A block that
    /// has been found valid stays, since this validator may have voted for it.
    fn drop_passed_over(&mut self, slot: Slot) {
        let is_unproved = |block: &&mut Block| {
            block.place < Place::Justified && matches!(block.stage, Stage::Waiting | Stage::Invalid)
        };
        let unproved = self.blocks.of_slot(slot).filter(is_unproved);
        for header in unproved.map(|block| Arc::clone(&block.header)).collect::<Vec<_>>() {
            if !self.wants(&header) {
                self.blocks.tree.remove(&header.checkpoint());
            }
        }
        if self.ahead.proposer(slot).is_some_and(|proposer| !self.welcomes(slot, proposer)) {
            self.ahead.forget(slot);
        }
        let mut named = self.ahead.named(slot).to_vec();
        self.blocks.of_slot(slot).for_each(|block| named.extend(&block.header.parts));
        self.arrivals.assembler.iter_mut().for_each(|assembler| assembler.keep_only(slot, &named));
        self.mending.keep_only(slot, &named);
    }

    pub(crate) fn on_proposal(&mut self, from: ValidatorId, proposal: &Proposal, parts: &[Bytes]) -> Step {
        let (slot, proposer) = (proposal.header.slot, proposal.header.proposer);
        match self.arrivals.proposals.get(&(slot, proposer)) {
            Some(first) if first.header == proposal.header => {}
            Some(first) => {
                let offence =
                    Offence::Proposals { first: first.clone().into(), second: proposal.clone().into() };
                return self.accuse(Some(from), offence);
            }
            None => {
                if !self.welcomes(slot, proposer) || !self.admit_proposal(from, proposal)? {
                    return Ok(());
                }
            }
        }
        let Some(block) = self.blocks.tree.get(&proposal.header.checkpoint()) else { return Ok(()) };
        let missing = block.missing_parts();
        // A part that is already here may have the length of one that is missing.
        let fits = |bytes: &&Bytes| missing.iter().any(|part| part.bytes as usize == bytes.len());
        let useful = parts.iter().take(MAX_PARTS).filter(fits).cloned();
        let (small, large): (Vec<_>, Vec<_>) = useful.partition(|part| part.len() <= INLINE_BYTES);
        small.into_iter().for_each(|bytes| self.on_part(slot, &Part::new(bytes)));
        let large_bytes = large.iter().map(Bytes::len).sum();
        if (1..=MAX_BODY_BYTES).contains(&large_bytes) && self.arrivals.invited.remove(&(slot, from)) {
            self.work(Task::Commit { slot, parts: large });
        }
        Ok(())
    }

    /// Checks a steward's first proposal for a slot, and starts gathering its body.
    fn admit_proposal(&mut self, from: ValidatorId, proposal: &Proposal) -> Result<bool, Fault> {
        if proposal.clone().verify(&self.chain).is_none() {
            return self.distrust(from).map(|()| false);
        }
        let header = &proposal.header;
        if !self.take_parent_certificate(from, header)? {
            return Ok(false);
        }
        self.remember(proposal.clone());
        let checkpoint = header.checkpoint();
        // A clock that jumps away and back makes `arrivals` forget a proposal that the tree still holds.
        let is_rival = |block: &mut Block| {
            block.proposed && block.header.proposer == header.proposer && *block.header != *header
        };
        let is_second = self.blocks.of_slot(header.slot).any(is_rival);
        if is_second || checkpoint.slot <= self.blocks.anchor.checkpoint.slot || !self.is_viable(header) {
            return Ok(false);
        }
        self.emit(Event::Seen { checkpoint, proposer: header.proposer, transfers: header.transfers });
        self.blocks.insert(checkpoint, Arc::new(header.clone())).proposed = true;
        self.arrivals.invited.insert((header.slot, header.proposer));
        header.parts.iter().for_each(|name| _ = self.reuse(header.slot, name));
        self.drop_passed_over(header.slot);
        self.stale = true;
        if self.blocks.backlog_bytes() < BACKLOG_BYTES {
            // The header took one hop and the shards take two, so its delay says when they are due.
            let hop = self.now.since(self.chain.start_of(header.slot)).min(self.chain.slot_ms() / 2);
            let due = if self.missed_the_start(checkpoint) {
                self.now
            } else {
                self.now + hop + self.chain.scaled(SILENCE_MS)
            };
            self.arrivals.repairs.insert(header.slot, due);
            header.parts.iter().for_each(|&part| self.want(header.slot, header.proposer, part, hop));
        }
        Ok(true)
    }

    /// Whether a block's first part is short of shards that may have been spread before the header.
    /// They were if other parts follow. A node that lacks the parent was away, and cannot tell.
    fn missed_the_start(&self, checkpoint: Checkpoint) -> bool {
        let Some(block) = self.blocks.tree.get(&checkpoint) else { return false };
        let [first, rest @ ..] = &block.header.parts[..] else { return false };
        let held = self.arrivals.assembler.as_ref().map_or(0, |shards| shards.held(checkpoint.slot, first));
        let was_away = self.blocks.state_at(block.header.parent).is_none();
        let is_coming = held > 0 && self.mending.awaits(checkpoint.slot, first);
        let is_short = held < shards::needed(first) && block.part(first).is_none();
        (was_away || !rest.is_empty()) && is_short && !is_coming
    }

    /// Even a certificate for a known vote is checked, since this very copy is stored and served.
    pub(crate) fn take_parent_certificate(
        &mut self,
        from: ValidatorId,
        header: &Header,
    ) -> Result<bool, Fault> {
        match &header.parent_certificate {
            Some(copy) if self.witness.get(&copy.vote).is_none_or(|known| **known != *copy) => {
                self.take_certificate(from, copy)
            }
            _ => Ok(true),
        }
    }

    pub(crate) fn remember(&mut self, proposal: Proposal) {
        let Header { slot, proposer, parent, .. } = proposal.header;
        if let Some(validator) = &mut self.validator {
            validator.rules.proposed(self.now, proposer, slot, parent.slot);
        }
        self.arrivals.proposals.insert((slot, proposer), proposal);
    }

    /// Gives a part that is here already to all who name it. Says whether it was.
    fn reuse(&mut self, slot: Slot, name: &PartRef) -> bool {
        let previewed = self.ahead.part(slot, name).cloned();
        let part =
            previewed.or_else(|| self.blocks.of_slot(slot).find_map(|block| block.part(name).cloned()));
        part.inspect(|part| self.on_part(slot, part)).is_some()
    }

    /// Starts gathering a part that its proposer has named. Its shards should start to come within `hop_ms`.
    pub(crate) fn want(&mut self, slot: Slot, proposer: ValidatorId, part: PartRef, hop_ms: u64) {
        let is_here = self.reuse(slot, &part);
        let Some(assembler) = self.arrivals.assembler.as_mut().filter(|_| !is_here) else { return };
        match assembler.want(slot, part) {
            Some(gathered) => self.work(Task::Rebuild { slot, gathered }),
            None if assembler.held(slot, &part) < shards::needed(&part) => {
                self.mending.expect(slot, proposer, part, self.now + hop_ms);
            }
            None => {}
        }
    }

    pub(crate) fn on_shard(&mut self, from: ValidatorId, shard: &Shard, message: &Arc<Message>) -> Step {
        if !self.welcomes(shard.slot, shard.proposer) {
            return Ok(());
        }
        let Some(assembler) = &mut self.arrivals.assembler else { return Ok(()) };
        let received = assembler.receive(from, shard);
        if received.invalid {
            return self.distrust(from);
        }
        if received.relay {
            self.send_shard(None, Arc::clone(message));
        }
        let last_due = self.mending.hear(from, shard, self.now);
        if let Some(gathered) = received.gathered {
            self.mending.forget(shard.slot, shard.part);
            self.work(Task::Rebuild { slot: shard.slot, gathered });
        }
        // Shards that keep coming put the repair off, but a hostile relay's trickle only so far.
        let start = self.chain.start_of(shard.slot);
        let quiet = self.now.max(start) + self.chain.scaled(SILENCE_MS);
        let mended = last_due.map_or(start, |due| due + self.chain.scaled(SILENCE_MS));
        let latest = mended.max(start + self.chain.slot_ms() / 3);
        let repair = self.arrivals.repairs.entry(shard.slot).or_insert(quiet);
        *repair = quiet.min(latest).max(*repair);
        Ok(())
    }

    pub(crate) fn on_part(&mut self, slot: Slot, part: &Part) {
        self.mending.forget(slot, part.name());
        self.blocks.of_slot(slot).for_each(|block| block.fill(part));
        self.ahead.fill(slot, part);
        self.stale = true;
    }

    pub(crate) fn is_repairing(&self, block: &Block) -> bool {
        let slot = block.header.slot;
        block.proposed && self.arrivals.repairs.contains_key(&slot) && self.slot() <= slot
    }

    /// Asks a peer for the header, or the parts, that should have come by now.
    pub(crate) fn repair(&mut self) {
        let due = self.arrivals.repairs.extract_if(.., |_, due| *due <= self.now);
        for slot in due.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let best = self.best_proposal(slot).map(|proposal| proposal.header.checkpoint());
            let missing = best.and_then(|best| self.blocks.tree.get(&best)).map(Block::missing_parts);
            if slot <= self.blocks.anchor.checkpoint.slot || missing.as_ref().is_some_and(Vec::is_empty) {
                continue;
            }
            let parts = missing.unwrap_or_default();
            let small = parts.iter().map(|part| part.bytes).sum::<u32>() < 100_000;
            for peer in self.some_peers(if small { 3 } else { 1 }) {
                self.arrivals.invited.insert((slot, peer));
                self.ask(peer, Request::Proposal { slot, parts: parts.clone() });
            }
            self.arrivals.repairs.insert(slot, self.now + self.chain.scaled(SILENCE_MS));
        }
    }

    /// Sends this validator's own header for a slot to everyone, after the blocks that it rests on.
    pub(crate) fn announce_proposal(&mut self, slot: Slot) {
        let Some(proposal) = self.me().and_then(|me| self.arrivals.proposals.get(&(slot, me))).cloned()
        else {
            return;
        };
        let body = self.blocks.tree.get(&proposal.header.checkpoint()).and_then(Block::body);
        let parts = body.into_iter().flatten().filter(|part| part.len() <= INLINE_BYTES).collect();
        self.pass_on(proposal.header.parent, Recipients::Everyone);
        self.send(Recipients::Everyone, self.proposal_message(proposal, parts));
    }

    /// The slot's certified proposal, or else the best-ranked one that could still be certified.
    pub(crate) fn best_proposal(&mut self, slot: Slot) -> Option<&Proposal> {
        let stewards = self.roster.stewards(slot).to_vec();
        let proposals = stewards.iter().filter_map(|&steward| self.arrivals.proposals.get(&(slot, steward)));
        let viable = proposals.filter(|proposal| self.is_viable(&proposal.header));
        viable.min_by_key(|proposal| !self.is_certified(&proposal.header))
    }

    /// Answers with the best-ranked proposal held for the slot.
    pub(crate) fn tell_proposal(&mut self, to: ValidatorId, slot: Slot, wanted: &[PartRef]) {
        let Some(proposal) = self.best_proposal(slot).cloned() else { return };
        let checkpoint = proposal.header.checkpoint();
        let asked_for = |part: &&PartRef| wanted.contains(part) || part.bytes as usize <= INLINE_BYTES;
        let block = self.blocks.tree.get(&checkpoint);
        let parts: Vec<_> = proposal
            .header
            .parts
            .iter()
            .filter(asked_for)
            .filter_map(|part| Some(block?.part(part)?.bytes().clone()))
            .collect();
        if parts.iter().all(|part| part.len() <= INLINE_BYTES) || self.arrivals.repaired.insert((slot, to)) {
            self.send(Recipients::One(to), self.proposal_message(proposal, parts));
        }
    }
}
