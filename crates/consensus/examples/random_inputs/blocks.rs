//! The chain and the disk: blocks that come, are executed, certified, fetched and synced.

use rand::RngExt;
use tessel_consensus::{Head, Justified, Proposed, Roster};
use tessel_protocol::fixture::{checkpoint, finalize, justify};
use tessel_protocol::{Beat, MAX_BODY_BYTES, Round};

use crate::driver::Driver;

impl Driver {
    /// The round of the highest justified block.
    pub fn justified(&self) -> Round {
        self.highest.justified.max(self.highest.finalized)
    }

    pub fn follow_round(&mut self) {
        let round = self.rules.round();
        self.view.proposed.take_if(|block| block.checkpoint.round != round);
        if !self.chance(self.lag) {
            self.view.synced_round = round;
        }
    }

    /// A round as it usually goes, with a poll at each step.
    pub fn good_round(&mut self) {
        let round = self.rules.round();
        self.view.waiting_bytes = self.pick(&[0, 0, 512, 498_000, 498_001, 998_000, 5_000_000]);
        self.call_by(self.rules.leader(round), round);
        self.offer();
        self.pass(1_200);
        self.poll();
        self.certified(justify((round - 1).0, round.0, 0));
        self.hold(round);
        self.poll();
        if self.chance(85) {
            self.held();
            self.poll();
        }
        if self.chance(60) {
            self.certified(finalize(round.0, 0));
        }
    }

    /// Rounds that are quick enough for deputies and hubs. Some leaders are ready, some answer late, and some never.
    pub fn steady_rounds(&mut self) {
        let most_ms = self.pick(&[100, 200, 600]);
        for _ in 0..self.pick(&[3, 6, 12]) {
            let round = self.rules.round();
            let roster = Roster::new(&self.chain);
            let coming = roster.leader(round + self.pick(&[0, 1, 11, 12, 13]));
            match self.pick(&[0, 0, 1, 2, 3, 3]) {
                0 => self.ready(coming),
                1 => self.call_by(coming, round),
                2 if self.chain.size() < 10 => self.pongs(),
                _ => {}
            }
            if self.chance(15) {
                self.wait();
            }
            self.view.waiting_bytes = self.pick(&[0, 75, 75]);
            self.view.is_slow = round.0.is_multiple_of(3);
            let called = round - self.pick(&[0, 0, 0, 1, 2, 3]);
            if self.rules.leader(called) != self.me {
                self.call_by(self.rules.leader(called), called);
            }
            self.offer();
            self.poll();
            self.pass(most_ms);
            // A leap ages the claims, and ends a doubt.
            let last = round + self.pick(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 20, 30, 94]);
            self.certified(justify((last - 1).0, last.0, 0));
            self.hold(last);
            self.sync();
            self.certified(finalize(last.0, 0));
            self.poll();
        }
    }

    pub fn offer(&mut self) {
        let (round, head) = (self.rules.round(), self.view.head.checkpoint);
        let older = self.view.justified.first().map_or(self.chain.origin(), |block| block.checkpoint);
        let parent = self.pick(&[head, head, head, older, checkpoint(self.justified().0, 0)]);
        self.view.proposed = Some(Proposed {
            checkpoint: checkpoint(round.0, 0),
            parent,
            beat: self.some_beat(),
            bytes: self.some_size(),
            is_valid: !self.chance(self.lag + 10),
        });
    }

    pub fn execute(&mut self) {
        self.view.is_executing = !self.view.is_executing && self.chance(60);
        self.view.proposed.iter_mut().for_each(|block| block.is_valid |= !self.view.is_executing);
    }

    pub fn certify(&mut self) {
        let around = self.pick(&[self.rules.round(), self.rules.round() - 1, self.justified()]);
        let round = self.near(around, &[1, 1, 2, 7, 8, 9]).0.max(1);
        let vote = if self.chance(65) { justify(round - 1, round, 0) } else { finalize(round, 0) };
        self.certified(vote);
    }

    pub fn skip(&mut self) {
        let around = if self.chance(85) { self.rules.round() } else { self.highest.finalized + 15 };
        let round = self.near(around, &[1, 1, 2, 7, 15]);
        self.skipped(round);
    }

    /// A skip at the last moment at which the round is not overdue, or the first at which it is.
    pub fn skip_late(&mut self) {
        self.skipped(self.rules.round());
        let longest = self.chain.long_beat_duration() + 9 * self.rules.hop() + self.chain.slot_duration();
        self.clock = self.clock + longest + self.pick(&[0, 1]);
        self.skipped(self.rules.round());
    }

    /// Enough to reach the caps on strikes.
    pub fn skip_many(&mut self) {
        for _ in 0..self.pick(&[3, 5, 9, 17, 36]) {
            self.skipped(self.rules.round());
            if self.chance(30) {
                self.poll();
            }
        }
    }

    /// It then waits for a block that it lacks, perhaps while executing another.
    pub fn skip_to_own_round(&mut self) {
        let mut coming = (1..=8).map(|ahead| self.rules.round() + ahead);
        if let Some(own) = coming.find(|&round| self.rules.leader(round) == self.me) {
            self.skipped(own - 1);
            self.poll();
            self.pick(&[Self::reveal, Self::reveal, Self::execute, Self::sync])(self);
            self.wait();
            self.wait();
        }
    }

    /// A certificate of a round that is over.
    pub fn reveal(&mut self) {
        let (justified, last) = (self.justified().0.max(1), (self.rules.round() - 1).0.max(1));
        let vote = self.pick(&[finalize(justified, 0), justify(last - 1, last, 0)]);
        self.pass(400);
        self.certified(vote);
    }

    pub fn fetch(&mut self) {
        let behind = self.pick(&[0, 0, 0, 1, 2]);
        self.hold(self.justified() - behind);
    }

    /// The justified block of this round has been found valid.
    fn hold(&mut self, round: Round) {
        if round > self.view.head.checkpoint.round {
            let (checkpoint, is_kept) = (checkpoint(round.0, 0), !self.chance(self.lag));
            self.view.head = Head { checkpoint, beat: self.some_beat(), bytes: self.some_size(), is_kept };
            self.view.justified.push(Justified { checkpoint, is_kept });
            if self.view.justified.len() > 4 {
                self.view.justified.remove(0);
            }
        }
    }

    pub fn sync(&mut self) {
        self.view.synced_round = self.rules.round();
        self.view.head.is_kept = true;
        self.view.justified.iter_mut().for_each(|block| block.is_kept = true);
    }

    fn some_beat(&mut self) -> Beat {
        self.chain.beat_at(self.clock) + self.pick(&[0, 0, 0, 0, 1, 1, 3, 5, 6])
            - self.pick(&[0, 0, 0, 1, 2, 5])
    }

    fn some_size(&mut self) -> usize {
        let any = self.rng.random_range(0..MAX_BODY_BYTES);
        self.pick(&[0, 0, 63, 64, any, any / 10, MAX_BODY_BYTES])
    }
}
