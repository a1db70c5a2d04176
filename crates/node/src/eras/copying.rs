//! Copying folders of bodies. A disk is often left because it is failing, so what cannot be read is passed over.

use std::fs;
use std::io;
use std::path::Path;

use tessel_store::fs::{Draft, Fs, OsFs, is_bad_read};

/// Copies a file or a folder, and says whether every read worked.
pub(super) type Copy = fn(&Path, &Path) -> io::Result<bool>;

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<bool> {
    copy_tree(from, to, |from, to| {
        // A draft syncs each megabyte, which is too slow for terabytes.
        if unless_unreadable(fs::copy(from, to))?.is_some() {
            return fs::File::open(to)?.sync_all().map(|()| true);
        }
        let Some(source) = unless_unreadable(OsFs.open(from))? else { return Ok(false) };
        let mut draft = Draft::new(&OsFs, to)?;
        draft.push_file(&*source)?;
        draft.finish().map(|_| false)
    })
}

/// A store never changes a file of bodies, so two can share one, and that takes no room.
pub(super) fn link_or_copy(from: &Path, to: &Path) -> io::Result<bool> {
    copy_tree(from, to, |from, to| fs::hard_link(from, to).map(|()| true).or_else(|_| copy(from, to)))
}

fn copy_tree(from: &Path, to: &Path, copy_file: Copy) -> io::Result<bool> {
    if !from.is_dir() {
        return copy_file(from, to);
    }
    let Some(names) = unless_unreadable(OsFs.list(from))? else { return Ok(false) };
    fs::create_dir(to)?;
    let copy =
        |is_whole, name| io::Result::Ok(copy_tree(&from.join(name), &to.join(name), copy_file)? && is_whole);
    let is_whole = names.iter().try_fold(true, copy)?;
    OsFs.sync_folder(to).map(|()| is_whole)
}

fn unless_unreadable<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_bad_read(&error) => Ok(None),
        result => result.map(Some),
    }
}
