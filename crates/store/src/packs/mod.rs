//! Packs: the final headers, the certificates and the places of bodies, in a file for each 4,096 rounds.
//!
//! A pack has compressed pages. A header carries its parent's justify certificate, and both repeat hashes, so a page
//! takes little more than its headers' own signatures and roots.

mod file;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tessel_protocol::{Certificate, Chain, Height};

use self::file::{PAGES, Row};
use crate::StoreError;
use crate::files::{Extent, Folder};
use crate::record::{Item, Key, Kind};
pub(crate) use file::{Pack, Page};

pub(crate) const PACK_ROUNDS: u64 = PAGES as u64 * PAGE_ROUNDS;
const PAGE_ROUNDS: u64 = 32;
/// An old pack keeps the last finalize certificate in each run of this many rounds. Receipts need no more, and
/// a proof of a fork needs none.
pub(crate) const THINNED_ROUNDS: u64 = 16;
const CACHED_PACKS: usize = 24;
const CACHED_PAGES: usize = 16;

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
    /// The packs that could not be read, until they can.
    failing: BTreeSet<u64>,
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
        let (pack, mut cache) = (Arc::new(Pack::open(&self.folder, number)?), self.cache.lock());
        if cache.writes == writes {
            cache.packs.push_front((number, Arc::clone(&pack)));
            cache.packs.truncate(CACHED_PACKS);
        }
        Ok(pack)
    }

    /// Reads every page, and returns the heights of the headers.
    pub fn read_whole(&self, number: u64) -> Result<Option<Range<Height>>, StoreError> {
        let pack = self.open(number)?;
        pack.read_all().map(|()| pack.heights())
    }

    pub fn note_failure(&self, number: u64) {
        self.cache.lock().failing.insert(number);
    }

    pub fn are_any_failing(&self) -> bool {
        !self.cache.lock().failing.is_empty()
    }

    /// Opens those packs anew, since the operator may have replaced or removed one. Until `is_over` says that its failure
    /// is, a pack stays open as it was, and what is cached of it can still be read.
    pub fn retry(&self, is_over: impl Fn(u64, Result<(), StoreError>) -> bool) {
        let failing = self.cache.lock().failing.clone();
        for number in failing {
            if is_over(number, Pack::open(&self.folder, number).and_then(|pack| pack.read_all())) {
                let mut cache = self.cache.lock();
                cache.failing.remove(&number);
                cache.packs.retain(|(cached, _)| *cached != number);
            }
        }
    }

    /// The open packs that the next fold should write anew.
    pub fn unmended(&self) -> impl Iterator<Item = u64> {
        let open = self.cache.lock().packs.clone().into_iter();
        open.filter(|(_, pack)| pack.is_unmended.load(Relaxed)).map(|(number, _)| number)
    }

    /// An open pack that has this height.
    pub fn cached_with(&self, height: Height) -> Option<Arc<Pack>> {
        let cache = self.cache.lock();
        cache.packs.iter().map(|(_, pack)| pack).find(|pack| pack.page_with(height).is_some()).cloned()
    }

    pub fn page(&self, pack: &Pack, page: usize) -> Result<Arc<Page>, StoreError> {
        let name = pack.name_of(page);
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
        let old = match change.exists.then(|| self.open(number)) {
            Some(Err(StoreError::Damaged(_))) if change.is_replaceable => None,
            old => old.transpose()?,
        };
        let mut items = change.items.into_iter().peekable();
        let page = |index| {
            let new = Vec::from_iter(std::iter::from_fn(|| items.next_if(|(key, _)| page_of(*key) == index)));
            let mut page = match old.as_ref().map(|old| {
                (old, (change.thins_all || change.clears || !new.is_empty()).then(|| old.read(index)))
            }) {
                None => Page::new(),
                Some((old, None)) => return old.unchanged(index),
                Some((old, Some(Err(StoreError::Damaged(_))))) if new.is_empty() && !change.clears => {
                    return old.unchanged(index);
                }
                Some((_, Some(Err(StoreError::Damaged(_))))) if change.is_replaceable => Page::new(),
                Some((_, Some(page))) => page?,
            };
            page.extend(new);
            if change.is_thin {
                thin(&mut page);
                change.chain.as_ref().inspect(|chain| prefer_carried(&mut page, chain));
            }
            Row::of(&page)
        };
        Pack::write(&self.folder, number, (0..PAGES).map(page).collect::<Result<_, _>>()?)?;
        let mut cache = self.cache.lock();
        cache.writes += 1;
        cache.packs.retain(|(cached, _)| *cached != number);
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Change {
    /// Whether the manifest lists the pack.
    pub exists: bool,
    /// Whether what is beyond repair may be written over, as it is being fetched again.
    pub is_replaceable: bool,
    /// Whether that goes even where nothing takes its place.
    pub clears: bool,
    /// In order.
    pub items: Vec<(Key, Item)>,
    pub is_thin: bool,
    /// Whether it was not thin before.
    pub thins_all: bool,
    /// In the latest epoch.
    pub chain: Option<Chain>,
}

impl Change {
    /// It only empties the pages that are beyond repair.
    pub fn clearing() -> Self {
        Self { exists: true, is_replaceable: true, clears: true, ..Self::default() }
    }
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
    let Some(epoch) = page.keys().next().map(Key::epoch) else { return };
    let Some(chain) = &chain.in_epoch(epoch) else { return };
    let differs = |carried: &&Certificate| {
        let own = page.get(&Key::of_vote(epoch, &carried.vote)).and_then(Item::certificate);
        own.is_some_and(|own| own.vote == carried.vote && **own != **carried)
    };
    let carried = page.values().filter_map(|item| item.header()?.parent_certificate.as_ref());
    let others = Vec::from_iter(carried.filter(differs).cloned());
    let verified = if others.is_empty() { None } else { Certificate::verify_all(others, chain) };
    page.extend(
        verified.iter().flatten().map(|it| (Key::of_vote(epoch, &it.vote), Item::Certificate(it.shared()))),
    );
}
