//! Relaying multiplies a shard by the number of validators, so a leader gets one share from each relay in its round,
//! of one body that it may cut.

use std::collections::BTreeSet;

use tessel_protocol::{BodyRef, Chain};

use super::dealing::share;
use super::{Audience, Shard};

/// What this validator has relayed in one proposer's round.
#[derive(Default)]
pub(super) struct Relayed(Option<Duties>);

struct Duties {
    body: BodyRef,
    audiences: u8,
    /// By index and audience.
    done: BTreeSet<(u16, u8)>,
}

impl Relayed {
    /// Says whether to relay a shard with a proper audience, and counts it if so.
    pub fn claim(&mut self, chain: &Chain, shard: &Shard, most_bytes: usize) -> bool {
        let (body, Audience { part, parts }) = (shard.body, shard.audience);
        if body.size() > most_bytes {
            return false;
        }
        let duties = self.0.get_or_insert(Duties { body, audiences: parts, done: BTreeSet::new() });
        (duties.body, duties.audiences) == (body, parts)
            && duties.done.len() < usize::from(parts) * share(chain, body.size())
            && duties.done.insert((shard.index, part))
    }
}
