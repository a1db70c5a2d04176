//! Whether an archive can put off the bodies that it lacks, and lose none of them.
//!
//! Nobody prunes while the chain waits for this validator. Once it has taken the last state and voted, peers prune again,
//! and they begin with the bodies that `passed` comes to last. So it first asks how long they keep those. It needs the word
//! of a third of the validators, of whom one is honest. Without that it goes by bodies, however long the chain must wait.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tessel_protocol::{Height, Time, ValidatorId};

use super::asking::Asking;
use crate::context::Context;
use crate::message::{Request, Source};

/// The bodies must be kept while the chain makes this many times as many more. Going back checks no signature, so a node
/// that can keep up with the chain needs a small part of that time.
const SLACK_FACTOR: u32 = 8;
/// A peer may lose its disk, or be told to keep less. So its answer counts for this long, and is renewed half-way.
const ANSWER_SLOTS: u32 = 16;

struct Kept {
    first: Height,
    blocks: u32,
    said_at: Time,
}

#[derive(Default)]
pub(super) struct Keepers {
    answers: BTreeMap<ValidatorId, Kept>,
    asked_at: Time,
}

impl Keepers {
    /// Asks once in a slot.
    pub fn survey(&mut self, cx: &mut Context, asking: &mut Asking) {
        if cx.now.distance_to(self.asked_at) < cx.chain.slot_duration() {
            return;
        }
        self.asked_at = cx.now;
        for peer in cx.peers.all() {
            if !self.answers.get(&peer).is_some_and(|it| it.is_newer(cx, ANSWER_SLOTS / 2)) {
                asking.ask(cx, peer, Request::Pieces { source: Source::Kept, indices: vec![0] });
            }
        }
    }

    pub fn on_answer(&mut self, cx: &Context, from: ValidatorId, first: Height, blocks: u32) {
        self.answers.insert(from, Kept { first, blocks, said_at: cx.now });
    }

    /// `heights` end at the last final block.
    pub fn vouch_for(&self, cx: &Context, heights: RangeInclusive<Height>) -> bool {
        let count = (heights.end().0 + 1).saturating_sub(heights.start().0);
        let needed = count.saturating_mul(1 + SLACK_FACTOR).saturating_add(cx.limits.snapshot_gap_blocks);
        let vouches =
            |it: &&Kept| it.is_newer(cx, ANSWER_SLOTS) && it.first <= *heights.start() && it.blocks >= needed;
        self.answers.values().filter(vouches).count() >= cx.chain.overlap().max(2)
    }
}

impl Kept {
    fn is_newer(&self, cx: &Context, slots: u32) -> bool {
        cx.now.distance_to(self.said_at) < slots * cx.chain.slot_duration()
    }
}
