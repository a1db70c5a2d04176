//! A run: one file of sorted entries, in [pages](super::page), and then a footer and the footer's length.
//!
//! Keys are hashes, so a key says about where it is. A search takes one to three reads, with nothing in memory.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{ChainId, Height, encode};

use super::page::{Coding, Entry, PAGE_BYTES, Packer, Page};
use super::{Heights, Key};
use crate::fs::{Draft, File, Fs, seal, unseal};
use crate::{Order, StoreError};

/// A run of another version is deleted and built again, like a damaged one.
const VERSION: u32 = 1;
/// After so many guesses a search halves its range, since senders can make their ids crowd together.
const MOST_GUESSES: u32 = 4;
const PAGES_PER_READ: u64 = 16;

/// The folder of runs. Each is named by its number, and later ones have higher numbers.
pub struct Folder {
    fs: Arc<dyn Fs>,
    path: PathBuf,
    chain: ChainId,
    next_number: AtomicU64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    version: u32,
    chain: ChainId,
    coding: Coding,
    entries: u64,
    pages: u64,
    /// The start and the end of each range of heights that it has all the entries of.
    heights: Vec<(Height, Height)>,
}

pub struct Run {
    pub number: u64,
    pub entries: u64,
    coding: Coding,
    pages: u64,
    heights: Heights,
    file: Arc<dyn File>,
    is_damaged: AtomicBool,
}

impl Folder {
    pub fn new(fs: Arc<dyn Fs>, path: PathBuf, chain: ChainId) -> Self {
        Self { fs, path, chain, next_number: AtomicU64::new(0) }
    }

    /// In the order of their numbers. Drafts, and runs whose footers are damaged, are deleted. Runs that go beyond the
    /// `anchored` height are cut: the store has lost those blocks, and if operators give them up, others get their heights.
    pub fn open_runs(&self, anchored: Height) -> Result<Vec<Arc<Run>>, StoreError> {
        self.fs.create_folder(&self.path)?;
        let mut runs = Vec::new();
        for name in self.fs.list(&self.path)? {
            let number = name.parse().ok().filter(|&number| self.path_of(number).ends_with(&name));
            self.next_number.fetch_max(number.map_or(0, |number| number + 1), Relaxed);
            match number.map(|number| self.open(number).map_err(StoreError::Io)) {
                Some(Ok(Some(run))) => runs.push(Arc::new(run)),
                Some(Err(error)) if !error.is_damage() => return Err(error),
                None if !name.ends_with(".draft") => {}
                _ => self.fs.remove(&self.path.join(name))?,
            }
        }
        let goes_beyond = |run: &mut Arc<Run>| run.heights.last().is_some_and(|it| it.end - 1 > anchored);
        for run in Vec::from_iter(runs.extract_if(.., goes_beyond)) {
            // If nothing is left of it, or the disk fails, its blocks are read again.
            runs.extend(self.cut(&run, anchored).ok().map(Arc::new));
            self.fs.remove(&self.path_of(run.number))?;
            self.fs.sync_folder(&self.path)?;
        }
        Ok(runs)
    }

    /// A new run with this one's entries up to a height. Those of a lost body could not be made again.
    fn cut(&self, run: &Run, last: Height) -> io::Result<Run> {
        let (mut heights, mut cursor) = (run.heights.clone(), run.cursor());
        heights.remove(last + 1..Height(u32::MAX));
        let entries = std::iter::from_fn(|| cursor.next().transpose());
        self.write(
            &heights,
            run.entries,
            entries.filter(|it| !matches!(it, Ok((_, height)) if *height > last)),
        )
    }

    fn open(&self, number: u64) -> io::Result<Option<Run>> {
        let file = self.fs.open(&self.path_of(number))?;
        let Some(end) = file.size()?.checked_sub(4) else { return Ok(None) };
        let length = u32::try_from_slice(&file.read(end, 4)?)?;
        // A footer takes 8 bytes for each gap in the heights, so only a damaged length is anywhere near this.
        let Some(start) = end.checked_sub(length.into()).filter(|_| length < 1 << 26) else {
            return Ok(None);
        };
        let sealed = file.read(start, length as usize)?;
        let footer = unseal(&sealed).and_then(|bytes| Footer::try_from_slice(bytes).ok());
        let fits = |it: &Footer| {
            (it.version, it.chain, it.pages * PAGE_BYTES as u64) == (VERSION, self.chain, start)
        };
        Ok(footer.filter(fits).map(|footer| Run::new(number, footer, file)))
    }

    /// Makes a run of ascending entries, of which there are about `estimate`. They must be all that `heights` have.
    pub fn write(
        &self,
        heights: &Heights,
        estimate: u64,
        entries: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Run> {
        let number = self.next_number.fetch_add(1, Relaxed);
        let (first, last) = heights.first().zip(heights.last()).ok_or(ErrorKind::InvalidInput)?;
        let coding = Coding::new(number, estimate, first.start, last.end - 1);
        let heights = heights.iter().map(|range| (range.start, range.end)).collect();
        let footer = Footer { version: VERSION, chain: self.chain, coding, entries: 0, pages: 0, heights };
        self.fill(number, footer, entries).inspect_err(|_| {
            self.fs.remove(&self.path_of(number).with_added_extension("draft")).ok();
        })
    }

    fn fill(
        &self,
        number: u64,
        mut footer: Footer,
        entries: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Run> {
        let (mut draft, mut packer) =
            (Draft::new(&*self.fs, &self.path_of(number))?, Packer::new(footer.coding));
        for entry in entries {
            packer.push(entry?).map(|page| draft.push(page)).transpose()?;
            footer.entries += 1;
        }
        packer.finish().map(|page| draft.push(page)).transpose()?;
        footer.pages = draft.size() / PAGE_BYTES as u64;
        let sealed = seal(encode(&footer));
        draft.push([&sealed[..], &(sealed.len() as u32).to_le_bytes()].concat().into())?;
        Ok(Run::new(number, footer, draft.finish()?))
    }

    /// If this fails or a power cut undoes it, the next start finds the run needless again.
    pub fn remove(&self, run: &Run) {
        self.fs.remove(&self.path_of(run.number)).ok();
    }

    pub fn room(&self) -> io::Result<u64> {
        self.fs.room(&self.path)
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:012}"))
    }
}

impl Run {
    fn new(number: u64, footer: Footer, file: Arc<dyn File>) -> Self {
        let Footer { coding, entries, pages, heights, .. } = footer;
        let heights = heights.into_iter().map(|(start, end)| start..end).collect();
        Self { number, entries, coding, pages, heights, file, is_damaged: AtomicBool::new(false) }
    }

    pub fn heights(&self) -> &Heights {
        &self.heights
    }

    pub fn bytes(&self) -> u64 {
        self.pages * PAGE_BYTES as u64
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Returns whether that was known.
    pub fn mark_damaged(&self) -> bool {
        self.is_damaged.swap(true, Relaxed)
    }

    /// Adds the heights under a key to `found`.
    pub fn find(&self, key: Key, found: &mut Vec<Height>) -> io::Result<()> {
        let Some((mut number, mut page)) = self.first_page_with(key)? else { return Ok(()) };
        loop {
            let goes_on = page.last == key && number + 1 < self.pages;
            found.extend(page.take_while(|it| it.0 <= key).filter(|it| it.0 == key).map(|it| it.1));
            if !goes_on {
                return Ok(());
            }
            number += 1;
            page = self.page(number)?;
        }
    }

    /// The same for a range of heights, from one end, until it has added `limit` or more.
    pub fn find_within(
        &self,
        key: Key,
        heights: &Range<Height>,
        order: Order,
        limit: usize,
        found: &mut BTreeSet<Height>,
    ) -> io::Result<()> {
        let Some((first, page)) = self.first_page_with(key)? else { return Ok(()) };
        let mut last = first;
        if page.last == key {
            let next = Some(Key(key.0 + 1)).filter(|next| next.0 < 1 << Key::BITS);
            let beyond = next.map(|next| self.first_page_with(next)).transpose()?.flatten();
            last = beyond.map_or(self.pages - 1, |(number, _)| number);
        }
        let wanted = (key, heights.start)..(key, heights.end);
        let pages =
            self.page_reaching(wanted.start, first..last)?..=self.page_reaching(wanted.end, first..last)?;
        // A block that was pruned and fetched again may have its entries twice, and counts once.
        let mut added = BTreeSet::new();
        for number in order.of(pages) {
            added.extend(self.page(number)?.filter(|entry| wanted.contains(entry)).map(|(_, height)| height));
            if added.len() >= limit {
                break;
            }
        }
        found.extend(added);
        Ok(())
    }

    /// The first of these pages whose last entry is not below this one, or else their end.
    fn page_reaching(&self, entry: Entry, mut pages: Range<u64>) -> io::Result<u64> {
        while !pages.is_empty() {
            let middle = pages.start.midpoint(pages.end);
            if self.page(middle)?.last() < Some(entry) {
                pages.start = middle + 1
            } else {
                pages.end = middle
            }
        }
        Ok(pages.end)
    }

    /// The first page whose last key is this one or a higher one.
    fn first_page_with(&self, key: Key) -> io::Result<Option<(u64, Page)>> {
        let (mut pages, mut keys, mut guesses) = (0..self.pages, 0..1 << Key::BITS, 0);
        while !pages.is_empty() {
            let (width, span) = (u128::from(pages.end - pages.start), u128::from(keys.end - keys.start));
            let ahead = if guesses < MOST_GUESSES {
                width * u128::from(key.0 - keys.start) / span
            } else {
                width / 2
            };
            let number = pages.start + ahead as u64;
            let page = self.page(number)?;
            if page.last < key {
                (pages.start, keys.start) = (number + 1, page.last.0);
            } else if number > 0 && page.before >= key {
                (pages.end, keys.end) = (number, page.before.0 + 1);
            } else {
                return Ok(Some((number, page)));
            }
            guesses += 1;
        }
        Ok(None)
    }

    fn page(&self, number: u64) -> io::Result<Page> {
        self.check(self.file.read(number * PAGE_BYTES as u64, PAGE_BYTES)?, number)
    }

    fn check(&self, bytes: Bytes, number: u64) -> io::Result<Page> {
        Page::check(bytes, number, self.coding)
            .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "a checksum is wrong"))
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { run: self, page: None, next_page: 0, ahead: Bytes::new() }
    }
}

/// Reads all of a run, in order.
pub struct Cursor<'a> {
    run: &'a Run,
    page: Option<Page>,
    next_page: u64,
    /// The pages from that one on, as far as they have been read.
    ahead: Bytes,
}

impl Cursor<'_> {
    pub fn next(&mut self) -> io::Result<Option<Entry>> {
        loop {
            if let Some(entry) = self.page.as_mut().and_then(Page::next) {
                return Ok(Some(entry));
            }
            let pages = PAGES_PER_READ.min(self.run.pages - self.next_page) as usize;
            if pages == 0 {
                return Ok(None);
            }
            if self.ahead.is_empty() {
                self.ahead = self.run.file.read(self.next_page * PAGE_BYTES as u64, pages * PAGE_BYTES)?;
            }
            self.page = Some(self.run.check(self.ahead.split_to(PAGE_BYTES), self.next_page)?);
            self.next_page += 1;
        }
    }
}
