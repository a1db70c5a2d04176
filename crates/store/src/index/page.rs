//! A page of a run: about 850 entries in 4 kB, which can be checked and read by itself.
//!
//! It has the last key of the page before, its own last key, the number of its entries, the entries, and a checksum.
//! An entry is the gap from the key before it, in a Rice code, and then its height. A larger run has smaller gaps and
//! more heights, so an entry takes about 38 bits in a run of any size.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::Height;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Key;
use crate::fs::CHECKSUM_BYTES;

pub const PAGE_BYTES: usize = 4096;
const HEAD_BYTES: usize = 24;
const CONTENT_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;
/// A gap whose high part is this or more is written out in full.
const ESCAPE: u64 = 24;

pub type Entry = (Key, Height);

/// How the entries of one run are written.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Coding {
    /// Tells this run's pages from another's.
    seed: u64,
    /// A gap's low bits are written as they are, and the rest in unary.
    low_bits: u32,
    lowest: Height,
    height_bits: u32,
}

impl Coding {
    /// A wrong estimate of the entries costs only room.
    pub fn new(run: u64, entries: u64, lowest: Height, highest: Height) -> Self {
        let mean_gap = (1 << Key::BITS) / entries.max(1);
        let height_bits = u32::BITS - (highest.0 - lowest.0).leading_zeros();
        Self { seed: run << 32, low_bits: mean_gap.max(1).ilog2(), lowest, height_bits }
    }

    fn checksum(&self, page: u64, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
        xxh3_64_with_seed(content, self.seed ^ page).to_le_bytes()
    }
}

/// Turns ascending entries into pages.
pub struct Packer {
    coding: Coding,
    pages: u64,
    bytes: Vec<u8>,
    /// Bits that make no whole word yet, and how many they are.
    spare: u128,
    spare_bits: u32,
    before: Key,
    last: Key,
    entries: u64,
}

impl Packer {
    pub fn new(coding: Coding) -> Self {
        let (before, last, bytes) = (Key(0), Key(0), vec![0; HEAD_BYTES]);
        Self { coding, pages: 0, bytes, spare: 0, spare_bits: 0, before, last, entries: 0 }
    }

    /// Returns a page if the entry did not fit on it.
    pub fn push(&mut self, (key, height): Entry) -> Option<Bytes> {
        let Coding { low_bits, lowest, height_bits, .. } = self.coding;
        let gap = key.0 - self.last.0;
        let high = (gap >> low_bits).min(ESCAPE) as u32;
        let gap_bits = if u64::from(high) == ESCAPE { Key::BITS } else { low_bits };
        let bits = self.spare_bits + high + 1 + gap_bits + height_bits;
        let full =
            if 8 * self.bytes.len() + bits as usize > 8 * CONTENT_BYTES { self.finish() } else { None };
        self.write(1 << high, high + 1);
        self.write(gap & mask(gap_bits), gap_bits);
        self.write((height.0 - lowest.0).into(), height_bits);
        (self.last, self.entries) = (key, self.entries + 1);
        full
    }

    /// The page so far, unless it is empty.
    pub fn finish(&mut self) -> Option<Bytes> {
        if self.entries == 0 {
            return None;
        }
        let mut page = std::mem::replace(&mut self.bytes, Vec::with_capacity(PAGE_BYTES));
        page.extend((self.spare as u64).to_le_bytes());
        page.resize(CONTENT_BYTES, 0);
        let head = [self.before.0, self.last.0, self.entries].map(u64::to_le_bytes);
        page[..HEAD_BYTES].copy_from_slice(head.as_flattened());
        page.extend(self.coding.checksum(self.pages, &page));
        self.bytes.resize(HEAD_BYTES, 0);
        (self.pages, self.spare, self.spare_bits) = (self.pages + 1, 0, 0);
        (self.before, self.entries) = (self.last, 0);
        Some(page.into())
    }

    fn write(&mut self, value: u64, bits: u32) {
        self.spare |= u128::from(value) << self.spare_bits;
        self.spare_bits += bits;
        if self.spare_bits >= u64::BITS {
            self.bytes.extend((self.spare as u64).to_le_bytes());
            (self.spare, self.spare_bits) = (self.spare >> u64::BITS, self.spare_bits - u64::BITS);
        }
    }
}

/// A page that has passed its check. It yields its entries.
pub struct Page {
    /// The last key of the page before, or the lowest possible.
    pub before: Key,
    pub last: Key,
    coding: Coding,
    bytes: Bytes,
    left: u64,
    bit: usize,
    key: Key,
}

impl Page {
    /// `None` unless these are the bytes of that page of that run.
    pub fn check(bytes: Bytes, number: u64, coding: Coding) -> Option<Self> {
        let (content, checksum) = bytes.split_at_checked(CONTENT_BYTES)?;
        (checksum == coding.checksum(number, content)).then_some(())?;
        let [before, last, left] = <[u64; 3]>::try_from_slice(&content[..HEAD_BYTES]).ok()?;
        let (before, last) = (Key(before), Key(last));
        Some(Self { before, last, coding, bytes, left, bit: 8 * HEAD_BYTES, key: before })
    }

    /// The next 57 bits or more. The checksum after the entries keeps this within the page.
    fn peek(&self) -> u64 {
        let word = self.bytes.get(self.bit / 8..).and_then(|rest| rest.first_chunk());
        word.map_or(0, |word| u64::from_le_bytes(*word)) >> (self.bit % 8)
    }

    fn read(&mut self, bits: u32) -> u64 {
        let value = self.peek() & mask(bits);
        self.bit += bits as usize;
        value
    }
}

impl Iterator for Page {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        self.left = self.left.checked_sub(1)?;
        let Coding { low_bits, lowest, height_bits, .. } = self.coding;
        let high = u64::from(self.peek().trailing_zeros());
        self.bit += high as usize + 1;
        self.key.0 +=
            if high == ESCAPE { self.read(Key::BITS) } else { high << low_bits | self.read(low_bits) };
        Some((self.key, lowest + self.read(height_bits) as u32))
    }
}

fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}
