//! Making a wallet's key file, and changing its password.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, ensure};
pub use tessel_node::files::keyfile::{KeyFile, Kind, encrypt};
use tessel_node::files::{self, Draft};
use tessel_node::password;
use tessel_protocol::Address;

use crate::passwords::{self, Protection};

/// Fails if the file could not be made. It comes before a person is asked for anything.
pub fn check_new(path: &Path) -> Result<()> {
    let check = || {
        ensure!(path.symlink_metadata().is_err(), "a file of that name exists");
        files::create_folder(files::folder_of(path))?;
        Ok(Draft::new(path, files::PRIVATE).map(drop)?)
    };
    check().with_context(|| format!("cannot create {}", path.display()))
}

pub fn create_wallet(path: &Path, secret: &[u8; 32], protection: &Protection) -> Result<Address> {
    check_new(path)?;
    Ok(files::keyfile::create(path, secret, &protection.password()?)?.address())
}

pub fn change_password(path: &Path, password_file: Option<&Path>) -> Result<Address> {
    let file = KeyFile::read(path)?;
    // Its text would be gone as soon as it had become the password.
    let is_itself = password_file.and_then(|it| it.canonicalize().ok()) == Some(path.canonicalize()?);
    ensure!(!is_itself, "nothing was changed: a key file cannot be its own password");
    let secret = file.secret(passwords::of)?;
    let password =
        password_file.map_or_else(|| passwords::ask_twice("--new-password-file"), password::read_new)?;
    let text = encrypt(file.kind(), file.address(), &secret, &password)? + "\n";
    // Payments take turns by locking the key file, and a new file in its place would let a second one in.
    let turn = File::open(path)?;
    let is_in_use = matches!(turn.try_lock(), Err(TryLockError::WouldBlock));
    ensure!(
        !is_in_use,
        "nothing was changed: a command is paying from {}; wait until it ends",
        path.display()
    );
    files::rewrite(path, text.as_bytes()).map(|()| file.address())
}
