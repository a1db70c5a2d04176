//! When a validator under the fault `slow` has its processors.
//!
//! A crowded host does not run evenly slower: other tenants take its cores for tens of milliseconds at a time, and now
//! and then for most of a second. So time is cut into turns, and the validator runs only for the last part of each.
//! The turns follow from the seed alone, so drills and the simulator have the same.

use std::ops::Range;

use tessel_protocol::ValidatorId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each period has one long turn, and then short ones of equal length.
const PERIOD_NS: u64 = 4_000_000_000;
const LONG_TURN_NS: Range<u64> = 100_000_000..1_000_000_000;
const SHORT_TURNS: Range<u64> = 40..160;

#[derive(Debug, Clone, Copy)]
pub struct Crowding {
    seed: u64,
    factor: f64,
}

impl Crowding {
    pub fn new(seed: u64, validator: ValidatorId, factor: f64) -> Self {
        Self { seed: xxh3_64_with_seed(&validator.0.to_le_bytes(), seed), factor }
    }

    /// The stretch in which it runs at this time, or else the next. Times are in nanoseconds.
    pub fn running(&self, now_ns: u64) -> Range<u64> {
        let offset = self.seed % PERIOD_NS;
        let (period, into) = ((now_ns + offset) / PERIOD_NS, (now_ns + offset) % PERIOD_NS);
        let luck = xxh3_64_with_seed(&period.to_le_bytes(), self.seed);
        let draw = |luck: u64, range: Range<u64>| range.start + luck % (range.end - range.start);
        let long = draw(luck, LONG_TURN_NS);
        let short = (PERIOD_NS - long).div_ceil(draw(luck >> 32, SHORT_TURNS));
        let (length, left) = match into.checked_sub(long) {
            None => (long, long - into),
            Some(after) => (short, (short - after % short).min(PERIOD_NS - into)),
        };
        (now_ns + left).saturating_sub((length as f64 / self.factor) as u64)..now_ns + left
    }

    /// When work is done that can begin at `from_ns`.
    pub fn finish_ns(&self, mut from_ns: u64, mut work_ns: u64) -> u64 {
        loop {
            let Range { start, end } = self.running(from_ns);
            let start = start.max(from_ns);
            if start + work_ns < end {
                return start + work_ns;
            }
            (from_ns, work_ns) = (end, work_ns - (end - start));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    #[test]
    fn work_takes_so_many_times_longer() {
        for (seed, factor) in [(1, 1.5), (2, 3.0), (3, 10.0)] {
            let took = Crowding::new(seed, ValidatorId(7), factor).finish_ns(0, 100 * SECOND);
            assert!((took as f64 / (100 * SECOND) as f64 - factor).abs() < 0.01, "{took} at {factor}");
        }
    }

    #[test]
    fn pauses_are_mostly_brief_never_over_a_second_and_each_validators_own() {
        let pauses = |validator| {
            let crowding = Crowding::new(1, ValidatorId(validator), 3.0);
            let runs =
                std::iter::successors(Some(crowding.running(0)), |last| Some(crowding.running(last.end)));
            let runs = Vec::from_iter(runs.take_while(|run| run.end < 100 * SECOND));
            Vec::from_iter(runs.windows(2).map(|pair| (pair[1].start - pair[0].end) / 1_000_000))
        };
        let mut sorted = pauses(0);
        assert_ne!(sorted, pauses(1));
        sorted.sort_unstable();
        assert!((10..50).contains(&sorted[sorted.len() / 2]));
        assert!((500..1_000).contains(&sorted[sorted.len() - 1]));
    }
}
