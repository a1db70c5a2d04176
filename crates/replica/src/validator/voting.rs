//! Between the voting rules and the signer: showing the rules the chain, and carrying out what they decide.

use std::sync::Arc;

use tessel_consensus::{Action, Candidate, NodeState, Signal, Size};
use tessel_ledger::Pool;
use tessel_protocol::{Certificate, Checkpoint, Header, Marks, Reached, Slot, ValidatorId, Verified, Vote};
use tessel_signer::LEAD_SLOTS;

use super::{Validator, unless_refused};
use crate::chain::{Block, Blocks, Place};
use crate::context::Context;
use crate::event::Event;
use crate::interface::{Recipients, Step};
use crate::message::{Message, size_of};
use crate::notice::Notice;
use crate::peers::Answer;

struct Surroundings<'a> {
    blocks: &'a Blocks,
    marks: Option<Marks>,
    /// S8: the last slot for which the signer would sign.
    horizon: Slot,
}

impl Surroundings<'_> {
    fn valid(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().filter(|block| block.executed().is_some())
    }
}

impl NodeState for Surroundings<'_> {
    fn marks(&self) -> Option<Marks> {
        self.marks
    }

    fn head(&self) -> Checkpoint {
        self.blocks.head()
    }

    fn last_final_link(&self) -> (Slot, Slot) {
        self.blocks
            .anchor()
            .header
            .as_ref()
            .map(|header| (header.parent.slot, header.slot))
            .unwrap_or_default()
    }

    fn is_fetching(&self) -> bool {
        let higher = self.blocks.iter().rev().filter(|block| block.place >= Place::Justified);
        let mut lacking = higher.take_while(|block| block.executed().is_none());
        lacking.any(|block| block.is_whole() || size_of(&block.header) == Size::Full)
    }

    fn justified(&self) -> impl Iterator<Item = Vote> {
        self.valid().filter(|block| block.place == Place::Justified).map(Block::link)
    }

    fn is_kept(&self, checkpoint: Checkpoint) -> bool {
        self.blocks.is_kept(checkpoint)
    }

    fn candidates(&self) -> impl Iterator<Item = Candidate> {
        self.valid().filter(|block| block.proposed && block.header.slot <= self.horizon).map(|block| {
            Candidate {
                checkpoint: block.checkpoint,
                parent: block.header.parent,
                proposer: block.header.proposer,
                size: size_of(&block.header),
            }
        })
    }
}

impl Validator {
    /// Applies every rule whose time has come.
    pub fn poll_rules(&mut self, cx: &mut Context, blocks: &Blocks) {
        let (marks, horizon) =
            (self.signer.marks().filter(|_| self.may_sign(blocks)), self.signer.reached() + LEAD_SLOTS);
        let mut actions = Vec::new();
        self.rules.poll(cx.now, &Surroundings { blocks, marks, horizon }, &mut actions);
        notify_decided(cx, actions);
    }

    pub fn on_certified(&mut self, cx: &mut Context, certificate: &Verified<Certificate>) {
        let mut actions = Vec::new();
        self.signer.see_certificate(certificate);
        self.rules.certified(cx.now, certificate.vote, &mut actions);
        notify_decided(cx, actions);
    }

    pub fn on_signal(&mut self, cx: &mut Context, blocks: &Blocks, from: ValidatorId, signal: &Signal) {
        let mut actions = Vec::new();
        if !blocks.is_halted() && self.rules.receive(cx.now, from, signal, &mut actions) {
            cx.notify(Notice::Changed);
        }
        notify_decided(cx, actions);
    }

    /// Takes a header whose proposer's signature has been checked.
    pub fn on_proposal(&mut self, cx: &Context, header: &Header) {
        self.rules.proposed(cx.now, header.proposer, header.slot, header.parent.slot);
    }

    /// S8 in a stall. As a rule a block's parent is recent enough to show the signer that the block is not
    /// far ahead. Otherwise its proposer has waited for a quorum of timeouts, and sends their sum with the header.
    pub fn on_reached(&mut self, cx: &mut Context, from: ValidatorId, reached: &Reached) {
        if self.signer.reached() < reached.slot {
            match reached.clone().verify(&cx.chain) {
                Some(reached) => self.see_reached(cx, reached),
                None => cx.distrust(from),
            }
        }
    }

    fn see_reached(&mut self, cx: &mut Context, reached: Verified<Reached>) {
        cx.emit(Event::Reached { slot: reached.slot, signers: reached.signers.clone() });
        cx.notify(Notice::Changed);
        self.signer.see_reached(&reached);
        if self.reached.as_ref().is_none_or(|latest| latest.slot < reached.slot) {
            self.reached = Some(reached);
        }
    }

    /// Carries out one decision of the rules.
    pub fn act(&mut self, cx: &mut Context, blocks: &Blocks, pool: &Pool, action: Action) -> Step {
        match action {
            _ if blocks.is_halted() => {}
            Action::Propose { slot, parent, size } => {
                self.propose(cx, blocks, slot, parent, size);
                self.build(cx, blocks, pool);
            }
            Action::Remind(slot) => cx.notify(Notice::Remind(slot)),
            Action::Vote { vote, to, again } => self.vote(cx, blocks, vote, &to, again)?,
            Action::Timeout { slot, head, to } => {
                blocks.passed(head).into_iter().for_each(|passed| cx.send(self.others(&to), passed));
                let share = self.signer.sign_reached(slot);
                self.tell_stewards(cx, blocks, &to, Signal::Timeout { slot, share }, true);
            }
            Action::Reached(reached) => self.see_reached(cx, reached),
            Action::Announce(signal) => cx.send(Recipients::Everyone, message(blocks, signal, true)),
            Action::Answer(to) if cx.peers.may_answer(to, Answer::Certificates) => {
                cx.send(Recipients::One(to), message(blocks, Signal::Certified, true));
            }
            Action::Answer(_) => {}
            Action::Certify(certificate) => cx.notify(Notice::Verified(certificate)),
            Action::Closed { slot, head } => cx.emit(Event::Closed { slot, head }),
            Action::Released { bound } => cx.emit(Event::Released { bound }),
            Action::Distrust(validator) => cx.distrust(validator),
        }
        Ok(())
    }

    /// The signer records the vote, and syncs, before it gives out the signature.
    fn vote(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        vote: Vote,
        to: &[ValidatorId],
        again: bool,
    ) -> Step {
        if !again {
            cx.emit(Event::Voted { vote });
        }
        let Some(share) = unless_refused(self.signer.sign_vote(vote))? else { return Ok(()) };
        if !again {
            cx.emit(Event::Recorded { vote });
        }
        cx.emit(Event::Sent { vote });
        // Later stewards may not know that the checkpoint of a repeated finalize vote is justified.
        self.tell_stewards(cx, blocks, to, Signal::Vote { vote, share, again }, again && vote.is_finalize());
        Ok(())
    }

    fn tell_stewards(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        stewards: &[ValidatorId],
        signal: Signal,
        with_best: bool,
    ) {
        cx.send(self.others(stewards), message(blocks, signal.clone(), with_best));
        if stewards.contains(&self.id()) {
            self.on_signal(cx, blocks, self.id(), &signal);
        }
    }

    fn others(&self, stewards: &[ValidatorId]) -> Recipients {
        Recipients::Some(stewards.iter().copied().filter(|&steward| steward != self.id()).collect())
    }
}

fn notify_decided(cx: &mut Context, actions: Vec<Action>) {
    actions.into_iter().for_each(|action| cx.notify(Notice::Decided(action)));
}

fn message(blocks: &Blocks, signal: Signal, with_best: bool) -> Message {
    Message::Signal { signal, best: with_best.then(|| Arc::clone(blocks.certificates().best())) }
}
