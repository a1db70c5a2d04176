//! The disk under a simulated node's store.
//!
//! A simulation has a thousand of these, and each gets the same index entries for the same block. So
//! a long run of entries is kept apart from the map, and engines that write the same run share it.
//! The store never removes an entry of the index.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use tessel_store::{Change, Engine, INDEX_TABLE, Key, Order, StoreError};

/// Fewer index entries than this go in the map, so that a search has few runs to look through.
const SHORTEST_RUN_ENTRIES: usize = 256;
const REMEMBERED_RUNS: usize = 8;

/// Keys of the index, in order. Their values are empty.
type Run = Arc<[Key]>;

thread_local! {
    static RECENT_RUNS: RefCell<VecDeque<Run>> = RefCell::default();
}

/// A map in memory. A clone is a copy of the disk: it shares the values, and no later write.
#[derive(Default)]
pub struct SharingEngine(Mutex<Contents>);

#[derive(Default, Clone)]
struct Contents {
    map: BTreeMap<Key, Bytes>,
    runs: Vec<Run>,
}

impl SharingEngine {
    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Clone for SharingEngine {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.contents().clone()))
    }
}

impl Contents {
    fn in_runs<'a>(&'a self, first: &'a [u8], last: &'a [u8]) -> impl Iterator<Item = &'a Key> {
        let may_be_indexed = first.first() <= Some(&INDEX_TABLE) && last.first() >= Some(&INDEX_TABLE);
        self.runs.iter().take_while(move |_| may_be_indexed).flat_map(move |run| {
            run[run.partition_point(|key| **key < *first)..].iter().take_while(move |key| ***key <= *last)
        })
    }
}

fn share(mut keys: Vec<Key>) -> Run {
    keys.sort_unstable();
    RECENT_RUNS.with_borrow_mut(|recent| {
        if let Some(known) = recent.iter().find(|known| known[..] == keys) {
            return Arc::clone(known);
        }
        recent.truncate(REMEMBERED_RUNS - 1);
        recent.push_front(keys.into());
        Arc::clone(&recent[0])
    })
}

impl Engine for SharingEngine {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let contents = self.contents();
        Ok(contents.map.get(key).cloned().or_else(|| contents.in_runs(key, key).next().map(|_| Bytes::new())))
    }

    fn scan(
        &self,
        range: RangeInclusive<Key>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, StoreError> {
        let contents = self.contents();
        let indexed = contents.in_runs(range.start(), range.end()).map(|key| (key.clone(), Bytes::new()));
        let mut found: BTreeMap<_, _> = indexed.collect();
        let mapped = contents.map.range(range).map(|(key, value)| (key.clone(), value.clone()));
        Ok(match order {
            Order::Ascending => {
                found.extend(mapped.take(limit));
                found.into_iter().take(limit).collect()
            }
            Order::Descending => {
                found.extend(mapped.rev().take(limit));
                found.into_iter().rev().take(limit).collect()
            }
        })
    }

    fn write(&self, mut changes: Vec<Change>) -> Result<(), StoreError> {
        let is_indexed = |(key, value): &Change| key.first() == Some(&INDEX_TABLE) && value.is_some();
        let mut contents = self.contents();
        if changes.iter().filter(|change| is_indexed(change)).count() >= SHORTEST_RUN_ENTRIES {
            let keys = changes.extract_if(.., |change| is_indexed(change)).map(|(key, _)| key);
            contents.runs.push(share(keys.collect()));
        }
        for (key, value) in changes {
            match value {
                Some(value) => contents.map.insert(key, value),
                None => contents.map.remove(&key),
            };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_entries_read_like_any_others() {
        let key = |number: u16| [&[INDEX_TABLE][..], &number.to_be_bytes()].concat();
        let engines = [SharingEngine::default(), SharingEngine::default()];
        for engine in &engines {
            for numbers in [(0..900).step_by(3), (0..900).step_by(2), (5..7).step_by(1)] {
                engine.write(numbers.map(|number| (key(number), Some(Bytes::new()))).collect()).unwrap();
            }
        }
        assert!(Arc::ptr_eq(&engines[0].contents().runs[1], &engines[1].contents().runs[1]));
        let scan =
            |order| engines[0].scan(key(1)..=key(9), order, 4).unwrap().into_iter().map(|(key, _)| key);
        assert!(scan(Order::Ascending).eq([2, 3, 4, 5].map(key)));
        assert!(scan(Order::Descending).eq([9, 8, 6, 5].map(key)));
        assert_eq!([7, 9].map(|number| engines[0].get(&key(number)).unwrap().is_some()), [false, true]);
    }
}
