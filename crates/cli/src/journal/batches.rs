//! What `tessel pay` notes, a thousand ids to a file, since a file and a sync for each would take minutes.
//!
//! ```text
//! batches/NUMBER-SLOT-FIRST-LAST   tries, with their last valid slot and their nonces, synced before any is sent
//! paid/NONCE-HASH                  receipts
//! ```
//!
//! A file is the number of its ids, the start of each, and then its records, in Borsh. Both parts have checksums, and a
//! search reads only the first part of most files. An id gets a new try only once it is proved that its last can never be
//! paid. So of an id's tries in batches, only the one in the highest-numbered file matters.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tessel_protocol::{FinalityProof, Hash, Receipt, SignedTransfer, Slot, Transfer, Wallet, encode};
use tessel_store::fs::{CHECKSUM_BYTES, seal, unseal};

use super::{Journal, OPEN, SETTLED, Terms, claim, name_of, names_in};

const BATCHES: &str = "batches";
const PAID: &str = "paid";

type Start = [u8; 8];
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
    /// The tries that are in no batch, by the names that they have while open.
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
        let singles = self.files_in(OPEN)?.into_keys().chain(self.files_in(SETTLED)?.into_keys());
        Ok(BatchSigner {
            journal: self,
            labels,
            singles: singles.map(|name| Path::new(OPEN).join(name)).collect(),
        })
    }

    /// The latest try in a batch, for each of these ids that has any.
    pub fn batched_tries(&self, ids: &HashSet<Hash>) -> Result<HashMap<Hash, SignedTransfer>> {
        let mut found = HashMap::new();
        self.search(BATCHES, ids, |tries: Tries| {
            found.extend(tries.into_iter().filter(|(id, _)| ids.contains(id)));
            Ok(())
        })?;
        Ok(found)
    }

    pub(super) fn batched_terms(&self, ids: &HashSet<Hash>) -> Result<HashMap<Hash, Terms>> {
        let mut found = HashMap::new();
        self.search(BATCHES, ids, |tries: Tries| {
            let wanted = tries.iter().filter(|(id, _)| ids.contains(id));
            found.extend(wanted.map(|(id, signed)| (*id, Terms::of(&signed.transfer))));
            Ok(())
        })?;
        Ok(found)
    }

    /// The start of every id that the journal has.
    pub(super) fn starts(&self) -> Result<HashSet<Start>> {
        let mut starts = HashSet::from_iter(self.all_single_ids()?.map(|id| start_of(&id)));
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

    /// The id for which a batch has this very transfer.
    pub(super) fn batched_owner(&self, transfer: &Transfer) -> Result<Option<Hash>> {
        let nonce = transfer.nonce..=transfer.nonce;
        for (name, path) in self.files_in(BATCHES)? {
            if Label::of(&name).is_some_and(|label| label.meets(transfer.last_valid_slot, &nonce))
                && let Some(tries) = read::<Tries>(&path, |_| true)?
                && let Some((id, _)) = tries.iter().find(|(_, signed)| signed.transfer == *transfer)
            {
                return Ok(Some(*id));
            }
        }
        Ok(None)
    }

    pub fn keep_batch(&self, paid: &[(Hash, Receipt)]) -> Result<()> {
        let Some((_, first)) = paid.first() else { return Ok(()) };
        let record = |(id, it): &(Hash, Receipt)| (*id, it.transfer, it.index, it.path.clone());
        let blocks = paid.chunk_by(|(_, a), (_, b)| a.finality == b.finality);
        let blocks: Receipts =
            blocks.map(|all| (Arc::clone(&all[0].1.finality), all.iter().map(record).collect())).collect();
        let name = format!("{:020}-{}", first.transfer.nonce, Hash::of("tessel/paid", &blocks));
        self.write_records(&Path::new(PAID).join(name), paid.iter().map(|(id, _)| id), &blocks).map(drop)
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

    fn write_records<'a>(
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
    pub fn sign(&mut self, payer: &Wallet, drafts: &[(Hash, Transfer)]) -> Result<Vec<SignedTransfer>> {
        let Some(((_, first), (_, last))) = drafts.first().zip(drafts.last()) else { return Ok(Vec::new()) };
        let nonces = first.nonce..=last.nonce;
        let dated = |draft: &Transfer, last_valid_slot| Transfer { last_valid_slot, ..*draft };
        let is_free = |&slot: &Slot| {
            !self.labels.iter().any(|label| label.meets(slot, &nonces))
                && (self.singles.is_empty()
                    || drafts.iter().all(|(_, it)| !self.singles.contains(&name_of(OPEN, &dated(it, slot)))))
                && claim::take(&dated(first, slot))
        };
        let slot = (first.last_valid_slot.0..=u32::MAX)
            .map(Slot)
            .find(is_free)
            .context("no slot is left to sign for")?;
        let tries: Tries =
            drafts.par_iter().map(|(id, draft)| (*id, payer.sign(dated(draft, slot)))).collect();
        let number = self.labels.iter().map(|label| label.number + 1).max().unwrap_or(0);
        let name = Path::new(BATCHES).join(format!("{number:012}-{slot}-{}-{}", first.nonce, last.nonce));
        let is_new = self.journal.write_records(&name, tries.iter().map(|(id, _)| id), &tries)?;
        ensure!(
            is_new,
            "another command is writing to this journal, and its locks do not work; keep it on a local disk"
        );
        self.labels.push(Label { number, slot, nonces });
        Ok(tries.into_iter().map(|(_, signed)| signed).collect())
    }
}

pub(super) fn start_of(id: &Hash) -> Start {
    id.0.as_chunks().0[0]
}

/// A file's records, if any of its ids is wanted.
fn read<T: BorshDeserialize>(path: &Path, is_wanted: impl FnMut(&Start) -> bool) -> Result<Option<T>> {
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
