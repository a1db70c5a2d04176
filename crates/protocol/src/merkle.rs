//! The one Merkle tree, used for transfers, accounts and shards.
//!
//! It has the shape of RFC 6962: leaves are paired level by level, and a node left without a
//! partner moves up unchanged. The number of leaves must be committed to beside the root.

use sha2::{Digest, Sha256};

use crate::Hash;

/// The hash of a leaf whose content is `pieces`, joined.
pub fn leaf(pieces: &[&[u8]]) -> Hash {
    let hasher = pieces.iter().fold(Sha256::new_with_prefix([0]), Digest::chain_update);
    Hash(hasher.finalize().into())
}

pub fn parent(left: &Hash, right: &Hash) -> Hash {
    Hash(Sha256::new_with_prefix([1]).chain_update(left.0).chain_update(right.0).finalize().into())
}

/// A tree with all its levels, from which proofs are read.
#[derive(Debug, Clone)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let join = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| parent(&pair[0], right));
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| level.chunks(2).map(join).collect());
        Self { levels: std::iter::successors(Some(leaves), above).collect() }
    }

    /// The root, which is all zeros for a tree with no leaves.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// The siblings on the way from a leaf up to the root.
    pub fn path(&self, index: u32) -> Vec<Hash> {
        let sibling = |(depth, level): (usize, &Vec<Hash>)| level.get((index as usize >> depth) ^ 1).copied();
        self.levels.iter().enumerate().filter_map(sibling).collect()
    }
}

/// The root that `path` leads to from leaf `index` of `count`, if it has the right length.
pub fn climb(leaf: Hash, mut index: u32, mut count: u32, path: &[Hash]) -> Option<Hash> {
    if index >= count {
        return None;
    }
    let (mut node, mut siblings) = (leaf, path.iter());
    while count > 1 {
        if index % 2 == 1 {
            node = parent(siblings.next()?, &node);
        } else if index + 1 < count {
            node = parent(&node, siblings.next()?);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }
    siblings.next().is_none().then_some(node)
}
