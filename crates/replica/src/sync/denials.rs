//! When to give up on a body that peers say they have pruned, and pass over it by a snapshot.
//!
//! That leaves a hole in this node's history, which only an archive goes back to fill, and a denial cannot be checked.

use std::collections::BTreeSet;

use tessel_protocol::{Height, Time, ValidatorId};

use super::CatchUp;
use crate::chain::Blocks;
use crate::context::Context;

/// The peers that have denied the final body at one height.
pub(super) struct Denials {
    height: Height,
    first_at: Time,
    /// When they first came to a third of the validators.
    third_at: Option<Time>,
    peers: BTreeSet<ValidatorId>,
}

impl Denials {
    fn is_unanimous(&self, cx: &Context) -> bool {
        self.peers.len() >= cx.peers.others()
    }
}

impl CatchUp {
    /// Only the next body counts, and only once it is final, so that no denial can be lodged in advance.
    pub(super) fn on_denied(&mut self, cx: &Context, blocks: &Blocks, peer: ValidatorId, height: Height) {
        if height == blocks.root().height() + 1 && height <= blocks.anchor().height() {
            let earlier = self.denials.take().filter(|denials| denials.height == height);
            let first = Denials { height, first_at: cx.now, third_at: None, peers: BTreeSet::new() };
            let denials = self.denials.insert(earlier.unwrap_or(first));
            denials.peers.insert(peer);
            if denials.peers.len() >= cx.chain.overlap().max(2) {
                denials.third_at.get_or_insert(cx.now);
            }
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
        denials.is_unanimous(cx)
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
