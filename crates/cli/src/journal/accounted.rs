//! Which of the wallet's payments the journal can answer for.
//!
//! ```text
//! accounted/FIRST-END   an empty file: this place knows what each of these nonces paid
//! outside/NONCE-HASH    final transfers that were not signed with this journal, in a batch's form, by their terms
//! ```
//!
//! A place gets a nonce's mark only after all that it must know of that payment. So whichever places a command finds,
//! and however old they are, the nonces that they lack are the payments that it may not know.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rangemap::RangeSet;
use tessel_node::files;
use tessel_protocol::{Hash, Transfer};

use super::{Journal, Terms, names_in};

const ACCOUNTED: &str = "accounted";
const OUTSIDE: &str = "outside";

pub type Nonces = RangeSet<u64>;

/// A final transfer, and the id that it paid unless it came from outside.
pub struct Spender {
    pub transfer: Transfer,
    pub id: Option<Hash>,
}

pub fn nonces_of<'a>(transfers: impl IntoIterator<Item = &'a Transfer>) -> Nonces {
    transfers.into_iter().map(|it| it.nonce..it.nonce + 1).collect()
}

impl Journal {
    pub(super) fn accounted(&self) -> Result<Nonces> {
        let each = self.paths(Path::new(ACCOUNTED)).map(|folder| marks_in(&folder));
        Ok(each.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// Marks are merged, so that they stay few. One that is lost to a crash or a race costs only a look at the chain.
    pub(super) fn account_for(&self, nonces: &Nonces) -> Result<()> {
        let mark = |folder: &Path| {
            let (old, path) =
                (marks_in(folder)?, |it: &Range<u64>| folder.join(format!("{}-{}", it.start, it.end)));
            let merged = Nonces::from_iter(old.iter().chain(nonces.iter()).cloned());
            files::create_folder(folder)?;
            merged
                .iter()
                .filter(|it| !old.contains(it))
                .try_for_each(|it| File::create(path(it)).map(drop))?;
            File::open(folder)?.sync_all()?;
            old.iter()
                .filter(|it| merged.get(&it.start) != Some(it))
                .for_each(|it| _ = fs::remove_file(path(it)));
            anyhow::Ok(())
        };
        self.paths(Path::new(ACCOUNTED)).try_for_each(|folder| {
            mark(&folder).with_context(|| format!("cannot write to {}", folder.display()))
        })
    }

    /// Marks each place by its own receipts, which is all that a journal of an earlier release has.
    pub(super) fn recount(&self) -> Result<()> {
        self.folders.iter().try_for_each(|folder| {
            let (place, mut nonces) = (Self::in_folders(self.places, vec![folder.clone()]), Nonces::new());
            place.each_paid(|_, paid| nonces.extend(nonces_of([&paid])))?;
            place.account_for(&nonces)
        })
    }

    /// Takes in transfers of this wallet that are proved to be final.
    pub(super) fn note_final(&self, transfers: Vec<Transfer>) -> Result<()> {
        let (nonces, outside) = (nonces_of(&transfers), self.secure(transfers)?);
        if let Some(first) = outside.first() {
            let name = format!("{:020}-{}", first.nonce, Hash::of("tessel/outside", &outside));
            let keys = Vec::from_iter(outside.iter().map(|it| Terms::of(it).key()));
            self.write_records(&Path::new(OUTSIDE).join(name), keys.iter(), &outside)?;
        }
        self.account_for(&nonces)
    }

    /// The payments from outside that have any of these terms, from a nonce on, the latest last.
    pub fn outside(&self, terms: impl Iterator<Item = Terms>, from_nonce: u64) -> Result<Vec<Transfer>> {
        if self.files_in(OUTSIDE)?.is_empty() {
            return Ok(Vec::new());
        }
        let (keys, mut found) = (HashSet::from_iter(terms.map(Terms::key)), Vec::new());
        self.search(OUTSIDE, &keys, |all: Vec<Transfer>| {
            found.extend(
                all.into_iter().filter(|it| it.nonce >= from_nonce && keys.contains(&Terms::of(it).key())),
            );
            Ok(())
        })?;
        // A place that was away when they were noted may have signed them.
        let mut found = self.secure(found)?;
        found.sort_by_key(|it| it.nonce);
        Ok(found)
    }

    /// What has used the nonces of these tries, as far as the journal shows. Nodes forget that after a day.
    pub fn spenders(&self, tries: impl Iterator<Item = Transfer>) -> Result<HashMap<u64, Spender>> {
        let mut tries = tries.peekable();
        if tries.peek().is_some() && !self.accounted()?.contains(&0) {
            self.recount()?;
        }
        let (accounted, mut found) = (self.accounted()?, HashMap::new());
        let wanted: HashSet<_> = tries.map(|it| it.nonce).filter(|nonce| accounted.contains(nonce)).collect();
        let mut take = |id, transfer: Transfer| {
            found.extend(
                wanted.contains(&transfer.nonce).then_some((transfer.nonce, Spender { transfer, id })),
            )
        };
        if !wanted.is_empty() {
            self.read_all(OUTSIDE, |all: Vec<Transfer>| all.into_iter().for_each(|it| take(None, it)))?;
            self.each_paid(|id, paid| take(Some(id), paid))?;
        }
        Ok(found)
    }

    /// Reads every id's receipt.
    fn each_paid(&self, mut take: impl FnMut(Hash, Transfer)) -> Result<()> {
        for id in self.all_single_ids()? {
            self.receipt(id)?.into_iter().for_each(|receipt| take(id, receipt.transfer));
        }
        self.each_paid_in_batches(take)
    }
}

fn marks_in(folder: &Path) -> Result<HashSet<Range<u64>>> {
    let range = |name: PathBuf| {
        let (first, end) = name.to_str()?.split_once('-')?;
        Some(first.parse().ok()?..end.parse().ok()?).filter(|it: &Range<u64>| !it.is_empty())
    };
    Ok(names_in(folder, usize::MAX)?.into_iter().filter_map(range).collect())
}
