//! A state in pieces, each of which can be checked alone, for snapshots.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Account, Hash, StateSummary, bounded_list, merkle};

use crate::tree::tree_over;
use crate::{State, StateError};

/// What the store keeps together, and one request asks for: 256 accounts.
pub type Chunk = Subtree<CHUNK_LEVEL>;
/// What fits one datagram with its path: 16 accounts.
pub type Page = Subtree<PAGE_LEVEL>;

const CHUNK_LEVEL: u32 = 8;
const PAGE_LEVEL: u32 = 4;
const SHORT_PATH_HASHES: usize = (CHUNK_LEVEL - PAGE_LEVEL) as usize;
/// With more accounts, a page and its whole path no longer fit one datagram.
const MANY_ACCOUNTS: u32 = 1 << 21;
/// There are fewer than 2^32 accounts.
pub(crate) const MAX_PATH_HASHES: usize = (u32::BITS - PAGE_LEVEL) as usize;

/// 2^`LEVEL` consecutive accounts (the last may have fewer), and the path from their subtree to the root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subtree<const LEVEL: u32> {
    pub index: u32,
    #[borsh(deserialize_with = "bounded_list::<{ 1 << CHUNK_LEVEL }, _>")]
    pub accounts: Vec<Account>,
    #[borsh(deserialize_with = "bounded_list::<MAX_PATH_HASHES, _>")]
    pub path: Vec<Hash>,
}

impl<const LEVEL: u32> Subtree<LEVEL> {
    pub const ACCOUNTS: u32 = 1 << LEVEL;

    pub fn count(summary: &StateSummary) -> u32 {
        summary.accounts.div_ceil(Self::ACCOUNTS)
    }

    pub fn verify(&self, summary: &StateSummary) -> bool {
        self.has_its_size(summary)
            && self.climb(self.index, Self::count(summary), &self.path) == Some(summary.root)
    }

    fn has_its_size(&self, summary: &StateSummary) -> bool {
        self.index < Self::count(summary)
            && self.accounts.len() == Self::ACCOUNTS.min(summary.accounts - (self.index << LEVEL)) as usize
    }

    fn climb(&self, index: u32, count: u32, path: &[Hash]) -> Option<Hash> {
        merkle::climb(tree_over(&self.accounts).root(), index, count, path)
    }
}

impl Page {
    /// Whether its path ends at the root of its chunk. In a large state a whole path is as long as the accounts.
    pub fn is_short(&self, summary: &StateSummary) -> bool {
        Chunk::are_many(summary) && self.path.len() == SHORT_PATH_HASHES && self.is_in_full_chunk(summary)
    }

    /// Makes it [short](Self::is_short), if it may be.
    pub fn shorten(&mut self, summary: &StateSummary) {
        if Chunk::are_many(summary) && self.is_in_full_chunk(summary) {
            self.path.truncate(SHORT_PATH_HASHES);
        }
    }

    /// The root that it claims for its chunk, if that is a full one. A short page is true if a verified one claims the same.
    pub fn chunk_root(&self, summary: &StateSummary) -> Option<Hash> {
        let path = self
            .path
            .get(..SHORT_PATH_HASHES)
            .filter(|_| self.is_in_full_chunk(summary) && self.has_its_size(summary))?;
        self.climb(self.index % Chunk::PAGES, Chunk::PAGES, path)
    }

    fn is_in_full_chunk(&self, summary: &StateSummary) -> bool {
        self.index / Chunk::PAGES < summary.accounts / Chunk::ACCOUNTS
    }
}

impl Chunk {
    pub const PAGES: u32 = 1 << (CHUNK_LEVEL - PAGE_LEVEL);

    pub fn are_many(summary: &StateSummary) -> bool {
        summary.accounts > MANY_ACCOUNTS
    }

    /// Its pages without their paths, which takes no hashing.
    pub fn bare_pages(&self) -> impl Iterator<Item = Page> {
        let pages = (self.index * Self::PAGES..).zip(self.accounts.chunks(Page::ACCOUNTS as usize));
        pages.map(|(index, accounts)| Page { index, accounts: accounts.to_vec(), path: Vec::new() })
    }

    pub fn pages(&self) -> Vec<Page> {
        let mut pages = Vec::from_iter(self.bare_pages());
        let above = merkle::Tree::new(pages.iter().map(|page| tree_over(&page.accounts).root()).collect());
        for (place, page) in (0..).zip(&mut pages) {
            page.path = [&above.path(place)[..], &self.path].concat();
        }
        pages
    }
}

impl State {
    pub fn chunk(&self, index: u32) -> Option<Chunk> {
        let first = index.checked_mul(Chunk::ACCOUNTS).filter(|&first| first < self.tree.len())?;
        let accounts = self.tree.accounts_from(first).take(Chunk::ACCOUNTS as usize).collect();
        Some(Chunk { index, accounts, path: self.tree.path(first, CHUNK_LEVEL) })
    }

    /// The root of each chunk. A [`merkle::Tree`] over them has the state's root, and the chunks' paths.
    pub fn chunk_roots(&self) -> Vec<Hash> {
        self.tree.roots(CHUNK_LEVEL)
    }

    /// The state that `summary` commits to, from all its chunks or pages in order. They need not have been verified.
    pub fn from_chunks<const LEVEL: u32>(
        summary: &StateSummary,
        chunks: impl IntoIterator<Item = Subtree<LEVEL>, IntoIter: Send>,
    ) -> Result<Self, StateError> {
        let state = Self::load(chunks.into_iter().flat_map(|chunk| chunk.accounts), summary.burned)?;
        (state.summary() == *summary).then_some(state).ok_or(StateError::WrongChunks)
    }
}
