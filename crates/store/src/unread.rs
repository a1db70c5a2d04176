//! Going back to before a bad sector, in a way that can be undone.
//!
//! A read that fails says nothing of the file, and the same fault may have met every node that has it. So the store first gives
//! its log, packs, snapshots and manifest second names in `unread`. None of those is ever changed in place. It then
//! takes what it cannot read for [damaged](crate::heal). Until the chain has gone beyond all that it can have had, it
//! removes no body, and each opening begins by putting those files back.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tessel_protocol::{Chain, Header};

use crate::files::{Folder, LOG, MANIFEST, OLD_EVIDENCE, PACKS, SNAPSHOTS, UNREAD};
use crate::fs::{File, if_found};
use crate::manifest::Manifest;
use crate::{ERA_BLOCKS, Options, Store, StoreError};

const FOLDERS: [&str; 3] = [LOG, PACKS, SNAPSHOTS];
/// So many of the reads that failed are tried again.
const MOST_FAILURES: usize = 16;

#[derive(Default)]
pub(crate) struct Unread {
    /// Whether a read that fails counts as damage.
    is_damage: AtomicBool,
    /// Whether the store as it was is kept.
    is_kept: AtomicBool,
    failures: Mutex<Vec<Failure>>,
}

#[derive(Clone)]
struct Failure {
    file: Arc<dyn File>,
    offset: u64,
    length: usize,
}

impl Unread {
    /// Says whether this read, which has failed, counts as damage.
    pub fn note(&self, file: &Arc<dyn File>, offset: u64, length: usize) -> bool {
        let (is_damage, mut failures) = (self.is_damage.load(Relaxed), self.failures.lock());
        if is_damage && failures.len() < MOST_FAILURES {
            failures.push(Failure { file: Arc::clone(file), offset, length });
        }
        is_damage
    }

    pub fn is_kept(&self) -> bool {
        self.is_kept.load(Relaxed)
    }

    /// The start is over.
    pub fn stop_counting(&self) {
        self.is_damage.store(false, Relaxed);
    }
}

/// Keeps the store as it is, unless nobody could give back what it would lose. The manifest's second name makes that count.
pub(crate) fn keep(store: &Folder, chain: &Chain, options: Options) -> Result<(), StoreError> {
    let handovers = Manifest::read(store, chain.id())?.map(|it| it.epochs.handovers).unwrap_or_default();
    let latest = handovers.iter().try_fold(chain.clone(), |chain, it| chain.after(it));
    if options.has_upstreams || latest.is_ok_and(|chain| chain.size() > 1) {
        mirror(store, &store.inner(UNREAD))?;
        [&store.unread.is_damage, &store.unread.is_kept].iter().for_each(|it| it.store(true, Relaxed));
    }
    Ok(())
}

/// Undoes the going back, if that has not yet been made good. It may be interrupted at any point.
pub(crate) fn put_back(store: &Folder) -> Result<(), StoreError> {
    let kept = store.inner(UNREAD);
    if kept.has(MANIFEST)? {
        mirror(&kept, store)?;
    }
    if store.has(UNREAD)? { discard(&kept) } else { Ok(()) }
}

fn mirror(from: &Folder, to: &Folder) -> Result<(), StoreError> {
    let fs = &*from.fs;
    let link = |from: &Path, to: &Path| fs.remove(to).and_then(|()| if_found(fs.link(from, to)).map(drop));
    for (from, to) in FOLDERS.map(|name| (from.inner(name), to.inner(name))) {
        fs.create_folder(&to.path)?;
        fs.list(&to.path)?.iter().try_for_each(|name| fs.remove(&to.path.join(name)))?;
        fs.list(&from.path)?
            .iter()
            .try_for_each(|name| fs.link(&from.path.join(name), &to.path.join(name)))?;
        fs.sync_folder(&to.path)?;
    }
    for name in [OLD_EVIDENCE, MANIFEST] {
        link(&from.path.join(name), &to.path.join(name))?;
        fs.sync_folder(&to.path)?;
    }
    Ok(())
}

fn discard(Folder { fs, path, .. }: &Folder) -> Result<(), StoreError> {
    fs.remove(&path.join(MANIFEST))?;
    fs.sync_folder(path)?;
    Ok(fs.remove_folder(path)?)
}

impl Store {
    /// Whether it has all that it confirmed, and a justified block that was made after its start. That descends from every block
    /// that can be final, so no vote needs the old files. A vote to finalize it may follow, which they would not bear out.
    fn has_made_good(&self) -> Result<bool, StoreError> {
        let (applied, confirmed) = (self.applied()?, self.confirmed_height);
        let (height, newest) = (self.tips().applied.height, self.recent().manifest.stored.clone());
        let start = self.shared.packs.chain.get().zip(self.shared.options.passes_bad_sectors);
        let is_new = |block: &&Header| {
            block.height > confirmed && start.is_some_and(|(chain, slot)| self.slot_of(chain, block) > slot)
        };
        for block in newest.values().map(|(header, _)| &**header).chain(&applied).filter(is_new) {
            if height >= confirmed && self.justification(block)?.is_some() {
                return Ok(true);
            }
        }
        // The clock may have been far ahead.
        Ok(height > confirmed + ERA_BLOCKS)
    }

    pub(crate) fn discard_unread_if_passed(&self) -> Result<(), StoreError> {
        let folder = &self.shared.folder;
        if folder.unread.is_kept() && self.has_made_good()? {
            discard(&folder.inner(UNREAD))?;
            folder.unread.is_kept.store(false, Relaxed);
            folder.unread.failures.lock().clear();
        }
        Ok(())
    }

    /// Whether it has yet to regain what it could not read at its start, and the disk now gives any of that.
    pub fn can_read_again(&self) -> bool {
        let failures = self.shared.folder.unread.failures.lock().clone();
        failures.iter().any(|Failure { file, offset, length }| file.read(*offset, *length).is_ok())
    }
}
