//! What `tessel send` and `tessel pay` have signed from one wallet, and what they have learnt of that.
//!
//! ```text
//! open/NONCE-TRANSFER      synced before the transfer is sent
//! settled/NONCE-TRANSFER   moved here once it has failed for good, or its user has been told that it is paid
//! ids/HASH                 what an --id pays, for ever
//! ids/HASH.receipt         its receipt, for ever
//! batches/, paid/          the same for `tessel pay`, many to a file, for ever
//! ```
//!
//! A file is made whole or not at all, and its content never changes. So the journal's [`places`] are read as one, and
//! commands need no lock to add to them.

mod batches;
mod claim;
mod fate;
mod locks;
mod names;
mod places;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tessel_node::files;
use tessel_protocol::{Address, Hash, Receipt, SignedTransfer, Slot, Transfer, Wallet, decimal};

use crate::home;
pub use batches::BatchSigner;
pub use fate::Fate;
use locks::Locks;
pub use names::{Wanted, plain};
pub use places::Places;

const OPEN: &str = "open";
const SETTLED: &str = "settled";
const IDS: &str = "ids";
/// `tessel pay` holds this alone, and commands that work on one id share it.
const IDS_LOCK: &str = "ids.lock";
/// For this long after a try, an equal command is taken for a repeat of it, and a settled try is kept.
const RECENT: Duration = Duration::from_secs(3_600);
/// How many settled tries one command looks at, to remove the old ones.
const PRUNED_AT_ONCE: usize = 64;

/// What makes two payments from one wallet equal.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub to: Address,
    #[serde(with = "decimal")]
    pub amount: u64,
    #[serde(with = "decimal::optional")]
    pub tag: Option<u64>,
}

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
}

pub struct Journal {
    folders: Vec<PathBuf>,
    /// With `--nonce` alone the caller keeps payments apart, so folders that cannot be used are passed over.
    is_optional: bool,
    locks: Locks,
}

impl Terms {
    pub fn of(&Transfer { to, amount, tag, .. }: &Transfer) -> Self {
        Self { to, amount, tag }
    }

    /// For the terms that an id is tied to. `word` is what its user calls an id.
    pub fn check_same(self, wanted: Self, word: &str) -> Result<()> {
        let Self { to, amount, tag } = self;
        ensure!(
            self == wanted,
            "this {word} is for another payment, of {amount} to {to}{}; give this one an id of its own",
            tag.map(|tag| format!(" with tag {tag}")).unwrap_or_default()
        );
        Ok(())
    }
}

impl Journal {
    /// `chosen` is the one folder to use in place of the usual two.
    pub fn open(
        places: &Places,
        key_file: Option<&Path>,
        chosen: Option<&Path>,
        is_optional: bool,
    ) -> Result<Self> {
        let beside = key_file.map(places::beside).into_iter();
        let folders = match chosen {
            Some(parent) => vec![places.make_in(parent)?],
            None if is_optional => {
                let users = places.make_users().ok().or_else(|| Some(places.within(&home::folder()?)));
                beside.flatten().map(|parent| places.within(&parent)).chain(users).collect()
            }
            None => {
                let advice =
                    "cannot keep a journal beside the key file; name a folder that lasts in --journal";
                let beside = beside.map(|parent| places.make_in(&parent?).context(advice));
                beside.chain([places.make_users()]).collect::<Result<_>>()?
            }
        };
        Ok(Self { folders, is_optional, locks: Locks::default() })
    }

    /// For a command that has no key, and has shown its user that a transfer is paid.
    pub fn learn(paid: &Transfer, chosen: Option<PathBuf>) -> Result<()> {
        let places = Places { chain: paid.chain, wallet: paid.from };
        let folders = Vec::from_iter(chosen.or_else(home::folder).map(|parent| places.within(&parent)));
        Self { folders, is_optional: true, locks: Locks::default() }.learn_paid(paid)
    }

    /// Settles the tries with this transfer's nonce. Those of an id are left to its own command, which keeps the receipt.
    pub fn learn_paid(&self, paid: &Transfer) -> Result<()> {
        let tries = self.open_tries()?.into_iter().filter(|it| !matches!(it.owner, Owner::Id(_)));
        tries
            .map(|it| it.signed.transfer)
            .filter(|it| it.nonce == paid.nonce)
            .try_for_each(|it| self.settle(&it))
    }

    /// Waits until no other command is choosing a nonce, whether it has this `key_lock` or this journal.
    pub async fn take_turn(&mut self, key_lock: PathBuf, deadline: Instant) -> Result<()> {
        let own = self.folders.iter().map(|folder| folder.join(places::LOCK_FILE));
        self.locks.take([key_lock].into_iter().chain(own), deadline).await
    }

    /// Ties an id to these terms, and waits until no other command is working on it.
    pub async fn take_id(&mut self, id: Hash, terms: Terms, deadline: Instant) -> Result<()> {
        self.locks.share(self.paths(Path::new(IDS_LOCK)).collect::<Vec<_>>(), deadline).await?;
        self.adopt(id)?;
        let agree = |journal: &Self| {
            journal.terms(id)?.into_iter().try_for_each(|noted| noted.check_same(terms, "--id"))
        };
        let name = terms_name(id);
        agree(self)?;
        self.add(&name, &terms)?;
        // Another command may have got there first.
        agree(self)?;
        self.locks.take(self.folders.iter().map(|folder| folder.join(&name)), deadline).await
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
        if self.receipt(id)?.is_none()
            && let Some(signed) = self.batched_tries(&ids)?.remove(&id)
        {
            tie(signed.transfer)?;
            self.add(&name_of(OPEN, &signed.transfer), &Try { signed, owner: Owner::Id(id) })?;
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

    fn all_single_ids(&self) -> Result<impl Iterator<Item = Hash>> {
        Ok(self.files_in(IDS)?.into_keys().filter_map(|name| name.to_str()?.parse().ok()))
    }

    /// What each of these ids pays, if the journal has it.
    fn terms_of(&self, ids: &HashSet<Hash>) -> Result<HashMap<Hash, Terms>> {
        let mut found = self.batched_terms(ids)?;
        for id in self.single_ids(ids)? {
            found.extend(self.terms(id)?.pop().map(|terms| (id, terms)));
        }
        Ok(found)
    }

    /// What each place says that such an id pays.
    pub fn terms(&self, id: Hash) -> Result<Vec<Terms>> {
        self.read_each(&terms_name(id))
    }

    pub fn receipt(&self, id: Hash) -> Result<Option<Receipt>> {
        Ok(self.read_each(&receipt_name(id))?.pop())
    }

    /// If an id was paid by this receipt, keeps it as that id's.
    pub fn keep(&self, receipt: &Receipt) -> Result<()> {
        match self.owner_of(&receipt.transfer)? {
            Some(Owner::Id(id)) => self.add(&receipt_name(id), receipt).map(drop),
            _ => Ok(()),
        }
    }

    /// The tries whose fate is unknown, the latest first.
    pub fn open_tries(&self) -> Result<Vec<Try>> {
        let mut tries = BTreeMap::new();
        for folder in &self.folders {
            for name in self.unless_optional(names_in(&folder.join(OPEN), usize::MAX))? {
                if !self.paths(&Path::new(SETTLED).join(&name)).any(|path| path.exists()) {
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

    /// Whether a command has worked on this open try lately. If so, this one counts too.
    pub fn renew_if_recent(&self, transfer: &Transfer) -> bool {
        let name = name_of(OPEN, transfer);
        let is_recent = self.paths(&name).any(|path| is_recent(&path));
        for path in self.paths(&name).filter(|_| is_recent) {
            _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
        }
        is_recent
    }

    /// Whether this transfer was signed here for a payment of its own, and so was no second try at another.
    pub fn is_a_payment_apart(&self, transfer: &Transfer) -> Result<bool> {
        Ok(self.owner_of(transfer)?.is_some_and(|owner| owner != Owner::Nonce))
    }

    fn owner_of(&self, transfer: &Transfer) -> Result<Option<Owner>> {
        // In the order in which a try moves.
        let [open, settled] = [OPEN, SETTLED].map(|part| self.read_each::<Try>(&name_of(part, transfer)));
        match open?.pop().or(settled?.pop()) {
            Some(single) => Ok(Some(single.owner)),
            None => Ok(self.unless_optional(self.batched_owner(transfer))?.map(Owner::Id)),
        }
    }

    /// Signs and notes `transfer`, with the first last valid slot that makes it one that nobody has signed. Later slots
    /// come first, and earlier ones if there are none.
    ///
    /// A node that lags or lies can give two equal commands one nonce. If their slots agreed too, the transfer would be
    /// paid once, and both would print its receipt.
    pub fn sign(&self, payer: &Wallet, transfer: Transfer, owner: &Owner) -> Result<Try> {
        let wanted = transfer.last_valid_slot.0;
        for slot in (wanted..=u32::MAX).chain((0..wanted).rev()) {
            let transfer = Transfer { last_valid_slot: Slot(slot), ..transfer };
            if self.owner_of(&transfer)?.is_some() || !claim::take(&transfer) {
                continue;
            }
            let new = Try { signed: payer.sign(transfer), owner: owner.clone() };
            if self.add(&name_of(OPEN, &transfer), &new)? {
                return Ok(new);
            }
        }
        anyhow::bail!("this transfer has been signed for every slot")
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
        Ok(())
    }

    /// Settles a paid transfer, and the tries that lost their nonce to it. An id whose
    /// payment this may have been is left to its own command.
    pub fn settle_nonce(&self, paid: &Transfer) -> Result<()> {
        let is_apart = self.is_a_payment_apart(paid)?;
        for Try { signed: SignedTransfer { transfer, .. }, owner } in self.open_tries()? {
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
                let Some(Try { signed: SignedTransfer { transfer, .. }, owner }) = read(&path)? else {
                    continue;
                };
                if transfer.last_valid_slot >= present {
                    continue;
                }
                // A place that loses an id's open try must have its receipt.
                if let Owner::Id(id) = owner {
                    self.receipt(id)?.map(|receipt| self.add(&receipt_name(id), &receipt)).transpose()?;
                }
                for path in self.paths(&name_of(OPEN, &transfer)).chain([path]) {
                    unless_missing(fs::remove_file(path))?;
                }
                claim::give_up(&transfer);
            }
        }
        Ok(())
    }

    fn paths(&self, name: &Path) -> impl Iterator<Item = PathBuf> {
        self.folders.iter().map(move |folder| folder.join(name))
    }

    fn read_each<T: DeserializeOwned>(&self, name: &Path) -> Result<Vec<T>> {
        self.paths(name).filter_map(|path| self.unless_optional(read(&path)).transpose()).collect()
    }

    /// Makes the file wherever it is missing. Returns whether that was everywhere.
    fn add(&self, name: &Path, value: &impl Serialize) -> Result<bool> {
        self.add_bytes(name, &serde_json::to_vec(value)?)
    }

    fn add_bytes(&self, name: &Path, content: &[u8]) -> Result<bool> {
        let mut is_new = true;
        for path in self.paths(name) {
            match files::create(&path, content, files::PUBLIC) {
                Err(error) if kind_of(&error) == Some(ErrorKind::AlreadyExists) && path.is_file() => {
                    is_new = false
                }
                made => self.unless_optional(made)?,
            }
        }
        Ok(is_new)
    }

    fn unless_optional<T: Default>(&self, result: Result<T>) -> Result<T> {
        result.or_else(|error| if self.is_optional { Ok(T::default()) } else { Err(error) })
    }
}

fn name_of(part: &str, transfer: &Transfer) -> PathBuf {
    Path::new(part).join(format!("{}-{}", transfer.nonce, transfer.id()))
}

fn terms_name(id: Hash) -> PathBuf {
    Path::new(IDS).join(id.to_string())
}

fn receipt_name(id: Hash) -> PathBuf {
    Path::new(IDS).join(format!("{id}.receipt"))
}

fn is_recent(path: &Path) -> bool {
    let modified = path.metadata().and_then(|it| it.modified());
    modified.is_ok_and(|time| time.elapsed().unwrap_or_default() < RECENT)
}

/// Leaves out the drafts of commands that were killed.
fn names_in(folder: &Path, most: usize) -> Result<Vec<PathBuf>> {
    let list = || {
        let entries = unless_missing(fs::read_dir(folder))?.into_iter().flatten().take(most);
        entries.map(|entry| Ok(PathBuf::from(entry?.file_name()))).collect::<io::Result<Vec<_>>>()
    };
    let names = list().with_context(|| format!("cannot read {}", folder.display()))?;
    Ok(names.into_iter().filter(|name| name.extension().is_none()).collect())
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let read =
        || anyhow::Ok(unless_missing(fs::read(path))?.map(|it| serde_json::from_slice(&it)).transpose()?);
    read().with_context(|| unreadable(path))
}

fn unreadable(path: &Path) -> String {
    format!("cannot read {}, and so cannot tell what has been paid", path.display())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

fn kind_of(error: &anyhow::Error) -> Option<ErrorKind> {
    error.downcast_ref::<io::Error>().map(io::Error::kind)
}
