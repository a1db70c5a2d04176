//! Where a wallet's journal is kept.
//!
//! It is written beside the key file, which every user of that file sees and which outlives a container, and in the
//! user's home, which every copy of the key leads to. Commands that share either place know all of each other.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tessel_node::files;
use tessel_protocol::{Address, ChainId};

use crate::home;

pub const LOCK_FILE: &str = "lock";

/// One wallet on one chain.
pub struct Places {
    pub chain: ChainId,
    pub wallet: Address,
}

impl Places {
    /// Makes the journal's folder in `parent`, and finds out whether it can be written.
    pub fn make_in(&self, parent: &Path) -> Result<PathBuf> {
        let folder = self.within(parent);
        files::create_folder(&folder)?;
        let lock = File::create(folder.join(LOCK_FILE));
        lock.with_context(|| format!("cannot write to {}", folder.display())).map(|_| folder)
    }

    pub fn within(&self, parent: &Path) -> PathBuf {
        parent.join(format!("{:.16}-{}", self.chain, self.wallet))
    }

    /// In the home, or among the temporary files if that cannot be written. But if other commands do write there, this
    /// one could not take turns with them, and is refused.
    pub fn make_users(&self) -> Result<PathBuf> {
        match home::folder().map(|home| (self.make_in(&home), home)) {
            Some((Ok(folder), _)) => Ok(folder),
            Some((Err(error), home)) if home.exists() => Err(error.context(format!(
                "other commands note their transfers in {}, and this one cannot; let it write there, or give each \
                 payment a --nonce of its own",
                home.display()
            ))),
            _ => self.make_in(&home::stand_in()?),
        }
    }
}

/// `KEY_FILE.signed`
pub fn beside(key_file: &Path) -> Result<PathBuf> {
    let mut folder = fs::canonicalize(key_file)?.into_os_string();
    folder.push(".signed");
    Ok(folder.into())
}
