//! Taking in a stretch of the chain: what is new in it is checked by a worker, and then kept.

use tessel_protocol::{Certificate, Checkpoint, Slot, ValidatorId};
use tessel_store::StoreError;

use crate::chain::Place;
use crate::interface::Step;
use crate::work::{CheckedSegment, Task};
use crate::{ChainRequest, Limits, Replica, Request, Segment};

/// Of the blocks that a snapshot will cover, one in so many keeps its own finalize certificate. This
/// node will give no receipts from them, and they are final through their descendants (S4).
const THINNED: u32 = 16;

/// The answer to a poll, until it has been checked.
pub(super) struct PollAnswer {
    from: ValidatorId,
    anchored: Slot,
    segment: Segment,
}

impl Replica {
    pub(crate) fn on_segment(&mut self, from: ValidatorId, segment: &Segment) -> Step {
        let Some(request) =
            self.catch_up.asking.answered(from, self.cx.now, |request| answers(segment, request))
        else {
            return Ok(());
        };
        if !is_in_shape(segment, &self.cx.limits) {
            self.catch_up.asking.finish(from);
            return self.distrust(from);
        }
        if segment.pruned || segment.behind {
            self.catch_up.asking.forget_helper(from);
        }
        match request {
            Request::Chain(request) => self.on_poll_answer(from, &request, segment),
            Request::Bodies(blocks) => self.on_bodies(from, &blocks, segment),
            _ => Ok(()),
        }
    }

    /// No answer is dropped for another's sake, so a peer whose answers are slow to check and bring
    /// nothing cannot keep the honest ones out. It gets one check for each poll that it was sent.
    fn on_poll_answer(&mut self, from: ValidatorId, request: &ChainRequest, segment: &Segment) -> Step {
        if let Some(after) = request.bodies_after.filter(|_| segment.pruned) {
            self.on_denied(from, after + 1);
        }
        let answer = PollAnswer { from, anchored: request.anchored, segment: segment.clone() };
        self.catch_up.poll_answers.push_back(answer);
        if self.catch_up.poll_answers.len() == 1 { self.check_next_poll_answer() } else { Ok(()) }
    }

    fn check_next_poll_answer(&mut self) -> Step {
        if let Some(PollAnswer { from, anchored, segment }) = self.catch_up.poll_answers.front() {
            self.cx.work(Task::CheckSegment { from: *from, segment: self.news_in(segment, *anchored)? });
        }
        Ok(())
    }

    fn on_bodies(&mut self, from: ValidatorId, asked: &[Checkpoint], segment: &Segment) -> Step {
        // One who gives a little at a time would otherwise be asked for the rest, and so set the pace.
        if segment.bodies.len() < asked.len() {
            self.catch_up.asking.forget_helper(from);
        }
        if segment.pruned {
            self.catch_up.asking.deny(from, self.cx.now);
            if let Some(first) = asked.first().and_then(|first| self.blocks.tree.get(first)) {
                self.on_denied(from, first.header.height);
            }
        } else {
            let segment = self.news_in(segment, self.blocks.anchor().checkpoint.slot)?;
            self.cx.work(Task::CheckSegment { from, segment });
        }
        Ok(())
    }

    /// On slow links many polls are out before the first answer is in, and all the answers are
    /// alike. Only what is new in one is worth checking.
    fn news_in(&self, segment: &Segment, after: Slot) -> Result<Segment, StoreError> {
        let after = after.max(self.shared_with(segment)?);
        let is_known =
            |certificate: &Certificate| self.blocks.certificates().get(&certificate.vote).is_some();
        let headers = segment.headers.iter().filter(|header| header.slot > after).filter(|header| {
            !self.blocks.tree.contains_key(&header.checkpoint())
                || !header.parent_certificate.iter().all(is_known)
        });
        let certificates =
            segment.certificates.iter().filter(|it| it.vote.target().slot > after && !is_known(it));
        let (skipped, mut places) = (self.skipped_in(segment), (0..THINNED).cycle());
        let certificates = certificates.filter(|it| {
            !it.vote.is_finalize() || it.vote.target().slot >= skipped || places.next() == Some(0)
        });
        let bodies = segment.bodies.iter().filter(|(checkpoint, _)| match self.blocks.tree.get(checkpoint) {
            Some(block) => !block.is_whole(),
            None => checkpoint.slot > self.blocks.anchor().checkpoint.slot,
        });
        Ok(Segment {
            headers: headers.cloned().collect(),
            certificates: certificates.cloned().collect(),
            bodies: bodies.cloned().collect(),
            ..Segment::default()
        })
    }

    /// The slot before which a segment's blocks will be covered by a snapshot.
    fn skipped_in(&self, Segment { headers, certificates, .. }: &Segment) -> Slot {
        let finalized =
            certificates.iter().filter(|it| it.vote.is_finalize()).map(|it| it.vote.target().slot).max();
        let last = headers.iter().rfind(|header| Some(header.slot) <= finalized);
        let snapshot = last
            .map(|last| last.height)
            .filter(|&last| self.would_skip_to(last))
            .map(|last| self.cx.limits.snapshot_before(last));
        headers.iter().find(|header| Some(header.height) == snapshot).map_or(Slot(0), |header| header.slot)
    }

    /// The slot up to which a segment repeats this node's final headers. One that is the same has the
    /// same ancestors. If it differs, all of them are looked at, since they may prove a fork.
    fn shared_with(&self, segment: &Segment) -> Result<Slot, StoreError> {
        let anchor = self.blocks.anchor().checkpoint;
        let Some(header) = segment.headers.iter().rfind(|header| header.slot <= anchor.slot) else {
            return Ok(Slot(0));
        };
        let in_memory =
            self.blocks.tree.get(&header.checkpoint()).is_some_and(|block| block.place == Place::Final);
        let shared = in_memory || self.blocks.store().final_header(header.height)?.as_ref() == Some(header);
        Ok(if shared { header.slot } else { Slot(0) })
    }

    pub(crate) fn on_checked_segment(&mut self, from: ValidatorId, segment: Option<CheckedSegment>) -> Step {
        self.catch_up.asking.finish(from);
        match segment {
            Some(segment) => self.take_segment(from, segment)?,
            None => self.distrust(from)?,
        }
        match self.catch_up.poll_answers.pop_front_if(|answer| answer.from == from) {
            Some(_) => self.check_next_poll_answer(),
            None => Ok(()),
        }
    }

    fn take_segment(&mut self, from: ValidatorId, segment: CheckedSegment) -> Step {
        let CheckedSegment { certificates, stretch } = segment;
        certificates
            .into_iter()
            .for_each(|certificate| self.cx.notify(crate::notice::Notice::Verified(certificate)));
        self.route()?;
        self.blocks.add_fetched(&mut self.cx, from, stretch);
        self.route()
    }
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
                && headers.iter().filter(|header| header.parent.slot <= *anchored).count() <= 2
        }
        Request::Bodies(blocks) => {
            let sent: Vec<_> = bodies.iter().map(|(block, _)| *block).collect();
            headers.is_empty() && blocks.starts_with(&sent) && sent.is_empty() == *pruned
        }
        _ => false,
    }
}
