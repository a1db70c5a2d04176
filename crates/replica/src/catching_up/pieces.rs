//! Fetching bodies and a snapshot, from many peers at once and each piece from one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_ledger::{Chunk, State};
use tessel_protocol::{Header, Height, Time, ValidatorId};

use crate::chain::Place;
use crate::interface::Step;
use crate::work::Task;
use crate::{Replica, Request};

/// When no chunk has come for this long, bodies are fetched from the root as well. Nobody may have the snapshot.
const SNAPSHOT_PATIENCE_SLOTS: u64 = 2;
const PIECES_AT_ONCE: usize = 32;
/// Requests are spaced so that all the answers come no faster than one peer would send them: 100 Mbit/s.
const BYTES_PER_MS: u64 = 12_500;

#[derive(Default)]
pub(super) struct Pieces {
    download: Option<Download>,
    /// When the wait for the next chunk began.
    awaiting_chunk: Option<Time>,
    /// No piece is asked for during this time.
    pause: std::ops::Range<Time>,
}

type Peers = BTreeSet<ValidatorId>;

struct Piece {
    request: Request,
    /// About how large the answer will be.
    bytes: u64,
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
            && height > self.blocks.root().height() + self.cx.limits.snapshot_gap_blocks
    }

    /// The height of the snapshot to go on from, if that is better than going on from the root.
    pub(super) fn snapshot_wanted(&self) -> Option<Height> {
        let (root, anchor) = (self.blocks.root().height(), self.blocks.anchor().height());
        let (limits, download) = (&self.cx.limits, &self.catch_up.pieces.download);
        let wanted = self.would_skip_to(anchor) || self.gives_up_on_next_body();
        // Peers keep two, so one that was begun can be finished after the next appears.
        let begun = download.as_ref().map(|download| download.header.height);
        let height = begun.filter(|&height| anchor < height + 2 * limits.snapshot_interval_blocks);
        Some(height.unwrap_or(limits.snapshot_before(anchor))).filter(|&height| wanted && height > root)
    }

    /// Begins, keeps or abandons the download.
    pub(super) fn aim_at_snapshot(&mut self, height: Option<Height>) {
        let Pieces { download, awaiting_chunk, .. } = &mut self.catch_up.pieces;
        if download.as_ref().map(|download| download.header.height) != height {
            let header = height.and_then(|height| self.blocks.final_at(height)).map(|it| it.header.clone());
            *download = header.map(|header| Download { header, chunks: BTreeMap::new(), restoring: false });
        }
        awaiting_chunk.take_if(|_| height.is_none());
    }

    /// Asks for the next pieces. Returns when to go on, if that is soon.
    pub(super) fn fetch_pieces(&mut self, snapshot: Option<Height>) -> Option<Time> {
        // While many headers are still to come, peers have long replaced the snapshot.
        let replaced = self.blocks.anchor().checkpoint.slot + self.cx.limits.snapshot_interval_blocks;
        if snapshot.is_some() && self.best_slots().1 > replaced {
            return None;
        }
        while !self.catch_up.pieces.pause.contains(&self.cx.now) {
            let (mut excluded, coming): (Peers, Vec<_>) =
                self.catch_up.asking.under_way(&self.cx.chain, self.cx.now).into_iter().unzip();
            if coming.len() >= PIECES_AT_ONCE {
                return None;
            }
            excluded.extend(self.catch_up.asking.recent_deniers(&self.cx.chain, self.cx.now));
            let (peer, Piece { request, bytes }) = match snapshot {
                None => self.on_the_way_by_bodies(&coming, &excluded),
                Some(height) => self.on_either_way(height, &coming, &excluded),
            }?;
            self.fetch(peer, request);
            self.catch_up.pieces.pause = self.cx.now..self.cx.now + bytes / BYTES_PER_MS;
        }
        Some(self.catch_up.pieces.pause.end)
    }

    /// The next bodies after the root, and whom to ask for them.
    fn on_the_way_by_bodies(&mut self, coming: &[Request], excluded: &Peers) -> Option<(ValidatorId, Piece)> {
        let piece = self.next_bodies(self.blocks.root().height(), coming)?;
        Some((self.supplier(&(excluded | &self.deniers()))?, piece))
    }

    /// The next piece of a snapshot or of what follows it. Once that stalls, each way gets half the requests.
    fn on_either_way(
        &mut self,
        snapshot: Height,
        coming: &[Request],
        excluded: &Peers,
    ) -> Option<(ValidatorId, Piece)> {
        let since = *self.catch_up.pieces.awaiting_chunk.get_or_insert(self.cx.now);
        let stalled = self.cx.now.0.abs_diff(since.0) > SNAPSHOT_PATIENCE_SLOTS * self.cx.chain.slot_ms();
        let piece = self.next_chunk(coming).or_else(|| self.next_bodies(snapshot, coming));
        let by_bodies = stalled && (piece.is_none() || self.cx.random_below(2) == 0);
        let bodies = if by_bodies { self.on_the_way_by_bodies(coming, excluded) } else { None };
        bodies.or_else(|| piece.and_then(|piece| Some((self.supplier(excluded)?, piece))))
    }

    /// The first chunk that is neither here nor `coming`.
    fn next_chunk(&self, coming: &[Request]) -> Option<Piece> {
        let Download { header, chunks, .. } =
            self.catch_up.pieces.download.as_ref().filter(|it| !it.restoring)?;
        let missing = (0..Chunk::count(&header.state)).filter(|index| !chunks.contains_key(index));
        let mut requests = missing.map(|index| Request::Chunk { height: header.height, index });
        let request = requests.find(|request| !coming.contains(request))?;
        Some(Piece { request, bytes: Chunk::most_bytes(&header.state) })
    }

    /// The first bodies after `base` that are neither here nor `coming`.
    fn next_bodies(&self, base: Height, coming: &[Request]) -> Option<Piece> {
        let limits = &self.cx.limits;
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
            if !block.is_whole() && !self.is_arriving(block) && !is_coming(checkpoint) {
                bytes += block.header.body_bytes();
                blocks.push(*checkpoint);
            }
        }
        (!blocks.is_empty()).then_some(Piece { request: Request::Bodies(blocks), bytes })
    }

    pub(crate) fn on_chunk(&mut self, from: ValidatorId, height: Height, chunk: &Chunk) {
        let download =
            self.catch_up.pieces.download.as_ref().filter(|download| download.header.height == height);
        let Some(header) = download.map(|download| Arc::clone(&download.header)) else { return };
        let asked = Request::Chunk { height, index: chunk.index };
        if self.catch_up.asking.answered(from, self.cx.now, |request| *request == asked).is_some() {
            self.cx.work(Task::CheckChunk { from, header, chunk: chunk.clone() });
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
        if download.chunks.insert(chunk.index, chunk).is_none() {
            self.catch_up.pieces.awaiting_chunk = None;
        }
        if download.chunks.len() == Chunk::count(&header.state) as usize {
            download.restoring = true;
            let chunks = std::mem::take(&mut download.chunks).into_values().collect();
            self.cx.work(Task::Restore { header, chunks });
        }
        Ok(())
    }

    pub(crate) fn on_restored(&mut self, header: Arc<Header>, state: Option<State>) {
        self.catch_up.eager = true;
        // The download is abandoned if the bodies turn up meanwhile.
        let wanted = self.catch_up.pieces.download.take_if(|download| download.header == header).is_some();
        if let Some(state) = state.filter(|_| wanted) {
            self.blocks.skip_to(&self.cx, header, state);
        }
    }
}
