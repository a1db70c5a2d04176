//! Two small files beside the store, which outlast its folder.
//!
//! `confirmed` says how far the writes had come, so a store that has gone back is noticed, and a write that
//! was torn can be told from one that has rotted. [`evidence`](crate::evidence) holds that of every epoch, and with it the halt.
//! It has the handovers too that the evidence needs, since a halted node fetches nothing.
//!
//! Each file holds its value [twice](crate::twice).

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{ChainId, Height};

use crate::StoreError;
use crate::background::Background;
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
    /// `None` if it syncs on the caller's thread.
    syncer: Option<Background>,
    chain: ChainId,
    progress: Progress,
    syncing: Option<mpsc::Receiver<io::Result<()>>>,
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
        let mut syncer = is_threaded.then(|| Background::new("confirming", true)).transpose()?;
        syncer.iter_mut().for_each(|it| it.patience = Some(Duration::ZERO));
        Ok(Self { file, syncer, chain, progress, syncing: None })
    }

    /// Notes a write that has been synced. The note's own sync overlaps the next write, since on a slow disk two in a row
    /// cost rounds. So a power cut may leave the file one write behind, though never ahead.
    pub fn advance(&mut self, frame: u64, applied: Height) -> io::Result<()> {
        if let Some(syncing) = self.syncing.take() {
            syncing.recv().map_err(io::Error::other)??;
        }
        let next =
            Progress { count: self.progress.count + 1, frame, height: self.progress.height.max(applied) };
        self.file.write(next.count % 2 * PAGE_BYTES as u64, &[half(VERSION, self.chain, &next).into()])?;
        self.progress = next;
        let Some(syncer) = &self.syncer else { return self.file.sync() };
        let (file, (synced, syncing)) = (Arc::clone(&self.file), mpsc::sync_channel(1));
        self.syncing = Some(syncing);
        let sync = move || {
            _ = synced.send(file.sync());
            Ok(())
        };
        syncer.run(sync).map_err(io::Error::other)
    }
}
