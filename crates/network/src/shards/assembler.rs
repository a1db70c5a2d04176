//! Collecting shards, and deciding which to pass on.
//!
//! Anyone can invent a part and valid shards for it, so a part counts only once the caller wants
//! it. Until then its shards wait in a short queue for each sender, where a liar displaces nothing
//! but what he sent himself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tessel_protocol::{Chain, PartRef, Slot, ValidatorId};

use super::{Gathered, Relays, Shard, layout, needed, share_of_block};

/// How many full blocks' worth of one relay's shards may wait for their parts to be named.
const EARLY_BLOCKS: usize = 3;

/// What came of one shard.
#[derive(Debug, Default)]
pub struct Received {
    /// This validator is the shard's relay, and must send it to everyone.
    pub relay: bool,
    /// The shard completed a wanted part.
    pub gathered: Option<Gathered>,
    /// The shard is not what it claims, and no honest validator would have sent it.
    pub invalid: bool,
}

type PartKey = (Slot, PartRef);

enum Wanted {
    Gathering(BTreeMap<u16, Bytes>),
    Gathered,
}

struct Early {
    key: PartKey,
    index: u16,
    data: Bytes,
}

/// The shards of the current slots. The caller bounds those slots, the proposers in each, and the
/// parts that it wants.
pub struct Assembler {
    chain: Arc<Chain>,
    me: ValidatorId,
    wanted: BTreeMap<PartKey, Wanted>,
    early: BTreeMap<ValidatorId, VecDeque<Early>>,
    relayed: BTreeMap<(Slot, ValidatorId), BTreeMap<PartRef, BTreeSet<u16>>>,
}

impl Assembler {
    pub fn new(chain: Arc<Chain>, me: ValidatorId) -> Self {
        Self { chain, me, wanted: BTreeMap::new(), early: BTreeMap::new(), relayed: BTreeMap::new() }
    }

    /// Takes a shard whose slot is current, and whose proposer is one of that slot's stewards.
    pub fn receive(&mut self, from: ValidatorId, shard: &Shard) -> Received {
        let key = (shard.slot, shard.part);
        let mine = from == shard.proposer
            && Relays::new(&self.chain, shard.slot, from, &shard.part).of(shard.index) == self.me;
        if !mine && matches!(self.wanted.get(&key), Some(Wanted::Gathered)) {
            return Received::default();
        }
        if !shard.is_committed() {
            return Received { invalid: true, ..Received::default() };
        }
        match self.wanted.get_mut(&key) {
            Some(Wanted::Gathering(pieces)) => drop(pieces.insert(shard.index, shard.data.clone())),
            Some(Wanted::Gathered) => {}
            None => self.hold_early(from, Early { key, index: shard.index, data: shard.data.clone() }),
        }
        Received { relay: mine && self.claim_relay(shard), gathered: self.gather(key), invalid: false }
    }

    /// Says that the part's proposer has named it. A part is gathered once, here or in [`Self::receive`].
    pub fn want(&mut self, slot: Slot, part: PartRef) -> Option<Gathered> {
        let key = (slot, part);
        if self.wanted.contains_key(&key) {
            return None;
        }
        let pieces = self.early_of(key).map(|early| (early.index, early.data.clone())).collect();
        self.wanted.insert(key, Wanted::Gathering(pieces));
        self.keep_early(|early| early.key != key);
        self.gather(key)
    }

    /// How many different shards of a part have come, until [`needed`] have.
    pub fn held(&self, slot: Slot, part: &PartRef) -> usize {
        match self.wanted.get(&(slot, *part)) {
            Some(Wanted::Gathering(pieces)) => pieces.len(),
            Some(Wanted::Gathered) => needed(part),
            None => self.early_of((slot, *part)).map(|early| early.index).collect::<BTreeSet<_>>().len(),
        }
    }

    /// The shards that a wanted part lacks, each with its relay. None, once it has enough.
    pub fn lacking(&self, slot: Slot, proposer: ValidatorId, part: &PartRef) -> Vec<(ValidatorId, u16)> {
        let Some(Wanted::Gathering(pieces)) = self.wanted.get(&(slot, *part)) else { return Vec::new() };
        let relays = Relays::new(&self.chain, slot, proposer, part);
        let indices =
            (0..layout::code(part.bytes as usize).total as u16).filter(|at| !pieces.contains_key(at));
        indices.map(|index| (relays.of(index), index)).collect()
    }

    /// Gives up on a slot's other parts. One that is wanted again is gathered afresh.
    pub fn keep_only(&mut self, slot: Slot, parts: &[PartRef]) {
        self.wanted.retain(|key, _| key.0 != slot || parts.contains(&key.1));
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.wanted.retain(|key, _| key.0 >= slot);
        self.relayed.retain(|key, _| key.0 >= slot);
        self.keep_early(|early| early.key.0 >= slot);
    }

    fn gather(&mut self, key: PartKey) -> Option<Gathered> {
        let wanted = self.wanted.get_mut(&key)?;
        let Wanted::Gathering(pieces) = wanted else { return None };
        let pieces = (pieces.len() >= needed(&key.1)).then(|| std::mem::take(pieces))?;
        *wanted = Wanted::Gathered;
        Some(Gathered { part: key.1, pieces })
    }

    /// Relaying multiplies a shard by the number of validators, so each proposer gets one block's
    /// worth of it in a slot.
    fn claim_relay(&mut self, shard: &Shard) -> bool {
        let parts = self.relayed.entry((shard.slot, shard.proposer)).or_default();
        let with_this: Vec<_> = parts.keys().copied().chain([shard.part]).collect();
        (parts.contains_key(&shard.part) || PartRef::fit_a_block(&with_this))
            && parts.entry(shard.part).or_default().insert(shard.index)
    }

    fn hold_early(&mut self, from: ValidatorId, early: Early) {
        let queue = self.early.entry(from).or_default();
        if queue.len() >= EARLY_BLOCKS * share_of_block(&self.chain) {
            queue.pop_front();
        }
        queue.push_back(early);
    }

    fn early_of(&self, key: PartKey) -> impl Iterator<Item = &Early> {
        self.early.values().flatten().filter(move |early| early.key == key)
    }

    fn keep_early(&mut self, keep: impl Fn(&Early) -> bool) {
        self.early.retain(|_, queue| {
            queue.retain(&keep);
            !queue.is_empty()
        });
    }
}
