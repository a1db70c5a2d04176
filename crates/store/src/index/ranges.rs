//! Searching a range of heights for keys that may each be under millions of them, as a busy account's is.

use std::collections::BTreeSet;
use std::ops::Range;

use tessel_protocol::Height;

use super::{Heights, Index, Key, remove_all};
use crate::Order;

impl Index {
    /// The first `limit` of these heights, from one end, that are under any of the keys or are not indexed. So it is never
    /// unsure, and its cost goes with `limit` and the number of runs.
    pub fn candidates(
        &self,
        keys: &[Key],
        mut heights: Range<Height>,
        order: Order,
        limit: usize,
    ) -> Vec<Height> {
        if heights.is_empty() {
            return Vec::new();
        }
        let contents = self.shared.contents.lock();
        let mut runs = contents.runs.clone();
        let recent =
            Vec::from_iter(contents.recent.iter().filter(|it| heights.contains(&it.height)).cloned());
        drop(contents);

        let (mut found, mut unsearched) = (BTreeSet::new(), Heights::from_iter([heights.clone()]));
        for block in recent {
            unsearched.remove(block.height..block.height + 1);
            found
                .extend(keys.iter().any(|key| block.keys.binary_search(key).is_ok()).then_some(block.height));
        }
        runs.sort_by_key(|run| run.heights().first().map(|first| first.start));
        for run in order.of(runs.iter()) {
            // Once there are enough, only nearer ones matter.
            match (order.of(found.iter()).nth(limit.saturating_sub(1)), order) {
                (Some(&last), Order::Ascending) => heights.end = last + 1,
                (Some(&last), Order::Descending) => heights.start = last,
                (None, _) => {}
            }
            if run.heights().overlaps(&heights) {
                match keys
                    .iter()
                    .try_for_each(|&key| run.find_within(key, &heights, order, limit, &mut found))
                {
                    Ok(()) => remove_all(&mut unsearched, run.heights()),
                    Err(error) => self.shared.note_damage(run, &error),
                }
            }
        }
        let unsearched = unsearched.into_iter().flat_map(|range| range.start.0..range.end.0);
        found.extend(order.of(unsearched).take(limit).map(Height));
        order.of(found.into_iter()).take(limit).collect()
    }
}
