//! What a simulated adversary may know of a validator's timers.

use std::cmp::Ordering;
use std::time::Duration;

use tessel_protocol::{Round, Time, ValidatorId};

use crate::{Consensus, View};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timers {
    pub round: Round,
    /// When the round ends by the validator's clock, unless something comes first.
    pub end: Time,
    pub hop: Duration,
    /// How long it waits after a skip, if it leads.
    pub wait: Duration,
    pub strikes: u32,
}

impl Consensus {
    /// The incumbent that leads a round. Of a past one it knows only that the leader was not the drawn one.
    pub fn incumbent_in(&self, round: Round) -> Option<ValidatorId> {
        match round.cmp(&self.present.round) {
            Ordering::Less => {
                Some(self.leader(round)).filter(|_| self.chain.has_incumbents() && self.has_deputy(round))
            }
            Ordering::Equal => self.term().map(|_| self.leader(round)),
            Ordering::Greater => self.incumbent(round),
        }
    }

    pub fn timers(&self, view: &View) -> Timers {
        let end = self.end(view) - self.now.since(self.clock);
        Timers {
            round: self.present.round,
            end,
            hop: self.hop(),
            wait: self.leaders_wait(),
            strikes: self.strikes,
        }
    }
}
