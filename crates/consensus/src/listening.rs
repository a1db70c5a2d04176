//! L12: with a disk that may be old, enough answers do not end a start at once.
//!
//! More of the [witnesses](crate::witnesses) may lie than their number allows for. One answer from a validator that knows
//! better still stops the starter, but that answer may be slower than the quorum's. So while anyone is unheard, it listens
//! on until a slot after the question which the quorum answered. That is a round trip under promise 5.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_protocol::{Chain, Time, ValidatorId};

#[derive(Default)]
pub(crate) struct Listening {
    /// A quorum of stores has answered a question of this time, or of a later one.
    asked: Option<Time>,
    /// The least that each peer with a store has taken to answer. One that was frozen answers its oldest question first.
    round_trips: BTreeMap<ValidatorId, Duration>,
}

impl Listening {
    /// A peer has answered from its store, and took so long.
    pub fn hear(&mut self, chain: &Chain, now: Time, from: ValidatorId, took: Duration) {
        self.round_trips.entry(from).and_modify(|least| *least = took.min(*least)).or_insert(took);
        if self.asked.is_none() && self.round_trips.len() + 1 >= chain.quorum() {
            self.asked = Some(now - self.round_trips.values().copied().max().unwrap_or_default());
        }
    }

    /// The timers have taken a step of the clock for time that has passed, and nobody could answer during it.
    pub fn on_set_ahead(&mut self, by_ms: u64) {
        self.asked = self.asked.map(|asked| asked + by_ms);
    }

    /// When to stop waiting for those who are unheard.
    pub fn ends(&self, chain: &Chain) -> Option<Time> {
        self.asked.map(|asked| asked + chain.slot_duration())
    }
}
