//! What a simulated adversary may know of a validator's timers.

use std::time::Duration;

use tessel_protocol::{Round, Time};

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
