//! Opening a store.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tessel_protocol::{Chain, ChainId, Handover, Height};

use crate::background::Background;
use crate::evidence::EvidenceFile;
use crate::files::{ERAS, Folder, INDEX, LOG, PACKS, SNAPSHOTS};
use crate::fs::{Fs, OsFs, if_found};
use crate::guards::Confirmed;
use crate::guides::Guides;
use crate::index::Index;
use crate::log::Log;
use crate::manifest::Manifest;
use crate::outgoing::{ErasDisk, Outgoing};
use crate::packs::Packs;
use crate::patience::Overdue;
use crate::recent::Recent;
use crate::record::Tips;
use crate::snapshot::Snapshots;
use crate::statements::Statements;
use crate::write::Writer;
use crate::{Batch, ERA_BLOCKS, Stagger, StoreError, heal, migration, releases};

/// All nodes end a segment with an era, and that fold may check thousands of certificates.
const LONGEST_FOLD_PAUSE: Duration = Duration::from_secs(16);
/// Peers ask for a snapshot as soon as its block is final.
const LONGEST_SNAPSHOT_PAUSE: Duration = Duration::from_secs(3);
/// A disk that sleeps may take so long to spin up.
const LONGEST_READ: Duration = Duration::from_secs(10);

/// Nodes use the defaults. Tests shrink them, so that a few blocks cross every boundary.
#[derive(Debug, Clone, Copy)]
pub struct Options {
    /// Without threads, all the work is done by the caller, as a simulation needs.
    pub is_threaded: bool,
    /// Whether the store [goes back](crate::heal) to before damage that it cannot mend. Only a running node asks for that,
    /// since only it can fetch the rest again. A tool must not answer from less than the store had: see journal/89.
    pub heals: bool,
    /// Whether it is open only [to be looked at](crate::looking).
    pub is_read_only: bool,
    /// How many heights share a folder of bodies. A store keeps the number that it was created with.
    pub era_blocks: u32,
    /// It seeds the checksums of a new store's log. No peer may know it.
    pub salt: u64,
    /// A segment is full at this size,
    pub segment_bytes: u64,
    /// or once its records have this, since those stay in memory and are read by a start.
    pub segment_record_bytes: u64,
    /// Only a running node has one.
    pub stagger: Stagger,
    /// After how long a running node [gives up](crate::patience) on a read of an old block.
    pub longest_read: Option<Duration>,
    pub eras_disk: ErasDisk,
    /// Without any, the only validator of a chain never goes back where that would lose what a repaired disk could give.
    pub has_upstreams: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            is_threaded: true,
            heals: false,
            is_read_only: false,
            salt: RandomState::new().hash_one(0),
            era_blocks: ERA_BLOCKS,
            segment_bytes: 128 << 20,
            segment_record_bytes: 2 << 20,
            stagger: Stagger::NONE,
            longest_read: None,
            eras_disk: ErasDisk::Same,
            has_upstreams: true,
        }
    }
}

/// A handle that any thread may read through. Reads see only what is synced.
#[derive(Clone)]
pub struct Store {
    /// The handles that the workers themselves hold have none, so that the last of the others ends them.
    workers: Option<Arc<Workers>>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) chain: ChainId,
    pub(crate) confirmed_height: Height,
    pub(crate) epoch: Option<u32>,
}

pub(crate) struct Workers {
    pub folding: Background,
    pub saving: Background,
    pub moving: Background,
    pub index: Index,
    pub statements: OnceLock<Statements>,
}

impl Workers {
    pub fn indexes(&self) -> impl Iterator<Item = &Index> {
        [&self.index].into_iter().chain(self.statements.get().map(|statements| &statements.index))
    }
}

pub(crate) struct Shared {
    pub folder: Folder,
    pub options: Options,
    pub log: Log,
    pub packs: Packs,
    pub guides: Guides,
    pub snapshots: Snapshots,
    pub overdue: Overdue,
    /// A former disk of eras that hangs must not hold up the reads of the present one.
    pub overdue_elsewhere: Overdue,
    pub outgoing: Outgoing,
    /// Nobody waits for the disk while holding it.
    pub recent: RwLock<Recent>,
    pub writer: Mutex<Writer>,
    /// Whoever folds, or removes an era, holds this.
    pub folding: Mutex<()>,
    /// Whether the manifest on the disk is [marked](crate::releases).
    pub is_marked: AtomicBool,
    /// How many snapshots, and how many footholds, wait to be saved.
    pub unsaved: [AtomicUsize; 2],
    /// The handovers that the file `evidence` held at the start, or that came with later evidence.
    pub guarded_handovers: Mutex<Arc<[Arc<Handover>]>>,
    /// Where those were last found to lead, so that each is verified once.
    pub furthest: Mutex<Option<Chain>>,
    #[cfg(feature = "simulation")]
    pub look_ups: AtomicUsize,
    _lock: Box<dyn Send + Sync>,
}

impl Store {
    /// Opens a node's store, or creates it, with its [`guards`](crate::guards) in the folder `beside`.
    pub fn open_guarded(path: &Path, beside: &Path, chain: &Chain) -> Result<Self, StoreError> {
        Self::open_beside(path, beside, chain, Options::default())
    }

    /// The same for a node that is about to run, which [heals](Options::heals).
    pub fn open_healing(
        path: &Path,
        beside: &Path,
        chain: &Chain,
        eras_disk: ErasDisk,
        has_upstreams: bool,
    ) -> Result<Self, StoreError> {
        let (stagger, longest_read) = (Stagger::random(), Some(LONGEST_READ));
        Self::open_beside(
            path,
            beside,
            chain,
            Options { heals: true, stagger, longest_read, eras_disk, has_upstreams, ..Options::default() },
        )
    }

    fn open_beside(path: &Path, beside: &Path, chain: &Chain, options: Options) -> Result<Self, StoreError> {
        let (path, beside) = (std::path::absolute(path)?, std::path::absolute(beside)?);
        Self::open_on(Arc::new(OsFs), &path, chain.id(), Some((&beside, chain)), options)
    }

    /// Opens the store in a folder, or creates it there. This is for tools: it has no guards.
    pub fn open(path: impl AsRef<Path>, chain: ChainId) -> Result<Self, StoreError> {
        Self::open_on(Arc::new(OsFs), &std::path::absolute(path)?, chain, None, Options::default())
    }

    /// Either of those, on any file system. It reads the manifest and the segments that are not folded, but for their bodies.
    pub fn open_on(
        fs: Arc<dyn Fs>,
        path: &Path,
        chain: ChainId,
        guards: Option<(&Path, &Chain)>,
        options: Options,
    ) -> Result<Self, StoreError> {
        let folder = Folder { fs, path: path.into() };
        let lock = lock(&folder)?;
        let fs = Arc::clone(&folder.fs);
        let noted = guards.map(|(beside, _)| Confirmed::read(&*fs, beside, chain)).transpose()?;
        let noted = noted.flatten().unwrap_or_default();
        migration::run(&folder, chain, noted.frame)?;
        let Some((beside, chain)) = guards else { return Self::recover(folder, lock, chain, 0, options) };

        let mut store = Self::recover(folder, lock, chain.id(), noted.frame, options)?;
        store.confirmed_height = noted.height.max(store.tips().applied.height);
        store.shared.packs.chain.get_or_init(|| chain.clone());
        let file = EvidenceFile::at(beside);
        let (evidence, handovers) = file.join(&*fs, &store, chain)?;
        *store.shared.guarded_handovers.lock() = handovers.into();
        if options.heals {
            store.go_back_before_lost_packs(chain)?;
        }
        let mut writer = store.shared.writer.lock();
        let progress = (writer.next - 1, store.confirmed_height);
        writer.guards =
            Some((Confirmed::create(&*fs, beside, chain.id(), progress, options.is_threaded)?, file));
        drop(writer);
        if !evidence.is_empty() {
            let mut batch = Batch::default();
            evidence.into_iter().for_each(|case| batch.evidence(case));
            store.write(batch)?;
        }
        Ok(store)
    }

    /// `confirmed` is the last frame that is known to have been synced.
    pub(crate) fn recover(
        folder: Folder,
        lock: Box<dyn Send + Sync>,
        chain: ChainId,
        confirmed: u64,
        options: Options,
    ) -> Result<Self, StoreError> {
        let found = Manifest::read(&folder, chain)?;
        [LOG, PACKS, SNAPSHOTS].into_iter().try_for_each(|name| prepare(&folder.inner(name)))?;
        let (overdue, eras) = (Overdue::default(), folder.inner(ERAS));
        let is_unchecked = options.eras_disk == ErasDisk::Unchecked;
        let list = move || {
            if is_unchecked { Ok(eras.numbers()?) } else { prepare(&eras).and_then(|()| Ok(eras.numbers()?)) }
        };
        let longest = if is_unchecked { Some(Duration::ZERO) } else { options.longest_read };
        let eras = match overdue.within(longest, &folder.path.join(ERAS), list) {
            Err(StoreError::Hung(_)) => None,
            eras => Some(eras?).filter(|_| !is_unchecked),
        };
        // A process may have been killed between the manifest's renaming and that sync.
        folder.fs.sync_folder(&folder.path)?;
        let mut manifest = found.map_or_else(|| create(&folder, chain, options), Ok)?;
        manifest.take_evidence_back(&folder, chain)?;
        let log = Log { folder: folder.inner(LOG), salt: manifest.salt };
        let (first, mut recent) = (manifest.segment, Recent::new(manifest));
        let mut next = first;
        let read = log.read_from(first, confirmed, |frame| {
            recent.take(&frame);
            next += 1;
        });
        if !options.is_read_only {
            releases::check_rules(&recent.manifest)?;
        }
        match read {
            Err(StoreError::Damaged(cause)) if options.heals => heal::set_aside(&folder, &log, next, &cause)?,
            read => read?,
        }
        let outgoing = Outgoing::open(&folder, &recent.manifest, options.eras_disk)?;
        eras.into_iter().for_each(|eras| recent.lose_eras_but(&outgoing.and_eras(eras)));

        let (fs, held, is_threaded) =
            (Arc::clone(&folder.fs), recent.manifest.held.clone(), options.is_threaded);
        let anchored = recent.manifest.tips.anchored.height;
        let mut moving = Background::new("move", is_threaded && options.eras_disk != ErasDisk::Same)?;
        moving.patience = options.longest_read;
        let workers = Workers {
            moving,
            folding: Background::staggered("fold", is_threaded, options.stagger, LONGEST_FOLD_PAUSE)?,
            saving: Background::staggered("snapshot", is_threaded, options.stagger, LONGEST_SNAPSHOT_PAUSE)?,
            index: Index::open(
                fs,
                folder.path.join(INDEX),
                chain,
                held,
                anchored,
                is_threaded,
                options.stagger,
            )?,
            statements: OnceLock::new(),
        };
        let shared = Shared {
            packs: Packs::new(folder.inner(PACKS)),
            guides: Guides::default(),
            snapshots: Snapshots::new(folder.inner(SNAPSHOTS)),
            folder,
            options,
            log,
            is_marked: recent.manifest.is_marked.into(),
            recent: RwLock::new(recent),
            writer: Mutex::new(Writer::before(next)),
            overdue,
            overdue_elsewhere: Overdue::default(),
            outgoing,
            folding: Mutex::default(),
            unsaved: Default::default(),
            guarded_handovers: Mutex::default(),
            furthest: Mutex::default(),
            #[cfg(feature = "simulation")]
            look_ups: 0.into(),
            _lock: lock,
        };
        let store = Self {
            workers: Some(workers.into()),
            shared: shared.into(),
            chain,
            confirmed_height: Height(0),
            epoch: None,
        };
        // Release 0.4.0 made no mark.
        store.handovers(0).filter(|_| !options.is_read_only).try_for_each(|it| store.mark_for(&it))?;
        Ok(store)
    }

    /// The highest block that the node may have reported before this start. If the applied tip is
    /// lower, the store has gone back.
    pub fn confirmed_height(&self) -> Height {
        self.confirmed_height
    }

    /// How many more bytes the store's own disk can take.
    pub fn room(&self) -> Result<u64, StoreError> {
        Ok(self.shared.folder.fs.room(&self.shared.folder.path)?)
    }

    /// The same for the disk that its eras are on. If that hangs, this waits as long as a read would.
    pub fn room_for_eras(&self) -> Result<u64, StoreError> {
        let Folder { fs, path } = self.shared.folder.inner(ERAS);
        self.in_time(move || Ok(fs.room(&path)?))
    }

    pub(crate) fn recent(&self) -> RwLockReadGuard<'_, Recent> {
        self.shared.recent.read()
    }

    pub(crate) fn tips(&self) -> Tips {
        self.recent().manifest.tips
    }

    /// A handle for a worker.
    pub(crate) fn detached(&self) -> Self {
        Self { workers: None, shared: Arc::clone(&self.shared), ..*self }
    }

    pub(crate) fn workers(&self) -> Result<&Workers, StoreError> {
        self.workers
            .as_deref()
            .ok_or_else(|| StoreError::OutOfOrder("start work from within a worker".into()))
    }

    pub fn index(&self) -> Result<&Index, StoreError> {
        Ok(&self.workers()?.index)
    }
}

fn prepare(Folder { fs, path }: &Folder) -> Result<(), StoreError> {
    fs.create_folder(path)?;
    if_found(fs.sync_folder(path))?.ok_or_else(|| StoreError::Unmounted(path.clone()))
}

pub(crate) fn lock(folder: &Folder) -> Result<Box<dyn Send + Sync>, StoreError> {
    folder.fs.create_folder(&folder.path)?;
    folder.fs.lock(&folder.path).map_err(|error| StoreError::of_lock(&folder.path, error))
}

fn create(folder: &Folder, chain: ChainId, options: Options) -> Result<Manifest, StoreError> {
    let manifest = Manifest::at_genesis(chain, options.salt, options.era_blocks);
    manifest.write(folder, chain)?;
    Ok(manifest)
}

#[cfg(feature = "simulation")]
impl Options {
    /// Each few blocks fill a segment, and a folder of bodies.
    pub const SMALL: Self = Self {
        is_threaded: false,
        heals: false,
        is_read_only: false,
        salt: 0,
        era_blocks: 4,
        segment_bytes: 100_000,
        segment_record_bytes: 8_000,
        stagger: Stagger::NONE,
        longest_read: None,
        eras_disk: ErasDisk::Same,
        has_upstreams: true,
    };
}

#[cfg(feature = "simulation")]
impl Store {
    /// A store with no guards, in the folder `store`, which does all its work on the caller's thread.
    pub fn new(fs: Arc<dyn Fs>, chain: ChainId) -> Result<Self, StoreError> {
        let options = Options { is_threaded: false, salt: 0, ..Options::default() };
        Self::open_on(fs, Path::new("store"), chain, None, options)?.with_later_handovers()
    }

    /// The same, with the [smallest](Options::SMALL) files.
    pub fn small(fs: Arc<dyn Fs>, chain: ChainId) -> Result<Self, StoreError> {
        Self::open_on(fs, Path::new("store"), chain, None, Options::SMALL)?.with_later_handovers()
    }

    /// How many times a header, a certificate or a body's place has been sought, whether in memory or on the disk.
    pub fn look_ups(&self) -> usize {
        self.shared.look_ups.load(std::sync::atomic::Ordering::Relaxed)
    }
}
