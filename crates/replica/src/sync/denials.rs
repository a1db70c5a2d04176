//! When to give up on a body that peers say they have pruned, and pass over it by a snapshot.
//!
//! That leaves a hole in this node's history, and a denial cannot be checked. But it loses nothing, since `history` fetches
//! whatever the node should hold afterwards.

use std::collections::BTreeSet;

use tessel_protocol::{Height, Time, ValidatorId};

use super::CatchUp;
use crate::chain::Blocks;
use crate::context::Context;

/// The peers that have denied the final body at one height.
pub(super) struct Denials {
    height: Height,
    first_at: Time,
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
            self.denials.take_if(|denials| denials.height != height);
            let first = Denials { height, first_at: cx.now, peers: BTreeSet::new() };
            self.denials.get_or_insert(first).peers.insert(peer);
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

    /// Among a third of the validators one is honest, so a validator waits no longer then.
    pub(super) fn gives_up_on_next_body(&self, cx: &Context, blocks: &Blocks) -> bool {
        self.denials(blocks).is_some_and(|denials| {
            denials.is_unanimous(cx)
                || (!self.policy.is_follower && denials.peers.len() >= cx.chain.members().overlap().max(2))
                || cx.now.distance_to(denials.first_at) >= self.policy.denied_slots * cx.chain.slot_duration()
        })
    }

    /// The denials of the next body, while it is missing.
    fn denials(&self, blocks: &Blocks) -> Option<&Denials> {
        let next = blocks.root().height() + 1;
        let denials = self.denials.as_ref().filter(|denials| denials.height == next)?;
        blocks.final_at(next).is_none_or(|block| !block.is_whole()).then_some(denials)
    }
}
