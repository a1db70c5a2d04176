//! How many of the recent bodies a disk has room for.
//!
//! It says only where the recent ones begin. Earlier eras are then pruned as old ones are, on proof that others have them,
//! and fetched again once there is room. The beginning goes up at once, since a full disk stops the node, and down warily.

use std::collections::BTreeMap;
use std::ops::Range;

use tessel_protocol::Height;
use tessel_store::{Store, StoreError};

use crate::era::Era;
use crate::holdings::{HistoryStatus, within};
use crate::limits::Limits;

/// Recent bodies take at most so many times the room that is left free. A share, and no fixed reserve, so that a quiet
/// chain keeps its whole day on a disk that is nearly full of other things.
const TIMES_THE_FREE_ROOM: u64 = 4;
/// An era that was given up must fit at so many times its weight. Its files and statements take more than its bodies, so
/// pruning it would otherwise seem to have made room for it.
const TIMES_TO_RETURN: u64 = 2;
/// The room must have been there for so many looks. That doubles whenever it is taken away again, so that something
/// which keeps filling the disk does not have the same eras fetched without end.
const LEAST_LOOKS: u32 = 2;
const MOST_DOUBLINGS: u32 = 8;

/// Weighs eras by their headers, which a node has whether or not it has the bodies.
#[derive(Default)]
pub struct Room {
    /// For each era, how many blocks have been weighed, and their bodies' bytes.
    weights: BTreeMap<Era, (u32, u64)>,
    /// Where the recent bodies begin.
    first: Height,
    /// How many looks in a row have found room for earlier ones, and from where all of them have.
    roomy: Option<(u32, Height)>,
    has_gone_down: bool,
    doublings: u32,
}

impl Room {
    /// Where the recent bodies must begin, which is 0 if there is room for them all. `None` before there is anything to
    /// weigh. It waits for the disk, so the core must not call it.
    pub fn first_that_fits(
        &mut self,
        store: &Store,
        history: &HistoryStatus,
    ) -> Result<Option<Height>, StoreError> {
        let Some(tip) = store.applied()?.filter(|_| !history.passing.is_empty()) else { return Ok(None) };
        let found = self.look(store, history, tip.height)?;
        if found > self.first && std::mem::take(&mut self.has_gone_down) {
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
        let (looks, from) =
            self.roomy.take().map_or((1, found), |(looks, from)| (looks + 1, from.max(found)));
        if found >= self.first {
            self.first = found;
        } else if looks >= LEAST_LOOKS << self.doublings {
            (self.first, self.has_gone_down) = (from, true);
        } else {
            self.roomy = Some((looks, from));
        }
        Ok(Some(self.first))
    }

    /// The present era and the one before stay in any case, for peers that are catching up.
    fn look(&mut self, store: &Store, history: &HistoryStatus, tip: Height) -> Result<Height, StoreError> {
        let limits = Limits { era_blocks: history.era_blocks, ..Limits::default() };
        let eras = Vec::from_iter(history.passing.iter().flat_map(|run| Era::covering(&limits, run.clone())));
        self.weights.retain(|era, _| eras.binary_search(era).is_ok());

        let (held, mut free, mut taken) = (store.held()?, store.room_for_eras()?, 0);
        for era in eras.into_iter().rev() {
            let Range { start, end } = era.heights();
            let (blocks, bytes) = self.weigh(store, era, tip)?;
            let here: u32 = within(&held, start..start + blocks).iter().map(|it| it.end.0 - it.start.0).sum();
            // What it has yet to fetch will take room too.
            let times = if end <= self.first { TIMES_TO_RETURN } else { 1 };
            free = free.saturating_sub(times * bytes * u64::from(blocks - here) / u64::from(blocks.max(1)));
            taken += bytes;
            if taken > free.saturating_mul(TIMES_THE_FREE_ROOM) && era.next() < Era::of(&limits, tip) {
                return Ok(end);
            }
        }
        Ok(Height(0))
    }

    /// Each header is read once. After a trusted checkpoint, an era weighs nothing until its headers have come.
    fn weigh(&mut self, store: &Store, era: Era, tip: Height) -> Result<(u32, u64), StoreError> {
        let (blocks, bytes) = self.weights.entry(era).or_default();
        while era.start() + *blocks < era.heights().end.min(tip + 1)
            && let Some(header) = store.final_header(era.start() + *blocks)?
        {
            (*blocks, *bytes) = (*blocks + 1, *bytes + u64::from(header.body.bytes));
        }
        Ok((*blocks, *bytes))
    }
}
