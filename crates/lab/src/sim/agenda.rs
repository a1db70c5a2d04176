//! What is due when, in virtual milliseconds.
//!
//! Nearly everything is due within a few seconds, so it goes on a wheel with a bucket for each
//! millisecond. Things due together come out in the order that they went in.

use std::collections::{BTreeMap, VecDeque};

/// How many milliseconds the wheel covers. The slowest links of the recovery table fit within it.
const WHEEL_MS: u64 = 2_048;

pub struct Agenda<T> {
    now: u64,
    wheel: Vec<VecDeque<T>>,
    /// What lies beyond the wheel. It moves onto the wheel as soon as its bucket is free.
    later: BTreeMap<u64, VecDeque<T>>,
    /// The first key of `later`, kept at hand since it is looked at every millisecond.
    first_later: u64,
    /// Emptied buckets. Using them again keeps the memory in use small enough to stay in the cache.
    spare: Vec<VecDeque<T>>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        let wheel = (0..WHEEL_MS).map(|_| VecDeque::new()).collect();
        Self { now: 0, wheel, later: BTreeMap::new(), first_later: u64::MAX, spare: Vec::new() }
    }

    pub fn now(&self) -> u64 {
        self.now
    }

    /// Schedules `item`. A time in the past means now.
    pub fn add(&mut self, at: u64, item: T) {
        let at = at.max(self.now);
        if at - self.now < WHEEL_MS {
            let bucket = &mut self.wheel[(at % WHEEL_MS) as usize];
            if bucket.capacity() == 0 {
                *bucket = self.spare.pop().unwrap_or_default();
            }
            bucket.push_back(item);
        } else {
            self.first_later = self.first_later.min(at);
            self.later.entry(at).or_default().push_back(item);
        }
    }

    /// Takes the next item due before `end`. If there is none, time moves on to `end`.
    pub fn next_before(&mut self, end: u64) -> Option<T> {
        while self.now < end {
            let bucket = &mut self.wheel[(self.now % WHEEL_MS) as usize];
            if let Some(item) = bucket.pop_front() {
                return Some(item);
            }
            if bucket.capacity() > 0 {
                self.spare.push(std::mem::take(bucket));
            }
            if self.first_later == self.now + WHEEL_MS {
                *bucket = self.later.remove(&self.first_later).unwrap_or_default();
                self.first_later = self.later.keys().next().copied().unwrap_or(u64::MAX);
            }
            self.now += 1;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_come_out_by_time_and_then_in_the_order_added() {
        let times = [3 * WHEEL_MS, 5, WHEEL_MS, WHEEL_MS - 1, 5, 0, WHEEL_MS, 3 * WHEEL_MS + 1];
        let mut agenda = Agenda::new();
        let mut expected: Vec<_> = times.into_iter().zip(0..).collect();
        expected.iter().for_each(|&(at, number)| agenda.add(at, number));
        expected.sort_unstable();
        let taken =
            std::iter::from_fn(|| agenda.next_before(4 * WHEEL_MS).map(|number| (agenda.now(), number)));
        assert_eq!(taken.collect::<Vec<_>>(), expected);
    }
}
