//! The clock, the choice of what happens next, and the record of it.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::json;
use tessel_consensus::{Action, Consensus, Head, Highest, Input, LONGEST_RUN, Signal, Standing, View};
use tessel_protocol::{Chain, Marks, Round, Time, ValidatorId, Vote};

type Move = fn(&mut Driver);

/// Each with how often it is usually made. A temper makes some far more often, and some never.
const MOVES: [(Move, u32); 26] = [
    (Driver::wait, 24),
    (Driver::set_clock, 1),
    (Driver::restart, 1),
    (Driver::lose_record, 1),
    (Driver::next_epoch, 1),
    (Driver::good_round, 8),
    (Driver::steady_rounds, 3),
    (Driver::offer, 8),
    (Driver::execute, 6),
    (Driver::certify, 6),
    (Driver::skip, 6),
    (Driver::skip_late, 1),
    (Driver::skip_many, 1),
    (Driver::skip_to_own_round, 4),
    (Driver::reveal, 3),
    (Driver::fetch, 8),
    (Driver::sync, 10),
    (Driver::votes, 5),
    (Driver::stray_signal, 6),
    (Driver::held, 6),
    (Driver::admitted, 5),
    (Driver::urged, 3),
    (Driver::pongs, 5),
    (Driver::answers, 8),
    (Driver::go_on, 3),
    (Driver::shift_marks, 1),
];

pub struct Driver {
    pub chain: Arc<Chain>,
    pub me: ValidatorId,
    pub rng: SmallRng,
    pub rules: Consensus,
    pub clock: Time,
    pub view: View,
    pub highest: Highest,
    /// The times of the last few pings.
    pub pings: Vec<Time>,
    /// Those who answer no ping, and those whose shares are bad.
    pub dead: Vec<ValidatorId>,
    pub forgers: Vec<ValidatorId>,
    /// How often the disk is slow, in percent.
    pub lag: u32,
    temper: Vec<(Move, u32)>,
    lines: Vec<String>,
}

impl Driver {
    pub fn new(chain: Arc<Chain>, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed << 16 | chain.size() as u64);
        let me = ValidatorId(rng.random_range(0..chain.size() as u16));
        let clock = chain.genesis().start - chain.slot_ms() + rng.random_range(0..3 * chain.slot_ms());
        let head = Head { checkpoint: chain.origin(), beat: chain.beat_of(None), bytes: 0, is_kept: true };
        let view = View {
            marks: Some(Marks::default()),
            mirrored: None,
            is_sure: false,
            is_remote: false,
            takes_risk: false,
            is_late_founder: false,
            was_image: false,
            may_have_successors: false,
            voted: Vec::new(),
            skipped: Round(0),
            kept: Round(0),
            synced_round: Round(1),
            head,
            justified: Vec::new(),
            proposed: None,
            waiting_bytes: 0,
            is_executing: false,
            is_slow: false,
            offices: None,
            is_owed: false,
        };
        Self {
            rules: Consensus::new(Arc::clone(&chain), me, clock, Highest::default()),
            forgers: chain.validators().filter(|_| rng.random_ratio(1, 6)).collect(),
            highest: Highest::default(),
            pings: Vec::new(),
            dead: Vec::new(),
            lag: 0,
            temper: Vec::new(),
            lines: Vec::new(),
            chain,
            me,
            rng,
            clock,
            view,
        }
    }

    /// Returns the trace.
    pub fn run(mut self, inputs: usize) -> String {
        if self.chance(25) {
            (self.view.marks, self.view.is_late_founder) = (None, true);
        }
        self.begin();
        while self.lines.len() < inputs {
            if self.temper.is_empty() || self.chance(1) {
                self.change_temper();
            }
            let next = self.temper.choose_weighted(&mut self.rng, |it| it.1).expect("some move has weight").0;
            next(&mut self);
            if self.chance(85) {
                self.poll();
            }
        }
        self.rejoin();
        self.doubt_the_lock();
        self.lines.concat()
    }

    /// Then it starts among witnesses who bound the rounds and name no head, which chance seldom brings about.
    fn doubt_the_lock(&mut self) {
        (self.view.is_sure, self.view.takes_risk, self.view.is_executing) = (false, false, false);
        self.give(Input::StartOver);
        self.sync();
        let me = self.me;
        for standing in [Standing::Moving, Standing::Unsure(self.view.head.checkpoint.round)] {
            for from in self.chain.validators().filter(|&from| from != me) {
                self.give(Input::Answer { from, standing, took_ms: 0, run: 0, turn: 0 });
            }
        }
        for _ in 0..4 {
            self.poll();
            self.wait();
        }
    }

    /// Most starts end by resuming. So each trace ends with one on a chain that moves, a round at a time.
    fn rejoin(&mut self) {
        self.give(Input::StartOver);
        let me = self.me;
        for from in self.chain.validators().filter(|&from| from != me) {
            self.give(Input::Answer { from, standing: Standing::Moving, took_ms: 0, run: 0, turn: 0 });
        }
        self.sync();
        self.poll();
        for _ in 0..=LONGEST_RUN {
            self.good_round();
        }
    }

    fn change_temper(&mut self) {
        self.temper = MOVES.map(|(step, weight)| (step, weight * self.pick(&[0, 1, 1, 1, 2, 4]))).into();
        self.temper[0].1 += MOVES[0].1;
        self.lag = self.pick(&[0, 10, 50]);
        let share = self.pick(&[0, 20, 35, 50]);
        self.dead = self.chain.validators().filter(|_| self.chance(share)).collect();
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }

    /// Usually `round` itself, and otherwise one of these distances to either side.
    pub fn near(&mut self, round: Round, distances: &[u32]) -> Round {
        let distance = if self.chance(60) { 0 } else { self.pick(distances) };
        if self.chance(50) { round + distance } else { round - distance }
    }

    /// Up to so many milliseconds of a slot of 4 s.
    pub fn pass(&mut self, most: u64) {
        self.clock = self.clock + self.rng.random_range(0..=self.chain.scaled(most));
    }

    pub fn poll(&mut self) {
        self.show_offices();
        self.give(Input::Poll(self.view.clone()));
    }

    pub fn give(&mut self, input: Input) {
        let handled = self.rules.handle_traced(self.clock, input);
        let mut line = json!(handled);
        (line["event"], line["at"]) = (json!("handled"), json!(self.clock));
        line["forged"] = json!(self.forgers);
        self.lines.push(format!("{line}\n"));
        handled.actions.into_iter().for_each(|action| self.carry_out(action));
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Vote { vote, .. } => {
                self.view.marks = self.view.marks.map(|marks| marks.after(&vote));
                self.view.voted.retain(|last| last.is_finalize() != vote.is_finalize());
                self.view.voted.push(vote);
            }
            Action::Keep { round, .. } => self.view.kept = self.view.kept.max(round),
            Action::Rejoin(floor) => self.view.marks = Some(self.view.marks.unwrap_or_default().join(floor)),
            Action::Certify(certificate) if self.chance(80) => self.certified(certificate.vote),
            Action::CertifySkip(certificate) if self.chance(80) => self.skipped(certificate.round),
            Action::Tell { signal: Signal::Ping(sent), .. }
            | Action::Announce(Signal::Ready { sent: Some(sent) }) => {
                self.pings.insert(0, sent);
                self.pings.truncate(10);
            }
            _ => {}
        }
    }

    pub fn certified(&mut self, vote: Vote) {
        self.note_office(vote.target().round);
        let Highest { justified, finalized, source, .. } = &mut self.highest;
        *source = vote.source().round.max(*source);
        let highest = if vote.is_finalize() { finalized } else { justified };
        *highest = vote.target().round.max(*highest);
        self.give(Input::Certified(vote));
        self.follow_round();
    }

    pub fn skipped(&mut self, round: Round) {
        self.highest.skipped = round.max(self.highest.skipped);
        self.give(Input::Skipped(round));
        self.follow_round();
    }

    pub fn wait(&mut self) {
        for _ in 0..self.pick(&[1, 1, 1, 2, 4, 12]) {
            let deadline = self.rules.deadline();
            match self.pick(&[0, 0, 0, 0, 1, 2, 2, 3]) {
                0 => self.clock = deadline,
                1 => self.clock = self.clock.max(deadline - 1),
                2 => self.pass(300),
                _ => self.pass(3_000),
            }
            self.poll();
        }
    }

    fn set_clock(&mut self) {
        let by = self.pick(&[1, 400, 3_000, 20_000]);
        let by = self.chain.scaled(by);
        if self.chance(60) {
            self.clock = self.clock - by;
        } else {
            self.clock = self.clock + by;
            self.give(Input::SetAhead { by_ms: by });
        }
    }

    fn begin(&mut self) {
        self.rules = Consensus::new(Arc::clone(&self.chain), self.me, self.clock, self.highest);
        let line = json!({ "event": "begun", "clock": self.clock, "highest": self.highest });
        self.lines.push(format!("{line}\n"));
    }

    fn restart(&mut self) {
        self.view.marks = self.pick(&[self.view.marks, self.view.marks, Some(Marks::default()), None]);
        self.view.is_late_founder = self.view.marks.is_none() && self.chance(50);
        self.view.was_image =
            self.view.marks.is_none() && !self.view.is_late_founder && self.lines.len().is_multiple_of(2);
        self.view.may_have_successors = self.lines.len().is_multiple_of(11);
        self.view.is_remote = self.lines.len().is_multiple_of(5);
        let sitting_out = Marks::floor(Round(0), self.rules.round() + self.pick(&[0, 1, 8]));
        self.view.mirrored = self.pick(&[None, self.view.marks, self.view.marks, Some(sitting_out)]);
        (self.view.is_sure, self.view.takes_risk) = (self.chance(50), self.chance(10));
        self.begin();
    }

    /// The head is the origin. Rounds that were skipped after it come again.
    fn next_epoch(&mut self) {
        let origin = self.view.head.checkpoint.round;
        self.highest = Highest { finalized: origin, ..Highest::default() };
        self.pass(300);
        self.rules.next_epoch(Arc::clone(&self.chain), self.clock, self.highest);
        let line = json!({ "event": "next_epoch", "clock": self.clock, "highest": self.highest });
        self.lines.push(format!("{line}\n"));
        (self.view.marks, self.view.mirrored) = (Some(Marks::default()), None);
        (self.view.voted, self.view.justified) = (Vec::new(), Vec::new());
        (self.view.skipped, self.view.kept) = (Round(0), Round(0));
        self.follow_round();
        self.pick(&[Self::sync, Self::sync, Self::wait, Self::answers, Self::go_on])(self);
        if self.chance(80) {
            self.give(Input::Cross { origin });
        }
    }

    fn lose_record(&mut self) {
        if self.chance(40) {
            self.view.marks = None;
            self.give(Input::StartOver);
        }
    }

    /// As an import of a history does.
    fn shift_marks(&mut self) {
        self.view.skipped = self.view.synced_round + self.pick(&[0, 0, 7, 8]);
        self.view.kept = self.justified() + self.pick(&[0, 0, 1]);
        let round = self.rules.round();
        let mut number = |distances| self.near(round - 1, distances).number();
        let (source, target) = (number(&[1, 2]), number(&[1]) + 1);
        let higher = match self.pick(&[0, 1, 2, 3]) {
            0 => Marks { source, ..Marks::default() },
            1 => Marks { target, ..Marks::default() },
            2 => Marks { target: round.number(), ..Marks::default() },
            _ => Marks { proposal: round, ..Marks::default() },
        };
        self.view.marks = self.view.marks.map(|marks| marks.join(higher));
    }
}
