//! Saving what a command has made, under a name that its user has typed.
//!
//! By a slip that may be a key's name. So a file is only ever replaced by one of its own kind.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tessel_node::files::{self, Draft};
use tessel_protocol::{AccountProof, Chain, Evidence, FailureProof, Receipt, TrustedCheckpoint, json};
use tessel_signer::Interchange;

use crate::keys::Entry;

/// A kind of JSON file that commands write.
pub trait Kind: Serialize + DeserializeOwned {
    const NAME: &str;
}

macro_rules! kinds {
    ($($kind:ty = $name:literal,)*) => {$(
        impl Kind for $kind {
            const NAME: &str = $name;
        }
    )*};
}

kinds! {
    Receipt = "a receipt",
    AccountProof = "a balance proof",
    FailureProof = "a failure proof",
    Evidence = "evidence",
    TrustedCheckpoint = "a checkpoint",
    Interchange = "a signing history",
    Entry = "a validator's entry",
    Vec<String> = "a list of nodes",
}

/// Fails if [`save`] would. A command calls it before it does what cannot be undone.
pub fn check<T: Kind>(path: Option<&Path>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    existing::<T>(path)?;
    let place = fs::canonicalize(path).unwrap_or_else(|_| path.into());
    Draft::new(&place, files::PUBLIC).map(drop).with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a value as JSON, if a file was asked for, and returns once that is synced.
pub fn save<T: Kind>(path: Option<&Path>, value: &T) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    write::<T>(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Evidence may be the only copy, so it gives way only to evidence that proves as much.
pub fn save_evidence(path: Option<&Path>, evidence: &Evidence, chain: &Chain) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    if let Some(mut old) = existing::<Evidence>(path)? {
        old.handovers.clear();
        let culprits = evidence.culprits(chain);
        let is_covered = old.epoch == evidence.epoch
            && old.verify(chain).is_ok_and(|named| named.iter().all(|it| culprits.contains(it)))
            && (evidence.proves_fork(chain) || !old.proves_fork(chain));
        ensure!(
            is_covered,
            "{} holds other evidence, which would be lost; name another file",
            path.display()
        );
    }
    // Without indentation, which would more than double the size of a long list of culprits.
    write::<Evidence>(path, &serde_json::to_vec(evidence)?)
}

/// Removes the file, if there is one and it is of this kind.
pub fn remove<T: Kind>(path: &Path) -> Result<()> {
    existing::<T>(path)?.map_or(Ok(()), |_| Ok(fs::remove_file(path)?))
}

fn write<T: Kind>(path: &Path, content: &[u8]) -> Result<()> {
    existing::<T>(path)?;
    if path.exists() {
        return files::rewrite(path, content);
    }
    // Another command may get there first, with a file of the same kind.
    files::create(path, content, files::PUBLIC)
        .or_else(|error| existing::<T>(path)?.map_or(Err(error), |_| files::rewrite(path, content)))
}

/// What the file holds, or `None` if there is nothing to lose. Fails unless the path may be written to.
fn existing<T: Kind>(path: &Path) -> Result<Option<T>> {
    let (name, folder) = (path.display(), files::folder_of(path));
    ensure!(folder.is_dir(), "{} is no folder", folder.display());
    let ends_in_name =
        path.file_name().is_some_and(|it| path.as_os_str().as_bytes().ends_with(it.as_bytes()));
    ensure!(ends_in_name, "{name} is not the name of a file");
    if path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return Ok(None);
    }
    let found = path.metadata().with_context(|| format!("cannot write {name}"))?;
    ensure!(found.is_file(), "{name} is not a plain file; name one, or use --json for standard output");
    if found.len() == 0 {
        return Ok(None);
    }
    let bytes =
        files::read_up_to(path, files::LARGE).with_context(|| format!("cannot tell what {name} holds"))?;
    let text = files::decode(&bytes);
    // The decoder's own error could quote a secret.
    let old = json::count(text.as_bytes()).and_then(|_| serde_json::from_str(&text)).ok();
    old.map(Some)
        .with_context(|| format!("{name} is not {}, and is left as it is; name another file", T::NAME))
}
