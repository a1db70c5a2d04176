//! Saving eras as files. `forget` may come next, so success means that every one of them reads back whole.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_ledger::State;
use tessel_node::files;
use tessel_protocol::Height;
use tessel_replica::Era;
use tessel_store::Heights;

use super::file::Contents;
use super::{Stopped, describe, each, one, within};
use crate::printout::{Format, Printout};

impl Stopped {
    pub fn export(&self, folder: &Path, heights: Range<Height>, format: Format) -> Result<Printout> {
        files::create_folder(folder)?;
        let (state, mut files, mut damaged) = (self.best_state()?, Vec::new(), Heights::new());
        for era in Era::covering(&self.config.limits(), heights.start..heights.end.min(self.last + 1)) {
            damaged.extend(within(&self.store.lost(), era.heights()));
            if let Some(path) = self.save(era, folder, &state, &mut damaged)? {
                format.progress(&format!("Saved {}.", path.display()));
                files.push(path);
            }
        }
        ensure!(
            damaged.is_empty(),
            "the bodies of {} are damaged or missing, and all the others were saved. Start the node and ask it for \
             those blocks, so that it fetches them again, and then export once more",
            describe(&damaged)
        );
        ensure!(
            !files.is_empty(),
            "this store has no body in those eras; `tessel history list` shows what it has"
        );
        Ok(Printout::new(
            format!(
                "{} has {} of this store's eras.{}",
                folder.display(),
                files.len(),
                self.warning_if_short()
            ),
            json!({ "files": files }),
        ))
    }

    /// The file that has every sound body of the era, if there is any. The others are added to `damaged`.
    fn save(&self, era: Era, folder: &Path, state: &State, damaged: &mut Heights) -> Result<Option<PathBuf>> {
        let mut sound = within(&self.store.held()?, era.heights());
        while let Some(contents) = Contents::of(&sound) {
            let path = folder.join(contents.file_name(self.chain.id()));
            if path.try_exists()? && self.has_all(&path, &sound, state)? {
                return Ok(Some(path));
            }
            let found = self
                .write(&path, &sound, state)
                .with_context(|| format!("cannot write {}", path.display()))?;
            if found.is_empty() {
                return Ok(Some(path));
            }
            found.iter().for_each(|run| sound.remove(run.clone()));
            damaged.extend(found);
        }
        Ok(None)
    }

    /// Whether an earlier export's file is whole, and has these heights. If not, it may be replaced.
    fn has_all(&self, path: &Path, heights: &Heights, state: &State) -> Result<bool> {
        let mut found = Heights::new();
        let read = self.read(path, state, |block| {
            found.insert(one(block.header.height));
            Ok(())
        });
        if read.is_ok() && found == *heights {
            return Ok(true);
        }
        for height in each(&found) {
            ensure!(
                self.sound_record(height, state)?.is_some(),
                "{} must be written anew, but has the body of height {height}, which this store lacks: import that \
                 file first, or export to another folder",
                path.display()
            );
        }
        Ok(false)
    }
}
