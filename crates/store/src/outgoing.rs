//! Files of bodies on their way to eras that have a disk of their own, which may be slow or may hang.
//!
//! A fold then writes only to the store's disk, and another thread copies its files over. Each also stays here until the
//! oldest snapshot has passed its bodies. So no fold, no start and no vote needs the other disk.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tessel_protocol::Height;

use crate::files::{ERAS, Folder, OUTGOING};
use crate::fs::{Draft, File, are_equal, if_found, is_bad_read};
use crate::manifest::Manifest;
use crate::record::Place;
use crate::{Store, StoreError};

const PIECE_BYTES: u64 = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErasDisk {
    /// The eras are on the store's.
    Same,
    Other,
    /// Another that has not answered. It may belong to another store, so it is only read until it is [allowed](Store::eras_switch).
    Unchecked,
}

pub(crate) struct Outgoing {
    folder: Folder,
    /// By era and segment.
    files: Mutex<BTreeMap<(u64, u64), Waiting>>,
    /// The eras that had a folder on the other disk after the last move.
    moved: Mutex<Option<Vec<u64>>>,
    pub is_due: AtomicBool,
    is_allowed: Arc<AtomicBool>,
}

#[derive(Clone)]
struct Waiting {
    path: PathBuf,
    /// The highest of its bodies.
    last: Height,
    is_copied: bool,
}

impl Outgoing {
    /// Removes what a fold left that was not finished.
    pub fn open(store: &Folder, manifest: &Manifest, disk: ErasDisk) -> io::Result<Self> {
        let (folder, mut files) = (store.inner(OUTGOING), BTreeMap::new());
        for name in folder.fs.list(&folder.path)? {
            let (path, numbers) =
                (folder.path.join(&name), Vec::from_iter(name.split('-').map(str::parse::<u64>)));
            match numbers[..] {
                [Ok(era), Ok(segment), Ok(last)] if segment < manifest.segment => {
                    files.insert(
                        (era, segment),
                        Waiting { path, last: Height(last as u32), is_copied: false },
                    );
                }
                _ => folder.fs.remove(&path).and_then(|()| folder.fs.sync_folder(&folder.path))?,
            }
        }
        let is_allowed = Arc::new(AtomicBool::new(disk != ErasDisk::Unchecked));
        Ok(Self { folder, files: files.into(), moved: Mutex::default(), is_due: false.into(), is_allowed })
    }

    /// Where a fold is to write. No place leads there until that fold is done.
    pub fn add(&self, era: u64, segment: u64, last: Height) -> io::Result<PathBuf> {
        self.folder.fs.create_folder(&self.folder.path)?;
        let path = self.folder.path.join(format!("{era}-{segment}-{}", last.0));
        self.files.lock().insert((era, segment), Waiting { path: path.clone(), last, is_copied: false });
        Ok(path)
    }

    /// These eras, and those that have a file here. Lowest first.
    pub fn and_eras(&self, mut eras: Vec<u64>) -> Vec<u64> {
        eras.extend(self.files.lock().keys().map(|(era, _)| era));
        eras.sort_unstable();
        eras
    }

    /// Each with its segment.
    pub fn files_of(&self, era: u64) -> Vec<(u64, PathBuf)> {
        let files = self.files.lock();
        files
            .range((era, 0)..=(era, u64::MAX))
            .map(|((_, segment), it)| (*segment, it.path.clone()))
            .collect()
    }

    /// The eras that have a file on either disk, if that is known.
    pub fn eras_on_both(&self) -> Option<Vec<u64>> {
        self.moved.lock().clone().map(|moved| self.and_eras(moved))
    }
}

impl Store {
    /// Setting it lets the store write to a disk that was [unchecked](ErasDisk::Unchecked).
    pub fn eras_switch(&self) -> Arc<AtomicBool> {
        Arc::clone(&self.shared.outgoing.is_allowed)
    }

    /// The file on the store's own disk that a folded body is to be read from, if any.
    pub(crate) fn outgoing_path(&self, place: &Place) -> Option<PathBuf> {
        let (recent, outgoing) = (self.recent(), &self.shared.outgoing);
        let (era, replayed) =
            (recent.manifest.era_of(place.body.height), recent.manifest.shelf.first_replayed());
        drop(recent);
        let file = outgoing.files.lock().get(&(era, place.segment)).filter(|_| place.is_in_era)?.clone();
        (!file.is_copied || place.body.height >= replayed).then_some(file.path)
    }

    /// Copies the new files to their eras, and removes the eras that are pruned. Nothing else may write there meanwhile.
    pub(crate) fn move_out(&self) -> Result<(), StoreError> {
        let (outgoing, folded) = (&self.shared.outgoing, self.recent().manifest.segment);
        if !outgoing.is_allowed.load(Relaxed) {
            return Ok(());
        }
        // First, since the copies may need the room.
        self.remove_pruned_eras()?;
        let (files, is_needed) = (outgoing.files.lock().clone(), |era| self.recent().manifest.needs(era));
        let mut spent = Vec::new();
        for ((era, segment), file) in files.into_iter().filter(|((_, segment), _)| *segment < folded) {
            let is_copied = is_needed(era);
            if is_copied {
                if !self.copy_out(&file.path, era, segment)? {
                    continue;
                }
                outgoing.files.lock().insert((era, segment), Waiting { is_copied, ..file.clone() });
            }
            let is_old = || file.last < self.recent().manifest.shelf.first_replayed();
            if !is_copied || (is_old() && self.check_copy(&file.path, era, segment)?) {
                spent.push(((era, segment), file.path));
            }
        }
        if self.shared.options.eras_disk != ErasDisk::Same {
            let moved = self.shared.folder.inner(ERAS).numbers()?;
            *outgoing.moved.lock() = Some(moved);
        }
        for (name, path) in spent {
            outgoing.files.lock().remove(&name);
            outgoing.folder.fs.remove(&path)?;
        }
        Ok(())
    }

    /// False if some of the file cannot be read. It then stays, since the next read may work and it may be the last copy.
    fn copy_out(&self, path: &Path, era: u64, segment: u64) -> Result<bool, StoreError> {
        let fs = &*self.shared.folder.fs;
        let Some(source) = if_found(fs.open(path))? else { return Ok(true) };
        let (size, copy) = (source.size()?, if_found(fs.open(&self.era_folder(era).numbered(segment)))?);
        Ok(copy.map(|copy| copy.size()).transpose()? == Some(size)
            || self.copy_anew(&*source, era, segment)?)
    }

    /// The same before the file goes. The era's copy may have rotted since, or have been moved with zeros in it.
    fn check_copy(&self, path: &Path, era: u64, segment: u64) -> Result<bool, StoreError> {
        let fs = &*self.shared.folder.fs;
        let Some(source) = if_found(fs.open(path))? else { return Ok(true) };
        let copy = fs.open(&self.era_folder(era).numbered(segment));
        Ok(copy.and_then(|copy| are_equal(&*source, &*copy)).is_ok_and(|it| it)
            || self.copy_anew(&*source, era, segment)?)
    }

    /// An earlier copy stays under another name, since it may be the sound one.
    fn copy_anew(&self, source: &dyn File, era: u64, segment: u64) -> Result<bool, StoreError> {
        let (folder, size) = (self.era_folder(era), source.size()?);
        folder.fs.create_folder(&folder.path)?;
        let mut draft = Draft::new(&*folder.fs, &folder.numbered(segment))?;
        while draft.size() < size {
            match source.read(draft.size(), PIECE_BYTES.min(size - draft.size()) as usize) {
                Err(error) if is_bad_read(&error) => return Ok(false),
                piece => draft.push(piece?)?,
            }
        }
        self.make_way(era, segment)?;
        Ok(draft.finish().map(|_| true)?)
    }
}
