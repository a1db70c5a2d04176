//! What each of the wallet's nonces has paid.
//!
//! ```text
//! spent/FIRST-END-HASH   a record for each of these nonces, in a batch's form
//! ```
//!
//! The journal answers for a nonce only by such a record, and the record itself says which id was paid. It needs no other
//! file. So whichever files a copy or a crash has left, each payment is either known or seen to be missing.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;
use tessel_protocol::{Hash, Transfer};

use super::batches::{Start, read, start_of};
use super::{Journal, Owner, Terms, is_plain, kind_of};

const SPENT: &str = "spent";
/// Where an earlier release kept the transfers that were signed elsewhere.
const OUTSIDE: &str = "outside";
/// A file with fewer records is joined to its new neighbour, so that single payments do not leave a file each.
const SMALL: u64 = 256;
const MOST_RECORDS: usize = 2_000;

pub type Nonces = RangeSet<u64>;
pub type Spenders = BTreeMap<u64, Spender>;

/// The final transfer that has used a nonce.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Spender {
    pub terms: Terms,
    pub purpose: Purpose,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    Id(Hash),
    NoId,
    /// This transfer may have been for any id with its terms.
    Unknown(Box<Transfer>),
    /// The same, though this journal has signed it too: see [`twins`](super::twins).
    Twin(Box<Transfer>),
}

impl Spender {
    pub(super) fn of(transfer: &Transfer, purpose: Purpose) -> (u64, Self) {
        (transfer.nonce, Self { terms: Terms::of(transfer), purpose })
    }

    /// Whether this record of a nonce was made with more knowledge than the other.
    fn overrules(&self, other: &Self) -> bool {
        let rank = |it: &Self| match it.purpose {
            Purpose::Unknown(_) => 0,
            Purpose::Id(_) | Purpose::NoId => 1,
            Purpose::Twin(_) => 2,
        };
        rank(self) > rank(other)
    }

    /// What a search finds it by.
    pub(super) fn key(&self) -> Hash {
        match self.purpose {
            Purpose::Id(id) => id,
            Purpose::NoId => Hash([0; 32]),
            Purpose::Unknown(_) | Purpose::Twin(_) => self.terms.key(),
        }
    }
}

pub fn nonces(each: impl Iterator<Item = u64>) -> Nonces {
    each.filter_map(|nonce| Some(nonce..nonce.checked_add(1)?)).collect()
}

impl Journal {
    pub(super) fn accounted(&self) -> Result<Nonces> {
        Ok(self.spent_files()?.into_iter().map(|(nonces, _)| nonces).collect())
    }

    /// The nonce after the last that is known to be paid, and a time by which that was known.
    pub fn least_unpaid_nonce(&self) -> Result<Option<(u64, SystemTime)>> {
        let last = self.unless_optional(self.spent_files())?.into_iter();
        let last = last.filter(|(nonces, _)| is_plain(nonces.start)).max_by_key(|(nonces, _)| nonces.end);
        // Another command may have joined the file to a new one meanwhile.
        let written =
            |path: PathBuf| path.metadata().and_then(|it| it.modified()).unwrap_or(SystemTime::now());
        Ok(last.map(|(nonces, path)| (nonces.end, written(path))))
    }

    /// What a final transfer was for, given the owner of the try that this journal has of it.
    pub(super) fn purpose_of(&self, paid: &Transfer, owner: Option<&Owner>) -> Result<Purpose> {
        Ok(match owner {
            Some(Owner::Id(id)) => Purpose::Id(*id),
            Some(Owner::Plain) => Purpose::NoId,
            Some(Owner::Nonce) if !self.repeats_an_ids_try(paid)? => Purpose::NoId,
            _ => Purpose::Unknown(Box::new(*paid)),
        })
    }

    /// Gives each place the records that it lacks.
    pub(super) fn account_for(&self, spenders: &Spenders) -> Result<()> {
        for folder in &self.folders {
            let place = Self::in_folders(self.places, vec![folder.clone()]);
            let known = place.spenders_of(&nonces(spenders.keys().copied()))?;
            let new =
                spenders.iter().filter(|(nonce, new)| known.get(nonce).is_none_or(|old| new.overrules(old)));
            let new = Vec::from_iter(new);
            for run in new.chunk_by(|a, b| a.0 + 1 == *b.0).flat_map(|run| run.chunks(MOST_RECORDS)) {
                place.add_run(*run[0].0, run.iter().map(|&(_, it)| it.clone()).collect())?;
            }
        }
        Ok(())
    }

    fn add_run(&self, mut first: u64, mut run: Vec<Spender>) -> Result<()> {
        let mut joined = Vec::new();
        for (nonces, path) in self.spent_files()? {
            if (nonces.end == first || nonces.start == first + run.len() as u64)
                && nonces.end - nonces.start < SMALL
                && let Ok(Some(old)) = read::<Vec<Spender>>(&path, |_| true)
            {
                run = if nonces.end == first { [old, run] } else { [run, old] }.concat();
                first = first.min(nonces.start);
                joined.push(path);
            }
        }
        let name = format!("{first}-{}-{}", first + run.len() as u64, Hash::of("tessel/spent", &run));
        let keys = Vec::from_iter(run.iter().map(Spender::key));
        self.write_records(&Path::new(SPENT).join(name), keys.iter(), &run)?;
        joined.into_iter().for_each(|path| _ = fs::remove_file(path));
        Ok(())
    }

    /// Makes the records that the other files allow. A journal of an earlier release has none.
    pub(super) fn recount(&self) -> Result<()> {
        let (noted, mut spenders) = (self.spent_starts()?, Spenders::new());
        let mut take = |id, paid: Transfer| spenders.extend([Spender::of(&paid, Purpose::Id(id))]);
        for id in self.all_single_ids()?.filter(|id| !noted.contains(&start_of(id))) {
            self.receipt(id)?.into_iter().for_each(|receipt| take(id, receipt.transfer));
        }
        self.each_paid_in_batches(|start| !noted.contains(start), take)?;
        for path in self.files_in(OUTSIDE)?.values() {
            for paid in read::<Vec<Transfer>>(path, |start| !noted.contains(start))?.unwrap_or_default() {
                let (nonce, spender) = Spender::of(&paid, Purpose::Unknown(paid.into()));
                spenders.entry(nonce).or_insert(spender);
            }
        }
        self.account_for(&spenders)
    }

    /// What has used the nonces of these tries, as far as the journal shows. Nodes forget that after a day.
    pub fn spenders(&self, tries: impl Iterator<Item = Transfer>) -> Result<Spenders> {
        let nonces = nonces(tries.map(|it| it.nonce));
        if !nonces.is_empty() {
            self.recount()?;
        }
        self.spenders_of(&nonces)
    }

    /// Of several records of one nonce, this takes the one that knows most.
    pub(super) fn spenders_of(&self, nonces: &Nonces) -> Result<Spenders> {
        let mut found = Spenders::new();
        let take = |nonce, spender: Spender| {
            if nonces.contains(&nonce) && found.get(&nonce).is_none_or(|old| spender.overrules(old)) {
                found.insert(nonce, spender);
            }
        };
        self.read_spent(|it| nonces.overlaps(it), |_| true, take).map(|_| found)
    }

    /// The records of these ids, and those of unknown purpose whose terms have these keys. Also the nonces that were searched.
    pub(super) fn search_spent(&self, keys: &HashSet<Hash>) -> Result<(Vec<(u64, Spender)>, Nonces)> {
        let (starts, mut found) = (HashSet::<Start>::from_iter(keys.iter().map(start_of)), Vec::new());
        let take = |nonce, it: Spender| found.extend(keys.contains(&it.key()).then_some((nonce, it)));
        self.read_spent(|_| true, |start| starts.contains(start), take).map(|searched| (found, searched))
    }

    pub(super) fn spent_starts(&self) -> Result<HashSet<Start>> {
        let mut starts = HashSet::new();
        let note = |start: &Start| {
            starts.insert(*start);
            false
        };
        self.read_spent(|_| true, note, |_, _| ()).map(|_| starts)
    }

    /// Gives `take` the records of the files that pass both tests. Returns the nonces of those that pass the first.
    fn read_spent(
        &self,
        has_nonces: impl Fn(&Range<u64>) -> bool,
        mut has_start: impl FnMut(&Start) -> bool,
        mut take: impl FnMut(u64, Spender),
    ) -> Result<Nonces> {
        let (mut searched, mut seen) = (Nonces::new(), HashSet::new());
        // Another command may join files meanwhile, so they are listed until no new one shows.
        loop {
            let mut files = self.spent_files()?;
            files.retain(|(nonces, path)| has_nonces(nonces) && seen.insert(path.clone()));
            if files.is_empty() {
                return Ok(searched);
            }
            for (nonces, path) in files {
                let records = match read::<Vec<Spender>>(&path, &mut has_start) {
                    Err(error) if kind_of(&error) == Some(ErrorKind::NotFound) => continue,
                    records => records?.unwrap_or_default(),
                };
                nonces.clone().zip(records).for_each(|(nonce, spender)| take(nonce, spender));
                searched.insert(nonces);
            }
        }
    }

    fn spent_files(&self) -> Result<Vec<(Range<u64>, PathBuf)>> {
        let nonces = |name: &Path| {
            let mut numbers = name.to_str()?.split('-').map(|it| it.parse().ok());
            Some(numbers.next()??..numbers.next()??).filter(|it: &Range<u64>| !it.is_empty())
        };
        Ok(self
            .files_in(SPENT)?
            .into_iter()
            .filter_map(|(name, path)| Some((nonces(&name)?, path)))
            .collect())
    }
}
