//! Files that hold a password.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::keystore::Password;
use crate::secrets::Secret;
use crate::{files, seed};

pub fn read(file: &Path) -> Result<Password> {
    password_in(&text_of(file)?, file)
}

/// For a password that a key is about to be put under.
pub fn read_new(file: &Path) -> Result<Password> {
    // Above all the keystore itself, whose text would be gone as soon as it had become the password.
    let text = text_of(file)?;
    ensure!(
        text.trim().lines().count() <= 1 && Secret::of(&text) != Some(Secret::Keystore),
        "nothing was changed: {} is no password; name a file whose only line is the new password",
        file.display()
    );
    for_sealing(password_in(&text, file)?)
}

/// A space that nobody can see would not be typed again.
pub fn for_sealing(password: Password) -> Result<Password> {
    ensure!(!password.has_outer_space(), "the password starts or ends with a space; take that out");
    Ok(password)
}

/// Its permissions are not checked, since those of a credential from systemd are not the operator's to set.
fn text_of(file: &Path) -> Result<String> {
    let text = files::decode(&seed::bytes_of(file)?).into_owned();
    ensure!(
        !text.contains(char::REPLACEMENT_CHARACTER),
        "{} is not in UTF-8 or UTF-16; save it as UTF-8",
        file.display()
    );
    Ok(text)
}

fn password_in(text: &str, file: &Path) -> Result<Password> {
    let password = Password::new(text);
    ensure!(!password.is_empty(), "{} holds no password", file.display());
    Ok(password)
}
