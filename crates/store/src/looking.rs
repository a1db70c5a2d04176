//! Opening a store only to look at it. It may be a backup, or on a disk that is full or read-only.
//!
//! An opening tidies up: it writes the last frame again, mends packs and removes drafts. None of that changes what
//! is read. So the store is given a file system that drops every change, and no path through the code can alter a file.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tessel_protocol::{ChainId, Height};

use crate::files::Folder;
use crate::fs::{File, Fs, OsFs};
use crate::guards::{self, Confirmed};
use crate::twice::read_copies;
use crate::{Heights, Options, Store, StoreError, migration, store};

impl Store {
    /// Locks a node's store, whose guards are in the folder `beside`, and changes nothing in either. One of the old
    /// layout is read through a migrated copy in the temporary folder.
    pub fn open_to_look(path: &Path, beside: &Path, chain: ChainId) -> Result<Self, StoreError> {
        let mut folder = Folder { fs: Arc::new(Unchanging), path: std::path::absolute(path)? };
        let lock = store::lock(&folder)?;
        let noted = Confirmed::read(&Unchanging, beside, chain)?.unwrap_or_default();
        let copy = migration::copy(&folder, chain, noted.frame)?;
        folder.path = copy.as_ref().map_or(folder.path, |copy| copy.path().into());
        let options = Options { is_read_only: true, ..Options::default() };
        let mut store = Self::recover(folder, Box::new((lock, copy)), chain, noted.frame, options)?;
        store.confirmed_height = noted.height.max(store.tips().applied.height);
        Ok(store)
    }

    /// The guards in this folder that are there, and have no copy that is whole.
    pub fn damaged_guards(&self, beside: &Path) -> Vec<PathBuf> {
        let is_damaged = |path: &PathBuf| {
            !read_copies::<()>(&Unchanging, path, guards::VERSION, self.chain)
                .is_ok_and(|it| it != Some(Vec::new()))
        };
        ["confirmed", "evidence"].into_iter().map(|name| beside.join(name)).filter(is_damaged).collect()
    }

    /// The heights whose bodies were held, and have been found damaged or missing.
    pub fn lost(&self) -> Heights {
        self.recent().manifest.lost.clone()
    }

    /// Whether the final body at this height is here, and matches its checksums.
    pub fn reads_back(&self, height: Height) -> Result<bool, StoreError> {
        let Some(block) = self.header_at(height)?.map(|header| header.checkpoint()) else { return Ok(false) };
        Ok(self.body(&block)?.is_some() && self.nonces(&block)?.is_some())
    }

    /// The end and the folder of each era that pruning below this height would remove, oldest first.
    pub fn prunable_eras(&self, below: Height) -> Vec<(Height, PathBuf)> {
        let manifest = &self.recent().manifest;
        let below = below.min(manifest.shelf.first_replayed());
        let eras = manifest.eras.iter().cloned().flatten();
        let eras = eras.map(|era| (manifest.heights_of(era).end, self.era_folder(era).path));
        eras.take_while(|(end, _)| *end <= below).collect()
    }
}

/// The operating system's files, with every change dropped.
struct Unchanging;

/// A file that was opened to be written, or with `None` one that was never created.
struct Unwritten(Option<Arc<dyn File>>);

impl Fs for Unchanging {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Unwritten(Some(OsFs.open(path)?))))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open(path)
    }

    fn create(&self, _: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Unwritten(None)))
    }

    fn link(&self, _: &Path, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        OsFs.list(folder)
    }

    fn create_folder(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove_folder(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    /// A store learns from this call that a link leads nowhere.
    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        if folder.is_symlink() { folder.metadata().map(drop) } else { Ok(()) }
    }

    fn room(&self, folder: &Path) -> io::Result<u64> {
        OsFs.room(folder)
    }

    fn lock(&self, folder: &Path) -> io::Result<Box<dyn Send + Sync>> {
        OsFs.lock(folder)
    }
}

impl File for Unwritten {
    fn size(&self) -> io::Result<u64> {
        self.0.as_ref().map_or(Ok(0), |file| file.size())
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.0.as_ref().ok_or(io::ErrorKind::UnexpectedEof)?.read(offset, length)
    }

    fn write(&self, _: u64, _: &[Bytes]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
