//! Two small files beside the store, which outlast its folder.
//!
//! `confirmed` says how far the writes had come, so a store that has gone back is noticed, and a write that
//! was torn can be told from one that has rotted. `evidence` holds the evidence, and with it the halt.
//! It has the handovers too that the evidence needs, since a halted node fetches nothing.
//!
//! Each file holds its value [twice](crate::twice).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Chain, ChainId, Evidence, Handover, Height, Verified};

use crate::StoreError;
use crate::epochs::Epochs;
use crate::fs::{Draft, File, Fs};
use crate::twice::{PAGE_BYTES, half, read_copies};

const VERSION: u32 = 1;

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

/// The file `evidence`.
pub(crate) struct EvidenceFile(PathBuf);

impl EvidenceFile {
    pub fn at(folder: &Path) -> Self {
        Self(folder.join("evidence"))
    }

    /// All that the file or the store holds. Either may have been lost, or put back from a copy.
    /// Also the handovers that the store had when the file was written.
    pub fn join(
        &self,
        fs: &dyn Fs,
        stored: Option<Evidence>,
        chain: &Chain,
        stored_chain: impl FnOnce() -> Result<Chain, StoreError>,
    ) -> Result<(Option<Evidence>, Vec<Arc<Handover>>), StoreError> {
        let Some(copies) = read_copies::<(Evidence, Epochs)>(fs, &self.0, VERSION, chain.id())? else {
            return Ok((stored, Vec::new()));
        };
        let (mut kept, Epochs { handovers, .. }) =
            copies.into_iter().next().ok_or_else(|| StoreError::Evidence(self.0.clone()))?;
        if let Some(other) = stored.as_ref().filter(|stored| stored.epoch != kept.epoch) {
            return Ok(if other.proves_fork(&stored_chain()?) {
                (stored, Vec::new())
            } else {
                (Some(kept), handovers)
            });
        }
        if let Some(stored) = stored.filter(|stored| *stored != kept) {
            // Culprits and quorums are those of the evidence's own epoch.
            let chain = handovers
                .iter()
                .take(kept.epoch_number() as usize)
                .try_fold(chain.clone(), |chain, it| chain.after(it))
                .map_err(StoreError::damaged)?;
            for charge in stored.charges {
                kept.add(&Verified::from_own_disk(charge.offence), &chain);
            }
        }
        Ok((Some(kept), handovers))
    }

    pub fn save(&self, fs: &dyn Fs, evidence: &Evidence, handovers: Vec<Arc<Handover>>) -> io::Result<()> {
        let content = half(VERSION, evidence.chain, &(evidence, Epochs { handovers, ..Epochs::default() }));
        Draft::replace(fs, &self.0, content.repeat(2).into()).map(drop)
    }
}
