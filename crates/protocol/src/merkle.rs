//! The one Merkle tree, used for transfers, accounts and shards.
//!
//! It has the shape of RFC 6962: leaves are paired level by level, and a node left without a
//! partner moves up unchanged. The number of leaves must be committed to beside the root.

use sha2::{Digest, Sha256, block_api::compress256};

use crate::Hash;

/// SHA-256's state before any block, from FIPS 180-4.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
/// What fits one block, beside its prefix and the padding.
const SHORT_LEAF_BYTES: usize = 54;

/// The hash of a leaf whose content is `pieces`, joined.
#[inline]
pub fn leaf(pieces: &[&[u8]]) -> Hash {
    if pieces.iter().map(|piece| piece.len()).sum::<usize>() <= SHORT_LEAF_BYTES {
        return in_blocks::<1>(0, pieces);
    }
    let hasher = pieces.iter().fold(Sha256::new_with_prefix([0]), Digest::chain_update);
    Hash(hasher.finalize().into())
}

pub fn parent(left: &Hash, right: &Hash) -> Hash {
    in_blocks::<2>(1, &[&left.0, &right.0])
}

/// SHA-256 of a message that takes just so many blocks. The library's buffering would add a third to the time.
#[inline]
fn in_blocks<const BLOCKS: usize>(prefix: u8, pieces: &[&[u8]]) -> Hash {
    let (mut blocks, mut length, mut state) = ([[0; 64]; BLOCKS], 1, INITIAL_STATE);
    let bytes = blocks.as_flattened_mut();
    for piece in pieces {
        bytes[length..length + piece.len()].copy_from_slice(piece);
        length += piece.len();
    }
    (bytes[0], bytes[length]) = (prefix, 0x80);
    bytes[64 * BLOCKS - 8..].copy_from_slice(&(8 * length as u64).to_be_bytes());
    compress256(&mut state, &blocks);
    let mut hash = Hash::ZERO;
    hash.0.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    hash
}

/// The root over the first `MOST` leaves, or all if there are fewer, with nothing allocated.
pub fn root_of_first<const MOST: usize>(leaves: impl Iterator<Item = Hash>) -> Hash {
    let mut level = [Hash::ZERO; MOST];
    let mut count = level.iter_mut().zip(leaves).map(|(place, leaf)| *place = leaf).count();
    while count > 1 {
        for place in 0..count.div_ceil(2) {
            level[place] = join(&level[2 * place..count]);
        }
        count = count.div_ceil(2);
    }
    level[0]
}

/// The node above the first two, or the first if it is alone.
fn join(nodes: &[Hash]) -> Hash {
    nodes.get(1).map_or(nodes[0], |right| parent(&nodes[0], right))
}

/// A tree with all its levels, from which proofs are read.
#[derive(Debug, Clone)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| level.chunks(2).map(join).collect());
        Self { levels: std::iter::successors(Some(leaves), above).collect() }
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
