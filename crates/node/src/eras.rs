//! The operator's say over old bodies: which disk they are on, and which are given up.
//!
//! The store keeps them under `store/eras`. To put them on another disk, that folder is copied there and replaced by a link.
//! Until the link is in place the old folder is the true one, so a crash at any moment loses nothing.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessel_protocol::Height;
use tessel_store::fs::{Fs, OsFs, if_found};

use crate::{Config, files};

const ERAS: &str = "eras";
/// A link to where they are being copied, and what `eras` was until the copy was whole.
const NEXT: &str = "eras.next";
const PREVIOUS: &str = "eras.previous";
/// How the name of a store's own folder on the other disk begins.
const OWN: &str = "tessel-eras-";
const FORGET_FILE: &str = "forget-below";

impl Config {
    /// Moves the eras to where the config says, and finishes any move that was cut short. With no setting they stay
    /// where they are, since a config is easily written anew.
    pub(crate) fn place_eras(&self) -> Result<()> {
        let store = self.store_path();
        if self.eras.is_none() && !store.join(PREVIOUS).is_symlink() && !store.join(PREVIOUS).exists() {
            return Ok(());
        }
        files::create_folder(&store)?;
        // If a node has the store, opening it says so.
        let Ok(_lock) = OsFs.lock(&store) else { return Ok(()) };
        switch(&store).context("cannot finish moving the eras")?;
        let Some(disk) = &self.eras else { return Ok(()) };
        ensure!(
            disk.is_dir(),
            "`eras` in the config is {}, which is no folder: mount or create it",
            disk.display()
        );
        let disk = fs::canonicalize(disk)?;
        ensure!(
            !disk.starts_with(fs::canonicalize(&store)?),
            "`eras` in the config must be outside the store"
        );
        move_to(&store, &disk).with_context(|| format!("cannot move the eras to {}", disk.display()))
    }

    /// The eras that end below this height are given up.
    pub fn forgotten_below(&self) -> Result<Height> {
        let path = self.data.join(FORGET_FILE);
        if !path.try_exists()? {
            return Ok(Height(0));
        }
        let height = files::read_text(&path)?.trim().parse();
        height
            .map(Height)
            .with_context(|| format!("{} holds no height: delete it to keep every era", path.display()))
    }

    /// It takes effect at the next start.
    pub fn forget_below(&self, height: Height) -> Result<()> {
        files::overwrite(&self.data.join(FORGET_FILE), format!("{height}\n").as_bytes())
    }
}

/// Each store gets a folder of its own there. So a disk that is not mounted shows as a broken link and not as lost eras,
/// and a new store never touches those of an old one.
fn move_to(store: &Path, disk: &Path) -> Result<()> {
    let (eras, next) = (store.join(ERAS), store.join(NEXT));
    let is_there = |link: &Path| fs::read_link(link).is_ok_and(|to| to.parent() == Some(disk));
    // An operator may have made the link by hand.
    if is_there(&eras) || fs::canonicalize(&eras).is_ok_and(|folder| disk.starts_with(folder)) {
        return Ok(());
    }
    ensure!(
        eras.is_dir() || !eras.is_symlink(),
        "{} leads nowhere: mount the disk that they are on",
        eras.display()
    );
    files::create_folder(&eras)?;
    if !is_there(&next) {
        OsFs.remove(&next)?;
        symlink(disk.join(format!("{OWN}{:016x}", rand::random::<u64>())), &next)?;
        files::sync_name(&next)?;
    }
    let target = fs::read_link(&next)?;
    // The node may have run since an earlier try, and changed any file.
    OsFs.remove_folder(&target)?;
    files::create_folder(&target)?;
    let names = OsFs.list(&eras)?;
    for (done, name) in names.iter().enumerate() {
        tracing::info!(done, of = names.len(), "moving the eras to {}", target.display());
        copy(&eras.join(name), &target.join(name))?;
    }
    OsFs.sync_folder(&target)?;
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
    if let Ok(folder) = fs::read_link(&previous).map(|to| store.join(to)) {
        if folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with(OWN)) {
            OsFs.remove_folder(&folder)?;
        } else {
            tracing::warn!("the eras have been copied from {}, which can now be emptied", folder.display());
        }
    }
    OsFs.remove_folder(&previous)?;
    OsFs.sync_folder(store)
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_dir() {
        fs::create_dir(to)?;
        OsFs.list(from)?.iter().try_for_each(|name| copy(&from.join(name), &to.join(name)))?;
    } else {
        fs::copy(from, to)?;
    }
    File::open(to)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use tempfile::TempDir;

    use super::*;

    const BODY: &str = "eras/000000000001/000000000007";

    /// A home whose store has one file of bodies, and two other disks.
    fn home() -> (TempDir, Config, [PathBuf; 2]) {
        let folder = tempfile::tempdir().unwrap();
        let root = fs::canonicalize(folder.path()).unwrap();
        let config = Config::follower(&root, vec!["http://127.0.0.1:1".into()], ([127, 0, 0, 1], 0).into());
        let config = config.write(&root.join("home")).unwrap();
        files::create(&config.store_path().join(BODY), b"bodies", files::PUBLIC).unwrap();
        let disks = ["first", "second"].map(|name| root.join(name));
        disks.iter().for_each(|disk| fs::create_dir(disk).unwrap());
        (folder, config, disks)
    }

    fn place(config: &Config, disk: Option<&PathBuf>) -> Result<PathBuf> {
        Config { eras: disk.cloned(), ..config.clone() }.place_eras()?;
        assert_eq!(fs::read(config.store_path().join(BODY))?, b"bodies");
        Ok(fs::canonicalize(config.store_path().join(BODY))?)
    }

    #[test]
    fn eras_follow_the_setting_from_disk_to_disk_and_stay_when_it_is_removed() {
        let (_folder, config, [first, second]) = home();
        let moved = place(&config, Some(&first)).unwrap();
        assert!(moved.starts_with(&first));
        assert_eq!([Some(&first), None].map(|disk| place(&config, disk).unwrap()), [moved.clone(), moved]);
        assert!(place(&config, Some(&second)).unwrap().starts_with(&second));
        assert_eq!(
            [OsFs.list(&first).unwrap(), OsFs.list(&config.store_path()).unwrap()],
            [vec![], vec![ERAS]]
        );
    }

    #[test]
    fn a_move_that_was_cut_short_at_any_step_loses_nothing_with_the_setting_or_without() {
        for (steps, is_set) in (1..=4).flat_map(|steps| [(steps, true), (steps, false)]) {
            let (_folder, config, [disk, _]) = home();
            let (store, target) = (config.store_path(), disk.join("tessel-eras-1"));
            let all: [&dyn Fn() -> io::Result<()>; 4] = [
                &|| symlink(&target, store.join(NEXT)),
                &|| copy(&store.join(ERAS), &target),
                &|| fs::rename(store.join(ERAS), store.join(PREVIOUS)),
                &|| fs::rename(store.join(NEXT), store.join(ERAS)),
            ];
            all[..steps].iter().for_each(|step| step().unwrap());
            let found = place(&config, is_set.then_some(&disk)).unwrap();
            assert_eq!(found.starts_with(&target), is_set || steps > 2, "after {steps} steps");
            assert!(!store.join(PREVIOUS).exists());
        }
    }

    #[test]
    fn a_folder_that_the_operator_has_linked_is_never_removed() {
        let (_folder, config, [first, second]) = home();
        let eras = config.store_path().join(ERAS);
        fs::rename(&eras, &first).and_then(|()| symlink(&first, &eras)).unwrap();
        let before = place(&config, Some(&first)).unwrap();
        assert!(place(&config, Some(&second)).unwrap().starts_with(&second) && before.exists());
    }

    #[test]
    fn a_disk_that_is_not_mounted_is_not_taken_for_an_empty_one() {
        let (folder, config, [first, second]) = home();
        let error = |disk: &PathBuf| format!("{:#}", place(&config, Some(disk)).unwrap_err());
        assert!(error(&folder.path().join("typo")).contains("mount or create it"));
        place(&config, Some(&first)).unwrap();
        fs::rename(&first, folder.path().join("unmounted")).unwrap();
        assert!(error(&second).contains("mount the disk"));
        assert!(OsFs.list(&second).unwrap().is_empty());
    }
}
