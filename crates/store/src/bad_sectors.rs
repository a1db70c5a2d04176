//! Giving up on a sector that can never be read.
//!
//! A failed read is no reason to go back, since the next may work. So a node notes each file of which a read fails twice in
//! a row, once for each opening of the store. That it can write the note shows that the disk itself is there. In a file
//! that has been noted twice before, such a page reads as zeros, and the store then mends that as it does any rot.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::files::{Folder, LOG, PACKS};
use crate::fs::{Draft, File, Fs, is_bad_read, read_around};

/// It has a line for each time that a file was noted.
const NOTE: &str = "unreadable";
const CHANCES: usize = 2;
/// The oldest make room.
const MOST_LINES: usize = 256;

/// The store's own file system, as a running node sees it.
#[derive(Clone)]
pub(crate) struct Watched(Arc<Notes>);

struct Notes {
    store: Folder,
    given_up: BTreeSet<String>,
    /// The note's lines, and the files that were added since this opening.
    lines: Mutex<(Vec<String>, BTreeSet<String>)>,
}

struct WatchedFile {
    file: Arc<dyn File>,
    path: PathBuf,
    fs: Watched,
}

impl Watched {
    /// `may_give_up` is asked only if there is a file to give up on.
    pub fn over(store: &Folder, may_give_up: impl FnOnce() -> bool) -> io::Result<Self> {
        let read =
            || store.fs.open(&store.path.join(NOTE)).and_then(|file| file.read(0, file.size()? as usize));
        let note = if store.has(NOTE)? { read().unwrap_or_default() } else { Bytes::new() };
        let lines = Vec::from_iter(String::from_utf8_lossy(&note).lines().map(str::to_owned));
        let is_spent = |line: &&String| lines.iter().filter(|other| other == line).count() >= CHANCES;
        let mut given_up = BTreeSet::from_iter(lines.iter().filter(is_spent).cloned());
        if !given_up.is_empty() && !may_give_up() {
            // Going back for any other loses nothing.
            given_up.retain(|name| ![LOG, PACKS].iter().any(|folder| name.starts_with(folder)));
        }
        Ok(Self(Arc::new(Notes {
            store: store.clone(),
            given_up,
            lines: Mutex::new((lines, BTreeSet::new())),
        })))
    }

    /// Says whether to give up on a call that has ended so, or else notes it if it fails `again`.
    fn gives_up<T>(
        &self,
        path: &Path,
        result: &io::Result<T>,
        again: impl FnOnce() -> io::Result<T>,
    ) -> bool {
        let Notes { store, given_up, lines } = &*self.0;
        let is_bad = |result: &io::Result<T>| result.as_ref().is_err_and(is_bad_read);
        let Some(name) = path.strip_prefix(&store.path).ok().filter(|_| is_bad(result)) else { return false };
        let name = name.to_string_lossy().into_owned();
        // The files that are in no folder have a second copy, or cannot be done without.
        if !name.contains('/') || !is_bad(&again()) {
            return false;
        }
        if given_up.contains(&name) {
            return true;
        }
        let (lines, added) = &mut *lines.lock();
        if added.len() < MOST_LINES / CHANCES && added.insert(name.clone()) {
            lines.push(name);
            lines.drain(..lines.len().saturating_sub(MOST_LINES));
            Draft::replace(&*store.fs, &store.path.join(NOTE), lines.join("\n").into()).ok();
        }
        false
    }

    fn watch(&self, path: &Path, open: impl Fn() -> io::Result<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
        let file = open();
        if self.gives_up(path, &file, open) {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(Arc::new(WatchedFile { file: file?, path: path.into(), fs: self.clone() }))
    }

    fn inner(&self) -> &dyn Fs {
        &*self.0.store.fs
    }
}

impl File for WatchedFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let read = self.file.read(offset, length);
        match self.fs.gives_up(&self.path, &read, || self.file.read(offset, length)) {
            true => read_around(&*self.file, offset, length),
            false => read,
        }
    }

    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        self.file.write(offset, pieces)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

impl Fs for Watched {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.watch(path, || self.inner().open(path))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.watch(path, || self.inner().open_to_write(path))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.inner().create(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner().link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner().rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.inner().remove(path)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        self.inner().list(folder)
    }

    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        self.inner().create_folder(folder)
    }

    fn remove_folder(&self, folder: &Path) -> io::Result<()> {
        self.inner().remove_folder(folder)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.inner().sync_folder(folder)
    }

    fn room(&self, folder: &Path) -> io::Result<u64> {
        self.inner().room(folder)
    }

    fn lock(&self, folder: &Path) -> io::Result<Box<dyn Send + Sync>> {
        self.inner().lock(folder)
    }
}
