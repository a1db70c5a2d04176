//! Files that hold one secret, most often a seed in hex: a validator's, or a wallet's.

use std::{os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, Result, ensure};

/// Refuses a file that anyone but its owner can open.
pub fn read(path: &Path) -> Result<[u8; 32]> {
    read_with(path, from_hex)
}

/// The same for a key in any form. `decode` gives no error, since that would quote the secret.
pub fn read_with<T>(path: &Path, decode: impl FnOnce(&str) -> Option<T>) -> Result<T> {
    let key = decode(&text_of(path)?).with_context(|| {
        format!("{} is not a key file; if it was one, restore it from a backup", path.display())
    })?;
    check_private(path).map(|()| key)
}

pub fn from_hex(text: &str) -> Option<[u8; 32]> {
    hex::FromHex::from_hex(text.trim()).ok()
}

/// Creates the file, for its owner alone. It never replaces one.
pub fn write(path: &Path, seed: &[u8; 32]) -> Result<()> {
    write_text(path, &hex::encode(seed))
}

/// The same as [`read`], for a secret in another form.
pub fn read_text(path: &Path) -> Result<String> {
    let text = text_of(path)?;
    check_private(path).map(|()| text)
}

/// The same as [`read_text`], for a secret in which every byte may count.
pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let bytes = bytes_of(path)?;
    check_private(path).map(|()| bytes)
}

fn text_of(path: &Path) -> Result<String> {
    Ok(crate::decode(&bytes_of(path)?).into())
}

/// A path that leads to no file is not quoted, since it may be the secret itself.
pub fn bytes_of(path: &Path) -> Result<Vec<u8>> {
    path.metadata().context("cannot find the file; give its name, and not the secret that it holds")?;
    crate::read_up_to(path, crate::SMALL)
}

pub fn write_text(path: &Path, line: &str) -> Result<()> {
    crate::create(path, format!("{line}\n").as_bytes(), crate::PRIVATE)
}

fn check_private(path: &Path) -> Result<()> {
    let (private, name) = (path.metadata()?.permissions().mode() & 0o077 == 0, path.display());
    ensure!(private, "other users can open {name}; run: chmod 600 {name}");
    Ok(())
}
