//! L7: upon half a second with nothing new to say, repeat whatever is unanswered, to more collectors.
//!
//! Messages are lost, and a partition may heal at any moment. A round's own collectors may also all be faulty,
//! for as long as the round lasts. So a repeat goes to some of the beat's sample too, who change every beat.

use tessel_protocol::{Interval, Round, ValidatorId};

use crate::entering::{Lead, Step};
use crate::{Action, COLLECTORS, Consensus};

const REPEAT_INTERVAL: Interval = Interval::from_millis(500);

impl Consensus {
    /// Says something for the first time.
    pub(crate) fn say(&mut self, action: Action) {
        self.repeat_at = self.now + self.chain.duration_of(REPEAT_INTERVAL);
        self.act(action);
    }

    pub(crate) fn repeat(&mut self) {
        let (round, step, has_proposed) =
            (self.present.round, self.present.step, self.present.lead == Lead::Proposed);
        let votes = [self.finalizing, self.present.justifying];
        let is_unanswered = has_proposed || votes != [None; 2] || matches!(step, Step::Skipping(_));
        if !is_unanswered || !self.has_come(self.repeat_at) {
            return;
        }
        if has_proposed {
            self.act(Action::Remind(round));
        }
        for vote in votes.into_iter().flatten() {
            self.act(Action::Vote { vote, to: self.more_collectors(vote.target().round), again: true });
        }
        if let Step::Skipping(last) = step {
            self.act(Action::Skip { round, to: self.more_collectors(round), again: true });
            if last > round {
                self.act(Action::Skip {
                    round: last,
                    to: self.roster.collectors(last).into_iter().collect(),
                    again: true,
                });
            }
        }
        self.repeat_at = self.now + self.chain.duration_of(REPEAT_INTERVAL);
        self.has_come(self.repeat_at);
    }

    fn more_collectors(&self, round: Round) -> Vec<ValidatorId> {
        let mut collectors = self.roster.collectors(round);
        collectors
            .extend(self.roster.sample(self.chain.beat_at(self.clock)).into_iter().take(COLLECTORS as usize));
        collectors.into_iter().collect()
    }
}
