//! Shards of a body that is no longer being spread, for a node that missed it.
//!
//! Any node that holds the body can make any of its shards, and any half of them will do. So the asker
//! can ask many peers for a few each, and need not care which of them answer.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{BodyRef, Rules, merkle};

use super::{Gathered, cut, is_committed, layout, needed};

/// A [`Shard`](super::Shard), less what only relays need.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredShard {
    pub body: BodyRef,
    pub index: u16,
    pub path: Bytes,
    pub data: Bytes,
}

/// All the shards of a body. They take a little over twice its memory.
pub struct Coded {
    body: BodyRef,
    pieces: Vec<Bytes>,
    tree: merkle::Tree,
}

impl Coded {
    /// For a large body this takes milliseconds.
    pub fn new(rules: Rules, bytes: &[u8]) -> Self {
        let (pieces, tree) = cut(rules, bytes);
        Self { body: BodyRef { root: tree.root(), bytes: bytes.len() as u32 }, pieces, tree }
    }

    pub fn body(&self) -> BodyRef {
        self.body
    }

    pub fn shard(&self, index: u32) -> Option<StoredShard> {
        let data = self.pieces.get(index as usize)?.clone();
        let path = self.tree.path(index).iter().flat_map(|hash| hash.0).collect();
        Some(StoredShard { body: self.body, index: index as u16, path, data })
    }
}

impl Gathered {
    pub fn none_of(rules: Rules, body: BodyRef) -> Self {
        Self { rules, body, pieces: Default::default() }
    }

    /// Says whether the shard is one of this body's.
    pub fn add(&mut self, StoredShard { body, index, path, data }: &StoredShard) -> bool {
        let is_true = *body == self.body && is_committed(self.rules, body, *index, path, data);
        self.pieces.extend(is_true.then(|| (*index, data.clone())));
        is_true
    }

    /// How many more shards it takes to rebuild the body.
    pub fn short(&self) -> usize {
        needed(self.rules, &self.body).saturating_sub(self.pieces.len())
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn lacking(&self) -> impl Iterator<Item = u32> {
        let total = layout::code(self.rules, self.body.size()).total as u16;
        (0..total).filter(|index| !self.pieces.contains_key(index)).map(u32::from)
    }
}
