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
//! `asking` chooses the peers and times them, `pieces` is the second step, and `segments` takes the
//! answers in. Nothing is believed before it is checked against certificates (S6).

mod asking;
mod pieces;
mod segments;

use std::sync::Arc;

use tessel_protocol::{Checkpoint, Height, Time, ValidatorId};

use self::asking::Asking;
use self::pieces::Pieces;
pub(crate) use self::segments::{CheckedSegment, check};
use crate::blocks::{Block, Place};
use crate::replica::Step;
use crate::{ChainRequest, Replica, Request};

const POLL_MS: u64 = 500;
/// A follower hears of nothing unless it asks.
const FOLLOW_MS: u64 = 200;
/// A slot that is not final this long after its start may have been missed.
const SUSPICION_MS: u64 = 1_500;

#[derive(Default)]
pub struct CatchUp {
    asking: Asking,
    pieces: Pieces,
    polled: Time,
    /// There is news, so the next poll need not wait.
    eager: bool,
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
        let (root, snapshot) = (self.blocks.root.height(), self.snapshot_wanted());
        self.recall(snapshot.unwrap_or(root + 1))?;
        let far = snapshot.is_some() || self.blocks.anchor.height() > root + self.settings.limits.near_blocks;
        self.catch_up.next = self.poll(!far);
        self.aim_at_snapshot(snapshot);
        if far && let Some(due) = self.fetch_pieces(snapshot.unwrap_or(root)) {
            self.catch_up.next = self.catch_up.next.min(due);
        }
        Ok(())
    }

    /// Reads back the final headers from `first` on that were left to the store.
    fn recall(&mut self, first: Height) -> Step {
        let finals = self.blocks.tree.values().filter(|block| block.place == Place::Final);
        let held: Vec<_> = finals.map(|block| block.header.height).collect();
        let heights = (first.0
            ..=self.blocks.anchor.height().min(first + self.settings.limits.window_blocks).0)
            .map(Height);
        for height in heights.filter(|height| held.binary_search(height).is_err()) {
            let Some(header) = self.store.final_header(height)? else { break };
            self.blocks.insert(header.checkpoint(), Arc::new(header)).place = Place::Final;
        }
        Ok(())
    }

    /// Asks for whatever is newer, if there may be any. Returns when to look again.
    fn poll(&mut self, near: bool) -> Time {
        let follower = self.validator.is_none();
        let pause = self.chain.scaled(if follower { FOLLOW_MS } else { POLL_MS });
        let rested = self.now.0.abs_diff(self.catch_up.polled.0) >= pause;
        let next = if rested { self.now } else { self.catch_up.polled } + pause;
        if !(rested || self.catch_up.eager)
            || self.catch_up.asking.is_checking_a_poll()
            || self.disk.queued() > self.settings.limits.queued_writes
        {
            return next;
        }
        let request = self.chain_request(near);
        let overdue = self.chain.slot_at(self.now - self.chain.scaled(SUSPICION_MS));
        if request.toward.is_none() && !(rested && (follower || request.anchored < overdue)) {
            return next;
        }
        let mut peers = Vec::from_iter(self.peer_to_poll());
        // An informant is asked as well, not instead, since a hostile one would never answer.
        peers.extend(self.catch_up.informant.take().filter(|informant| !peers.contains(informant)));
        peers.into_iter().for_each(|peer| self.fetch(peer, Request::Chain(request.clone())));
        (self.catch_up.polled, self.catch_up.eager) = (self.now, false);
        self.now + pause
    }

    fn chain_request(&self, near: bool) -> ChainRequest {
        let whole = self.blocks.whole();
        let wants_bodies = near && self.blocks.backlog_bytes() < self.settings.limits.prefetch_bytes;
        let mut finals = whole.values().filter(|block| block.place == Place::Final);
        let bodies_after = finals.next_back().map_or(self.blocks.root.height(), |block| block.header.height);
        let held = whole.iter().rev().filter(|(_, block)| block.place == Place::Justified);
        ChainRequest {
            anchored: self.blocks.anchor.checkpoint.slot,
            bodies_after: wants_bodies.then_some(bodies_after),
            held: held.map(|(checkpoint, _)| *checkpoint).take(self.settings.limits.listed_blocks).collect(),
            toward: self.lacking(wants_bodies),
        }
    }

    /// A certified block that cannot be reached from the root with what is here or on its way.
    fn lacking(&self, with_bodies: bool) -> Option<Checkpoint> {
        let best = self.witness.best();
        let certified = best.finalized.iter().chain(&best.justified).map(|best| best.vote.target());
        let proposals = self.blocks.tree.values().rev().filter(|block| block.proposed);
        let base = if with_bodies { self.blocks.root.checkpoint } else { self.blocks.anchor.checkpoint };
        // The shards of a current proposal are still arriving, or being repaired.
        let coming = |block: &Block| !with_bodies || block.is_whole() || self.is_repairing(block);
        let reaches = |tip: Checkpoint| {
            let ancestry = self.blocks.ancestry(tip).take_while(|(_, block)| coming(block));
            ancestry.map(|(_, block)| block.header.parent).any(|parent| parent.slot <= base.slot)
        };
        let targets = proposals.map(|block| block.header.parent).take(1).chain(certified);
        targets.filter(|target| target.slot > base.slot).find(|&target| !reaches(target))
    }
}
