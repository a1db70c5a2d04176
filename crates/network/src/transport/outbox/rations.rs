//! A token bucket for each peer, in eight bytes each: a simulation holds them for every pair of validators.

use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

pub struct Rations {
    per_second: u64,
    burst_ns: u64,
    epoch: Instant,
    /// For each peer, when all that it took will have come back, in nanoseconds from `epoch`.
    whole_at_ns: Vec<u64>,
}

impl Rations {
    /// Each peer may take `per_second` in the long run, and at once what comes back during `burst`.
    pub fn new(validators: usize, per_second: u64, burst: Duration, now: Instant) -> Self {
        Self { per_second, burst_ns: burst.as_nanos() as u64, epoch: now, whole_at_ns: vec![0; validators] }
    }

    pub fn has_some(&self, peer: ValidatorId, now: Instant) -> bool {
        self.whole_at_ns.get(peer.index()).is_some_and(|&whole_at| whole_at <= self.ns(now) + self.burst_ns)
    }

    /// This may overdraw the ration.
    pub fn take(&mut self, peer: ValidatorId, amount: usize, now: Instant) {
        let now_ns = self.ns(now);
        if let Some(whole_at) = self.whole_at_ns.get_mut(peer.index()) {
            *whole_at = now_ns.max(*whole_at) + 1_000_000_000 * amount as u64 / self.per_second;
        }
    }

    fn ns(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.epoch).as_nanos() as u64
    }
}
