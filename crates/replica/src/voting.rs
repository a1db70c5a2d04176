//! Between the voting rules and the signer: carrying out what the rules decide.

use std::sync::Arc;

use tessel_consensus::{Action, Candidate, Consensus, Signal, Size, View};
use tessel_protocol::{Certificate, Checkpoint, Marks, Slot, ValidatorId, Verified, Vote};
use tessel_signer::{LEAD_SLOTS, Signer, SignerError};

use crate::chain::{Blocks, Place};
use crate::interface::Step;
use crate::keeping_pace::Pace;
use crate::message::size_of;
use crate::peers::Answer;
use crate::{Event, Fault, Message, Recipients, Replica};

/// What a validator has and a follower lacks.
pub struct Validator {
    pub signer: Signer,
    pub rules: Consensus,
    pub pace: Pace,
}

struct Surroundings<'a> {
    blocks: &'a Blocks,
    marks: Option<Marks>,
    /// S8: the last slot for which the signer would sign.
    horizon: Slot,
}

impl View for Surroundings<'_> {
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
        let higher = self.blocks.tree.values().rev().filter(|block| block.place >= Place::Justified);
        let mut lacking = higher.take_while(|block| block.executed().is_none());
        lacking.any(|block| block.is_whole() || size_of(&block.header) == Size::Full)
    }

    fn justified(&self) -> impl Iterator<Item = Vote> {
        let held = self.blocks.tree.iter().filter(|(_, block)| block.executed().is_some());
        held.filter(|(_, block)| block.place == Place::Justified).map(|(_, block)| block.link())
    }

    fn is_kept(&self, checkpoint: Checkpoint) -> bool {
        self.blocks.is_kept(checkpoint)
    }

    fn candidates(&self) -> impl Iterator<Item = Candidate> {
        let valid = self.blocks.tree.iter().filter(|(_, block)| block.proposed && block.executed().is_some());
        valid.filter(|(checkpoint, _)| checkpoint.slot <= self.horizon).map(|(&checkpoint, block)| {
            Candidate {
                checkpoint,
                parent: block.header.parent,
                proposer: block.header.proposer,
                size: size_of(&block.header),
            }
        })
    }
}

/// A refusal under the signer's rules only costs a vote. A failure of its disk stops the node.
pub fn unless_refused<T>(signed: Result<T, SignerError>) -> Result<Option<T>, Fault> {
    match signed {
        Err(error) if error.is_fatal() => Err(error.into()),
        signed => Ok(signed.ok()),
    }
}

impl Replica {
    pub(crate) fn may_sign(&self) -> bool {
        self.joining.may_sign() && !self.blocks.is_halted()
    }

    pub(crate) fn poll_rules(&mut self) -> Step {
        let (may_sign, mut actions) = (self.may_sign(), Vec::new());
        if let Some(Validator { signer, rules, .. }) = &mut self.validator {
            let (marks, horizon) = (signer.marks().filter(|_| may_sign), signer.reached() + LEAD_SLOTS);
            let view = Surroundings { blocks: &self.blocks, marks, horizon };
            rules.poll(self.cx.now, &view, &mut actions);
        }
        self.act(actions)
    }

    pub(crate) fn tell_rules(&mut self, certificate: &Verified<Certificate>) -> Step {
        let mut actions = Vec::new();
        if let Some(validator) = &mut self.validator {
            validator.signer.see_certificate(certificate);
            validator.rules.certified(self.cx.now, certificate.vote, &mut actions);
        }
        self.act(actions)
    }

    pub(crate) fn on_signal(&mut self, from: ValidatorId, signal: &Signal) -> Step {
        let mut actions = Vec::new();
        if let Some(validator) = self.validator.as_mut().filter(|_| !self.blocks.is_halted()) {
            self.stale |= validator.rules.receive(self.cx.now, from, signal, &mut actions);
        }
        self.act(actions)
    }

    fn act(&mut self, actions: Vec<Action>) -> Step {
        for action in actions {
            match action {
                _ if self.blocks.is_halted() => {}
                Action::Propose { slot, parent, size } => self.propose(slot, parent, size),
                Action::Remind(slot) => {
                    self.disseminate(|part, cx, outlook| part.announce(cx, outlook, slot))
                }
                Action::Vote { vote, to, again } => self.vote(vote, &to, again)?,
                Action::Report { slot, head, to } => self.report_closed(slot, head, &to)?,
                Action::Reached(reached) => self.see_reached(reached),
                Action::Announce(signal) => self.cx.send(Recipients::Everyone, self.signal(signal, true)),
                Action::Answer(to) if !self.cx.peers.may_answer(to, Answer::Certificates) => {}
                Action::Answer(to) => self.cx.send(Recipients::One(to), self.signal(Signal::Certified, true)),
                Action::Certify(certificate) => {
                    self.blocks.accept(&mut self.cx, certificate)?;
                    self.route()?;
                }
                Action::Closed { slot, head } => self.cx.emit(Event::Closed { slot, head }),
                Action::Released { bound } => self.cx.emit(Event::Released { bound }),
                Action::Distrust(validator) => self.distrust(validator)?,
            }
        }
        Ok(())
    }

    fn report_closed(&mut self, slot: Slot, head: Checkpoint, to: &[ValidatorId]) -> Step {
        let Some(validator) = &self.validator else { return Ok(()) };
        let share = validator.signer.sign_reached(slot);
        self.blocks.passed(head).into_iter().for_each(|passed| self.cx.send(self.others(to), passed));
        self.tell_stewards(to, Signal::Report { slot, share }, true)
    }

    /// The signer records the vote, and syncs, before it gives out the signature.
    fn vote(&mut self, vote: Vote, to: &[ValidatorId], again: bool) -> Step {
        if !again {
            self.cx.emit(Event::Signed { vote });
        }
        let Some(validator) = &mut self.validator else { return Ok(()) };
        let Some(share) = unless_refused(validator.signer.sign_vote(vote))? else { return Ok(()) };
        if !again {
            self.cx.emit(Event::Recorded { vote });
        }
        self.cx.emit(Event::Sent { vote });
        // Later stewards may not know that the checkpoint of a repeated finalize vote is justified.
        self.tell_stewards(to, Signal::Vote { vote, share, again }, again && vote.is_finalize())
    }

    fn tell_stewards(&mut self, stewards: &[ValidatorId], signal: Signal, with_best: bool) -> Step {
        self.cx.send(self.others(stewards), self.signal(signal.clone(), with_best));
        self.me().filter(|me| stewards.contains(me)).map_or(Ok(()), |me| self.on_signal(me, &signal))
    }

    fn others(&self, stewards: &[ValidatorId]) -> Recipients {
        Recipients::Some(stewards.iter().copied().filter(|&steward| Some(steward) != self.me()).collect())
    }

    fn signal(&self, signal: Signal, with_best: bool) -> Message {
        Message::Signal { signal, best: with_best.then(|| Arc::clone(self.blocks.certificates().best())) }
    }
}
