//! The ids that have files of their own, since `tessel send` has worked on them.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use tessel_protocol::{Hash, Receipt};

use super::spent::Spender;
use super::{Journal, Owner, Terms};

const IDS: &str = "ids";
/// `tessel pay` holds this alone, and commands that work on one id share it.
const IDS_LOCK: &str = "ids.lock";

impl Journal {
    /// Ties an id to these terms, and waits until no other command is working on it.
    pub async fn take_id(&mut self, id: Hash, terms: Terms, deadline: Instant) -> Result<()> {
        self.share_id(id, deadline).await?;
        let agree = |journal: &Self| {
            journal.terms(id)?.into_iter().try_for_each(|noted| noted.check_same(terms, "--id"))
        };
        let name = terms_name(id);
        agree(self)?;
        let (paid, _) = self.search_spent(&[id].into())?;
        paid.iter().try_for_each(|(_, paid)| paid.terms.check_same(terms, "--id"))?;
        self.add(&name, &terms)?;
        // Another command may have got there first.
        agree(self)?;
        self.locks.take(self.folders.iter().map(|folder| folder.join(&name)), deadline).await
    }

    /// Waits until no payroll is being paid, and keeps any from starting. Another `send` may be working on the id.
    pub async fn share_id(&mut self, id: Hash, deadline: Instant) -> Result<()> {
        self.locks.share(self.paths(Path::new(IDS_LOCK)).collect::<Vec<_>>(), deadline).await?;
        self.adopt(id)
    }

    /// Waits until no other command is working on any id.
    pub async fn take_all_ids(&mut self, deadline: Instant) -> Result<()> {
        self.locks.take(self.paths(Path::new(IDS_LOCK)).collect::<Vec<_>>(), deadline).await
    }

    /// Copies what the batches say of an id to files of its own.
    fn adopt(&self, id: Hash) -> Result<()> {
        let (ids, tie) = (HashSet::from([id]), |transfer| self.add(&terms_name(id), &Terms::of(&transfer)));
        self.batched_receipts(&ids, |_, paid| {
            tie(paid.transfer).and_then(|_| self.add(&receipt_name(id), &paid)).map(drop)
        })?;
        if self.receipt(id)?.is_none() {
            for one in self.batched_tries(&ids)? {
                tie(one.signed.transfer).and_then(|_| self.note(&one))?;
            }
        }
        Ok(())
    }

    /// Those of these ids that have files of their own.
    pub fn single_ids(&self, ids: &HashSet<Hash>) -> Result<HashSet<Hash>> {
        /// Up to this many are looked for one by one, since the folder may be large.
        const FEW: usize = 256;
        if ids.len() > FEW {
            return Ok(self.all_single_ids()?.filter(|id| ids.contains(id)).collect());
        }
        let if_tied = |&id| self.terms(id).map(|terms| (!terms.is_empty()).then_some(id)).transpose();
        ids.iter().filter_map(if_tied).collect()
    }

    pub(super) fn all_single_ids(&self) -> Result<impl Iterator<Item = Hash>> {
        Ok(self.files_in(IDS)?.into_keys().filter_map(|name| name.to_str()?.parse().ok()))
    }

    /// What each of these ids pays, if the journal has it.
    pub(super) fn terms_of(&self, ids: &HashSet<Hash>) -> Result<HashMap<Hash, Terms>> {
        let mut found =
            HashMap::from_iter(self.search_spent(ids)?.0.iter().map(|(_, it)| (it.key(), it.terms)));
        self.each_batched(ids, |id, signed| _ = found.insert(id, Terms::of(&signed.transfer)))?;
        for id in self.single_ids(ids)? {
            found.extend(self.terms(id)?.pop().map(|terms| (id, terms)));
        }
        Ok(found)
    }

    /// Whether an id is tied to its terms, and nothing that was signed for it is paid or open.
    pub(super) fn has_only_terms(&self, id: Hash) -> Result<bool> {
        Ok(!self.terms(id)?.is_empty()
            && self.receipt(id)?.is_none()
            && self.open_tries()?.iter().all(|it| it.owner != Owner::Id(id))
            && self.batched_tries(&[id].into())?.is_empty()
            && self.search_spent(&[id].into())?.0.is_empty())
    }

    /// What each place says that such an id pays.
    pub fn terms(&self, id: Hash) -> Result<Vec<Terms>> {
        self.read_each(&terms_name(id))
    }

    pub fn receipt(&self, id: Hash) -> Result<Option<Receipt>> {
        Ok(self.read_each(&receipt_name(id))?.pop())
    }

    /// For a transfer of this journal. If it paid an id, keeps the receipt as that id's.
    pub fn keep(&self, receipt: &Receipt, owner: &Owner) -> Result<()> {
        if let Owner::Id(id) = *owner {
            self.add(&terms_name(id), &Terms::of(&receipt.transfer))?;
            self.add(&receipt_name(id), receipt)?;
        }
        // The next audit makes up for a failure.
        let purpose = self.purpose_of(&receipt.transfer, Some(owner));
        _ = purpose.and_then(|it| self.account_for(&[Spender::of(&receipt.transfer, it)].into()));
        Ok(())
    }
}

pub fn terms_name(id: Hash) -> PathBuf {
    Path::new(IDS).join(id.to_string())
}

pub fn receipt_name(id: Hash) -> PathBuf {
    Path::new(IDS).join(format!("{id}.receipt"))
}
