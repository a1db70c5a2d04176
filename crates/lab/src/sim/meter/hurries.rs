//! L13: a vote goes beyond its counters only in a hurry, and within a bound of its own. Colluders who ask for votes get them too.
//!
//! This takes a validator's word that it is in a hurry. `tests/links.rs` checks when it says so.

use std::collections::BTreeMap;

use tessel_consensus::Signal;
use tessel_protocol::{Chain, ValidatorId};
use tessel_replica::Recipients;

use super::bounds::Bound;

/// A hurry that was announced this long ago is over.
const HEEDED_SLOTS: u64 = 9;

#[derive(Default)]
pub struct Hurries {
    /// When each honest validator last said that it is in a hurry, and what it has sent in hurries.
    asked_ms: BTreeMap<ValidatorId, u64>,
    buckets: BTreeMap<ValidatorId, u64>,
}

impl Hurries {
    /// How many of a signal's recipients a hurry accounts for.
    pub fn excused(
        &mut self,
        sent: Sent,
        is_asking_liar: impl Fn(&ValidatorId) -> bool,
        chain: &Chain,
        now_ms: u64,
    ) -> usize {
        let Sent { by, to, signal } = sent;
        if *signal == Signal::Hurry {
            self.asked_ms.insert(by, now_ms);
        }
        let has_asked = |it: &ValidatorId| {
            self.asked_ms.get(it).is_some_and(|&at_ms| now_ms < at_ms + HEEDED_SLOTS * chain.slot_ms())
        };
        match (signal, to) {
            (Signal::Hurry, _) => chain.size() - 1,
            (
                Signal::Vote { .. } | Signal::Skip { .. } | Signal::Keep { .. } | Signal::Enter { .. },
                Recipients::Some(to),
            ) => to.iter().filter(|peer| has_asked(&by) || has_asked(peer) || is_asking_liar(peer)).count(),
            _ => 0,
        }
    }

    /// Whether a validator is still within its own bound on those.
    pub fn admits(&mut self, by: ValidatorId, deliveries: usize, chain: &Chain, now_ms: u64) -> bool {
        let (bound, bucket) = (Bound::of_a_hurry(chain), self.buckets.entry(by).or_default());
        bound.pour(bucket, deliveries as u64, now_ms, chain.slot_ms()) <= bound.at_once
    }
}

#[derive(Clone, Copy)]
pub struct Sent<'a> {
    pub by: ValidatorId,
    pub to: &'a Recipients,
    pub signal: &'a Signal,
}
