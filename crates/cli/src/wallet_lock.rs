//! Lets one `tessel send` at a time choose a wallet's next nonce.
//!
//! Two equal commands that read the same nonce in the same slot would sign the very same transfer. It
//! would be paid once, and both would print its receipt.

use std::fs::{File, OpenOptions, TryLockError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tessel_node::now;
use tessel_protocol::{Chain, Slot};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A lock on a wallet, among the processes of this machine.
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

    /// Frees the wallet once `signed_in` is over. The next command's transfer then has a later last valid
    /// slot, so it differs from this one even if a node that lags or lies gives it the same nonce.
    pub async fn end(self, chain: &Chain, signed_in: Slot) {
        tokio::time::sleep(Duration::from_millis(chain.start_of(signed_in + 1).since(now()))).await;
    }
}

/// A key file is its own lock. A development wallet has no file, so it gets an empty one.
fn open_lock(wallet: &str, chain: &Chain) -> std::io::Result<File> {
    let Some(number) = wallet.strip_prefix("dev:") else { return File::open(wallet) };
    let path = std::env::temp_dir().join(format!("tessel-{:.16}-dev-{number}.lock", chain.id()));
    File::open(&path).or_else(|_| OpenOptions::new().append(true).create(true).open(&path))
}
