//! Which headers are missing, and checking those that come.
//!
//! Headers are asked for by round, since at most one block of a round is justified. Each comes with the
//! certificate that justified it, so they can come in any order and from anyone. The chain links them up.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Beat, Certificate, Header, Round, Time, ValidatorId, Vote};

use super::CatchUp;
use super::asking::{FEW_WANTS, Want};
use super::snapshot::is_older;
use crate::chain::{Blocks, Class, Place};
use crate::context::Context;
use crate::interface::Step;
use crate::message::{JustifiedBlock, MAX_PIECES, Piece, Source};
use crate::notice::Notice;
use crate::proof::is_between_proofs;
use crate::work::{CheckedSegment, Segment, Task};

/// They are small, and all else waits for the last of them, so the last few stripes are asked of several peers at once.
const COPIES: usize = 3;
const CHECKS_AT_ONCE: usize = 4;
/// A validator that presumes a block votes, so each proposal waits for the batch that has the urgent worker.
const HEADERS_BESIDE_VOTES: usize = 2;
/// A finalize certificate without its signers.
const FINALIZE_BYTES: u64 = 135;
/// Only this many of the hole's newest stripes are asked for: half of what a follower's link takes. A skipped
/// round is asked for until the hole closes past it, so older stripes would crowd out the one that all wait for.
const BACKFILL_REQUESTS: usize = 8;
/// A node that lacks fewer rounds than this asks for small bodies together with their headers, unless
/// it would pass over them by a snapshot.
pub(super) const NEAR_ROUNDS: u32 = 76;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Check {
    from: ValidatorId,
    /// It has the worker that is kept for urgent jobs. A node that is far behind has no other use for that, and the peer
    /// that answered first may have sent nearly all that waits.
    is_urgent: bool,
}

#[derive(Default)]
pub(super) struct Headers {
    /// Blocks that wait for a worker. One for each round: if it is false, it is asked for again.
    waiting: BTreeMap<Round, (ValidatorId, JustifiedBlock)>,
    /// A worker checks one peer's blocks together, so that a forger wastes only its own.
    /// Each is known by the rounds of its parent and of itself.
    checking: BTreeMap<Check, Vec<(Round, Round)>>,
    /// The last block that is known to be final, and its time, from as soon as its header came.
    last_final: Option<(Round, Time)>,
    /// Blocks whose finalize certificates wait until no header does, and the node is no longer far behind.
    postponed: BTreeMap<Round, (ValidatorId, JustifiedBlock)>,
    /// The round of the snapshot that is aimed at.
    pub passed_until: Round,
    /// Where the hole before a trusted checkpoint ended as this beat began.
    backfilling: Option<(Beat, Round)>,
}

impl Headers {
    /// For each certified block that is missing, the rounds between it and the one below it that is here.
    pub fn wants(&self, cx: &Context, blocks: &Blocks, with_bodies: bool) -> Vec<Want> {
        let (anchored, best) = (blocks.anchor().checkpoint.round, blocks.certificates().best());
        let highest = best.justified.iter().chain(&best.finalized).map(|best| best.vote.target());
        let parents = blocks
            .of(Class::Open)
            .filter(|block| block.place == Place::Loose)
            .chain(blocks.presumed())
            .map(|block| block.header.parent);
        let missing =
            highest.chain(parents).filter(|block| block.round > anchored && blocks.get(block).is_none());
        let missing: BTreeSet<_> = missing.map(|block| block.round).collect();
        if missing.is_empty() || blocks.queued_writes() > cx.limits.queued_writes {
            return Vec::new();
        }
        let between = |&round: &Round| {
            let below = blocks.before(round).rfind(|block| blocks.is_certified(block));
            below.map_or(anchored, |block| block.header.round.max(anchored)).0 + 1
                ..=round.min(reach(cx, blocks, round)).0
        };
        let finalized = blocks.certificates().finalized_round();
        let passes_over = finalized > blocks.root().checkpoint.round + cx.limits.snapshot_gap_blocks;
        let sparse_before = if passes_over { finalized } else { Round(0) };
        self.want(
            cx,
            missing.iter().flat_map(between).collect(),
            with_bodies || is_near(cx, blocks),
            sparse_before,
        )
    }

    /// One window of the hole in each long beat, which leaves the processors to the present.
    pub fn wants_earlier(&mut self, cx: &Context, blocks: &Blocks) -> Vec<Want> {
        let beat = cx.chain.beat_at(cx.now);
        let beat = beat - beat.0 % cx.chain.long_beat();
        self.backfilling =
            self.backfilling.filter(|(began, _)| *began == beat).or(blocks.hole().map(|end| (beat, end)));
        let Some((_, end)) = self.backfilling.filter(|_| blocks.queued_writes() <= cx.limits.queued_writes)
        else {
            return Vec::new();
        };
        let rounds = (end - cx.limits.window_blocks).0.max(1)..=end.0;
        let wants = self.want(
            cx,
            rounds.filter(|&round| blocks.lacks_earlier(cx, Round(round))).collect(),
            false,
            Round(u32::MAX),
        );
        wants.into_iter().rev().take(BACKFILL_REQUESTS).collect()
    }

    fn want(
        &self,
        cx: &Context,
        mut rounds: BTreeSet<u32>,
        with_bodies: bool,
        sparse_before: Round,
    ) -> Vec<Want> {
        // A block that waits for its check says which rounds before it were skipped. If it lies, they are asked for then.
        let waiting = self.waiting.values().map(|(_, block)| (block.header.parent.round, block.header.round));
        for (parent, round) in waiting.chain(self.checking.values().flatten().copied()) {
            let first = (parent + 1).clamp(round - MAX_PIECES as u32, round);
            (first.0..=round.0).for_each(|round| _ = rounds.remove(&round));
        }
        let rounds = Vec::from_iter(rounds);
        let stripe = |round| round / MAX_PIECES as u32;
        let is_sparse = |round| stripe(round) < stripe(sparse_before.0);
        let source = |round| Source::Headers { with_bodies, is_sparse: is_sparse(round) };
        let stripes = rounds.chunk_by(|&one, &next| stripe(one) == stripe(next));
        let copies = if stripes.clone().count() > FEW_WANTS { 1 } else { COPIES };
        let spared = |round| u64::from(is_sparse(round)) * (FINALIZE_BYTES + cx.chain.size() as u64 / 8);
        let each = |round| if with_bodies { Piece::BYTES } else { bare_block_bytes(cx) - spared(round) };
        let want = |rounds: &[u32]| Want {
            bytes: rounds.len() as u64 * each(rounds[0]),
            ..Want::all(source(rounds[0]), stripe(rounds[0]), rounds.to_vec(), copies)
        };
        stripes.map(want).collect()
    }

    /// Takes the finalize certificates off those of the waiting blocks that turn out not to need them.
    pub fn skip_finalized(&mut self, is_skipped: impl Fn(&Header) -> bool) {
        self.postponed.retain(|_, (_, block)| !is_skipped(&block.header));
        for (_, block) in self.waiting.values_mut().filter(|(_, block)| is_skipped(&block.header)) {
            block.finalized = None;
        }
    }

    pub fn is_unchecked(&self, round: Round) -> bool {
        self.waiting.contains_key(&round) || self.checking.values().flatten().any(|it| it.1 == round)
    }

    /// Queues what is new in a block. `is_skipped` says that its finalize certificate is not worth checking.
    pub fn on_block(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        block: &JustifiedBlock,
        is_skipped: bool,
    ) -> Step {
        let JustifiedBlock { header, justified, finalized, body } = block;
        let (link, certificates) = (header.link(), blocks.certificates());
        let finalize = Vote::Finalize { target: link.target() };
        if justified.vote != link || finalized.as_ref().is_some_and(|it| it.vote != finalize) {
            cx.distrust(from);
            return Ok(());
        }
        let is_last = certificates.best().finalized.as_ref().is_some_and(|it| it.vote == finalize);
        if is_last {
            self.last_final = Some((header.round, cx.chain.date_of(header).time));
        }
        // The first block after a long stall is in reach, however late its own round. The last final one may be presumed.
        let is_in_reach =
            header.parent.round <= reach(cx, blocks, header.round) || (is_last && cx.peers.me().is_some());
        if !is_in_reach || self.is_unchecked(header.round) {
            return Ok(());
        }
        let held = blocks.get(&link.target());
        if !needs_certificates(cx, blocks, header) {
            if !is_skipped && body.is_none() && fills_old_gap(blocks, block)? {
                self.waiting.insert(header.round, (from, block.clone()));
            } else if body.is_some() && held.is_some_and(|held| !held.is_whole()) {
                self.waiting
                    .insert(header.round, (from, JustifiedBlock { finalized: None, ..block.clone() }));
            }
            return self.check_next(cx, blocks);
        }
        let lacks_header = (held.is_none() && header.round > blocks.anchor().checkpoint.round)
            || blocks.lacks_earlier(cx, header.round);
        let lacks_body = lacks_header || held.is_some_and(|held| !held.is_whole());
        let body = body.clone().filter(|_| lacks_body);
        let finalized = if is_skipped || certificates.knows(&finalize)? { None } else { finalized.clone() };
        if lacks_header || body.is_some() || finalized.is_some() || !certificates.knows(&link)? {
            let news =
                JustifiedBlock { header: header.clone(), justified: justified.clone(), finalized, body };
            self.waiting.insert(header.round, (from, news));
        }
        self.check_next(cx, blocks)
    }

    /// The newest go first, since they name the snapshot, which can then be fetched while the rest are checked.
    /// Nothing waits for those before the anchor, so they go last.
    fn check_next(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        let recent = blocks.certificates().finalized_round() - cx.limits.snapshot_gap_blocks;
        let old = recent.min(blocks.anchor().checkpoint.round);
        let awaited_at = self.awaited_at(cx, blocks);
        if awaited_at.is_none() && !is_far(cx, blocks) && self.waiting.is_empty() && self.checking.is_empty()
        {
            self.waiting = std::mem::take(&mut self.postponed);
        }
        while self.checking.len() < CHECKS_AT_ONCE {
            let in_turn = || {
                let needed = self.waiting.range(recent..).rev().chain(self.waiting.range(old..recent));
                needed.chain(self.waiting.range(..old).rev())
            };
            let is_urgent = self.checking.keys().all(|it| !it.is_urgent) && is_far(cx, blocks);
            let mut checks = in_turn().map(|(_, &(from, _))| Check { from, is_urgent });
            let Some(check @ Check { from, .. }) = checks.find(|it| !self.checking.contains_key(it)) else {
                break;
            };
            let mut headers = in_turn().filter(|(_, it)| it.0 == from).map(|(_, it)| &it.1.header).peekable();
            let epoch = headers.peek().map(|header| header.epoch());
            let most =
                if is_urgent && blocks.presumed().is_some() { HEADERS_BESIDE_VOTES } else { MAX_PIECES };
            let rounds =
                Vec::from_iter(headers.filter(|it| Some(it.epoch()) == epoch).map(|it| it.round).take(most));
            let mut batch: Vec<_> = rounds
                .iter()
                .filter_map(|round| self.waiting.remove(round))
                .map(|(_, block)| block)
                .collect();
            if let Some(last) = awaited_at.filter(|_| self.postponed.len() < cx.limits.segment_headers) {
                batch.iter_mut().for_each(|block| self.postpone(from, block, last));
            }
            self.checking
                .insert(check, batch.iter().map(|it| (it.header.parent.round, it.header.round)).collect());
            let segment = news_in(cx, blocks, batch)?;
            cx.work(Task::CheckSegment { from, segment, is_urgent });
        }
        Ok(())
    }

    /// The last final round, if the chain stands still there while this validator lacks many headers. It may be needed.
    fn awaited_at(&self, cx: &Context, blocks: &Blocks) -> Option<Round> {
        let (last, time) = self.last_final.filter(|it| it.0 == blocks.certificates().finalized_round())?;
        let is_within = blocks.frontier() + NEAR_ROUNDS <= last && last <= reach(cx, blocks, last);
        (cx.peers.me().is_some() && is_within && is_older(cx, time, 1)).then_some(last)
    }

    /// To vote it needs only the last finalize certificate (S4). Blocks that it will report keep one nearby.
    fn postpone(&mut self, from: ValidatorId, block: &mut JustifiedBlock, last: Round) {
        let round = block.header.round;
        if block.finalized.is_some()
            && round < last
            && (round < self.passed_until || is_between_proofs(&block.header))
        {
            self.postponed.insert(round, (from, JustifiedBlock { body: None, ..block.clone() }));
            block.finalized = None;
        }
    }
}

impl CatchUp {
    pub fn on_checked(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        is_urgent: bool,
        segment: Option<CheckedSegment>,
    ) {
        self.headers.checking.remove(&Check { from, is_urgent });
        let Some(CheckedSegment { closed_epoch, certificates, fetched }) = segment else {
            self.headers.waiting.retain(|_, (sender, _)| *sender != from);
            self.headers.postponed.retain(|_, (sender, _)| *sender != from);
            return cx.distrust(from);
        };
        for certificate in certificates {
            cx.notify(match closed_epoch {
                Some(epoch) => Notice::VerifiedOld { epoch, certificate },
                None => Notice::Verified(certificate),
            });
        }
        cx.notify(Notice::Fetched { from, fetched });
    }

    /// Call it once the chain has taken in what was checked, since the next blocks may repeat some of that.
    pub fn check_next(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        self.headers.check_next(cx, blocks)
    }
}

/// Of an epoch that has closed only bodies and some finalize certificates are of use, unless this node started from a checkpoint after it.
fn needs_certificates(cx: &Context, blocks: &Blocks, header: &Header) -> bool {
    header.epoch() == cx.chain.epoch().number
        || (blocks.lacks_earlier(cx, header.round)
            && header.epoch() == cx.chain.of_round(header.round).epoch().number)
}

/// Whether a block of a closed epoch is final here, and comes with a finalize certificate that the store lacks.
fn fills_old_gap(blocks: &Blocks, block: &JustifiedBlock) -> Result<bool, tessel_store::StoreError> {
    let (store, height) = (blocks.store(), block.header.height);
    Ok(block.finalized.is_some()
        && store.final_header(height)?.as_ref() == Some(&block.header)
        && store.next_finalized(height..=height)?.is_none())
}

/// The batch is of one epoch. Leaves out each certificate that is known, or that a child in the batch carries.
fn news_in(
    cx: &Context,
    blocks: &Blocks,
    batch: Vec<JustifiedBlock>,
) -> Result<Segment, tessel_store::StoreError> {
    let checked = batch.iter().filter(|it| needs_certificates(cx, blocks, &it.header));
    let carried = checked.filter_map(|block| block.header.parent_certificate.as_ref());
    let (carried, mut segment): (Vec<_>, _) = (carried.map(|it| it.vote).collect(), Segment::default());
    for JustifiedBlock { header, justified, finalized, body } in batch {
        let Certificate { vote, .. } = justified;
        let closed_epoch = Some(header.epoch()).filter(|&epoch| epoch < cx.chain.epoch().number);
        if !needs_certificates(cx, blocks, &header) {
            if let Some(finalized) = finalized.filter(|_| closed_epoch.is_some()) {
                segment.closed_epoch = closed_epoch;
                segment.certificates.push(finalized);
            }
            segment.bodies.extend(body.map(|body| (vote.target(), body)));
            continue;
        }
        segment.closed_epoch = closed_epoch;
        let is_news = !carried.contains(&vote) && !blocks.certificates().knows(&vote)?;
        segment.certificates.extend(is_news.then_some(justified).into_iter().chain(finalized));
        segment.bodies.extend(body.map(|body| (vote.target(), body)));
        let parents =
            header.parent_certificate.as_ref().and_then(|copy| blocks.certificates().get(&copy.vote));
        segment.verified.extend(parents.cloned());
        segment.headers.push(header);
    }
    Ok(segment)
}

/// About how long a piece with a header and no body is. Each of its three certificates has a bit for each validator.
pub(super) fn bare_block_bytes(cx: &Context) -> u64 {
    950 + 3 * cx.chain.size() as u64 / 8
}

/// No header up to `round` is fetched whose parent is beyond this, which bounds those that wait to be linked.
pub(super) fn reach(cx: &Context, blocks: &Blocks, round: Round) -> Round {
    blocks.frontier_below(round) + cx.limits.segment_headers as u32
}

/// Whether so little is missing that bodies may come with their headers, which saves a round trip.
pub(super) fn is_near(cx: &Context, blocks: &Blocks) -> bool {
    !is_far(cx, blocks) && blocks.backlog_bytes() < cx.limits.prefetch_bytes
}

fn is_far(cx: &Context, blocks: &Blocks) -> bool {
    let near = cx.limits.snapshot_gap_blocks.clamp(MAX_PIECES as u32, NEAR_ROUNDS);
    blocks.presumed().is_some() || blocks.certificates().justified_round() >= blocks.head().round + near
}
