//! What makes old blocks and states quick to prove.
//!
//! A *span* is a file about a run of blocks. Its [sections] are, in order: each block's guide; the crown
//! before the first block, and after each; and for each range of accounts, the sums of what the blocks did to it.
//! At the end of some spans every balance, nonce and record is *saved*, in a file with a section for each range.
//! Of a large set of orders' numbers that file has only the hash, and is then *sealed*. Otherwise each would repeat them all.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rangemap::RangeMap;
use tessel_ledger::{GROUP_TRANSFERS, Guide, RANGE_ACCOUNTS, Ranges, Record, State};
use tessel_protocol::{
    AccountNumber, Hash, Header, Height, Settings, StateSummary, if_any_left, if_present, merkle,
};

use super::sections;
use super::shelf::{Shelf, Span};
use crate::files::{Folder, compress};
use crate::{Heights, StoreError};

/// 64 MB, which is four times what a span can have.
const MOST_LOOSE_HASHES: usize = 2_000_000;

/// Begins a sealed file. Any other begins with a length and then zstd's own mark.
const SEAL: &[u8] = b"sealed\0\0";

pub(super) type Crown = Arc<[Hash]>;
/// The balances of some accounts, and their nonces.
pub(super) type Columns = (Vec<u64>, Vec<u64>);

/// What is saved of one range of accounts.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SavedRange {
    pub columns: Columns,
    /// Left out if there are none, as before there were settings.
    #[borsh(serialize_with = "if_present", deserialize_with = "if_any_left")]
    pub records: Option<Vec<(AccountNumber, Record)>>,
    /// The accounts with large sets, which are not among those. Likewise left out.
    #[borsh(serialize_with = "if_present", deserialize_with = "if_any_left")]
    pub large: Option<Vec<(AccountNumber, Settings)>>,
}

impl SavedRange {
    pub fn of(ranges: &mut Ranges, range: u32) -> Self {
        let columns = ranges.accounts(range).iter().map(|it| (it.balance, it.nonce)).unzip();
        let (large, small): (Vec<_>, Vec<_>) =
            ranges.records(range).into_iter().partition(|it| it.1.is_large());
        let large =
            (!large.is_empty()).then(|| large.iter().map(|(number, it)| (*number, it.settings())).collect());
        Self { columns, records: Some(small).filter(|it| !it.is_empty() || large.is_some()), large }
    }
}

pub(crate) struct Spans {
    pub(super) genesis: StateSummary,
    /// The weight of blocks at which a span is due.
    pub(super) work: u64,
    pub(super) files: Shelf,
    /// Each is named by the one block after which it was saved.
    pub(super) saved: Shelf,
    /// The spans of release 0.3, which are yet to be converted.
    pub(super) former: Shelf,
    /// The crowns after blocks that are in no span yet.
    pub(super) loose: Mutex<RangeMap<Height, Crown>>,
    /// The state that the upkeep is to go by next.
    pub(super) latest: Mutex<Option<(Height, State)>>,
    /// For the start of each run that is too light for a span, how far it has been weighed, and its weight.
    pub(super) weighed: Mutex<HashMap<Height, (Height, u64)>>,
    pub(super) is_closing: AtomicBool,
}

/// The numbers of a span's sections.
pub(super) struct Layout<'a>(pub &'a Span);

impl Layout<'_> {
    pub fn guide(&self, height: Height) -> u32 {
        height.0 - self.0.start.0
    }

    pub fn crown(&self, height: Height) -> u32 {
        self.guide(self.0.end) + self.guide(height + 1)
    }

    pub fn sums(&self, range: u32) -> u32 {
        self.crown(self.0.end) + range
    }
}

impl Spans {
    pub(super) fn open(folder: &Folder, genesis: StateSummary, work: u64) -> Result<Self, StoreError> {
        let shelf = |name, ending| Shelf::open(folder.inner(name), ending);
        let (files, former, saved) = (shelf("spans", ".span")?, shelf("spans", "")?, shelf("balances", "")?);
        let (loose, latest, weighed, is_closing) = Default::default();
        Ok(Self { genesis, work, files, saved, former, loose, latest, weighed, is_closing })
    }

    /// Keeps the crown after a block until its span is made.
    pub(super) fn note(&self, height: Height, crown: Crown) {
        let (most, mut loose) = (MOST_LOOSE_HASHES / crown.len().max(1), self.loose.lock());
        loose.insert(height..height + 1, crown);
        if let Some((oldest, _)) = loose.first_range_value().filter(|_| loose.len() > most) {
            let oldest = oldest.clone();
            loose.remove(oldest);
        }
    }

    /// The tree over the crown after a block, if that is here and leads to the state's root.
    pub(super) fn crown(&self, height: Height, state: &StateSummary) -> Option<merkle::Tree> {
        let checked = |crown: Vec<Hash>| {
            let is_whole = crown.len() == state.accounts.div_ceil(RANGE_ACCOUNTS) as usize;
            is_whole.then(|| merkle::Tree::new(crown)).filter(|tree| tree.root() == state.root)
        };
        if state.accounts <= RANGE_ACCOUNTS {
            return Some(merkle::Tree::new(vec![state.root]));
        }
        let loose = self.loose.lock().get(&height).cloned();
        loose.and_then(|crown| checked(crown.to_vec())).or_else(|| {
            let span = self.files.first_ending_from(height).filter(|span| span.start <= height + 1)?;
            self.files.read(&span, |file| {
                let page: Vec<(Hash, Vec<Hash>)> =
                    file.expand(&sections::read(file, Layout(&span).crown(height))?)?;
                let crown = page.into_iter().find(|(root, _)| *root == state.root);
                crown.and_then(|(_, crown)| checked(crown)).ok_or_else(|| file.broken(0))
            })
        })
    }

    /// A block of one group is as quick without a guide, so no span has that.
    pub fn guide(&self, header: &Header) -> Option<Guide> {
        let span = self.files.first_ending_from(header.height);
        let span = span.filter(|span| span.contains(&header.height) && header.transfers > GROUP_TRANSFERS)?;
        self.files.read(&span, |file| {
            let bytes = sections::read(file, Layout(&span).guide(header.height))?;
            Guide::read(bytes, header.transfers, header.transfers_root).ok_or_else(|| file.broken(0))
        })
    }

    /// Takes a whole span back. `None` if it cannot be read.
    pub(super) fn take_back(&self, span: &Span, wanted: &[u32], ranges: &mut Ranges) -> Option<()> {
        self.files.read(span, |file| {
            wanted.iter().try_for_each(|&range| {
                let sums = sections::read(file, Layout(span).sums(range))?;
                ranges.take_back_sums(range, &sums).ok_or_else(|| file.broken(0))
            })
        })
    }

    /// Gives large sets what they were after this height, as far as this span knows. `None` if it cannot be read.
    pub(super) fn follow_trail(
        &self,
        span: &Span,
        wanted: &[u32],
        height: Height,
        ranges: &mut Ranges,
    ) -> Option<()> {
        self.files.read(span, |file| {
            wanted.iter().try_for_each(|&range| {
                let sums = sections::read(file, Layout(span).sums(range))?;
                ranges.follow_trail(&sums, height).ok_or_else(|| file.broken(0))
            })
        })
    }

    /// One that cannot be read is not, and is dealt with when it is restored.
    pub(super) fn is_sealed(&self, saved: &Span) -> bool {
        self.saved.read(saved, |file| Ok(file.read(0, SEAL.len())? == SEAL)) == Some(true)
    }

    /// Gives accounts the balances, nonces and records that were saved. `None` if those cannot be read.
    pub(super) fn restore(&self, saved: &Span, wanted: &[u32], ranges: &mut Ranges) -> Option<()> {
        self.saved.read(saved, |file| {
            wanted.iter().try_for_each(|&range| {
                let SavedRange { columns: (balances, nonces), records, large } =
                    file.expand(&sections::read(file, range)?)?;
                let large =
                    large.iter().flatten().map(|(number, settings)| (*number, Record::sealed(settings)));
                ranges.replace_records(range, records.into_iter().flatten().chain(large).collect());
                for (account, saved) in
                    ranges.accounts(range).iter_mut().zip(balances.into_iter().zip(nonces))
                {
                    (account.balance, account.nonce) = saved;
                }
                Ok(())
            })
        })
    }

    /// Saves the balances after a block, given those of each range.
    pub(super) fn save(
        &self,
        height: Height,
        is_sealed: bool,
        ranges: impl Iterator<Item = SavedRange>,
    ) -> Result<(), StoreError> {
        let fill = |file: &mut sections::Writer| {
            if is_sealed {
                file.push([], SEAL.into())?;
            }
            for (range, saved) in (0..).zip(ranges) {
                if self.is_closing() {
                    return Ok(false);
                }
                file.push([range], compress(&saved)?)?;
            }
            Ok(true)
        };
        self.saved.write(&(height..height + 1), fill).map(drop)
    }

    pub(super) fn is_closing(&self) -> bool {
        self.is_closing.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Deletes the files that no held block needs, and returns the held heights that no span covers.
    pub(super) fn fit(&self, held: &Heights) -> Heights {
        let (mut uncovered, mut needed) = (held.clone(), held.clone());
        // The end of a span whose balances can be had only by way of the next.
        let mut leaning = None;
        for span in self.files.all() {
            if held.overlaps(&span) || leaning == Some(span.start) {
                leaning = self.saved.ending_at(span.end - 1).is_none().then_some(span.end);
                uncovered.remove(span.clone());
                needed.insert(span);
            } else {
                self.files.remove(&span);
            }
        }
        self.saved.all().iter().filter(|it| !needed.overlaps(it)).for_each(|it| _ = self.saved.remove(it));
        uncovered
    }
}
