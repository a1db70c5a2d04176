//! How long the transfers that were sent to this node took to become final.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::Serialize;
use utoipa::ToSchema;

const WINDOW: Duration = Duration::from_secs(60);
const MOST_TRANSFERS: usize = 10_000;

/// When each ended, and how long it took, oldest first.
#[derive(Default)]
pub struct Waits(VecDeque<(Instant, Duration)>);

/// From when this node accepted a transfer until it had the receipt. A payer adds its own round trip.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub struct WaitSummary {
    /// How many are counted: those of the last minute, up to the latest 10,000.
    transfers: usize,
    median_ms: Option<u64>,
    p99_ms: Option<u64>,
}

impl Waits {
    pub fn note(&mut self, accepted: Instant, now: Instant) {
        if self.0.len() == MOST_TRANSFERS {
            self.0.pop_front();
        }
        self.0.push_back((now, now - accepted));
    }

    pub fn recent(&self, now: Instant) -> Vec<Duration> {
        self.0.iter().skip_while(|(end, _)| now - *end > WINDOW).map(|&(_, wait)| wait).collect()
    }
}

impl WaitSummary {
    pub fn of(mut waits: Vec<Duration>) -> Self {
        let transfers = waits.len();
        let mut percentile = |percent: usize| {
            let rank = (transfers * percent).div_ceil(100).checked_sub(1)?;
            Some(waits.select_nth_unstable(rank).1.as_millis() as u64)
        };
        Self { transfers, median_ms: percentile(50), p99_ms: percentile(99) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_transfers_of_the_last_minute_count() {
        let (mut waits, start) = (Waits::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (1..=12_000).for_each(|ms| waits.note(start, at(ms)));
        let summary = |ms| WaitSummary::of(waits.recent(at(ms)));
        let of = |transfers, median_ms, p99_ms| WaitSummary { transfers, median_ms, p99_ms };
        assert_eq!(summary(12_000), of(10_000, Some(7_000), Some(11_900)));
        assert_eq!(summary(72_000), of(1, Some(12_000), Some(12_000)));
        assert_eq!(summary(72_001), of(0, None, None));
    }
}
