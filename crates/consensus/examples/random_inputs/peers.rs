//! The other validators: their votes, calls, pings and answers, honest or not.

use rand::seq::SliceRandom;
use tessel_consensus::{Input, Signal, Standing};
use tessel_protocol::fixture::{finalize, justify};
use tessel_protocol::{Round, Share, ValidatorId};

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
        let around = self.pick(&[self.rules.round(), self.rules.round(), self.justified()]);
        self.near(around, &[1, 1, 8, 9])
    }

    fn vote(&mut self, from: ValidatorId, kind: u8, round: Round) {
        let share = Share([u8::from(self.forgers.contains(&from)); 192]);
        let (again, branch) = (self.chance(30), u8::from(self.chance(5)));
        let signal = match kind {
            0 => Signal::Skip { round, share, again },
            1 => Signal::Vote { vote: finalize(round.0, branch), share, again },
            2 => Signal::Vote { vote: justify((round - 1).0, round.0, branch), share, again },
            _ => Signal::Vote { vote: justify(round.0, round.0, branch), share, again },
        };
        self.signal(from, signal);
    }

    /// Votes for one thing, during which the chain may move on.
    pub fn votes(&mut self) {
        let (kind, round) = (self.pick(&[0, 0, 1, 1, 2, 2, 3]), self.some_round());
        let voters = self.everyone();
        let count = self.pick(&[self.chain.quorum() - 1, self.chain.quorum(), voters.len(), voters.len()]);
        let turn = self.pick(&[self.chain.quorum() - 1, usize::MAX]);
        for (place, from) in voters.into_iter().take(count).enumerate() {
            if place == turn {
                self.pick(&[Self::skip, Self::certify, Self::poll])(self);
            }
            self.vote(from, kind, round);
        }
    }

    pub fn stray_signal(&mut self) {
        let round = self.some_round();
        let anyone = self.everyone()[0];
        let coming = self.rules.round() + self.pick(&[0, 1, 2]);
        let from = self.pick(&[anyone, self.rules.leader(round), self.rules.leader(coming)]);
        match self.pick(&[0, 1, 2, 3, 4, 4, 4, 5, 5, 6]) {
            kind @ 0..=3 => self.vote(from, kind, round),
            4 => self.signal(from, Signal::Call(round)),
            5 => self.signal(from, Signal::Ping(self.clock - 7)),
            _ => self.signal(from, Signal::Certified),
        }
    }

    pub fn pongs(&mut self) {
        let age = self.pick(&[0, 0, 0, 0, 1, 2, 7, 8]);
        let Some(&sent) = self.pings.get(age).or(self.pings.last()) else { return };
        let (delay, able) = (self.pick(&[0, 0, 100, 1_500, 9_000]), self.pick(&[100, 100, 80, 10]));
        self.pass(delay);
        for from in self.everyone() {
            if !self.dead.contains(&from) {
                let can_lead = self.chance(able);
                self.pass(10);
                self.signal(from, Signal::Pong { sent, can_lead });
            }
        }
    }

    pub fn answers(&mut self) {
        let count = match self.rules.may_sign() {
            true => 1,
            false => self.pick(&[1, self.chain.quorum() - 1, self.chain.quorum(), self.chain.size()]),
        };
        let (head, me) = (self.view.head.checkpoint.round, self.me);
        let usual = self.pick(&[Standing::Moving, Standing::Stalled(head), Standing::Stalled(head)]);
        for from in self.everyone().into_iter().filter(|&from| from != me).take(count) {
            let stalled = [head - 1, head + 1].map(Standing::Stalled);
            let odd = self.pick(&[Standing::NoRecord, Standing::Moving, stalled[0], stalled[1]]);
            let standing = if self.chance(75) { usual } else { odd };
            self.give(Input::Answer { from, standing });
            if self.chance(30) {
                self.poll();
            }
        }
    }
}
