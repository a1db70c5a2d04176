//! Which paths take jumbo packets, as those within one cloud or data centre do.
//!
//! A datagram costs both ends much the same whatever its length. So while shards go to a peer, a probe of the greatest length
//! goes there now and then, if this host's own route is wide enough. Shards leave whole for as long as those come back.
//! Votes, answers and repairs never do, so a path that has narrowed costs only shards, and only until the next probe.

use std::time::{Duration, Instant};

use super::Budget;

/// The next probe follows after this, and up to half as long again.
const PROBE_GAP: Duration = Duration::from_secs(16);
const PATIENCE: Duration = Duration::from_secs(1);
/// Probes leave beside the outbox's pace. All of them together take 6 Mbit/s at most.
const PROBE_COST: Duration = Duration::from_millis(5);
const PROBE_BURST: Duration = Duration::from_millis(100);

/// The last probe of one path.
#[derive(Clone, Copy)]
pub(super) struct Trial {
    token: u64,
    next: Instant,
    /// Until when the path counts as wide.
    wide_until: Instant,
}

pub(super) fn allowance(now: Instant) -> Budget {
    Budget::new(PROBE_BURST, now)
}

impl Trial {
    pub fn new(now: Instant) -> Self {
        Self { token: rand::random(), next: now, wide_until: now }
    }

    /// The token of a probe, if one is due and `all` has room for it.
    pub fn begin(&mut self, all: &mut Budget, now: Instant) -> Option<u64> {
        if now < self.next || !all.try_spend(PROBE_COST, now) {
            return None;
        }
        let next = now + PROBE_GAP.mul_f32(rand::random_range(1.0..1.5));
        *self = Self { token: rand::random(), next, wide_until: self.wide_until.min(now + PATIENCE) };
        Some(self.token)
    }

    /// A path that is seldom used stays wide for a while without a probe.
    pub fn on_echo(&mut self, token: u64) {
        if token == self.token {
            self.wide_until = self.next + PROBE_GAP;
        }
    }

    pub fn is_wide(&self, now: Instant) -> bool {
        now < self.wide_until
    }

    /// Whether shards have lately taken this path.
    pub fn is_fresh(&self, now: Instant) -> bool {
        now + PATIENCE < self.next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_wide_only_while_its_probes_come_back() {
        let began = Instant::now();
        let (mut trial, mut all) = (Trial::new(began), allowance(began));
        let first = trial.begin(&mut all, began).unwrap();
        trial.on_echo(first ^ 1);
        assert!(!trial.is_wide(began));
        trial.on_echo(first);
        assert_eq!(trial.begin(&mut all, began + PROBE_GAP / 2), None);

        let later = began + PROBE_GAP * 3 / 2;
        assert!(trial.begin(&mut all, later).is_some());
        trial.on_echo(first);
        assert_eq!([later, later + PATIENCE].map(|at| trial.is_wide(at)), [true, false]);
    }

    #[test]
    fn the_first_shard_for_a_whole_group_brings_few_probes() {
        let now = Instant::now();
        let mut all = allowance(now);
        assert_eq!((0..500).filter_map(|_| Trial::new(now).begin(&mut all, now)).count(), 21);
    }
}
