//! The operating system's files.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::{File, Fs, if_found};

pub struct OsFs;

struct FolderLock(fs::File);

impl Drop for FolderLock {
    fn drop(&mut self) {
        // Closing is not enough: a child process that another thread is starting shares the file for a moment.
        self.0.unlock().ok();
    }
}

impl Fs for OsFs {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(fs::File::open(path)?))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenOptions::new().read(true).write(true).open(path)?))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.remove(path)?;
        Ok(Arc::new(fs::File::create_new(path)?))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        if_found(fs::remove_file(path)).map(drop)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        let entries = if_found(fs::read_dir(folder))?.into_iter().flatten();
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn create_folder(&self, folder: &Path) -> io::Result<()> {
        let folder = std::path::absolute(folder)?;
        let Some(parent) = folder.parent() else { return Ok(()) };
        if !parent.try_exists()? {
            self.create_folder(parent)?;
        }
        match fs::create_dir(&folder) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            // One that is there may be of a process that was killed before its sync.
            _ => self.sync_folder(parent),
        }
    }

    fn remove_folder(&self, folder: &Path) -> io::Result<()> {
        if_found(fs::remove_dir_all(folder)).map(drop)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        fs::File::open(folder)?.sync_all()
    }

    fn room(&self, folder: &Path) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(folder)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn lock(&self, folder: &Path) -> io::Result<Box<dyn Send + Sync>> {
        let folder = fs::File::open(folder)?;
        folder.try_lock()?;
        Ok(Box::new(FolderLock(folder)))
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        self.write_all_at(&pieces.iter().map(|piece| &piece[..]).collect::<Vec<_>>().concat(), offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
