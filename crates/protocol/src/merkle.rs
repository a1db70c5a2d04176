//! The one Merkle tree, used for transfers, accounts and shards.
//!
//! It has the shape of RFC 6962: leaves are paired level by level, and a node left without a
//! partner moves up unchanged. The number of leaves must be committed to beside the root.

use sha2::{Digest, Sha256};
use tessel_sha256::{LEAF_PREFIX, PARENT_PREFIX};

use crate::Hash;

/// The hash of a leaf whose content is `pieces`, joined.
pub fn leaf(pieces: &[&[u8]]) -> Hash {
    let hasher = pieces.iter().fold(Sha256::new_with_prefix([LEAF_PREFIX]), Digest::chain_update);
    Hash(hasher.finalize().into())
}

pub fn parent(left: &Hash, right: &Hash) -> Hash {
    Hash(
        Sha256::new_with_prefix([PARENT_PREFIX]).chain_update(left.0).chain_update(right.0).finalize().into(),
    )
}

/// The [`leaf`] of each of many short contents. Together they take a fraction of the time.
pub fn leaves<const BYTES: usize>(contents: &[[u8; BYTES]]) -> Vec<Hash> {
    subtrees(0, contents)
}

/// The same for contents of any length.
pub fn long_leaves(contents: &[impl AsRef<[u8]>]) -> Vec<Hash> {
    let contents = Vec::from_iter(contents.iter().map(AsRef::as_ref));
    tessel_sha256::hash_each(&[LEAF_PREFIX], &contents).into_iter().map(Hash).collect()
}

/// The root over each 2^`height` leaves with these contents. The last may have fewer.
pub fn subtrees<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]]) -> Vec<Hash> {
    let (whole, rest) = contents.split_at(contents.len() >> height << height);
    let mut roots = Vec::from_iter(tessel_sha256::roots(height, whole).into_iter().map(Hash));
    roots.extend((!rest.is_empty()).then(|| Tree::new(leaves(rest)).root()));
    roots
}

/// The next level of a tree.
pub fn above(level: &[Hash]) -> Vec<Hash> {
    let (pairs, alone) = level.split_at(level.len() & !1);
    let joined = Vec::from_iter(pairs.iter().map(|hash| hash.0));
    let hashes = tessel_sha256::parents(joined.as_flattened().as_chunks().0);
    let mut above = Vec::from_iter(hashes.into_iter().map(Hash));
    above.reserve_exact(alone.len());
    above.extend(alone);
    above
}

/// A tree with all its levels, from which proofs are read.
#[derive(Debug, Clone)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let next = |level: &Vec<Hash>| (level.len() > 1).then(|| above(level));
        Self { levels: std::iter::successors(Some(leaves), next).collect() }
    }

    /// The root, which is all zeros for a tree with no leaves.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// The nodes so many steps above the leaves, if the tree is that high.
    pub fn level(&self, level: usize) -> &[Hash] {
        self.levels.get(level).map_or(&[], Vec::as_slice)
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
