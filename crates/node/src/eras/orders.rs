//! What `tessel history` has told the node to give up, and to keep.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tessel_protocol::{Chain, Hash, Height, bls::PublicKey};
use tessel_replica::Era;
use tessel_store::fs::{Fs, OsFs, if_found, is_bad_read};
use tessel_store::{Heights, Inventory, Store};

use super::notes;
use crate::{Config, files};

impl Config {
    /// The eras that end below this height are given up. A note that another chain has left in this home counts for nothing.
    pub fn forgotten_below(&self, chain: &Chain) -> Result<Height> {
        let path = self.forgetting_path();
        if !path.try_exists()? {
            return Ok(Height(0));
        }
        let note = files::read_text(&path)?;
        let mut words = note.split_whitespace();
        let height = words.next().unwrap_or_default().parse().map(Height);
        if words.next().is_some_and(|named| named != chain.id().to_string()) {
            return Ok(Height(0));
        }
        // Earlier releases wrote no checksum.
        let height = height.ok().filter(|&height| words.next().is_none_or(|sum| sum == checksum(height)));
        height.with_context(|| format!("{} is damaged: delete it to keep every era", path.display()))
    }

    /// Gives the note of an earlier release its checksum, if the disk has room.
    pub(crate) fn guard_forgetting(&self, chain: &Chain) -> Result<()> {
        let height = self.forgotten_below(chain)?;
        if height > Height(1) && !files::read_text(&self.forgetting_path())?.contains(&checksum(height)) {
            self.note_forgetting(height, chain).ok();
        }
        Ok(())
    }

    /// It takes effect at the next start, and can be undone until then. But if the disk has no room even for that note,
    /// the eras go at once, and this returns true.
    pub fn forget_below(&self, height: Height, store: &Store, chain: &Chain) -> Result<bool> {
        self.check_eras_are_own()?;
        let is_full = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(io::Error::kind);
            matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        };
        match self.note_forgetting(height, chain) {
            Err(error)
                if is_full(&error)
                    && self.has_eras_beside_data()?
                    && remove_below(height, store, chain)?.is_some() =>
            {
                self.note_forgetting(height, chain).map(|()| true)
            }
            noted => noted.map(|()| false),
        }
    }

    fn has_eras_beside_data(&self) -> io::Result<bool> {
        Ok(self.store_path().join(super::ERAS).metadata()?.dev() == self.data.metadata()?.dev())
    }

    fn note_forgetting(&self, height: Height, chain: &Chain) -> Result<()> {
        let path = self.forgetting_path();
        if height <= Height(1) {
            let remove = OsFs.remove(&path).and_then(|()| files::sync_name(&path));
            return remove.with_context(|| format!("cannot remove {}", path.display()));
        }
        files::overwrite(&path, format!("{height} {} {}\n", chain.id(), checksum(height)).as_bytes())
    }

    /// Removes the files of the eras that are given up, before a start needs any room. Returns the height below which the
    /// store must then be pruned.
    pub(crate) fn remove_forgotten(&self, chain: &Chain) -> Result<Option<Height>> {
        let below = Era::of(&self.limits(), self.forgotten_below(chain)?).start();
        if below == Height(1) || !self.store_path().join(super::ERAS).exists() {
            return Ok(None);
        }
        // The start itself mends or reports whatever is wrong with the store.
        self.look_at_store(chain).map_or(Ok(None), |store| remove_below(below, &store, chain))
    }

    /// The heights that were imported. They may be the last copies, so the node prunes them only if they are given up.
    pub fn imported(&self) -> Result<Heights> {
        let path = self.imported_path();
        if !path.try_exists()? {
            return Ok(Heights::new());
        }
        notes::decode_heights(&files::read(&path)?).with_context(|| {
            format!("{} is damaged: start the node, which then keeps all that it holds", path.display())
        })
    }

    pub fn keep_imported(&self, heights: &Heights) -> Result<()> {
        let before = self.imported()?;
        let after = &before | heights;
        if after == before { Ok(()) } else { self.note_imported(&after) }
    }

    /// If the list is damaged, any body may have been on it.
    pub(crate) fn mend_imported(&self, store: &Store) -> Result<()> {
        match self.imported() {
            Err(error)
                if error.is::<serde_json::Error>() || error.downcast_ref().is_some_and(is_bad_read) =>
            {
                tracing::warn!(
                    "{} is damaged, so all that the store holds is kept",
                    self.imported_path().display()
                );
                self.note_imported(&all_in(store))
            }
            read => read.map(drop),
        }
    }

    fn note_imported(&self, heights: &Heights) -> Result<()> {
        notes::write_heights(&self.imported_path(), heights)
    }

    /// Others may have pruned on the proofs of the key that last ran on this store. So if that has had a seat, and the
    /// node now runs with another or with none, all that it holds stays as if it had been imported.
    pub(crate) fn keep_after_key_change(
        &self,
        key: Option<PublicKey>,
        store: &Store,
        chain: &Chain,
    ) -> Result<()> {
        let (path, note) = (self.store_path().join(notes::KEY), serde_json::to_vec(&key)?);
        let last = match if_found(std::fs::read(&path)) {
            Err(error) if is_bad_read(&error) => Some(Vec::new()),
            read => read?,
        };
        let has_kept = match last {
            Some(last) if last == note => return Ok(()),
            Some(last) => match serde_json::from_slice::<Option<PublicKey>>(&last) {
                Ok(Some(last)) => {
                    store.follow(chain)?.epochs_back().any(|it| it.members.number_of(&last).is_some())
                }
                unread => unread.is_err(),
            },
            // Earlier releases left no note.
            None => key.is_none() && self.record_path().try_exists()?,
        };
        if has_kept {
            self.keep_imported(&all_in(store))?;
        }
        // A disk that is full must not keep the node from the start that would prune it.
        if let Err(error) = files::overwrite(&path, &note) {
            tracing::warn!("cannot note which key runs on the store: {error:#}");
        }
        Ok(())
    }

    fn forgetting_path(&self) -> PathBuf {
        self.data.join("forget-below")
    }

    /// It is in the store's folder, so that a backup has it too.
    fn imported_path(&self) -> PathBuf {
        self.store_path().join(notes::IMPORTED)
    }
}

fn checksum(height: Height) -> String {
    Hash::of("tessel/forget-below", &height).to_string()
}

fn all_in(store: &Store) -> Heights {
    let Inventory { held, lost } = store.inventory();
    &held | &lost
}

/// Returns the end of the last era that went.
fn remove_below(height: Height, store: &Store, chain: &Chain) -> Result<Option<Height>> {
    let eras = store.prunable_eras(height);
    // A halted node's bodies are what a new chain is founded on.
    if eras.is_empty() || store.evidence()?.is_some_and(|evidence| evidence.halts(&store.furthest(chain))) {
        return Ok(None);
    }
    for (_, folder) in &eras {
        OsFs.remove_folder(folder).with_context(|| format!("cannot remove {}", folder.display()))?;
    }
    Ok(eras.last().map(|(end, _)| *end))
}
