//! The old store's engine, fjall, opened so that it cannot change the store.
//!
//! As it opens, fjall cuts its journal at the first thing that it cannot read, and deletes files that it does not expect.
//! So it is given a *view*: copies of the journals, and links to all other files, which it only reads, replaces or removes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use fjall::{AbstractTree, Database, Keyspace};

use super::layout::{EVIDENCE, TIPS};
use crate::StoreError;

/// Each write left its number under this key in the records, and in each other tree that it changed.
const SEAL: u8 = 0xff;
const LOCK: &str = "lock";

pub struct Engine {
    pub records: Keyspace,
    pub bodies: Keyspace,
    pub chunks: Keyspace,
    _database: Database,
}

impl Engine {
    /// `confirmed` is the number of the last write that is known to have been synced, or 0.
    pub fn open(store: &Path, view: &Path, confirmed: u64) -> Result<Self, StoreError> {
        let mut journals = Vec::new();
        make_view(store, view, &mut journals)?;
        if journals.is_empty() {
            return Err(StoreError::damaged("its journal is missing"));
        }
        // The store's own holds nothing, and is the kind of file that gets removed.
        File::create_new(view.join(LOCK))?;
        // With no worker nothing is flushed or compacted, so it is no matter if compaction has fallen behind.
        let database =
            Database::builder(view).worker_threads_unchecked(0).max_cached_files(Some(64)).open()?;
        let tree = |name: &str| match database.keyspace_exists(name) {
            true => Ok(database.keyspace(name, Default::default)?),
            false => Err(StoreError::damaged(format!("its table of {name} is missing"))),
        };
        let (records, bodies, chunks) = (tree("records")?, tree("bodies")?, tree("chunks")?);
        // If the journal has lost its end, trees that had been flushed know more than the rest.
        for (letter, tree) in [(b'p', &bodies), (b'k', &chunks), (b'i', &tree("index")?)] {
            if tree.get([SEAL])? != records.get([SEAL, letter])? {
                return Err(StoreError::damaged(format!("its table of {} is out of step", &**tree.name())));
            }
        }
        // The file `confirmed` may be one write behind, whose number comes second. The first release had neither.
        let seals = records.get([SEAL])?;
        let is_level =
            seals.is_some_and(|it| it.chunks(8).take(2).any(|seal| seal == confirmed.to_be_bytes()));
        if confirmed == 0 || !is_level {
            journals.iter().try_for_each(|(journal, copy)| check_cut(journal, copy, confirmed))?;
        }
        Ok(Self { records, bodies, chunks, _database: database })
    }

    /// About how much there is to copy.
    pub fn live_bytes(&self) -> u64 {
        let flushed = |tree: &Keyspace| tree.disk_space().saturating_sub(tree.fragmented_blob_bytes());
        let unflushed =
            |tree: &Keyspace| (1 + tree.sealed_memtable_count() as u64) * tree.tree.active_memtable().size();
        [&self.records, &self.bodies, &self.chunks]
            .into_iter()
            .map(|tree| flushed(tree) + unflushed(tree))
            .sum()
    }
}

pub fn get(tree: &Keyspace, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, StoreError> {
    Ok(tree.get(key)?.map(Bytes::from_owner))
}

/// Adds each journal, with its copy, to `journals`.
fn make_view(folder: &Path, view: &Path, journals: &mut Vec<(PathBuf, PathBuf)>) -> io::Result<()> {
    fs::create_dir(view)?;
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let (from, to) = (std::path::absolute(folder.join(&name))?, view.join(&name));
        if from.is_dir() {
            make_view(&from, &to, journals)?;
        } else if from.extension().is_some_and(|it| it == "jnl") {
            fs::copy(&from, &to)?;
            journals.push((from, to));
        } else if name != LOCK {
            std::os::unix::fs::symlink(from, to)?;
        }
    }
    Ok(())
}

/// What fjall has cut off a journal may be one torn write. It must not be more, nor confirmed, nor the proof of a fork.
///
/// This needs no knowledge of a journal's format but that it holds the store's own keys and values as they are.
fn check_cut(journal: &Path, copy: &Path, confirmed: u64) -> Result<(), StoreError> {
    let (mut file, kept, mut cut) = (File::open(journal)?, fs::metadata(copy)?.len(), Vec::new());
    file.seek(SeekFrom::Start(kept))?;
    file.read_to_end(&mut cut)?;
    let count = |key: &[u8]| cut.windows(key.len()).filter(|it| it[0] == key[0] && *it == key).count();
    if count(TIPS) > 1 || count(EVIDENCE) > 0 || confirmed > 0 && count(&confirmed.to_be_bytes()) > 0 {
        return Err(StoreError::damaged(format!("{} is broken at byte {kept}", journal.display())));
    }
    Ok(())
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => match error.kind()
            {
                ErrorKind::NotFound | ErrorKind::AlreadyExists | ErrorKind::UnexpectedEof => {
                    Self::damaged(error)
                }
                ErrorKind::InvalidData | ErrorKind::InvalidInput => Self::damaged(error),
                _ => Self::Io(error),
            },
            other => Self::damaged(format!("{other:?}")),
        }
    }
}
