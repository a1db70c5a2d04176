//! The true clock, by which real runs are scheduled and recorded.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tessel_protocol::Time;

static BEHIND_MS: AtomicU64 = AtomicU64::new(0);

/// Leaders follow from the genesis, and so from its date. A drill that is to have the same leaders
/// whenever it runs keeps that date, and sets the clock of all its processes back to it.
pub fn set_back(ms: u64) {
    BEHIND_MS.store(ms, Relaxed);
}

pub fn now() -> Time {
    tessel_node::now() - BEHIND_MS.load(Relaxed)
}

pub fn until(time: Time) -> Duration {
    Duration::from_millis(time.since(now()))
}
