//! How many datagrams one peer may send. The simulator holds its attackers to the same.

use std::time::{Duration, Instant};

use super::{Budget, Priority};

/// 2,500 a second, or 10,000 at once: two validators' halves of every full block, with room to spare.
const COST: Duration = Duration::from_micros(400);
/// 12,500 a second, which is above the fastest that a node sends history. That has a budget of
/// its own, so that a peer's answers cannot use up what its votes need.
const BULK_COST: Duration = Duration::from_micros(80);
const BURST: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy)]
pub struct Quota {
    usual: Budget,
    bulk: Budget,
}

impl Quota {
    pub fn new(now: Instant) -> Self {
        Self { usual: Budget::new(BURST, now), bulk: Budget::new(BURST, now) }
    }

    /// Pays for one datagram, and says whether there was enough left to.
    pub fn admit(&mut self, priority: Priority, now: Instant) -> bool {
        match priority {
            Priority::Urgent | Priority::Block => self.usual.try_spend(COST, now),
            Priority::Bulk => self.bulk.try_spend(BULK_COST, now),
        }
    }
}
