//! How many datagrams one peer may send. The simulator holds its attackers to the same.

use std::time::{Duration, Instant};

use super::Budget;

/// 2,500 a second, or 10,000 at once: two validators' halves of every full block, with room to spare.
const WHOLE_COST: Duration = Duration::from_micros(400);
/// 12,500 a second, which is above the fastest that a node sends to one that is catching up.
const FRAGMENT_COST: Duration = Duration::from_micros(80);
/// Decoding takes half a millisecond however short the message, so a peer gets 50 a second.
const DECODING_COST: Duration = Duration::from_millis(20);
const BURST: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy)]
pub struct Quota {
    wholes: Budget,
    fragments: Budget,
}

impl Quota {
    pub fn new(now: Instant) -> Self {
        Self { wholes: Budget::new(BURST, now), fragments: Budget::new(BURST, now) }
    }

    /// Pays for one datagram, and says whether there was enough left to.
    pub fn admit(&mut self, is_fragment: bool, now: Instant) -> bool {
        if is_fragment {
            self.fragments.try_spend(FRAGMENT_COST, now)
        } else {
            self.wholes.try_spend(WHOLE_COST, now)
        }
    }

    /// Pays for putting a message together from its fragments.
    pub fn decode(&mut self, now: Instant) {
        self.fragments.spend(DECODING_COST, now);
    }
}
