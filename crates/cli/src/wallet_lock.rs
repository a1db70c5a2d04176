//! Lets one `tessel send` at a time choose a wallet's next nonce.
//!
//! Commands that read the same nonce would compete for it, and only one of them would be paid.

use std::fs::{File, OpenOptions, TryLockError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tessel_protocol::{Address, Chain};

use crate::claims;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A lock on a wallet, among the processes of this machine. Dropping it frees the wallet.
pub struct WalletLock {
    _locks: Vec<File>,
}

impl WalletLock {
    /// Waits for the wallet named by `dev:K` or by a key file, and for this user's commands that name it otherwise.
    pub async fn take(wallet: &str, address: Address, chain: &Chain, deadline: Instant) -> Result<Self> {
        let users =
            claims::users_folder(chain.id(), address).and_then(|it| File::open(it.join(claims::LOCK_FILE)));
        let mut locks = Vec::new();
        for lock in [open_lock(wallet, chain), users] {
            let lock = lock.with_context(|| format!("cannot lock the wallet {wallet}"))?;
            Self::wait_for(&lock, wallet, deadline).await?;
            locks.push(lock);
        }
        Ok(Self { _locks: locks })
    }

    async fn wait_for(lock: &File, wallet: &str, deadline: Instant) -> Result<()> {
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(()),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    tokio::time::sleep(POLL_INTERVAL).await
                }
                Err(TryLockError::WouldBlock) => {
                    bail!(
                        "nothing was sent: another `tessel send` is still paying from {wallet}; try again after it"
                    )
                }
                Err(TryLockError::Error(error)) => {
                    bail!("cannot lock the wallet {wallet}: {error}; give --nonce")
                }
            }
        }
    }
}

/// A key file is its own lock. A development wallet has no file, so it gets an empty one.
fn open_lock(wallet: &str, chain: &Chain) -> std::io::Result<File> {
    let Some(number) = wallet.strip_prefix("dev:") else { return File::open(wallet) };
    let path = std::env::temp_dir().join(format!("tessel-{:.16}-dev-{number}.lock", chain.id()));
    File::open(&path).or_else(|_| OpenOptions::new().append(true).create(true).open(&path))
}
