//! The transfers that are to be forwarded, and have not been sent to anyone yet, best first.

use std::collections::BTreeMap;

use tessel_protocol::{SignedTransfer, Time, Verified};

use super::rooms::Place;
use super::{Entry, Key};

/// A transfer, and when its client sent it.
pub(super) type Outgoing = (Verified<SignedTransfer>, Time);

#[derive(Default)]
pub(super) struct Unsent {
    line: BTreeMap<Place, Outgoing>,
    /// By arrival in the pool.
    places: BTreeMap<u64, Place>,
}

impl Unsent {
    pub fn len(&self) -> usize {
        self.line.len()
    }

    pub fn contains(&self, arrival: u64) -> bool {
        self.places.contains_key(&arrival)
    }

    pub fn is_consistent(&self) -> bool {
        self.places.len() == self.line.len()
    }

    pub fn push(&mut self, key: Key, entry: &Entry) {
        self.places.insert(key.arrival, (entry.rank, key));
        self.line.insert((entry.rank, key), (entry.signed.clone(), entry.since));
    }

    pub fn remove(&mut self, arrival: u64) {
        if let Some(place) = self.places.remove(&arrival) {
            self.line.remove(&place);
        }
    }

    /// The best transfer, with its arrival.
    pub fn pop(&mut self) -> Option<(u64, Outgoing)> {
        let ((_, key), outgoing) = self.line.pop_first()?;
        self.places.remove(&key.arrival);
        Some((key.arrival, outgoing))
    }
}
