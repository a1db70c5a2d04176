//! The checked batches that a block may be made of. The lanes say which come and go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_lanes::{BatchId, Bounds, Held, Report};
use tessel_protocol::{Chain, Checkpoint, Header, Height, ValidatorId};

use crate::outline::Citations;

#[derive(Default)]
pub struct Shelf {
    batches: BTreeMap<BatchId, Held>,
    bytes: usize,
    /// The run of each packer's latest batch.
    runs: BTreeMap<ValidatorId, u32>,
    /// Those that are whole, and have yet to be checked.
    unchecked: BTreeSet<BatchId>,
    /// The batches that each block has emptied, until it is final or abandoned.
    emptied: BTreeMap<Checkpoint, Arc<[BatchId]>>,
}

/// C2: a block runs its batches by their heights, so the oldest go first. Any part of them keeps that order.
fn sorted(mut batches: Vec<Held>) -> Vec<Held> {
    batches.sort_unstable_by_key(|held| (held.height, held.id));
    batches.dedup_by_key(|held| held.id);
    batches
}

impl Shelf {
    /// Some of them may be in blocks that are not final yet.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn batches(&self) -> impl Iterator<Item = &Held> {
        self.batches.values()
    }

    /// Those that blocks which are not final yet have emptied.
    pub fn emptied(&self) -> BTreeSet<BatchId> {
        self.emptied.values().flat_map(|ids| ids.iter().copied()).collect()
    }

    pub fn update(&mut self, Report { whole, held, gone, .. }: Report) {
        self.unchecked.extend(whole);
        held.iter().map(|held| &held.id).chain(&gone).for_each(|id| _ = self.unchecked.remove(id));
        for held in held {
            self.runs.insert(held.id.packer, held.id.run);
            self.bytes += held.bytes;
            self.bytes -= self.batches.insert(held.id, held).map_or(0, |before| before.bytes);
        }
        self.bytes -= gone.iter().filter_map(|id| self.batches.remove(id)).map(|it| it.bytes).sum::<usize>();
    }

    pub fn on_valid(&mut self, block: Checkpoint, emptied: &Arc<[BatchId]>) {
        self.emptied.extend((!emptied.is_empty()).then(|| (block, Arc::clone(emptied))));
    }

    /// Returns the batches that this block has emptied.
    pub fn on_final(&mut self, block: Checkpoint) -> Option<Arc<[BatchId]>> {
        let emptied = self.emptied.remove(&block);
        self.emptied.retain(|other, _| other.round > block.round);
        emptied
    }

    /// Those that a block of this height may cite after these `ancestors`.
    pub fn offer(
        &self,
        chain: &Chain,
        height: Height,
        ancestors: impl Iterator<Item = Checkpoint>,
    ) -> Vec<Held> {
        let bounds = Bounds::of(chain);
        let emptied = ancestors.take(bounds.lifetime as usize).filter_map(|block| self.emptied.get(&block));
        let emptied = BTreeSet::from_iter(emptied.flat_map(|ids| ids.iter()));
        let is_live = |held: &&Held| {
            (held.height..=held.height + bounds.lifetime).contains(&height) && !emptied.contains(&held.id)
        };
        sorted(self.batches.values().filter(is_live).cloned().collect())
    }

    pub fn lacks(&self, cited: &Citations) -> impl Iterator<Item = BatchId> {
        cited.ids().filter(|id| !self.batches.contains_key(id))
    }

    /// Whether one of these is from an earlier run of this validator's own lane, whose key it never learns (B1565).
    /// The report of one that it has just packed may only be late.
    pub fn lacks_for_good(&self, cited: &Citations, me: ValidatorId) -> bool {
        self.lacks(cited).any(|id| id.packer == me && self.runs.get(&me) != Some(&id.run))
    }

    /// Whether all that it lacks of these wait only for this node to check them.
    pub fn awaits_checks(&self, cited: &Citations) -> bool {
        self.lacks(cited).all(|id| self.unchecked.contains(&id))
    }

    /// Those that a block may have been made of, the likeliest first.
    pub fn before(&self, header: &Header) -> Vec<Held> {
        let earlier =
            self.batches.values().filter(|held| held.height <= header.height && header.transfers > 0);
        sorted(earlier.cloned().collect()).into_iter().rev().collect()
    }

    pub fn is_unchecked(&self, id: &BatchId) -> bool {
        self.unchecked.contains(id)
    }

    /// `None` unless they are all here.
    pub fn find(&self, cited: &Citations) -> Option<Vec<Held>> {
        cited.ids().map(|id| self.batches.get(&id).cloned()).collect::<Option<_>>().map(sorted)
    }
}
