//! How long each thread has waited for stores, so that whoever caused a read can be charged for it.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::{Change, Engine, Key, Order, StoreError};

thread_local! {
    static READING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long this thread has spent reading stores, waits for the disk included.
pub fn reading_time() -> Duration {
    READING.get()
}

fn timed<T>(read: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), read());
    READING.set(READING.get() + began.elapsed());
    result
}

pub(crate) struct Timed(pub Arc<dyn Engine>);

impl Engine for Timed {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        timed(|| self.0.get(key))
    }

    fn scan(
        &self,
        range: RangeInclusive<Key>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<(Key, Bytes)>, StoreError> {
        timed(|| self.0.scan(range, order, limit))
    }

    fn write(&self, changes: Vec<Change>) -> Result<(), StoreError> {
        self.0.write(changes)
    }
}
