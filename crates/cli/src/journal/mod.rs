//! What `tessel send` and `tessel pay` have signed from one wallet, and what they have learnt of that.
//!
//! ```text
//! open/NONCE-TRANSFER      synced before the transfer is sent
//! settled/NONCE-TRANSFER   moved here once it has failed for good, or its user has been told that it is paid
//! told/NONCE-TRANSFER      empty: a refusal has shown how this open try ended, so --again may settle it
//! ids/HASH                 what an --id pays, for ever
//! ids/HASH.receipt         its receipt, for ever
//! batches/, paid/          the same for `tessel pay`, many to a file, for ever
//! spent/                   what each nonce has paid, for ever
//! earlier-chains           empty: it lacks no ids from before a fork, or its user has dealt with them
//! ```
//!
//! Any other file is made whole or not at all, and its content never changes. So the journal's [`places`] are read as one, and
//! commands need no lock to add to them. Whatever is sent has first been synced in every place.
//!
//! What the journal lacks may have been paid all the same, so it is compared with the chain: see [`audit`].

mod audit;
mod batches;
mod claim;
mod fate;
mod ids;
mod locks;
mod names;
mod places;
mod running;
mod spent;
mod tries;
mod twins;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tessel_client::Order;
use tessel_node::files;
use tessel_protocol::{Address, Hash, Payee, Serial, Transfer, decimal};

use crate::home;
pub use audit::{Findings, outside_advice};
pub use batches::BatchSigner;
pub use fate::Fate;
use locks::Locks;
pub use names::{Wanted, plain};
pub use places::{Places, parents};
pub use running::{Bid, Running};
pub use spent::Spenders;
pub use tries::{Owner, Try};

const EARLIER_CHAINS: &str = "earlier-chains";

/// What makes two payments from one wallet equal.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub to: Address,
    #[serde(with = "decimal")]
    pub amount: u64,
    #[serde(with = "decimal::optional")]
    pub tag: Option<u64>,
}

pub struct Journal {
    places: Places,
    folders: Vec<PathBuf>,
    /// Whether its user has named its folder, which other commands then cannot find.
    is_chosen: bool,
    /// What is locked besides the folders, so that commands with other journals take turns too.
    other_locks: Vec<PathBuf>,
    /// With `--nonce` alone the caller keeps payments apart, so folders that cannot be used are passed over.
    is_optional: bool,
    locks: Locks,
    bodies: tokio::sync::Mutex<twins::Bodies>,
}

impl Terms {
    pub fn of(&Transfer { to, amount, tag, .. }: &Transfer) -> Self {
        Self { to, amount, tag }
    }

    pub fn as_order(self, number: u64) -> Order {
        Order { number, to: Payee { address: self.to, tag: self.tag }, amount: self.amount }
    }

    fn key(self) -> Hash {
        Hash::of("tessel/payment-terms", &(self.to, self.amount, self.tag))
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
        places: Places,
        key_file: Option<&Path>,
        chosen: Option<&Path>,
        is_optional: bool,
    ) -> Result<Self> {
        // A pipe cannot be opened again. A development wallet has no file, so it gets an empty one.
        let empty = || places.within(&std::env::temp_dir()).with_extension("lock");
        let mut other_locks =
            Vec::from_iter(key_file.map_or(Some(empty()), |it| it.is_file().then(|| it.into())));
        let folders = match chosen {
            Some(parent) => vec![places.make_in(parent)?],
            None if is_optional => {
                places::parents(key_file, None).iter().map(|it| places.within(it)).collect()
            }
            None => match (key_file.map(|it| places.make_beside(it)).transpose()?, places.make_users()?) {
                // Nothing that a development wallet pays is worth anything, so its journal need not last.
                (None, None) => vec![places.make_in(&home::stand_in()?)?],
                (Some(beside), None) => {
                    other_locks.extend(home::stand_in().map(|it| places.within(&it).with_extension("lock")));
                    vec![beside]
                }
                (beside, users) => beside.into_iter().chain(users).collect(),
            },
        };
        Ok(Self {
            is_optional,
            is_chosen: chosen.is_some(),
            other_locks,
            ..Self::in_folders(places, folders)
        })
    }

    /// Only for reading. `None` if the wallet has no journal in any of its places.
    pub fn existing(places: Places, key_file: Option<&Path>, chosen: Option<&Path>) -> Option<Self> {
        let folders = parents(key_file, chosen).into_iter().map(|it| places.within(&it));
        let folders = Vec::from_iter(folders.filter(|it| it.is_dir()));
        (!folders.is_empty()).then(|| Self::in_folders(places, folders))
    }

    fn in_folders(places: Places, folders: Vec<PathBuf>) -> Self {
        let (other_locks, locks, bodies) = Default::default();
        Self { places, folders, is_chosen: false, is_optional: false, other_locks, locks, bodies }
    }

    /// Waits until no other command is choosing a nonce, whether it has this key file or this journal.
    pub async fn take_turn(&mut self, deadline: Instant) -> Result<()> {
        let own = self.folders.iter().map(|folder| folder.join(places::LOCK_FILE));
        self.locks.take(self.other_locks.iter().cloned().chain(own), deadline).await
    }

    /// What to give `tessel receipt` as `--journal`, which has no key file to find it by, and may have another home.
    pub fn parent(&self) -> Option<&Path> {
        self.folders.first()?.parent()
    }

    pub fn knows_earlier_chains(&self) -> bool {
        self.paths(Path::new(EARLIER_CHAINS)).any(|it| it.exists())
    }

    pub fn note_earlier_chains(&self) -> Result<()> {
        self.add_bytes(Path::new(EARLIER_CHAINS), &[]).map(drop)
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
            let made = if path.is_file() { None } else { Some(files::create(&path, content, files::PUBLIC)) };
            let is_there =
                |error: &anyhow::Error| kind_of(error) == Some(ErrorKind::AlreadyExists) && path.is_file();
            let made = made.filter(|made| !made.as_ref().is_err_and(is_there));
            is_new &= made.is_some();
            // Whoever made it may have been killed before syncing its name.
            let sync = || files::sync_name(&path).with_context(|| format!("cannot sync {}", path.display()));
            self.unless_optional(made.unwrap_or_else(sync))?;
        }
        Ok(is_new)
    }

    /// Gives every place a file, if any has it.
    fn spread(&self, name: &Path) -> Result<()> {
        for path in self.paths(name) {
            if let Some(content) = unless_missing(fs::read(&path)).with_context(|| unreadable(&path))? {
                return self.add_bytes(name, &content).map(drop);
            }
        }
        Ok(())
    }

    fn unless_optional<T: Default>(&self, result: Result<T>) -> Result<T> {
        result.or_else(|error| if self.is_optional { Ok(T::default()) } else { Err(error) })
    }
}

/// Release 0.4.0 let `send` sign with the nonce of an order or of a change of settings. Such a nonce counts no payments,
/// and the wallet's next one says nothing of it.
pub fn is_plain(nonce: u64) -> bool {
    matches!(Serial::of(nonce), Serial::Plain(_))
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
