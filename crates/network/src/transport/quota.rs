//! How many datagrams one peer may send. The simulator holds its attackers to the same.

use std::time::{Duration, Instant};

use tessel_protocol::Chain;

use super::{Budget, Priority};
use crate::shards::least_relays;

/// What any chain allows in a second, and how much of that is for votes, certificates and requests.
const LEAST_PER_SECOND: u64 = 2_500;
const SIGNALS_PER_SECOND: u64 = 900;
/// A block has so many bytes for each datagram of forwarded transfers, and for each of its shards.
const BYTES_PER_FORWARD: u64 = 500;
const BYTES_PER_SHARD: u64 = 450;
/// 12,500 a second, which is above the fastest that a node sends history. That has a budget of
/// its own, so that a peer's answers cannot use up what its votes need.
const BULK_COST: Duration = Duration::from_micros(80);
const BURST: Duration = Duration::from_secs(4);

/// How many datagrams a peer may send in a second, besides history.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Rate(u64);

impl Rate {
    pub(super) const LEAST: Self = Self(LEAST_PER_SECOND);

    /// With full slots, enough for a peer that forwards every transfer and relays its share of every block.
    pub fn of(chain: &Chain) -> Self {
        let bytes = 1_000 * chain.slot_body_bytes() as u64 / chain.slot_ms();
        let shards = bytes / BYTES_PER_SHARD / least_relays(chain) as u64;
        Self(LEAST_PER_SECOND.max(SIGNALS_PER_SECOND + bytes / BYTES_PER_FORWARD + shards))
    }
}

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
    pub fn admit(&mut self, priority: Priority, rate: Rate, now: Instant) -> bool {
        match priority {
            Priority::Urgent | Priority::Block => {
                self.usual.try_spend(Duration::from_nanos(1_000_000_000 / rate.0), now)
            }
            Priority::Bulk => self.bulk.try_spend(BULK_COST, now),
        }
    }
}
