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
    /// By the least value of each bucket.
    counts: BTreeMap<u32, u32>,
    pub total: u64,
    pub max: u32,
}

impl Histogram {
    fn width(value: u32) -> u32 {
        1 << (u32::BITS - value.leading_zeros()).saturating_sub(KEPT_BITS)
    }

    pub fn add(&mut self, value: u32) {
        *self.counts.entry(value - value % Self::width(value)).or_default() += 1;
        self.total += u64::from(value);
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts.iter().for_each(|(&least, count)| *self.counts.entry(least).or_default() += count);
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
        bucket.map_or(0, |(&least, _)| self.max.min(least + Self::width(least) / 2))
    }
}

/// Where something was measured.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Source {
    Validator(ValidatorId),
    /// A machine, with its clients.
    Host(u32),
}

/// What one source measured in a stretch that lies within one phase.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub source: Source,
    pub span: Range<Time>,
    pub gauges: BTreeMap<String, Histogram>,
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
