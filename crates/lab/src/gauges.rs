//! Distributions of what a drill measures inside its processes: how long things took, and how many there were.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Time, ValidatorId};

/// A value is counted by so many of its highest bits, so a percentile is off by an eighth at most.
const KEPT_BITS: u32 = 3;

#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Histogram {
    /// By bucket.
    pub counts: BTreeMap<u8, u32>,
    pub total: u64,
    pub max: u32,
}

impl Histogram {
    fn bucket(value: u32) -> u8 {
        let dropped_bits = (u32::BITS - value.leading_zeros()).saturating_sub(KEPT_BITS);
        ((dropped_bits << (KEPT_BITS - 1)) + (value >> dropped_bits)) as u8
    }

    fn middle(bucket: u8) -> u32 {
        let dropped_bits = (u32::from(bucket) >> (KEPT_BITS - 1)).saturating_sub(1);
        ((u32::from(bucket) - (dropped_bits << (KEPT_BITS - 1))) << dropped_bits) + (1 << dropped_bits) / 2
    }

    pub fn add(&mut self, value: u32) {
        *self.counts.entry(Self::bucket(value)).or_default() += 1;
        self.total += u64::from(value);
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(&bucket, count)| *self.counts.entry(bucket).or_default() += count);
        self.total += other.total;
        self.max = self.max.max(other.max);
    }

    pub fn count(&self) -> u64 {
        self.counts.values().copied().map(u64::from).sum()
    }

    pub fn percentile(&self, percent: u64) -> u32 {
        let mut rank = (self.count() * percent).div_ceil(100);
        let bucket = self.counts.iter().find(|&(_, &count)| {
            rank = rank.saturating_sub(count.into());
            rank == 0
        });
        bucket.map_or(0, |(&bucket, _)| self.max.min(Self::middle(bucket)))
    }
}

/// Where something was measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Source {
    Validator(ValidatorId),
    /// A machine, with its clients.
    Host(u32),
}

impl Source {
    pub fn number(self) -> u32 {
        match self {
            Self::Validator(validator) => validator.0.into(),
            Self::Host(host) => host,
        }
    }
}

/// What a host's cores can be doing. These are the members of the family `host_us`.
pub const HOST_STATES: [&str; 5] = ["computing", "kernel", "disk", "idle", "stolen"];

/// What one source measured in a stretch that lies within one phase.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub source: Source,
    pub span: Range<Time>,
    pub gauges: BTreeMap<String, Histogram>,
}

impl Reading {
    /// It counts for the phase that this is in.
    pub fn middle(&self) -> Time {
        self.span.start + self.span.end.since(self.span.start) / 2
    }

    /// Joins each source's readings that follow each other between two `borders`, and drops those before the first.
    pub fn join(mut readings: Vec<Self>, borders: &[Time]) -> Vec<Self> {
        let phase = |it: &Self| borders.iter().filter(|&&border| border <= it.middle()).count();
        readings.retain(|it| phase(it) > 0);
        readings.dedup_by(|next, last| {
            let follows =
                next.source == last.source && next.span.start == last.span.end && phase(next) == phase(last);
            if follows {
                last.span.end = next.span.end;
                for (name, histogram) in std::mem::take(&mut next.gauges) {
                    last.gauges.entry(name).or_default().merge(&histogram);
                }
            }
            follows
        });
        readings
    }
}

type Families = HashMap<&'static str, HashMap<String, Histogram>>;

/// One process's gauges, each named `family.member`. Clones share them.
#[derive(Clone, Default)]
pub struct Gauges(Arc<Mutex<Families>>);

impl Gauges {
    pub fn add(&self, family: &'static str, member: &str, value: u64) {
        let (mut families, value) = (self.lock(), value.try_into().unwrap_or(u32::MAX));
        let members = families.entry(family).or_default();
        match members.get_mut(member) {
            Some(histogram) => histogram.add(value),
            None => members.entry(member.to_owned()).or_default().add(value),
        }
    }

    /// Adds the microseconds that have passed.
    pub fn time(&self, family: &'static str, member: &str, since: Instant) {
        self.add(family, member, since.elapsed().as_micros() as u64);
    }

    /// All that was added since the last call.
    pub fn take(&self) -> BTreeMap<String, Histogram> {
        let families = std::mem::take(&mut *self.lock());
        let named = families.into_iter().flat_map(|(family, members)| {
            members.into_iter().map(move |(member, histogram)| (format!("{family}.{member}"), histogram))
        });
        named.collect()
    }

    fn lock(&self) -> MutexGuard<'_, Families> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_are_joined_only_within_a_phase_and_a_life() {
        let gauges = Gauges::default();
        let reading = |(from, to)| {
            gauges.add("some", "gauge", 1);
            Reading { source: Source::Host(0), span: Time(from)..Time(to), gauges: gauges.take() }
        };
        let readings = [(0, 11), (11, 20), (20, 31), (31, 40), (45, 50), (50, 60)].map(reading);
        let joined = Reading::join(readings.into(), &[Time(10), Time(30)]);
        let joined = joined.iter().map(|it| (it.span.start.0, it.span.end.0, it.gauges["some.gauge"].total));
        assert_eq!(Vec::from_iter(joined), [(11, 31, 2), (31, 40, 1), (45, 60, 2)]);
    }

    #[test]
    fn a_percentile_of_merged_histograms_is_off_by_an_eighth_at_most() {
        let mut halves = [Histogram::default(), Histogram::default()];
        (1..=100_000).for_each(|value| halves[value as usize % 2].add(value));
        let [mut all, odd] = halves;
        all.merge(&odd);
        assert_eq!((all.count(), all.max, all.total), (100_000, 100_000, 5_000_050_000));
        for percent in 1..=100 {
            assert!(all.percentile(percent.into()).abs_diff(1_000 * percent) <= 125 * percent, "{percent}");
        }
    }
}
