//! Answering those who are behind, from the store alone.

use std::sync::Arc;

use tessel_protocol::{Certificate, Chain, Checkpoint, Header, Height, Slot, Time, Vote};
use tessel_store::{Store, StoreError};

use crate::{Best, ChainRequest, Message, Request, Segment, Standing};

/// A segment ends at the first header after so many that has its own finalize certificate.
const HEADERS: usize = 128;
/// It never has more than this, which with its bodies still fits one message.
pub(crate) const MOST_HEADERS: usize = 1_024;
const BODY_BYTES: u64 = 3_000_000;
/// How far down from the highest certificate to look for a block that is held.
const NEWEST: usize = 16;

/// Answers a request, unless there is nothing to say. Changes nothing.
pub fn serve(store: &Store, chain: &Chain, request: &Request) -> Result<Option<Message>, StoreError> {
    Ok(match *request {
        Request::Chain(ref request) => segment(store, request)?.map(Message::Segment),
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

fn segment(store: &Store, request: &ChainRequest) -> Result<Option<Segment>, StoreError> {
    let mut segment = Segment::default();
    let tip = store.anchored()?;
    let (tip_slot, tip_height) = tip.map_or((Slot(0), Height(0)), |tip| (tip.slot, tip.height));
    let mut next = store.first_final_after(request.anchored)?;
    while let Some(header) = next.take().filter(|header| header.height <= tip_height) {
        let finalized = store.certificate_for(finalize(&header))?;
        let enough = if finalized.is_some() { HEADERS } else { MOST_HEADERS };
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
    branch.truncate(MOST_HEADERS - segment.headers.len());
    segment.certificates.extend(justification(store, branch.last())?);
    if let Some(after) = request.bodies_after {
        add_bodies(store, request, after + 1..=last_height, &branch, &mut segment)?;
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
fn add_bodies(
    store: &Store,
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
    let mut bytes = 0;
    for header in finals.chain(branch.iter().map(|header| Ok(Some(header.clone())))).take(HEADERS) {
        let Some(header) = header? else { break };
        let checkpoint = header.checkpoint();
        bytes += header.body_bytes();
        let body = if bytes <= BODY_BYTES { store.body(&checkpoint)? } else { None };
        let Some(body) = body else { break };
        segment.bodies.push((checkpoint, body));
    }
    Ok(())
}

fn finalize(header: &Header) -> Vote {
    Vote::Finalize { target: header.checkpoint() }
}

fn justification(store: &Store, header: Option<&Header>) -> Result<Option<Certificate>, StoreError> {
    header.map_or(Ok(None), |header| store.certificate_for(header.link()))
}
