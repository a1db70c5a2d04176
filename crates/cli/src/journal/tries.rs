//! The tries that have files of their own: signing them, finding them, and settling them.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessel_node::files;
use tessel_protocol::{Address, ChainId, Hash, SignedTransfer, Slot, Transfer, TransferId};

use super::ids::{receipt_name, terms_name};
use super::{Journal, Places, Terms, claim, names_in, places, read, unless_missing};
use crate::home;
use crate::wallet::Signer;

pub const OPEN: &str = "open";
pub const SETTLED: &str = "settled";
/// A file among the open tries that is none, so that earlier builds fail on it.
pub const BAR: &str = "needs-a-newer-tessel";
const TOLD: &str = "told";
/// A settled try is kept for this long after it was signed.
const RECENT: Duration = Duration::from_secs(3_600);
/// How many settled tries one command looks at, to remove the old ones.
const PRUNED_AT_ONCE: usize = 64;

/// How a command keeps its payment apart from equal ones.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    /// It does not.
    Plain,
    /// By `--nonce`, which is also how another command's payment is tried again by hand.
    Nonce,
    /// By the hash of an `--id`.
    Id(Hash),
}

/// One transfer that was signed for a payment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Try {
    pub signed: SignedTransfer,
    pub owner: Owner,
    /// The first of the equal tries whose nonce this one took. Only earlier builds read it. If one of those shares the
    /// journal, it would otherwise pay again when that try wins the nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first: Option<Box<TransferId>>,
    /// Whether the payment was ordered with `--again`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub again: bool,
}

impl Try {
    pub fn of_id(id: Hash, signed: SignedTransfer) -> Self {
        Self { signed, owner: Owner::Id(id), first: None, again: false }
    }

    /// Only an id says that two commands' tries are for one payment.
    pub fn is_for_same_payment(&self, other: &Self) -> bool {
        self.owner == other.owner && matches!(self.owner, Owner::Id(_))
    }
}

impl Journal {
    /// For a command that has no key, and has shown its user that a transfer is paid.
    pub fn learn(paid: &Transfer, chosen: Option<PathBuf>) -> Result<()> {
        let places = Places { chain: paid.chain, wallet: paid.from };
        let folders = chosen.into_iter().chain(home::folder()).map(|parent| places.within(&parent));
        folders.chain(places::signpost(paid).and_then(|link| link.read_link().ok())).try_for_each(|folder| {
            Self { is_optional: true, ..Self::in_folders(places, vec![folder]) }.learn_paid(paid)
        })
    }

    /// For a command that does not know its chain yet: the open tries with these terms, and no id or given nonce.
    pub fn plain_tries(wallet: Address, terms: Terms, parents: &[PathBuf]) -> Result<Vec<Try>> {
        let places = Places { chain: ChainId([0; 32]), wallet };
        let chains = parents.iter().flat_map(|parent| places.on_other_chains(&[places.within(parent)]));
        let journal = Self::in_folders(places, chains.flat_map(BTreeMap::into_values).flatten().collect());
        let mut tries = journal.open_tries()?;
        tries.retain(|Try { signed, owner, .. }| {
            (owner, Terms::of(&signed.transfer)) == (&Owner::Plain, terms)
        });
        Ok(tries)
    }

    /// Settles the tries with this transfer's nonce. Those of an id are left to its own command, which keeps the receipt.
    pub fn learn_paid(&self, paid: &Transfer) -> Result<()> {
        let tries = self.open_tries()?.into_iter().filter(|it| !matches!(it.owner, Owner::Id(_)));
        tries
            .map(|it| it.signed.transfer)
            .filter(|it| it.nonce == paid.nonce)
            .try_for_each(|it| self.settle(&it))
    }

    /// The tries whose fate is unknown, the latest first.
    pub fn open_tries(&self) -> Result<Vec<Try>> {
        let mut tries = BTreeMap::new();
        for folder in &self.folders {
            for name in self.unless_optional(names_in(&folder.join(OPEN), usize::MAX))? {
                if name != Path::new(BAR)
                    && !self.paths(&Path::new(SETTLED).join(&name)).any(|path| path.exists())
                {
                    let found = self.read_each::<Try>(&Path::new(OPEN).join(&name))?.pop();
                    tries.extend(found.map(|it| (name, it)));
                }
            }
        }
        let mut tries = Vec::from_iter(tries.into_values());
        tries.sort_by_key(|it| {
            std::cmp::Reverse((it.signed.transfer.nonce, it.signed.transfer.last_valid_slot))
        });
        Ok(tries)
    }

    /// Whether this transfer was signed here for a payment of its own, and so was no second try at another.
    pub fn is_a_payment_apart(&self, transfer: &Transfer) -> Result<bool> {
        Ok(self.try_of(transfer)?.is_some_and(|it| it.owner != Owner::Nonce))
    }

    /// Whether this may be a try by hand at an id's payment.
    pub(super) fn repeats_an_ids_try(&self, transfer: &Transfer) -> Result<bool> {
        let key = |it: &Transfer| (it.nonce, Terms::of(it));
        let mut tries = self.open_tries()?.into_iter().chain(self.batched_with_nonce(transfer.nonce)?);
        Ok(tries.any(|it| matches!(it.owner, Owner::Id(_)) && key(&it.signed.transfer) == key(transfer)))
    }

    pub(super) fn try_of(&self, transfer: &Transfer) -> Result<Option<Try>> {
        match self.single(&name_of("", transfer))? {
            Some(single) => Ok(Some(single)),
            None => self.unless_optional(self.batched_try(transfer)),
        }
    }

    fn single(&self, name: &Path) -> Result<Option<Try>> {
        // In the order in which a try moves.
        let [open, settled] = [OPEN, SETTLED].map(|part| self.read_each::<Try>(&Path::new(part).join(name)));
        Ok(open?.pop().or(settled?.pop()))
    }

    /// The names of the open and the settled tries, without their folders.
    pub(super) fn single_names(&self) -> Result<HashSet<PathBuf>> {
        Ok(self.files_in(OPEN)?.into_keys().chain(self.files_in(SETTLED)?.into_keys()).collect())
    }

    /// A try, open or settled, by which another command has hurried one of an id's `known` tries.
    pub fn sequel_of(&self, known: &[Try]) -> Result<Option<Try>> {
        for one in known {
            let Transfer { nonce, fee, .. } = one.signed.transfer;
            for name in self.single_names()? {
                let its_nonce = name.to_str().and_then(|it| it.split('-').next()?.parse().ok());
                if its_nonce == Some(nonce)
                    && let Some(other) = self.single(&name)?
                    && other.is_for_same_payment(one)
                    && other.signed.transfer.fee > fee
                    && known.iter().all(|it| it.signed != other.signed)
                {
                    return Ok(Some(other));
                }
            }
        }
        Ok(None)
    }

    /// Syncs a try in every place, so that it may be sent. Returns whether none had it.
    pub fn note(&self, one: &Try) -> Result<bool> {
        self.add(&name_of(OPEN, &one.signed.transfer), one)
    }

    /// Syncs in every place which ids these transfers are for. Gives `take` their tries, and returns the transfers that
    /// were not signed here.
    pub fn secure(&self, transfers: Vec<Transfer>, mut take: impl FnMut(Try)) -> Result<Vec<Transfer>> {
        let (names, mut unknown) = (self.single_names()?, Vec::new());
        for transfer in self.secure_batches(transfers, &mut take)? {
            let name = name_of("", &transfer);
            let Some(one) = (if names.contains(&name) { self.single(&name)? } else { None }) else {
                unknown.push(transfer);
                continue;
            };
            if let Owner::Id(id) = one.owner {
                let notes =
                    [terms_name(id), receipt_name(id), name_of(SETTLED, &transfer), name_of(OPEN, &transfer)];
                notes.iter().try_for_each(|it| self.spread(it))?
            }
            take(one);
        }
        Ok(unknown)
    }

    /// Signs and notes `transfer`, with the first last valid slot that makes it one that nobody has signed. Later slots
    /// come first, and earlier ones if there are none.
    ///
    /// A node that lags or lies can give two equal commands one nonce. If their slots agreed too, the transfers would be
    /// [twins](super::twins).
    pub fn sign(
        &self,
        payer: &Signer,
        transfer: Transfer,
        owner: &Owner,
        rival: Option<&Transfer>,
        again: bool,
    ) -> Result<Try> {
        let first = match rival {
            Some(rival) => self.try_of(rival)?.and_then(|it| it.first).or(Some(rival.id().into())),
            None => None,
        };
        let wanted = transfer.last_valid_slot.0;
        for slot in (wanted..=u32::MAX).chain((0..wanted).rev()) {
            let transfer = Transfer { last_valid_slot: Slot(slot), ..transfer };
            if self.try_of(&transfer)?.is_some() || !claim::take(&transfer, transfer.nonce) {
                continue;
            }
            let new = Try {
                signed: payer.sign_with_salt(
                    transfer,
                    if let Owner::Id(id) = owner { id.0 } else { tessel_protocol::new_secret() },
                ),
                owner: owner.clone(),
                first: first.clone(),
                again,
            };
            if self.note(&new)? {
                if self.is_chosen && !matches!(owner, Owner::Id(_)) {
                    places::put_signpost(&transfer, &self.folders[0]);
                }
                return Ok(new);
            }
        }
        anyhow::bail!("this transfer has been signed for every slot")
    }

    /// Notes that a command was refused because of this try, and has told its user how it ended.
    pub fn mark_told(&self, transfer: &Transfer) -> Result<()> {
        self.add_bytes(&name_of(TOLD, transfer), &[]).map(drop)
    }

    pub fn is_told(&self, transfer: &Transfer) -> bool {
        self.paths(&name_of(TOLD, transfer)).any(|path| path.exists())
    }

    /// For a try that has failed for good, or that its user has dealt with.
    pub fn settle(&self, transfer: &Transfer) -> Result<()> {
        for folder in &self.folders {
            let [open, settled] = [OPEN, SETTLED].map(|part| folder.join(name_of(part, transfer)));
            let settle = || {
                if open.exists() {
                    files::create_folder(files::folder_of(&settled))?;
                    unless_missing(fs::rename(&open, &settled).and_then(|()| files::sync_name(&settled)))?;
                }
                anyhow::Ok(())
            };
            self.unless_optional(settle().with_context(|| format!("cannot move {}", open.display())))?;
        }
        self.paths(&name_of(TOLD, transfer))
            .chain(places::signpost(transfer))
            .for_each(|it| _ = fs::remove_file(it));
        Ok(())
    }

    /// Settles a paid transfer, and the tries that lost their nonce to it. An id whose
    /// payment this may have been is left to its own command.
    pub fn settle_nonce(&self, paid: &Transfer) -> Result<()> {
        let is_apart = self.is_a_payment_apart(paid)?;
        for Try { signed: SignedTransfer { transfer, .. }, owner, .. } in self.open_tries()? {
            let is_in_doubt =
                matches!(owner, Owner::Id(_)) && !is_apart && Terms::of(&transfer) == Terms::of(paid);
            if transfer.nonce == paid.nonce && transfer != *paid && !is_in_doubt {
                self.settle(&transfer)?;
            }
        }
        self.settle(paid)
    }

    /// Removes settled tries that no command could sign again.
    pub fn prune(&self, present: Slot) -> Result<()> {
        for folder in self.folders.iter().map(|folder| folder.join(SETTLED)) {
            let names = names_in(&folder, PRUNED_AT_ONCE)?.into_iter();
            for path in names.map(|name| folder.join(name)).filter(|path| !is_recent(path)) {
                let Some(Try { signed: SignedTransfer { transfer, .. }, owner, .. }) = read(&path)? else {
                    continue;
                };
                if transfer.last_valid_slot >= present {
                    continue;
                }
                // A place that loses an id's open try must have its receipt.
                if let Owner::Id(id) = owner {
                    self.spread(&receipt_name(id))?;
                }
                for path in self.paths(&name_of(OPEN, &transfer)).chain([path]) {
                    unless_missing(fs::remove_file(path))?;
                }
                claim::give_up(&transfer);
            }
        }
        Ok(())
    }
}

pub fn name_of(part: &str, transfer: &Transfer) -> PathBuf {
    Path::new(part).join(format!("{}-{}", transfer.nonce, transfer.id()))
}

fn is_recent(path: &Path) -> bool {
    let modified = path.metadata().and_then(|it| it.modified());
    modified.is_ok_and(|time| time.elapsed().unwrap_or_default() < RECENT)
}
