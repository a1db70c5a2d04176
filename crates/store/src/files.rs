//! A store's folder: where each file is, and how checked pieces of them are read and written.

use std::cell::Cell;
use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::encode;
use xxhash_rust::xxh3::xxh3_64;

use crate::StoreError;
use crate::fs::{File, Fs, naming};

pub(crate) const MANIFEST: &str = "manifest";
/// The manifest's evidence of earlier epochs, which few folds change.
pub(crate) const OLD_EVIDENCE: &str = "old-evidence";
/// The handovers that the evidence is judged by, if they went beyond the store's own when it was written.
pub(crate) const LATER_HANDOVERS: &str = "later-handovers";
/// The closing blocks that a rewind has given up.
pub(crate) const GIVEN_UP: &str = "given-up";
pub(crate) const LOG: &str = "log";
pub(crate) const PACKS: &str = "headers";
pub(crate) const ERAS: &str = "eras";
pub(crate) const OUTGOING: &str = "outgoing";
pub(crate) const SNAPSHOTS: &str = "snapshots";
pub(crate) const REGISTRIES: &str = "registries";
/// Segments that a node has set aside.
pub(crate) const DAMAGED: &str = "damaged";
pub(crate) const INDEX: &str = "index";
pub(crate) const STATEMENTS: &str = "statements";
/// It is there while a migration fills the store.
pub(crate) const UNFINISHED: &str = "unfinished";

thread_local! {
    static READING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long this thread has spent reading stores, waits for the disk included, so that whoever caused a read
/// can be charged for it.
pub fn reading_time() -> Duration {
    READING.get()
}

pub(crate) fn timed<T>(read: impl FnOnce() -> T) -> T {
    // Reads within this one are not counted twice.
    let (before, began, result) = (READING.get(), Instant::now(), read());
    READING.set(before + began.elapsed());
    result
}

#[derive(Clone)]
pub(crate) struct Folder {
    pub fs: Arc<dyn Fs>,
    pub path: PathBuf,
}

impl Folder {
    pub fn inner(&self, name: impl AsRef<Path>) -> Self {
        Self { fs: Arc::clone(&self.fs), path: self.path.join(name) }
    }

    pub fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.fs.list(&self.path)?.iter().any(|it| it == name))
    }

    /// Files are named by numbers, padded so that they are listed in order.
    pub fn numbered(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:012}"))
    }

    /// Lowest first. Other names are left alone.
    pub fn numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers =
            Vec::from_iter(self.fs.list(&self.path)?.iter().filter_map(|name| name.parse().ok()));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// A file that must be there.
    pub fn open(&self, path: PathBuf) -> Result<Reader, StoreError> {
        Reader::new(timed(|| self.fs.open(&path)), path)
    }

    pub fn open_to_write(&self, path: PathBuf) -> Result<Reader, StoreError> {
        Reader::new(timed(|| self.fs.open_to_write(&path)), path)
    }
}

/// An open file, whose errors name it.
pub(crate) struct Reader {
    pub file: Arc<dyn File>,
    path: PathBuf,
}

/// A piece of a file, with its checksum.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub length: u32,
    pub checksum: u64,
}

impl Extent {
    pub fn of(piece: &[u8], offset: u64) -> Self {
        Self { offset, length: piece.len() as u32, checksum: xxh3_64(piece) }
    }
}

impl Reader {
    fn new(opened: io::Result<Arc<dyn File>>, path: PathBuf) -> Result<Self, StoreError> {
        match opened {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(StoreError::damaged(format!("{} is missing", path.display())))
            }
            file => Ok(Reader { file: file?, path }),
        }
    }

    pub fn broken(&self, offset: u64) -> StoreError {
        StoreError::damaged(format!("{} is broken at byte {offset}", self.path.display()))
    }

    pub fn read(&self, offset: u64, length: usize) -> Result<Bytes, StoreError> {
        if length == 0 {
            return Ok(Bytes::new());
        }
        match timed(|| self.file.read(offset, length)) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(self.broken(offset)),
            bytes => Ok(bytes.map_err(|error| naming(&self.path, error))?),
        }
    }

    /// For what is mended or given up if it cannot be read. One failure may be a cable's, and says nothing of the file.
    pub fn read_or_retry(&self, offset: u64, length: usize) -> Result<Bytes, StoreError> {
        self.read(offset, length).or_else(|_| self.read(offset, length))
    }

    pub fn checked(&self, extent: Extent) -> Result<Bytes, StoreError> {
        let bytes = self.read_or_retry(extent.offset, extent.length as usize)?;
        (xxh3_64(&bytes) == extent.checksum).then_some(bytes).ok_or_else(|| self.broken(extent.offset))
    }

    /// A value that went through [`compress`], from bytes that were checked.
    pub fn expand<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        let plain = bytes.split_first_chunk().and_then(|(length, compressed)| {
            DECOMPRESSOR
                .with_borrow_mut(|it| it.decompress(compressed, u32::from_le_bytes(*length) as usize))
                .ok()
        });
        self.decode(&plain.ok_or_else(|| StoreError::Newer(self.path.clone()))?)
    }

    /// Bytes that match their checksum and do not decode were written by a later release.
    pub fn decode<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        borsh::from_slice(bytes).map_err(|_| StoreError::Newer(self.path.clone()))
    }
}

thread_local! {
    /// Making one takes as long as expanding a chunk of a snapshot.
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::default();
}

/// The length of the value's encoding, and then that as a zstd frame.
pub(crate) fn compress(value: &impl BorshSerialize) -> io::Result<Bytes> {
    const LEVEL: i32 = 1;
    let plain = encode(value);
    let frame = COMPRESSOR
        .with_borrow_mut(|it| it.set_compression_level(LEVEL).and_then(|()| it.compress(&plain)))?;
    Ok([&(plain.len() as u32).to_le_bytes()[..], &frame].concat().into())
}
