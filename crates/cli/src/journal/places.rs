//! Where a wallet's journal is kept.
//!
//! It is written beside the key file, which every user of that file sees and which outlives a container, and in the
//! user's home, which every copy of the key leads to. Commands that share either place know all of each other.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tessel_node::files;
use tessel_protocol::{Address, ChainId, Transfer};

use crate::home;

pub const LOCK_FILE: &str = "lock";

/// One wallet on one chain.
#[derive(Clone, Copy)]
pub struct Places {
    pub chain: ChainId,
    pub wallet: Address,
}

impl Places {
    /// Makes the journal's folder in `parent`, and finds out whether it can be written.
    pub fn make_in(&self, parent: &Path) -> Result<PathBuf> {
        let folder = self.within(&std::path::absolute(parent)?);
        files::create_folder(&folder)?;
        let lock = folder.join(LOCK_FILE);
        // A command that was killed may have made folders, here or within, and not synced their names.
        if !lock.exists() {
            folder.ancestors().for_each(|it| _ = files::sync_name(it));
        }
        let made = File::create(&lock).and_then(|_| files::sync_name(&lock));
        made.with_context(|| format!("cannot write to {}", folder.display())).map(|()| folder)
    }

    pub fn within(&self, parent: &Path) -> PathBuf {
        parent.join(format!("{:.16}-{}", self.chain, self.wallet))
    }

    /// The wallet's folders that are beside these, by the start of their chain's id.
    pub fn on_other_chains(&self, folders: &[PathBuf]) -> Result<BTreeMap<String, Vec<PathBuf>>> {
        let (mut found, end) = (BTreeMap::<_, Vec<_>>::new(), format!("-{}", self.wallet));
        for folder in folders {
            for name in super::names_in(files::folder_of(folder), usize::MAX)? {
                let other = folder.with_file_name(&name);
                if let Some(chain) =
                    name.to_str().and_then(|it| it.strip_suffix(&end)).filter(|_| other != *folder)
                {
                    found.entry(chain.into()).or_default().push(other);
                }
            }
        }
        Ok(found)
    }

    pub fn make_beside(&self, key_file: &Path) -> Result<PathBuf> {
        beside(key_file).and_then(|parent| self.make_in(&parent)).with_context(|| {
            format!(
                "cannot keep a journal beside the key file; copy {}.signed, if there is one, to a folder that lasts and \
                 can be written, and from now on give that as --journal",
                key_file.display()
            )
        })
    }

    /// `None` for a user who has no home to write to. But if other commands do write there, this one could not take
    /// turns with them, and is refused.
    pub fn make_users(&self) -> Result<Option<PathBuf>> {
        match home::folder().map(|home| (self.make_in(&home), home)) {
            Some((Ok(folder), _)) => Ok(Some(folder)),
            Some((Err(error), home)) if home.exists() => Err(error.context(format!(
                "other commands note their transfers in {}, and this one cannot; let it write there, or give each \
                 payment a --nonce of its own",
                home.display()
            ))),
            _ => Ok(None),
        }
    }
}

/// Where the journal's folders are, if all can be written.
pub fn parents(key_file: Option<&Path>, chosen: Option<&Path>) -> Vec<PathBuf> {
    match chosen {
        Some(chosen) => vec![chosen.into()],
        None => key_file.and_then(|it| beside(it).ok()).into_iter().chain(home::folder()).collect(),
    }
}

/// `KEY_FILE.signed`
pub fn beside(key_file: &Path) -> Result<PathBuf> {
    let mut folder = fs::canonicalize(key_file)?.into_os_string();
    folder.push(".signed");
    Ok(folder.into())
}

/// A link in the home to the `--journal` of a transfer that is undecided, by which `tessel receipt` finds that.
pub fn signpost(transfer: &Transfer) -> Option<PathBuf> {
    Some(home::folder()?.join("undecided").join(transfer.id().to_string()))
}

pub fn put_signpost(transfer: &Transfer, folder: &Path) {
    if let Some(link) = signpost(transfer) {
        _ = fs::create_dir_all(files::folder_of(&link)).and_then(|()| symlink(folder, link));
    }
}
