//! How much a proposer may put in a block, given how fast it finds blocks are checked.
//!
//! When validators are short of processor time, a block that they check too late is lost, the next
//! one is bigger still, and nothing is final again. So a proposer takes its own recent speed for
//! everyone's, and leaves the rest in the pool. A wrong guess binds nobody.

use std::time::Duration;

/// Shorter jobs say more about the queue than about the speed.
const TELLING_BYTES: usize = 32_000;
/// Always allowed, so that there is something to measure once things are better.
const LEAST_BYTES: usize = 64_000;
/// A job that took longer was probably frozen, with the rest of its process.
const LONGEST_MS: u64 = 8_000;

/// Sums over recent jobs, in which each counts for three quarters of the next.
#[derive(Default)]
pub struct Speed {
    bytes: u64,
    ms: u64,
}

impl Speed {
    /// A job of `bytes` bytes was done `ms` after it was handed to a worker.
    pub fn observe(&mut self, bytes: usize, ms: u64) {
        if bytes >= TELLING_BYTES {
            self.bytes = self.bytes * 3 / 4 + bytes as u64;
            self.ms = self.ms * 3 / 4 + ms.min(LONGEST_MS);
        }
    }

    /// How many bytes can be checked in `time`.
    pub fn bytes_in(&self, time: Duration) -> usize {
        let ms = time.as_millis() as u64;
        let bytes = self.bytes.saturating_mul(ms).checked_div(self.ms).unwrap_or(u64::MAX);
        usize::try_from(bytes).unwrap_or(usize::MAX).max(LEAST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::MAX_BODY_BYTES;

    use super::*;

    #[test]
    fn blocks_shrink_to_what_can_be_checked_and_grow_back() {
        let (mut speed, time) = (Speed::default(), Duration::from_millis(1_500));
        speed.observe(100, 500);
        assert!(speed.bytes_in(time) >= MAX_BODY_BYTES);
        speed.observe(2_000_000, 6_000);
        assert_eq!(speed.bytes_in(time), 500_000);
        for _ in 0..8 {
            let bytes = speed.bytes_in(time).min(MAX_BODY_BYTES);
            speed.observe(bytes, bytes as u64 / 4_000);
        }
        assert!(speed.bytes_in(time) >= MAX_BODY_BYTES);
    }
}
