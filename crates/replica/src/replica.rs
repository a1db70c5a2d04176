//! The replica's state, and the loop that takes an input through it.

use std::sync::Arc;

use tessel_consensus::{Consensus, Roster, Signal};
use tessel_ledger::Pool;
use tessel_protocol::{Certificate, Evidence, Slot, Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::{Context, Effect};
use crate::dissemination::{Dissemination, Outlook};
use crate::evidence::Accuser;
use crate::execution::Executor;
use crate::interface::Step;
use crate::joining::Joining;
use crate::keeping_pace::Pace;
use crate::mempool::Mempool;
use crate::notice::Notice;
use crate::peers::{Answer, Peers};
use crate::proposing::Building;
use crate::speed::Speed;
use crate::sync::{CatchUp, Freshness, Holdings, Policy, Serving};
use crate::voting::Validator;
use crate::work::Inputs;
use crate::work::Outcome;
use crate::{Done, Event, Fault, Input, Machine, Message, Output, Request, Role};
use crate::{Setup, Status};

pub struct Replica {
    pub(crate) cx: Context,
    /// Effects that wait for those before them, the next one last.
    pending: Vec<Effect>,
    out: Vec<Output>,
    pub(crate) validator: Option<Validator>,
    pub(crate) roster: Roster,

    pub(crate) blocks: Blocks,
    pub(crate) mempool: Mempool,

    pub(crate) accuser: Accuser,

    pub(crate) joining: Joining,
    pub(crate) building: Option<Building>,
    pub(crate) speed: Speed,
    pub(crate) dissemination: Option<Dissemination>,
    pub(crate) executor: Executor,
    pub(crate) catch_up: CatchUp,
    pub(crate) freshness: Freshness,
    pub(crate) serving: Serving,

    /// The slot for which the once-a-slot chores were last done.
    entered: Option<Slot>,
    /// When the rules must be looked at again, and whether something has happened that calls for it sooner.
    review_at: Time,
    pub(crate) stale: bool,
}

impl Replica {
    pub fn new(Setup { chain, role, store, state, seed, settings }: Setup, now: Time) -> Result<Self, Fault> {
        let evidence = Arc::new(store.evidence()?.unwrap_or_else(|| Evidence::new(&chain)));
        let (validator, dissemination, peers) = match role {
            Role::Follower { upstreams } => (None, None, upstreams.into()),
            Role::Validator(signer) => {
                let rules = Consensus::new(Arc::clone(&chain), signer.id());
                let dissemination = Dissemination::new(&chain, signer.id());
                (Some(Validator { signer, rules, pace: Pace::default() }), Some(dissemination), chain.size())
            }
        };
        let me = validator.as_ref().map(|validator| validator.signer.id());
        let cx = Context::new(Arc::clone(&chain), settings.limits, Peers::new(peers, me), seed, now);
        let blocks =
            Blocks::open(&cx, store, state.clone(), settings.keep_bodies, evidence.proves_fork(&chain))?;
        let mut replica = Self {
            accuser: Accuser::new(&cx, Arc::clone(&evidence)),
            cx,
            pending: Vec::new(),
            validator,
            roster: Roster::new(&chain),
            mempool: Mempool::new(Pool::new(&chain, settings.pool, state, blocks.root().checkpoint.slot)),
            blocks,
            joining: Joining::new(),
            dissemination,
            building: None,
            speed: Speed::default(),
            executor: Executor::default(),
            catch_up: CatchUp::new(if me.is_some() { Policy::validator } else { Policy::follower }(
                settings.keep_bodies.is_none(),
            )),
            freshness: Freshness::default(),
            serving: Serving::default(),
            entered: None,
            review_at: now,
            stale: true,
            out: Vec::new(),
        };
        replica.resume(evidence)?;
        Ok(replica)
    }

    /// Picks up the certificates and unfinalized blocks on the disk, and calls the roll.
    fn resume(&mut self, evidence: Arc<Evidence>) -> Step {
        let marks = self.validator.as_ref().and_then(|validator| validator.signer.marks());
        let (finalized, anchored) = (self.blocks.reported().checkpoint, self.blocks.anchor().checkpoint);
        self.cx.emit(Event::Started { marks, finalized, anchored, halted: self.blocks.is_halted() });
        if !evidence.charges.is_empty() {
            self.cx.output(Output::Evidence(evidence));
        }
        self.blocks.resume(&mut self.cx)?;
        for certificate in self.blocks.certificates().recent() {
            if let Some(validator) = &mut self.validator {
                validator.signer.see_certificate(certificate);
                validator.rules.certified(self.cx.now, certificate.vote, &mut Vec::new());
            }
        }
        self.call_roll();
        self.compare_store_with_record()
    }

    fn take(&mut self, input: Input) -> Step {
        match input {
            Input::Tick => {}
            Input::Message { from, message } if self.cx.peers.trusts(from) => {
                self.on_message(from, &message)?
            }
            Input::Message { .. } => {}
            Input::Submit { ticket, transfers } => {
                let phase = self.phase();
                self.mempool.submit(&mut self.cx, phase, ticket, transfers)
            }
            Input::Done(done) => self.on_done(done)?,
            Input::Written => {
                self.stale = true;
                self.blocks.on_written(&mut self.cx)?;
            }
        }
        Ok(())
    }

    fn on_message(&mut self, from: ValidatorId, message: &Arc<Message>) -> Step {
        self.accuser.warn(&mut self.cx, from, message);
        self.compare_message_with_record(from, message)?;
        match &**message {
            Message::Signal { signal, best } => {
                if let Some(best) = best {
                    self.take_best(from, best)?;
                }
                if let Signal::Vote { vote, share, .. } = signal {
                    self.accuser.on_vote(&mut self.cx, &self.blocks, from, *vote, *share);
                    self.route()?;
                }
                self.on_signal(from, signal)?;
            }
            Message::Proposal { proposal, parts, reached } => {
                reached.iter().try_for_each(|reached| self.on_reached(from, reached))?;
                self.disseminate(|part, cx, outlook| part.on_proposal(cx, outlook, from, proposal));
                self.route()?;
                self.disseminate(|part, cx, outlook| {
                    part.on_parts(cx, outlook, from, &proposal.header, parts)
                });
            }
            Message::Preview { slot, parent, parts } => self.disseminate(|part, cx, outlook| {
                part.on_preview(
                    cx,
                    outlook,
                    from,
                    Inputs { parent: *parent, slot: *slot, parts: parts.clone() },
                )
            }),
            Message::Passed { certificate, blocks } => {
                self.blocks.on_passed(&mut self.cx, from, certificate, blocks)?
            }
            Message::Shard(_) => {
                self.disseminate(|part, cx, outlook| part.on_shard(cx, outlook, from, message))
            }
            Message::Transfers { batch, transfers } => {
                let view = (&self.blocks, self.phase());
                self.mempool.on_transfers(&mut self.cx, view, from, *batch, transfers)
            }
            Message::Received { batch } => self.mempool.acknowledged(from, *batch),
            Message::Ask(Request::Standing { .. }) if !self.cx.peers.may_answer(from, Answer::Standing) => {}
            Message::Ask(Request::Standing { nonce, asked }) => {
                self.accuser.tell_standing(&mut self.cx, &self.blocks, from, *nonce, *asked)
            }
            Message::Ask(Request::Proposal { slot, parts }) => {
                self.disseminate(|part, cx, outlook| part.tell_proposal(cx, outlook, from, *slot, parts))
            }
            Message::Ask(Request::Shards { slot, part, indices }) => {
                self.disseminate(|it, cx, _| it.tell_shards(cx, from, *slot, *part, indices))
            }
            Message::Ask(request) => self.serving.on_request(&mut self.cx, &self.blocks, from, request),
            Message::Standing(standing) => self.on_standing(from, standing)?,
            Message::Segment(segment) => {
                self.catch_up.on_segment(&mut self.cx, &self.blocks, from, segment)?
            }
            Message::Chunk { height, chunk } => self.catch_up.on_chunk(&mut self.cx, from, *height, chunk),
            Message::Offence(offence) => self.accuser.accuse(&mut self.cx, Some(from), offence.clone()),
        }
        Ok(())
    }

    fn on_done(&mut self, Done { outcome, issued, checked_bytes }: Done) -> Step {
        self.speed.observe(checked_bytes, self.cx.now.since(issued));
        self.stale |= !matches!(*outcome, Outcome::Transfers(_) | Outcome::Served { .. });
        match *outcome {
            Outcome::Built(built) => self.on_built(built)?,
            Outcome::Spread { execution, shards } => self.on_spread(execution, shards),
            Outcome::Applied(execution) => self.executor.previewed(execution),
            Outcome::Parts { slot, parts } => {
                self.disseminate(|it, cx, _| parts.into_iter().for_each(|part| it.on_part(cx, slot, part)));
            }
            Outcome::Valid(valid) => {
                self.executor.executed(valid.checkpoint());
                self.blocks.on_valid(&mut self.cx, valid);
            }
            Outcome::Invalid(checkpoint) => {
                self.executor.executed(checkpoint);
                self.blocks.on_invalid(&mut self.cx, checkpoint);
            }
            Outcome::Transfers(checked) => self.mempool.on_checked(&mut self.cx, checked),
            Outcome::Segment { from, segment } => {
                self.catch_up.on_checked_segment(&mut self.cx, from, segment);
                self.route()?;
                self.catch_up.check_next(&mut self.cx, &self.blocks, from)?;
            }
            Outcome::Chunk { from, header, chunk } => {
                self.catch_up.on_checked_chunk(&mut self.cx, from, header, chunk)
            }
            Outcome::Restored { header, state } => self.catch_up.on_restored(&mut self.cx, header, state),
            Outcome::Served { to, answer } => self.serving.on_served(&mut self.cx, &self.blocks, to, answer?),
        }
        Ok(())
    }

    /// Looks at everything that depends on the time or on the blocks. Most inputs need none of it.
    fn review(&mut self) -> Step {
        while std::mem::take(&mut self.stale) {
            self.blocks.advance(&mut self.cx);
            self.execute()?;
            self.join()?;
            self.poll_rules()?;
            self.route()?;
        }
        let slot = self.cx.slot();
        if self.entered.replace(slot) != Some(slot) {
            self.cx.peers.enter(slot);
            self.accuser.enter(&self.blocks);
            self.disseminate(|part, _, _| part.enter(slot));
            self.executor.enter(&self.cx);
            self.blocks.enter(slot);
            self.poll_a_peer();
        }
        self.build();
        self.disseminate(|part, cx, outlook| {
            part.mend(cx, outlook);
            part.repair(cx, outlook);
        });
        let proposer = match &self.validator {
            Some(validator) => {
                validator.rules.expected_proposer(slot + 1).unwrap_or(self.roster.stewards(slot + 1)[0])
            }
            None => self.cx.peers.in_turn(slot),
        };
        let proposer = Some(proposer).filter(|&proposer| Some(proposer) != self.me());
        self.mempool.aim(&self.cx, &self.blocks, proposer);
        self.review_at = self.cx.chain.start_of(slot + 1).min(self.cx.now + self.cx.chain.slot_ms() / 4);
        if !self.blocks.is_halted() {
            let snapshot = self.catch_up.snapshot_wanted(&self.cx, &self.blocks);
            for first in snapshot.into_iter().chain([self.blocks.root().height() + 1]) {
                self.blocks.recall(&self.cx, first)?;
            }
            let arriving =
                self.dissemination.as_ref().map(|it| it.arriving_slots(&self.cx)).unwrap_or_default();
            let holdings = Holdings { blocks: &self.blocks, arriving_slots: &arriving };
            self.review_at = self.review_at.min(self.catch_up.fetch(&mut self.cx, holdings, snapshot));
        }
        let rules = self.validator.as_ref().map(|validator| validator.rules.deadline(self.cx.now));
        self.review_at = rules
            .into_iter()
            .chain(self.mempool.renewal_due(&self.cx, &self.blocks))
            .chain(self.next_cut())
            .fold(self.review_at, Time::min);
        Ok(())
    }

    fn next_review(&self) -> Time {
        let deadlines =
            [self.joining.deadline(), self.dissemination.as_ref().and_then(Dissemination::deadline)];
        deadlines.into_iter().flatten().fold(self.review_at, Time::min)
    }

    pub(crate) fn me(&self) -> Option<ValidatorId> {
        self.validator.as_ref().map(|validator| validator.signer.id())
    }

    /// The slots of the highest justify and finalize certificates.
    pub(crate) fn best_slots(&self) -> (Slot, Slot) {
        let slot = |best: &Option<Certificate>| best.as_ref().map_or(Slot(0), |best| best.vote.target().slot);
        (
            slot(&self.blocks.certificates().best().justified),
            slot(&self.blocks.certificates().best().finalized),
        )
    }

    fn execute(&mut self) -> Step {
        let outlook = self.validator.as_ref().map(|validator| validator.outlook(&self.blocks));
        self.executor.execute_blocks(&mut self.cx, &self.blocks, |cx, header| {
            outlook.is_some_and(|outlook| outlook.could_vote_for(cx, header))
        });
        self.route()?;
        if let Some(dissemination) = &self.dissemination {
            self.executor.execute_preview(
                &mut self.cx,
                &self.blocks,
                dissemination.previewed_parts(self.blocks.head()),
            );
        }
        Ok(())
    }

    pub(crate) fn disseminate(&mut self, call: impl FnOnce(&mut Dissemination, &mut Context, Outlook)) {
        if let (Some(dissemination), Some(validator)) = (&mut self.dissemination, &self.validator) {
            call(dissemination, &mut self.cx, validator.outlook(&self.blocks));
        }
    }

    pub(crate) fn take_best(&mut self, from: ValidatorId, best: &crate::Best) -> Step {
        self.blocks.check_best(&mut self.cx, from, best)?;
        self.route()
    }

    pub(crate) fn distrust(&mut self, validator: ValidatorId) -> Step {
        self.cx.distrust(validator);
        Ok(())
    }

    /// Carries out the parts' effects in order. Those that follow from a notice come before the next one.
    pub(crate) fn route(&mut self) -> Step {
        let floor = self.pending.len();
        self.pending.extend(self.cx.effects().rev());
        while self.pending.len() > floor
            && let Some(effect) = self.pending.pop()
        {
            match effect {
                Effect::Output(output) => self.out.push(output),
                Effect::Notice(notice) => {
                    let passed = self.pass_on_notice(notice);
                    self.pending.extend(self.cx.effects().rev());
                    passed?;
                }
            }
        }
        Ok(())
    }

    fn pass_on_notice(&mut self, notice: Notice) -> Step {
        match notice {
            Notice::Changed => self.stale = true,
            Notice::Verified(certificate) => self.blocks.accept(&mut self.cx, certificate)?,
            Notice::Certified(certificate) => {
                self.stale = true;
                self.tell_rules(&certificate)?;
                self.accuser.on_certified(&mut self.cx, &certificate);
            }
            Notice::Conflict { source, offence } => self.accuser.accuse(&mut self.cx, source, offence),
            Notice::Accused { evidence, is_fork } => self.blocks.on_accused(evidence, is_fork),
            Notice::Holder { peer, is_news } => self.catch_up.on_holder(peer, is_news),
            Notice::Proposal(proposal) => {
                let header = &proposal.header;
                self.validator.iter_mut().for_each(|it| {
                    it.rules.proposed(self.cx.now, header.proposer, header.slot, header.parent.slot)
                });
                self.disseminate(|part, cx, outlook| part.admit(cx, outlook, *proposal));
            }
            Notice::Candidate(header) => {
                self.blocks.add_candidate(header);
                self.stale = true;
            }
            Notice::Part { slot, part } => {
                self.blocks.add_part(slot, &part);
                self.stale = true;
            }
            Notice::PassedOver(checkpoint) => self.blocks.pass_over(checkpoint),
            Notice::Executing { checkpoint, proposer } => {
                self.blocks.on_executing(checkpoint);
                self.disseminate(|part, _, _| part.on_executing(checkpoint.slot, proposer));
            }
            Notice::Gained => self.catch_up.on_gained(),
            Notice::Fetched { from, stretch } => self.blocks.add_fetched(&mut self.cx, from, stretch),
            Notice::Restored { header, state } => self.blocks.skip_to(&self.cx, header, state),
            Notice::Final { slot, executed } => self.mempool.settle(&mut self.cx, slot, &executed),
            Notice::Skipped { slot, state } => self.mempool.skip_to(&mut self.cx, slot, state),
            _ => {}
        }
        Ok(())
    }

    fn step(&mut self, now: Time, input: Input) -> Step {
        self.set_clock(now);
        self.blocks.settle(&mut self.cx);
        self.route()?;
        self.take(input)?;
        self.route()?;
        self.stale |= now >= self.next_review();
        if self.stale {
            self.review()?;
        }
        if self.blocks.is_settled() {
            let phase = self.phase();
            self.mempool.answer_held(&mut self.cx, phase);
        }
        self.mempool.check_next(&mut self.cx);
        self.mempool.forward(&mut self.cx, &self.blocks);
        self.blocks.flush(&mut self.cx);
        Ok(())
    }
}

impl Machine for Replica {
    fn handle(&mut self, now: Time, input: Input, out: &mut Vec<Output>) -> Step {
        let step = self.step(now, input);
        let step = step.and_then(|()| self.route());
        // A step that fails is traced as far as it got.
        self.out.extend(self.cx.effects().filter_map(Effect::into_output));
        out.append(&mut self.out);
        step
    }

    fn deadline(&self) -> Time {
        let settle = (!self.blocks.is_settled()).then_some(self.cx.now);
        [settle, self.mempool.deadline(&self.cx)].into_iter().flatten().fold(self.next_review(), Time::min)
    }

    fn check(&self) -> Result<(), String> {
        self.validator.iter().try_for_each(|validator| validator.signer.check())?;
        self.blocks.check()?;
        self.mempool.pool().check()
    }

    fn status(&self) -> Status {
        let best = Arc::clone(self.blocks.certificates().best());
        Status {
            phase: self.phase(),
            validator: self.me(),
            slot: self.cx.slot(),
            justified: best.justified.as_ref().map_or(self.cx.chain.origin(), |best| best.vote.target()),
            finalized: self.blocks.reported().checkpoint,
            height: self.blocks.reported().height(),
            anchored: self.blocks.anchor().height(),
            best,
            pool: self.mempool.pool().len(),
            pending: self.mempool.pool().client_len(),
        }
    }
}
