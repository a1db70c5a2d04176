//! What a follower's upstreams have said since its start, and whether that shows how far the chain was then.
//!
//! An upstream that is cut off does not know it, and one that lies may leave out what it likes. So one of them must be
//! seen to get further than any was at first. And all must have answered, unless a block that was made after the start is final.

use std::collections::BTreeMap;

use tessel_consensus::EARLY_INTERVAL;
use tessel_protocol::{Interval, Round, Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::Doubt;
use crate::message::{Best, Request};

const ASK_INTERVAL: Interval = Interval::from_millis(500);

pub struct Upstreams {
    /// When the follower started, or its clock was last set.
    since: Time,
    asked_at: Option<Time>,
    /// The last final round in each one's first answer, and the highest in any later answer.
    first: BTreeMap<ValidatorId, Round>,
    latest: Round,
}

impl Upstreams {
    pub fn new(now: Time) -> Self {
        Self { since: now, asked_at: None, first: BTreeMap::new(), latest: Round(0) }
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
    pub fn on_answer(&mut self, from: ValidatorId, best: &Best) {
        let round = best.finalized.as_ref().map_or(Round(0), |it| it.vote.target().round);
        if self.first.contains_key(&from) {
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
        } else {
            (self.first.len() < cx.peers.others() && voted <= self.since).then_some(Doubt::SilentUpstream)
        }
    }
}
