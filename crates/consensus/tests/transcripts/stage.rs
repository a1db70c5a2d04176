//! Runs the rules: moves the time, answers their pings, and writes down what they do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use tessel_consensus::{Action, Consensus, Highest, Input, Proposed, Roster, Signal, View};
use tessel_protocol::fixture::{self, Credulous, checkpoint};
use tessel_protocol::{Chain, Genesis, Office, Round, Signature, Signers, Time, ValidatorId, Vote};
use tessel_protocol::{EntryCertificate, KeepCertificate};

use crate::node::{FIRST, Node};

/// The transcripts' time 0, which is the start of a slot.
pub const ZERO: Time = Time(400_000);

/// The transcripts name the leaders that this chain draws.
pub static GENESIS: LazyLock<Genesis> =
    LazyLock::new(|| fixture::genesis_with(1_200, tessel_protocol::Parameters::V3));

/// How pings and keep votes are answered.
#[derive(Default)]
pub struct Links {
    /// Otherwise a keep vote has its certificate at once, and so has an entry vote.
    pub keeps_alone: bool,
    pub enters_alone: bool,
    /// How late its host is for each timer.
    pub lag_ms: u64,
    /// The round trip, if there is an answer.
    pub usual_ms: Option<u64>,
    /// So many of each sample take so long instead.
    pub odd: (usize, u64),
    pub dead: BTreeSet<ValidatorId>,
    /// Those who cannot lead, each with the round from which it can if there is one.
    pub unable_to_lead: BTreeMap<ValidatorId, Option<Round>>,
}

pub struct Stage {
    pub chain: Arc<Chain>,
    pub roster: Roster,
    pub me: ValidatorId,
    pub rules: Consensus,
    pub node: Node,
    pub links: Links,
    pub offices: BTreeMap<Round, Office>,
    /// The true time, and how far the validator's clock is ahead of it.
    pub now: Time,
    pub skew_ms: i64,
    pongs: BTreeMap<Time, Vec<Input>>,
    /// Its own block is ready at once, and the rules have yet to see it.
    has_built: bool,
    /// Its keep votes and its entry vote, which the others are about to match.
    keeps: Vec<Round>,
    entry: Option<Round>,
    /// Only lines that start with one of these words are written down.
    pub watched: Vec<String>,
    pub transcript: String,
}

impl Stage {
    pub fn new(genesis: Genesis) -> Self {
        let chain = Arc::new(Chain::with_scheme(genesis, Box::new(Credulous)).unwrap());
        let (roster, node, me) =
            (Roster::new(&chain), Node::on(checkpoint(FIRST.0, 0), chain.beat_at(ZERO) - 1), ValidatorId(0));
        let rules = Consensus::new(Arc::clone(&chain), me, ZERO, Highest::default());
        let (links, skew_ms, pongs, has_built, keeps, entry, watched, transcript) = Default::default();
        Self {
            chain,
            roster,
            me,
            rules,
            node,
            links,
            offices: BTreeMap::new(),
            now: ZERO,
            skew_ms,
            pongs,
            has_built,
            keeps,
            entry,
            watched,
            transcript,
        }
    }

    /// Begins again at time 0, in the same transcript.
    pub fn refound(&mut self, change: impl FnOnce(&mut Genesis)) {
        let mut genesis = self.chain.genesis().clone();
        change(&mut genesis);
        let (watched, transcript) = (std::mem::take(&mut self.watched), std::mem::take(&mut self.transcript));
        *self = Self { watched, transcript, ..Self::new(genesis) };
    }

    pub fn clock(&self) -> Time {
        Time(self.now.0.saturating_add_signed(self.skew_ms))
    }

    pub fn start_after(&mut self, finalized: Round) {
        let highest = Highest { justified: finalized, finalized, ..Highest::default() };
        self.rules = Consensus::new(Arc::clone(&self.chain), self.me, self.clock(), highest);
    }

    /// Polls only at the deadlines that the rules name, so that a forgotten one shows.
    pub fn wait_until(&mut self, end: Time) {
        assert!(end >= self.now, "a transcript's time cannot go back");
        loop {
            let deadline = self.now + self.rules.deadline().since(self.clock()) + self.links.lag_ms;
            let next = self.pongs.keys().next().map_or(deadline, |&due| due.min(deadline));
            if next > end {
                return self.now = end;
            }
            self.now = next;
            self.pongs.remove(&next).into_iter().flatten().for_each(|pong| self.give(pong));
            if self.rules.deadline() <= self.clock() {
                self.poll();
                assert!(self.rules.deadline() > self.clock(), "the rules never come to rest");
            }
        }
    }

    pub fn poll(&mut self) {
        let view = View { offices: self.shown_offices(), ..self.node.view(self.rules.round()) };
        self.give(Input::Poll(view));
        let keeps = std::mem::take(&mut self.keeps);
        keeps.iter().for_each(|&round| self.show_held(round, self.chain.quorum()));
        let entry = self.entry.take().inspect(|&round| self.show_admitted(round, self.chain.quorum()));
        if std::mem::take(&mut self.has_built) || !keeps.is_empty() || entry.is_some() {
            self.poll();
        }
    }

    pub fn show_held(&mut self, round: Round, signers: usize) {
        let signers = Signers::of(self.chain.size(), self.chain.validators().take(signers));
        let proof = KeepCertificate { round, signers, signature: Signature([0; 96]) };
        self.give(Input::Signal { from: ValidatorId(1), signal: Signal::Held(proof.into()) });
    }

    pub fn show_admitted(&mut self, round: Round, signers: usize) {
        let signers = Signers::of(self.chain.size(), self.chain.validators().take(signers));
        let proof = EntryCertificate { round, signers, signature: Signature([0; 96]) };
        self.give(Input::Signal { from: ValidatorId(1), signal: Signal::Admitted(proof.into()) });
    }

    /// As if the process had not run for a while.
    pub fn freeze_until(&mut self, end: Time) {
        let waiting = self.pongs.split_off(&(end + 1));
        let due = std::mem::replace(&mut self.pongs, waiting).into_values().flatten().collect();
        self.now = end;
        self.pongs.insert(end, due);
    }

    pub fn give(&mut self, input: Input) {
        for action in self.rules.handle(self.clock(), input) {
            let words = self.describe(&action);
            if self.watched.iter().any(|word| words.starts_with(word)) {
                self.write(&words);
            }
            self.carry_out(action);
        }
    }

    pub fn write(&mut self, words: &str) {
        self.transcript += &format!("    {:6.3}  {words}\n", self.now.since(ZERO) as f64 / 1e3);
    }

    pub fn hold(&mut self, round: Round) {
        self.node.hold(round, self.chain.beat_at(self.now) - 1);
    }

    pub fn certify(&mut self, vote: Vote) {
        let round = vote.target().round;
        self.hold(round);
        self.note_office(round);
        if vote.is_finalize() {
            self.node.finalized = self.node.finalized.max(round);
        }
        self.give(Input::Certified(vote));
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Vote { vote, again: false, .. } => self.node.sign(vote),
            Action::Propose { round, beat, parent, .. } => {
                self.node.marks.as_mut().expect("it proposes without a record").proposal = round;
                let block =
                    Proposed { checkpoint: checkpoint(round.0, 0), parent, beat, bytes: 0, is_valid: true };
                self.node.proposed.insert(round, block);
                self.has_built = true;
            }
            Action::Keep { round, .. } => {
                assert!(
                    self.node.head().is_kept && round <= self.node.head().checkpoint.round,
                    "S9 forbids it"
                );
                self.node.kept = self.node.kept.max(round);
                self.keeps.extend(Some(round).filter(|_| !self.links.keeps_alone));
            }
            Action::Enter { round, .. } => self.entry = Some(round).filter(|_| !self.links.enters_alone),
            Action::Certify(certificate) => self.certify(certificate.vote),
            Action::CertifySkip(certificate) => self.give(Input::Skipped(certificate.round)),
            Action::Rejoin(floor) => self.node.marks = Some(floor.join(self.node.marks.unwrap_or_default())),
            Action::Tell { to, signal: Signal::Ping(sent) } => self.answer_pings(&to, sent),
            Action::Announce(Signal::Ready { sent: Some(sent) }) => {
                self.answer_pings(&Vec::from_iter(self.chain.validators()), sent)
            }
            _ => {}
        }
    }

    fn answer_pings(&mut self, to: &[ValidatorId], sent: Time) {
        let Links { usual_ms, odd: (count, odd_ms), dead, unable_to_lead, .. } = &self.links;
        let odd = &self.roster.sample(self.chain.beat_at(self.clock()))[..*count];
        for &from in to.iter().filter(|peer| !dead.contains(peer)) {
            if let Some(ms) = if odd.contains(&from) { Some(*odd_ms) } else { *usual_ms } {
                let leads_from = unable_to_lead.get(&from).copied().unwrap_or(Some(Round(0)));
                let signal = Signal::Pong { sent, leads_from };
                self.pongs.entry(self.now + ms).or_default().push(Input::Signal { from, signal });
            }
        }
    }
}
