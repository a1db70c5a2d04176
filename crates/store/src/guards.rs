//! Two small files beside the store, which outlast its folder.
//!
//! `confirmed` says how far the writes had come, so a store that has gone back is noticed, and a write that
//! was torn can be told from one that has rotted. [`evidence`](crate::evidence) holds that of every epoch, and with it the halt.
//! It has the handovers too that the evidence needs, since a halted node fetches nothing.
//!
//! Each file holds its value [twice](crate::twice).

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{ChainId, Height};

use crate::StoreError;
use crate::fs::{Draft, File, Fs};
use crate::twice::{PAGE_BYTES, half, read_copies};

pub(crate) const VERSION: u32 = 1;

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
        let copies = read_copies::<Progress>(fs, &folder.join("confirmed"), VERSION, chain)?;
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
        let file =
            Draft::replace(fs, &folder.join("confirmed"), half(VERSION, chain, &progress).repeat(2).into())?;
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
        self.file.write(next.count % 2 * PAGE_BYTES as u64, &[half(VERSION, self.chain, &next).into()])?;
        self.progress = next;
        if !self.is_threaded {
            return self.file.sync();
        }
        let file = Arc::clone(&self.file);
        self.syncing = Some(thread::Builder::new().name("confirming".into()).spawn(move || file.sync())?);
        Ok(())
    }
}
