//! Putting exported eras back, or only checking them.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_ledger::State;
use tessel_node::founding;
use tessel_protocol::Height;
use tessel_replica::OldBlock;
use tessel_store::{Batch, Heights, StoreError};

use super::{Stopped, describe, one, runs};
use crate::printout::{Format, Printout};

/// An import is synced after so much, or so many blocks.
pub const BATCH_BYTES: usize = 16_000_000;
pub const BATCH_BLOCKS: usize = 512;

impl Stopped {
    pub fn import(mut self, paths: &[PathBuf], format: Format) -> Result<Printout> {
        let (state, forgotten, mut added) = (self.reach(paths)?, self.forgotten_below()?, Heights::new());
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
                if self.store.held()?.contains(&height) && self.sound_record(height, &state)?.is_some() {
                    return Ok(());
                }
                added.insert(one(height));
                pending.add(&self, block)
            });
            // What came before a fault has been checked, and may be nowhere else.
            pending.write(&self)?;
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

    /// The state that checks the files' blocks, whose height becomes `last`. The store may have lost bodies that lead to
    /// its own, or have gone back for lack of them. The files then supply those.
    fn reach(&mut self, paths: &[PathBuf]) -> Result<State> {
        let (anchored, chain) =
            (self.store.anchored()?.map_or(Height(0), |it| it.height), self.chain.at_genesis());
        let end = self.store.confirmed_height().min(anchored);
        if let Some(Ok(state)) = (end <= self.last).then(|| self.state()) {
            return Ok(state);
        }
        self.last = end;
        let genesis = || founding::read_accounts(&self.config.accounts, chain).map_err(StoreError::damaged);
        // A snapshot that is listed may be lost too.
        let (saved, mut spare) =
            (self.store.state_by(chain, genesis, Height(0), |_| None)?.0, HashMap::new());
        for path in paths {
            // The next reading reports what is wrong with a file.
            _ = self.records(path, |header, record| {
                let body = || OldBlock::take_body(&self.chain, &header, &mut record.into());
                spare.extend((header.height > saved).then(body).flatten().map(|body| (header.height, body)));
                Ok(())
            });
        }
        let (height, state) =
            self.store.state_by(chain, genesis, end, |height| spare.get(&height).cloned())?;
        self.last = height;
        Ok(state)
    }

    pub fn check(mut self, paths: &[PathBuf]) -> Result<Printout> {
        let (state, mut sound, mut faults) = (self.reach(paths)?, Heights::new(), Vec::new());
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
        // A store that has gone back applies its later blocks at the next start.
        if home.store.applied()?.is_some_and(|tip| header.height <= tip.height) {
            self.batch.recover(header, body, transfers);
        } else {
            self.batch.block(header, body, transfers);
        }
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
