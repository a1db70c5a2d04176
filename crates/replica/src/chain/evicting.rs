//! Keeping few results in memory while nothing becomes final.
//!
//! An executed block holds its body, its transfers and a state, together over ten times its size. So all but the
//! newest are left to the disk, and executed again from there when they become final or a descendant needs their state.

use std::collections::BTreeSet;

use tessel_protocol::{Checkpoint, Round};

use super::{Blocks, Place, Stage};

/// The rules may vote to finalize this many, whatever their size.
pub const NEWEST_BLOCKS: usize = 4;

impl Blocks {
    /// Evicts the justified blocks that are synced, but for the newest `spared_bytes` of them.
    pub(super) fn evict(&mut self, spared_bytes: u64) {
        let (needed, mut bytes) = (self.needed_states(), 0);
        let executed =
            self.tree.values_mut().filter(|it| it.place >= Place::Justified && it.executed().is_some());
        for (newer, block) in executed.rev().enumerate() {
            bytes += u64::from(block.header.body.bytes);
            let is_spared =
                newer < NEWEST_BLOCKS || bytes <= spared_bytes || needed.contains(&block.checkpoint);
            if !is_spared && self.stored.contains(&block.checkpoint) {
                (block.stage, block.body, block.is_on_disk) = (Stage::Evicted, None, true);
            }
        }
    }

    /// The blocks whose state is needed to execute a child.
    pub(super) fn needed_states(&self) -> BTreeSet<Checkpoint> {
        let heads_parent = self.header(self.head()).map(|head| head.parent);
        // S5: a quorum is locked on the head's parent, so no leader can make this node go further back.
        let lock = heads_parent.map_or(Round(0), |parent| parent.round);
        let mut needed = BTreeSet::from_iter(heads_parent);
        for block in self.iter().rev() {
            let is_votable = block.header.round == self.round() && block.header.parent.round >= lock;
            let is_due = match block.stage {
                Stage::Waiting => block.is_whole() && (block.place >= Place::Justified || is_votable),
                Stage::Evicted => block.place == Place::Final || needed.contains(&block.checkpoint),
                Stage::Executing | Stage::Valid(_) | Stage::Invalid => false,
            };
            needed.extend(is_due.then_some(block.header.parent));
        }
        needed
    }
}
