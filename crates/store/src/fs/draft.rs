//! Writing a file that appears whole or not at all.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use super::{File, Fs, read_around};

/// A sync that votes wait for may queue behind one of a draft, so those are kept short.
const SYNCED_BYTES: u64 = 1 << 20;

/// A file under the name `*.draft`, until it is finished. The next draft of that file replaces one that was not.
pub struct Draft<'a> {
    fs: &'a dyn Fs,
    path: PathBuf,
    file: Arc<dyn File>,
    written: u64,
    size: u64,
    waiting: Vec<Bytes>,
}

impl<'a> Draft<'a> {
    pub fn new(fs: &'a dyn Fs, path: &Path) -> io::Result<Self> {
        let file = fs.create(&path.with_added_extension("draft"))?;
        Ok(Self { fs, path: path.into(), file, written: 0, size: 0, waiting: Vec::new() })
    }

    /// After a power cut, the file has either its old content or this.
    pub fn replace(fs: &'a dyn Fs, path: &Path, content: Bytes) -> io::Result<Arc<dyn File>> {
        let mut draft = Self::new(fs, path)?;
        draft.push(content)?;
        draft.finish()
    }

    /// The offset of the next piece.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn push(&mut self, piece: Bytes) -> io::Result<()> {
        if self.size - self.written >= SYNCED_BYTES {
            self.flush()?;
        }
        self.size += piece.len() as u64;
        self.waiting.push(piece);
        Ok(())
    }

    /// Adds a whole file, with zeros for each page that cannot be read.
    pub fn push_file(&mut self, source: &dyn File) -> io::Result<()> {
        let size = source.size()?;
        for offset in (0..size).step_by(SYNCED_BYTES as usize) {
            let length = SYNCED_BYTES.min(size - offset) as usize;
            self.push(source.read(offset, length).or_else(|_| read_around(source, offset, length))?)?;
        }
        Ok(())
    }

    /// Gives the file its name, and returns once that is synced.
    pub fn finish(mut self) -> io::Result<Arc<dyn File>> {
        self.flush()?;
        self.fs.rename(&self.path.with_added_extension("draft"), &self.path)?;
        self.fs.sync_folder(self.path.parent().unwrap_or(&self.path))?;
        Ok(self.file)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write(self.written, &std::mem::take(&mut self.waiting))?;
        self.written = self.size;
        self.file.sync()
    }
}
