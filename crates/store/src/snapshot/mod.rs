//! States at fixed heights, in the chunks that peers ask for.
//!
//! A snapshot is a stack of [layers](layer), most of which it shares with the one before. It counts once
//! a frame of the log has put it on the [`Shelf`].
//!
//! A foothold is the same for a block that is not final, so that a start need not go through hours of those again.
//! It only saves time: nobody is served from one, and one that is wrong is passed over.

mod layer;
mod load;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tessel_ledger::{Chunk, Records, State, Used};
use tessel_protocol::{AccountNumber, Hash, Height, merkle};

use self::layer::{ChunkRecords, Layer, LayerRef, Stack};
use crate::files::Folder;
use crate::record::Record;
use crate::{Store, StoreError};

/// Of each kind. A peer can finish fetching one snapshot while the next appears, and the newest foothold may be
/// of a later block than a start has use for.
pub(crate) const KEPT: usize = 2;
/// What a peer can fetch between two snapshots, which is 256 s or more, at 70 Mbit/s.
const BYTES_PER_INTERVAL: u64 = CHUNK_BYTES << 17;
const CHUNK_BYTES: u64 = 17_000;
/// A piece of the numbers of an account's orders takes as long to fetch and hash.
const PIECE_BYTES: u64 = 41;
/// A layer is merged with those above it once they are this many times its size.
const MERGE_RATIO: u64 = 2;
/// Each is one more read for a chunk.
const MOST_LAYERS: usize = 12;
/// A peer asks for a chunk's settings, and soon afterwards for its orders.
const CACHED_RECORDS: usize = 32;
/// A chunk's records are read and hashed whole. With more pieces than this, that would cost more than an answer is charged.
const MOST_READ_PIECES: u64 = 1_024;

/// How many snapshots of so many chunks, records and pieces every node keeps, so that a peer can finish the newest. They
/// share most layers.
pub fn snapshots_kept(chunks: u32, records: u64, pieces: u64) -> u32 {
    let bytes =
        u64::from(chunks) * CHUNK_BYTES + records * Chunk::SETTINGS_BYTES + pieces.min(1 << 32) * PIECE_BYTES;
    KEPT as u32 + (bytes / BYTES_PER_INTERVAL) as u32
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Snapshot,
    Foothold,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Saved {
    height: Height,
    chunks: u32,
    root: Hash,
    layers: Vec<LayerRef>,
}

/// The states that are whole, oldest first.
#[derive(Debug, Default, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shelf {
    snapshots: Vec<Saved>,
    footholds: Vec<Saved>,
    next_layer: u64,
}

impl Shelf {
    pub fn heights(&self) -> Vec<Height> {
        self.snapshots.iter().map(|snapshot| snapshot.height).collect()
    }

    /// The bodies from this height on are what makes the oldest snapshot of use, so they are never pruned.
    pub fn first_replayed(&self) -> Height {
        self.snapshots.first().map_or(Height(0), |oldest| oldest.height) + 1
    }

    /// Without the snapshots after a height, and without footholds.
    pub fn up_to(&self, height: Height) -> Self {
        let snapshots = self.snapshots.iter().filter(|it| it.height <= height).cloned().collect();
        Self { snapshots, footholds: Vec::new(), next_layer: self.next_layer }
    }

    fn has_layer(&self, number: u64) -> bool {
        self.snapshots.iter().chain(&self.footholds).flat_map(|it| &it.layers).any(|it| it.number == number)
    }

    /// The layers that the next state is written on top of.
    fn base(&self) -> &[LayerRef] {
        let layers = self.snapshots.last().map_or(&[][..], |newest| &newest.layers);
        let above = |place: usize| layers[place + 1..].iter().map(LayerRef::bytes).sum::<u64>();
        let outgrown = (0..layers.len()).find(|&place| above(place) >= MERGE_RATIO * layers[place].bytes());
        let crowded = if layers.len() < MOST_LAYERS { layers.len() } else { MOST_LAYERS / 2 };
        &layers[..outgrown.unwrap_or(crowded).min(crowded)]
    }

    fn add(&mut self, purpose: Purpose, saved: Saved, records: &Records) {
        let (list, kept) = match purpose {
            Purpose::Snapshot => {
                self.footholds.retain(|foothold| foothold.height > saved.height);
                (
                    &mut self.snapshots,
                    snapshots_kept(saved.chunks, records.count(), records.count_pieces()) as usize,
                )
            }
            Purpose::Foothold => (&mut self.footholds, KEPT),
        };
        list.retain(|older| older.height < saved.height);
        list.push(saved);
        list.drain(..list.len().saturating_sub(kept));
        self.next_layer += 1;
    }
}

pub(crate) struct Snapshots {
    folder: Folder,
    /// Whoever changes the shelf holds this from reading it until the change is synced.
    pub turn: Mutex<()>,
    /// Whether damage was found, so that the next state is written whole.
    is_suspect: AtomicBool,
    layers: Mutex<Vec<Arc<Layer>>>,
    /// The trees over the chunks of the snapshots that were last served, which their paths are read from.
    trees: Mutex<VecDeque<Arc<merkle::Tree>>>,
    /// The records of the chunks that were last served, by their hashes.
    records: Mutex<VecDeque<(Hash, Arc<ChunkRecords>)>>,
    /// Those with many pieces, by their snapshot's root and their chunk, for as long as that is kept. They share all but
    /// their latest changes with the node's own state.
    large: Mutex<BTreeMap<(Hash, u32), Arc<ChunkRecords>>>,
}

impl Snapshots {
    pub fn new(folder: Folder) -> Self {
        Self {
            folder,
            turn: Mutex::default(),
            is_suspect: false.into(),
            layers: Mutex::default(),
            trees: Mutex::default(),
            records: Mutex::default(),
            large: Mutex::default(),
        }
    }

    fn stack(&self, names: &[LayerRef]) -> Result<Stack, StoreError> {
        let open = |name: &LayerRef| {
            if let Some(layer) = self.layers.lock().iter().find(|layer| layer.name == *name) {
                return Ok(Arc::clone(layer));
            }
            let layer = Arc::new(name.open(&self.folder)?);
            self.layers.lock().push(Arc::clone(&layer));
            Ok(layer)
        };
        names.iter().map(open).collect::<Result<_, _>>().map(Stack)
    }

    fn chunk(&self, saved: &Saved, index: u32, kept: usize) -> Result<Chunk, StoreError> {
        let stack = self.stack(&saved.layers)?;
        let mut trees = self.trees.lock();
        if !trees.iter().any(|tree| tree.root() == saved.root) {
            trees.push_front(Arc::new(merkle::Tree::new(stack.roots(saved.chunks as usize))));
            trees.truncate(kept + 1);
        }
        let tree = trees.iter().find(|tree| tree.root() == saved.root);
        let path = tree.ok_or_else(|| damaged("snapshot", saved.height, "has another root"))?.path(index);
        drop(trees);
        let records = self.records(saved, index)?;
        let settings = records.iter().map(|(number, it)| (number % Chunk::ACCOUNTS, it.settings())).collect();
        Ok(Chunk { index, accounts: stack.accounts(index)?, settings, path })
    }

    /// Spares reading the large records of a snapshot that is being saved or loaded.
    fn hold(&self, saved: &Saved, records: &Records) {
        for chunk in 0..saved.chunks {
            let own = || records.within(chunk * Chunk::ACCOUNTS..(chunk + 1).saturating_mul(Chunk::ACCOUNTS));
            if are_large(own().map(|(_, record)| record)) {
                let own = Vec::from_iter(own().map(|(number, record)| (number, record.clone())));
                self.large.lock().insert((saved.root, chunk), own.into());
            }
        }
    }

    fn records(&self, saved: &Saved, chunk: u32) -> Result<Arc<ChunkRecords>, StoreError> {
        if let Some(records) = self.large.lock().get(&(saved.root, chunk)) {
            return Ok(Arc::clone(records));
        }
        let stack = self.stack(&saved.layers)?;
        let hash = stack.records_hash(chunk);
        if hash == Hash::ZERO {
            return Ok(Arc::default());
        }
        let cached =
            self.records.lock().iter().find(|(named, _)| *named == hash).map(|(_, it)| Arc::clone(it));
        let records = cached.map_or_else(|| stack.records(chunk).map(Arc::new), Ok)?;
        if are_large(records.iter().map(|(_, record)| record)) {
            self.large.lock().insert((saved.root, chunk), Arc::clone(&records));
            return Ok(records);
        }
        let mut cache = self.records.lock();
        cache.retain(|(named, _)| *named != hash);
        cache.push_front((hash, Arc::clone(&records)));
        cache.truncate(CACHED_RECORDS);
        Ok(records)
    }

    fn suspect(&self, error: &StoreError) {
        if !self.is_suspect.swap(true, Relaxed) {
            tracing::warn!(cause = error.cause(), "a snapshot is damaged, so the next will be written whole");
        }
    }
}

impl Store {
    fn shelf(&self) -> Shelf {
        self.recent().manifest.shelf.clone()
    }

    /// Writes what a state has changed, and returns the record that will make it count. The caller has the turn.
    pub(crate) fn stage(
        &self,
        purpose: Purpose,
        height: Height,
        state: &State,
    ) -> Result<Option<Record>, StoreError> {
        let (mut shelf, snapshots) = (self.shelf(), &self.shared.snapshots);
        let is_suspect = snapshots.is_suspect.load(Relaxed);
        if shelf
            .snapshots
            .last()
            .is_some_and(|newest| newest.height > height || newest.height == height && !is_suspect)
        {
            return Ok(None);
        }
        if purpose == Purpose::Snapshot {
            snapshots.is_suspect.store(false, Relaxed);
        }
        let base = match snapshots.stack(if is_suspect { &[] } else { shelf.base() }) {
            Err(error) if error.is_damage() => Stack::default(),
            base => base?,
        };
        let top = base.cover(&snapshots.folder, shelf.next_layer, state)?;
        let (layers, summary) = (base.0.iter().map(|layer| layer.name).chain(top).collect(), state.summary());
        let saved = Saved { height, chunks: Chunk::count(&summary), root: summary.root, layers };
        if purpose == Purpose::Snapshot {
            snapshots.hold(&saved, state.records());
        }
        shelf.add(purpose, saved, state.records());
        Ok(Some(Record::Shelf(shelf)))
    }

    pub(crate) fn save(&self, purpose: Purpose, height: Height, state: &State) -> Result<(), StoreError> {
        let _turn = self.shared.snapshots.turn.lock();
        // A frame that failed may yet count, and name the layer that this would replace.
        self.shared.writer.lock().check()?;
        let Some(record) = self.stage(purpose, height, state)? else { return Ok(()) };
        self.append(&mut self.shared.writer.lock(), vec![record], Vec::new(), || ())?;
        self.remove_spent_layers()
    }

    /// The caller has the turn.
    pub(crate) fn remove_spent_layers(&self) -> Result<(), StoreError> {
        let (shelf, Snapshots { folder, layers, large, .. }) = (self.shelf(), &self.shared.snapshots);
        self.shared.outgoing.is_due.store(true, Relaxed);
        layers.lock().retain(|layer| shelf.has_layer(layer.name.number));
        large.lock().retain(|(root, _), _| shelf.snapshots.iter().any(|it| it.root == *root));
        for name in folder.fs.list(&folder.path)? {
            if !name.parse().is_ok_and(|number| shelf.has_layer(number)) {
                folder.fs.remove(&folder.path.join(name))?;
            }
        }
        Ok(())
    }

    /// The heights of the snapshots that are whole, oldest first.
    pub fn snapshot_heights(&self) -> Result<Vec<Height>, StoreError> {
        Ok(self.recent().manifest.shelf.heights())
    }

    /// A chunk of a snapshot that is whole. One that is damaged reads as missing.
    pub fn snapshot_chunk(&self, height: Height, index: u32) -> Result<Option<Chunk>, StoreError> {
        self.read_snapshot(height, index, |snapshots, saved| {
            snapshots.chunk(saved, index, self.shelf().snapshots.len())
        })
    }

    /// Likewise the records of that chunk's accounts, ascending.
    pub fn snapshot_records(
        &self,
        height: Height,
        chunk: u32,
    ) -> Result<Option<Arc<ChunkRecords>>, StoreError> {
        self.read_snapshot(height, chunk, |snapshots, saved| snapshots.records(saved, chunk))
    }

    /// Likewise the numbers of the orders of one of its accounts, if that has settings.
    pub fn snapshot_orders(
        &self,
        height: Height,
        account: AccountNumber,
    ) -> Result<Option<Used>, StoreError> {
        let records = self.snapshot_records(height, account / Chunk::ACCOUNTS)?;
        Ok(records
            .and_then(|all| all.iter().find(|(number, _)| *number == account).map(|(_, it)| it.used.clone())))
    }

    fn read_snapshot<T>(
        &self,
        height: Height,
        chunk: u32,
        read: impl FnOnce(&Snapshots, &Saved) -> Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let find = || self.shelf().snapshots.into_iter().find(|it| it.height == height && chunk < it.chunks);
        let Some(saved) = find() else { return Ok(None) };
        match read(&self.shared.snapshots, &saved) {
            Err(error) if error.is_damage() => {
                // One that was retired meanwhile may just have lost its layers.
                find().inspect(|_| self.shared.snapshots.suspect(&error));
                Ok(None)
            }
            found => found.map(Some),
        }
    }
}

fn are_large<'a>(records: impl Iterator<Item = &'a tessel_ledger::Record>) -> bool {
    records.map(|record| record.used.count_pieces()).sum::<u64>() > MOST_READ_PIECES
}

fn damaged(what: &str, height: Height, how: &str) -> StoreError {
    StoreError::Damaged(format!("the {what} at height {height} {how}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_takes_longer_to_fetch_is_kept_for_longer() {
        for (accounts, kept) in [(400_000, 2), (100_000_000, 4)] {
            let (mut shelf, chunks) = (Shelf::default(), accounts / Chunk::ACCOUNTS);
            for height in (1..9).map(Height) {
                shelf.add(
                    Purpose::Snapshot,
                    Saved { height, chunks, root: Hash::ZERO, layers: Vec::new() },
                    &Records::default(),
                );
            }
            assert_eq!(shelf.heights().len(), kept);
        }
    }
}
