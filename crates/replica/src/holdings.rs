//! What a node should hold. What it does hold is asked of the store each time, so that no answer is a slot old.

use std::collections::BTreeMap;
use std::ops::Range;

use tessel_protocol::Height;
use tessel_store::{Heights, Inventory, Store, StoreError};

#[derive(Debug, Default, Clone)]
pub struct HistoryStatus {
    /// The heights that it keeps, for good or while they are recent. Those to come are among them.
    pub kept: Heights,
    /// The eras that it keeps only while they are recent, and if they fit.
    pub passing: Heights,
    /// The recent bodies that it does without, until its disk has room for them.
    pub unfit: Heights,
    /// For the host to keep as [`Settings::proved`](crate::Settings::proved).
    pub proved: Option<Heights>,
    /// Bodies that it lacks, and that every peer has said it lacks too. It goes on asking for them.
    pub given_up: Heights,
    /// Bodies that it or others lack, and that its peers did not give when they were last asked. The host may find them elsewhere.
    pub sought: Heights,
    /// The same goes for the headers just below this height.
    pub hole_end: Option<Height>,
    /// For each complete era that a validator has asked about, by its first height, how many validators have it whole and
    /// keep it for good. It asks about one more in every four slots.
    pub copies: BTreeMap<Height, u16>,
    pub era_blocks: u32,
}

impl HistoryStatus {
    /// The bodies up to `tip` that it should hold, and does not.
    pub fn lacking(&self, store: &Store, tip: Height) -> Heights {
        let Inventory { held, lost } = store.inventory();
        without(&within(&(&self.kept | &lost), Height(1)..tip + 1), &held)
    }

    /// Whether it may yet get any of those.
    pub fn is_filling(&self, store: &Store, tip: Height) -> bool {
        self.awaits_any(store, &self.lacking(store, tip), tip)
    }

    /// Whether the index covers every block up to `tip` that it has or may yet get. It does cover most that were lost.
    pub fn is_searchable(&self, store: &Store, tip: Height) -> Result<bool, StoreError> {
        let Inventory { held, lost } = store.inventory();
        let unfetched = without(&self.kept, &(&held | &lost));
        let unindexed = within(&(&unfetched | &store.index()?.unsearched()), Height(1)..tip + 1);
        Ok(!self.awaits_any(store, &unindexed, tip) && !store.may_yet_read(&unindexed))
    }

    fn awaits_any(&self, store: &Store, heights: &Heights, tip: Height) -> bool {
        let given_up = without(&self.given_up, &store.unsearched(&self.given_up));
        without(heights, &given_up).first().is_some_and(|run| run.start <= tip)
    }

    pub fn unfit_blocks(&self) -> u64 {
        self.unfit.iter().map(|run| u64::from(run.end.0 - run.start.0)).sum()
    }

    pub fn fewest_copies(&self) -> Option<u16> {
        self.copies.values().copied().min()
    }
}

pub(crate) fn within(set: &Heights, heights: Range<Height>) -> Heights {
    let runs = set.overlapping(&heights).map(|run| run.start.max(heights.start)..run.end.min(heights.end));
    runs.filter(|run| !run.is_empty()).collect()
}

pub(crate) fn without(set: &Heights, taken: &Heights) -> Heights {
    set.iter().flat_map(|run| taken.gaps(run)).collect()
}
