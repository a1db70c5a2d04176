//! Getting proposed blocks to every validator: the header from its proposer, the shards through the
//! relays, and whatever is lost from a peer.
//!
//! Invariant: everything here is for the current slots. In each, a steward can have one block's worth
//! relayed, and parts gathered for one preview and one header, and only while no better steward has named any.
//!
//! `welcome` says whose blocks count, `proposals` takes headers and previews in, and `gathering` their
//! shards. What is lost is asked for by `mending`, shard by shard, and as a last resort by `repairing`.

mod gathering;
mod mending;
mod previews;
mod proposals;
mod repairing;
mod welcome;

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_consensus::timetable::CURRENT_SLOTS;
use tessel_network::shards::{Assembler, Part};
use tessel_protocol::{Chain, Checkpoint, Proposal, Slot, Time, ValidatorId};

use self::mending::Mending;
use self::previews::Previews;
use self::repairing::Repairs;
pub use self::welcome::Outlook;

pub struct Dissemination {
    me: ValidatorId,
    /// The first proposal of each steward.
    proposals: BTreeMap<(Slot, ValidatorId), Proposal>,
    previews: Previews,
    assembler: Assembler,
    mending: Mending,
    repairs: Repairs,
}

impl Dissemination {
    pub fn new(chain: &Arc<Chain>, me: ValidatorId) -> Self {
        Self {
            me,
            proposals: BTreeMap::new(),
            previews: Previews::default(),
            assembler: Assembler::new(Arc::clone(chain), me),
            mending: Mending::new(chain),
            repairs: Repairs::default(),
        }
    }

    /// A slot has begun.
    pub fn enter(&mut self, slot: Slot) {
        let current = slot - CURRENT_SLOTS..=slot + 1;
        self.proposals.retain(|(slot, _), _| current.contains(slot));
        self.previews.forget_before(slot - 1);
        self.assembler.forget_before(*current.start());
        self.mending.enter(slot);
        self.repairs.keep_only(&current);
    }

    /// When something will be overdue.
    pub fn deadline(&self) -> Option<Time> {
        self.repairs.deadline().into_iter().chain(self.mending.deadline()).min()
    }

    /// The first parts of a child of `head` in the very next slot, as far as they have come.
    pub fn previewed_parts(&self, head: Checkpoint) -> Vec<Part> {
        self.previews.parts_on(head)
    }

    /// A block is whole, so its preview is of no more use.
    pub fn on_executing(&mut self, slot: Slot, proposer: ValidatorId) {
        if self.previews.proposer(slot) == Some(proposer) {
            self.previews.forget(slot);
        }
    }
}

#[cfg(test)]
mod tests;
