//! Mirrors as files on a tmpfs, in a folder that only this user can enter.
//!
//! A file's name holds the boot's id, so a mirror that someone has saved and put back after a reboot is never read.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tessel_protocol::{ChainId, Hash, ValidatorId};

use crate::identity::{TMPFS, file_system};
use crate::seal::Secret;
use crate::{Memory, Reflection, Seals};

/// The unit's `RuntimeDirectory`. No other user can fill it.
const SERVICE_FOLDER: &str = "/run/tessel";
pub(crate) const SHARED_FOLDER: &str = "/dev/shm";
const PREFIX: &str = "tessel-mirrors-";
const SUFFIX: &str = ".mirror";
/// A mirror is written whole, and within one page. It ends with the secret of its run's seal.
const MIRROR_BYTES: usize = 512;
/// Tests and devnets leave mirrors and seals behind. Past this many in a folder, the older half goes.
const MOST_FILES: usize = 4_096;

pub struct SharedMemory {
    /// All are read, since an earlier life may have had another first choice.
    folders: Vec<PathBuf>,
    /// How the names of this key's mirrors begin.
    key: String,
    path: PathBuf,
    file: File,
    seals: Seals,
    has_written: bool,
}

impl SharedMemory {
    /// The mirrors of the key whose record is the file `record`: in `chosen`, or else in the usual folders.
    pub fn open(
        chosen: Option<&Path>,
        owner: (ChainId, ValidatorId),
        record: &Path,
        seals: Seals,
    ) -> io::Result<Self> {
        let folders = match chosen {
            Some(folder) => vec![make_folder(folder)?],
            None => usual_folders(SERVICE_FOLDER.as_ref(), SHARED_FOLDER.as_ref())?,
        };
        let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
        let key = Hash::of("tessel/mirror-key", &(boot, owner)).to_string();
        let place = Hash::of("tessel/mirror-place", &fs::canonicalize(record)?.as_os_str().as_bytes());
        let path = folders[0].join(format!("{key}-{place}{SUFFIX}"));
        prune(&folders[0], SUFFIX)?;
        Ok(Self { file: open_mirror(&path)?, folders, key, path, seals, has_written: false })
    }
}

impl Memory for SharedMemory {
    fn read(&mut self) -> io::Result<Vec<Reflection>> {
        let mut found = Vec::new();
        for folder in &self.folders {
            for path in entries(folder, |name| name.starts_with(&self.key))? {
                let bytes = fs::read(&path).unwrap_or_default();
                let seal = self.seals.of(&bytes);
                found.push(Reflection { bytes, is_here: path == self.path, seal });
            }
        }
        Ok(found)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        // A logout, for one, has a user's shared memory removed. If it cannot be made again, nothing stale is left there.
        if self.file.metadata()?.nlink() == 0
            && let Some(Ok(file)) =
                self.path.parent().map(|it| make_folder(it).and_then(|_| open_mirror(&self.path)))
        {
            self.file = file;
            _ = self.seals.leave();
        }
        let mut page = bytes.to_vec();
        page.resize(MIRROR_BYTES - size_of::<Secret>(), 0);
        page.extend(self.seals.secret);
        if std::mem::replace(&mut self.has_written, true) {
            return self.file.write_all_at(&page, 0);
        }
        // In this order, so that a kill leaves the mirror with a seal.
        _ = self.seals.leave();
        self.file.write_all_at(&page, 0).map(|()| self.seals.break_others())
    }
}

/// Takes its space at once, so that no later write can fail for want of it.
fn open_mirror(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    if file.metadata()?.len() == 0 {
        file.write_all_at(&[0; MIRROR_BYTES], 0)?;
    }
    Ok(file)
}

/// Anyone can take a fixed name in `shared`. So the folder has a random one, and is known by its owner.
fn usual_folders(service: &Path, shared: &Path) -> io::Result<Vec<PathBuf>> {
    let mut folders = entries(shared, |name| name.starts_with(PREFIX)).unwrap_or_default();
    folders.sort();
    folders.insert(0, service.into());
    folders.retain(|folder| is_private_memory(folder));
    if folders.is_empty() {
        folders.push(make_folder(&shared.join(format!("{PREFIX}{:016x}", random())))?);
    }
    Ok(folders)
}

pub(crate) fn random() -> u64 {
    tessel_protocol::new_secret()
}

fn make_folder(folder: &Path) -> io::Result<PathBuf> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if !is_private_memory(folder) {
        let folder = folder.display();
        return Err(io::Error::other(format!(
            "{folder} must be on a tmpfs, this user's own, and of mode 700"
        )));
    }
    Ok(folder.into())
}

fn is_private_memory(folder: &Path) -> bool {
    let me = rustix::process::geteuid().as_raw();
    fs::symlink_metadata(folder).is_ok_and(|it| it.is_dir() && it.uid() == me && it.mode() & 0o077 == 0)
        && File::open(folder).and_then(|it| file_system(&it)).is_ok_and(|it| it == TMPFS)
}

pub(crate) fn entries(folder: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let wanted = fs::read_dir(folder)?.flatten().filter(|it| it.file_name().to_str().is_some_and(&is_wanted));
    Ok(wanted.map(|entry| entry.path()).collect())
}

pub(crate) fn prune(folder: &Path, suffix: &str) -> io::Result<()> {
    entries(folder, |name| name.ends_with(suffix)).map(|files| remove_oldest(files, MOST_FILES))
}

/// By the time of the last write, so a key's stale mirror never outlasts its latest.
fn remove_oldest(mut files: Vec<PathBuf>, most: usize) {
    if files.len() >= most {
        files.sort_by_cached_key(|path| fs::metadata(path).and_then(|it| it.modified()).ok());
        files[..files.len() - most / 2].iter().for_each(|path| _ = fs::remove_file(path));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn a_folder_that_others_could_write_to_is_passed_over() {
        let shared = tempfile::tempdir_in(SHARED_FOLDER).unwrap();
        let named = |name: &str| shared.path().join(format!("{PREFIX}{name}"));
        fs::set_permissions(make_folder(&named("open")).unwrap(), PermissionsExt::from_mode(0o777)).unwrap();
        symlink(make_folder(&shared.path().join("real")).unwrap(), named("link")).unwrap();
        // Only root can give a folder away.
        if std::os::unix::fs::chown(make_folder(&named("theirs")).unwrap(), Some(65_533), None).is_err() {
            fs::remove_dir(named("theirs")).unwrap();
        }
        let found = usual_folders(&named("open"), shared.path()).unwrap();
        assert!(found.len() == 1 && !["open", "link", "theirs"].map(named).contains(&found[0]), "{found:?}");
        assert_eq!(usual_folders(&named("open"), shared.path()).unwrap(), found);
        assert!(!is_private_memory("/proc/self/fd".as_ref()), "it is private, and no tmpfs");
    }

    #[test]
    fn the_oldest_mirrors_go_once_there_are_too_many() {
        let folder = tempfile::tempdir().unwrap();
        let path = |age: u64| folder.path().join(format!("{age}{SUFFIX}"));
        let prune = || remove_oldest(entries(folder.path(), |_| true).unwrap(), 4);
        for age in 0..4 {
            prune();
            open_mirror(&path(age)).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(9 - age)).unwrap();
        }
        prune();
        assert_eq!([0, 1, 2, 3].map(|age| path(age).exists()), [true, true, false, false]);
    }
}
