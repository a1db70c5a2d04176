//! Fetching what this node has missed, and serving those who do the same.
//!
//! Invariant: nothing fetched is believed before it is checked against certificates (S6), and only
//! what was asked for is taken. No single peer, and nothing uncertified, can hold the fetching up.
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
//! the answers in, and `denials` says when to give up on a body. `gaps` asks again for finalize
//! certificates that were left out. `freshness` says whether the node is fit to answer clients, and
//! `serving` is the other end.

mod asking;
mod denials;
mod freshness;
mod gaps;
mod pieces;
mod polls;
mod segments;
mod serving;

use std::collections::VecDeque;

use tessel_protocol::{Height, Interval, Round, Time, ValidatorId};

use self::asking::Asking;
use self::denials::Denials;
pub use self::freshness::Freshness;
use self::gaps::Gaps;
use self::pieces::Pieces;
use self::polls::Polls;
use self::segments::PollAnswer;
pub use self::serving::Serving;
use crate::chain::{Block, Blocks};
use crate::context::Context;

/// How a node goes about catching up, which depends on what it is for.
#[derive(Clone, Copy)]
pub struct Policy {
    poll_pause: Interval,
    /// Whether to poll with no sign that anything is missing.
    polls_unprompted: bool,
    /// An archive takes up a snapshot only in place of bodies that it has given up on.
    is_archive: bool,
    /// How long after the first denial of a body to give up on it, unless all peers deny it sooner.
    slots_after_one_denial: Option<u32>,
    /// The same, after denials by a third of the validators, of whom one is honest.
    slots_after_a_third: Option<u32>,
}

impl Policy {
    /// A validator cannot wait for every peer's word: some are always away, and the chain may need its vote.
    /// But an archive never loses history on the word of colluders alone.
    pub fn validator(is_archive: bool) -> Self {
        Self {
            poll_pause: Interval::from_millis(500),
            polls_unprompted: false,
            is_archive,
            slots_after_one_denial: (!is_archive).then_some(2),
            slots_after_a_third: Some(if is_archive { 150 } else { 0 }),
        }
    }

    /// A follower hears of nothing unless it asks, and gives up only on the word of all its upstreams.
    pub fn follower(is_archive: bool) -> Self {
        Self {
            poll_pause: Interval::from_millis(200),
            polls_unprompted: true,
            is_archive,
            slots_after_one_denial: None,
            slots_after_a_third: None,
        }
    }
}

/// What this node has, and what is on its way without being fetched.
#[derive(Clone, Copy)]
pub struct Holdings<'a> {
    pub blocks: &'a Blocks,
    /// The rounds whose proposal's shards are still arriving, or being repaired.
    pub arriving_rounds: &'a [Round],
}

impl Holdings<'_> {
    /// Repairs go to a round's first proposal, so one that has an incomplete rival cannot count on them.
    fn is_arriving(self, block: &Block) -> bool {
        let is_rival = |other: &Block| other.checkpoint != block.checkpoint && !other.is_whole();
        let round = block.header.round;
        block.proposed && self.arriving_rounds.contains(&round) && !self.blocks.of_round(round).any(is_rival)
    }
}

pub struct CatchUp {
    policy: Policy,
    asking: Asking,
    polls: Polls,
    pieces: Pieces,
    gaps: Gaps,
    denials: Option<Denials>,
    /// The first is being checked. They are mostly alike, so the others will have little news by their turn.
    poll_answers: VecDeque<PollAnswer>,
}

impl CatchUp {
    pub fn new(policy: Policy) -> Self {
        let (asking, polls, pieces, gaps, poll_answers) = Default::default();
        Self { policy, asking, polls, pieces, gaps, denials: None, poll_answers }
    }

    /// Asks for whatever is missing, and returns when to look again. `snapshot` is from [`Self::snapshot_wanted`].
    pub fn fetch(&mut self, cx: &mut Context, holdings: Holdings, snapshot: Option<Height>) -> Time {
        let blocks = holdings.blocks;
        let is_far = snapshot.is_some() || lacks_many_bodies(cx, blocks);
        let next_poll = self.poll(cx, holdings, !is_far);
        self.pieces.aim_at_snapshot(blocks, snapshot);
        let next_piece = if is_far { self.fetch_pieces(cx, holdings, snapshot) } else { None };
        next_piece.map_or(next_poll, |due| due.min(next_poll))
    }

    /// Sends the next poll to a peer that holds a missing block, at once if that block `is_news`.
    pub fn on_holder(&mut self, peer: ValidatorId, is_news: bool) {
        self.polls.informant = Some(peer);
        self.polls.is_eager |= is_news;
    }

    /// A peer's answer has brought something, so there may be more.
    pub fn on_gained(&mut self, cx: &Context, from: ValidatorId) {
        self.asking.credit(from, cx.now);
        self.polls.is_eager = true;
    }
}

fn lacks_many_bodies(cx: &Context, blocks: &Blocks) -> bool {
    blocks.anchor().height() > blocks.root().height() + cx.limits.near_blocks
}

#[cfg(test)]
mod tests;
