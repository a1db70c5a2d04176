//! Fetching bodies and a snapshot, from many peers at once and each piece from one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_ledger::{Chunk, State};
use tessel_protocol::{Checkpoint, Header, Height, Time, ValidatorId};

use crate::blocks::Place;
use crate::job::Task;
use crate::replica::Step;
use crate::{Replica, Request};

/// So many peers in a row must lack the next body before a node gives up on it. An archive tries harder.
const DENIALS: u32 = 4;
const ARCHIVE_DENIALS: u32 = 32;
/// After a denial nothing is asked for so long, since everyone may deny it.
const DENIED_MS: u64 = 500;
const PIECES_AT_ONCE: usize = 32;
/// Requests are spaced so that all the answers come no faster than one peer would send them: 100 Mbit/s.
const BYTES_PER_MS: u64 = 12_500;

#[derive(Default)]
pub(super) struct Pieces {
    download: Option<Download>,
    /// How many peers have lacked the body after this height.
    denials: (Height, u32),
    /// No piece is asked for during this time.
    pause: std::ops::Range<Time>,
}

/// A snapshot on its way.
struct Download {
    header: Arc<Header>,
    chunks: BTreeMap<u32, Chunk>,
    restoring: bool,
}

impl Replica {
    /// Whether a chain of this height is too far to reach by blocks. For an archive none is.
    pub(super) fn would_skip_to(&self, height: Height) -> bool {
        self.settings.keep_bodies.is_some()
            && height > self.blocks.root.height() + self.settings.limits.snapshot_gap_blocks
    }

    /// The height of the snapshot to go on from, if that is better than going on from the root.
    pub(super) fn snapshot_wanted(&self) -> Option<Height> {
        let (root, anchor) = (self.blocks.root.height(), self.blocks.anchor.height());
        let Pieces { download, denials, .. } = &self.catch_up.pieces;
        let denials = if denials.0 == root { denials.1 } else { 0 };
        let enough = if self.settings.keep_bodies.is_some() { DENIALS } else { ARCHIVE_DENIALS };
        let wanted = self.would_skip_to(anchor) || denials >= enough;
        // Peers keep two, so one that was begun can be finished after the next appears.
        let begun = download.as_ref().map(|download| download.header.height);
        let height =
            begun.filter(|&height| anchor < height + 2 * self.settings.limits.snapshot_interval_blocks);
        Some(height.unwrap_or(self.settings.limits.snapshot_before(anchor)))
            .filter(|&height| wanted && height > root)
    }

    /// Begins, keeps or abandons the download.
    pub(super) fn aim_at_snapshot(&mut self, height: Option<Height>) {
        let download = &mut self.catch_up.pieces.download;
        if download.as_ref().map(|download| download.header.height) != height {
            let mut finals = self.blocks.tree.values().filter(|block| block.place == Place::Final);
            let header = finals
                .find(|block| Some(block.header.height) == height)
                .map(|block| Arc::clone(&block.header));
            *download = header.map(|header| Download { header, chunks: BTreeMap::new(), restoring: false });
        }
    }

    /// Asks for the next pieces on the way from the state at `base`. Returns when to go on, if that is soon.
    pub(super) fn fetch_pieces(&mut self, base: Height) -> Option<Time> {
        // While many headers are still to come, peers have long replaced the snapshot.
        if base > self.blocks.root.height()
            && self.best_slots().1
                > self.blocks.anchor.checkpoint.slot + self.settings.limits.snapshot_interval_blocks
        {
            return None;
        }
        while !self.catch_up.pieces.pause.contains(&self.now) {
            let (busy, coming): (Vec<_>, Vec<_>) =
                self.catch_up.asking.under_way(&self.chain, self.now).into_iter().unzip();
            let (request, bytes) = self.next_chunk(&coming).or_else(|| self.next_bodies(base, &coming))?;
            let peer = self.supplier(&busy).filter(|_| busy.len() < PIECES_AT_ONCE)?;
            self.fetch(peer, request);
            self.catch_up.pieces.pause = self.now..self.now + bytes / BYTES_PER_MS;
        }
        Some(self.catch_up.pieces.pause.end)
    }

    /// The first chunk that is neither here nor `coming`, and its size.
    fn next_chunk(&self, coming: &[Request]) -> Option<(Request, u64)> {
        let Download { header, chunks, .. } =
            self.catch_up.pieces.download.as_ref().filter(|it| !it.restoring)?;
        let missing = (0..Chunk::count(&header.state)).filter(|index| !chunks.contains_key(index));
        let mut requests = missing.map(|index| Request::Chunk { height: header.height, index });
        Some((requests.find(|request| !coming.contains(request))?, Chunk::most_bytes(&header.state)))
    }

    /// The first bodies after `base` that are neither here nor `coming`, and their size.
    fn next_bodies(&self, base: Height, coming: &[Request]) -> Option<(Request, u64)> {
        let limits = &self.settings.limits;
        let is_coming = |checkpoint| {
            coming.iter().any(|it| matches!(it, Request::Bodies(asked) if asked.contains(checkpoint)))
        };
        let unexecuted = self.blocks.tree.iter().filter(|(_, block)| {
            block.place >= Place::Justified
                && block.executed().is_none()
                && (base + 1..=base + limits.window_blocks).contains(&block.header.height)
        });
        let (mut blocks, mut bytes, mut ahead) = (Vec::new(), 0, 0);
        for (checkpoint, block) in unexecuted {
            if ahead >= limits.prefetch_bytes
                || bytes >= limits.piece_bytes
                || blocks.len() == limits.segment_bodies
            {
                break;
            }
            ahead += block.header.body_bytes();
            if !block.is_whole() && !self.is_repairing(block) && !is_coming(checkpoint) {
                bytes += block.header.body_bytes();
                blocks.push(*checkpoint);
            }
        }
        (!blocks.is_empty()).then_some((Request::Bodies(blocks), bytes))
    }

    /// A peer says that it has pruned a body. `first` is that body, unless it is simply the next one.
    pub(super) fn on_denied(&mut self, first: Option<&Checkpoint>) {
        let (root, pieces) = (self.blocks.root.height(), &mut self.catch_up.pieces);
        let is_next =
            |first| self.blocks.tree.get(first).is_some_and(|block| block.header.height == root + 1);
        if first.is_none_or(is_next) {
            pieces.denials =
                (root, if pieces.denials.0 == root { pieces.denials.1.saturating_add(1) } else { 1 });
        }
        pieces.pause = self.now..self.now + self.chain.scaled(DENIED_MS);
    }

    pub(crate) fn on_chunk(&mut self, from: ValidatorId, height: Height, chunk: &Chunk) {
        let download =
            self.catch_up.pieces.download.as_ref().filter(|download| download.header.height == height);
        let Some(header) = download.map(|download| Arc::clone(&download.header)) else { return };
        let asked = Request::Chunk { height, index: chunk.index };
        if self.catch_up.asking.answered(from, self.now, |request| *request == asked).is_some() {
            self.work(Task::CheckChunk { from, header, chunk: chunk.clone() });
        }
    }

    pub(crate) fn on_checked_chunk(
        &mut self,
        from: ValidatorId,
        header: Arc<Header>,
        chunk: Option<Chunk>,
    ) -> Step {
        self.catch_up.asking.finish(from);
        let Some(chunk) = chunk else { return self.distrust(from) };
        let current = |download: &&mut Download| download.header == header && !download.restoring;
        let Some(download) = self.catch_up.pieces.download.as_mut().filter(current) else { return Ok(()) };
        download.chunks.insert(chunk.index, chunk);
        if download.chunks.len() == Chunk::count(&header.state) as usize {
            download.restoring = true;
            let chunks = std::mem::take(&mut download.chunks).into_values().collect();
            self.work(Task::Restore { header, chunks });
        }
        Ok(())
    }

    pub(crate) fn on_restored(&mut self, header: Arc<Header>, state: Option<State>) {
        (self.catch_up.pieces.download, self.catch_up.eager) = (None, true);
        if let Some(state) = state {
            self.skip_to(header, state);
        }
    }
}
