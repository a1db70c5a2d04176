//! From an address to its account number, in about 10 bytes an account.
//!
//! It is a trie over the hex digits of fingerprints, whose versions share what they agree on. Opening an
//! account copies one bucket and the way to it, so no block pays for the size of the whole.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::{Arc, Mutex, PoisonError};

use tessel_protocol::{AccountNumber, Address};

use crate::Threads;
use crate::prefetch::{prefetch, prefetch_bytes};

/// A bucket with more entries than this is split.
const BUCKET_ENTRIES: usize = 256;
const DIGIT_BITS: u32 = 4;
/// A new directory is sorted in bins by so many first bits, each of which then fits the processor's cache.
const BIN_BITS: u32 = 2 * DIGIT_BITS;

/// An address's fingerprint, and its account.
pub(crate) type Entry = (u32, AccountNumber);

#[derive(Clone, Default)]
pub(crate) struct Directory {
    /// Anyone can pay any 32 bytes, so fingerprints without a secret key could be made to collide without end.
    key: RandomState,
    top: Node,
}

#[derive(Clone)]
enum Node {
    /// Sorted.
    Bucket(Arc<[Entry]>),
    /// By the next digit.
    Fork(Arc<Fork>),
}

struct Fork([Node; 1 << DIGIT_BITS]);

impl Fork {
    /// Before the children are shared or dropped, since each atomic change would wait for memory in turn. An `Arc` keeps its
    /// counts just before its value, and if it did not, this would only be slower.
    fn prefetch_counts(&self) {
        for child in &self.0 {
            let value: *const u8 = match child {
                Node::Bucket(bucket) => bucket.as_ptr().cast(),
                Node::Fork(fork) => Arc::as_ptr(fork).cast(),
            };
            prefetch_bytes(value.wrapping_sub(2 * size_of::<usize>()), 0);
        }
    }
}

impl Drop for Fork {
    fn drop(&mut self) {
        self.prefetch_counts();
    }
}

impl Default for Node {
    fn default() -> Self {
        Self::Bucket(Arc::default())
    }
}

/// Which of so many equal parts a fingerprint falls in, going by what follows its first `bits`.
fn part_of(print: u32, bits: u32, parts: usize) -> usize {
    ((u64::from(print.unbounded_shl(bits)) * parts as u64) >> u32::BITS) as usize
}

impl Directory {
    pub fn fingerprint(&self, address: &Address) -> u32 {
        let mut hasher = self.key.build_hasher();
        hasher.write(&address.0);
        hasher.finish() as u32
    }

    /// This directory with more entries, which must be sorted.
    pub fn with(&self, new: &[Entry]) -> Self {
        Self { key: self.key.clone(), top: self.top.with(0, new) }
    }

    /// The accounts that may have this address: nearly always the right one, or none.
    pub fn candidates(&self, address: &Address) -> impl Iterator<Item = AccountNumber> {
        let mut search = self.search(address);
        while search.step() {}
        search.candidates()
    }

    /// The candidates of all these. It takes a step towards each in turn, so that the waits for memory overlap.
    pub fn all_candidates<'a>(
        &self,
        addresses: impl Iterator<Item = &'a Address>,
    ) -> impl Iterator<Item = AccountNumber> {
        let mut searches = Vec::from_iter(addresses.map(|address| self.search(address)));
        while searches.iter_mut().map(Search::step).filter(|&has_moved| has_moved).count() > 0 {}
        searches.iter().for_each(|search| prefetch(search.near_guess()));
        searches.into_iter().flat_map(Search::candidates)
    }

    fn search(&self, address: &Address) -> Search<'_> {
        Search { wanted: self.fingerprint(address), node: &self.top, bits: 0 }
    }
}

/// A fingerprint on its way down, of which so many bits are used.
struct Search<'a> {
    wanted: u32,
    node: &'a Node,
    bits: u32,
}

impl<'a> Search<'a> {
    /// Says whether there was a level to go down to.
    fn step(&mut self) -> bool {
        let Node::Fork(all) = self.node else { return false };
        (self.node, self.bits) =
            (&all.0[part_of(self.wanted, self.bits, all.0.len())], self.bits + DIGIT_BITS);
        prefetch(self.node);
        true
    }

    fn bucket(&self) -> &'a [Entry] {
        if let Node::Bucket(bucket) = self.node { bucket } else { &[] }
    }

    /// Fingerprints are spread evenly, so this is off by a cache line or so, where bisection would read five.
    fn guess(&self) -> usize {
        part_of(self.wanted, self.bits, self.bucket().len())
    }

    fn near_guess(&self) -> &'a [Entry] {
        let (bucket, guess) = (self.bucket(), self.guess());
        &bucket[guess.saturating_sub(8)..bucket.len().min(guess + 8)]
    }

    fn candidates(self) -> impl Iterator<Item = AccountNumber> {
        let (bucket, wanted) = (self.bucket(), self.wanted);
        let start = bucket[..self.guess()].iter().rposition(|&(print, _)| print < wanted).unwrap_or(0);
        let from = bucket[start..].iter().skip_while(move |&&(print, _)| print < wanted);
        from.take_while(move |&&(print, _)| print == wanted).map(|&(_, number)| number)
    }
}

/// The entries of a new directory, to which any thread may add.
pub(crate) struct Unsorted {
    empty: Directory,
    bins: [Mutex<Vec<Entry>>; 1 << BIN_BITS],
}

impl Default for Unsorted {
    fn default() -> Self {
        Self { empty: Directory::default(), bins: std::array::from_fn(|_| Mutex::default()) }
    }
}

impl Unsorted {
    pub fn add<'a>(&self, accounts: impl Iterator<Item = (&'a Address, AccountNumber)>) {
        let room = 2 * accounts.size_hint().0 / self.bins.len();
        let mut new = self.bins.each_ref().map(|_| Vec::with_capacity(room));
        for (address, number) in accounts {
            let print = self.empty.fingerprint(address);
            new[part_of(print, 0, self.bins.len())].push((print, number));
        }
        for (bin, new) in self.bins.iter().zip(new) {
            bin.lock().unwrap_or_else(PoisonError::into_inner).extend(new);
        }
    }

    /// The directory, or else an address that has two accounts.
    pub fn sort(
        self,
        address: impl Fn(AccountNumber) -> Option<Address> + Sync,
        threads: Threads,
    ) -> Result<Directory, Address> {
        let sort = |bin: Mutex<Vec<Entry>>| {
            let mut entries = bin.into_inner().unwrap_or_else(PoisonError::into_inner);
            // As one word, they are compared without a branch.
            entries.sort_unstable_by_key(|&(print, number)| u64::from(print) << 32 | u64::from(number));
            for alike in entries.chunk_by(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1) {
                let mut addresses = Vec::from_iter(alike.iter().filter_map(|&(_, number)| address(number)));
                addresses.sort_unstable();
                if let Some(pair) = addresses.windows(2).find(|pair| pair[0] == pair[1]) {
                    return Err(pair[0]);
                }
            }
            Ok(Node::default().with(BIN_BITS, &entries))
        };
        let mut bins = threads.try_map(0, self.bins.into_iter(), sort)?.into_iter();
        let fork =
            |child: &mut dyn FnMut() -> Node| Node::Fork(Arc::new(Fork(std::array::from_fn(|_| child()))));
        Ok(Directory { top: fork(&mut || fork(&mut || bins.next().unwrap_or_default())), ..self.empty })
    }
}

impl Node {
    /// All fingerprints here agree in their first `bits`.
    fn with(&self, bits: u32, new: &[Entry]) -> Self {
        let fork = |fork: &Fork| {
            fork.prefetch_counts();
            let old = &fork.0;
            let before = |digit| new.partition_point(|&(print, _)| part_of(print, bits, old.len()) < digit);
            let child =
                |digit: usize| old[digit].with(bits + DIGIT_BITS, &new[before(digit)..before(digit + 1)]);
            Self::Fork(Arc::new(Fork(std::array::from_fn(child))))
        };
        match self {
            _ if new.is_empty() => self.clone(),
            Self::Fork(old) => fork(old),
            Self::Bucket(old) if !old.is_empty() => {
                prefetch(&**old);
                let (mut all, mut old) = (Vec::with_capacity(old.len() + new.len()), &old[..]);
                for entry in new {
                    let (before, after) = old.split_at(old.partition_point(|it| it < entry));
                    all.extend_from_slice(before);
                    all.push(*entry);
                    old = after;
                }
                all.extend_from_slice(old);
                Self::default().with(bits, &all)
            }
            Self::Bucket(_) if new.len() > BUCKET_ENTRIES && bits < u32::BITS => {
                fork(&Fork(Default::default()))
            }
            Self::Bucket(_) => Self::Bucket(new.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::merkle;

    use super::*;

    /// How many entries `new` holds in memory that it does not share with `old`.
    fn copied(old: Option<&Node>, new: &Node) -> usize {
        match (old, new) {
            (Some(Node::Bucket(old)), Node::Bucket(new)) if Arc::ptr_eq(old, new) => 0,
            (Some(Node::Fork(old)), Node::Fork(new)) if Arc::ptr_eq(old, new) => 0,
            (Some(Node::Fork(old)), Node::Fork(new)) => {
                old.0.iter().zip(&new.0).map(|(old, new)| copied(Some(old), new)).sum()
            }
            (_, Node::Fork(new)) => new.0.iter().map(|child| copied(None, child)).sum(),
            (_, Node::Bucket(new)) => new.len(),
        }
    }

    fn address(number: u32) -> Address {
        Address(merkle::leaf(&[&number.to_le_bytes()]).0)
    }

    #[test]
    fn no_new_account_costs_more_than_a_bucket_and_all_are_found() {
        let (mut directory, mut by_print) =
            (Directory::default(), std::collections::HashMap::<_, Vec<_>>::new());
        for number in 0..20_000 {
            let print = directory.fingerprint(&address(number));
            let next = directory.with(&[(print, number)]);
            assert!(copied(Some(&directory.top), &next.top) <= BUCKET_ENTRIES + 1);
            by_print.entry(print).or_default().push(number);
            directory = next;
        }
        for address in (0..21_000).map(address) {
            let alike = by_print.get(&directory.fingerprint(&address));
            assert!(directory.candidates(&address).eq(alike.into_iter().flatten().copied()));
        }
    }

    #[test]
    fn equal_fingerprints_share_a_bucket_however_many_they_are() {
        let empty = Directory::default();
        let entries: Vec<_> = (0..600).map(|number| (empty.fingerprint(&address(0)), number)).collect();
        let directory = empty.with(&entries[..300]).with(&entries[300..]);
        assert!(directory.candidates(&address(0)).eq(0..600));
    }
}
