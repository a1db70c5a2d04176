//! All that a store asks of a file system, so that simulations and fault tests run the production code.
//!
//! A power cut may undo any write to a file since its last sync, and any change to a folder since that folder's.

mod draft;
#[cfg(feature = "simulation")]
mod memory;
mod os;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

pub use draft::Draft;
#[cfg(feature = "simulation")]
pub use memory::{Call, MemoryFs};
pub use os::OsFs;

use crate::twice::PAGE_BYTES;

pub const CHECKSUM_BYTES: usize = 8;

pub trait Fs: Send + Sync {
    /// Only to read, so that a disk that has become read-only still gives what it has.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    /// A new, empty file. One that had this name keeps its content under any other.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>>;

    /// Gives a file a second name, which must be free.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Renames a file, in place of any at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file, if there is one.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// The names in a folder, sorted. A folder that is not there has none.
    fn list(&self, folder: &Path) -> io::Result<Vec<String>>;

    /// Makes a folder and any above it, so that they outlast a power cut.
    fn create_folder(&self, folder: &Path) -> io::Result<()>;

    /// Removes a folder with all that is in it, if there is one.
    fn remove_folder(&self, folder: &Path) -> io::Result<()>;

    fn sync_folder(&self, folder: &Path) -> io::Result<()>;

    /// How many more bytes the disk under a folder can take.
    fn room(&self, folder: &Path) -> io::Result<u64>;

    /// Keeps other processes from a folder until the result is dropped. Fails with `WouldBlock` if one has it.
    fn lock(&self, folder: &Path) -> io::Result<Box<dyn Send + Sync>>;
}

/// An open file. It stays readable after its name has gone.
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;

    /// Exactly `length` bytes, or `UnexpectedEof`.
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Writes the pieces one after another.
    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;
}

/// `None` in place of the error that says that a file is not there.
pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// EIO, and what file systems with checksums return: EBADMSG and EUCLEAN.
pub fn is_bad_read(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(5 | 74 | 117)) || error.get_ref().is_some_and(|it| it.is::<BadRead>())
}

#[derive(Debug, thiserror::Error)]
#[error("{0}: {1}")]
struct BadRead(PathBuf, io::Error);

/// Adds the file's name to the error of a bad read.
pub fn naming(path: &Path, error: io::Error) -> io::Error {
    if is_bad_read(&error) { io::Error::new(error.kind(), BadRead(path.into(), error)) } else { error }
}

/// Reads page by page, with zeros for each that cannot be read.
pub(crate) fn read_around(file: &dyn File, offset: u64, length: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let at = offset + bytes.len() as u64;
        let piece = (PAGE_BYTES - at as usize % PAGE_BYTES).min(length - bytes.len());
        match file.read(at, piece) {
            Err(error) if is_bad_read(&error) => bytes.resize(bytes.len() + piece, 0),
            read => bytes.extend(read?),
        }
    }
    Ok(bytes.into())
}

pub(crate) fn are_equal(first: &dyn File, second: &dyn File) -> io::Result<bool> {
    const PIECE_BYTES: u64 = 1 << 20;
    let size = first.size()?;
    let is_equal = |is_so, offset| {
        let length = PIECE_BYTES.min(size - offset) as usize;
        Ok(is_so && first.read(offset, length)? == second.read(offset, length)?)
    };
    (0..size).step_by(PIECE_BYTES as usize).try_fold(size == second.size()?, is_equal)
}

/// The content, and then its checksum.
pub fn seal(mut content: Vec<u8>) -> Bytes {
    content.extend(xxh3_64(&content).to_le_bytes());
    content.into()
}

/// What [`seal`] was given, unless a byte has changed.
pub fn unseal(sealed: &[u8]) -> Option<&[u8]> {
    let (content, sum) = sealed.split_last_chunk::<CHECKSUM_BYTES>()?;
    (xxh3_64(content).to_le_bytes() == *sum).then_some(content)
}
