//! How long a disk will last, going by how its free room has shrunk over the last day. Whatever else fills it counts too.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const DAY: Duration = Duration::from_secs(24 * 3_600);
const SAMPLE_EVERY: Duration = Duration::from_secs(60);
/// A start may fetch a state, and an era is pruned all at once. Over less than this, those would decide the forecast.
const LEAST_SPAN: Duration = Duration::from_secs(3_600);

/// Free bytes at each time, oldest first.
#[derive(Default)]
pub struct Forecast(VecDeque<(Instant, u64)>);

impl Forecast {
    /// Takes a sample, and returns the days until nothing is free. That is infinite while it is too soon to say, or room does not shrink.
    pub fn days_left(&mut self, now: Instant, free: u64) -> f64 {
        if self.0.back().is_none_or(|(at, _)| now - *at >= SAMPLE_EVERY) {
            self.0.push_back((now, free));
        }
        while self.0.get(1).is_some_and(|(at, _)| now - *at >= DAY) {
            self.0.pop_front();
        }
        // From the most that was free, so that room which the operator has just made does not hide a day of growth.
        let old = self.0.iter().filter(|(at, then)| now - *at >= LEAST_SPAN && *then > free);
        old.max_by_key(|(_, then)| *then).map_or(f64::INFINITY, |(at, then)| {
            free as f64 / (then - free) as f64 * (now - *at).div_duration_f64(DAY)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The forecast after so many minutes, of a disk that is looked at twice in each.
    fn after(minutes: u64, free_mb: impl Fn(u64) -> u64) -> f64 {
        let (mut forecast, start) = (Forecast::default(), Instant::now());
        let look =
            |half| forecast.days_left(start + Duration::from_secs(30 * half), 1_000_000 * free_mb(half / 2));
        let days = (0..=2 * minutes).map(look).fold(0.0, |_, days| days);
        assert!(forecast.0.len() <= 24 * 60 + 1);
        days
    }

    #[test]
    fn it_goes_by_the_last_day_and_says_nothing_in_the_first_hour() {
        let steady = |minute| 144_000 - 10 * minute;
        assert_eq!([after(59, steady), after(3_000, |_| 5)], [f64::INFINITY; 2]);
        assert_eq!(after(1_440, steady), 9.0);
        let quickening = |minute: u64| 144_000 - minute - 9 * minute.saturating_sub(1_440);
        assert_eq!(after(2_880, quickening).round(), 9.0);
    }

    #[test]
    fn a_disk_that_was_enlarged_is_judged_by_its_growth_since() {
        let enlarged = |minute| if minute < 1_000 { 20_000 } else { 158_400 } - 10 * minute;
        assert_eq!(after(1_440, enlarged).round(), 10.0);
    }

    /// It takes 16 MB a minute, and in each 68 minutes an era goes, but for 30 MB of headers.
    #[test]
    fn pruning_by_eras_does_not_pass_for_growth() {
        let pruned = |minute| 100_000 - 16 * (minute % 68) - 30 * (minute / 68);
        assert!((2_000..2_068).all(|minutes| after(minutes, pruned) > 50.0));
    }
}
