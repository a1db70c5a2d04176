//! Lets one `tessel send` at a time choose a wallet's next nonce.
//!
//! Commands that read the same nonce would compete for it, and only one of them would be paid.

use std::fs::{File, OpenOptions, TryLockError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tessel_protocol::Chain;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A lock on a wallet, among the processes of this machine. Dropping it frees the wallet.
pub struct WalletLock {
    _lock: File,
}

impl WalletLock {
    /// Waits for the wallet named by `dev:K` or by a key file.
    pub async fn take(wallet: &str, chain: &Chain, deadline: Instant) -> Result<Self> {
        let lock = open_lock(wallet, chain).with_context(|| format!("cannot lock the wallet {wallet}"))?;
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(Self { _lock: lock }),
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
