//! Answering those who are behind, from the store alone.

use std::sync::Arc;

use tessel_protocol::{Body, Certificate, Chain, Checkpoint, Header, Height, Slot, Time, ValidatorId, Vote};
use tessel_store::{Store, StoreError};

use crate::job::Task;
use crate::{Best, ChainRequest, Limits, Message, Recipients, Replica, Request, Segment, Standing};

const BODY_BYTES: u64 = 3_000_000;
const SERVED_AT_ONCE: usize = 4;
/// Room that polls cannot take. A poll is soon repeated elsewhere, but a lost piece costs a long wait.
const KEPT_FOR_PIECES: usize = 2;
/// A poll and a piece.
const SERVED_TO_ONE: usize = 2;
/// How far down from the highest certificate to look for a block that is held.
const NEWEST: usize = 16;

impl Replica {
    /// Has a worker answer, for a few peers at a time. The others ask elsewhere.
    pub(crate) fn serve_later(&mut self, to: ValidatorId, request: &Request) {
        let is_piece = matches!(request, Request::Bodies(_) | Request::Chunk { .. });
        let has_room = self.serving.len() < SERVED_AT_ONCE + if is_piece { KEPT_FOR_PIECES } else { 0 }
            && self.serving.iter().filter(|&&peer| peer == to).count() < SERVED_TO_ONE;
        if has_room && !matches!(request, Request::Chain(request) if self.is_level_with(request)) {
            self.serving.push(to);
            self.work(Task::Serve {
                to,
                store: self.store.clone(),
                limits: self.settings.limits,
                request: request.clone(),
            });
        }
    }

    /// Whether the store has nothing for this peer, as far as can be told without reading it.
    fn is_level_with(&self, request: &ChainRequest) -> bool {
        let head = self.blocks.head();
        let holds_head = request.held.contains(&head);
        // A block that this node voted for and gave up on is gone from memory, but not from the store.
        let may_have = |block: Checkpoint| self.blocks.kept.contains(&block) || block.slot + 2 < self.slot();
        request.anchored >= self.blocks.anchor.checkpoint.slot
            && request.bodies_after.is_none_or(|after| after >= self.reported.height() || holds_head)
            && (head.slot <= request.anchored || holds_head)
            && !request.toward.is_some_and(may_have)
    }

    pub(crate) fn on_served(&mut self, to: ValidatorId, answer: Option<Message>) {
        if let Some(position) = self.serving.iter().position(|&peer| peer == to) {
            self.serving.remove(position);
        }
        if let Some(answer) = answer {
            self.send(Recipients::One(to), answer);
        }
    }
}

/// Answers a request, unless there is nothing to say. Changes nothing.
pub fn serve(
    store: &Store,
    chain: &Chain,
    limits: &Limits,
    request: &Request,
) -> Result<Option<Message>, StoreError> {
    Ok(match *request {
        Request::Chain(ref request) if request.held.len() > limits.listed_blocks => None,
        Request::Bodies(ref blocks) => bodies(store, limits, blocks)?.map(Message::Segment),
        Request::Chain(ref request) => segment(store, limits, request)?.map(Message::Segment),
        Request::Chunk { height, index } => {
            store.snapshot_chunk(height, index)?.map(|chunk| Message::Chunk { height, chunk })
        }
        Request::Offence { charge } => {
            let charges = store.evidence()?.map(|evidence| evidence.charges).unwrap_or_default();
            charges.into_iter().nth(charge.into()).map(|charge| Message::Offence(charge.offence))
        }
        Request::Fork => store.evidence()?.and_then(|found| found.fork(chain).cloned()).map(Message::Offence),
        // A validator is answered from memory. This is for followers, which need no clock from it.
        Request::Standing { nonce, asked } => {
            let finalized = store.anchored()?.map(|tip| store.certificate_for(finalize(&tip))).transpose()?;
            let best = Arc::new(Best { justified: None, finalized: finalized.flatten() });
            let evidence = store.evidence()?;
            let halted = evidence.as_ref().is_some_and(|evidence| evidence.proves_fork(chain));
            let found = evidence.map(|evidence| evidence.charges).unwrap_or_default();
            let (charges, culprits) =
                (found.len() as u16, found.iter().map(|c| c.culprits.len() as u16).sum());
            let standing = Standing { nonce, asked, clock: Time(0), best, charges, culprits, halted };
            Some(Message::Standing(standing))
        }
        Request::Proposal { .. } | Request::Shards { .. } => None,
    })
}

fn segment(store: &Store, limits: &Limits, request: &ChainRequest) -> Result<Option<Segment>, StoreError> {
    let mut segment = Segment::default();
    let tip = store.anchored()?;
    let (tip_slot, tip_height) = tip.map_or((Slot(0), Height(0)), |tip| (tip.slot, tip.height));
    segment.behind =
        tip_height > store.applied()?.map_or(Height(0), |applied| applied.height) + limits.near_blocks;
    let mut next = store.first_final_after(request.anchored)?;
    while let Some(header) = next.take().filter(|header| header.height <= tip_height) {
        let finalized = store.certificate_for(finalize(&header))?;
        let enough = if finalized.is_some() { limits.segment_headers } else { 2 * limits.segment_headers };
        if segment.headers.len() + 1 < enough {
            next = store.final_header(header.height + 1)?;
        }
        segment.certificates.extend(finalized);
        segment.headers.push(header);
    }
    let reached_tip = segment.headers.last().is_none_or(|last| last.height == tip_height);
    let last_height = segment.headers.last().map_or(tip_height, |last| last.height);
    segment.certificates.extend(justification(store, segment.headers.last())?);

    let mut branch = if reached_tip { unfinalized(store, request, tip_slot)? } else { Vec::new() };
    branch.truncate(2 * limits.segment_headers - segment.headers.len());
    segment.certificates.extend(justification(store, branch.last())?);
    if let Some(after) = request.bodies_after {
        add_bodies(store, limits, request, after + 1..=last_height, &branch, &mut segment)?;
    }
    segment.headers.extend(branch);
    let says_nothing = segment.headers.is_empty() && segment.bodies.is_empty() && !segment.pruned;
    Ok((!says_nothing).then_some(segment))
}

/// The justified headers after the final tip that the asker lacks, oldest first.
fn unfinalized(store: &Store, request: &ChainRequest, tip: Slot) -> Result<Vec<Header>, StoreError> {
    let newest = store.certificates_before(u64::MAX, NEWEST)?;
    let lacked = |checkpoint: &Checkpoint| checkpoint.slot > tip.max(request.anchored);
    let mut next = None;
    for target in request.toward.into_iter().chain(newest.iter().map(|newest| newest.vote.target())) {
        next = if lacked(&target) { store.header(&target.hash)? } else { None };
        if justification(store, next.as_ref())?.is_some() {
            break;
        }
        next = None;
    }
    let mut branch = Vec::new();
    while let Some(header) = next.filter(|header| !request.held.contains(&header.checkpoint())) {
        next = if lacked(&header.parent) { store.header(&header.parent.hash)? } else { None };
        branch.push(header);
    }
    branch.reverse();
    Ok(branch)
}

/// Adds the bodies of the final blocks at `heights` and then of `branch`, as far as they fit.
/// A peer that is far behind gets them only if all fit: it polls many, and would get the same few from each.
fn add_bodies(
    store: &Store,
    limits: &Limits,
    request: &ChainRequest,
    heights: std::ops::RangeInclusive<Height>,
    branch: &[Header],
    segment: &mut Segment,
) -> Result<(), StoreError> {
    let mut first = *heights.start();
    for held in &request.held {
        if let Some(header) = store.header(&held.hash)?
            && store.final_header(header.height)?.as_ref() == Some(&header)
        {
            first = first.max(header.height + 1);
        }
    }
    if first < store.history_start()? {
        segment.pruned = true;
        return Ok(());
    }
    let finals = (first.0..=heights.end().0).map(|height| store.final_header(Height(height)));
    let headers = finals.chain(branch.iter().map(|header| Ok(Some(header.clone()))));
    let fitting = fitting(limits, headers)?;
    let lacked = (heights.end().0 + 1).saturating_sub(first.0);
    if lacked <= limits.near_blocks || lacked as usize <= fitting.len() {
        segment.bodies = read_bodies(store, fitting)?;
    }
    Ok(())
}

/// Answers [`Request::Bodies`].
fn bodies(store: &Store, limits: &Limits, blocks: &[Checkpoint]) -> Result<Option<Segment>, StoreError> {
    let Some(first) = blocks.first().map(|first| store.header(&first.hash)).transpose()?.flatten() else {
        return Ok(None);
    };
    let bodies = read_bodies(store, fitting(limits, blocks.iter().map(|block| store.header(&block.hash)))?)?;
    let pruned = bodies.is_empty() && first.height < store.history_start()?;
    Ok((pruned || !bodies.is_empty()).then(|| Segment { bodies, pruned, ..Segment::default() }))
}

/// The first of these blocks whose bodies fit one segment.
fn fitting(
    limits: &Limits,
    headers: impl Iterator<Item = Result<Option<Header>, StoreError>>,
) -> Result<Vec<Checkpoint>, StoreError> {
    let (mut blocks, mut bytes) = (Vec::new(), 0);
    for header in headers.take(limits.segment_bodies) {
        let Some(header) = header?.filter(|header| bytes + header.body_bytes() <= BODY_BYTES) else { break };
        bytes += header.body_bytes();
        blocks.push(header.checkpoint());
    }
    Ok(blocks)
}

/// The bodies of these blocks, up to the first that is missing.
fn read_bodies(store: &Store, blocks: Vec<Checkpoint>) -> Result<Vec<(Checkpoint, Body)>, StoreError> {
    let read = |block| store.body(&block).map(|body| Some((block, body?))).transpose();
    blocks.into_iter().map_while(read).collect()
}

fn finalize(header: &Header) -> Vote {
    Vote::Finalize { target: header.checkpoint() }
}

fn justification(store: &Store, header: Option<&Header>) -> Result<Option<Certificate>, StoreError> {
    header.map_or(Ok(None), |header| store.certificate_for(header.link()))
}
