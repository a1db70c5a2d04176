//! A state in pieces, each of which can be checked alone, for snapshots.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Account, Hash, StateSummary, bounded_list, merkle};

use crate::tree::tree_over;
use crate::{State, StateError};

/// A chunk is a whole subtree of this level, so one path proves all of it.
const SUBTREE_LEVEL: u32 = 14;
const ACCOUNTS: u32 = 1 << SUBTREE_LEVEL;
/// There are fewer than 2^32 accounts.
const MAX_PATH_HASHES: usize = (u32::BITS - SUBTREE_LEVEL) as usize;

/// 16,384 consecutive accounts (the last chunk may have fewer), and the path from their subtree to the root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub index: u32,
    #[borsh(deserialize_with = "bounded_list::<{ ACCOUNTS as usize }, _>")]
    pub accounts: Vec<Account>,
    #[borsh(deserialize_with = "bounded_list::<MAX_PATH_HASHES, _>")]
    pub path: Vec<Hash>,
}

impl Chunk {
    pub fn count(summary: &StateSummary) -> u32 {
        summary.accounts.div_ceil(ACCOUNTS)
    }

    /// About how long the largest chunk of this state is.
    pub fn most_bytes(summary: &StateSummary) -> u64 {
        u64::from(summary.accounts.min(ACCOUNTS)) * size_of::<Account>() as u64
    }

    pub fn verify(&self, summary: &StateSummary) -> bool {
        let count = Self::count(summary);
        self.index < count
            && self.accounts.len() == ACCOUNTS.min(summary.accounts - self.index * ACCOUNTS) as usize
            && merkle::climb(tree_over(&self.accounts).root(), self.index, count, &self.path)
                == Some(summary.root)
    }
}

impl State {
    pub fn chunk(&self, index: u32) -> Option<Chunk> {
        let first = index.checked_mul(ACCOUNTS).filter(|&first| first < self.tree.len())?;
        let accounts = (first..=first + (ACCOUNTS - 1)).map_while(|number| self.get(number)).collect();
        Some(Chunk { index, accounts, path: self.tree.path(first, SUBTREE_LEVEL) })
    }

    /// The state that `summary` commits to, from all its chunks in order. They need not have been verified.
    pub fn from_chunks(
        summary: &StateSummary,
        chunks: impl IntoIterator<Item = Chunk>,
    ) -> Result<Self, StateError> {
        let state = Self::load(chunks.into_iter().flat_map(|chunk| chunk.accounts), summary.burned)?;
        (state.summary() == *summary).then_some(state).ok_or(StateError::WrongChunks)
    }
}
