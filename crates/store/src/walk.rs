//! Recognizing the bodies of one era in bytes that the [search](crate::search) has read.
//!
//! A file that was a segment of the log still has its frames. Any other has its bodies in order of height, one right after
//! another, and near its end perhaps some that were abandoned. Nothing counts as found before it is checked against its header,
//! and what is found is written again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tessel_ledger::{STAMP_BYTES, body_lengths, record_length};
use tessel_protocol::{Header, Height};

use crate::record::{Item, Kind};
use crate::{Batch, Heights, Searcher, Store, StoreError};

/// One write has about so much, since votes wait for the disk.
const WRITE_BYTES: usize = 1 << 20;
/// Among bytes that belong to no final block, it looks for so many of the next bodies and of the wanted ones,
const RESUMING_BLOCKS: usize = 16;
/// and for as many more as a bad stretch of this size may have held.
const SPOILED_BYTES: usize = 1 << 16;
/// Any other wanted body is tried where its number of transfers and its size fit, until so much has been tried in vain.
const GUESSED_BYTES: usize = 64 << 20;
/// What a try costs apart from its body, and what the reading of a transfer does, as bytes of a body.
const GUESS_BYTES: usize = 2_048;
const TRANSFER_BYTES: usize = 8;
/// No body begins with so many zeros, though they spell transfers.
const BLANK_BYTES: usize = 128;

pub(crate) struct Walk<'a, S> {
    store: &'a Store,
    searcher: &'a S,
    /// All of the era that have a body, since one that is not wanted still shows where the next begins.
    headers: BTreeMap<Height, Arc<Header>>,
    wanted: Heights,
    /// Those that have transfers, by the number of those and their size.
    shapes: BTreeMap<(usize, usize), Vec<Arc<Header>>>,
    guessed_bytes: usize,
    /// The blocks with no body that are wanted too. They leave no trace in most files.
    empty: BTreeMap<Height, Arc<Header>>,
    /// The segments that the wanted bodies were written to, if the store knows that of each.
    homes: Option<BTreeSet<u64>>,
    /// The last that was recognized.
    last: Height,
    batch: Batch,
    bytes: usize,
}

impl<'a, S: Searcher> Walk<'a, S> {
    pub fn begin(
        store: &'a Store,
        searcher: &'a S,
        era: Range<Height>,
        sought: &Heights,
    ) -> Result<Self, StoreError> {
        let (headers, wanted, shapes, guessed_bytes, empty, batch) = Default::default();
        let (homes, last) = (Some(BTreeSet::new()), Height(0));
        let mut walk = Self {
            store,
            searcher,
            headers,
            wanted,
            shapes,
            guessed_bytes,
            empty,
            homes,
            last,
            batch,
            bytes: 0,
        };
        for height in (era.start.0..era.end.0).map(Height) {
            let Some(header) = store.header_at(height)? else { continue };
            if sought.contains(&height) {
                walk.want(&header)?;
            }
            if header.body.bytes > 0 {
                walk.headers.insert(height, header);
            }
        }
        Ok(walk)
    }

    fn want(&mut self, header: &Arc<Header>) -> Result<(), StoreError> {
        let height = header.height;
        let item = self.store.item(self.store.key(header.round, Kind::Body))?;
        let place = item.as_ref().and_then(Item::place).filter(|_| self.store.once_held(height));
        if header.body.bytes == 0 {
            self.empty.insert(height, Arc::clone(header));
            return Ok(());
        }
        self.wanted.insert(height..height + 1);
        if header.transfers > 0 {
            let shape = (header.transfers as usize, header.body.size());
            self.shapes.entry(shape).or_default().push(Arc::clone(header));
        }
        match (place, &mut self.homes) {
            (Some(place), Some(homes)) => _ = homes.insert(place.segment),
            _ => self.homes = None,
        }
        Ok(())
    }

    pub fn goes_on(&self) -> bool {
        !self.wanted.is_empty() && !self.searcher.is_stopped()
    }

    /// Whether the [survey](crate::Survey) tries all that is wanted in the era's file of this segment. It writes nothing again.
    pub fn leaves_to_survey(&self, segment: u64) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.contains(&segment))
    }

    /// Reads what is said to be the body at this height, with its nonces, if that is still wanted.
    pub fn take(&mut self, height: Height, read: impl FnOnce() -> Bytes) -> Result<(), StoreError> {
        let header = self.headers.get(&height).filter(|_| self.wanted.contains(&height) && self.goes_on());
        header.cloned().map_or(Ok(()), |header| self.offer(&header, read()).map(drop))
    }

    /// Empty blocks come back only beside held ones, or each era that nobody has would leave thousands of runs.
    pub fn finish(mut self) -> Result<(), StoreError> {
        self.write()?;
        let (held, empty) = (self.store.held()?, std::mem::take(&mut self.empty));
        for run in Heights::from_iter(empty.keys().map(|&height| height..height + 1)) {
            if self.wanted.is_empty() || held.contains(&(run.start - 1)) || held.contains(&run.end) {
                self.wanted.insert(run.clone());
                empty.range(run).try_for_each(|(_, header)| self.offer(header, Bytes::new()).map(drop))?;
            }
        }
        self.write()
    }

    pub fn go_through(&mut self, file: &Bytes) -> Result<(), StoreError> {
        let (mut starts, mut skipped) = (BTreeSet::from([0]), 0);
        while let Some(offset) = starts.pop_first().filter(|&offset| offset < file.len())
            && self.goes_on()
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
            let (height, range) = (place.body.height, place.range());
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
        let wanted = self.wanted.iter().flat_map(|run| self.headers.range(run.clone()));
        let wanted = wanted.map(|(_, header)| header).take(if skipped == 0 { 0 } else { RESUMING_BLOCKS });
        let next = next.take(count).chain(Vec::from_iter(wanted));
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
        if found.is_empty() && skipped > 0 {
            self.guess(bytes, accounts)
        } else {
            Ok(found.into_keys().collect())
        }
    }

    /// The same for the wanted bodies that are not near the last.
    fn guess(&mut self, bytes: &Bytes, accounts: u32) -> Result<Vec<usize>, StoreError> {
        let most = self.shapes.keys().next_back().map_or(0, |(transfers, _)| *transfers);
        for shape @ (_, size) in body_lengths(bytes, accounts).take(most + 1).enumerate().skip(1) {
            self.guessed_bytes += TRANSFER_BYTES;
            if self.guessed_bytes >= GUESSED_BYTES {
                break;
            }
            let Some(headers) = self.shapes.get(&shape).cloned() else { continue };
            let Some(length) = record_length(bytes, size) else { continue };
            for header in headers {
                if self.guessed_bytes < GUESSED_BYTES && self.offer(&header, bytes.slice(..length))? {
                    self.last = header.height;
                    return Ok(vec![length]);
                }
                self.guessed_bytes += GUESS_BYTES + size;
            }
        }
        Ok(Vec::new())
    }

    /// Says whether it is the header's, and keeps it if it is wanted.
    fn offer(&mut self, header: &Arc<Header>, record: Bytes) -> Result<bool, StoreError> {
        let Some((body, transfers)) = self.searcher.check(header, record) else { return Ok(false) };
        if self.wanted.contains(&header.height) {
            self.wanted.remove(header.height..header.height + 1);
            self.bytes += body.len();
            self.batch.recover(Arc::clone(header), body, transfers);
        }
        if self.bytes >= WRITE_BYTES {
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
