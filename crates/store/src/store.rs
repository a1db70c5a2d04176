//! Opening a store, and writing to it.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use tessel_ledger::State;
use tessel_protocol::{Chain, ChainId, Checkpoint, Hash, Height, Round, encode};

use crate::batch::Step;
use crate::guards::EvidenceFile;
use crate::timed::Timed;
use crate::transaction::{Tips, Transaction};
use crate::{Batch, DiskEngine, Engine, StoreError, footholds, key, snapshot};

const VERSION: u32 = 3;

/// A handle that any thread may read through. Reads see only what is synced.
#[derive(Clone)]
pub struct Store {
    engine: Arc<dyn Engine>,
    writer: Arc<Mutex<Writer>>,
    confirmed_height: Height,
    pub(crate) chain: ChainId,
    pub(crate) trees: Arc<snapshot::Trees>,
}

/// What writes share. They take turns.
struct Writer {
    /// Whether a snapshot may have a thread. A simulation allows none.
    threaded: bool,
    evidence_file: Option<EvidenceFile>,
    saving: Option<JoinHandle<Result<(), StoreError>>>,
}

impl Store {
    /// Opens a node's store, or creates it, with its [`guards`](crate::guards) in the folder `beside`.
    pub fn open_guarded(path: &Path, beside: &Path, chain: &Chain) -> Result<Self, StoreError> {
        let beside = std::path::absolute(beside)?;
        let (engine, confirmed_height) = DiskEngine::open_guarded(path, &beside, chain.id())?;
        let store = Self { confirmed_height, ..Self::start(Arc::new(engine), chain.id(), true)? };
        let file = EvidenceFile::at(&beside);
        let evidence = file.join(store.evidence()?, chain)?;
        store.writer.lock().unwrap_or_else(PoisonError::into_inner).evidence_file = Some(file);
        if let Some(evidence) = evidence {
            let mut batch = Batch::default();
            batch.evidence(evidence.into());
            store.write(batch)?;
        }
        Ok(store)
    }

    /// The highest block that the node may have reported before this start. If the applied tip is
    /// lower, the store has gone back.
    pub fn confirmed_height(&self) -> Height {
        self.confirmed_height
    }

    /// Opens the store in a folder, or creates it there. This is for tools: it has no guards.
    pub fn open(path: impl AsRef<Path>, chain: ChainId) -> Result<Self, StoreError> {
        Self::start(Arc::new(DiskEngine::open(path.as_ref())?), chain, true)
    }

    fn start(engine: Arc<dyn Engine>, chain: ChainId, threaded: bool) -> Result<Self, StoreError> {
        match engine.read::<(u32, ChainId)>(key::IDENTITY)? {
            Some((VERSION, id)) if id == chain => {}
            Some((VERSION, id)) => return Err(StoreError::WrongChain(id)),
            Some((version, _)) => return Err(StoreError::Version(version)),
            None => {
                let tips = Tips::at_genesis(Checkpoint { round: Round(0), hash: Hash(chain.0) });
                let first = [(key::IDENTITY, encode(&(VERSION, chain))), (key::TIPS, encode(&tips))];
                engine.write(first.map(|(key, value)| (key.into(), Some(value.into()))).into())?;
            }
        }
        let writer = Arc::new(Mutex::new(Writer { threaded, evidence_file: None, saving: None }));
        Ok(Self {
            engine: Arc::new(Timed(engine)),
            writer,
            confirmed_height: Height(0),
            chain,
            trees: Arc::default(),
        })
    }

    pub(crate) fn engine(&self) -> &(dyn Engine + 'static) {
        self.engine.as_ref()
    }

    pub(crate) fn tips(&self) -> Result<Tips, StoreError> {
        Tips::read(self.engine())
    }

    /// Takes all the batch's steps or none, and returns once they are synced.
    pub fn write(&self, batch: Batch) -> Result<(), StoreError> {
        self.commit(batch)?.map_or(Ok(()), |(height, state)| self.start_saving(height, state))
    }

    /// Syncs the batch, and returns the snapshot that it asks for.
    fn commit(&self, batch: Batch) -> Result<Option<(Height, State)>, StoreError> {
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        if writer.saving.as_ref().is_some_and(JoinHandle::is_finished) {
            writer.finish_saving()?;
        }
        let mut transaction = Transaction::new(self.engine())?;
        batch.0.iter().try_for_each(|step| transaction.take(step))?;
        let mut changes = transaction.finish();

        let (mut skipped, mut saved, mut foothold, mut evidence) = (None, None, None, None);
        for step in batch.0 {
            match step {
                Step::SkipTo(header, state) => skipped = Some((header.height, state)),
                Step::Snapshot(height, state) => saved = Some((height, state)),
                Step::Foothold(height, state) => foothold = Some((height, state)),
                Step::Evidence(new) => evidence = Some(new),
                _ => {}
            }
        }
        if let Some((file, evidence)) = writer.evidence_file.as_ref().zip(evidence) {
            file.save(&evidence)?;
        }
        if let Some((height, state)) = skipped {
            // Nothing else here leads to this state, so it must count in the same write as the new tip.
            writer.finish_saving()?;
            changes.extend(snapshot::stage(self.engine(), height, &state)?);
        }
        self.engine.write(changes)?;
        if let Some((height, state)) = foothold {
            let engine = Arc::clone(&self.engine);
            writer.save(move || footholds::save(engine.as_ref(), height, &state))?;
        }
        Ok(saved)
    }

    /// A store on disk returns at once, and saves the snapshot on a thread.
    pub(crate) fn start_saving(&self, height: Height, state: State) -> Result<(), StoreError> {
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        let engine = Arc::clone(&self.engine);
        writer.save(move || engine.write(snapshot::stage(engine.as_ref(), height, &state)?))
    }
}

#[cfg(feature = "simulation")]
impl Store {
    /// A store on any engine, which does all its work on the caller's thread.
    pub fn new(engine: Arc<dyn Engine>, chain: ChainId) -> Result<Self, StoreError> {
        Self::start(engine, chain, false)
    }

    /// The first half of [`Self::write`]. It returns the snapshot that the batch asks for, so that a
    /// simulation can let time pass, and the power fail, before that is saved.
    pub fn write_but_for_snapshot(&self, batch: Batch) -> Result<Option<(Height, State)>, StoreError> {
        self.commit(batch)
    }

    /// The second half.
    pub fn save_snapshot(&self, height: Height, state: State) -> Result<(), StoreError> {
        self.start_saving(height, state)
    }
}

impl Writer {
    fn save(
        &mut self,
        save: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        self.finish_saving()?;
        if !self.threaded {
            return save();
        }
        self.saving = Some(thread::Builder::new().name("snapshot".into()).spawn(save)?);
        Ok(())
    }

    fn finish_saving(&mut self) -> Result<(), StoreError> {
        let Some(thread) = self.saving.take() else { return Ok(()) };
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // The thread holds the engine, and so its lock. If it failed, the older snapshots still stand.
        self.finish_saving().ok();
    }
}
