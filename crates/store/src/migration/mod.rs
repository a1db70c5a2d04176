//! Turns a store of the old layout, in the folder `fjall`, into one of today's. Only this module knows that layout.
//!
//! The old store is never changed. The new one is filled beside it, and counts from the moment that the
//! [import](Import) is finished. Only then is the old one removed. So after a power cut there is always a whole
//! store: either the work begins again, or only the removal is left.

mod engine;
mod layout;
mod progress;
#[cfg(test)]
mod tests;

use std::iter::Peekable;
use std::path::Path;
use std::sync::Arc;

use rangemap::RangeSet;
use tempfile::TempDir;
use tessel_protocol::{ChainId, Header, Height, Round};

use crate::files::{Folder, UNFINISHED};
use crate::fs::OsFs;
use crate::import::{Import, Rest};
use crate::{Store, StoreError};
use engine::Engine;
use layout::{Stored, Tips};
use progress::Progress;

const OLD: &str = "fjall";
/// It is there from before the import until the old store has gone, so it tells a migration's two stores from any others.
const SCRATCH: &str = "migrating";

impl Store {
    /// Whether this folder has a store of the old layout.
    pub fn needs_migration(path: &Path) -> bool {
        path.join(OLD).exists()
    }
}

/// Does nothing if there is no old store. `confirmed` is the number in the file of that name, or 0. The caller has the lock.
pub(crate) fn run(folder: &Folder, chain: ChainId, confirmed: u64) -> Result<(), StoreError> {
    let (Folder { fs, path }, scratch) = (folder, folder.path.join(SCRATCH));
    if folder.has(OLD)? {
        if !Import::is_done(folder, chain)? {
            fs.remove_folder(&scratch)?;
            fs.create_folder(&scratch)?;
            let old = Engine::open(&path.join(OLD), &scratch.join("view"), confirmed)?;
            import(&old, folder, chain)?;
        } else if !folder.has(SCRATCH)? {
            return Err(StoreError::TwoStores(path.clone()));
        }
        // A process may have been killed between the end of the import and its sync.
        fs.sync_folder(path)?;
        fs.rename(&path.join(OLD), &scratch.join(OLD))?;
    }
    if folder.has(SCRATCH)? {
        fs.sync_folder(path)?;
        fs.remove_folder(&scratch)?;
    }
    check_finished(folder)
}

/// The same into a temporary folder, so that the store stays as its own release can open it.
pub(crate) fn copy(folder: &Folder, chain: ChainId, confirmed: u64) -> Result<Option<TempDir>, StoreError> {
    if !folder.has(OLD)? {
        return check_finished(folder).map(|()| None);
    }
    if Import::is_done(folder, chain)? {
        return if folder.has(SCRATCH)? { Ok(None) } else { Err(StoreError::TwoStores(folder.path.clone())) };
    }
    let no_room = |cause| StoreError::NoCopy(std::env::temp_dir(), cause);
    let copy = TempDir::with_prefix("tessel-store-").map_err(|error| no_room(error.to_string()))?;
    let old = Engine::open(&folder.path.join(OLD), &copy.path().join("view"), confirmed)?;
    match import(&old, &Folder { fs: Arc::new(OsFs), path: copy.path().into() }, chain) {
        Err(StoreError::NoRoom { needed_mb, .. }) => Err(no_room(format!("it needs {needed_mb} MB"))),
        imported => imported.map(|()| Some(copy)),
    }
}

fn check_finished(folder: &Folder) -> Result<(), StoreError> {
    if folder.has(UNFINISHED)? {
        return Err(StoreError::damaged("its migration was not finished, and the old store has gone"));
    }
    Ok(())
}

fn import(old: &Engine, folder: &Folder, chain: ChainId) -> Result<(), StoreError> {
    let tips = old.tips(chain)?;
    let begin = || Import::begin(folder, chain, tips.applied.height);
    let mut new = begin()?;
    // The index is built only once the old store has gone, and is smaller than the old one's.
    let (bytes, free) = (old.live_bytes(), folder.fs.room(&folder.path)?);
    // The eras may have a disk of their own, and bodies are nearly all of a store.
    let free = free.min(folder.fs.room(&folder.path.join(crate::files::ERAS))?);
    let needed = bytes + bytes / 16 + (64 << 20);
    if free < needed {
        return Err(StoreError::NoRoom { needed_mb: needed.div_ceil(1_000_000), free_mb: free / 1_000_000 });
    }
    let mut progress = Progress::start(bytes);
    let copied = copy_blocks(old, &tips, &mut new, &mut progress).and_then(|held| {
        copy_snapshots(old, &tips, &held, &mut new)?;
        new.finish(Rest {
            snapshot_due: old.snapshot_due()?,
            skipped: old.skipped()?,
            evidence: old.evidence()?,
        })
    });
    // Beginning again gives the room back.
    copied.inspect(|()| progress.finish()).inspect_err(|_| _ = begin())
}

/// Copies the certificates, the final headers and the bodies, round by round. Returns the heights of the bodies.
fn copy_blocks(
    old: &Engine,
    tips: &Tips,
    new: &mut Import,
    progress: &mut Progress,
) -> Result<RangeSet<Height>, StoreError> {
    let (mut certificates, mut blocks) = (old.certificates().peekable(), old.blocks().peekable());
    let (mut headers, mut last, mut held) = (old.final_headers(), None::<Header>, RangeSet::new());
    loop {
        let header = headers.next().transpose()?;
        let round = header.as_ref().map_or(Round(u32::MAX), |header| header.round);
        if let Some(header) = &header {
            if last.as_ref().is_some_and(|last| last.checkpoint() != header.parent) {
                return Err(layout::missing("header", header.height - 1));
            }
            new.final_header(last.insert(header.clone()).clone())?;
            progress.add(RECORD_BYTES);
        }
        while let Some(it) = next_if(&mut certificates, |it| it.vote.span().target / 2 <= u64::from(round.0))?
        {
            new.certificate(it)?;
            progress.add(RECORD_BYTES);
        }
        while let Some(Stored { block, slot }) = next_if(&mut blocks, |it| it.block.round <= round)? {
            let header = old.header(&block.hash)?;
            let height = header.height;
            match old.body(&header) {
                Ok([body, nonces]) => {
                    progress.add(body.len() + nonces.len());
                    held.extend((block.round <= tips.applied.block.round).then_some(height..height + 1));
                    new.body(header, slot, body, nonces)?;
                }
                // Peers have it, and it is no reason to give up all the others. A failed read may work next time.
                Err(StoreError::Damaged(why)) if block.round <= tips.applied.block.round => {
                    tracing::warn!(
                        height = height.0,
                        why,
                        "the old store's body is damaged, and is left out"
                    );
                }
                Err(error) => return Err(error),
            }
        }
        if header.is_none() {
            let is_whole = last.map_or(Height(0), |last| last.height) == tips.anchored.height;
            return if is_whole { Ok(held) } else { Err(layout::missing("header", tips.anchored.height)) };
        }
    }
}

/// About what a header or a certificate took, with its keys.
const RECORD_BYTES: usize = 400;

/// The state at the applied tip must still load: from the newest snapshot, and the bodies after it.
fn copy_snapshots(
    old: &Engine,
    tips: &Tips,
    held: &RangeSet<Height>,
    new: &mut Import,
) -> Result<(), StoreError> {
    let heights = old.snapshot_heights()?;
    let newest = heights.last().copied().unwrap_or_default();
    if let Some(gap) = held.gaps(&(newest + 1..tips.applied.height + 1)).next() {
        return Err(layout::missing("body", gap.start));
    }
    for height in heights {
        match old.snapshot(height) {
            Err(StoreError::Damaged(why)) if height < newest => {
                tracing::warn!(
                    height = height.0,
                    why,
                    "the old store's older snapshot is damaged, and is left out"
                );
            }
            state => new.snapshot(height, &state?)?,
        }
    }
    Ok(())
}

fn next_if<T>(
    items: &mut Peekable<impl Iterator<Item = Result<T, StoreError>>>,
    is_due: impl Fn(&T) -> bool,
) -> Result<Option<T>, StoreError> {
    items.next_if(|item| item.as_ref().map_or(true, &is_due)).transpose()
}
