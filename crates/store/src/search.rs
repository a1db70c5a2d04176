//! Finding bodies in their eras' files, after the loss of the pack that said where they are.
//!
//! A file that was a segment of the log still has its frames. Any other has its bodies in order of height, one right after
//! another, and near its end perhaps some that were abandoned. Nothing counts as found before it is checked against its header,
//! and what is found is written again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{STAMP_BYTES, Transfers, body_lengths, record_length};
use tessel_protocol::{Header, Height};

use crate::fs::{is_bad_read, read_around};
use crate::record::Kind;
use crate::{Batch, Heights, Store, StoreError};

/// One write has about so much, since votes wait for the disk. So has one read.
const PIECE_BYTES: usize = 1 << 20;
/// Among bytes that belong to no final block, it looks for so many of the next bodies,
const RESUMING_BLOCKS: usize = 16;
/// and for as many more as a bad stretch of this size may have held.
const SPOILED_BYTES: usize = 1 << 16;
/// No body begins with so many zeros, though they spell transfers.
const BLANK_BYTES: usize = 128;

/// What the store cannot do by itself.
pub trait Searcher {
    /// A body and its transfers, if this is the header's body followed by its nonces.
    fn check(&self, header: &Arc<Header>, record: Bytes) -> Option<(Bytes, Arc<Transfers>)>;

    /// Whether the search must end.
    fn is_stopped(&self) -> bool;
}

/// It searches once for each lost body, and again ever more rarely while a disk fails.
pub struct Search {
    done: Heights,
    /// Those of them that met a failure.
    failed: Heights,
    /// Since all was last well.
    steps: u64,
}

impl Search {
    /// From now on the store says which losses [await it](Store::unsearched_losses).
    pub fn begin(store: &Store) -> Self {
        store.shared.recent.write().searched = Some(Heights::new());
        Self { done: Heights::new(), failed: Heights::new(), steps: 0 }
    }

    /// Searches for the bodies up to `tip` that are newly lost, and whose headers are back.
    pub fn step(&mut self, store: &Store, tip: Height, searcher: &impl Searcher) {
        self.steps = if self.failed.is_empty() { 0 } else { self.steps + 1 };
        if self.steps.is_power_of_two() {
            std::mem::take(&mut self.failed).into_iter().for_each(|run| self.done.remove(run));
        }
        let lost = &store.inventory().lost & &Heights::from([Height(0)..tip + 1]);
        self.done = &self.done & &lost;
        let mut due = Heights::from_iter(lost.iter().flat_map(|run| self.done.gaps(run)));
        let folders = if due.is_empty() { Ok(Vec::new()) } else { store.list_eras() };
        while let Some(era) = due.last().map(|run| store.era_around(run.end - 1))
            && !searcher.is_stopped()
        {
            let heights = &due & &Heights::from([era.clone()]);
            due.remove(era.clone());
            if store.recent().holes.overlaps(&era) {
                continue;
            }
            let number = store.era_number(era.start);
            let is_done = folders.as_ref().is_ok_and(|folders| {
                folders.binary_search(&number).is_err()
                    || store.search_era(era, &heights, searcher).is_ok_and(|is_whole| is_whole)
            });
            self.failed.extend(heights.iter().filter(|_| !is_done).cloned());
            self.done.extend(heights);
            store.shared.recent.write().searched = Some(self.done.clone());
        }
    }
}

impl Store {
    /// The lost bodies that a [`Search`] may yet find.
    pub fn unsearched_losses(&self) -> Heights {
        let recent = self.recent();
        let runs =
            recent.searched.iter().flat_map(|done| recent.manifest.lost.iter().map(move |it| (done, it)));
        runs.flat_map(|(done, lost)| done.gaps(lost)).collect()
    }

    /// Says whether all could be read.
    fn search_era(
        &self,
        era: Range<Height>,
        lost: &Heights,
        searcher: &impl Searcher,
    ) -> Result<bool, StoreError> {
        let (headers, wanted, batch) = Default::default();
        let mut walk = Walk { store: self, searcher, headers, wanted, last: Height(0), batch, bytes: 0 };
        for height in (era.start.0..era.end.0).map(Height) {
            let Some(header) = self.header_at(height)? else { continue };
            if lost.contains(&height) && self.item(self.key(header.round, Kind::Body))?.is_none() {
                walk.wanted.insert(height..height + 1);
            }
            if header.body.bytes == 0 {
                walk.offer(&header, Bytes::new())?;
            } else {
                walk.headers.insert(height, header);
            }
        }
        let (number, mut is_whole) = (self.era_number(era.start), true);
        for segment in if walk.wanted.is_empty() { Vec::new() } else { self.segments_of(number)? } {
            if !walk.wanted.is_empty() && !searcher.is_stopped() {
                let (file, is_read) = self.read_whole(number, segment)?;
                is_whole &= is_read;
                walk.go_through(&file)?;
            }
        }
        walk.write().map(|()| is_whole)
    }

    fn segments_of(&self, era: u64) -> Result<Vec<u64>, StoreError> {
        let folder = self.era_folder(era);
        let mut segments = self.in_time(move || Ok(folder.numbers()?))?;
        segments.extend(self.shared.outgoing.segments_of(era));
        segments.sort_unstable();
        segments.dedup();
        Ok(segments)
    }

    /// A file of bodies with zeros for its bad sectors, and whether it has none.
    fn read_whole(&self, era: u64, segment: u64) -> Result<(Bytes, bool), StoreError> {
        let folder = self.era_folder(era);
        let path = self.shared.outgoing.path_of(era, segment).unwrap_or_else(|| folder.numbered(segment));
        let (file, size) = self.in_time(move || {
            let file = folder.open(path)?.file;
            Ok((Arc::clone(&file), file.size()? as usize))
        })?;
        let (mut bytes, mut is_whole) = (Vec::with_capacity(size), true);
        while bytes.len() < size {
            let (file, offset, length) =
                (Arc::clone(&file), bytes.len() as u64, PIECE_BYTES.min(size - bytes.len()));
            let (piece, is_read) = self.in_time(move || match file.read(offset, length) {
                Err(error) if is_bad_read(&error) => Ok((read_around(&*file, offset, length)?, false)),
                piece => Ok((piece?, true)),
            })?;
            bytes.extend_from_slice(&piece);
            is_whole &= is_read;
        }
        Ok((bytes.into(), is_whole))
    }
}

/// The search of one era.
struct Walk<'a, S> {
    store: &'a Store,
    searcher: &'a S,
    /// All of the era that have a body, since one that is not wanted still shows where the next begins.
    headers: BTreeMap<Height, Arc<Header>>,
    wanted: Heights,
    /// The last that was recognized.
    last: Height,
    batch: Batch,
    bytes: usize,
}

impl<S: Searcher> Walk<'_, S> {
    fn go_through(&mut self, file: &Bytes) -> Result<(), StoreError> {
        let (mut starts, mut skipped) = (BTreeSet::from([0]), 0);
        while let Some(offset) = starts.pop_first().filter(|&offset| offset < file.len())
            && !self.wanted.is_empty()
            && !self.searcher.is_stopped()
        {
            let rest = file.slice(offset..);
            let lengths = match self.take_frame(&rest)? {
                Some(length) => vec![length],
                None => self.take_bodies(&rest, skipped)?,
            };
            starts.extend(lengths.iter().map(|length| offset + length));
            skipped = if starts.is_empty() { skipped + 1 } else { 0 };
            starts.extend((skipped > 0).then_some(offset + 1));
        }
        Ok(())
    }

    /// The length of the frame that these bytes begin with, if they do.
    fn take_frame(&mut self, bytes: &Bytes) -> Result<Option<usize>, StoreError> {
        let Some((frame, length)) = self.store.shared.log.frame_in(bytes) else { return Ok(None) };
        for place in frame.placed().filter_map(|(_, place)| place) {
            let (height, range) =
                (place.body.height, place.offset as usize..(place.offset + place.body.size()) as usize);
            if let Some(header) = self.headers.get(&height).filter(|_| range.end <= bytes.len()).cloned()
                && (!self.wanted.contains(&height) || self.offer(&header, bytes.slice(range))?)
            {
                self.last = height;
            }
        }
        Ok(Some(length))
    }

    /// The same for each body, with its nonces. Only where one must begin is every header tried.
    fn take_bodies(&mut self, bytes: &Bytes, skipped: usize) -> Result<Vec<usize>, StoreError> {
        if bytes.iter().take(BLANK_BYTES).all(|&byte| byte == 0) {
            return Ok(Vec::new());
        }
        let next = self.headers.range(self.last + 1..).chain(self.headers.range(..=self.last));
        let (next, mut passed) = (next.map(|(_, header)| header), 0);
        let reach = next.clone().take_while(|header| {
            passed += header.body.size();
            passed <= skipped.min(SPOILED_BYTES)
        });
        let count = if skipped == 0 { usize::MAX } else { reach.count() + RESUMING_BLOCKS };
        let next = next.take(count);
        let accounts = self.headers.values().next_back().map_or(0, |header| header.state.accounts);
        let most = next.clone().map(|header| header.transfers as usize).max().unwrap_or(0);
        let lengths = Vec::from_iter(body_lengths(bytes, accounts).take(most + 1));
        // What follows a lone stamp may be the operations of the next body.
        let is_stamp = |size| size == STAMP_BYTES && lengths.first() > Some(&size);
        let fitting = next.filter(|header| {
            lengths.get(header.transfers as usize) == Some(&header.body.size())
                || is_stamp(header.body.size())
        });
        let mut found = BTreeMap::new();
        for header in Vec::from_iter(fitting.cloned()) {
            let is_twin = |body: &_| *body == header.body && self.wanted.contains(&header.height);
            if found.get(&header.body.size()).is_none_or(is_twin)
                && let Some(length) = record_length(bytes, header.body.size())
                && self.offer(&header, bytes.slice(..length))?
            {
                self.last = if found.is_empty() { header.height } else { self.last };
                found.insert(length, header.body);
                // No transfer is in two blocks, but two bodies may have the same stamp or operations.
                if header.transfers > 0 {
                    break;
                }
            }
        }
        Ok(found.into_keys().collect())
    }

    /// Says whether it is the header's, and keeps it if it is wanted.
    fn offer(&mut self, header: &Arc<Header>, record: Bytes) -> Result<bool, StoreError> {
        let Some((body, transfers)) = self.searcher.check(header, record) else { return Ok(false) };
        if self.wanted.contains(&header.height) {
            self.wanted.remove(header.height..header.height + 1);
            self.bytes += body.len();
            self.batch.recover(Arc::clone(header), body, transfers);
        }
        if self.bytes >= PIECE_BYTES {
            self.write()?;
        }
        Ok(true)
    }

    fn write(&mut self) -> Result<(), StoreError> {
        self.bytes = 0;
        if !self.batch.is_empty()
            && let Err(error) = self.store.write(std::mem::take(&mut self.batch))
        {
            // The node's next write must meet it too.
            self.store.workers()?.folding.fail(error);
            return Err(std::io::Error::other("a write failed").into());
        }
        Ok(())
    }
}
