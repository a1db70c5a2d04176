//! Syncing a store that has been copied into place.
//!
//! `cp` and `scp` sync nothing, and the node is about to confirm blocks that rest on those files. A store's own files are
//! synced as they are written, so any other start spares itself this.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use tessel_store::ErasDisk;

use crate::eras::notes::BAR;
use crate::{Config, files};

/// It has the [`stamp`] that the store had when it was last synced.
const NOTE: &str = "synced";
/// The kernel has long written whatever was changed before that.
const RECENT_SECONDS: u64 = 3_600;
/// For a disk of eras, which may be slow or may hang.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

impl Config {
    pub(super) fn sync_if_copied(&self, disk: ErasDisk) -> Result<()> {
        let store = self.store_path();
        if (is_noted(&store) && !has_a_copied_segment(&store)) || entries(&store).next().is_none() {
            return Ok(());
        }
        let mut paths = Vec::from_iter(entries(&self.data).filter(|path| path.is_file()));
        paths.extend([files::folder_of(&self.data), &self.data, &store].map(Path::to_owned));
        let (links, own): (Vec<_>, Vec<_>) = entries(&store).partition(|path| path.is_symlink());
        own.into_iter().for_each(|path| gather(path, &mut paths));
        sync(&paths)?;
        let (sender, synced) = mpsc::channel();
        thread::Builder::new().name("eras".into()).spawn(move || {
            let mut paths = Vec::new();
            links.into_iter().for_each(|path| gather(path, &mut paths));
            sender.send(sync(&paths))
        })?;
        let longest = if disk == ErasDisk::Unchecked { Duration::ZERO } else { LONGEST_WAIT };
        synced.recv_timeout(longest).unwrap_or_else(|_| {
            tracing::warn!("the disk of eras is still being synced, and the node starts meanwhile");
            Ok(())
        })
    }

    /// If this fails, as on a full disk, the next start only syncs again.
    pub(super) fn note_synced(&self) {
        let store = self.store_path();
        if let Some(stamp) = stamp(&store).filter(|_| !is_noted(&store)) {
            files::overwrite(&store.join(NOTE), stamp.as_bytes()).ok();
        }
    }
}

/// Whoever needs a file that cannot be opened says so.
fn sync(paths: &[PathBuf]) -> Result<()> {
    paths.iter().try_for_each(|path| match File::open(path).map(|file| file.sync_all()) {
        Ok(Err(error))
            if ![ErrorKind::InvalidInput, ErrorKind::ReadOnlyFilesystem].contains(&error.kind()) =>
        {
            Err(error)
                .with_context(|| format!("cannot sync {}: check its disk, and copy it again", path.display()))
        }
        _ => Ok(()),
    })
}

/// No copy of that file has the same, even one that is made over the store. The file never changes, and `cp -p` cannot set this time.
fn stamp(store: &Path) -> Option<String> {
    let file = store.join(BAR).metadata().ok()?;
    Some(format!("{} {}.{:09}\n", file.ino(), file.ctime(), file.ctime_nsec()))
}

fn is_noted(store: &Path) -> bool {
    stamp(store).is_some_and(|stamp| fs::read(store.join(NOTE)).is_ok_and(|note| note == stamp.as_bytes()))
}

/// `rsync -a` over the store passes over the stamp's file, which is equal. The segments that it brings keep their old times,
/// whereas the node's own writes set both of these at once.
fn has_a_copied_segment(store: &Path) -> bool {
    let mut segments = entries(&store.join("log")).filter_map(|path| path.metadata().ok());
    segments.any(|it| (it.ctime(), it.ctime_nsec()) != (it.mtime(), it.mtime_nsec()))
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().map_while(Result::ok).map(|entry| entry.path())
}

/// Adds what has changed lately, at this path and below it. It follows no link further down.
fn gather(path: PathBuf, paths: &mut Vec<PathBuf>) {
    let Some(found) = path.metadata().ok().filter(|it| it.is_file() || it.is_dir()) else { return };
    if found.is_dir() {
        entries(&path).filter(|it| !it.is_symlink()).for_each(|it| gather(it, paths));
    }
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    if RECENT_SECONDS.saturating_add_signed(found.ctime()) >= now {
        paths.push(path);
    }
}
