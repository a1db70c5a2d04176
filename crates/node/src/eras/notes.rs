//! The files that a node keeps in its store's folder, so that they go wherever the store does.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tessel_protocol::Height;
use tessel_store::Heights;
use tessel_store::fs::{if_found, is_bad_read};

use crate::{Config, files};

pub const ARCHIVE: &str = "archive";
/// Releases that kept blocks in fjall would see no store here, and start an empty one. They begin by removing a folder of
/// this name, so a file stops them.
pub const BAR: &str = "draft";
pub const IMPORTED: &str = "imported";
pub const KEY: &str = "key";
const PROVED: &str = "proved";
const ALL: [&str; 5] = [ARCHIVE, BAR, IMPORTED, KEY, PROVED];

impl Config {
    /// For a store that is to take this one's place. A note that cannot be read is copied as empty, which keeps every body.
    pub fn copy_store_notes(&self, to: &Path) -> Result<()> {
        for name in ALL {
            let path = self.store_path().join(name);
            let note = match if_found(std::fs::read(&path)) {
                Err(error) if is_bad_read(&error) => Some(Vec::new()),
                read => read.with_context(|| format!("cannot read {}", path.display()))?,
            };
            note.iter().try_for_each(|note| files::overwrite(&to.join(name), note))?;
        }
        Ok(())
    }

    pub(crate) fn proof_note(&self) -> ProofNote {
        ProofNote { path: self.store_path().join(PROVED), written: None }
    }
}

/// Keeps [`Settings::proved`](tessel_replica::Settings::proved) from one run to the next.
pub struct ProofNote {
    path: PathBuf,
    written: Option<Heights>,
}

impl ProofNote {
    /// `None` if it is damaged, or an earlier release has run on the store.
    pub fn read(&self) -> Option<Heights> {
        decode_heights(&std::fs::read(&self.path).ok()?).ok()
    }

    /// If the disk is full, no note is better than an old one.
    pub fn keep(&mut self, proved: &Heights) {
        if self.written.as_ref() != Some(proved) {
            self.written = write_heights(&self.path, proved).ok().map(|()| proved.clone());
            if self.written.is_none() {
                _ = std::fs::remove_file(&self.path);
            }
        }
    }
}

pub(super) fn decode_heights(note: &[u8]) -> serde_json::Result<Heights> {
    let runs: Vec<[Height; 2]> = serde_json::from_slice(note)?;
    Ok(runs.into_iter().map(|[first, last]| first..last + 1).filter(|run| !run.is_empty()).collect())
}

pub(super) fn write_heights(path: &Path, heights: &Heights) -> Result<()> {
    let runs = Vec::from_iter(heights.iter().map(|run| [run.start, run.end - 1]));
    // Twice, so that a wrong digit takes no height off the list.
    files::overwrite(path, &serde_json::to_vec(&runs.repeat(2))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn b2050_what_was_proved_is_read_back_and_a_damaged_note_says_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let mut note = ProofNote { path: folder.path().join(PROVED), written: None };
        assert_eq!(note.read(), None);
        for proved in [Heights::new(), Heights::from([Height(1)..Height(9), Height(17)..Height(25)])] {
            note.keep(&proved);
            assert_eq!(note.read(), Some(proved));
        }
        std::fs::write(&note.path, "").unwrap();
        assert_eq!(note.read(), None);
    }
}
