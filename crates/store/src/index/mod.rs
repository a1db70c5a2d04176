//! Which blocks hold a transfer, by its id or by its sender and nonce. A second index says which name an address.
//!
//! An entry is a [`Key`] and a height. The newest are in memory, and the rest in *runs*: sorted files that never change.
//! Each run lists the heights that it covers, so the index always knows which of the store's blocks it lacks. It reads
//! those from the store again, whether a crash lost them, their run was damaged, or they came too fast. So nothing
//! here has to be synced before a vote, and no failure here stops the node.

mod key;
mod page;
mod ranges;
mod run;
#[cfg(test)]
mod tests;
mod upkeep;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};
use rangemap::RangeSet;
use tessel_ledger::Transfers;
use tessel_protocol::{Address, ChainId, Height, Transfer, TransferId};

use crate::fs::Fs;
use crate::{Stagger, StoreError};
pub use key::Key;
use run::{Folder, Run};

type Heights = RangeSet<Height>;
/// The transfers of a block that the store holds. `None` if it has gone.
pub type Source = Box<dyn Fn(Height) -> Result<Option<Transfers>, StoreError> + Send + Sync>;

/// The keys that a block is filed under: two for each transfer at most.
type KeysOf = fn(&Transfers) -> Vec<Key>;

/// How the index trades memory and writes against the number of files. Tests make these small.
#[derive(Clone, Copy)]
struct Sizes {
    /// What is in memory becomes a run once it has this many entries, or this many blocks.
    run_entries: usize,
    run_blocks: usize,
    /// How many runs of about one size are merged into one.
    fan_in: usize,
}

const SIZES: Sizes = Sizes { run_entries: 1 << 20, run_blocks: 2_048, fan_in: 32 };
/// How many runs' worth may wait in memory. Blocks beyond that are read from the store later.
const MOST_WAITING_RUNS: usize = 3;
/// Missing blocks are read in steps, between which the other work is looked at. This many make a run.
const STEPS_PER_RUN: usize = 16;

pub struct Index {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    folder: Folder,
    sizes: Sizes,
    keys_of: KeysOf,
    is_threaded: bool,
    contents: Mutex<Contents>,
    has_work: Condvar,
    /// Whoever reads missing blocks holds this, so that none is read twice.
    rebuilding: Mutex<()>,
    /// With no thread, whoever writes or merges runs holds this.
    working: Mutex<()>,
}

#[derive(Default)]
struct Contents {
    /// The heights whose bodies the store has, or has lost.
    held: Heights,
    /// Nothing waits for these to be read.
    lost: Heights,
    /// Those of them that are neither in memory nor in a sound run.
    missing: Heights,
    /// Those of the missing that the store has just failed to give.
    unreadable: Heights,
    recent: Vec<Arc<Block>>,
    recent_entries: usize,
    /// In the order of their numbers.
    runs: Vec<Arc<Run>>,
    source: Option<Arc<Source>>,
    /// Whether a run may have become needless, or due for a merge.
    is_changed: bool,
    is_woken: bool,
    is_closing: bool,
}

/// A block that is in no run yet.
struct Block {
    height: Height,
    entries: usize,
    /// Sorted. They are hashed by whoever needs them first, and so not on the way to a vote.
    keys: LazyLock<Vec<Key>, Box<dyn FnOnce() -> Vec<Key> + Send>>,
}

impl Index {
    /// Reads only the end of each run. With no thread, as in a simulation, the work is done inside the calls below,
    /// and only look-ups read missing blocks.
    pub fn open(
        fs: Arc<dyn Fs>,
        folder: PathBuf,
        chain: ChainId,
        held: Heights,
        anchored: Height,
        threaded: bool,
        stagger: Stagger,
    ) -> Result<Self, StoreError> {
        let [run_entries, run_blocks] =
            [SIZES.run_entries, SIZES.run_blocks].map(|it| stagger.shrink(it as u64) as usize);
        let sizes = Sizes { run_entries, run_blocks, ..SIZES };
        Self::with_sizes(Folder::new(fs, folder, chain), held, anchored, threaded, sizes, Key::all)
    }

    /// The same for an index by sender and by recipient.
    pub(crate) fn of_accounts(
        fs: Arc<dyn Fs>,
        folder: PathBuf,
        chain: ChainId,
        held: Heights,
        anchored: Height,
        threaded: bool,
    ) -> Result<Self, StoreError> {
        Self::with_sizes(Folder::new(fs, folder, chain), held, anchored, threaded, SIZES, Key::of_parties)
    }

    /// Deletes what an opening would, from an index that stays closed.
    pub(crate) fn tidy(
        fs: Arc<dyn Fs>,
        folder: PathBuf,
        chain: ChainId,
        anchored: Height,
    ) -> Result<(), StoreError> {
        if fs.list(&folder)?.is_empty() {
            Ok(())
        } else {
            Folder::new(fs, folder, chain).open_runs(anchored).map(drop)
        }
    }

    fn with_sizes(
        folder: Folder,
        held: Heights,
        anchored: Height,
        threaded: bool,
        sizes: Sizes,
        keys_of: KeysOf,
    ) -> Result<Self, StoreError> {
        let mut contents = Contents { held, runs: folder.open_runs(anchored)?, ..Contents::default() };
        contents.recount();
        let (contents, has_work) = (Mutex::new(contents), Condvar::new());
        let (rebuilding, working) = Default::default();
        let shared = Arc::new(Shared {
            folder,
            sizes,
            keys_of,
            is_threaded: threaded,
            contents,
            has_work,
            rebuilding,
            working,
        });
        let worker = Arc::clone(&shared);
        let spawn = || thread::Builder::new().name("index".into()).spawn(move || worker.work_until_closed());
        Ok(Self { shared, thread: threaded.then(spawn).transpose()? })
    }

    /// Notes a final block whose body is synced. Blocks may come in any order, and twice. It never waits.
    pub fn add(&self, height: Height, transfers: &Arc<Transfers>) {
        let (transfers, keys_of) = (Arc::clone(transfers), self.shared.keys_of);
        self.add_keys(height, 2 * transfers.len(), move || keys_of(&transfers));
    }

    /// The same for any keys, of which there are `entries` at most.
    pub fn add_keys(&self, height: Height, entries: usize, keys: impl FnOnce() -> Vec<Key> + Send + 'static) {
        self.change(|contents| {
            contents.lost.remove(height..height + 1);
            if !contents.held.contains(&height) {
                contents.held.insert(height..height + 1);
                contents.missing.insert(height..height + 1);
            }
            if !contents.has_waiting(MOST_WAITING_RUNS, self.shared.sizes) {
                contents.push(height, entries, keys);
            }
        });
    }

    /// These heights' bodies were pruned. It never waits.
    pub fn forget(&self, heights: Range<Height>) {
        if !heights.is_empty() {
            self.change(|contents| {
                contents.held.remove(heights.clone());
                contents.missing.remove(heights);
                contents.is_changed = true;
            });
        }
    }

    /// Says anew which bodies cannot be read. Their entries stay.
    pub fn set_lost(&self, lost: Heights) {
        self.change(|contents| {
            contents.lost = lost;
            contents.unreadable.clear();
        });
    }

    /// The lost blocks that it has no entries for. A search passes over these, and over no others.
    pub fn unsearched(&self) -> Heights {
        let contents = self.shared.contents.lock();
        &contents.missing & &contents.lost
    }

    /// Says anew which bodies the store has, and how to read those that are not indexed.
    pub fn resume(&self, held: Heights, source: Source) {
        self.change(|contents| {
            (contents.held, contents.source) = (held, Some(Arc::new(source)));
            contents.recount();
        });
    }

    /// The held blocks that may hold a transfer, lowest first. If one does, it is among them.
    pub fn locate(&self, id: &TransferId) -> Result<Vec<Height>, StoreError> {
        self.search(Key::of_id(id), |transfers| transfers.ids().contains(id))
    }

    /// The same for whichever transfer has this sender and nonce.
    pub fn locate_nonce(&self, from: Address, nonce: u64) -> Result<Vec<Height>, StoreError> {
        let is_rival = |other: &Transfer| (other.from, other.nonce) == (from, nonce);
        self.search(Key::of_nonce(from, nonce), |transfers| transfers.list().iter().any(is_rival))
    }

    /// Whether every held block is indexed.
    pub fn is_whole(&self) -> bool {
        self.shared.contents.lock().missing.is_empty()
    }

    fn search(&self, key: Key, holds: impl Fn(&Transfers) -> bool) -> Result<Vec<Height>, StoreError> {
        let (mut heights, mut is_sure) = self.shared.find(key);
        if !is_sure && self.catch_up() {
            (heights, is_sure) = self.shared.find(key);
        }
        if is_sure {
            return Ok(heights);
        }
        // A key is short, so these may all be strangers, and the transfer in a block that was not searched.
        let source = self.shared.contents.lock().source.clone().ok_or(StoreError::Indexing)?;
        for &height in &heights {
            if source(height)?.is_some_and(|transfers| holds(&transfers)) {
                return Ok(heights);
            }
        }
        Err(StoreError::Indexing)
    }

    /// A look-up just after a start waits for the blocks that were only in memory. It does not wait for more.
    fn catch_up(&self) -> bool {
        let shared = &self.shared;
        if !shared.is_threaded {
            shared.contents.lock().unreadable.clear();
            while shared.rebuild_some(1) {
                shared.work_now();
            }
            return true;
        }
        shared.has_work.notify_one();
        let is_little = count(&shared.contents.lock().awaited()) <= 2 * shared.sizes.run_blocks as u64;
        is_little && (0..2 * STEPS_PER_RUN).any(|_| !shared.rebuild_some(MOST_WAITING_RUNS))
    }

    fn change(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.shared.contents.lock();
        change(&mut contents);
        contents.is_woken = true;
        drop(contents);
        match self.thread {
            Some(_) => _ = self.shared.has_work.notify_one(),
            None => self.shared.work_now(),
        }
    }
}

#[cfg(feature = "simulation")]
impl Index {
    /// Drops the entries in memory that `is_lost` picks by their order, and does not note that they are missing.
    pub fn lose(&self, is_lost: impl Fn(usize) -> bool) {
        let mut contents = self.shared.contents.lock();
        let (blocks, mut all) = (std::mem::take(&mut contents.recent), Vec::new());
        blocks.iter().for_each(|block| all.extend(block.keys.iter().copied()));
        all.sort_unstable();
        for block in blocks {
            let is_kept = |key: &Key| !all.binary_search(key).is_ok_and(&is_lost);
            let keys = Vec::from_iter(block.keys.iter().copied().filter(is_kept));
            contents.missing.insert(block.height..block.height + 1);
            contents.push(block.height, keys.len(), move || keys);
        }
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        if self.thread.is_some() {
            self.change(|contents| contents.is_closing = true);
        }
        self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    /// The held heights under a key, and whether all held blocks were searched.
    fn find(&self, key: Key) -> (Vec<Height>, bool) {
        let contents = self.contents.lock();
        let runs = Vec::from_iter(contents.runs.iter().map(|run| (Arc::clone(run), run.is_damaged())));
        let (recent, mut unsearched) = (contents.recent.clone(), contents.awaited());
        drop(contents);

        let recent =
            recent.iter().filter(|block| block.entries > 0 && block.keys.binary_search(&key).is_ok());
        let mut heights = Vec::from_iter(recent.map(|block| block.height));
        for (run, was_damaged) in runs {
            match run.find(key, &mut heights) {
                // Until it is replaced, it answers for the keys on its other pages.
                Ok(()) if was_damaged => remove_all(&mut unsearched, run.heights()),
                Err(error) if !was_damaged => {
                    self.note_damage(&run, &error);
                    return self.find(key);
                }
                _ => {}
            }
        }
        heights.sort_unstable();
        heights.dedup();
        let contents = self.contents.lock();
        heights.retain(|height| contents.held.contains(height));
        (heights, unsearched.is_empty())
    }

    fn note_damage(&self, run: &Run, error: &io::Error) {
        let mut contents = self.contents.lock();
        if !run.mark_damaged() {
            contents.recount();
            drop(contents);
            tracing::warn!(file = run.number, %error, "a file of the index is damaged, so it is built again");
        }
    }
}

impl Contents {
    fn has_waiting(&self, runs: usize, sizes: Sizes) -> bool {
        self.recent_entries >= runs * sizes.run_entries || self.recent.len() >= runs * sizes.run_blocks
    }

    /// The missing blocks that are not lost.
    fn awaited(&self) -> Heights {
        self.missing.iter().flat_map(|run| self.lost.gaps(run)).collect()
    }

    /// Takes a block into memory, if it is missing.
    fn push(&mut self, height: Height, entries: usize, keys: impl FnOnce() -> Vec<Key> + Send + 'static) {
        if self.missing.contains(&height) {
            self.missing.remove(height..height + 1);
            let sorted = move || {
                let mut keys = keys();
                keys.sort_unstable();
                keys
            };
            self.recent.push(Arc::new(Block { height, entries, keys: LazyLock::new(Box::new(sorted)) }));
            self.recent_entries += entries;
        }
    }

    /// Works out what is missing, after the runs or the held heights have changed.
    fn recount(&mut self) {
        self.missing = self.held.clone();
        for run in self.runs.iter().filter(|run| !run.is_damaged()) {
            remove_all(&mut self.missing, run.heights());
        }
        self.recent.iter().for_each(|block| self.missing.remove(block.height..block.height + 1));
        self.unreadable.clear();
        (self.is_changed, self.is_woken) = (true, true);
    }
}

fn remove_all(from: &mut Heights, heights: &Heights) {
    heights.iter().for_each(|range| from.remove(range.clone()));
}

fn count(heights: &Heights) -> u64 {
    heights.iter().map(|range| u64::from(range.end.0 - range.start.0)).sum()
}
