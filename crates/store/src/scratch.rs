//! Work that a restart need not repeat: the parts of a state that is being fetched, and how far gaps have been looked for.
//!
//! None of it goes through the log, and nothing depends on it. A file that is missing or damaged reads as never written.

use std::io;
use std::path::Path;

use bytes::Bytes;
use tessel_protocol::Height;

use crate::Store;
use crate::files::Folder;
use crate::fs::{Draft, seal, unseal};

const SCRATCH: &str = "scratch";
const GAPS: &str = "gaps";

/// Any thread may use it, but only one at a time for one height.
pub struct Scratch<'a> {
    folder: Folder,
    /// It holds the folder's lock.
    _store: &'a Store,
}

impl Store {
    pub fn scratch(&self) -> Scratch<'_> {
        Scratch { folder: self.shared.folder.inner(SCRATCH), _store: self }
    }
}

impl Scratch<'_> {
    /// The heights of the states of which parts were saved, lowest first.
    pub fn downloads(&self) -> Vec<Height> {
        let numbers = self.folder.numbers().unwrap_or_default();
        numbers.into_iter().filter_map(|number| number.try_into().ok()).map(Height).collect()
    }

    /// Replaces any part that has this number.
    pub fn save_part(&self, height: Height, number: u32, part: Vec<u8>) -> io::Result<()> {
        let folder = self.download(height);
        self.write(&folder, &folder.numbered(number.into()), part)
    }

    /// In the order of their numbers. Each is read only when its turn comes.
    pub fn parts(&self, height: Height) -> impl Iterator<Item = Bytes> {
        let folder = self.download(height);
        folder
            .numbers()
            .unwrap_or_default()
            .into_iter()
            .filter_map(move |number| self.read(&folder.numbered(number)))
    }

    pub fn discard(&self, height: Height) -> io::Result<()> {
        self.folder.fs.remove_folder(&self.download(height).path)
    }

    pub fn note_gaps(&self, note: Vec<u8>) -> io::Result<()> {
        self.write(&self.folder, &self.folder.path.join(GAPS), note)
    }

    pub fn gaps(&self) -> Option<Bytes> {
        self.read(&self.folder.path.join(GAPS))
    }

    fn download(&self, height: Height) -> Folder {
        Folder { path: self.folder.numbered(height.0.into()), ..self.folder.clone() }
    }

    fn write(&self, folder: &Folder, path: &Path, content: Vec<u8>) -> io::Result<()> {
        folder.fs.create_folder(&folder.path)?;
        Draft::replace(&*folder.fs, path, seal(content)).map(drop)
    }

    fn read(&self, path: &Path) -> Option<Bytes> {
        let file = self.folder.fs.open(path).ok()?;
        let sealed = file.read(0, file.size().ok()?.try_into().ok()?).ok()?;
        Some(sealed.slice_ref(unseal(&sealed)?))
    }
}
