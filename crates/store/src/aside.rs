//! Files that the store no longer uses, and that may hold the last copy of a body. The [search](crate::search) reads them,
//! and nothing removes or replaces one.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use crate::files::{DAMAGED, ERAS, Folder, LOG};
use crate::fs::{Draft, are_equal, if_found};

/// How the name of a file among the eras begins, which has the path of a folder that they were not wholly copied from.
pub const FORMER_ERAS: &str = "former-";

/// The segments that could not be read or replayed to their end.
pub(crate) struct Aside {
    pub folder: Folder,
    log: Folder,
}

impl Aside {
    pub fn of(store: &Folder) -> Self {
        Self { folder: store.inner(DAMAGED), log: store.inner(LOG) }
    }

    /// Takes a segment out of the log.
    pub fn take(&self, segment: u64) -> io::Result<()> {
        let (fs, path) = (&self.log.fs, self.log.numbered(segment));
        self.free_name(segment)?.map_or(Ok(()), |name| fs.rename(&path, &name))?;
        fs.sync_folder(&self.folder.path)?;
        fs.remove(&path)?;
        fs.sync_folder(&self.log.path)
    }

    /// Keeps a segment that stays in the log. False if no link can be made.
    pub fn link(&self, segment: u64) -> io::Result<bool> {
        let (fs, path) = (&self.log.fs, self.log.numbered(segment));
        let is_kept = self.free_name(segment)?.is_none_or(|name| fs.link(&path, &name).is_ok());
        fs.sync_folder(&self.folder.path).map(|()| is_kept)
    }

    /// The same, by a copy if need be.
    pub fn copy(&self, segment: u64) -> io::Result<()> {
        if !self.link(segment)?
            && let Some(name) = self.free_name(segment)?
        {
            let mut draft = Draft::new(&*self.log.fs, &name)?;
            draft.push_file(&*self.log.fs.open(&self.log.numbered(segment))?)?;
            draft.finish()?;
        }
        Ok(())
    }

    /// Takes out of the log a folded segment that a crash has left there. A copy here may have zeros for its bad sectors.
    pub fn clear(&self, segment: u64) -> io::Result<()> {
        match self.folder.numbers()?.contains(&segment) {
            true => self.take(segment),
            false => self.log.fs.remove(&self.log.numbered(segment)),
        }
    }

    /// `None` if the segment is here already. A log that has gone back uses its numbers again, for other segments.
    fn free_name(&self, segment: u64) -> io::Result<Option<PathBuf>> {
        let (fs, first) = (&self.log.fs, self.folder.numbered(segment));
        fs.create_folder(&self.folder.path)?;
        let (file, mut name, mut taken) = (fs.open(&self.log.numbered(segment))?, first.clone(), 0);
        while let Some(other) = if_found(fs.open(&name))? {
            if are_equal(&*file, &*other).is_ok_and(|it| it) {
                return Ok(None);
            }
            taken += 1;
            name = first.with_extension(taken.to_string());
        }
        Ok(Some(name))
    }
}

/// The folders of eras that a move has left beside the store.
pub(crate) fn former_eras_beside(store: &Folder) -> io::Result<Vec<PathBuf>> {
    let (Some(data), Some(name)) = (store.path.parent(), store.path.file_name()) else {
        return Ok(Vec::new());
    };
    let (names, prefix) = (store.fs.list(data)?, format!("{}.{ERAS}-", name.display()));
    Ok(names.iter().filter(|name| name.starts_with(&prefix)).map(|name| data.join(name)).collect())
}

/// Those that it has left on other disks.
pub(crate) fn former_eras_elsewhere(store: &Folder) -> io::Result<Vec<PathBuf>> {
    let eras = store.path.join(ERAS);
    let read = |name| {
        let note = store.fs.open(&eras.join(name))?;
        Ok(store.path.join(OsStr::from_bytes(&note.read(0, note.size()? as usize)?)))
    };
    store.fs.list(&eras)?.into_iter().filter(|name| name.starts_with(FORMER_ERAS)).map(read).collect()
}
