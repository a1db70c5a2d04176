//! Keeping the upkeep of one node apart from that of the others.
//!
//! All nodes store the same blocks. Left alone they would all fold, index and save in the same second, and a round waits
//! for a quorum. See journal/185.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

/// A fraction that each node draws for itself.
#[derive(Debug, Clone, Copy)]
pub struct Stagger(f64);

impl Stagger {
    pub const NONE: Self = Self(0.0);

    pub fn random() -> Self {
        Self(RandomState::new().hash_one(0) as f64 / u64::MAX as f64)
    }

    pub(crate) fn share_of(self, time: Duration) -> Duration {
        time.mul_f64(self.0)
    }

    /// A size, less up to a quarter.
    pub(crate) fn shrink(self, size: u64) -> u64 {
        size - (size as f64 * self.0 / 4.0) as u64
    }
}
