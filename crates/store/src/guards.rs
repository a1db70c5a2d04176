//! Two small files beside the store, which outlast its folder.
//!
//! `confirmed` says how far the writes had come, so a store that has gone back is noticed, and a write that
//! was torn can be told from one that has rotted. `evidence` holds the evidence, and with it the halt.
//!
//! Each file has two halves, and each half is a copy with its own checksum.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{Chain, ChainId, Evidence, Hash, Height, Verified, encode};

use crate::StoreError;
use crate::fs::{Draft, File, Fs, if_found};

const VERSION: u32 = 1;
const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 32;

/// The last write that was synced.
#[derive(Debug, Default, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// Its number among the writes to this file, which go to the two halves in turn.
    count: u64,
    /// The number of its frame in the log.
    pub frame: u64,
    /// The highest block that any store in this place has applied, and that the node may thus have reported.
    pub height: Height,
}

/// The file `confirmed`.
pub(crate) struct Confirmed {
    file: Arc<dyn File>,
    is_threaded: bool,
    chain: ChainId,
    progress: Progress,
    syncing: Option<JoinHandle<io::Result<()>>>,
}

impl Confirmed {
    /// `None` if the file is missing or beyond reading. A store is then taken as it is found.
    pub fn read(fs: &dyn Fs, folder: &Path, chain: ChainId) -> Result<Option<Progress>, StoreError> {
        let copies = read_copies::<Progress>(fs, &folder.join("confirmed"), chain)?;
        Ok(copies.into_iter().flatten().max_by_key(|progress| progress.count))
    }

    /// Makes the file anew, since what was read of it may be only in the page cache.
    pub fn create(
        fs: &dyn Fs,
        folder: &Path,
        chain: ChainId,
        (frame, height): (u64, Height),
        is_threaded: bool,
    ) -> io::Result<Self> {
        let progress = Progress { count: 0, frame, height };
        let file = Draft::replace(fs, &folder.join("confirmed"), half(chain, &progress).repeat(2).into())?;
        Ok(Self { file, is_threaded, chain, progress, syncing: None })
    }

    /// Notes a write that has been synced. The note's own sync overlaps the next write, since on a slow disk two in a row
    /// cost rounds. So a power cut may leave the file one write behind, though never ahead.
    pub fn advance(&mut self, frame: u64, applied: Height) -> io::Result<()> {
        if let Some(syncing) = self.syncing.take() {
            syncing.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        let next =
            Progress { count: self.progress.count + 1, frame, height: self.progress.height.max(applied) };
        self.file.write(next.count % 2 * PAGE_BYTES as u64, &[half(self.chain, &next).into()])?;
        self.progress = next;
        if !self.is_threaded {
            return self.file.sync();
        }
        let file = Arc::clone(&self.file);
        self.syncing = Some(thread::Builder::new().name("confirming".into()).spawn(move || file.sync())?);
        Ok(())
    }
}

/// The file `evidence`.
pub(crate) struct EvidenceFile(PathBuf);

impl EvidenceFile {
    pub fn at(folder: &Path) -> Self {
        Self(folder.join("evidence"))
    }

    /// All that the file or the store holds. Either may have been lost, or put back from a copy.
    pub fn join(
        &self,
        fs: &dyn Fs,
        stored: Option<Evidence>,
        chain: &Chain,
    ) -> Result<Option<Evidence>, StoreError> {
        let Some(copies) = read_copies::<Evidence>(fs, &self.0, chain.id())? else { return Ok(stored) };
        let mut kept = copies.into_iter().next().ok_or_else(|| StoreError::Evidence(self.0.clone()))?;
        for charge in stored.into_iter().flat_map(|stored| stored.charges) {
            kept.add(&Verified::from_own_disk(charge.offence), chain);
        }
        Ok(Some(kept))
    }

    pub fn save(&self, fs: &dyn Fs, evidence: &Evidence) -> io::Result<()> {
        Draft::replace(fs, &self.0, half(evidence.chain, evidence).repeat(2).into()).map(drop)
    }
}

fn checksum(content: &[u8]) -> Hash {
    Hash::of("tessel/store-guard", &content)
}

/// It fills whole pages, so that a bad page harms one half only.
fn half(chain: ChainId, value: &impl BorshSerialize) -> Vec<u8> {
    let mut content = encode(&(VERSION, chain, value));
    content.resize((content.len() + CHECKSUM_BYTES).next_multiple_of(PAGE_BYTES) - CHECKSUM_BYTES, 0);
    [&checksum(&content).0[..], &content].concat()
}

/// The halves that are whole, or `None` if there is no such file.
fn read_copies<T: BorshDeserialize>(
    fs: &dyn Fs,
    path: &Path,
    chain: ChainId,
) -> Result<Option<Vec<T>>, StoreError> {
    let Some(file) = if_found(fs.open(path))? else { return Ok(None) };
    let halves = [read_half(&*file, 0)?, read_half(&*file, 1)?];
    let mut copies = Vec::new();
    for (sum, mut content) in halves.iter().filter_map(|half| half.split_first_chunk()) {
        if *sum == checksum(content).0 {
            match <(u32, ChainId)>::deserialize(&mut content)? {
                (VERSION, id) if id == chain => copies.push(T::deserialize(&mut content)?),
                (VERSION, id) => return Err(StoreError::WrongChain(id)),
                (version, _) => return Err(StoreError::Version(version)),
            }
        }
    }
    Ok(Some(copies))
}

/// Nothing, if the disk cannot read it.
fn read_half(file: &dyn File, which: u64) -> Result<Bytes, StoreError> {
    let length = file.size()? / 2;
    match file.read(which * length, length as usize).map_err(StoreError::Io) {
        Err(error) if error.is_damage() => Ok(Bytes::new()),
        read => read,
    }
}
