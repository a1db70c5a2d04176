//! Saving a download's pages as they come, so that a restart goes on where it left off.
//!
//! Saved pages were checked when they came. They are not checked again one by one, but the whole state is, against its header.

use std::collections::BTreeSet;

use tessel_protocol::Height;

use super::CatchUp;
use super::download::Download;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::Step;
use crate::work::{Chore, ChoreDone, Task};

#[derive(Default)]
pub(super) struct Saving {
    /// The heights that have pages on the disk, and those of them whose pages made no state.
    heights: BTreeSet<Height>,
    spoilt: BTreeSet<Height>,
    /// One chore at a time, so that they take effect in order.
    is_at_worker: bool,
}

impl CatchUp {
    /// Takes up what an earlier run left. A download whose header was not yet anchored is taken up if it is chosen again.
    pub fn resume(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        self.gaps.resume(blocks.store())?;
        self.saving.heights = blocks.store().scratch().downloads().into_iter().collect();
        if let Some(&height) = self.saving.heights.last().filter(|&&it| it > blocks.root().height())
            && let Some(header) = blocks.store().final_header(height)?
        {
            let earlier = vec![blocks.root_state().records().clone()];
            self.downloads.insert(height, Download::begin(cx, header.into(), true, false).reusing(earlier));
        }
        Ok(())
    }

    /// Call it between beginning a download and asking for its pages.
    pub(super) fn save_downloads(&mut self, cx: &mut Context, blocks: &Blocks) {
        for (height, download) in &mut self.downloads {
            download.look_for_saved(self.saving.heights.contains(height));
        }
        if !self.saving.is_at_worker
            && let Some(chore) = self.next_chore(blocks)
        {
            self.saving.is_at_worker = true;
            cx.work(Task::Chore { store: blocks.store().clone(), chore });
        }
    }

    fn next_chore(&mut self, blocks: &Blocks) -> Option<Chore> {
        let Saving { heights, spoilt, .. } = &mut self.saving;
        // Until another has pages to save, one that was abandoned may be begun again.
        let is_replaced = self.downloads.values().any(Download::has_unsaved);
        let is_stale = |height: &&Height| {
            **height <= blocks.reported().height() || (is_replaced && !self.downloads.contains_key(height))
        };
        if let Some(height) = spoilt.pop_first().or_else(|| heights.iter().find(is_stale).copied()) {
            heights.remove(&height);
            return Some(Chore::Discard(height));
        }
        self.downloads.iter_mut().find_map(|(&height, download)| {
            if download.awaits_saved() {
                return Some(Chore::Load(height, download.block));
            }
            let pages = download.take_unsaved()?;
            heights.insert(height);
            Some(Chore::Save(height, download.block, pages))
        })
    }

    pub fn on_chore(&mut self, cx: &mut Context, done: ChoreDone) {
        self.saving.is_at_worker &= matches!(done, ChoreDone::Noted);
        if let ChoreDone::Loaded(block, pages) = done
            && let Some(download) = self.downloads.values_mut().find(|it| it.block == block)
        {
            download.on_saved(cx, pages);
        }
    }

    /// The pages at this height made no state. If any were from the disk, all are fetched again.
    pub(super) fn on_spoilt(&mut self, height: Height) {
        if self.downloads.get(&height).is_some_and(Download::has_used_saved) {
            self.downloads.remove(&height);
            self.saving.heights.remove(&height);
            self.saving.spoilt.insert(height);
        }
    }
}
