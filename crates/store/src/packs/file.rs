//! The file of one pack: a table, the pages, two parities, and the table again.
//!
//! A node keeps a pack for ever, so it mends rot by itself. One parity is the XOR of the even pages and the other of
//! the odd, so that a bad sector may span two.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{Height, encode};

use crate::StoreError;
use crate::files::{Extent, Folder, Reader, compress};
use crate::fs::{CHECKSUM_BYTES, Draft, seal, unseal};
use crate::record::{Item, Key};

pub(super) const PAGES: usize = 128;
const PARITIES: usize = 2;
const EXTENT_BYTES: usize = 20;
const TABLE_BYTES: usize = 8 + PAGES * (EXTENT_BYTES + 8) + PARITIES * EXTENT_BYTES + CHECKSUM_BYTES;

pub(crate) type Page = BTreeMap<Key, Item>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Table {
    number: u64,
    rows: [Row; PAGES],
    parities: [Extent; PARITIES],
}

#[derive(Default, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Row {
    /// Empty if the page is.
    page: Extent,
    first_height: Height,
    headers: u32,
}

impl Row {
    fn heights(&self) -> Option<Range<Height>> {
        (self.headers > 0).then(|| self.first_height..self.first_height + self.headers)
    }

    /// A page as it is written.
    pub fn of(page: &Page) -> Result<(Self, Bytes), StoreError> {
        let mut heights = page.values().filter_map(Item::header).map(|header| header.height);
        let (headers, first_height) = (heights.clone().count() as u32, heights.next().unwrap_or_default());
        let piece = if page.is_empty() { Bytes::new() } else { compress(page)? };
        Ok((Self { page: Extent::of(&piece, 0), first_height, headers }, piece))
    }
}

pub(crate) struct Pack {
    reader: Reader,
    table: Table,
    /// Whether a piece could not be written back, so that only a new file mends it.
    pub(super) is_unmended: AtomicBool,
}

impl Pack {
    pub(super) fn open(folder: &Folder, number: u64) -> Result<Self, StoreError> {
        // A fold may replace the file, so it is mended through the handle that it is read by.
        let reader = folder.open_to_write(folder.numbered(number))?;
        let read = |offset| {
            let sealed = reader.read_or_retry(offset, TABLE_BYTES)?;
            let table = unseal(&sealed).and_then(|it| borsh::from_slice::<Table>(it).ok());
            Ok((table.filter(|table| table.number == number).ok_or_else(|| reader.broken(offset))?, sealed))
        };
        let is_unmended = AtomicBool::default();
        let (table, _) = read(0).or_else(|error: StoreError| {
            let last = reader.file.size()?.saturating_sub(TABLE_BYTES as u64);
            let copy = if error.is_damage() { read(last).ok() } else { None };
            copy.inspect(|(_, sealed)| mend(&reader, 0, sealed, &error, &is_unmended)).ok_or(error)
        })?;
        Ok(Self { reader, table, is_unmended })
    }

    /// Writes a pack of these pages, in place of any with its number.
    pub(super) fn write(folder: &Folder, number: u64, pages: Vec<(Row, Bytes)>) -> Result<(), StoreError> {
        let mut table = Table { number, rows: [Row::default(); PAGES], parities: Default::default() };
        let (mut offset, mut parities, mut pieces) =
            (TABLE_BYTES as u64, [const { Vec::new() }; PARITIES], Vec::new());
        for (index, (row, piece)) in pages.into_iter().enumerate() {
            table.rows[index] = Row { page: Extent { offset, ..row.page }, ..row };
            offset += piece.len() as u64;
            xor(&mut parities[index % PARITIES], &piece);
            pieces.push(piece);
        }
        for (extent, parity) in table.parities.iter_mut().zip(parities) {
            *extent = Extent::of(&parity, offset);
            offset += parity.len() as u64;
            pieces.push(parity.into());
        }
        let (table, mut draft) = (seal(encode(&table)), Draft::new(&*folder.fs, &folder.numbered(number))?);
        [table.clone()].into_iter().chain(pieces).chain([table]).try_for_each(|piece| draft.push(piece))?;
        Ok(draft.finish().map(drop)?)
    }

    pub fn number(&self) -> u64 {
        self.table.number
    }

    /// Those of its final headers.
    pub fn heights(&self) -> Option<Range<Height>> {
        let mut pages = self.table.rows.iter().filter_map(Row::heights);
        pages.next().map(|first| first.start..pages.next_back().unwrap_or(first).end)
    }

    pub fn page_with(&self, height: Height) -> Option<usize> {
        self.table.rows.iter().position(|row| row.heights().is_some_and(|it| it.contains(&height)))
    }

    /// No other page, of this pack or any, has the same.
    pub(super) fn name_of(&self, page: usize) -> (u64, Extent) {
        (self.table.number, self.table.rows[page].page)
    }

    pub(super) fn read(&self, page: usize) -> Result<Page, StoreError> {
        let piece = self.piece(page)?;
        if piece.is_empty() { Ok(Page::new()) } else { self.reader.expand(&piece) }
    }

    pub(super) fn read_all(&self) -> Result<(), StoreError> {
        (0..PAGES).try_for_each(|page| self.read(page).map(drop))
    }

    /// A page for the next version of this pack. One that is beyond repair stays so, and holds up no fold.
    pub(super) fn unchanged(&self, page: usize) -> Result<(Row, Bytes), StoreError> {
        let row = self.table.rows[page];
        match self.piece(page) {
            Err(StoreError::Damaged(_)) => Ok((row, self.unchecked(row.page)?)),
            piece => Ok((row, piece?)),
        }
    }

    fn piece(&self, page: usize) -> Result<Bytes, StoreError> {
        let extent = self.table.rows[page].page;
        match self.reader.checked(extent) {
            Err(error) if error.is_damage() => {
                let rebuilt = self.rebuild(page).ok().filter(|it| Extent::of(it, extent.offset) == extent);
                rebuilt
                    .inspect(|piece| mend(&self.reader, extent.offset, piece, &error, &self.is_unmended))
                    .ok_or(error)
            }
            piece => piece,
        }
    }

    fn rebuild(&self, page: usize) -> Result<Bytes, StoreError> {
        let mut sum = self.unchecked(self.table.parities[page % PARITIES])?.to_vec();
        for other in (page % PARITIES..PAGES).step_by(PARITIES).filter(|&other| other != page) {
            xor(&mut sum, &self.unchecked(self.table.rows[other].page)?);
        }
        sum.truncate(self.table.rows[page].page.length as usize);
        Ok(sum.into())
    }

    fn unchecked(&self, extent: Extent) -> Result<Bytes, StoreError> {
        self.reader.read(extent.offset, extent.length as usize)
    }
}

fn xor(sum: &mut Vec<u8>, piece: &[u8]) {
    sum.resize(sum.len().max(piece.len()), 0);
    sum.iter_mut().zip(piece).for_each(|(sum, byte)| *sum ^= byte);
}

/// Writes back what should be there. If that is lost, the next read mends it again. It fails on a bad sector, since the
/// kernel must first read the rest of that.
fn mend(reader: &Reader, offset: u64, piece: &Bytes, error: &StoreError, is_unmended: &AtomicBool) {
    let has_failed = reader.file.write(offset, std::slice::from_ref(piece)).is_err();
    is_unmended.fetch_or(has_failed, Relaxed);
    let outcome = if has_failed { "could not be mended in place" } else { "has been mended" };
    tracing::warn!(cause = error.cause(), "a file of headers was damaged, and {outcome}; check the disk");
}
