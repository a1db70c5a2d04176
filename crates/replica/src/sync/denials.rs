//! When to give up on a body that peers say they have pruned, and pass over it by a snapshot.
//!
//! That leaves a hole in this node's history, which only an archive goes back to fill, and a denial cannot be checked.
//!
//! A peer that is itself held up at that body neither gives nor denies it. So a follower or an archive, whose patience is
//! long, also asks the silent how far their bodies go.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Height, Round, Time, ValidatorId};

use super::CatchUp;
use super::bodies::STUCK_SLOTS;
use super::snapshot::is_overdue;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{Request, Source};
use crate::notice::Notice;

/// A follower that is no archive never goes back. So it gives an upstream this long to come nearer to the body.
const HELD_UP_SLOTS: u32 = 30;

/// The peers that have denied the final body at one height.
pub(super) struct Denials {
    height: Height,
    first_at: Time,
    /// When they first came to a third of the validators.
    third_at: Option<Time>,
    peers: BTreeSet<ValidatorId>,
    /// When the others were last asked how far their bodies go, and what each has said.
    asked_at: Time,
    reaches: BTreeMap<ValidatorId, Reach>,
}

/// The last body that a peer has, up to the denied one.
struct Reach {
    last: Height,
    /// When the question was put to which it first said so, and whether it has said the same to one that was put much later.
    asked_at: Time,
    is_repeated: bool,
}

impl Denials {
    fn new(height: Height, now: Time) -> Self {
        let (peers, reaches) = Default::default();
        Self { height, first_at: now, third_at: None, peers, asked_at: now, reaches }
    }

    fn is_unanimous(&self, cx: &Context) -> bool {
        self.peers.len() >= cx.peers.others()
    }

    /// How many peers have denied the body, or lack it and come no nearer to it.
    fn lacking(&self) -> usize {
        let is_held_up = |(peer, reach): &(&ValidatorId, &Reach)| {
            reach.is_repeated && reach.last < self.height && !self.peers.contains(peer)
        };
        self.peers.len() + self.reaches.iter().filter(is_held_up).count()
    }
}

impl CatchUp {
    /// Only the next body counts, and only once it is final, so that no denial can be lodged in advance.
    pub(super) fn on_denied(&mut self, cx: &Context, blocks: &Blocks, peer: ValidatorId, height: Height) {
        if height == blocks.root().height() + 1 && height <= blocks.anchor().height() {
            let earlier = self.denials.take().filter(|denials| denials.height == height);
            let denials = self.denials.insert(earlier.unwrap_or_else(|| Denials::new(height, cx.now)));
            denials.peers.insert(peer);
            if denials.peers.len() >= cx.chain.members().overlap().max(2) {
                denials.third_at.get_or_insert(cx.now);
            }
        }
    }

    /// Once in each slot that such a node waits for a denied body, it asks all who have not denied it.
    pub(super) fn ask_the_silent(&mut self, cx: &mut Context, blocks: &Blocks) {
        let is_due = |it: &&Denials| cx.now.distance_to(it.asked_at) >= cx.chain.slot_duration();
        let Some(denials) =
            self.denials(blocks).filter(|_| self.policy.is_archive || self.policy.is_follower).filter(is_due)
        else {
            return;
        };
        let Some(round) = blocks.final_at(denials.height).map(|block| block.header.round) else { return };
        let silent = Vec::from_iter(cx.peers.all().filter(|peer| !denials.peers.contains(peer)));
        for peer in silent {
            self.asking.ask(cx, peer, Request::Pieces { source: Source::Held, indices: vec![round.0] });
        }
        self.denials.iter_mut().for_each(|denials| denials.asked_at = cx.now);
    }

    pub(super) fn on_held(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        peer: ValidatorId,
        round: Round,
        last: Height,
    ) {
        let is_meant =
            |it: &&mut Denials| blocks.final_at(it.height).is_some_and(|it| it.header.round == round);
        let Some(denials) = self.denials.as_mut().filter(is_meant) else { return };
        let patience = if self.policy.is_archive { 1 } else { HELD_UP_SLOTS } * cx.chain.slot_duration();
        match denials.reaches.get_mut(&peer) {
            Some(reach) if reach.last == last => {
                reach.is_repeated |= denials.asked_at.distance_to(reach.asked_at) >= patience
            }
            _ => {
                _ = denials
                    .reaches
                    .insert(peer, Reach { last, asked_at: denials.asked_at, is_repeated: false })
            }
        }
        if self.gives_up_on_next_body(cx, blocks) {
            cx.notify(Notice::Changed);
        }
    }

    /// Nobody was asked during a pause or a jump of the clock, so it must not count as patience.
    pub fn on_clock_jump(&mut self) {
        self.denials = None;
    }

    /// Those not worth asking for the body at this height. Once all have denied it, any may be asked again.
    pub(super) fn deniers(&self, cx: &Context, blocks: &Blocks, height: Height) -> BTreeSet<ValidatorId> {
        let denials =
            self.denials(blocks).filter(|denials| denials.height == height && !denials.is_unanimous(cx));
        denials.map(|denials| denials.peers.clone()).unwrap_or_default()
    }

    pub(super) fn gives_up_on_next_body(&self, cx: &Context, blocks: &Blocks) -> bool {
        let Some(denials) = self.denials(blocks) else { return false };
        let has_waited = |since: Option<Time>, slots: Option<u32>| {
            since
                .zip(slots)
                .is_some_and(|(since, slots)| cx.now.distance_to(since) >= slots * cx.chain.slot_duration())
        };
        // A chain that waits for this node has a peer that is away, and that one's word may never come.
        let is_needed = !self.policy.is_follower && is_overdue(cx, blocks.anchor().beat);
        let lacking = denials.lacking();
        lacking >= cx.peers.others()
            || (is_needed
                && lacking + 1 >= cx.chain.quorum()
                && has_waited(Some(denials.first_at), Some(STUCK_SLOTS)))
            || has_waited(Some(denials.first_at), self.policy.slots_after_one_denial)
            || has_waited(denials.third_at, self.policy.slots_after_a_third)
    }

    /// The denials of the next body, while it is missing.
    fn denials(&self, blocks: &Blocks) -> Option<&Denials> {
        let next = blocks.root().height() + 1;
        let denials = self.denials.as_ref().filter(|denials| denials.height == next)?;
        blocks.final_at(next).is_none_or(|block| !block.is_whole()).then_some(denials)
    }
}
