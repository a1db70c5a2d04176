//! The operator's say over old bodies: which disk they are on, and which are given up.
//!
//! The store keeps them under `store/eras`. To put them on another disk, that folder is copied there and replaced by a link.
//! Until the link is in place the old folder is the true one, so a crash at any moment loses nothing.
//! A store writes to and removes only a folder of which it is the [`owner`].

mod copying;
mod mounts;
pub(crate) mod notes;
mod orders;
mod owner;
#[cfg(test)]
mod tests;

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessel_store::fs::{Draft, Fs, OsFs, if_found};
use tessel_store::{ErasDisk, FORMER_ERAS, StoreError};

use self::copying::{Copy, copy, link_or_copy};
pub(crate) use self::notes::ProofNote;
use self::owner::Owner;
use crate::{Config, files};

const ERAS: &str = "eras";
/// A link to where they are being copied, and what `eras` was until the copy was whole.
const NEXT: &str = "eras.next";
const PREVIOUS: &str = "eras.previous";
/// It is in a new folder that lacks some of the old one, until the move is done.
const INCOMPLETE: &str = "incomplete";
/// The chain may be waiting for this start.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Enough for a disk to spin up, or to be mounted on demand.
const LONGEST_WAIT_TO_MOVE: Duration = Duration::from_secs(30);

impl Config {
    /// Moves the eras to where the config says, and finishes or undoes any move that was cut short. With no setting they
    /// stay on their disk, since a config is easily written anew. A copy of a store gets a copy of the original's eras.
    pub(crate) fn place_eras(&self) -> Result<()> {
        let store = self.store_path();
        let eras = store.join(ERAS);
        files::create_folder(&store)?;
        let _lock = OsFs.lock(&store).map_err(|error| StoreError::of_lock(&store, error))?;
        switch(&store).and_then(|()| call_off(&store)).context("cannot finish moving the eras")?;
        if eras.is_symlink() && !eras.try_exists()? {
            return Err(StoreError::Unmounted(eras).into());
        }
        let (disk, linked) = (self.disk_of_eras()?, linked_folder(&eras)?);
        if let Some(theirs) = self.borrowed_eras()? {
            return move_to(&store, disk.as_deref().unwrap_or(files::folder_of(&theirs)), copy).with_context(|| {
                format!(
                    "this store is a copy, and cannot copy the eras in {}, which are the original's. Set `eras` to a \
                     disk with room for them. Or, only if the original is gone for good, make {} an empty file",
                    theirs.display(),
                    theirs.join(owner::FILE).display()
                )
            });
        }
        // An operator may have made the link by hand.
        let by_hand =
            linked.as_deref().map(|it| if owner::is_made_by_a_store(it) { files::folder_of(it) } else { it });
        let is_on = |disk: &Path| {
            let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
            linked.as_ref().is_some_and(|it| it.parent() == Some(disk) || disk.starts_with(it))
                || by_hand.is_some_and(|it| it.parent() == Some(disk) && device(it) == device(disk))
        };
        if let Some(disk) = disk.clone().filter(|disk| !is_on(disk)) {
            return move_to(&store, &disk, copy)
                .with_context(|| format!("cannot move the eras to {}", disk.display()));
        }
        if let Some(folder) = self.unowned_eras()? {
            let beside = by_hand.unwrap_or(&folder);
            return move_to(&store, disk.as_deref().filter(|it| it.starts_with(beside)).unwrap_or(beside), link_or_copy).with_context(|| {
                format!(
                    "another store may use the eras in {}, and this one cannot make its own folder of them. If no other \
                     does, make {} an empty file",
                    folder.display(),
                    folder.join(owner::FILE).display()
                )
            });
        }
        // A disk that is full must not keep the node from the start that would prune it.
        if let Some(Err(error)) = linked.map(|_| owner::claim(&eras)) {
            tracing::warn!("cannot mark the folder of eras as this store's: {error:#}");
        }
        Ok(())
    }

    /// Places the eras, unless a disk hangs. The node then runs without that, and a later start makes any move.
    pub(crate) fn prepare_eras(&self) -> Result<ErasDisk> {
        let eras = self.store_path().join(ERAS);
        let answers = |folder: &PathBuf, longest| {
            let answer = within(longest, folder.clone(), probe);
            answer.inspect_err(|error| tracing::warn!("{error}; the node starts without it")).is_ok()
        };
        if eras.is_symlink() && !answers(&eras, LONGEST_WAIT) {
            return Ok(ErasDisk::Unchecked);
        }
        match self.eras.iter().all(|disk| answers(disk, LONGEST_WAIT_TO_MOVE)) {
            true => self.place_eras()?,
            false => self.check_eras_are_own()?,
        }
        Ok(if eras.is_symlink() { ErasDisk::Other } else { ErasDisk::Same })
    }

    /// Sets the switch once the disk answers again, if the folder there is this store's. An answer that would have failed the
    /// start goes to `stop`.
    pub(crate) fn allow_eras_once_checked(
        &self,
        switch: &Arc<AtomicBool>,
        stop: impl FnOnce(String) + Send + 'static,
    ) -> io::Result<()> {
        if switch.load(Relaxed) {
            return Ok(());
        }
        let (eras, switch) = (self.store_path().join(ERAS), Arc::clone(switch));
        let check = move || match owner::of(&eras) {
            Ok(Owner::This) => switch.store(true, Relaxed),
            Ok(_) => tracing::warn!(
                "the folder of eras is not this store's: restart the node, which makes its own"
            ),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                stop(StoreError::Unmounted(eras).to_string())
            }
            Err(error) => stop(format!(
                "cannot read {} ({error}): repair or mount its disk, then start again",
                eras.display()
            )),
        };
        thread::Builder::new().name("eras".into()).spawn(check).map(drop)
    }

    fn disk_of_eras(&self) -> Result<Option<PathBuf>> {
        let Some(disk) = &self.eras else { return Ok(None) };
        ensure!(
            disk.is_dir(),
            "`eras` in the config is {}, which is no folder: mount or create it",
            disk.display()
        );
        let (disk, store) = (fs::canonicalize(disk)?, fs::canonicalize(self.store_path())?);
        ensure!(!disk.starts_with(&store), "`eras` in the config must be outside the store");
        if let Some(point) = mounts::missing_under(&disk) {
            bail!(
                "`eras` is {}, and the disk that belongs at {} is not mounted: mount it",
                disk.display(),
                point.display()
            );
        }
        if disk.metadata()?.dev() == store.metadata()?.dev() {
            tracing::warn!(
                "`eras` is {}, which is on the store's own disk: is the other mounted?",
                disk.display()
            );
        }
        Ok(Some(disk))
    }

    /// The folder that the store's link leads to, if that is another store's.
    pub fn borrowed_eras(&self) -> Result<Option<PathBuf>> {
        self.eras_of(Owner::Another)
    }

    /// The same if nothing shows it to be this store's.
    pub fn unclaimed_eras(&self) -> Result<Option<PathBuf>> {
        Ok(self.unowned_eras()?.or(self.eras_of(Owner::Nobody)?))
    }

    fn unowned_eras(&self) -> Result<Option<PathBuf>> {
        self.eras_of(Owner::Unknown)
    }

    fn eras_of(&self, owner: Owner) -> Result<Option<PathBuf>> {
        let eras = self.store_path().join(ERAS);
        let Some(folder) = linked_folder(&eras)? else { return Ok(None) };
        Ok((owner::of(&eras)? == owner).then_some(folder))
    }

    /// Between the two renames that end a move, a store would seem to have lost every era.
    pub(crate) fn check_eras_are_in_place(&self) -> Result<()> {
        let has = |name| self.store_path().join(name).symlink_metadata().is_ok();
        ensure!(
            has(ERAS) || !has(PREVIOUS),
            "a move of the eras was cut short: start the node, which finishes it"
        );
        Ok(())
    }

    pub fn check_eras_are_own(&self) -> Result<()> {
        if let Some(theirs) = self.borrowed_eras()? {
            bail!(
                "this store is a copy, and the eras in {} are the original's: start the node once, which copies them",
                theirs.display()
            );
        }
        if let Some(folder) = self.unowned_eras()? {
            bail!(
                "another store may use the eras in {}: start the node once, or if none does, make {} an empty file",
                folder.display(),
                folder.join(owner::FILE).display()
            );
        }
        self.check_eras_are_in_place()
    }
}

/// No cache answers the first call on a network's disk, or the second on a local one. A start reports any error later.
fn probe(folder: &Path) {
    _ = (OsFs.room(folder), OsFs.sync_folder(folder), fs::read(folder.join(owner::FILE)));
}

fn within(longest: Duration, folder: PathBuf, ask: fn(&Path)) -> Result<()> {
    let ((sender, answer), asked) = (mpsc::channel(), folder.clone());
    thread::Builder::new().name("eras".into()).spawn(move || {
        ask(&asked);
        sender.send(())
    })?;
    answer.recv_timeout(longest).map_err(|_| StoreError::Hung(folder).into())
}

/// `None` unless this is a link that leads somewhere.
fn linked_folder(link: &Path) -> io::Result<Option<PathBuf>> {
    if link.is_symlink() { if_found(fs::canonicalize(link)) } else { Ok(None) }
}

/// Each store gets a folder of its own there. So a disk that is not mounted shows as a broken link and not as lost eras,
/// and a new store never touches those of an old one.
fn move_to(store: &Path, disk: &Path, copy: Copy) -> Result<()> {
    let (eras, next) = (store.join(ERAS), store.join(NEXT));
    let target = disk.join(format!("{}{:016x}", owner::PREFIX, rand::random::<u64>()));
    let fill = || {
        files::create_folder(&eras)?;
        let linked = symlink(&target, &next).and_then(|()| files::sync_name(&next));
        linked.with_context(|| {
            format!("cannot make a link in {}, whose disk needs a few free kB", store.display())
        })?;
        files::create_folder(&target)?;
        owner::claim(&next)?;
        // A link that was made by hand may lead to a whole disk, which has the target too, and other stores' folders.
        let (source, mut names) = (fs::canonicalize(&eras)?, OsFs.list(&eras)?);
        names.retain(|name| ![owner::FILE, "lost+found"].contains(&name.as_str()));
        names.retain(|name| !name.starts_with(owner::PREFIX) && !target.starts_with(source.join(name)));
        for (done, name) in names.iter().enumerate() {
            tracing::info!(done, of = names.len(), "moving the eras to {}", target.display());
            let from = source.join(name);
            if !copy(&from, &target.join(name)).with_context(|| format!("cannot copy {}", from.display()))? {
                tracing::warn!("some of {} cannot be read, and will be fetched again", from.display());
                OsFs.create(&target.join(INCOMPLETE))?;
            }
        }
        anyhow::Ok(OsFs.sync_folder(&target)?)
    };
    fill().inspect_err(|_| _ = call_off(store))?;
    fs::rename(&eras, store.join(PREVIOUS))?;
    files::sync_name(&eras)?;
    Ok(switch(store)?)
}

/// Once the old folder has been set aside the copy is whole, so that takes its place.
fn switch(store: &Path) -> io::Result<()> {
    let previous = store.join(PREVIOUS);
    if if_found(previous.symlink_metadata())?.is_none() {
        return Ok(());
    }
    if_found(fs::rename(store.join(NEXT), store.join(ERAS)))?;
    OsFs.sync_folder(store)?;
    // The old ones go only while the new ones can be seen.
    OsFs.sync_folder(&store.join(ERAS))?;
    let mark = store.join(ERAS).join(INCOMPLETE);
    if !mark.try_exists()? {
        return discard(&previous);
    }
    // The old disk may yet give the rest, and that may be the last copy. The store searches it.
    let kept =
        fs::read_link(&previous).unwrap_or(store.with_extension(format!("eras-{:x}", rand::random::<u32>())));
    if previous.is_symlink() {
        let note = store.join(ERAS).join(format!("{FORMER_ERAS}{:x}", rand::random::<u32>()));
        Draft::replace(&OsFs, &note, kept.as_os_str().as_encoded_bytes().to_vec().into())?;
        fs::remove_file(&previous)?;
    } else {
        fs::rename(&previous, &kept)?;
    }
    tracing::warn!(
        "{}: delete that once `tessel history list` finds nothing damaged, missing or cut short",
        unused(&kept, store)
    );
    OsFs.sync_folder(store).and_then(|()| OsFs.remove(&mark))
}

/// The store's new folder may lie within the old one, which the operator must then not delete whole.
fn unused(old: &Path, store: &Path) -> String {
    let [within, new] = [store.join(old), store.join(ERAS)].map(|it| fs::canonicalize(it).ok());
    match within.zip(new).filter(|(old, new)| new.starts_with(old)) {
        Some((_, new)) => format!(
            "the eras are now in {}, so only the rest of {} is no longer used",
            new.display(),
            old.display()
        ),
        None => format!("{} is no longer used", old.display()),
    }
}

/// Removes a copy that was never finished. A backup would take it along, or fail on its link.
fn call_off(store: &Path) -> io::Result<()> {
    let next = store.join(NEXT);
    if_found(next.symlink_metadata())?.map_or(Ok(()), |_| discard(&next))
}

/// Removes a folder in the store, or a link and any folder that this store has made for it.
fn discard(name: &Path) -> io::Result<()> {
    let remove_own = || match linked_folder(name)? {
        Some(folder) if owner::is_made_by_a_store(&folder) && owner::of(name)? == Owner::This => {
            OsFs.remove_folder(&folder)
        }
        Some(_) => Err(io::Error::other("this store did not make it")),
        None => Ok(()),
    };
    // A disk is often left because it is failing, and that must not stop the node.
    if let Err(why) = remove_own() {
        tracing::warn!(
            "{}, and was not removed: {why}",
            unused(&fs::read_link(name)?, files::folder_of(name))
        );
    }
    OsFs.remove_folder(name)?;
    files::sync_name(name)
}
