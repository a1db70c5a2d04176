//! What can go wrong with a store.

use std::path::{Path, PathBuf};
use std::{fmt::Display, io};

use tessel_protocol::{ChainId, Rules};

use crate::fs::is_bad_read;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the store cannot be read or written ({0}): check the disk and its free space, then start again")]
    Io(io::Error),
    #[error(
        "the store is damaged ({0}): start the node again, which mends most damage; if it then says the same, \
         stop whatever restarts the node, move the folder `store` aside, leave the signing \
         record, the evidence and all else beside it, and start again to fetch the chain from peers; an archive first \
         needs the newest copy of its store in that place"
    )]
    Damaged(String),
    #[error(
        "the evidence in {0} is damaged, and may prove a fork: keep a copy, and remove the file only once you \
         know that the chain has not forked"
    )]
    Evidence(PathBuf),
    #[error("the index of transfers is being built from the blocks: try again shortly")]
    Indexing,
    #[error(
        "the registry of seats is missing or damaged, as is a block that it follows from, and this node has nobody to \
         ask: restore store/registries from a backup, or list a node that has it in `upstreams`"
    )]
    NoRegistry,
    #[error("a read of old blocks in {0} does not end: check that disk")]
    Hung(PathBuf),
    #[error("another process has the store {0} open: stop it first")]
    Locked(PathBuf),
    #[error("the store belongs to chain {0}: use that chain's genesis, or another data folder")]
    WrongChain(ChainId),
    #[error("the store has version {0}, which this program does not read: use a newer release")]
    Version(u32),
    #[error("{0} was written by a later release of this program: use that release")]
    Newer(PathBuf),
    #[error(
        "the store's chain has gone on to later rules, so nothing was changed: install a release of Tessel that has \
         version {0} of the rules, as `tessel --version` shows, and start the node again with the same data"
    )]
    Outdated(Rules),
    #[error(
        "{0} leads to a folder that is not there: mount its disk. If that is mounted, it may cover a folder that was \
         made while it was not: unmount it, and move that folder onto the disk. Only if the folder is lost for good, \
         remove the link, and the node will fetch its old blocks again"
    )]
    Unmounted(PathBuf),
    #[error(
        "the store must be migrated, which needs {needed_mb} MB of free disk, on that of the eras too, until the old one can be removed, and only \
         {free_mb} MB are free: make room or move the data folder to a larger disk, then start again; nothing was changed"
    )]
    NoRoom { needed_mb: u64, free_mb: u64 },
    #[error(
        "a store of an earlier release is read through a copy, which {0} cannot take ({1}): set TMPDIR to a folder \
         that has room"
    )]
    NoCopy(PathBuf, String),
    #[error(
        "{0} has both a store of this release and one of an older release, in `fjall`: move `fjall` aside to go on \
         with the first, or move all else in that folder aside to migrate the second"
    )]
    TwoStores(PathBuf),
    #[error("the node asked its store to {0}: this is a bug, please report it")]
    OutOfOrder(String),
}

// Not derived: that would make the cause a source too, and a report would quote it twice.
impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl StoreError {
    /// Whether data is lost or unreadable, as opposed to a lack of memory or of file descriptors.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged(_)) || matches!(self, Self::Io(error) if is_bad_read(error))
    }

    /// What is wrong, without the advice, for damage that the node mends by itself.
    pub(crate) fn cause(&self) -> String {
        match self {
            Self::Io(error) => error.to_string(),
            Self::Damaged(what) => what.clone(),
            other => other.to_string(),
        }
    }

    /// Why the store in this folder could not be locked.
    pub fn of_lock(store: &Path, error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::WouldBlock { Self::Locked(store.into()) } else { error.into() }
    }

    pub fn damaged(what: impl Display) -> Self {
        Self::Damaged(what.to_string())
    }
}
