//! The other validators: their votes, calls, pings and answers, honest or not.

use rand::RngExt;
use rand::seq::SliceRandom;
use tessel_consensus::{Input, Signal, Standing};
use tessel_protocol::fixture::{finalize, justify};
use tessel_protocol::{
    EntryCertificate, KeepCertificate, Round, Share, Signature, Signers, SkipCertificate, ValidatorId,
};

use crate::driver::Driver;

impl Driver {
    pub fn signal(&mut self, from: ValidatorId, signal: Signal) {
        self.give(Input::Signal { from, signal });
    }

    /// In any order, and sometimes with one of them twice.
    fn everyone(&mut self) -> Vec<ValidatorId> {
        let mut validators: Vec<_> = self.chain.validators().collect();
        if self.chance(30) {
            validators.push(self.pick(&validators));
        }
        validators.shuffle(&mut self.rng);
        validators
    }

    fn some_round(&mut self) -> Round {
        let around = self.pick(&[
            self.rules.round(),
            self.rules.round(),
            self.justified(),
            self.view.head.checkpoint.round,
        ]);
        self.near(around, &[1, 1, 8, 9])
    }

    fn vote(&mut self, from: ValidatorId, kind: u8, round: Round) {
        let share = Share([u8::from(self.forgers.contains(&from)); 192]);
        let (again, branch) = (self.chance(30), u8::from(self.chance(5)));
        let signal = match kind {
            0 => Signal::Skip { round, share, again },
            1 => Signal::Vote { vote: finalize(round.0, branch), share, again },
            2 => Signal::Vote { vote: justify((round - 1).0, round.0, branch), share, again },
            3 => Signal::Keep { round, share, again },
            4 => Signal::Enter { round, share, again },
            _ => Signal::Vote { vote: justify(round.0, round.0, branch), share, again },
        };
        self.signal(from, signal);
    }

    /// Votes for one thing, during which the chain may move on.
    pub fn votes(&mut self) {
        let kind = self.pick(&[0, 0, 0, 1, 1, 2, 2, 2, 3, 3, 4, 4, 5]);
        let round = self.some_round() + self.pick(&[0, 0, 2]);
        let voters = self.everyone();
        let count = self.pick(&[
            self.chain.quorum().saturating_sub(1),
            self.chain.quorum(),
            voters.len(),
            voters.len(),
        ]);
        let turn = self.pick(&[
            self.chain.quorum().saturating_sub(1),
            self.chain.quorum().saturating_sub(1),
            usize::MAX,
        ]);
        for (place, from) in voters.into_iter().take(count).enumerate() {
            match self.pick(&[0, 1, 2, 2, 3]) {
                _ if place != turn => {}
                0 => self.skip(),
                1 => self.certify(),
                2 => self.call(),
                _ => {
                    self.skip_many();
                    self.certified(justify((round - 1).0, round.0.max(1), 0));
                }
            }
            self.vote(from, kind, round);
        }
    }

    /// A round begins, and its leader calls just in time, or just too late.
    fn call(&mut self) {
        self.skipped(self.rules.round());
        let round = self.rules.round();
        self.clock = self.clock + 2 * self.rules.hop() + self.pick(&[0, 0, 1]);
        self.call_by(self.rules.leader(round), round);
    }

    pub fn call_by(&mut self, from: ValidatorId, round: Round) {
        let quorum_ms = self.pick(&[None, Some(0), Some(1), Some(5), Some(5), Some(80)]);
        self.signal(from, Signal::Call { round, quorum_ms });
    }

    pub fn ready(&mut self, from: ValidatorId) {
        let sent = self.pick(&[None, Some(self.clock - 7)]);
        self.signal(from, Signal::Ready { sent });
    }

    pub fn stray_signal(&mut self) {
        let round = self.some_round();
        let anyone = self.everyone()[0];
        let coming = self.rules.round() + self.pick(&[0, 1, 2]);
        let from = self.pick(&[anyone, self.rules.leader(round), self.rules.leader(coming)]);
        match self.pick(&[0, 0, 1, 2, 3, 4, 5, 6, 6, 6, 7, 7, 8, 8, 9, 10]) {
            kind @ 0..=5 => self.vote(from, kind, round),
            6 => self.call_by(from, round),
            9 => self.ready(from),
            7 => self.signal(from, Signal::Ping(self.clock - 7)),
            8 => self.signal(from, Signal::Hurry),
            _ => self.signal(from, Signal::Certified),
        }
    }

    /// Who shows a certificate, and what is in it. It is usually true.
    fn proof(&mut self) -> (ValidatorId, Signers, Signature) {
        let voters = self.everyone();
        let count = if self.chance(90) { voters.len() } else { self.chain.quorum().saturating_sub(1) };
        let signers = Signers::of(self.chain.size(), voters.iter().copied().take(count));
        (voters[0], signers, Signature([u8::from(self.forgers.contains(&voters[0])); 96]))
    }

    /// A keep certificate, usually for the head.
    pub fn held(&mut self) {
        let round = self.near(self.view.head.checkpoint.round, &[1, 1, 9]);
        let (from, signers, signature) = self.proof();
        self.signal(from, Signal::Held(KeepCertificate { round, signers, signature }.into()));
    }

    /// An entry certificate, usually for the present round.
    pub fn admitted(&mut self) {
        let round = self.near(self.rules.round(), &[1, 1, 9]);
        let (from, signers, signature) = self.proof();
        self.signal(from, Signal::Admitted(EntryCertificate { round, signers, signature }.into()));
    }

    /// Skip votes, usually for the present round.
    pub fn urged(&mut self) {
        let round = self.near(self.rules.round(), &[1, 1, 9]);
        let (from, signers, signature) = self.proof();
        self.signal(from, Signal::Urge(SkipCertificate { round, signers, signature }.into()));
    }

    pub fn pongs(&mut self) {
        let age = self.pick(&[0, 0, 0, 0, 1, 2, 7, 8]);
        let Some(&sent) = self.pings.get(age).or(self.pings.last()) else { return };
        let (delay, able) = (self.pick(&[0, 0, 100, 1_500, 9_000]), self.pick(&[100, 100, 80, 10]));
        // These round trips make the longest hop that is not slow, and the longest that is not far, or just more.
        let trip = self.pick(&[910, 910, 1_455, 1_457, 3_800]);
        let edge = self.chance(50).then(|| sent + self.chain.scaled(trip));
        // A host that keeps up is polled at each deadline.
        while self.chance(95) && edge.is_some_and(|edge| self.rules.deadline() < edge) {
            self.clock = self.rules.deadline();
            self.poll();
        }
        self.pass(delay);
        for from in self.everyone() {
            if !self.dead.contains(&from) {
                let leads_from =
                    self.chance(able).then(|| self.rules.round() + self.pick(&[0, 0, 0, 1, 2, 9]));
                self.pass(10);
                self.clock = edge.unwrap_or(self.clock);
                self.signal(from, Signal::Pong { sent, leads_from });
            }
        }
    }

    /// Ends a start, so that most of a trace is spent signing.
    pub fn go_on(&mut self) {
        if !self.rules.may_sign() {
            self.view.marks.get_or_insert_default();
            self.sync();
            let (standing, me) = (Standing::Stalled(self.view.head.checkpoint.round), self.me);
            for from in self.chain.validators().filter(|&from| from != me) {
                self.give(Input::Answer { from, standing, took_ms: 0, run: 0, turn: 0 });
            }
            self.wait();
        }
    }

    pub fn answers(&mut self) {
        let count = match self.rules.may_sign() {
            true => 1,
            false => {
                self.pick(&[1, self.chain.quorum().saturating_sub(1), self.chain.quorum(), self.chain.size()])
            }
        };
        let head = self.view.head.checkpoint.round;
        let usual = self.pick(&[
            Standing::Moving,
            Standing::Stalled(head),
            Standing::Unsure(head),
            Standing::Unsure(head),
        ]);
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            self.answer_once(count, usual);
        }
    }

    fn answer_once(&mut self, count: usize, usual: Standing) {
        let (head, me, turn) = (self.view.head.checkpoint.round, self.me, self.rules.turn());
        let slowest_ms = self.pick(&[50, 2_000, 5_000]);
        for from in self.everyone().into_iter().filter(|&from| from != me).take(count) {
            let stalled = [head - 1, head + 1].map(Standing::Stalled);
            let odd = self.pick(&[
                Standing::NoRecord,
                Standing::Founding,
                Standing::Moving,
                stalled[0],
                stalled[1],
                Standing::Unsure(head + 1),
                Standing::Behind(head),
                Standing::Behind(head + 1),
            ]);
            let standing = if self.chance(75) { usual } else { odd };
            let took_ms = self.rng.random_range(0..=self.chain.scaled(slowest_ms));
            let (run, turn) = (self.chance(2).into(), if self.chance(5) { 0 } else { turn });
            self.give(Input::Answer { from, standing, took_ms, run, turn });
            if self.chance(30) {
                self.poll();
            }
        }
    }
}
