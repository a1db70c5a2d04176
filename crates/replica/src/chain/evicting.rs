//! Keeping few results in memory while nothing becomes final.
//!
//! An executed block holds its body, its transfers and a state, together over ten times its size. So all but the
//! newest are left to the disk, and executed again from there when they become final or a descendant needs their state.

use std::collections::BTreeSet;

use tessel_protocol::{Checkpoint, Round};

use super::{Block, Blocks, Class, Place, Stage};

/// The rules may vote to finalize this many, whatever their size.
pub const NEWEST_BLOCKS: usize = 4;

impl Blocks {
    /// Evicts the justified blocks that are synced, but for the newest `spared_bytes` of them.
    pub(super) fn evict(&mut self, spared_bytes: u64) {
        let (needed, mut bytes) = (self.needed_states(), self.tree.body_bytes(Class::Executed));
        let older = self.tree.count(Class::Executed).saturating_sub(NEWEST_BLOCKS);
        let is_replayed =
            |child: &Block| child.place == Place::Final && matches!(child.stage, Stage::Evicted);
        let mut evicted = Vec::new();
        for &Block { checkpoint, ref header, .. } in self.of(Class::Executed).take(older) {
            if bytes <= spared_bytes {
                break;
            }
            bytes -= u64::from(header.body.bytes);
            let is_needed = needed.contains(&checkpoint) || self.tree.children(checkpoint).any(is_replayed);
            evicted.extend(
                (!is_needed && self.stored.contains(&checkpoint) && self.presumed != Some(checkpoint))
                    .then_some(checkpoint),
            );
        }
        for checkpoint in evicted {
            self.tree.update(checkpoint, |it| {
                (it.stage, it.body, it.is_on_disk) = (Stage::Evicted, None, true);
                self.unsaved_bytes += u64::from(it.header.body.bytes);
            });
        }
    }

    /// The blocks whose state is needed to execute a child that is not final, or has never been executed.
    pub(super) fn needed_states(&self) -> BTreeSet<Checkpoint> {
        let heads_parent = self.header(self.head()).map(|head| head.parent);
        // S5: a quorum is locked on the head's parent, so no leader can make this node go further back.
        let lock = heads_parent.map_or(Round(0), |parent| parent.round);
        let is_due = |block: &&Block| {
            let is_votable = block.header.round == self.round() && block.header.parent.round >= lock;
            matches!(block.stage, Stage::Waiting)
                && block.is_whole()
                && (block.place >= Place::Justified || is_votable)
        };
        let mut needed = BTreeSet::new();
        for parent in
            self.of(Class::Front).filter(is_due).map(|block| block.header.parent).chain(heads_parent)
        {
            let is_evicted = |it: &&Block| it.place < Place::Final && matches!(it.stage, Stage::Evicted);
            needed.insert(parent);
            needed.extend(self.ancestry(parent).take_while(is_evicted).map(|block| block.header.parent));
        }
        needed
    }
}
