//! What the blocks say of their terms, and complaints. On a chain without terms this draws no chance.

use tessel_consensus::{Input, Signal};
use tessel_protocol::{Incumbency, Office, Round, Share};

use crate::driver::Driver;

impl Driver {
    /// Usually the block is by the leader that the rules expect.
    fn office_in(&mut self, parent: Office, round: Round) -> Office {
        let proposer = if self.chance(95) { self.rules.leader(round) } else { self.me };
        let (term, incumbency) = parent.child(self.rules.incumbents(), round, proposer);
        let resigns = incumbency == Incumbency::Serving && self.chance(4);
        let incumbency = if resigns { Incumbency::Resigning } else { incumbency };
        Office { term, incumbency, round, period: parent.period + u32::from(self.chance(3)) }
    }

    /// A justified block's header may be missing.
    pub fn note_office(&mut self, round: Round) {
        let Some((last, _)) = self.view.offices.filter(|(last, _)| last.round < round) else { return };
        if self.chance(90) {
            self.view.offices = Some((self.office_in(last, round), None));
        }
    }

    pub fn show_offices(&mut self) {
        if !self.chain.has_incumbents() {
            return;
        }
        let (last, proposed) = self.view.offices.unwrap_or((Office::default(), None));
        let round = self.view.proposed.map(|block| block.checkpoint.round);
        let known = proposed.filter(|it| Some(it.round) == round);
        self.view.offices = Some((last, known.or_else(|| Some(self.office_in(last, round?)))));
        self.view.is_owed = self.chance(3);
        if self.chance(4) {
            self.complaints();
        }
    }

    /// Up to nearly a quorum of them.
    fn complaints(&mut self) {
        let (round, count) =
            (self.rules.round().next_opening() - 1, self.chain.quorum() - self.pick(&[1, 1, 2]));
        for from in self.chain.validators().take(count).collect::<Vec<_>>() {
            let share = Share([u8::from(self.forgers.contains(&from)); 192]);
            self.give(Input::Signal { from, signal: Signal::Skip { round, share, again: false } });
        }
    }
}
