//! Broadcasts that take their time.
//!
//! Such a broadcast is cut into slices of its recipients, and each slice joins its lane only when it
//! is due. So the lane's pace still holds, and nothing waits behind what is not yet due.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_protocol::ValidatorId;

/// The least time between slices. Finer ones would only wake the sending thread more often.
const STEP: Duration = Duration::from_millis(4);
/// Some 4 MB. A full block makes at most about 4,000 slices.
const MAX_SLICES: usize = 32_000;

/// Cuts the recipients into even slices, each with how long after the first it is due.
pub fn slices<T>(to: &[T], over: Duration) -> impl Iterator<Item = (Duration, &[T])> {
    let count = to.len().min(over.div_duration_f32(STEP) as usize).max(1);
    let start = move |slice: usize| slice * to.len() / count;
    (0..count).map(move |slice| (over * slice as u32 / count as u32, &to[start(slice)..start(slice + 1)]))
}

#[derive(Default)]
pub(super) struct Spreading {
    /// By when they are due, and then by the number of their broadcast.
    slices: BTreeMap<(Instant, u64), (Vec<ValidatorId>, Bytes)>,
    broadcasts: u64,
}

impl Spreading {
    /// Says whether there was room.
    pub fn push(&mut self, to: &[ValidatorId], message: &Bytes, over: Duration, now: Instant) -> bool {
        let has_room = self.slices.len() < MAX_SLICES;
        if has_room && !to.is_empty() {
            self.broadcasts += 1;
            for (after, to) in slices(to, over) {
                self.slices.insert((now + after, self.broadcasts), (to.to_vec(), message.clone()));
            }
        }
        has_room
    }

    pub fn pop(&mut self, now: Instant) -> Option<(Vec<ValidatorId>, Bytes)> {
        self.slices.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    /// How long until the next slice is due.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        self.slices.keys().next().map(|(due, _)| due.saturating_duration_since(now))
    }
}
