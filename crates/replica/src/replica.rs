//! The replica's state, and the loop that takes an input through it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tessel_consensus::{Consensus, Roster, Signal};
use tessel_ledger::{Executed, Pool};
use tessel_network::shards::{Assembler, Part};
use tessel_protocol::{Certificate, Chain, Evidence, Slot, Time, ValidatorId};
use tessel_store::Store;

use crate::accusing::Watch;
use crate::admitting::Unanswered;
use crate::advancing::PATIENCE;
use crate::ahead::Ahead;
use crate::blocks::{Blocks, Place, Tip};
use crate::catching_up::CatchUp;
use crate::context::{Context, Effect};
use crate::disk::Disk;
use crate::forwarding::Forwarding;
use crate::interface::Step;
use crate::joining::Joining;
use crate::keeping_pace::Pace;
use crate::mending::Mending;
use crate::notice::Notice;
use crate::peers::{Answer, Peers};
use crate::proof::Prover;
use crate::proposing::Building;
use crate::receiving::Arrivals;
use crate::serving::Serving;
use crate::speed::Speed;
use crate::voting::Validator;
use crate::work::{Outcome, Task};
use crate::{Done, Durable, Event, Fault, Input, Job, Machine, Message, Output, Recipients, Request, Role};
use crate::{Settings, Setup, Status, Witness};

pub struct Replica {
    pub(crate) cx: Context,
    /// Effects that wait for those before them, the next one last.
    pending: Vec<Effect>,
    out: Vec<Output>,
    pub(crate) settings: Settings,
    pub(crate) validator: Option<Validator>,
    pub(crate) roster: Roster,

    pub(crate) store: Store,
    pub(crate) disk: Disk,
    pub(crate) blocks: Blocks,
    /// The last block reported final, and those that the pool has yet to hear of.
    pub(crate) reported: Tip,
    pub(crate) unsettled: VecDeque<(Slot, Executed)>,
    pub(crate) prover: Prover,
    pub(crate) pool: Pool,
    pub(crate) unanswered: Unanswered,

    pub(crate) witness: Witness,
    pub(crate) watch: Watch,
    pub(crate) evidence: Arc<Evidence>,
    pub(crate) halted: bool,

    pub(crate) joining: Joining,
    pub(crate) building: Option<Building>,
    pub(crate) speed: Speed,
    pub(crate) arrivals: Arrivals,
    pub(crate) mending: Mending,
    pub(crate) ahead: Ahead,
    pub(crate) catch_up: CatchUp,
    pub(crate) serving: Serving,
    pub(crate) forwarding: Forwarding,

    /// The slot for which the once-a-slot chores were last done.
    entered: Option<Slot>,
    /// When the rules must be looked at again, and whether something has happened that calls for it sooner.
    review_at: Time,
    pub(crate) stale: bool,
}

impl Replica {
    pub fn new(Setup { chain, role, store, state, seed, settings }: Setup, now: Time) -> Result<Self, Fault> {
        let anchor = Tip::new(&chain, store.anchored()?.map(Arc::new));
        let root = Tip::new(&chain, store.applied()?.map(Arc::new));
        let evidence = Arc::new(store.evidence()?.unwrap_or_else(|| Evidence::new(&chain)));
        let (validator, assembler, peers) = match role {
            Role::Follower { upstreams } => (None, None, upstreams.into()),
            Role::Validator(signer) => {
                let rules = Consensus::new(Arc::clone(&chain), signer.id());
                let assembler = Assembler::new(Arc::clone(&chain), signer.id());
                (Some(Validator { signer, rules, pace: Pace::default() }), Some(assembler), chain.size())
            }
        };
        let me = validator.as_ref().map(|validator| validator.signer.id());
        let mut replica = Self {
            cx: Context::new(Arc::clone(&chain), settings.limits, Peers::new(peers, me), seed, now),
            pending: Vec::new(),
            validator,
            roster: Roster::new(&chain),
            disk: Disk::default(),
            pool: Pool::new(&chain, settings.pool, state.clone(), root.checkpoint.slot),
            unanswered: Unanswered::default(),
            witness: Witness::load(store.clone(), anchor.checkpoint.slot)?,
            reported: root.clone(),
            unsettled: VecDeque::new(),
            prover: Prover::default(),
            blocks: Blocks::new(anchor, root, state),
            watch: Watch::default(),
            halted: evidence.proves_fork(&chain),
            evidence,
            joining: Joining::new(),
            arrivals: Arrivals::new(assembler),
            mending: Mending::new(&chain),
            building: None,
            speed: Speed::default(),
            ahead: Ahead::default(),
            catch_up: CatchUp::default(),
            serving: Serving::default(),
            forwarding: Forwarding::default(),
            entered: None,
            review_at: now,
            stale: true,
            out: Vec::new(),
            settings,
            store,
        };
        replica.resume()?;
        Ok(replica)
    }

    /// Picks up the certificates and unfinalized blocks on the disk, and calls the roll.
    fn resume(&mut self) -> Step {
        let marks = self.validator.as_ref().and_then(|validator| validator.signer.marks());
        let (finalized, anchored) = (self.reported.checkpoint, self.blocks.anchor.checkpoint);
        self.cx.emit(Event::Started { marks, finalized, anchored, halted: self.halted });
        if !self.evidence.charges.is_empty() {
            self.cx.output(Output::Evidence(Arc::clone(&self.evidence)));
        }
        for certificate in self.witness.recent().cloned().collect::<Vec<_>>() {
            self.cx.emit(Event::Accepted { vote: certificate.vote, signers: certificate.signers.clone() });
            if let Some(validator) = &mut self.validator {
                validator.signer.see_certificate(&certificate);
                validator.rules.certified(self.cx.now, certificate.vote, &mut Vec::new());
            }
        }
        let certificates = self.witness.recent().map(|certificate| certificate.vote).collect();
        self.cx.emit(Event::Synced(Durable { certificates, ..Durable::default() }));
        for header in self.store.stored_after(self.reported.checkpoint.slot)? {
            let (checkpoint, is_final) =
                (header.checkpoint(), self.store.final_header(header.height)?.as_ref() == Some(&header));
            // A long stall leaves a failed proposal for every slot, and they would not all fit in memory.
            let matters =
                is_final || self.witness.knows(&header.link())? || header.slot + PATIENCE >= self.cx.slot();
            let Some(body) = (if matters { self.store.body(&checkpoint)? } else { None }) else { continue };
            let block = self.blocks.insert(checkpoint, Arc::new(header));
            block.place = if is_final { Place::Final } else { Place::Loose };
            body.into_iter().for_each(|bytes| block.fill(&Part::new(bytes)));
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
            Input::Submit { ticket, transfers } => self.on_submit(ticket, transfers),
            Input::Done(done) => self.on_done(done)?,
            Input::Written => {
                self.stale = true;
                self.on_written()?;
            }
        }
        Ok(())
    }

    fn on_message(&mut self, from: ValidatorId, message: &Arc<Message>) -> Step {
        if self.halted {
            self.warn(from, message);
        }
        self.compare_message_with_record(from, message)?;
        match &**message {
            Message::Signal { signal, best } => {
                if let Some(best) = best {
                    self.take_best(from, best)?;
                }
                if let Signal::Vote { vote, share, .. } = signal {
                    self.watch_vote(from, *vote, share)?;
                }
                self.on_signal(from, signal)?;
            }
            Message::Proposal { proposal, parts, reached } => {
                reached.iter().try_for_each(|reached| self.on_reached(from, reached))?;
                self.on_proposal(from, proposal, parts)?;
            }
            Message::Preview { slot, parent, parts } => self.on_preview(from, *slot, *parent, parts),
            Message::Passed { certificate, blocks } => self.on_passed(from, certificate, blocks)?,
            Message::Shard(shard) => self.on_shard(from, shard, message)?,
            Message::Transfers { batch, transfers } => self.on_transfers(from, *batch, transfers),
            Message::Received { batch } => self.pool.acknowledge(from, *batch),
            Message::Ask(Request::Standing { .. }) if !self.cx.peers.may_answer(from, Answer::Standing) => {}
            Message::Ask(Request::Proposal { .. }) if !self.cx.peers.may_answer(from, Answer::Proposal) => {}
            Message::Ask(Request::Standing { nonce, asked }) => self.tell_standing(from, *nonce, *asked),
            Message::Ask(Request::Proposal { slot, parts }) => self.tell_proposal(from, *slot, parts),
            Message::Ask(Request::Shards { slot, part, indices }) => {
                self.mending.answer(&mut self.cx, from, *slot, *part, indices)
            }
            Message::Ask(request) => self.serve_later(from, request),
            Message::Standing(standing) => self.on_standing(from, standing)?,
            Message::Segment(segment) => self.on_segment(from, segment)?,
            Message::Chunk { height, chunk } => self.on_chunk(from, *height, chunk),
            Message::Offence(offence) => self.accuse(Some(from), offence.clone())?,
        }
        Ok(())
    }

    fn on_done(&mut self, Done { outcome, issued, checked_bytes }: Done) -> Step {
        self.speed.observe(checked_bytes, self.cx.now.since(issued));
        self.stale |= !matches!(*outcome, Outcome::Transfers(_) | Outcome::Served { .. });
        match *outcome {
            Outcome::Built(built) => self.on_built(built)?,
            Outcome::Spread { execution, shards } => self.on_spread(execution, shards),
            Outcome::Applied(execution) => self.ahead.applied(execution),
            Outcome::Parts { slot, parts } => parts.iter().for_each(|part| self.on_part(slot, part)),
            Outcome::Valid(valid) => self.on_valid(valid),
            Outcome::Invalid(checkpoint) => self.on_invalid(checkpoint),
            Outcome::Transfers(checked) => self.on_checked_transfers(checked)?,
            Outcome::Segment { from, segment } => self.on_checked_segment(from, segment)?,
            Outcome::Chunk { from, header, chunk } => self.on_checked_chunk(from, header, chunk)?,
            Outcome::Restored { header, state } => self.on_restored(header, state),
            Outcome::Served { to, answer } => self.on_served(to, answer?),
        }
        Ok(())
    }

    /// Looks at everything that depends on the time or on the blocks. Most inputs need none of it.
    fn review(&mut self) -> Step {
        while std::mem::take(&mut self.stale) {
            if !self.halted {
                self.advance();
            }
            self.join()?;
            self.poll_rules()?;
        }
        let slot = self.cx.slot();
        if self.entered.replace(slot) != Some(slot) {
            self.cx.peers.enter(slot);
            self.watch.forget_before(self.blocks.anchor.checkpoint.slot);
            self.arrivals.enter(slot);
            self.mending.enter(slot);
            self.ahead.forget_before(slot - 1);
            self.drop_stale_blocks();
            self.poll_a_peer();
        }
        self.build();
        self.mend();
        self.repair();
        self.aim();
        self.review_at = self.cx.chain.start_of(slot + 1).min(self.cx.now + self.cx.chain.slot_ms() / 4);
        if !self.halted {
            self.catch_up()?;
            self.review_at = self.review_at.min(self.catch_up.next);
        }
        let rules = self.validator.as_ref().map(|validator| validator.rules.deadline(self.cx.now));
        self.review_at = rules
            .into_iter()
            .chain(self.renewal_due())
            .chain(self.next_cut())
            .fold(self.review_at, Time::min);
        Ok(())
    }

    fn next_review(&self) -> Time {
        let deadlines = [self.joining.deadline(), self.arrivals.deadline(), self.mending.deadline()];
        deadlines.into_iter().flatten().fold(self.review_at, Time::min)
    }

    pub(crate) fn me(&self) -> Option<ValidatorId> {
        self.validator.as_ref().map(|validator| validator.signer.id())
    }

    /// The slots of the highest justify and finalize certificates.
    pub(crate) fn best_slots(&self) -> (Slot, Slot) {
        let slot = |best: &Option<Certificate>| best.as_ref().map_or(Slot(0), |best| best.vote.target().slot);
        (slot(&self.witness.best().justified), slot(&self.witness.best().finalized))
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
            _ => {}
        }
        Ok(())
    }

    fn step(&mut self, now: Time, input: Input) -> Step {
        self.set_clock(now);
        self.settle();
        self.take(input)?;
        self.stale |= now >= self.next_review();
        if self.stale {
            self.review()?;
        }
        self.answer_held();
        self.forward();
        self.disk.flush().into_iter().for_each(|batch| self.cx.output(Output::Write(batch)));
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
        let settle = (!self.unsettled.is_empty()).then_some(self.cx.now);
        [settle, self.answer_due(), self.forwarding_due()]
            .into_iter()
            .flatten()
            .fold(self.next_review(), Time::min)
    }

    fn check(&self) -> Result<(), String> {
        self.validator.iter().try_for_each(|validator| validator.signer.check())?;
        self.blocks.check()?;
        self.pool.check()
    }

    fn status(&self) -> Status {
        let best = Arc::clone(self.witness.best());
        Status {
            phase: self.phase(),
            validator: self.me(),
            slot: self.cx.slot(),
            justified: best.justified.as_ref().map_or(self.cx.chain.origin(), |best| best.vote.target()),
            finalized: self.reported.checkpoint,
            height: self.reported.height(),
            anchored: self.blocks.anchor.height(),
            best,
            pool: self.pool.len(),
            pending: self.pool.client_len(),
        }
    }
}
