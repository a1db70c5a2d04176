//! What a follower's upstreams have said since its start, and whether that shows how far the chain was then.
//!
//! An upstream that is cut off does not know it, and one that lies may leave out what it likes. So one of them must be
//! seen to get further than any was at first. Even that may be by old blocks, from a neighbour that was cut off a little later.
//! So a block that was made after the start must be final. A clock that is ahead takes no block for such, so it also
//! does if all have answered, and they keep getting further.

use std::collections::{BTreeMap, BTreeSet};

use tessel_consensus::EARLY_INTERVAL;
use tessel_protocol::{Interval, Round, Slot, Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::Doubt;
use crate::message::{Best, Request};

const ASK_INTERVAL: Interval = Interval::from_millis(500);
/// Upstreams that get further in this many slots are taken to be with the chain, whatever the clock says.
const MOVING_SLOTS: usize = 5;

pub struct Upstreams {
    /// When the follower started, or its clock was last set.
    since: Time,
    asked_at: Option<Time>,
    /// The last final round in each one's first answer, and the highest in any later answer.
    first: BTreeMap<ValidatorId, Round>,
    latest: Round,
    /// The slots in which an answer was further than all before it, until there are enough.
    moved_in: BTreeSet<Slot>,
}

impl Upstreams {
    pub fn new(now: Time) -> Self {
        Self {
            since: now,
            asked_at: None,
            first: BTreeMap::new(),
            latest: Round(0),
            moved_in: BTreeSet::new(),
        }
    }

    pub fn on_clock_jump(&mut self, now: Time) {
        self.since = now;
    }

    /// Asks them all, unless it has only just done so.
    pub fn ask(&mut self, cx: &mut Context) {
        if self.asked_at.is_none_or(|at| cx.now.distance_to(at) >= cx.chain.duration_of(ASK_INTERVAL)) {
            self.asked_at = Some(cx.now);
            cx.peers.upstreams().for_each(|upstream| cx.ask(upstream, Request::Status { nonce: 0 }));
        }
    }

    /// Takes an answer whose certificates have been verified.
    pub fn on_answer(&mut self, cx: &Context, from: ValidatorId, best: &Best) {
        let round = best.finalized.as_ref().map_or(Round(0), |it| it.vote.target().round);
        if self.first.contains_key(&from) {
            let is_further = self.first.values().chain([&self.latest]).all(|&before| before < round);
            self.moved_in.extend((is_further && self.moved_in.len() < MOVING_SLOTS).then(|| cx.slot()));
            self.latest = self.latest.max(round);
        }
        self.first.entry(from).or_insert(round);
    }

    pub fn doubt(&self, cx: &Context, blocks: &Blocks) -> Option<Doubt> {
        let Some(&first) = self.first.values().max() else { return Some(Doubt::Unheard) };
        // No honest validator votes for a block sooner than this before its beat (L4).
        let voted = cx.chain.time_of(blocks.reported().beat) - cx.chain.duration_of(EARLY_INTERVAL);
        if self.latest.min(blocks.reported().checkpoint.round) <= first {
            Some(Doubt::Standstill)
        } else if voted > self.since {
            None
        } else if self.first.len() < cx.peers.others() {
            Some(Doubt::SilentUpstream)
        } else {
            (self.moved_in.len() < MOVING_SLOTS).then_some(Doubt::OldBlocks)
        }
    }
}
