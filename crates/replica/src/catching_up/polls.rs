//! What a poll says: which block this node is heading for, and where the answer should go on from.

use std::collections::BTreeSet;

use rand::{rngs::SmallRng, seq::IndexedRandom};
use tessel_protocol::Checkpoint;

use crate::chain::{Block, Place};
use crate::{ChainRequest, Replica};

impl Replica {
    pub(super) fn chain_request(&mut self, near: bool) -> ChainRequest {
        let (whole, limits) = (self.blocks.whole(), self.cx.limits);
        let wants_bodies = near && self.blocks.backlog_bytes() < limits.prefetch_bytes;
        let mut finals = whole.values().filter(|block| block.place == Place::Final);
        let bodies_after =
            finals.next_back().map_or(self.blocks.root().height(), |block| block.header.height);
        let justified = self.blocks.tree.iter().filter(|(_, block)| block.place == Place::Justified);
        let justified: Vec<_> = justified.map(|(checkpoint, _)| *checkpoint).collect();
        let held: Vec<_> = justified.iter().copied().filter(|block| whole.contains_key(block)).collect();
        ChainRequest {
            anchored: self.blocks.anchor().checkpoint.slot,
            bodies_after: wants_bodies.then_some(bodies_after),
            toward: self.lacking(wants_bodies),
            justified: shortlist(&justified, limits.listed_blocks, &mut self.cx.rng),
            held: shortlist(&held, limits.listed_blocks, &mut self.cx.rng),
        }
    }

    /// A certified block that cannot be reached from the root with what is here or on its way.
    ///
    /// Nobody may have it, and a hostile steward chooses its proposal's parent. So the parents of
    /// proposals take turns with each other, and get only every other poll from the highest certificates.
    fn lacking(&self, with_bodies: bool) -> Option<Checkpoint> {
        let base = if with_bodies { self.blocks.root().checkpoint } else { self.blocks.anchor().checkpoint };
        let coming = |block: &Block| !with_bodies || block.is_whole() || self.is_arriving(block);
        let is_lacking = |tip: &Checkpoint| {
            let ancestry = self.blocks.ancestry(*tip).take_while(|block| coming(block));
            let mut parents = ancestry.map(|block| block.header.parent);
            tip.slot > base.slot && !parents.any(|parent| parent.slot <= base.slot)
        };
        let proposals = self.blocks.tree.values().filter(|block| block.proposed);
        let undecided = proposals.filter(|block| block.place < Place::Justified);
        let parents: BTreeSet<_> = undecided.map(|block| block.header.parent).collect();
        let parents: Vec<_> = parents.into_iter().rev().filter(is_lacking).collect();
        let best = self.blocks.certificates().best();
        let highest = best.finalized.iter().chain(&best.justified).map(|best| best.vote.target());
        let highest: Vec<_> = highest.filter(is_lacking).collect();

        let turn = self.catch_up.polls_in_want;
        let for_parents = highest.is_empty() || (turn.is_multiple_of(2) && !parents.is_empty());
        let targets = if for_parents { parents } else { highest };
        targets.get((turn / 2).checked_rem(targets.len())?).copied()
    }

    /// Whether a current proposal's shards are still arriving, or being repaired. Repairs go to the
    /// best-ranked proposal of a slot, so one that has an incomplete rival cannot count on them.
    pub(super) fn is_arriving(&self, block: &Block) -> bool {
        let is_rival = |other: &Block| {
            other.header.slot == block.header.slot && other.header != block.header && !other.is_whole()
        };
        block.proposed
            && self
                .dissemination
                .as_ref()
                .is_some_and(|it| it.arriving_slots(&self.cx).contains(&block.header.slot))
            && !self.blocks.tree.values().any(is_rival)
    }
}

/// At most `count` of these blocks, which are oldest first. Half are the newest. The rest are drawn at
/// random, since the newest may all be on a branch that was abandoned.
fn shortlist(blocks: &[Checkpoint], count: usize, rng: &mut SmallRng) -> Vec<Checkpoint> {
    if blocks.len() <= count {
        return blocks.to_vec();
    }
    let (older, newest) = blocks.split_at(blocks.len() - count / 2);
    older.sample(rng, count - newest.len()).chain(newest).copied().collect()
}
