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
use crate::allowance::{Allowance, Answer};
use crate::blocks::{Blocks, Place, Tip};
use crate::catching_up::CatchUp;
use crate::disk::Disk;
use crate::forwarding::Forwarding;
use crate::job::{Outcome, Task};
use crate::joining::Joining;
use crate::keeping_pace::Pace;
use crate::mending::Mending;
use crate::proposing::Building;
use crate::proving::Prover;
use crate::receiving::Arrivals;
use crate::serving::Serving;
use crate::speed::Speed;
use crate::voting::Validator;
use crate::{Done, Durable, Event, Fault, Input, Job, Machine, Message, Output, Recipients, Request, Role};
use crate::{Settings, Setup, Status, Witness};

/// A peer that is caught lying is ignored for so many slots, and not for ever: it may be mended.
const DISTRUST_SLOTS: u32 = 256;

pub(crate) type Step = Result<(), Fault>;

pub struct Replica {
    pub(crate) chain: Arc<Chain>,
    pub(crate) settings: Settings,
    pub(crate) validator: Option<Validator>,
    pub(crate) roster: Roster,
    /// How many peers there are to choose from, counting this node if it validates.
    pub(crate) peers: usize,
    distrusted: BTreeMap<ValidatorId, Slot>,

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
    pub(crate) allowance: Allowance,
    pub(crate) catch_up: CatchUp,
    pub(crate) serving: Serving,
    pub(crate) forwarding: Forwarding,

    pub(crate) now: Time,
    /// The slot for which the once-a-slot chores were last done.
    entered: Option<Slot>,
    /// When the rules must be looked at again, and whether something has happened that calls for it sooner.
    review_at: Time,
    pub(crate) stale: bool,
    pub(crate) rng: SmallRng,
    pub(crate) out: Vec<Output>,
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
        let mut replica = Self {
            validator,
            roster: Roster::new(&chain),
            peers,
            distrusted: BTreeMap::new(),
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
            allowance: Allowance::default(),
            catch_up: CatchUp::default(),
            serving: Serving::default(),
            forwarding: Forwarding::default(),
            now,
            entered: None,
            review_at: now,
            stale: true,
            rng: SmallRng::seed_from_u64(seed),
            out: Vec::new(),
            chain,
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
        self.emit(Event::Started { marks, finalized, anchored, halted: self.halted });
        if !self.evidence.charges.is_empty() {
            self.out.push(Output::Evidence(Arc::clone(&self.evidence)));
        }
        for certificate in self.witness.recent().cloned().collect::<Vec<_>>() {
            self.emit(Event::Accepted { vote: certificate.vote, signers: certificate.signers.clone() });
            if let Some(validator) = &mut self.validator {
                validator.signer.see_certificate(&certificate);
                validator.rules.certified(self.now, certificate.vote, &mut Vec::new());
            }
        }
        let certificates = self.witness.recent().map(|certificate| certificate.vote).collect();
        self.emit(Event::Synced(Durable { certificates, ..Durable::default() }));
        for header in self.store.stored_after(self.reported.checkpoint.slot)? {
            let (checkpoint, is_final) =
                (header.checkpoint(), self.store.final_header(header.height)?.as_ref() == Some(&header));
            // A long stall leaves a failed proposal for every slot, and they would not all fit in memory.
            let matters =
                is_final || self.witness.knows(&header.link())? || header.slot + PATIENCE >= self.slot();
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
            Input::Message { from, message } if self.trusts(from) => self.on_message(from, &message)?,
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
            Message::Ask(Request::Standing { .. }) if !self.allowance.spend(from, Answer::Standing) => {}
            Message::Ask(Request::Proposal { .. }) if !self.allowance.spend(from, Answer::Proposal) => {}
            Message::Ask(Request::Standing { nonce, asked }) => self.tell_standing(from, *nonce, *asked),
            Message::Ask(Request::Proposal { slot, parts }) => self.tell_proposal(from, *slot, parts),
            Message::Ask(Request::Shards { slot, part, indices }) => {
                self.mending.answer(from, *slot, *part, indices, &mut self.out)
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
        self.speed.observe(checked_bytes, self.now.since(issued));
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
        let slot = self.slot();
        if self.entered.replace(slot) != Some(slot) {
            self.distrusted.retain(|_, since| since.0.abs_diff(slot.0) < DISTRUST_SLOTS);
            self.watch.forget_before(self.blocks.anchor.checkpoint.slot);
            self.arrivals.enter(slot);
            self.mending.enter(slot);
            self.ahead.forget_before(slot - 1);
            self.allowance = Allowance::default();
            self.drop_stale_blocks();
            self.poll_a_peer();
        }
        self.build();
        self.mend();
        self.repair();
        self.aim();
        self.review_at = self.chain.start_of(slot + 1).min(self.now + self.chain.slot_ms() / 4);
        if !self.halted {
            self.catch_up()?;
            self.review_at = self.review_at.min(self.catch_up.next);
        }
        let rules = self.validator.as_ref().map(|validator| validator.rules.deadline(self.now));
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

    pub(crate) fn slot(&self) -> Slot {
        self.chain.slot_at(self.now)
    }

    /// The slots of the highest justify and finalize certificates.
    pub(crate) fn best_slots(&self) -> (Slot, Slot) {
        let slot = |best: &Option<Certificate>| best.as_ref().map_or(Slot(0), |best| best.vote.target().slot);
        (slot(&self.witness.best().justified), slot(&self.witness.best().finalized))
    }

    pub(crate) fn trusts(&self, peer: ValidatorId) -> bool {
        !self.distrusted.contains_key(&peer)
    }

    pub(crate) fn distrust(&mut self, validator: ValidatorId) -> Step {
        if self.distrusted.insert(validator, self.slot()).is_none() {
            self.emit(Event::Distrusted { validator });
        }
        Ok(())
    }

    /// Up to `count` trusted peers, drawn at random.
    pub(crate) fn some_peers(&mut self, count: usize) -> Vec<ValidatorId> {
        let drawn = rand::seq::index::sample(&mut self.rng, self.peers, self.peers.min(2 * count + 2));
        let peers = drawn.into_iter().map(|peer| ValidatorId(peer as u16));
        peers.filter(|&peer| Some(peer) != self.me() && self.trusts(peer)).take(count).collect()
    }

    pub(crate) fn random_below(&mut self, bound: usize) -> usize {
        self.rng.random_range(0..bound)
    }

    pub(crate) fn send(&mut self, to: Recipients, message: Message) {
        self.out.push(Output::Send { to, message: Arc::new(message) });
    }

    pub(crate) fn ask(&mut self, peer: ValidatorId, request: Request) {
        self.send(Recipients::One(peer), Message::Ask(request));
    }

    pub(crate) fn work(&mut self, task: Task) {
        self.out.push(Output::Work(Job { chain: Arc::clone(&self.chain), task, issued: self.now }));
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.out.push(Output::Event(event));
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
        self.out.extend(self.disk.flush().map(Output::Write));
        Ok(())
    }
}

impl Machine for Replica {
    fn handle(&mut self, now: Time, input: Input, out: &mut Vec<Output>) -> Step {
        let step = self.step(now, input);
        out.append(&mut self.out);
        step
    }

    fn deadline(&self) -> Time {
        let settle = (!self.unsettled.is_empty()).then_some(self.now);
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
            slot: self.slot(),
            justified: best.justified.as_ref().map_or(self.chain.origin(), |best| best.vote.target()),
            finalized: self.reported.checkpoint,
            height: self.reported.height(),
            anchored: self.blocks.anchor.height(),
            best,
            pool: self.pool.len(),
            pending: self.pool.client_len(),
        }
    }
}
