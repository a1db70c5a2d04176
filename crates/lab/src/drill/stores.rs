//! The checks that need a host's disks, and so run on that host once its validators have stopped.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use rayon::prelude::*;
use tessel_ledger::State;
use tessel_protocol::{Checkpoint, Header, Height, Round, Time, encode};
use tessel_store::Store;
use xxhash_rust::xxh3::xxh3_128;

use super::host::Host;
use super::log::{Line, Log};
use super::site::Site;
use crate::check::execute_some;
use crate::epochs::Epochs;
use crate::record::{Entry, Fact};
use crate::stores::{Reopener, StoredBlock, read_final, take_stock};

/// A host checks so many of its last blocks in full, whoever else should, since it may be the only one to have them.
const OWN_LAST_BLOCKS: u32 = 4;

/// A folder of the final blocks that a host's honest validators stored. Each file is named by the hash
/// of its content, so copies that agree are one file, and one that a power cut tore is known for that.
#[derive(Clone)]
pub struct Shelf(PathBuf);

impl Shelf {
    pub fn open(site: &Site) -> Result<Self> {
        let folder = site.data.join("final-blocks");
        fs::create_dir_all(&folder)?;
        Ok(Self(folder))
    }

    pub fn copy(&self, store: &Store, header: &Header) -> Result<()> {
        read_final(store, header, |block| self.keep(&block))
    }

    /// Copies what the store holds of the final blocks after `reported`, which a snapshot has passed over.
    pub fn copy_skipped(&self, store: &Store, reported: Round) -> Result<()> {
        let (_, skipped) = take_stock(store, |block| block.round <= reported)?;
        skipped.iter().try_for_each(|block| self.keep(block).map(drop))
    }

    /// Returns whether the copy is new.
    fn keep(&self, block: &StoredBlock) -> Result<bool> {
        let bytes = encode(block);
        let path = self.path(&bytes);
        let is_new = !path.exists();
        if is_new {
            let draft = self.0.join(format!("draft-{}", std::process::id()));
            fs::write(&draft, bytes)?;
            fs::rename(draft, path)?;
        }
        Ok(is_new)
    }

    fn path(&self, bytes: &[u8]) -> PathBuf {
        self.0.join(format!("{:032x}", xxh3_128(bytes)))
    }

    fn blocks(&self) -> Result<Vec<StoredBlock>> {
        let read = |entry: std::io::Result<fs::DirEntry>| {
            let path = entry?.path();
            let bytes = fs::read(&path)?;
            Ok((path == self.path(&bytes)).then(|| borsh::from_slice(&bytes)).transpose()?)
        };
        Vec::from_iter(fs::read_dir(&self.0)?)
            .into_par_iter()
            .map(read)
            .filter_map(Result::transpose)
            .collect()
    }
}

impl Host {
    pub fn check_stores(&self, start: Time, end: Time, log: &Log) -> Result<()> {
        let mut blocks = Shelf::open(&self.site)?.blocks()?;
        let shelved: HashSet<_> = blocks.iter().map(|block| block.header.checkpoint()).collect();
        let epochs = Mutex::new(Epochs::new(&self.chain));
        for block in self.reopen_stores(&shelved, &epochs, end, log)? {
            if !blocks.contains(&block) {
                blocks.push(block);
            }
        }
        self.execute_final_blocks(
            &blocks,
            &epochs.into_inner().unwrap_or_else(PoisonError::into_inner),
            start,
            log,
        )
    }

    fn execute_final_blocks(
        &self,
        blocks: &[StoredBlock],
        epochs: &Epochs,
        start: Time,
        log: &Log,
    ) -> Result<()> {
        let Site { scenario, layout, .. } = &*self.site;
        let is_share = layout.share_of_checks(scenario, self.site.host);
        let top = blocks.iter().map(|block| block.header.height).max().unwrap_or_default();
        let is_checked = |height: Height| is_share(height) || height + OWN_LAST_BLOCKS > top;
        let mut executions = execute_some(epochs, self.wallets.accounts(), blocks, is_checked);
        if layout.hosts.len() > 1 {
            // The record must be small enough to carry home. Receipts will tell where the workload's own transfers are.
            let last_valid_slot = scenario.last_valid_slot(&self.chain, start);
            let stored = executions.iter().flat_map(|execution| execution.transfers.values());
            let turns: HashSet<_> = stored.map(|transfer| (transfer.from, transfer.nonce)).collect();
            let rows = Vec::from_iter(scenario.rows(layout.seed)).into_par_iter();
            let rows = rows.filter(|row| turns.contains(&(self.wallets.address(row.from), row.nonce)));
            let workload: HashSet<_> =
                rows.map(|row| self.wallets.transfer(&row, &self.chain, last_valid_slot).id()).collect();
            for execution in &mut executions {
                execution.transfers.retain(|_, transfer| !workload.contains(&transfer.id()));
            }
        }
        executions.into_iter().try_for_each(|execution| log.write(&[Line::Execution(execution)]))
    }

    /// Logs what each store holds, and whether it starts a node. Returns the final blocks that are not `shelved`.
    fn reopen_stores(
        &self,
        shelved: &HashSet<Checkpoint>,
        epochs: &Mutex<Epochs>,
        end: Time,
        log: &Log,
    ) -> Result<Vec<StoredBlock>> {
        let genesis = State::new(self.wallets.accounts(), 0)?;
        let reopener = Reopener::new(&self.chain, &genesis);
        let honest = self.site.validators().into_par_iter().filter(|&id| self.site.scenario.is_honest(id));
        let findings = honest.map(|validator| {
            let config = self.site.config(validator.into());
            let reopen = || {
                let store = Store::open(config.store_path(), self.chain.id())?;
                let (bodies, unshelved) = take_stock(&store, |block| shelved.contains(block))?;
                for handover in (0..store.epoch()).filter_map(|closed| store.handover(closed)) {
                    epochs.lock().unwrap_or_else(PoisonError::into_inner).learn(&handover);
                }
                reopener.reopen(store, config.open_signer(&self.chain)?, end)?;
                anyhow::Ok((Fact::Holds(bodies), unshelved))
            };
            let (fact, unshelved) =
                reopen().unwrap_or_else(|error| (Fact::Unreadable(format!("{error:#}")), Vec::new()));
            (Line::Entry(Entry { at: end, validator, fact }), unshelved)
        });
        let (lines, unshelved): (Vec<_>, Vec<_>) = findings.unzip();
        log.write(&lines)?;
        Ok(unshelved.into_iter().flatten().collect())
    }
}
