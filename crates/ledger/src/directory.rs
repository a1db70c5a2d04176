//! From an address to its account number, in about 20 bytes an account.
//!
//! It is a trie over the bits of fingerprints, whose versions share what they agree on. Opening an
//! account copies one bucket and the way to it, so no block pays for the size of the whole.

use std::sync::Arc;

use tessel_protocol::{AccountNumber, Address, merkle};

/// A bucket with more entries than this is split.
const BUCKET_ENTRIES: usize = 64;

/// An address's fingerprint, and its account.
pub(crate) type Entry = (u64, AccountNumber);

#[derive(Clone)]
pub(crate) enum Directory {
    /// Sorted.
    Bucket(Arc<[Entry]>),
    /// Those whose next bit is clear, and those in which it is set.
    Halves(Arc<[Directory; 2]>),
}

/// Anyone can pay any 32 bytes, so a plain prefix could be made to collide without end.
pub(crate) fn fingerprint(address: &Address) -> u64 {
    let hash = merkle::leaf(&[&address.0]).0;
    u64::from_le_bytes(std::array::from_fn(|i| hash[i]))
}

fn half_of(print: u64, depth: u32) -> usize {
    (print << depth >> (u64::BITS - 1)) as usize
}

impl Default for Directory {
    fn default() -> Self {
        Self::Bucket(Arc::default())
    }
}

impl Directory {
    /// This directory with more entries, which must be sorted.
    pub fn with(&self, new: &[Entry]) -> Self {
        self.with_at(0, new)
    }

    fn with_at(&self, depth: u32, new: &[Entry]) -> Self {
        let split = |[clear, set]: &[Self; 2]| {
            let (low, high) = new.split_at(new.partition_point(|&(print, _)| half_of(print, depth) == 0));
            Self::Halves(Arc::new([clear.with_at(depth + 1, low), set.with_at(depth + 1, high)]))
        };
        match self {
            _ if new.is_empty() => self.clone(),
            Self::Halves(halves) => split(halves),
            Self::Bucket(old) if !old.is_empty() => {
                let mut all = [old, new].concat();
                all.sort();
                Self::default().with_at(depth, &all)
            }
            Self::Bucket(_) if new.len() > BUCKET_ENTRIES && depth < u64::BITS => split(&Default::default()),
            Self::Bucket(_) => Self::Bucket(new.into()),
        }
    }

    /// The accounts that may have this address: nearly always the right one, or none.
    pub fn candidates(&self, address: &Address) -> impl Iterator<Item = AccountNumber> {
        let (wanted, mut node, mut depth) = (fingerprint(address), self, 0);
        let bucket = loop {
            match node {
                Self::Bucket(bucket) => break bucket,
                Self::Halves(halves) => (node, depth) = (&halves[half_of(wanted, depth)], depth + 1),
            }
        };
        let from = &bucket[bucket.partition_point(|&(print, _)| print < wanted)..];
        from.iter().take_while(move |&&(print, _)| print == wanted).map(|&(_, number)| number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many entries `new` holds in memory that it does not share with `old`.
    fn copied(old: Option<&Directory>, new: &Directory) -> usize {
        match (old, new) {
            (Some(Directory::Bucket(old)), Directory::Bucket(new)) if Arc::ptr_eq(old, new) => 0,
            (Some(Directory::Halves(old)), Directory::Halves(new)) if Arc::ptr_eq(old, new) => 0,
            (Some(Directory::Halves(old)), Directory::Halves(new)) => {
                old.iter().zip(&**new).map(|(old, new)| copied(Some(old), new)).sum()
            }
            (_, Directory::Halves(new)) => new.iter().map(|half| copied(None, half)).sum(),
            (_, Directory::Bucket(new)) => new.len(),
        }
    }

    fn address(number: u32) -> Address {
        Address(merkle::leaf(&[&number.to_le_bytes()]).0)
    }

    #[test]
    fn no_new_account_costs_more_than_a_bucket_and_all_are_found() {
        let mut directory = Directory::default();
        for number in 0..20_000 {
            let next = directory.with(&[(fingerprint(&address(number)), number)]);
            assert!(copied(Some(&directory), &next) <= BUCKET_ENTRIES + 1);
            directory = next;
        }
        assert!((0..20_000).all(|number| directory.candidates(&address(number)).eq([number])));
        assert_eq!(directory.candidates(&address(20_000)).count(), 0);
    }

    #[test]
    fn equal_fingerprints_share_a_bucket_however_many_they_are() {
        let entries: Vec<_> = (0..200).map(|number| (fingerprint(&address(0)), number)).collect();
        let directory = Directory::default().with(&entries[..100]).with(&entries[100..]);
        assert!(directory.candidates(&address(0)).eq(0..200));
    }
}
