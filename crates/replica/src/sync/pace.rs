//! How fast all peers together are asked, so that their answers fit this node's link.
//!
//! A link that overflows loses pieces out of answers. But so does one that is only noisy, and colluders can leave out what
//! they like. So loss is only a reason for a trial:
//!
//! - The full pace is left only when over two thirds of those who answer lose pieces. Silence counts for nothing.
//! - The pace never falls below half of what the link has been seen to carry, which nobody can make less.
//! - If the loss stays as it was at the lower pace, or any stays at the lowest, the link is not its cause. The full pace returns, and that much loss
//!   is put up with for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_protocol::{Time, ValidatorId};

/// Requests are spaced so that all the answers come at the pace, in bursts of this length.
pub(super) const BURST_MS: u64 = 8;
/// What the link carries is measured over this long, so that pieces which waited for a busy core add little.
const MEASURED_MS: u64 = 100;
/// Half a megabit a second.
const LEAST_BYTES_PER_MS: u64 = 64;
/// A pace is judged by this many answers.
const JUDGED_ANSWERS: usize = 8;
const HARMLESS_LOSS_PERCENT: usize = 3;
/// A pace that loses nothing grows by this part. Steps that doubled overshot a thin link by so much that a fifth was lost.
const STEP_PART: u64 = 8;
/// How long noise is put up with, and how long a pace outlasts the last answer.
const MEMORY: Duration = Duration::from_secs(16);

#[derive(Default, Clone, Copy)]
struct Count {
    asked: usize,
    lost: usize,
}

impl Count {
    fn percent(self) -> usize {
        100 * self.lost / self.asked.max(1)
    }
}

pub(super) struct Pace {
    full: u64,
    bytes_per_ms: u64,
    /// When it was last judged, and the answers to what was asked for since.
    since: Time,
    answers: Vec<(ValidatorId, Count)>,
    /// The loss for which it was last lowered, until it has been judged again.
    lowered_for: Option<usize>,
    /// Loss that a lower pace did not mend, and when that was found.
    noise: Option<(usize, Time)>,
    /// The most bytes that came in a millisecond, on average over [`MEASURED_MS`].
    carried: u64,
    measured: (Time, u64),
    /// When all that was asked for will have come.
    until_us: u64,
}

impl Pace {
    pub fn new(full_bytes_per_ms: u64) -> Self {
        Self {
            full: full_bytes_per_ms,
            bytes_per_ms: full_bytes_per_ms,
            since: Time(0),
            answers: Vec::new(),
            lowered_for: None,
            noise: None,
            carried: 0,
            measured: (Time(0), 0),
            until_us: 0,
        }
    }

    /// When the next request may go, unless that is now.
    pub fn wait(&mut self, now: Time) -> Option<Time> {
        if now.distance_to(self.since) >= MEMORY && now.distance_to(self.measured.0) >= MEMORY {
            *self = Self { since: now, until_us: self.until_us, ..Self::new(self.full) };
        }
        // A clock that went back leaves a pause of a second at most.
        self.until_us = self.until_us.clamp(1_000 * now.0, 1_000 * (now.0 + 1_000));
        self.since = self.since.min(now);
        (self.until_us >= 1_000 * (now.0 + BURST_MS)).then_some(Time(self.until_us / 1_000))
    }

    /// A request for so many bytes has gone. The caller may have a reason to go slower than the link allows.
    pub fn spend(&mut self, bytes: u64, most_bytes_per_ms: u64) {
        self.until_us += 1_000 * bytes / self.bytes_per_ms.min(most_bytes_per_ms).max(1);
    }

    pub fn on_piece(&mut self, now: Time, bytes: u64) {
        if now.distance_to(self.measured.0) >= Duration::from_millis(MEASURED_MS) {
            self.measured = (now, 0);
        }
        self.measured.1 += bytes;
        self.carried = self.carried.max(self.measured.1 / MEASURED_MS);
        self.bytes_per_ms = self.bytes_per_ms.max(self.carried / 2).min(self.full);
    }

    /// No more is expected of an answer that has begun.
    pub fn on_answer(&mut self, peer: ValidatorId, asked_at: Time, asked: usize, lost: usize) {
        if asked_at >= self.since {
            self.answers.push((peer, Count { asked, lost }));
        }
    }

    /// Moves the pace, once it has brought enough answers. Colluders may answer first, so it counts how many `helpers` there are.
    pub fn judge(&mut self, now: Time, helpers: usize) {
        if self.answers.len() < JUDGED_ANSWERS {
            return;
        }
        let (mut all, mut peers) = (Count::default(), BTreeMap::<_, Count>::new());
        for (peer, count) in self.answers.drain(..) {
            for sum in [&mut all, peers.entry(peer).or_default()] {
                (sum.asked, sum.lost) = (sum.asked + count.asked, sum.lost + count.lost);
            }
        }
        self.noise = self.noise.filter(|(_, found_at)| now.distance_to(*found_at) < MEMORY);
        let harmless = HARMLESS_LOSS_PERCENT + self.noise.map_or(0, |(loss, _)| loss + loss / 2);
        let losers = peers.values().filter(|it| it.percent() > harmless).count();
        let is_general = 3 * losers > 2 * peers.len() && 2 * losers > helpers.clamp(2, JUDGED_ANSWERS);
        let (loss, lowered_for) = (all.percent(), self.lowered_for.take());
        if self.bytes_per_ms == self.full && !is_general {
            return;
        }
        self.since = now;
        let least = LEAST_BYTES_PER_MS.max(self.carried / 2).min(self.full);
        if loss <= harmless {
            self.bytes_per_ms = self.full.min(self.bytes_per_ms + self.bytes_per_ms / STEP_PART);
        } else if lowered_for
            .is_some_and(|before| self.bytes_per_ms <= least || (is_general && 4 * loss >= 3 * before))
        {
            (self.bytes_per_ms, self.carried, self.noise) = (self.full, 0, Some((loss, now)));
        } else {
            self.bytes_per_ms = least.max(self.bytes_per_ms.min(self.carried) * 4 / 5);
            self.lowered_for = Some(loss);
        }
    }
}
