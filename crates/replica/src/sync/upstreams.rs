//! What a follower's upstreams have said since its start, and whether that shows how far the chain was then.
//!
//! An upstream that is cut off does not know it, and one that lies may leave out what it likes, or show old blocks one
//! by one for as long as it likes. Only the clock tells those from new ones. So a block that was made after the start
//! must be final, and a clock that is ahead costs as long as it is ahead.
//!
//! A clock that is behind takes old blocks for new. So an upstream must also be seen to get further than any was at
//! first, and a clock that a final block has shown to be behind counts for nothing.

use std::collections::BTreeMap;

use tessel_consensus::EARLY_INTERVAL;
use tessel_protocol::{Beat, Height, Interval, Round, Time, ValidatorId};

use crate::chain::Blocks;
use crate::clock::clock_tolerance_ms;
use crate::context::Context;
use crate::interface::Doubt;
use crate::message::{Best, Request};

const ASK_INTERVAL: Interval = Interval::from_millis(500);
/// A block is final this soon after it is made, so one that comes later says nothing for the clock.
const TIMELY_SLOTS: u32 = 3;

pub struct Upstreams {
    /// When the follower started, or its clock was last set.
    since: Time,
    asked_at: Option<Time>,
    /// The last final round in each one's first answer, and the highest in any later answer.
    first: BTreeMap<ValidatorId, Round>,
    latest: Round,
    /// The last final block that was from the clock's future.
    early: Option<Beat>,
}

impl Upstreams {
    pub fn new(now: Time) -> Self {
        Self { since: now, asked_at: None, first: BTreeMap::new(), latest: Round(0), early: None }
    }

    pub fn on_clock_jump(&mut self, now: Time) {
        (self.since, self.early) = (now, None);
    }

    /// Asks them all, unless it has only just done so.
    pub fn ask(&mut self, cx: &mut Context) {
        if self.asked_at.is_none_or(|at| cx.now.distance_to(at) >= cx.chain.duration_of(ASK_INTERVAL)) {
            self.asked_at = Some(cx.now);
            cx.peers
                .upstreams()
                .for_each(|upstream| cx.ask(upstream, Request::Status { nonce: 0, sits_out: false }));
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

    pub fn doubt(&mut self, cx: &Context, blocks: &Blocks) -> Option<Doubt> {
        if blocks.anchor().height() > Height(0) {
            self.check_clock(cx, blocks.anchor().beat);
        }
        let Some(&first) = self.first.values().max() else { return Some(Doubt::Unheard) };
        if self.early.is_some() {
            Some(Doubt::ClockBehind)
        } else if self.latest.min(blocks.reported().checkpoint.round) <= first {
            Some(Doubt::Standstill)
        } else {
            (earliest_vote(cx, blocks.reported().beat) <= self.since).then_some(Doubt::OldBlocks)
        }
    }

    /// A clock is not mended by passing the block that was early. One that is set little by little makes no jump, so
    /// it also counts again once a later block comes on time.
    fn check_clock(&mut self, cx: &Context, last_final: Beat) {
        let voted = earliest_vote(cx, last_final);
        if voted > cx.now + clock_tolerance_ms(&cx.chain) {
            self.early = Some(last_final);
        } else if cx.now < voted + TIMELY_SLOTS * cx.chain.slot_duration() {
            self.early.take_if(|early| *early < last_final);
        }
    }
}

/// No honest validator votes for a block sooner than this before its beat (L4).
fn earliest_vote(cx: &Context, beat: Beat) -> Time {
    cx.chain.time_of(beat) - cx.chain.duration_of(EARLY_INTERVAL)
}
