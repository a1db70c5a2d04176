//! L8: fetching what this node has missed.
//!
//! Each step costs a round trip, which may be most of a slot, so there are only two:
//!
//! 1. A **poll** asks a peer for whatever is newer. The answer holds the headers and certificates,
//!    and the bodies too unless they are many. Polls are repeated at a steady pace, without waiting
//!    for an answer, since a third of the peers may have none.
//! 2. If that leaves the node far behind, it knows by then exactly what it lacks. It asks many peers
//!    at once, each for a different **piece**: some bodies, or a chunk of a snapshot.
//!
//! `polls` and `pieces` are the two steps, `asking` chooses the peers and times them, `segments` takes
//! the answers in, and `denials` says when to give up on a body.
//! Nothing is believed before it is checked against certificates (S6).

mod asking;
mod denials;
mod pieces;
mod polls;
mod segments;

use std::collections::VecDeque;

use tessel_protocol::{Time, ValidatorId};

use self::asking::Asking;
use self::denials::Denials;
use self::pieces::Pieces;
use self::segments::PollAnswer;
use crate::interface::Step;
use crate::{Replica, Request};

const POLL_MS: u64 = 500;
/// A follower hears of nothing unless it asks.
const FOLLOW_MS: u64 = 200;
/// A slot that is not final this long after its start may have been missed.
const SUSPICION_MS: u64 = 1_500;

#[derive(Default)]
pub struct CatchUp {
    asking: Asking,
    pieces: Pieces,
    denials: Option<Denials>,
    /// The first is being checked. They are mostly alike, so the others will have little news by their turn.
    poll_answers: VecDeque<PollAnswer>,
    polled: Time,
    /// How many polls have been sent since nothing was lacking.
    polls_in_want: usize,
    /// There is news, so the next poll need not wait.
    pub eager: bool,
    pub next: Time,
    /// A peer that has just told of a block that this node lacks. It is polled next, once.
    pub informant: Option<ValidatorId>,
}

impl CatchUp {
    /// Sends the next poll to a peer that holds a missing block, at once if that is `news`.
    pub fn ask_first(&mut self, holder: ValidatorId, news: bool) {
        self.informant = Some(holder);
        self.eager |= news;
    }
}

impl Replica {
    pub(crate) fn catch_up(&mut self) -> Step {
        let (root, snapshot) = (self.blocks.root().height(), self.snapshot_wanted());
        snapshot.into_iter().chain([root + 1]).try_for_each(|first| self.blocks.recall(&self.cx, first))?;
        let far = snapshot.is_some() || self.blocks.anchor().height() > root + self.cx.limits.near_blocks;
        self.catch_up.next = self.poll(!far);
        self.aim_at_snapshot(snapshot);
        if far && let Some(due) = self.fetch_pieces(snapshot) {
            self.catch_up.next = self.catch_up.next.min(due);
        }
        Ok(())
    }

    /// Asks for whatever is newer, if there may be any. Returns when to look again.
    fn poll(&mut self, near: bool) -> Time {
        let follower = self.validator.is_none();
        let pause = self.cx.chain.scaled(if follower { FOLLOW_MS } else { POLL_MS });
        let rested = self.cx.now.0.abs_diff(self.catch_up.polled.0) >= pause;
        let next = if rested { self.cx.now } else { self.catch_up.polled } + pause;
        if !(rested || self.catch_up.eager)
            || self.catch_up.asking.is_checking_a_poll()
            || self.blocks.queued_writes() > self.cx.limits.queued_writes
        {
            return next;
        }
        let request = self.chain_request(near);
        if request.toward.is_none() {
            self.catch_up.polls_in_want = 0;
        }
        let overdue = self.cx.chain.slot_at(self.cx.now - self.cx.chain.scaled(SUSPICION_MS));
        if request.toward.is_none() && !(rested && (follower || request.anchored < overdue)) {
            return next;
        }
        let mut peers = Vec::from_iter(self.peer_to_poll());
        // An informant is asked as well, not instead, since a hostile one would never answer.
        peers.extend(self.catch_up.informant.take().filter(|informant| !peers.contains(informant)));
        peers.into_iter().for_each(|peer| self.fetch(peer, Request::Chain(request.clone())));
        self.catch_up.polls_in_want += usize::from(request.toward.is_some());
        (self.catch_up.polled, self.catch_up.eager) = (self.cx.now, false);
        self.cx.now + pause
    }
}
