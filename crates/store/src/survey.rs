//! Comparing the inventory with the disk, era by era, so that a loss comes to light before anybody needs the block.

use std::ops::Range;

use tessel_protocol::Height;

use crate::{Heights, Store, StoreError};

/// It goes round all eras for headers that have gone, round the held ones for files that have, and round the lost ones for bodies that are back.
#[derive(Default)]
pub struct Survey {
    all: Cursor,
    held: Cursor,
    lost: Cursor,
}

impl Survey {
    /// Takes one era of each kind.
    pub fn step(&mut self, store: &Store) -> Result<(), StoreError> {
        store.retry_packs();
        let inventory = store.inventory();
        let held = self.held.next_era(store, &inventory.held).map_or(Ok(()), |era| store.look_over(era));
        let all = self.all.next_era(store, &[Height(1)..store.tips().applied.height + 2].into());
        let mut heights = all.into_iter().flat_map(|era| era.start.0..era.end.0).map(Height);
        let headers = heights.try_for_each(|height| store.header_at(height).map(drop));
        headers
            .and(held)
            .and(self.lost.next_era(store, &inventory.lost).map_or(Ok(()), |era| store.look_for_lost(era)))
    }
}

/// The start of the era that was seen last.
#[derive(Default)]
struct Cursor(Option<Height>);

impl Cursor {
    /// Newest first, and then again.
    fn next_era(&mut self, store: &Store, heights: &Heights) -> Option<Range<Height>> {
        let before = |end| heights.overlapping(Height(0)..end).next_back().map(|run| run.end.min(end) - 1);
        let last = self.0.and_then(before).or_else(|| before(Height(u32::MAX)));
        let era = last.map(|height| store.era_around(height));
        self.0 = era.as_ref().map(|era| era.start);
        era
    }
}
