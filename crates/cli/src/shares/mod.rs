//! A wallet whose key no machine holds: any `t` of its `n` holders sign together, by FROST (RFC 9591).
//!
//! The holders' commands talk through a folder that people carry between machines. Each command runs
//! from its first message to its last, and keeps its one-time secrets in memory alone. So no crash, and no restored
//! file, can bring back a signing nonce, whose second use would give away the share. See journal/210.

mod folder;
mod generation;
mod signing;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use frost_ed25519::VerifyingKey;
use frost_ed25519::keys::{KeyPackage, PublicKeyPackage};
use serde::{Deserialize, Serialize};
use tessel_protocol::Address;

use crate::keyfile::{KeyFile, Kind};
pub use generation::Generation;

/// What one holder keeps. It never changes, so one backup lasts.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub address: Address,
    own: KeyPackage,
    group: PublicKeyPackage,
}

impl Share {
    pub fn open(path: &Path) -> Result<Self> {
        let file = KeyFile::read(path)?;
        ensure!(file.kind() == Kind::Share, "{} is a whole key; give --out, and no --folder", path.display());
        // The parser's own error could quote the secret.
        let share = serde_json::from_slice::<Self>(&file.secret(crate::passwords::of)?).ok();
        share.filter(|it| it.address == file.address()).ok_or_else(|| file.damaged())
    }
}

fn address_of(key: &VerifyingKey) -> Result<Address> {
    key.serialize()?.try_into().ok().map(Address).context("a public key has 32 bytes")
}
