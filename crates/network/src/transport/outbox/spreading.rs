//! Broadcasts that take their time.
//!
//! Such a broadcast is cut into slices of its recipients, and each slice joins its lane only when it
//! is due. So the lane's pace still holds, and nothing waits behind what is not yet due.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

use super::Parcel;
use super::lane::Entry;

/// The least time between slices. Finer ones would only wake the sending thread more often.
const SLICE_INTERVAL: Duration = Duration::from_millis(4);
/// Some 6 MB. A full block makes at most about 4,000 slices.
const MAX_SLICES: usize = 32_000;

pub struct Slice<P: Parcel> {
    pub proposer: ValidatorId,
    pub entry: Entry<P>,
}

pub struct Spreading<P: Parcel> {
    /// By when they are due, and then by the number of their broadcast.
    slices: BTreeMap<(Instant, u64), Slice<P>>,
    broadcasts: u64,
}

impl<P: Parcel> Default for Spreading<P> {
    fn default() -> Self {
        Self { slices: BTreeMap::new(), broadcasts: 0 }
    }
}

impl<P: Parcel> Spreading<P> {
    pub fn is_full(&self) -> bool {
        self.slices.len() >= MAX_SLICES
    }

    pub fn push(
        &mut self,
        proposer: ValidatorId,
        to: &[ValidatorId],
        parcel: &P,
        over: Duration,
        now: Instant,
    ) {
        self.broadcasts += 1;
        let count = to.len().min(over.div_duration_f32(SLICE_INTERVAL) as usize).max(1);
        for slice in 0..count {
            let to = to[slice * to.len() / count..(slice + 1) * to.len() / count].to_vec();
            let entry = if slice + 1 < count { Entry::sharing } else { Entry::new }(to, parcel.clone());
            let due = now + over * slice as u32 / count as u32;
            self.slices.insert((due, self.broadcasts), Slice { proposer, entry });
        }
    }

    pub fn pop(&mut self, now: Instant) -> Option<Slice<P>> {
        self.slices.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    /// How long until the next slice is due.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        self.slices.keys().next().map(|(due, _)| due.saturating_duration_since(now))
    }
}
