//! What each peer may cost the lanes' machine, which runs on the thread that also receives votes.
//!
//! A peer is heard while it has lately cost less than a third of what all peers have left of one budget. So a lone flooder gets
//! a quarter of the budget, many get less each, and a peer that costs less than they do loses nothing.

use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

/// Costs fade by a tenth in each step, so this is half of the time.
const BUDGET_NS: u64 = 500_000_000;
const STEP: Duration = Duration::from_millis(100);
const PART_OF_REST: u64 = 3;
/// What a message counts for until it is handled. So 16,000 may wait for a machine whose thread has lost its processor,
/// which is 20 MB.
const WAITING_NS: u64 = 31_250;
/// No message is dearer than this. If one took longer, the thread was held up.
const DEAREST: Duration = Duration::from_micros(500);

pub(super) struct Shares {
    peers: Vec<Cost>,
    all: Cost,
    faded: Instant,
}

#[derive(Default, Clone, Copy)]
struct Cost {
    waiting: u64,
    spent_ns: u64,
}

impl Cost {
    fn ns(self) -> u64 {
        self.waiting * WAITING_NS + self.spent_ns
    }
}

impl Shares {
    pub fn new(now: Instant) -> Self {
        Self { peers: Vec::new(), all: Cost::default(), faded: now }
    }

    /// Says whether a message that counts for `weight` may wait for the machine. If so, it must be [charged](Self::charge) for later.
    pub fn admit(&mut self, from: ValidatorId, weight: u64, now: Instant) -> bool {
        self.fade(now);
        self.peers.resize(self.peers.len().max(from.index() + 1), Cost::default());
        let peer = &mut self.peers[from.index()];
        let has_room = PART_OF_REST * peer.ns() < BUDGET_NS.saturating_sub(self.all.ns());
        [peer, &mut self.all].into_iter().for_each(|cost| cost.waiting += weight * u64::from(has_room));
        has_room
    }

    pub fn charge(&mut self, from: ValidatorId, weight: u64, took: Duration) {
        for cost in [&mut self.peers[from.index()], &mut self.all] {
            cost.waiting -= weight;
            cost.spent_ns += took.min(DEAREST).as_nanos() as u64;
        }
    }

    fn fade(&mut self, now: Instant) {
        if now < self.faded + STEP {
            return;
        }
        let kept = 0.9_f64.powf((now - std::mem::replace(&mut self.faded, now)).div_duration_f64(STEP));
        self.peers.iter_mut().for_each(|peer| peer.spent_ns = (peer.spent_ns as f64 * kept) as u64);
        self.all.spent_ns = self.peers.iter().map(|peer| peer.spent_ns).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HONEST: ValidatorId = ValidatorId(1_199);

    /// For ten seconds, flooders offer dear messages without end, and an honest relay 200 cheap ones in a second.
    #[test]
    fn flooders_get_a_bounded_part_of_the_time_and_cost_an_honest_peer_nothing() {
        for (flooders, most_ms) in [(1, 1_500), (10, 4_500), (399, 5_800)] {
            let (began, dear) = (Instant::now(), Duration::from_micros(80));
            let (mut shares, mut flooded) = (Shares::new(began), Duration::ZERO);
            for now in (0..2_000).map(|step| began + Duration::from_millis(5 * step)) {
                for flooder in (0..flooders).cycle().take(500).map(ValidatorId) {
                    if shares.admit(flooder, 1, now) {
                        shares.charge(flooder, 1, dear);
                        flooded += dear;
                    }
                }
                assert!(shares.admit(HONEST, 1, now));
                shares.charge(HONEST, 1, Duration::from_micros(2));
            }
            assert!((1_000..most_ms).contains(&flooded.as_millis()), "{flooders} took {flooded:?}");
        }
    }

    #[test]
    fn a_machine_that_stands_still_keeps_room_for_others_however_long_some_flood() {
        for (flooders, most) in [(1, 4_000), (399, 16_000)] {
            let mut now = Instant::now();
            let mut shares = Shares::new(now);
            let offered = (0..flooders).cycle().take(100_000).map(ValidatorId);
            let waiting = offered.filter(|&flooder| {
                now += Duration::from_millis(1);
                shares.admit(flooder, 1, now)
            });
            assert!((most - 200..=most).contains(&waiting.count()));
            assert!(shares.admit(HONEST, 1, now));
        }
    }
}
