//! Taking in a segment of the chain: what is new in it goes to a worker to be checked.

use tessel_protocol::{Certificate, Checkpoint, Round, ValidatorId};
use tessel_store::StoreError;

use super::CatchUp;
use super::gaps::TOLERATED_DESCENDANTS;
use crate::chain::{Blocks, Place};
use crate::context::Context;
use crate::interface::Step;
use crate::limits::Limits;
use crate::message::{ChainRequest, Request, Segment};
use crate::notice::Notice;
use crate::work::{CheckedSegment, Task};

/// Of the blocks that a snapshot will cover, one in this number keeps its own finalize certificate. This
/// node will give no receipts from them, and they are final through their descendants (S4).
const BLOCKS_PER_KEPT_CERTIFICATE: u32 = TOLERATED_DESCENDANTS;

/// The answer to a poll, until it has been checked.
pub(super) struct PollAnswer {
    from: ValidatorId,
    anchored: Round,
    segment: Segment,
}

impl CatchUp {
    pub fn on_segment(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        segment: &Segment,
    ) -> Step {
        let Some(request) = self.asking.answered(from, cx.now, |request| answers(segment, request)) else {
            return Ok(());
        };
        if !is_in_shape(segment, &cx.limits) {
            self.asking.finish(from);
            cx.distrust(from);
            return Ok(());
        }
        // One who gives a little at a time would otherwise be asked for the rest, and so set the pace.
        let is_short = matches!(&request, Request::Bodies(asked) if segment.bodies.len() < asked.len());
        if is_short || segment.pruned || segment.behind {
            self.asking.discredit(from);
        }
        match request {
            // No answer is dropped for another's sake, so a peer whose answers are slow to check and bring
            // nothing cannot keep the honest ones out. It gets one check for each poll that it was sent.
            Request::Chain(ChainRequest { anchored, bodies_after, .. }) => {
                if let Some(after) = bodies_after.filter(|_| segment.pruned) {
                    self.on_denied(cx, blocks, from, after + 1);
                }
                self.poll_answers.push_back(PollAnswer { from, anchored, segment: segment.clone() });
                if self.poll_answers.len() == 1 {
                    self.check_first_poll_answer(cx, blocks)?;
                }
            }
            Request::Bodies(asked) if segment.pruned => {
                self.asking.deny(from, cx.now);
                if let Some(first) = asked.first().and_then(|first| blocks.get(first)) {
                    self.on_denied(cx, blocks, from, first.header.height);
                }
            }
            _ => {
                let segment = self.news_in(cx, blocks, segment, blocks.anchor().checkpoint.round)?;
                cx.work(Task::CheckSegment { from, segment });
            }
        }
        Ok(())
    }

    pub fn on_checked_segment(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        segment: Option<CheckedSegment>,
    ) {
        let Some(CheckedSegment { certificates, fetched }) = segment else { return cx.distrust(from) };
        certificates.into_iter().for_each(|certificate| cx.notify(Notice::Verified(certificate)));
        cx.notify(Notice::Fetched { from, fetched });
    }

    /// Once the chain has taken in the segment of the peer `after`, goes on to the next answer to a poll.
    pub fn check_next(&mut self, cx: &mut Context, blocks: &Blocks, after: ValidatorId) -> Step {
        self.asking.finish(after);
        match self.poll_answers.pop_front_if(|answer| answer.from == after) {
            Some(_) => self.check_first_poll_answer(cx, blocks),
            None => Ok(()),
        }
    }

    fn check_first_poll_answer(&self, cx: &mut Context, blocks: &Blocks) -> Step {
        if let Some(PollAnswer { from, anchored, segment }) = self.poll_answers.front() {
            let segment = self.news_in(cx, blocks, segment, *anchored)?;
            cx.work(Task::CheckSegment { from: *from, segment });
        }
        Ok(())
    }

    /// On slow links many polls are out before the first answer is in, and all the answers are
    /// alike. Only what is new in one is worth checking.
    fn news_in(
        &self,
        cx: &Context,
        blocks: &Blocks,
        segment: &Segment,
        after: Round,
    ) -> Result<Segment, StoreError> {
        let after = after.max(shared_until(blocks, segment)?);
        let is_known = |certificate: &Certificate| blocks.certificates().get(&certificate.vote).is_some();
        let headers = segment.headers.iter().filter(|header| header.round > after).filter(|header| {
            blocks.get(&header.checkpoint()).is_none() || !header.parent_certificate.iter().all(is_known)
        });
        let certificates =
            segment.certificates.iter().filter(|it| it.vote.target().round > after && !is_known(it));
        let (skipped, mut places) =
            (self.skipped_in(cx, blocks, segment), (0..BLOCKS_PER_KEPT_CERTIFICATE).cycle());
        let certificates = certificates.filter(|it| {
            !it.vote.is_finalize() || it.vote.target().round >= skipped || places.next() == Some(0)
        });
        let mut certificates: Vec<_> = certificates.cloned().collect();
        for certificate @ Certificate { vote, .. } in &segment.certificates {
            let round = vote.target().round;
            let fills_gap = vote.is_finalize() && round <= after && self.gaps.wants(round);
            if fills_gap && !blocks.certificates().knows(vote)? {
                certificates.push(certificate.clone());
            }
        }
        let bodies = segment.bodies.iter().filter(|(checkpoint, _)| match blocks.get(checkpoint) {
            Some(block) => !block.is_whole(),
            None => checkpoint.round > blocks.anchor().checkpoint.round,
        });
        Ok(Segment {
            headers: headers.cloned().collect(),
            certificates,
            bodies: bodies.cloned().collect(),
            ..Segment::default()
        })
    }

    /// The round before which a segment's blocks will be covered by a snapshot.
    fn skipped_in(
        &self,
        cx: &Context,
        blocks: &Blocks,
        Segment { headers, certificates, .. }: &Segment,
    ) -> Round {
        let finalized =
            certificates.iter().filter(|it| it.vote.is_finalize()).map(|it| it.vote.target().round).max();
        let last = headers.iter().rfind(|header| Some(header.round) <= finalized).map(|last| last.height);
        let snapshot = last
            .filter(|&last| self.would_skip_to(cx, blocks, last))
            .map(|last| cx.limits.snapshot_before(last));
        headers.iter().find(|header| Some(header.height) == snapshot).map_or(Round(0), |header| header.round)
    }
}

/// The round up to which a segment repeats this node's final headers. One that is the same has the
/// same ancestors. If it differs, all of them are looked at, since they may prove a fork.
fn shared_until(blocks: &Blocks, segment: &Segment) -> Result<Round, StoreError> {
    let anchored = blocks.anchor().checkpoint.round;
    let Some(header) = segment.headers.iter().rfind(|header| header.round <= anchored) else {
        return Ok(Round(0));
    };
    let is_in_memory = blocks.get(&header.checkpoint()).is_some_and(|block| block.place == Place::Final);
    let is_shared = is_in_memory || blocks.store().final_header(header.height)?.as_ref() == Some(header);
    Ok(if is_shared { header.round } else { Round(0) })
}

/// Whether an honest peer could have sent this. Its headers are at most two runs, the final and the
/// unfinalized, so they cannot be padded with good certificates that are no news.
fn is_in_shape(Segment { headers, certificates, bodies, .. }: &Segment, limits: &Limits) -> bool {
    headers.len() <= 2 * limits.segment_headers
        && bodies.len() <= limits.segment_bodies
        && certificates.len() <= headers.len() + 2
        && headers.chunk_by(|parent, child| child.parent == parent.checkpoint()).count() <= 2
}

/// Whether a segment could be the answer to a request. Bodies are kept until they are executed, so
/// none are taken that were not asked for.
fn answers(Segment { headers, bodies, pruned, .. }: &Segment, request: &Request) -> bool {
    match request {
        // Only the first header of each run follows one that the asker had.
        Request::Chain(ChainRequest { anchored, bodies_after, .. }) => {
            (bodies_after.is_some() || (bodies.is_empty() && !headers.is_empty()))
                && headers.iter().filter(|header| header.parent.round <= *anchored).count() <= 2
        }
        Request::Bodies(asked) => {
            let sent: Vec<Checkpoint> = bodies.iter().map(|(block, _)| *block).collect();
            headers.is_empty() && asked.starts_with(&sent) && sent.is_empty() == *pruned
        }
        _ => false,
    }
}
