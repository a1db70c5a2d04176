//! Lets one command at a time choose a wallet's next nonce, or work on one `--id`.
//!
//! Commands that read the same nonce would compete for it, and only one of them would be paid.

use std::fs::{File, OpenOptions, TryLockError};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Locks among the processes of this machine. They end when this is dropped, or the process is killed.
#[derive(Default)]
pub struct Locks(Vec<File>);

impl Locks {
    /// Waits for each file in turn, and makes those that are missing. It takes all or none.
    pub async fn take(&mut self, paths: impl IntoIterator<Item = PathBuf>, deadline: Instant) -> Result<()> {
        self.wait(paths, deadline, File::try_lock).await
    }

    /// The same, for locks that others may share too.
    pub async fn share(&mut self, paths: impl IntoIterator<Item = PathBuf>, deadline: Instant) -> Result<()> {
        self.wait(paths, deadline, File::try_lock_shared).await
    }

    async fn wait(
        &mut self,
        paths: impl IntoIterator<Item = PathBuf>,
        deadline: Instant,
        try_lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Result<()> {
        let mut taken = Vec::new();
        for path in paths {
            // NFS locks a file exclusively only if it is open for writing, which a key file may not allow.
            let writable = OpenOptions::new().read(true).append(true).create(true).open(&path);
            let lock = writable.or_else(|_| File::open(&path));
            let lock = lock.with_context(|| format!("cannot lock {}", path.display()))?;
            while let Err(error) = try_lock(&lock) {
                match error {
                    TryLockError::WouldBlock if Instant::now() < deadline => {
                        tokio::time::sleep(POLL_INTERVAL).await
                    }
                    TryLockError::WouldBlock => {
                        bail!(
                            "another `tessel send` or `tessel pay` is still paying from this wallet; try again after it"
                        )
                    }
                    // Such a key file, on NFS. The journal's own locks can be written, and still hold.
                    TryLockError::Error(error) if error.raw_os_error() == Some(nix::libc::EBADF) => break,
                    TryLockError::Error(error) => bail!("cannot lock {}: {error}", path.display()),
                }
            }
            taken.push(lock);
        }
        self.0.extend(taken);
        Ok(())
    }
}
