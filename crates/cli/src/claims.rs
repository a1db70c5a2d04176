//! Keeps two commands on this machine from signing the very same transfer.
//!
//! A node that lags or lies can give two equal commands one nonce. If their last valid slots agreed too, the
//! transfer would be paid once, and both would print its receipt. So each first claims its transfer, by
//! creating a file named for it.

use std::fs::{self, File};
use std::io::{ErrorKind, Result};
use std::path::PathBuf;

use tessel_protocol::{Slot, Transfer};

/// Returns `transfer` with the first last valid slot that makes it one that nobody has claimed. Later
/// slots come first, and earlier ones if there are none.
pub fn claim(wallet: &str, mut transfer: Transfer) -> Result<Transfer> {
    let folder = folder(wallet, &transfer)?;
    fs::create_dir_all(&folder)?;
    let wanted = transfer.last_valid_slot.0;
    let mut others = (wanted..=u32::MAX).skip(1).chain((0..wanted).rev());
    while let Err(error) = File::create_new(folder.join(format!("{}-{}", transfer.nonce, transfer.id()))) {
        match others.next().filter(|_| error.kind() == ErrorKind::AlreadyExists) {
            Some(slot) => transfer.last_valid_slot = Slot(slot),
            None => return Err(error),
        }
    }
    for changed in folder.ancestors().take(2) {
        File::open(changed)?.sync_all()?;
    }
    Ok(transfer)
}

/// `KEY_FILE.signed`. A development wallet has no file to be beside.
fn folder(wallet: &str, transfer: &Transfer) -> Result<PathBuf> {
    if let Some(number) = wallet.strip_prefix("dev:") {
        return Ok(std::env::temp_dir().join(format!("tessel-{:.16}-dev-{number}.signed", transfer.chain)));
    }
    let mut folder = fs::canonicalize(wallet)?.into_os_string();
    folder.push(".signed");
    Ok(folder.into())
}
