//! A state in pieces, each of which can be checked alone, for snapshots.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Account, AccountNumber, Hash, Settings, StateSummary, bounded_list, merkle};

use crate::tree::tree_over;
use crate::{Piece, Record, Records, State, StateError};

/// What the store keeps together, and one request asks for: 256 accounts.
pub type Chunk = Subtree<CHUNK_LEVEL>;
/// What fits one datagram with its path, if none has settings: 16 accounts.
pub type Page = Subtree<PAGE_LEVEL>;

const CHUNK_LEVEL: u32 = 8;
const PAGE_LEVEL: u32 = 4;
const SHORT_PATH_HASHES: usize = (CHUNK_LEVEL - PAGE_LEVEL) as usize;
/// With more accounts, a page and its whole path no longer fit one datagram.
const MANY_ACCOUNTS: u32 = 1 << 21;
/// There are fewer than 2^32 accounts.
pub(crate) const MAX_PATH_HASHES: usize = (u32::BITS - PAGE_LEVEL) as usize;

/// Is added to the index in the Borsh of a subtree whose settings follow. So any other is as earlier releases have it.
const WITH_SETTINGS: u32 = 1 << 31;

/// 2^`LEVEL` consecutive accounts (the last may have fewer), and the path from their subtree to the root.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Subtree<const LEVEL: u32> {
    pub index: u32,
    pub accounts: Vec<Account>,
    /// Those that its accounts have, each with its place among them, ascending. Their pieces travel apart, in bundles.
    pub settings: Vec<(u32, Settings)>,
    pub path: Vec<Hash>,
}

impl<const LEVEL: u32> BorshSerialize for Subtree<LEVEL> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_index(self.index, &self.settings, writer)?;
        (&self.accounts, &self.path).serialize(writer)
    }
}

impl<const LEVEL: u32> BorshDeserialize for Subtree<LEVEL> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (index, settings) = read_index(reader)?;
        let accounts = bounded_list::<{ 1 << CHUNK_LEVEL }, _>(reader)?;
        Ok(Self { index, accounts, settings, path: bounded_list::<MAX_PATH_HASHES, _>(reader)? })
    }
}

pub(crate) fn write_index(
    index: u32,
    settings: &[(u32, Settings)],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if settings.is_empty() {
        index.serialize(writer)
    } else {
        (index | WITH_SETTINGS, settings).serialize(writer)
    }
}

pub(crate) fn read_index(reader: &mut impl io::Read) -> io::Result<(u32, Vec<(u32, Settings)>)> {
    let index = u32::deserialize_reader(reader)?;
    if index < WITH_SETTINGS {
        return Ok((index, Vec::new()));
    }
    let settings = Some(bounded_list::<{ 1 << CHUNK_LEVEL }, _>(reader)?).filter(|it| !it.is_empty());
    Ok((index - WITH_SETTINGS, settings.ok_or(io::ErrorKind::InvalidData)?))
}

impl<const LEVEL: u32> Subtree<LEVEL> {
    pub const ACCOUNTS: u32 = 1 << LEVEL;
    /// What an account's settings add to it, if they name no spending key.
    pub const SETTINGS_BYTES: u64 = 71;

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
        let places = self.settings.iter().map(|&(place, _)| place as usize).chain([self.accounts.len()]);
        places.is_sorted_by(|a, b| a < b).then(|| merkle::climb(self.root(), index, count, path))?
    }

    fn root(&self) -> Hash {
        tree_over(&self.accounts, self.settings.iter().copied()).root()
    }

    /// Each with its account's number.
    pub fn numbered_settings(&self) -> impl Iterator<Item = (AccountNumber, &Settings)> {
        self.settings.iter().map(|(place, settings)| ((self.index << LEVEL).wrapping_add(*place), settings))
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
        (0..).zip(self.accounts.chunks(Page::ACCOUNTS as usize)).map(|(page, accounts)| {
            let settings = self.settings.iter().filter(|(place, _)| place / Page::ACCOUNTS == page);
            let settings = settings.map(|&(place, settings)| (place % Page::ACCOUNTS, settings)).collect();
            Page {
                index: self.index * Self::PAGES + page,
                accounts: accounts.to_vec(),
                settings,
                path: Vec::new(),
            }
        })
    }

    pub fn pages(&self) -> Vec<Page> {
        let mut pages = Vec::from_iter(self.bare_pages());
        let above = merkle::Tree::new(pages.iter().map(Page::root).collect());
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
        let settings = self.records().settings_from(first, Chunk::ACCOUNTS).collect();
        Some(Chunk { index, accounts, settings, path: self.tree.path(first, CHUNK_LEVEL) })
    }

    /// The root of each chunk. A [`merkle::Tree`] over them has the state's root, and the chunks' paths.
    pub fn chunk_roots(&self) -> Vec<Hash> {
        self.tree.roots(CHUNK_LEVEL)
    }

    /// The state that `summary` commits to, from all its chunks or pages in order, and its records. They need not have
    /// been verified.
    pub fn from_chunks<const LEVEL: u32>(
        summary: &StateSummary,
        chunks: impl IntoIterator<Item = Subtree<LEVEL>, IntoIter: Send>,
        records: Records,
    ) -> Result<Self, StateError> {
        let state =
            Self::load_with(chunks.into_iter().flat_map(|chunk| chunk.accounts), records, summary.burned)?;
        (state.summary() == *summary).then_some(state).ok_or(StateError::WrongChunks)
    }
}

impl Records {
    /// Those of a state's verified pages, given some of them, and the pieces of all its other accounts in order.
    pub fn of_pages(pages: &[Page], known: &Self, mut pieces: &[Piece]) -> Option<Self> {
        let record = |(number, settings): (AccountNumber, &Settings)| {
            Some((number, Record::of(settings, pieces.split_off(..settings.pieces.try_into().ok()?)?)?))
        };
        let others = pages.iter().flat_map(Page::numbered_settings).filter(|it| known.get(it.0).is_none());
        let mut all = known.clone();
        others.map(record).try_for_each(|made| made.map(|made| all.extend([made])))?;
        Some(all)
    }
}
