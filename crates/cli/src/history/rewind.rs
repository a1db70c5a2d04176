//! Giving up final blocks that no node has any longer, by writing a new store that ends before them.
//!
//! The old store is only read, so a wrong height or a crash loses nothing. The new one is filled as a node fills its own
//! after taking a peer's state: the headers, the state, and then the bodies.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tessel_ledger::State;
use tessel_node::{files, founding};
use tessel_protocol::{Header, Height};
use tessel_replica::OldBlock;
use tessel_store::{Batch, Store, StoreError};

use super::import::{BATCH_BLOCKS, BATCH_BYTES};
use super::{Stopped, describe, each, within};
use crate::printout::Printout;

impl Stopped {
    pub fn rewind(&self, end: Height, out: &Path) -> Result<Printout> {
        let draft = out.with_added_extension("unfinished");
        for path in [out, &draft] {
            ensure!(
                !path.try_exists()?,
                "{} exists already: remove it, or give another --out",
                path.display()
            );
        }
        let latest = self.state_after(end)?;
        // Only a certificate of its own makes a block final once its descendants are given up.
        let mut root = end;
        while root > Height(0) && self.store.next_finalized(root..=root)?.is_none() {
            root = root - 1;
        }
        let state = if root == end { latest.clone() } else { self.state_after(root)? };

        files::create_folder(&draft)?;
        let mut new =
            Writer { store: Store::open(&draft, self.chain.id())?, batch: Batch::default(), bytes: 0 };
        if let Some(header) = self.store.final_header(root)?.map(Arc::new) {
            self.copy_headers(&mut new, root)?;
            // A start works out one that is missing.
            if let Some(registry) = self.store.registry(header.registry()) {
                new.batch.registry(Arc::clone(&header), registry);
            }
            new.batch.skip_to(header, state);
            new.write()?;
        }
        for height in each(&within(&self.store.held()?, Height(1)..root + 1)) {
            if let Some(block) = OldBlock::read(&self.store, &self.chain, height, &latest)? {
                new.bytes += block.body.len();
                new.batch.recover(block.header, block.body, block.transfers);
                new.write_if_full()?;
            }
        }
        // The chain builds on these, and so finalizes them again.
        for height in (root.0 + 1..=end.0).map(Height) {
            let block = OldBlock::read(&self.store, &self.chain, height, &latest)?;
            let block = block.with_context(|| format!("the block at height {height} is damaged"))?;
            self.copy_certificates(&mut new.batch, &block.header)?;
            new.batch.block(block.header, block.body, block.transfers);
        }
        new.write()?;
        new.store.give_up_after(end, &self.store, &self.config.data, &self.chain)?;
        let held = new.store.held()?;
        drop(new);
        self.config.copy_store_notes(&draft)?;
        std::fs::rename(&draft, out).and_then(|()| files::sync_name(out))?;
        let text = format!(
            "Wrote {}, which knows of no block after height {end}, and has the final bodies of {}. Keep the old store.",
            out.display(),
            describe(&held)
        );
        Ok(Printout::new(text, json!({ "store": out, "height": end })))
    }

    fn state_after(&self, height: Height) -> Result<State> {
        let chain = self.chain.at_genesis();
        let genesis = || founding::read_accounts(&self.config.accounts, chain).map_err(StoreError::damaged);
        let (reached, state) = self.store.state_by(chain, genesis, height, |_| None)?;
        ensure!(reached >= height, "this store's bodies lead only to height {reached}");
        ensure!(
            reached == height,
            "this store has the balances after height {reached}, so it need not go back further"
        );
        Ok(state)
    }

    fn copy_headers(&self, new: &mut Writer, last: Height) -> Result<()> {
        for height in (1..=last.0).map(Height) {
            let header = self.store.final_header(height)?.with_context(|| {
                format!(
                    "this store lacks the header at height {height}: rewind another node's, and copy that"
                )
            })?;
            self.copy_certificates(&mut new.batch, &header)?;
            let closed = self.store.handover(header.epoch()).filter(|it| it.finality.header.height == height);
            new.batch.anchor(header.into());
            if let Some(handover) = closed {
                let old = self.store.in_epoch(handover.finality.header.epoch());
                let closing = old.certificates_from(handover.finality.header.round.number(), usize::MAX)?;
                closing.into_iter().for_each(|certificate| new.batch.certificate(certificate));
                new.batch.handover(handover);
            }
            new.write_if_full()?;
        }
        Ok(())
    }

    fn copy_certificates(&self, batch: &mut Batch, header: &Header) -> Result<()> {
        let (store, justify) = (self.store.in_epoch(header.epoch()), header.round.number());
        for target in [justify, justify + 1] {
            store.certificate(target)?.into_iter().for_each(|certificate| batch.certificate(certificate));
        }
        Ok(())
    }
}

struct Writer {
    store: Store,
    batch: Batch,
    bytes: usize,
}

impl Writer {
    fn write_if_full(&mut self) -> Result<()> {
        if self.bytes >= BATCH_BYTES || self.batch.steps().len() >= BATCH_BLOCKS {
            self.write()
        } else {
            Ok(())
        }
    }

    fn write(&mut self) -> Result<()> {
        self.bytes = 0;
        Ok(self.store.write(std::mem::take(&mut self.batch))?)
    }
}
