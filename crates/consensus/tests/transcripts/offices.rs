//! What the blocks say of their terms (L17).

use tessel_protocol::{Incumbency, Office, Round, Term};

use crate::node::FIRST;
use crate::stage::{Stage, ZERO};

impl Stage {
    /// The first block awaits the first incumbent of its period.
    fn office_before(&self, round: Round) -> Office {
        let period = self.chain.period_of(self.chain.beat_at(ZERO));
        let first =
            Office { term: Term { period, count: 0 }, incumbency: Incumbency::Awaited, round: FIRST, period };
        self.offices.range(..round).next_back().map_or(first, |(_, &office)| office)
    }

    /// Each justified block is by the leader that the rules expect, and builds on the one before.
    pub fn note_office(&mut self, round: Round) {
        let (term, incumbency) =
            self.office_before(round).child(self.rules.incumbents(), round, self.rules.leader(round));
        let period = self.chain.period_of(self.chain.beat_at(self.now));
        if round > FIRST {
            self.offices.entry(round).or_insert(Office { term, incumbency, round, period });
        }
    }

    pub fn shown_offices(&self) -> Option<(Office, Option<Office>)> {
        self.chain.has_incumbents().then(|| (self.office_before(self.node.head().checkpoint.round + 1), None))
    }

    /// The incumbent of this term of the first period.
    pub fn incumbent(&self, count: u32) -> tessel_protocol::ValidatorId {
        self.rules.incumbents().draw(Term { count, ..self.office_before(FIRST).term })
    }

    pub fn office_holder(&self) -> String {
        let round = self.rules.round();
        match self.rules.term() {
            Some(Term { period, count }) => format!("round {round} is of term {count} of period {period}"),
            None if self.rules.leader(round) == self.roster.leader(round) => {
                format!("round {round} is drawn")
            }
            None => format!("round {round} has a deputy"),
        }
    }
}
