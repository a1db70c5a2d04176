//! Which node a feed reads from. One that doles out old blocks slowly tells no lie, so nodes are judged by their
//! pace: how much of the chain's time their blocks covered, for the time that they cost. The SDK does the same.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A node of this pace is kept. At less, one that barely beats the clock could put off catching up at will.
const GOOD_PACE: f64 = 2.0;
/// A slow node rests for this multiple of the time that its turn took, which bounds its share of the feed's time.
const REST_FACTOR: u32 = 8;

/// What a node has brought since it was last judged.
#[derive(Default)]
pub(crate) struct Turn {
    /// A beat for each block, which is the least that the chain took to make them.
    pub covered: Duration,
    /// To fetch and to verify. What the caller does between blocks is not the node's fault.
    pub took: Duration,
}

struct Standing {
    node: usize,
    pace: f64,
    rests_until: Option<Instant>,
}

pub(crate) struct Pacer {
    /// The node that is serving, and then the others, the longest unasked first.
    nodes: VecDeque<Standing>,
}

impl Pacer {
    pub(crate) fn new(nodes: usize) -> Self {
        Self { nodes: (0..nodes).map(|node| Standing { node, pace: 0.0, rests_until: None }).collect() }
    }

    pub(crate) fn serving(&self) -> usize {
        self.nodes[0].node
    }

    /// For a feed that is behind. Keeps a good node, or moves to the next that has rested, or else to the fastest.
    pub(crate) fn judge(&mut self, turn: &Turn, now: Instant) {
        let pace = turn.covered.div_duration_f64(turn.took.max(Duration::from_millis(1)));
        if pace < GOOD_PACE {
            let rested = self.retire(pace, turn.took, now);
            let paces = self.nodes.iter().map(|each| each.pace).enumerate().rev();
            let fastest = paces.max_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(place, _)| place);
            self.promote(rested.unwrap_or(fastest));
        }
    }

    /// After an error. Moves to the next that has rested, or else to the longest unasked.
    pub(crate) fn fail(&mut self, took: Duration, now: Instant) {
        let rested = self.retire(0.0, took, now);
        self.promote(rested.unwrap_or(0));
    }

    /// Sends the serving node to the back, and returns the place of the first other that has rested.
    fn retire(&mut self, pace: f64, took: Duration, now: Instant) -> Option<usize> {
        (self.nodes[0].pace, self.nodes[0].rests_until) = (pace, Some(now + REST_FACTOR * took));
        self.nodes.rotate_left(1);
        let mut others = self.nodes.iter().take(self.nodes.len() - 1);
        others.position(|each| each.rests_until.is_none_or(|until| until <= now))
    }

    fn promote(&mut self, place: usize) {
        self.nodes.make_contiguous()[..=place].rotate_right(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of an hour that a feed which is far behind spends on the last of these nodes. Each is the
    /// seconds that its turn covers and takes, and one that covers none fails.
    fn share_of_last(nodes: &[(u64, u64)]) -> f64 {
        let (mut pacer, start) = (Pacer::new(nodes.len()), Instant::now());
        let (mut all, mut last) = (Duration::ZERO, Duration::ZERO);
        while all < Duration::from_secs(3_600) {
            let (covered, took) = nodes[pacer.serving()];
            let turn = Turn { covered: Duration::from_secs(covered), took: Duration::from_secs(took) };
            all += turn.took;
            last += turn.took * u32::from(pacer.serving() == nodes.len() - 1);
            match covered {
                0 => pacer.fail(turn.took, start + all),
                _ => pacer.judge(&turn, start + all),
            }
        }
        last.div_duration_f64(all)
    }

    #[test]
    fn a_fast_node_gets_nearly_all_the_time_even_beside_one_that_barely_beats_the_clock() {
        assert!(share_of_last(&[(0, 12), (13, 12), (120, 12)]) > 0.98);
    }

    #[test]
    fn where_no_node_is_fast_the_fastest_gets_most_of_the_time() {
        for bad in [(0, 12), (0, 1), (1, 20)] {
            assert!(share_of_last(&[bad, (18, 12)]) > 0.85, "{bad:?}");
        }
    }
}
