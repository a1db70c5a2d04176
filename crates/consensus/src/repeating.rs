//! L7: upon half a second without an answer, repeat whatever is unanswered, to more collectors.
//!
//! Messages are lost, and a partition may heal at any moment. A round's own collectors may also all be faulty,
//! for as long as the round lasts. So a repeat goes to some of the beat's sample too, who change every beat.

use tessel_protocol::{Interval, Round, ValidatorId};

use crate::entering::{Lead, Step};
use crate::{Action, COLLECTORS, Consensus};

const REPEAT_INTERVAL: Interval = Interval::from_millis(500);

impl Consensus {
    /// Says something for the first time. That never puts a repeat off, or colluders who can give a validator
    /// new things to say could keep it from ever repeating a lost vote.
    pub(crate) fn say(&mut self, action: Action) {
        self.repeat_at.get_or_insert(self.now + self.chain.duration_of(REPEAT_INTERVAL));
        self.act(action);
    }

    pub(crate) fn repeat(&mut self) {
        let (round, has_proposed) = (self.present.round, self.present.lead == Lead::Proposed);
        let is_skipping = matches!(self.present.step, Step::Skipping(_));
        let votes = [self.finalizing, self.present.justifying];
        let is_unanswered = has_proposed || votes != [None; 2] || is_skipping;
        self.repeat_at.take_if(|_| !is_unanswered);
        if !self.repeat_at.is_some_and(|due| self.has_come(due)) {
            return;
        }
        if has_proposed {
            self.act(Action::Remind(round));
        }
        for vote in votes.into_iter().flatten() {
            self.act(Action::Vote { vote, to: self.more_collectors(vote.target().round), again: true });
        }
        if is_skipping {
            self.act(Action::Skip { round, to: self.more_collectors(round), again: true });
        }
        let next = self.now + self.chain.duration_of(REPEAT_INTERVAL);
        self.repeat_at = Some(next);
        self.has_come(next);
    }

    fn more_collectors(&self, round: Round) -> Vec<ValidatorId> {
        let mut collectors = self.roster.collectors(round);
        collectors
            .extend(self.roster.sample(self.chain.beat_at(self.clock)).into_iter().take(COLLECTORS as usize));
        collectors.into_iter().collect()
    }
}
