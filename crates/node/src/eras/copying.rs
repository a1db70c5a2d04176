//! Copying folders of bodies. A disk is often left because it is failing, so bad sectors are passed over.
//!
//! A disk that has dropped out fails every read, and quickly. That must not pass for bad sectors, so a folder or most of a
//! file that cannot be read fails the copy.

use std::fs;
use std::io;
use std::path::Path;
use std::time::Duration;

use tessel_store::fs::{Draft, File, Fs, OsFs, is_bad_read};

const PAUSE: Duration = Duration::from_secs(2);
const PAGE_BYTES: u64 = 4_096;

/// Copies a file or a folder, and says whether every read worked.
pub(super) type Copy = fn(&Path, &Path) -> io::Result<bool>;

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<bool> {
    copy_tree(from, to, |from, to| {
        // A draft syncs each megabyte, which is too slow for terabytes.
        for pause in [Duration::ZERO, PAUSE] {
            std::thread::sleep(pause);
            if unless_unreadable(fs::copy(from, to))?.is_some() {
                return fs::File::open(to)?.sync_all().map(|()| true);
            }
        }
        let source = OsFs.open(from)?;
        if !is_mostly_readable(&*source)? {
            return Err(io::Error::other(format!(
                "most of {} cannot be read: start again once its disk works. If that file is beyond saving, move it \
                 out of that folder, and the node fetches its blocks from whoever has them",
                from.display()
            )));
        }
        let mut draft = Draft::new(&OsFs, to)?;
        draft.push_file(&*source)?;
        draft.finish().map(|_| false)
    })
}

fn is_mostly_readable(file: &dyn File) -> io::Result<bool> {
    let size = file.size()?;
    let offsets = (0..size).step_by(PAGE_BYTES as usize);
    let readable =
        offsets.filter(|&offset| file.read(offset, PAGE_BYTES.min(size - offset) as usize).is_ok());
    Ok(2 * readable.count() as u64 > size.div_ceil(PAGE_BYTES))
}

/// A store never changes a file of bodies, so two can share one, and that takes no room.
pub(super) fn link_or_copy(from: &Path, to: &Path) -> io::Result<bool> {
    copy_tree(from, to, |from, to| fs::hard_link(from, to).map(|()| true).or_else(|_| copy(from, to)))
}

fn copy_tree(from: &Path, to: &Path, copy_file: Copy) -> io::Result<bool> {
    if !from.is_dir() {
        return copy_file(from, to);
    }
    let names = OsFs.list(from)?;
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
