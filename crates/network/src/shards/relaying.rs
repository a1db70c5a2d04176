//! Relaying multiplies a shard by the number of validators, so a leader gets one share from each relay in its round.
//!
//! That is a share of the largest body that it may cut. It can spend it on that, or on several smaller ones.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{BodyRef, Chain, MAX_BODY_BYTES};

use super::dealing::share;
use super::{Audience, MOST_PARTS, Shard};

/// What a shard for everyone costs. Every number of audiences divides it.
const WHOLE: usize = 12;

/// What this validator has relayed in one proposer's round.
#[derive(Default)]
pub(super) struct Relayed {
    bodies: BTreeMap<BodyRef, Duties>,
    spent: usize,
}

struct Duties {
    audiences: u8,
    /// By index and audience.
    done: BTreeSet<(u16, u8)>,
}

impl Relayed {
    /// Says whether to relay a shard with a proper audience, and counts it if so.
    pub fn claim(&mut self, chain: &Chain, shard: &Shard, most_bytes: usize) -> bool {
        let (body, Audience { part, parts }) = (shard.body, shard.audience);
        let spent = self.spent + WHOLE / usize::from(parts);
        // A leader may have to give its parts up, and cut another body.
        let has_place = self.bodies.len() <= MOST_PARTS || self.bodies.contains_key(&body);
        if !has_place
            || body.size() > most_bytes
            || spent > WHOLE * share(chain, most_bytes.min(MAX_BODY_BYTES))
        {
            return false;
        }
        let duties = self.bodies.entry(body).or_insert(Duties { audiences: parts, done: BTreeSet::new() });
        let is_due = duties.audiences == parts
            && duties.done.len() < usize::from(parts) * share(chain, body.size())
            && duties.done.insert((shard.index, part));
        if is_due {
            self.spent = spent;
        }
        is_due
    }
}
