//! Packs: the final headers, the certificates and the places of bodies, in a file for each 4,096 rounds.
//!
//! A pack is a table and then compressed pages. A header carries its parent's justify certificate, and both
//! repeat hashes, so a page takes little more than its headers' own signatures and roots.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tessel_protocol::{Certificate, Chain, Height, encode};

use crate::StoreError;
use crate::files::{Extent, Folder, Reader, compress};
use crate::fs::{CHECKSUM_BYTES, Draft, seal, unseal};
use crate::record::{Item, Key, Kind};

pub(crate) const PACK_ROUNDS: u64 = PAGES as u64 * PAGE_ROUNDS;
const PAGES: usize = 128;
const PAGE_ROUNDS: u64 = 32;
/// An old pack keeps the last finalize certificate in each run of this many rounds. Receipts need no more, and
/// a proof of a fork needs none.
pub(crate) const THINNED_ROUNDS: u64 = 16;
const TABLE_BYTES: usize = 8 + PAGES * 28 + CHECKSUM_BYTES;
const CACHED_PACKS: usize = 24;
const CACHED_PAGES: usize = 16;

pub(crate) type Page = BTreeMap<Key, Item>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Table {
    number: u64,
    rows: [Row; PAGES],
}

#[derive(Default, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Row {
    /// Empty if the page is.
    page: Extent,
    first_height: Height,
    headers: u32,
}

impl Row {
    fn heights(&self) -> Option<Range<Height>> {
        (self.headers > 0).then(|| self.first_height..self.first_height + self.headers)
    }
}

pub(crate) struct Pack {
    reader: Reader,
    table: Table,
}

impl Pack {
    /// Those of its final headers.
    pub fn heights(&self) -> Option<Range<Height>> {
        let mut pages = self.table.rows.iter().filter_map(Row::heights);
        pages.next().map(|first| first.start..pages.next_back().unwrap_or(first).end)
    }

    pub fn page_with(&self, height: Height) -> Option<usize> {
        self.table.rows.iter().position(|row| row.heights().is_some_and(|it| it.contains(&height)))
    }

    fn read(&self, page: usize) -> Result<Page, StoreError> {
        let extent = self.table.rows[page].page;
        if extent.length == 0 { Ok(Page::new()) } else { self.reader.expanded(extent) }
    }
}

pub(crate) fn pack_of(key: Key) -> u64 {
    key.position / PACK_ROUNDS
}

pub(crate) fn page_of(key: Key) -> usize {
    (key.position % PACK_ROUNDS / PAGE_ROUNDS) as usize
}

/// The pages of a pack that may have keys from `first` to `last`.
pub(crate) fn pages_between(pack: u64, first: Key, last: Key) -> Range<usize> {
    let start = if pack == pack_of(first) { page_of(first) } else { 0 };
    start..if pack == pack_of(last) { page_of(last) + 1 } else { PAGES }
}

pub(crate) struct Packs {
    folder: Folder,
    /// Tools that open a store do not give it, and their folds keep both copies of a certificate.
    pub chain: OnceLock<Chain>,
    cache: Mutex<Cache>,
}

/// The most recently used come first. Nobody waits for the disk while holding it.
#[derive(Default)]
struct Cache {
    /// How many packs have been written. One that was opened before the last may be out of date.
    writes: u64,
    packs: VecDeque<(u64, Arc<Pack>)>,
    pages: VecDeque<((u64, Extent), Arc<Page>)>,
}

fn recall<K: PartialEq, V: Clone>(cache: &mut VecDeque<(K, V)>, key: &K) -> Option<V> {
    let entry = cache.remove(cache.iter().position(|(it, _)| it == key)?)?;
    Some(cache.push_front_mut(entry).1.clone())
}

impl Packs {
    pub fn new(folder: Folder) -> Self {
        Self { folder, chain: OnceLock::new(), cache: Mutex::default() }
    }

    pub fn open(&self, number: u64) -> Result<Arc<Pack>, StoreError> {
        let mut cache = self.cache.lock();
        if let Some(pack) = recall(&mut cache.packs, &number) {
            return Ok(pack);
        }
        let writes = cache.writes;
        drop(cache);
        let reader = self.folder.open(self.folder.numbered(number))?;
        let table = unseal(&reader.read(0, TABLE_BYTES)?).and_then(|it| borsh::from_slice::<Table>(it).ok());
        let table = table.filter(|table| table.number == number).ok_or_else(|| reader.broken(0))?;
        let (pack, mut cache) = (Arc::new(Pack { reader, table }), self.cache.lock());
        if cache.writes == writes {
            cache.packs.push_front((number, Arc::clone(&pack)));
            cache.packs.truncate(CACHED_PACKS);
        }
        Ok(pack)
    }

    /// An open pack that has this height.
    pub fn cached_with(&self, height: Height) -> Option<Arc<Pack>> {
        let cache = self.cache.lock();
        cache.packs.iter().map(|(_, pack)| pack).find(|pack| pack.page_with(height).is_some()).cloned()
    }

    pub fn page(&self, pack: &Pack, page: usize) -> Result<Arc<Page>, StoreError> {
        let name = (pack.table.number, pack.table.rows[page].page);
        if let Some(page) = recall(&mut self.cache.lock().pages, &name) {
            return Ok(page);
        }
        let (page, mut cache) = (Arc::new(pack.read(page)?), self.cache.lock());
        cache.pages.push_front((name, Arc::clone(&page)));
        cache.pages.truncate(CACHED_PAGES);
        Ok(page)
    }

    /// Writes a pack anew, with these items added. Doing so twice gives the same.
    pub fn write(&self, number: u64, change: Change) -> Result<(), StoreError> {
        let old = change.exists.then(|| self.open(number)).transpose()?;
        let (mut table, mut pieces) = (Table { number, rows: [Row::default(); PAGES] }, Vec::new());
        let (mut offset, mut items) = (TABLE_BYTES as u64, change.items.into_iter().peekable());
        for (index, row) in table.rows.iter_mut().enumerate() {
            let new = Vec::from_iter(std::iter::from_fn(|| items.next_if(|(key, _)| page_of(*key) == index)));
            let piece = match &old {
                Some(old) if new.is_empty() && !change.thins_all => {
                    *row = old.table.rows[index];
                    old.reader.read(row.page.offset, row.page.length as usize)?
                }
                _ => {
                    let mut page = old.as_ref().map_or(Ok(Page::new()), |old| old.read(index))?;
                    page.extend(new);
                    if change.is_thin {
                        thin(&mut page);
                        self.chain.get().inspect(|chain| prefer_carried(&mut page, chain));
                    }
                    let mut heights = page.values().filter_map(Item::header).map(|header| header.height);
                    let (headers, first_height) =
                        (heights.clone().count() as u32, heights.next().unwrap_or_default());
                    let piece = if page.is_empty() { Default::default() } else { compress(&page)? };
                    *row = Row { page: Extent::of(&piece, offset), first_height, headers };
                    piece
                }
            };
            row.page.offset = offset;
            offset += piece.len() as u64;
            pieces.push(piece);
        }
        let mut draft = Draft::new(&*self.folder.fs, &self.folder.numbered(number))?;
        [seal(encode(&table))].into_iter().chain(pieces).try_for_each(|piece| draft.push(piece))?;
        draft.finish()?;
        let mut cache = self.cache.lock();
        cache.writes += 1;
        cache.packs.retain(|(cached, _)| *cached != number);
        Ok(())
    }
}

pub(crate) struct Change {
    /// Whether the manifest lists the pack.
    pub exists: bool,
    /// In order.
    pub items: Vec<(Key, Item)>,
    pub is_thin: bool,
    /// Whether it was not thin before.
    pub thins_all: bool,
}

/// Each block is still covered by a certificate that stays: the last of its run, or a later one.
fn thin(page: &mut Page) {
    let finalizes_a_header = |(key, item): (&Key, &Item)| {
        let header = page.get(&Key { kind: Kind::Header, ..*key })?.header()?;
        (key.kind == Kind::Finalize && item.certificate()?.vote.target() == header.checkpoint())
            .then_some(*key)
    };
    let keys = Vec::from_iter(page.iter().filter_map(finalizes_a_header));
    for pair in
        keys.windows(2).filter(|it| it[0].position / THINNED_ROUNDS == it[1].position / THINNED_ROUNDS)
    {
        page.remove(&pair[0]);
    }
}

/// A node's own justify certificate often has other signers than the one that the next header carries. Either proves
/// the vote, and only a second copy of the carried one compresses to nothing. A quorum that forks could finalize a header
/// with a false one, so that is checked first.
fn prefer_carried(page: &mut Page, chain: &Chain) {
    let differs = |carried: &&Certificate| {
        let own = page.get(&Key::of_vote(&carried.vote)).and_then(Item::certificate);
        own.is_some_and(|own| own.vote == carried.vote && **own != **carried)
    };
    let carried = page.values().filter_map(|item| item.header()?.parent_certificate.as_ref());
    let others = Vec::from_iter(carried.filter(differs).cloned());
    let verified = if others.is_empty() { None } else { Certificate::verify_all(others, chain) };
    page.extend(verified.iter().flatten().map(|it| (Key::of_vote(&it.vote), Item::Certificate(it.shared()))));
}
