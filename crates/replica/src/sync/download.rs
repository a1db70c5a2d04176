//! Fetching one snapshot, page by page.

use std::sync::Arc;

use tessel_ledger::{Chunk, Page, State};
use tessel_protocol::{Checkpoint, Header, Time, ValidatorId};

use super::asking::Want;
use crate::context::Context;
use crate::message::Source;
use crate::work::Task;

/// A download has stalled when a stage takes longer than this. Nobody may have the snapshot but colluders, who give a
/// page now and then.
const PATIENCE_SLOTS: u32 = 2;
/// A stage is this share of the pages, or half of those that are lacking if that is less: under loss each try brings a
/// share of what it asks for, so the last pages take the most tries.
const STAGES: usize = 16;
/// Every page is needed, so the last ones are asked of up to this many peers at once.
const MOST_COPIES: usize = 4;
/// No more pages than this are wanted at once, which is 2 million accounts. A header's count of them is only the word
/// of a quorum, which after a fork may want this node out of memory.
const MOST_WANTED_PAGES: usize = 1 << 17;

/// A snapshot on its way.
pub(super) struct Download {
    pub header: Arc<Header>,
    /// The header's, so that it is not hashed again for each page.
    pub block: Checkpoint,
    /// It was begun to save work, and not because peers deny a body.
    pub is_shortcut: bool,
    /// The chain had stood still there, so peers keep this state for a while after it moves on.
    pub was_overdue: bool,
    /// It waits here until its block is anchored (S6).
    pub state: Option<State>,
    /// By index, as far as they are wanted yet. Empty once they have gone to a worker.
    pages: Vec<Option<Page>>,
    lacking: usize,
    stage: Stage,
}

struct Stage {
    began_at: Time,
    /// It ends when no more pages than this are lacking.
    goal: usize,
    is_late: bool,
}

impl Stage {
    fn next(cx: &Context, count: usize, lacking: usize) -> Self {
        let goal = lacking.saturating_sub(count.div_ceil(STAGES)).max(lacking / 2);
        Self { began_at: cx.now, goal, is_late: false }
    }
}

impl Download {
    pub fn begin(cx: &mut Context, header: Arc<Header>, is_shortcut: bool, was_overdue: bool) -> Self {
        let (block, lacking) = (header.checkpoint(), Page::count(&header.state) as usize);
        let (pages, stage) = (Vec::new(), Stage::next(cx, lacking, lacking));
        let mut download =
            Self { header, block, is_shortcut, was_overdue, state: None, pages, lacking, stage };
        download.go_on(cx);
        download
    }

    pub fn lacking(&self) -> usize {
        self.lacking
    }

    pub fn is_whole(&self) -> bool {
        self.lacking == 0
    }

    pub fn is_half_done(&self) -> bool {
        2 * self.lacking <= self.count()
    }

    /// As of the last review.
    pub fn is_stalled(&self) -> bool {
        self.stage.is_late
    }

    pub fn review(&mut self, cx: &Context) {
        let patience = PATIENCE_SLOTS * cx.chain.slot_duration();
        self.stage.is_late = !self.is_whole() && cx.now.distance_to(self.stage.began_at) > patience;
    }

    /// No try asks for more than the whole snapshot, copies included.
    pub fn wants(&self) -> impl Iterator<Item = Want> {
        self.wants_of((self.count() / self.lacking.max(1)).min(MOST_COPIES))
    }

    /// While another way is taken, it asks only for enough to end a stage.
    pub fn wants_aside(&self) -> impl Iterator<Item = Want> {
        let mut room = 2 * self.count().div_ceil(STAGES);
        self.wants_of(1).take_while(move |want| {
            let had_room = room > 0;
            room = room.saturating_sub(want.indices.len());
            had_room
        })
    }

    fn wants_of(&self, copies: usize) -> impl Iterator<Item = Want> {
        let source = Source::Pages { height: self.header.height };
        (0..).zip(self.pages.chunks(Chunk::PAGES as usize)).filter_map(move |(chunk, pages)| {
            let lacking = (chunk * Chunk::PAGES..).zip(pages).filter(|(_, page)| page.is_none());
            let indices: Vec<_> = lacking.map(|(index, _)| index).collect();
            (!indices.is_empty()).then(|| Want::all(source, chunk, indices, copies))
        })
    }

    pub fn on_page(&mut self, cx: &mut Context, from: ValidatorId, page: &Page) {
        let Some(place @ None) = self.pages.get_mut(page.index as usize) else { return };
        if !page.verify(&self.header.state) {
            return cx.distrust(from);
        }
        *place = Some(Page { path: Vec::new(), accounts: page.accounts.clone(), ..*page });
        self.lacking -= 1;
        if self.lacking <= self.stage.goal {
            self.stage = Stage::next(cx, self.count(), self.lacking);
        }
        self.go_on(cx);
    }

    fn count(&self) -> usize {
        Page::count(&self.header.state) as usize
    }

    /// Makes room for the next pages, or has a worker restore the state if none is lacking.
    fn go_on(&mut self, cx: &mut Context) {
        self.pages.resize(self.count() - self.lacking.saturating_sub(MOST_WANTED_PAGES), None);
        if self.is_whole() {
            let pages = std::mem::take(&mut self.pages).into_iter().flatten().collect();
            cx.work(Task::Restore { header: Arc::clone(&self.header), pages });
        }
    }
}
