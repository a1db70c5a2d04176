//! A wallet's key file: a bare seed, or a seed or a share of a key that is encrypted as a validator's key is.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel_node::files::{self, Draft};
use tessel_node::keystore::{Crypto, Password};
use tessel_node::{password, seed};
use tessel_protocol::{Address, Wallet};

use crate::passwords::{self, Protection};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Wallet,
    Share,
}

/// The address is in the clear, so that only signing needs the password.
#[derive(Serialize, Deserialize)]
struct Encrypted {
    kind: Kind,
    address: Address,
    crypto: Crypto,
}

enum Content {
    Seed([u8; 32]),
    Encrypted(Box<Encrypted>),
}

pub struct KeyFile<'a> {
    path: &'a Path,
    content: Content,
}

impl<'a> KeyFile<'a> {
    pub fn read(path: &'a Path) -> Result<Self> {
        let content = seed::read_with(path, |text| {
            if !text.trim_start().starts_with('{') {
                return seed::from_hex(text).map(Content::Seed);
            }
            serde_json::from_str(text).ok().map(Content::Encrypted)
        })?;
        Ok(Self { path, content })
    }

    pub fn address(&self) -> Address {
        match &self.content {
            Content::Seed(seed) => Wallet::from_seed(seed).address(),
            Content::Encrypted(encrypted) => encrypted.address,
        }
    }

    pub fn kind(&self) -> Kind {
        if let Content::Encrypted(encrypted) = &self.content { encrypted.kind } else { Kind::Wallet }
    }

    pub fn wallet(&self) -> Result<Wallet> {
        ensure!(
            self.kind() == Kind::Wallet,
            "{} is one share of a key, and signs only with the others: use `tessel transfer sign --folder`",
            self.path.display()
        );
        let wallet = self.secret()?.try_into().ok().map(|seed| Wallet::from_seed(&seed));
        wallet.filter(|it| it.address() == self.address()).ok_or_else(|| self.damaged())
    }

    /// Asks for the password, if there is one. The caller checks the secret against the address.
    pub fn secret(&self) -> Result<Vec<u8>> {
        let crypto = match &self.content {
            Content::Seed(seed) => return Ok(seed.into()),
            Content::Encrypted(encrypted) => &encrypted.crypto,
        };
        let password = if crypto.has_password() { passwords::of(self.path)? } else { Password::default() };
        match crypto.open(&password).with_context(|| self.damaged())? {
            Some(secret) => Ok(secret),
            None if crypto.has_password() => bail!("that is not the password of {}", self.path.display()),
            None => Err(self.damaged()),
        }
    }

    pub fn damaged(&self) -> anyhow::Error {
        anyhow!("{} is damaged; restore it from a backup", self.path.display())
    }
}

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
    let (address, password) = (Wallet::from_seed(secret).address(), protection.password()?);
    match password.is_empty() {
        true => seed::write(path, secret)?,
        false => seed::write_text(path, &encrypt(Kind::Wallet, address, secret, &password)?)?,
    }
    Ok(address)
}

/// The text of a key file.
pub fn encrypt(kind: Kind, address: Address, secret: &[u8], password: &Password) -> Result<String> {
    Ok(serde_json::to_string_pretty(&Encrypted { kind, address, crypto: Crypto::seal(secret, password)? })?)
}

pub fn change_password(path: &Path, password_file: Option<&Path>) -> Result<Address> {
    let file = KeyFile::read(path)?;
    // Its text would be gone as soon as it had become the password.
    let is_itself = password_file.and_then(|it| it.canonicalize().ok()) == Some(path.canonicalize()?);
    ensure!(!is_itself, "nothing was changed: a key file cannot be its own password");
    let secret = file.secret()?;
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
