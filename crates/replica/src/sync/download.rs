//! Fetching one snapshot, page by page. Where this node has the addresses already, a chunk's balances do for its pages.
//! The numbers of accounts' orders come beside them, once a page has shown what to check those against.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_ledger::{Balances, Bundle, Chunk, Page, Records, Run, State};
use tessel_protocol::{AccountNumber, Checkpoint, Hash, Header, Rules, Time, ValidatorId};
use tessel_store::snapshots_kept;

use super::asking::Want;
use super::orders::Orders;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{GROUP_ACCOUNTS, MAX_BALANCES, MAX_PIECES, Piece, Source};
use crate::work::Task;

/// A download has stalled when a stage takes longer than this. Nobody may have the snapshot but colluders, who give a
/// page now and then.
const PATIENCE_SLOTS: u32 = 2;
/// A stage is this share of the pages, or half of those that are lacking if that is less: under loss each try brings a
/// share of what it asks for, so the last pages take the most tries.
const STAGES: usize = 16;
/// But no stage is longer than this, which takes 8 Mbit/s.
const MOST_STAGE_PAGES: usize = 8_192;
/// What a page of a large state takes on average, since most are short.
const SHORT_PAGE_BYTES: u64 = 1_050;
const CHUNK_BYTES: u64 = 13_000;
const GROUP_PAGES: usize = (GROUP_ACCOUNTS / Page::ACCOUNTS) as usize;
/// Every page is needed, so the last ones are asked of up to this many peers at once.
const MOST_COPIES: usize = 4;
/// No more pages than this are wanted at once, which is 2 million accounts. A header's count of them is only the word
/// of a quorum, which after a fork may want this node out of memory.
const MOST_WANTED_PAGES: usize = 1 << 17;
/// Of a large state, only so many are asked for at once, which is 0.7 s at the full pace. Each review lists them anew.
const MOST_ASKED_PAGES: usize = 1 << 14;
/// Pages go to the disk once so many have come, which is under a megabyte, and in parts of no more than 16 times that.
const SAVED_PAGES: usize = 1_024;
/// About what a chunk's balances take on the wire: two fragments and their spare.
pub(super) const BALANCES_BYTES: u64 = 3_600;

/// A snapshot on its way.
pub(super) struct Download {
    pub header: Arc<Header>,
    /// The header's, so that it is not hashed again for each page.
    pub block: Checkpoint,
    /// It was begun to save work, and not because peers deny a body.
    pub is_shortcut: bool,
    /// The chain had stood still there, so peers keep this state for a while after it moves on.
    pub was_overdue: bool,
    /// It was the last state of a chain that moves, which peers keep only because it was asked for in time.
    pub is_fleeting: bool,
    /// It waits here until its block is anchored (S6).
    pub state: Option<State>,
    /// By index, as far as they are wanted yet. Empty once they have gone to a worker.
    pages: Vec<Option<Page>>,
    lacking: usize,
    orders: Orders,
    /// How many accounts of the pages so far have settings.
    settings: u64,
    /// Chunks whose balances would not fit a message, by this peer's word. That is checked once the pages have come.
    paged: BTreeMap<u32, ValidatorId>,
    /// No page before this one is lacking.
    first_lacking: usize,
    /// By chunk, the roots that short pages are checked against.
    roots: BTreeMap<u32, Hash>,
    is_follower: bool,
    /// Whether its rules allow settings, with which a state of few accounts can be large.
    may_have_settings: bool,
    stage: Stage,
    saved: Saved,
    /// The pages that are not on the disk.
    unsaved: Vec<u32>,
}

/// What the disk had of it when it began.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Saved {
    Unknown,
    Awaited,
    Used,
    Nothing,
}

struct Stage {
    began_at: Time,
    /// It ends when no more than this is lacking.
    goal: usize,
    is_late: bool,
}

impl Stage {
    fn next(cx: &Context, count: usize, lacking: usize) -> Self {
        let goal = lacking.saturating_sub(count.div_ceil(STAGES).min(MOST_STAGE_PAGES)).max(lacking / 2);
        Self { began_at: cx.now, goal, is_late: false }
    }
}

impl Download {
    pub fn begin(cx: &mut Context, header: Arc<Header>, is_shortcut: bool, was_overdue: bool) -> Self {
        let (block, lacking) = (header.checkpoint(), Page::count(&header.state) as usize);
        let mut download = Self {
            is_follower: cx.peers.me().is_none(),
            may_have_settings: cx.chain.of(&header).rules() >= Rules::V9,
            header,
            block,
            is_shortcut,
            was_overdue,
            is_fleeting: false,
            state: None,
            pages: Vec::new(),
            lacking,
            orders: Orders::default(),
            settings: 0,
            paged: BTreeMap::new(),
            first_lacking: 0,
            roots: BTreeMap::new(),
            stage: Stage::next(cx, lacking, lacking),
            saved: Saved::Unknown,
            unsaved: Vec::new(),
        };
        download.go_on(cx);
        download
    }

    /// It need not fetch the numbers of an account's orders if they are the same in one of these. Call it before any page comes.
    pub fn reusing(mut self, earlier: Vec<Records>) -> Self {
        self.orders.earlier = earlier;
        self
    }

    /// Some of those that it has so far.
    pub fn records(&self) -> Records {
        self.orders.records().clone()
    }

    /// Pages, and as many more as the numbers of orders would fill that are known of so far.
    pub fn lacking(&self) -> usize {
        self.lacking.saturating_add(self.orders.lacking())
    }

    /// The same of all.
    fn size(&self) -> usize {
        self.count().saturating_add(self.orders.count())
    }

    /// Going by the pages so far.
    fn settings_in(&self, pages: u32) -> u64 {
        self.settings * u64::from(pages) / (self.count() - self.lacking).max(Chunk::PAGES as usize) as u64
    }

    /// How many snapshots its peers keep, or fewer if it has yet to learn how large this one is.
    pub fn kept_by_peers(&self) -> u32 {
        let (chunks, records) = (Chunk::count(&self.header.state), self.settings_in(self.count() as u32));
        snapshots_kept(chunks, records, self.orders.count_pieces())
    }

    /// Whether what comes may show more that is lacking.
    pub fn comes_in_steps(&self) -> bool {
        (self.settings > 0 || !self.paged.is_empty()) && !self.is_whole()
    }

    pub fn is_whole(&self) -> bool {
        self.lacking() == 0
    }

    pub fn percent_done(&self) -> u8 {
        100 - (100 * self.lacking() as u128).div_ceil(self.size().max(1) as u128).min(100) as u8
    }

    pub fn is_half_done(&self) -> bool {
        2 * self.lacking <= self.count()
    }

    /// As of the last review.
    pub fn is_stalled(&self) -> bool {
        self.stage.is_late
    }

    pub fn review(&mut self, cx: &Context) {
        // It may have taken a seat, or left one.
        self.is_follower = cx.peers.me().is_none();
        self.orders.review(cx);
        // Peers keep a fleeting state for four slots, so one that comes any slower cannot be finished.
        let slot = cx.chain.slot_duration();
        let patience = if self.is_fleeting { slot / 2 } else { PATIENCE_SLOTS * slot };
        self.stage.is_late =
            !self.is_whole() && !self.awaits_saved() && cx.now.distance_to(self.stage.began_at) > patience;
    }

    /// No try asks for more than the whole snapshot, copies included.
    pub fn wants(&self, earlier: &State) -> Vec<Want> {
        let room = if Chunk::are_many(&self.header.state) { MOST_ASKED_PAGES } else { usize::MAX };
        self.wants_of(earlier, room, (self.size() / self.lacking().max(1)).clamp(1, MOST_COPIES))
    }

    /// While another way is taken, it asks only for enough to end a stage.
    pub fn wants_aside(&self, earlier: &State) -> Vec<Want> {
        self.wants_of(earlier, 2 * self.count().div_ceil(STAGES).min(MOST_STAGE_PAGES), 1)
    }

    /// For the first pages that are lacking, until there is no more `room`.
    fn wants_of(&self, earlier: &State, mut room: usize, copies: usize) -> Vec<Want> {
        let (height, are_many) = (self.header.height, Chunk::are_many(&self.header.state));
        let orders =
            self.orders.wants(height, room, if self.is_follower { MAX_PIECES } else { MAX_BALANCES }, copies);
        let (mut balances, mut whole, mut paged) = (Vec::new(), Vec::new(), Vec::new());
        let has_use_for_balances =
            !(self.is_follower && are_many) && self.settings_in(Chunk::PAGES) <= Balances::MOST_SETTINGS;
        let known_count = if has_use_for_balances { Balances::count_known_to(earlier) } else { 0 };
        let done = if self.awaits_saved() { usize::MAX } else { self.first_lacking / Chunk::PAGES as usize };
        for (chunk, pages) in self.pages.chunks(Chunk::PAGES as usize).enumerate().skip(done) {
            let chunk = chunk as u32;
            let lacking = (chunk * Chunk::PAGES..).zip(pages).filter(|(_, page)| page.is_none());
            let indices: Vec<_> = lacking.map(|(index, _)| index).collect();
            room = room.saturating_sub(indices.len());
            if indices.is_empty() {
                continue;
            } else if chunk < known_count && !self.paged.contains_key(&chunk) {
                balances.push(chunk);
            } else if self.is_follower && (are_many || self.may_have_settings) {
                whole.push(chunk);
            } else {
                let each = if are_many { SHORT_PAGE_BYTES } else { Piece::BYTES };
                let bytes = indices.len() as u64 * each
                    + self.settings_in(indices.len() as u32) * Page::SETTINGS_BYTES;
                paged.push(Want { bytes, ..Want::all(Source::Pages { height }, chunk, indices, copies) });
            }
            if room == 0 {
                break;
            }
        }
        let by_chunk = |source, chunks: Vec<u32>, width: usize, each: u64| {
            let stripe = |chunk: u32| chunk / width as u32;
            let want = |chunks: &[u32]| Want {
                bytes: chunks.len() as u64 * each,
                ..Want::all(source, stripe(chunks[0]), chunks.to_vec(), copies)
            };
            Vec::from_iter(chunks.chunk_by(|&one, &next| stripe(one) == stripe(next)).map(want))
        };
        let chunk_bytes = CHUNK_BYTES + self.settings_in(Chunk::PAGES) * Page::SETTINGS_BYTES;
        let balances = by_chunk(Source::Balances { height }, balances, MAX_BALANCES, BALANCES_BYTES);
        let whole = by_chunk(Source::Chunks { height }, whole, MAX_PIECES, chunk_bytes);
        // Runs come last, since there is no end of them.
        let (runs, bundles): (Vec<_>, _) =
            orders.into_iter().partition(|it| matches!(it.source, Source::Runs { .. }));
        [bundles, balances, whole, paged, runs].into_iter().flatten().collect()
    }

    pub fn on_balances(&mut self, cx: &mut Context, blocks: &Blocks, from: ValidatorId, balances: &Balances) {
        if !self.lacks_chunk(balances.index) {
            return;
        }
        if balances.numbers.is_empty() {
            self.paged.entry(balances.index).or_insert(from);
            return;
        }
        match balances.with_addresses_of(blocks.root_state()).filter(|it| it.verify(&self.header.state)) {
            Some(chunk) => chunk.bare_pages().for_each(|page| self.add_unsaved(cx, page)),
            None if self.is_anchored(blocks) => cx.distrust(from),
            // After a fork, an honest peer's branch may have opened other accounts.
            None => {}
        }
    }

    pub fn on_chunk(&mut self, cx: &mut Context, from: ValidatorId, chunk: &Chunk) {
        if !self.lacks_chunk(chunk.index) {
            return;
        }
        if !chunk.verify(&self.header.state) {
            return cx.distrust(from);
        }
        chunk.bare_pages().for_each(|page| self.add_unsaved(cx, page));
    }

    fn lacks_chunk(&self, index: u32) -> bool {
        let pages = self.pages.chunks(Chunk::PAGES as usize).nth(index as usize);
        pages.is_some_and(|pages| pages.iter().any(Option::is_none))
    }

    pub fn is_anchored(&self, blocks: &Blocks) -> bool {
        blocks.final_at(self.header.height).is_some_and(|block| block.checkpoint == self.block)
    }

    pub fn on_page(&mut self, cx: &mut Context, from: ValidatorId, page: &Page) {
        if !self.lacks(page) {
            return;
        }
        let (summary, chunk) = (&self.header.state, page.index / Chunk::PAGES);
        let is_true = match self.roots.get(&chunk) {
            _ if !page.is_short(summary) => page.verify(summary),
            Some(&root) => page.chunk_root(summary) == Some(root),
            None => return,
        };
        if !is_true {
            return cx.distrust(from);
        }
        if Chunk::are_many(summary) && !self.roots.contains_key(&chunk) {
            self.roots = self.roots.split_off(&(self.first_lacking as u32 / Chunk::PAGES));
            self.roots.extend(page.chunk_root(summary).map(|root| (chunk, root)));
        }
        self.add_unsaved(cx, Page { path: Vec::new(), ..page.clone() });
    }

    pub fn on_run(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        account: AccountNumber,
        index: u32,
        run: &Run,
    ) {
        self.take_orders(cx, from, |orders, _| orders.add_run(account, index, run));
    }

    pub fn on_bundle(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        account: AccountNumber,
        run: u32,
        bundle: &Bundle,
    ) {
        self.take_orders(cx, from, |orders, cx| orders.add_bundle(cx, account, run, bundle));
    }

    fn take_orders(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        add: impl FnOnce(&mut Orders, &Context) -> bool,
    ) {
        if self.orders.lacking() == 0 {
            return;
        }
        if !add(&mut self.orders, cx) {
            cx.distrust(from);
        }
        self.note_progress(cx);
    }

    fn add_unsaved(&mut self, cx: &mut Context, page: Page) {
        if self.lacks(&page) {
            self.unsaved.push(page.index);
            self.add(cx, page);
        }
    }

    fn lacks(&self, page: &Page) -> bool {
        matches!(self.pages.get(page.index as usize), Some(None))
    }

    fn add(&mut self, cx: &mut Context, page: Page) {
        let index = page.index as usize;
        self.settings += page.settings.len() as u64;
        (self.pages[index], self.lacking) = (Some(page), self.lacking - 1);
        self.first_lacking += self.pages[self.first_lacking..].iter().take_while(|it| it.is_some()).count();
        let chunk = index as u32 / Chunk::PAGES;
        if let Some(pages) = Self::all_around(&self.pages, self.count(), index, Chunk::PAGES as usize)
            && let Some(peer) = self.paged.remove(&chunk)
            && Balances::would_fit(pages)
        {
            cx.distrust(peer);
            self.paged.retain(|_, it| *it != peer);
        }
        if let Some(pages) = Self::all_around(&self.pages, self.count(), index, GROUP_PAGES) {
            let before = self.orders.lacking();
            self.orders.expect(cx, pages);
            self.stage.goal = self.stage.goal.saturating_add(self.orders.lacking() - before);
        }
        self.note_progress(cx);
    }

    /// The aligned stretch of so many pages that has this one, if none of them is lacking.
    fn all_around(
        pages: &[Option<Page>],
        count: usize,
        index: usize,
        width: usize,
    ) -> Option<impl Iterator<Item = &Page>> {
        let first = index - index % width;
        let stretch = pages.get(first..count.min(first + width))?;
        stretch.iter().rev().all(Option::is_some).then(|| stretch.iter().flatten())
    }

    fn note_progress(&mut self, cx: &mut Context) {
        if self.lacking() <= self.stage.goal {
            self.stage = self.next_stage(cx);
        }
        self.go_on(cx);
    }

    fn next_stage(&self, cx: &Context) -> Stage {
        Stage::next(cx, self.size(), self.lacking())
    }

    /// Only the first call counts. If the disk has pages, none is asked for until they are here.
    pub fn look_for_saved(&mut self, has_any: bool) {
        if self.saved == Saved::Unknown {
            self.saved = if has_any { Saved::Awaited } else { Saved::Nothing };
        }
    }

    pub fn awaits_saved(&self) -> bool {
        self.saved == Saved::Awaited
    }

    pub fn has_used_saved(&self) -> bool {
        self.saved == Saved::Used
    }

    pub fn on_saved(&mut self, cx: &mut Context, pages: Vec<Page>) {
        (self.saved, self.stage) = (Saved::Used, self.next_stage(cx));
        for page in pages {
            if self.lacks(&page) {
                self.add(cx, page);
            }
        }
    }

    pub fn has_unsaved(&self) -> bool {
        self.unsaved.len() >= SAVED_PAGES && !self.is_whole()
    }

    /// The next part to save, if there is one.
    pub fn take_unsaved(&mut self) -> Option<Vec<Page>> {
        let count = self.has_unsaved().then(|| self.unsaved.len().min(16 * SAVED_PAGES))?;
        Some(self.unsaved.drain(..count).filter_map(|index| self.pages[index as usize].clone()).collect())
    }

    fn count(&self) -> usize {
        Page::count(&self.header.state) as usize
    }

    /// Makes room for the next pages, or has a worker restore the state if none is lacking.
    fn go_on(&mut self, cx: &mut Context) {
        self.pages.resize(self.count() - self.lacking.saturating_sub(MOST_WANTED_PAGES), None);
        if self.is_whole() {
            let pages = std::mem::take(&mut self.pages).into_iter().flatten().collect();
            let (records, pieces) = self.orders.take();
            cx.work(Task::Restore { header: Arc::clone(&self.header), pages, records, pieces });
        }
    }
}

#[cfg(test)]
mod tests;
