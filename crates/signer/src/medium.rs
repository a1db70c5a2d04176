//! Where a signing record lives.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use crate::record::RECORD_BYTES;
use crate::{FileId, SignerError};

/// One small file. Until `sync` returns, any part of any write may be lost to a power cut.
pub trait Medium: Send {
    /// All that the file holds, which is nothing if it is new.
    fn read(&mut self) -> io::Result<Vec<u8>>;
    /// Writes at an offset, making the file longer if need be.
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
    /// Which file this is, as far as that can be told.
    fn id(&self) -> io::Result<FileId> {
        Ok(FileId::default())
    }
    /// When it last changed, in seconds and nanoseconds. No program can set that back.
    fn changed(&self) -> io::Result<(i64, i64)> {
        Ok((0, 0))
    }
    /// Whether the file is known to have had its last write before it was `age` old.
    fn was_written_by(&self, _age: Duration) -> io::Result<bool> {
        Ok(false)
    }
}

/// A file that only its owner can read, locked for as long as this value lives.
pub struct FileMedium(File);

impl FileMedium {
    /// Opens the file, or creates an empty one, which is no record.
    pub fn open(path: &Path) -> Result<Self, SignerError> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        fs::create_dir_all(folder)?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(SignerError::Locked(path)),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        // The file's inode, its name and its folder's must outlast a power cut as well as its content does.
        file.sync_all()?;
        for folder in folder.ancestors().take(2) {
            File::open(folder)?.sync_all()?;
        }
        Ok(Self(file))
    }

    /// A file that the caller has opened and locked.
    pub fn of_locked(file: File) -> Self {
        Self(file)
    }
}

/// Closing would not free it while a child that another thread has just forked has yet to run its program.
impl Drop for FileMedium {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl Medium for FileMedium {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.0.seek(SeekFrom::Start(0))?;
        (&self.0).take(RECORD_BYTES as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()
    }

    fn id(&self) -> io::Result<FileId> {
        FileId::of(&self.0)
    }

    fn changed(&self) -> io::Result<(i64, i64)> {
        self.0.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
    }

    fn was_written_by(&self, age: Duration) -> io::Result<bool> {
        let born_ns = self.id()?.born_ns;
        Ok(born_ns != 0 && self.0.metadata()?.modified()? < UNIX_EPOCH + Duration::from_nanos(born_ns) + age)
    }
}

#[cfg(test)]
mod tests {
    use super::{File, FileMedium, Medium};

    /// Only a power cut shows a sync that was left out. But the kernel refuses one of this file.
    #[test]
    fn a_sync_reaches_the_kernel() {
        assert!(FileMedium(File::open("/dev/null").unwrap()).sync().is_err());
    }
}
