//! Putting exported eras back, or only checking them.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_replica::OldBlock;
use tessel_store::{Batch, Heights};

use super::{Stopped, describe, one, runs};
use crate::printout::{Format, Printout};

/// An import is synced after so much, or so many blocks.
const BATCH_BYTES: usize = 16_000_000;
const BATCH_BLOCKS: usize = 512;

impl Stopped {
    pub fn import(&self, paths: &[PathBuf], format: Format) -> Result<Printout> {
        let (state, forgotten, mut added) = (self.state()?, self.forgotten_below()?, Heights::new());
        for path in paths {
            let (mut pending, mut looked_over) = (Pending::default(), None);
            let read = self.read(path, &state, |block| {
                let height = block.header.height;
                ensure!(
                    height >= forgotten,
                    "this node has given up height {height}: first run `tessel history forget --below {height} --yes`"
                );
                pending.heights.insert(one(height));
                // An empty body reads back even if its file has gone, and the store counts it as lost.
                let era = self.era_of(height);
                if looked_over.replace(era) != Some(era) {
                    self.store.look_over(era.heights())?;
                }
                if self.store.held()?.contains(&height) && self.sound_block(height, &state)?.is_some() {
                    return Ok(());
                }
                added.insert(one(height));
                pending.add(self, block)
            });
            // What came before a fault has been checked, and may be nowhere else.
            pending.write(self)?;
            read.with_context(|| {
                format!("cannot import all of {}, having added {}", path.display(), describe(&added))
            })?;
            format.progress(&format!("Checked {}.", path.display()));
        }
        Ok(Printout::new(
            format!("Added the bodies of {}.", describe(&added)),
            json!({ "added": runs(&added) }),
        ))
    }

    pub fn check(&self, paths: &[PathBuf]) -> Result<Printout> {
        let (state, mut sound, mut faults) = (self.state()?, Heights::new(), Vec::new());
        for path in paths {
            let read = self.read(path, &state, |block| {
                sound.insert(one(block.header.height));
                Ok(())
            });
            faults.extend(read.err().map(|error| format!("{}: {error:#}", path.display())));
        }
        ensure!(faults.is_empty(), "{}", faults.join("; "));
        Ok(Printout::new(
            format!("The files are whole, and have the bodies of {}.", describe(&sound)),
            json!({ "sound": runs(&sound) }),
        ))
    }
}

/// Blocks that are checked, and not yet written.
#[derive(Default)]
struct Pending {
    batch: Batch,
    bytes: usize,
    /// Theirs, and those of the blocks that the store has already. It must keep both.
    heights: Heights,
}

impl Pending {
    fn add(&mut self, home: &Stopped, OldBlock { header, body, transfers }: OldBlock) -> Result<()> {
        self.bytes += body.len();
        self.batch.recover(header, body, transfers);
        if self.bytes >= BATCH_BYTES || self.batch.steps().len() >= BATCH_BLOCKS {
            self.write(home)
        } else {
            Ok(())
        }
    }

    fn write(&mut self, home: &Stopped) -> Result<()> {
        let Self { batch, heights, .. } = std::mem::take(self);
        home.config.keep_imported(&heights)?;
        if !batch.is_empty() {
            home.store.write(batch)?;
        }
        Ok(())
    }
}
