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

    pub fn widen(&mut self, validators: usize) {
        self.whole_at_ns.resize(validators.max(self.whole_at_ns.len()), 0);
    }

    /// Takes `amount` unless the ration is already spent, and says whether it did. This may overdraw it.
    pub fn try_take(&mut self, peer: ValidatorId, amount: usize, now: Instant) -> bool {
        let now_ns = now.saturating_duration_since(self.epoch).as_nanos() as u64;
        let whole_at = self.whole_at_ns.get_mut(peer.index()).filter(|it| **it <= now_ns + self.burst_ns);
        whole_at.map(|it| *it = now_ns.max(*it) + 1_000_000_000 * amount as u64 / self.per_second).is_some()
    }
}
