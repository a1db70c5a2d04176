//! What `tessel pay` notes, a thousand ids to a file, since a file and a sync for each would take minutes.
//!
//! ```text
//! batches/NUMBER-SLOT-FIRST-LAST   tries, with their last valid slot and their nonces, synced before any is sent
//! paid/NONCE-HASH                  receipts
//! unshown/NUMBER-SLOT-FIRST-LAST   an empty file, until a command has told its user how that batch ended
//! ```
//!
//! A file is the number of its ids, the start of each, and then its records, in Borsh. Both parts have checksums, and a
//! search reads only the first part of most files. All of an id's tries count, and not only its last, since
//! commands that saw different places may each have signed one.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tessel_protocol::{FinalityProof, Hash, Receipt, SignedTransfer, Slot, Transfer, encode};
use tessel_store::fs::{CHECKSUM_BYTES, seal, unseal};

use super::spent::{Purpose, Spender};
use super::tries::name_of;
use super::{Journal, Terms, Try, claim, names_in};
use crate::wallet::Signer;

const BATCHES: &str = "batches";
const PAID: &str = "paid";
const UNSHOWN: &str = "unshown";

pub(super) type Start = [u8; 8];
type Tries = Vec<(Hash, SignedTransfer)>;
/// For each block, its proof, and each id's transfer, index and path.
type Receipts = Vec<(Arc<FinalityProof>, Vec<(Hash, Transfer, u32, Vec<Hash>)>)>;

/// What a batch's name says.
struct Label {
    number: u64,
    slot: Slot,
    nonces: RangeInclusive<u64>,
}

/// Signs batches for a command that has the journal to itself.
pub struct BatchSigner<'a> {
    journal: &'a Journal,
    labels: Vec<Label>,
    /// The tries that are in no batch, by their names.
    singles: HashSet<PathBuf>,
}

impl Label {
    fn of(name: &Path) -> Option<Self> {
        let numbers: Vec<u64> = name.to_str()?.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [number, slot, first, last] = numbers[..] else { return None };
        Some(Self { number, slot: Slot(slot.try_into().ok()?), nonces: first..=last })
    }

    fn meets(&self, slot: Slot, nonces: &RangeInclusive<u64>) -> bool {
        self.slot == slot && self.nonces.start() <= nonces.end() && nonces.start() <= self.nonces.end()
    }
}

impl Journal {
    pub fn batch_signer(&self) -> Result<BatchSigner<'_>> {
        let labels = self.files_in(BATCHES)?.keys().filter_map(|name| Label::of(name)).collect();
        Ok(BatchSigner { journal: self, labels, singles: self.single_names()? })
    }

    pub fn batched_tries(&self, ids: &HashSet<Hash>) -> Result<Vec<Try>> {
        let mut found = Vec::new();
        self.each_batched(ids, |id, signed| found.push(Try::of_id(id, signed))).map(|()| found)
    }

    pub(super) fn each_batched(
        &self,
        ids: &HashSet<Hash>,
        mut take: impl FnMut(Hash, SignedTransfer),
    ) -> Result<()> {
        self.search(BATCHES, ids, |tries: Tries| {
            tries.into_iter().filter(|(id, _)| ids.contains(id)).for_each(|(id, signed)| take(id, signed));
            Ok(())
        })
    }

    /// The tries with these terms in batches whose end no command has shown.
    pub fn unshown_tries(&self, terms: Terms) -> Result<Vec<Try>> {
        let (unshown, accounted, mut found) = (self.files_in(UNSHOWN)?, self.accounted()?, Vec::new());
        // Earlier releases marked no batch, so theirs count as shown if they have receipts.
        let mut unmarked = HashSet::new();
        for (name, path) in self.files_in(BATCHES)? {
            let is_marked = unshown.contains_key(&name);
            let has_gap =
                |it: Label| accounted.gaps(&(*it.nonces.start()..it.nonces.end() + 1)).next().is_some();
            if is_marked || Label::of(&name).is_some_and(has_gap) {
                for (id, signed) in read::<Tries>(&path, |_| true)?.unwrap_or_default() {
                    if Terms::of(&signed.transfer) == terms && self.receipt(id)?.is_none() {
                        unmarked.extend((!is_marked).then_some(id));
                        found.push((id, signed));
                    }
                }
            }
        }
        let mut paid = HashSet::new();
        if !unmarked.is_empty() {
            self.batched_receipts(&unmarked, |id, _| {
                paid.insert(id);
                Ok(())
            })?;
        }
        Ok(found
            .into_iter()
            .filter(|(id, _)| !paid.contains(id))
            .map(|(id, it)| Try::of_id(id, it))
            .collect())
    }

    /// It needs no sync, since a batch whose nonces are not accounted for counts as marked.
    fn mark_unshown(&self, batch: &Path) -> Result<()> {
        self.paths(Path::new(UNSHOWN)).try_for_each(|folder| {
            let mark = folder.join(batch.file_name().unwrap_or_default());
            let made = fs::create_dir_all(&folder).and_then(|()| fs::write(&mark, []));
            made.with_context(|| format!("cannot create {}", mark.display()))
        })
    }

    /// The user has been told how all of these ids ended.
    pub fn mark_shown<'a>(&self, ids: impl Iterator<Item = &'a Hash>) -> Result<()> {
        let (starts, batches) = (HashSet::<Start>::from_iter(ids.map(start_of)), self.files_in(BATCHES)?);
        for name in self.files_in(UNSHOWN)?.into_keys() {
            if let Some(path) = batches.get(&name)
                && read::<Tries>(path, |start| !starts.contains(start))?.is_none()
            {
                self.paths(&Path::new(UNSHOWN).join(name)).for_each(|mark| _ = fs::remove_file(mark));
            }
        }
        Ok(())
    }

    /// The start of every id that the journal has.
    pub(super) fn starts(&self) -> Result<HashSet<Start>> {
        let mut starts = self.spent_starts()?;
        starts.extend(self.all_single_ids()?.map(|id| start_of(&id)));
        for path in self.files_in(BATCHES)?.values() {
            read::<Tries>(path, |start| {
                starts.insert(*start);
                false
            })?;
        }
        Ok(starts)
    }

    pub fn batched_receipts(
        &self,
        ids: &HashSet<Hash>,
        mut take: impl FnMut(Hash, Receipt) -> Result<()>,
    ) -> Result<()> {
        self.search(PAID, ids, |blocks: Receipts| {
            for (finality, paid) in blocks {
                for (id, transfer, index, path) in paid.into_iter().filter(|(id, ..)| ids.contains(id)) {
                    take(id, Receipt::new(transfer, index, path, Arc::clone(&finality)))?;
                }
            }
            Ok(())
        })
    }

    pub(super) fn batched_with_nonce(&self, nonce: u64) -> Result<Vec<Try>> {
        let mut found = Vec::new();
        for (name, path) in self.files_in(BATCHES)? {
            if Label::of(&name).is_some_and(|it| it.nonces.contains(&nonce)) {
                let tries = read::<Tries>(&path, |_| true)?.unwrap_or_default().into_iter();
                found.extend(
                    tries.filter(|(_, it)| it.transfer.nonce == nonce).map(|(id, it)| Try::of_id(id, it)),
                );
            }
        }
        Ok(found)
    }

    pub(super) fn batched_try(&self, transfer: &Transfer) -> Result<Option<Try>> {
        let mut found = None;
        self.locate(vec![*transfer], |_, one| found = Some(one)).map(|_| found)
    }

    /// Syncs in every place the batches that have any of these transfers. Gives `take` their tries, and returns the others.
    pub(super) fn secure_batches(
        &self,
        transfers: Vec<Transfer>,
        mut take: impl FnMut(Try),
    ) -> Result<Vec<Transfer>> {
        let mut names = HashSet::new();
        let others = self.locate(transfers, |name, one| {
            names.insert(name.to_owned());
            take(one)
        })?;
        for name in names {
            self.spread(&Path::new(BATCHES).join(&name))?;
            self.mark_unshown(&name)?;
        }
        Ok(others)
    }

    /// Gives `take` each of these very transfers that a batch has, with the batch's name. Returns the others.
    fn locate(&self, transfers: Vec<Transfer>, mut take: impl FnMut(&Path, Try)) -> Result<Vec<Transfer>> {
        let (mut left, key) = (BTreeMap::<_, Vec<_>>::new(), |it: &Transfer| (it.last_valid_slot, it.nonce));
        transfers
            .into_iter()
            .for_each(|it| left.entry(key(&it)).or_insert_with(|| Vec::with_capacity(1)).push(it));
        for (name, path) in self.files_in(BATCHES)? {
            let Some(Label { slot, nonces, .. }) = Label::of(&name).filter(|it| !it.nonces.is_empty()) else {
                continue;
            };
            if left.range((slot, *nonces.start())..=(slot, *nonces.end())).next().is_none() {
                continue;
            }
            for (id, signed) in read::<Tries>(&path, |_| true)?.unwrap_or_default() {
                if let Some(alike) =
                    left.get_mut(&key(&signed.transfer)).filter(|it| it.contains(&signed.transfer))
                {
                    alike.retain(|it| *it != signed.transfer);
                    take(&name, Try::of_id(id, signed));
                }
            }
        }
        Ok(left.into_values().flatten().collect())
    }

    pub fn keep_batch(&self, paid: &[(Hash, Receipt)]) -> Result<()> {
        let Some((_, first)) = paid.first() else { return Ok(()) };
        let record = |(id, it): &(Hash, Receipt)| (*id, it.transfer, it.index, it.path.clone());
        let blocks = paid.chunk_by(|(_, a), (_, b)| a.finality == b.finality);
        let blocks: Receipts =
            blocks.map(|all| (Arc::clone(&all[0].1.finality), all.iter().map(record).collect())).collect();
        let name = format!("{:020}-{}", first.transfer.nonce, Hash::of("tessel/paid", &blocks));
        self.write_records(&Path::new(PAID).join(name), paid.iter().map(|(id, _)| id), &blocks)?;
        self.account_for(&paid.iter().map(|(id, it)| Spender::of(&it.transfer, Purpose::Id(*id))).collect())
    }

    /// Reads the files of receipts that have a wanted id.
    pub(super) fn each_paid_in_batches(
        &self,
        is_wanted: impl Fn(&Start) -> bool,
        mut take: impl FnMut(Hash, Transfer),
    ) -> Result<()> {
        for path in self.files_in(PAID)?.values() {
            let blocks = read::<Receipts>(path, &is_wanted)?.unwrap_or_default();
            blocks.into_iter().flat_map(|(_, paid)| paid).for_each(|(id, transfer, ..)| take(id, transfer));
        }
        Ok(())
    }

    /// Reads the files that may have any of the ids, in the order of their names.
    fn search<T: BorshDeserialize>(
        &self,
        part: &str,
        ids: &HashSet<Hash>,
        mut take: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let starts: HashSet<Start> = ids.iter().map(start_of).collect();
        self.files_in(part)?
            .values()
            .try_for_each(|path| read(path, |start| starts.contains(start))?.map_or(Ok(()), &mut take))
    }

    /// The files of one part of the journal by name, from whichever place has each.
    pub(super) fn files_in(&self, part: &str) -> Result<BTreeMap<PathBuf, PathBuf>> {
        let mut files = BTreeMap::new();
        for folder in self.folders.iter().map(|folder| folder.join(part)) {
            let names = self.unless_optional(names_in(&folder, usize::MAX))?;
            files.extend(names.into_iter().map(|name| (name.clone(), folder.join(name))));
        }
        Ok(files)
    }

    pub(super) fn write_records<'a>(
        &self,
        name: &Path,
        ids: impl Iterator<Item = &'a Hash>,
        records: &impl BorshSerialize,
    ) -> Result<bool> {
        self.add_bytes(
            name,
            &[seal(encode(&Vec::from_iter(ids.map(start_of)))), seal(encode(records))].concat(),
        )
    }
}

impl BatchSigner<'_> {
    /// [`Journal::sign`] for transfers with one last valid slot and ascending nonces.
    pub fn sign(&mut self, payer: &Signer, drafts: &[(Hash, Transfer)]) -> Result<Vec<SignedTransfer>> {
        let Some(((_, first), (_, last))) = drafts.first().zip(drafts.last()) else { return Ok(Vec::new()) };
        let nonces = first.nonce..=last.nonce;
        let dated = |draft: &Transfer, last_valid_slot| Transfer { last_valid_slot, ..*draft };
        let is_free = |&slot: &Slot| {
            !self.labels.iter().any(|label| label.meets(slot, &nonces))
                && (self.singles.is_empty()
                    || drafts.iter().all(|(_, it)| !self.singles.contains(&name_of("", &dated(it, slot)))))
                && claim::take(&dated(first, slot), last.nonce)
        };
        let slot = (first.last_valid_slot.0..=u32::MAX)
            .map(Slot)
            .find(is_free)
            .context("no slot is left to sign for")?;
        let tries: Tries = drafts
            .par_iter()
            .map(|(id, draft)| (*id, payer.sign_with_salt(dated(draft, slot), id.0)))
            .collect();
        let number = self.labels.iter().map(|label| label.number + 1).max().unwrap_or(0);
        let name = Path::new(BATCHES).join(format!("{number:012}-{slot}-{}-{}", first.nonce, last.nonce));
        let is_new = self.journal.write_records(&name, tries.iter().map(|(id, _)| id), &tries)?;
        ensure!(
            is_new,
            "another command is writing to this journal, and its locks do not work; keep it on a local disk"
        );
        self.journal.mark_unshown(&name)?;
        self.labels.push(Label { number, slot, nonces });
        Ok(tries.into_iter().map(|(_, signed)| signed).collect())
    }
}

pub(super) fn start_of(id: &Hash) -> Start {
    id.0.as_chunks().0[0]
}

/// A file's records, if any of its ids is wanted.
pub(super) fn read<T: BorshDeserialize>(
    path: &Path,
    is_wanted: impl FnMut(&Start) -> bool,
) -> Result<Option<T>> {
    let read = || {
        let (mut file, mut head, mut records) = (File::open(path)?, vec![0; size_of::<u32>()], Vec::new());
        file.read_exact(&mut head)?;
        let rest = u64::from(u32::try_from_slice(&head)?) * size_of::<Start>() as u64 + CHECKSUM_BYTES as u64;
        file.by_ref().take(rest).read_to_end(&mut head)?;
        if !checked::<Vec<Start>>(&head)?.iter().any(is_wanted) {
            return Ok(None);
        }
        file.read_to_end(&mut records)?;
        checked(&records).map(Some)
    };
    read().with_context(|| super::unreadable(path))
}

fn checked<T: BorshDeserialize>(sealed: &[u8]) -> Result<T> {
    Ok(borsh::from_slice(unseal(sealed).context("it is damaged")?)?)
}
