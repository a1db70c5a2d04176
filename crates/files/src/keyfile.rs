//! A wallet's key file: a bare seed, or a seed or a share of a key that is encrypted as a validator's key is.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel_protocol::{Address, Wallet};

use crate::keystore::{Crypto, Password};
use crate::seed;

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

    pub fn wallet(&self, ask: impl FnOnce(&Path) -> Result<Password>) -> Result<Wallet> {
        ensure!(
            self.kind() == Kind::Wallet,
            "{} is one share of a key, and signs only with the others: use `tessel transfer sign --folder`",
            self.path.display()
        );
        let wallet = self.secret(ask)?.try_into().ok().map(|seed| Wallet::from_seed(&seed));
        wallet.filter(|it| it.address() == self.address()).ok_or_else(|| self.damaged())
    }

    /// Asks for the password, if there is one. The caller checks the secret against the address.
    pub fn secret(&self, ask: impl FnOnce(&Path) -> Result<Password>) -> Result<Vec<u8>> {
        let crypto = match &self.content {
            Content::Seed(seed) => return Ok(seed.into()),
            Content::Encrypted(encrypted) => &encrypted.crypto,
        };
        let password = if crypto.has_password() { ask(self.path)? } else { Password::default() };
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

/// Creates a wallet's file, which is encrypted unless the password is empty. It never replaces one.
pub fn create(path: &Path, secret: &[u8; 32], password: &Password) -> Result<Wallet> {
    let wallet = Wallet::from_seed(secret);
    match password.is_empty() {
        true => seed::write(path, secret)?,
        false => seed::write_text(path, &encrypt(Kind::Wallet, wallet.address(), secret, password)?)?,
    }
    Ok(wallet)
}

/// The text of a key file.
pub fn encrypt(kind: Kind, address: Address, secret: &[u8], password: &Password) -> Result<String> {
    Ok(serde_json::to_string_pretty(&Encrypted { kind, address, crypto: Crypto::seal(secret, password)? })?)
}
