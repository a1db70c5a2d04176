//! Fetching bodies and a snapshot, from many peers at once and each piece at first from one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_ledger::{Chunk, State};
use tessel_protocol::{Checkpoint, Header, Height, Time, ValidatorId};

use super::{CatchUp, Holdings};
use crate::chain::{Blocks, Place};
use crate::context::Context;
use crate::message::Request;
use crate::notice::Notice;
use crate::work::Task;

/// When no chunk has come for this long, bodies are fetched from the root as well. Nobody may have the snapshot.
const SNAPSHOT_PATIENCE_SLOTS: u32 = 2;
const MOST_PIECES_UNDER_WAY: usize = 32;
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

/// A snapshot on its way.
struct Download {
    header: Arc<Header>,
    chunks: BTreeMap<u32, Chunk>,
    is_restoring: bool,
}

struct Piece {
    request: Request,
    /// About how large the answer will be.
    bytes: u64,
}

/// What need not be asked for, and who should not be asked.
struct UnderWay {
    coming: Vec<Request>,
    excluded: BTreeSet<ValidatorId>,
}

impl Pieces {
    /// Begins, keeps or abandons the download.
    pub fn aim_at_snapshot(&mut self, blocks: &Blocks, height: Option<Height>) {
        if self.download.as_ref().map(|download| download.header.height) != height {
            let header =
                height.and_then(|height| blocks.final_at(height)).map(|block| Arc::clone(&block.header));
            self.download =
                header.map(|header| Download { header, chunks: BTreeMap::new(), is_restoring: false });
        }
        self.awaiting_chunk.take_if(|_| height.is_none());
    }

    fn is_stalled(&self, cx: &Context) -> bool {
        let patience = SNAPSHOT_PATIENCE_SLOTS * cx.chain.slot_duration();
        self.awaiting_chunk.is_some_and(|since| cx.now.distance_to(since) > patience)
    }

    /// The first chunk that is neither here nor `coming`.
    fn next_chunk(&self, coming: &[Request]) -> Option<Piece> {
        let Download { header, chunks, .. } = self.download.as_ref().filter(|it| !it.is_restoring)?;
        let missing = (0..Chunk::count(&header.state)).filter(|index| !chunks.contains_key(index));
        let mut requests = missing.map(|index| Request::Chunk { height: header.height, index });
        let request = requests.find(|request| !coming.contains(request))?;
        Some(Piece { request, bytes: Chunk::most_bytes(&header.state) })
    }
}

impl CatchUp {
    /// Whether a chain of this height is too far to reach by blocks. For an archive none is.
    pub(super) fn would_skip_to(&self, cx: &Context, blocks: &Blocks, height: Height) -> bool {
        !self.policy.is_archive && height > blocks.root().height() + cx.limits.snapshot_gap_blocks
    }

    /// The height of the snapshot to go on from, if that is better than going on from the root.
    pub fn snapshot_wanted(&self, cx: &Context, blocks: &Blocks) -> Option<Height> {
        let (root, anchor) = (blocks.root().height(), blocks.anchor().height());
        let is_wanted = self.would_skip_to(cx, blocks, anchor) || self.gives_up_on_next_body(cx, blocks);
        // Peers keep two, so one that was begun can be finished after the next appears. But they may
        // have passed over this one, and a chain that waits for this node brings no other.
        let begun = self.pieces.download.as_ref().map(|download| download.header.height);
        let height = begun
            .filter(|_| !self.pieces.is_stalled(cx))
            .filter(|&height| anchor < height + 2 * cx.limits.snapshot_interval_blocks);
        Some(height.unwrap_or(cx.limits.snapshot_before(anchor)))
            .filter(|&height| is_wanted && height > root && !holds_all_up_to(blocks, height))
    }

    /// Asks for the next pieces. Returns when to go on, if that is soon.
    pub(super) fn fetch_pieces(
        &mut self,
        cx: &mut Context,
        holdings: Holdings,
        snapshot: Option<Height>,
    ) -> Option<Time> {
        // While many headers are still to come, peers have long replaced the snapshot.
        let replaced = holdings.blocks.anchor().checkpoint.slot + cx.limits.snapshot_interval_blocks;
        if snapshot.is_some() && holdings.blocks.certificates().finalized_slot() > replaced {
            return None;
        }
        while !self.pieces.pause.contains(&cx.now) {
            let (mut excluded, coming): (BTreeSet<_>, Vec<_>) = self.asking.under_way(cx).into_iter().unzip();
            if coming.len() >= MOST_PIECES_UNDER_WAY {
                return None;
            }
            excluded.extend(self.asking.recent_deniers(cx));
            let under_way = UnderWay { coming, excluded };
            let (peer, Piece { request, bytes }) = match snapshot {
                None => self.next_by_bodies(cx, holdings, &under_way),
                Some(height) => self.next_by_snapshot(cx, holdings, &under_way, height),
            }?;
            let mut excluded = under_way.excluded;
            excluded.insert(peer);
            let second = self.asking.second_supplier(cx, &request, &excluded);
            [peer].into_iter().chain(second).for_each(|peer| self.asking.ask(cx, peer, request.clone()));
            self.pieces.pause = cx.now..cx.now + bytes / BYTES_PER_MS;
        }
        Some(self.pieces.pause.end)
    }

    /// The next bodies after the root, and whom to ask for them.
    fn next_by_bodies(
        &self,
        cx: &mut Context,
        holdings: Holdings,
        under_way: &UnderWay,
    ) -> Option<(ValidatorId, Piece)> {
        let piece = next_bodies(cx, holdings, holdings.blocks.root().height(), &under_way.coming)?;
        let excluded = &under_way.excluded | &self.deniers(cx, holdings.blocks);
        Some((self.asking.supplier(cx, holdings.blocks, &excluded)?, piece))
    }

    /// The next piece of a snapshot or of what follows it. Once that stalls, bodies get half the requests.
    fn next_by_snapshot(
        &mut self,
        cx: &mut Context,
        holdings: Holdings,
        under_way @ UnderWay { coming, excluded }: &UnderWay,
        snapshot: Height,
    ) -> Option<(ValidatorId, Piece)> {
        self.pieces.awaiting_chunk.get_or_insert(cx.now);
        let is_stalled = self.pieces.is_stalled(cx);
        let piece = self.pieces.next_chunk(coming).or_else(|| next_bodies(cx, holdings, snapshot, coming));
        let goes_by_bodies = is_stalled && (piece.is_none() || cx.random_below(2) == 0);
        let bodies = if goes_by_bodies { self.next_by_bodies(cx, holdings, under_way) } else { None };
        bodies.or_else(|| {
            piece.and_then(|piece| Some((self.asking.supplier(cx, holdings.blocks, excluded)?, piece)))
        })
    }

    pub fn on_chunk(&mut self, cx: &mut Context, from: ValidatorId, block: Checkpoint, chunk: &Chunk) {
        if let Some(download) =
            self.pieces.download.as_ref().filter(|download| download.header.checkpoint() == block)
            && let asked = (Request::Chunk { height: download.header.height, index: chunk.index })
            && self.asking.answered(from, cx.now, |request| *request == asked).is_some()
        {
            cx.work(Task::CheckChunk { from, header: Arc::clone(&download.header), chunk: chunk.clone() });
        }
    }

    pub fn on_checked_chunk(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        header: Arc<Header>,
        chunk: Option<Chunk>,
    ) {
        match chunk {
            Some(chunk) => self.add_chunk(cx, from, header, chunk),
            None => cx.distrust(from),
        }
        self.asking.finish(from);
    }

    fn add_chunk(&mut self, cx: &mut Context, from: ValidatorId, header: Arc<Header>, chunk: Chunk) {
        let is_current = |download: &&mut Download| download.header == header && !download.is_restoring;
        let Some(download) = self.pieces.download.as_mut().filter(is_current) else { return };
        if download.chunks.insert(chunk.index, chunk).is_none() {
            self.pieces.awaiting_chunk = None;
            self.asking.credit(from, cx.now);
        }
        if download.chunks.len() == Chunk::count(&header.state) as usize {
            download.is_restoring = true;
            let chunks = std::mem::take(&mut download.chunks).into_values().collect();
            cx.work(Task::Restore { header, chunks });
        }
    }

    pub fn on_restored(&mut self, cx: &mut Context, header: Arc<Header>, state: Option<State>) {
        self.polls.is_eager = true;
        // The download is abandoned if the bodies turn up meanwhile.
        if self.pieces.download.take_if(|download| download.header == header).is_some()
            && let Some(state) = state
        {
            cx.notify(Notice::Restored { header, state });
        }
    }
}

/// Whether every final block up to a height only waits to be executed. A snapshot would leave them unreported.
fn holds_all_up_to(blocks: &Blocks, height: Height) -> bool {
    blocks.final_at(height).is_some_and(|block| blocks.whole().contains_key(&block.checkpoint))
}

/// The first bodies after `base` that are neither here nor `coming`.
fn next_bodies(cx: &Context, holdings: Holdings, base: Height, coming: &[Request]) -> Option<Piece> {
    let limits = &cx.limits;
    let is_coming = |checkpoint| {
        coming.iter().any(|it| matches!(it, Request::Bodies(asked) if asked.contains(checkpoint)))
    };
    let unexecuted = holdings.blocks.iter().filter(|block| {
        block.place >= Place::Justified
            && block.executed().is_none()
            && (base + 1..=base + limits.window_blocks).contains(&block.header.height)
    });
    let (mut wanted, mut bytes, mut bytes_ahead) = (Vec::new(), 0, 0);
    for block in unexecuted {
        if bytes_ahead >= limits.prefetch_bytes
            || bytes >= limits.piece_bytes
            || wanted.len() == limits.segment_bodies
        {
            break;
        }
        bytes_ahead += block.header.body_bytes();
        if !block.is_whole() && !holdings.is_arriving(block) && !is_coming(&block.checkpoint) {
            bytes += block.header.body_bytes();
            wanted.push(block.checkpoint);
        }
    }
    (!wanted.is_empty()).then_some(Piece { request: Request::Bodies(wanted), bytes })
}
