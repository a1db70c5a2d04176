//! When to give up on a body that peers say they have pruned, and pass over it by a snapshot.
//!
//! That leaves a hole in this node's history for good, and a denial cannot be checked.

use std::collections::BTreeSet;

use tessel_protocol::{Height, Time, ValidatorId};

use crate::Replica;

/// A validator cannot wait for every peer's word: some are always away, and the chain may need its
/// vote. It waits this long after the first denial for anyone to supply the body.
const PATIENCE_SLOTS: u64 = 2;
const ARCHIVE_PATIENCE_SLOTS: u64 = 150;

/// The peers that have denied the final body at one height.
pub(super) struct Denials {
    height: Height,
    first_at: Time,
    peers: BTreeSet<ValidatorId>,
}

impl Replica {
    /// Only the next body counts, and only once it is final, so that no denial can be lodged in advance.
    pub(super) fn on_denied(&mut self, peer: ValidatorId, height: Height) {
        if height == self.blocks.root().height() + 1 && height <= self.blocks.anchor().height() {
            let earlier = self.catch_up.denials.take().filter(|denials| denials.height == height);
            let denials =
                earlier.unwrap_or(Denials { height, first_at: self.cx.now, peers: BTreeSet::new() });
            self.catch_up.denials.insert(denials).peers.insert(peer);
        }
    }

    /// Those not worth asking for the next body. Once all have denied it, any may be asked again.
    pub(super) fn deniers(&self) -> BTreeSet<ValidatorId> {
        let denials = self.denials().filter(|denials| !self.is_unanimous(denials));
        denials.map(|denials| denials.peers.clone()).unwrap_or_default()
    }

    /// A follower gives up only on the word of all its upstreams.
    pub(super) fn gives_up_on_next_body(&self) -> bool {
        let Some(denials) = self.denials() else { return false };
        let waited_slots = self.cx.now.0.abs_diff(denials.first_at.0) / self.cx.chain.slot_ms();
        let one_is_honest = denials.peers.len() >= self.cx.chain.overlap().max(2);
        self.is_unanimous(denials)
            || match (&self.validator, self.settings.keep_bodies) {
                (None, _) => false,
                (Some(_), None) => waited_slots >= ARCHIVE_PATIENCE_SLOTS,
                (Some(_), Some(_)) => waited_slots >= PATIENCE_SLOTS || one_is_honest,
            }
    }

    /// The denials of the next body, while it is missing.
    fn denials(&self) -> Option<&Denials> {
        let next = self.blocks.root().height() + 1;
        let denials = self.catch_up.denials.as_ref().filter(|denials| denials.height == next)?;
        self.blocks.final_at(next).is_none_or(|block| !block.is_whole()).then_some(denials)
    }

    fn is_unanimous(&self, denials: &Denials) -> bool {
        denials.peers.len() >= self.cx.peers.others()
    }
}
