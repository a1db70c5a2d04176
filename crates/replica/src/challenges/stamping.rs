//! The challenges that a leader stamps its blocks with.
//!
//! Each validator has one place in a stamp, so none can crowd another out, and gets one answer for it.

use std::collections::{BTreeMap, VecDeque};

use tessel_protocol::{Hash, ValidatorId};

use crate::trail::{Batch, Trail};

/// This many of its own blocks may be on their way to being final.
const KEPT_BATCHES: usize = 8;

type Askers = BTreeMap<ValidatorId, Hash>;

#[derive(Default)]
pub(super) struct Stamping {
    /// Each validator's latest challenge since the last stamp.
    waiting: Askers,
    stamped: VecDeque<(Batch, Askers)>,
}

impl Stamping {
    pub fn take(&mut self, from: ValidatorId, challenge: Hash) {
        self.waiting.insert(from, challenge);
    }

    pub fn stamp(&mut self) -> Option<Hash> {
        let askers = Some(std::mem::take(&mut self.waiting)).filter(|askers| !askers.is_empty())?;
        let batch = Batch::new(askers.values().copied());
        let stamp = batch.root();
        self.stamped.push_front((batch, askers));
        self.stamped.truncate(KEPT_BATCHES);
        Some(stamp)
    }

    /// The answers that are owed once a block with this stamp is final.
    pub fn trails_to(&mut self, stamp: Hash) -> Vec<(ValidatorId, Trail)> {
        let place = self.stamped.iter().position(|(batch, _)| batch.root() == stamp);
        let Some((batch, askers)) = place.and_then(|place| self.stamped.remove(place)) else {
            return Vec::new();
        };
        askers.into_iter().filter_map(|(asker, it)| Some((asker, batch.trail(it, &[])?))).collect()
    }
}
