//! Why a node is slow, for its operator. No rule reads any of it.
//!
//! The disk and the votes are [timed](timing) as they happen, the kernel tells of the [processor](host), and the directory
//! sounds the link and the clock. One task reads them all every two seconds, and names the worst [cause](causes).
//! `journal/456-why-a-node-is-slow.md` has the options and the figures.

pub mod causes;
mod host;
mod timing;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_client::Readings;
use tessel_network::directory::Sounded;

pub use self::host::Host;
use self::host::Usage;
use self::timing::Total;
pub use self::timing::{Timed, Timing, VoteTiming};
use crate::handle::Handle;

const READ_EVERY: Duration = Duration::from_secs(2);
/// The readings cover half a minute, and are not given for less than ten seconds.
const MOST_SAMPLES: usize = 16;
const LEAST_SAMPLES: usize = 6;
/// A mean of fewer steps says little.
const LEAST_STEPS: u64 = 4;
const WARN_EVERY: Duration = Duration::from_secs(300);

pub struct Checkup {
    pub node: Handle,
    pub syncs: Arc<Timing>,
    pub writes: Arc<Timing>,
    pub sounded: Box<dyn Fn() -> Option<Sounded> + Send>,
}

/// The totals at one moment.
struct Sample {
    at: Instant,
    votes: Total,
    syncs: Total,
    writes: Total,
    usage: Usage,
}

impl Checkup {
    pub async fn run(self, host: Host) {
        let (mut samples, mut warn_at) = (VecDeque::new(), Instant::now());
        loop {
            // A node that catches up is meant to keep its processor and its disk busy.
            samples.truncate(if self.node.status().phase.refusal().is_some() { 0 } else { MOST_SAMPLES - 1 });
            let [votes, syncs, writes] =
                [&self.node.votes().timing, &self.syncs, &self.writes].map(Timing::total);
            samples.push_front(Sample { at: Instant::now(), votes, syncs, writes, usage: host.usage() });
            let oldest = samples.back().filter(|_| samples.len() >= LEAST_SAMPLES);
            let own = oldest.map(|oldest| between(oldest, &samples[0])).unwrap_or_default();
            let readings = with_link(own, (self.sounded)());
            if let Some(slow) = causes::worst(&readings).filter(|_| warn_at <= Instant::now()) {
                tracing::warn!("this node is slow: {}", slow.advice);
                warn_at = Instant::now() + WARN_EVERY;
            }
            self.node.publish_readings(readings);
            tokio::time::sleep(READ_EVERY).await;
        }
    }
}

fn between(then: &Sample, now: &Sample) -> Readings {
    let mean = |of: fn(&Sample) -> Total| {
        let (count, time) = (of(now).count - of(then).count, of(now).time - of(then).time);
        (count >= LEAST_STEPS).then(|| ms(time.div_f64(count as f64)))
    };
    let grown = |of: fn(&Usage) -> Option<Duration>| of(&now.usage)?.checked_sub(of(&then.usage)?);
    let share = |part: Option<Duration>, whole: Duration| Some(percent(part?.div_duration_f64(whole)));
    let passed = now.at - then.at;
    Readings {
        vote_ms: mean(|it| it.votes),
        sync_ms: mean(|it| it.syncs),
        write_ms: mean(|it| it.writes),
        busy_percent: share(grown(|it| it.running), passed),
        waiting_percent: share(grown(|it| it.waiting), passed),
        throttled_percent: share(grown(|it| it.throttled), passed),
        // A machine that is nearly idle loses a large share of next to nothing.
        stolen_percent: share(grown(|it| it.stolen), grown(|it| it.wanted).unwrap_or_default().max(passed)),
        ..Readings::default()
    }
}

fn with_link(own: Readings, sounded: Option<Sounded>) -> Readings {
    Readings {
        round_trip_ms: sounded.map(|it| ms(it.round_trip)),
        jitter_ms: sounded.map(|it| ms(it.jitter)),
        loss_percent: sounded.map(|it| percent(it.loss)),
        clock_ahead_ms: sounded.map(|it| it.clock_ahead_ms),
        ..own
    }
}

fn ms(time: Duration) -> u32 {
    (1e3 * time.as_secs_f64()).round() as u32
}

fn percent(share: f64) -> u32 {
    (100.0 * share.min(1.0)).round() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_are_of_the_time_between_two_samples() {
        let (start, s) = (Instant::now(), |seconds| Some(Duration::from_secs(seconds)));
        let sample = |seconds: u64, stolen, wanted| {
            let total = |count, ms| Total { count, time: Duration::from_millis(ms * count) };
            let usage =
                Usage { waiting: s(seconds / 2), stolen: s(stolen), wanted: s(wanted), ..Usage::default() };
            let at = start + Duration::from_secs(seconds);
            Sample {
                at,
                votes: total(seconds / 10, 9),
                syncs: total(seconds, 150),
                writes: total(0, 0),
                usage,
            }
        };
        let busy = between(&sample(10, 5, 50), &sample(30, 25, 130));
        let expected = Readings {
            sync_ms: Some(150),
            waiting_percent: Some(50),
            stolen_percent: Some(25),
            ..Readings::default()
        };
        assert_eq!(busy, expected);
        assert_eq!(between(&sample(10, 5, 50), &sample(30, 6, 52)).stolen_percent, Some(5));
    }
}
