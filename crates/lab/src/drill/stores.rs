//! The checks that need a host's disks, and so run on that host once its validators have stopped.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use tessel_ledger::State;
use tessel_protocol::{Header, Time, encode};
use tessel_store::Store;
use xxhash_rust::xxh3::xxh3_128;

use super::host::Host;
use super::log::{Line, Log};
use super::site::Site;
use crate::check::execute;
use crate::record::{Entry, Fact};
use crate::stores::{Reopener, StoredBlock, read_final};

/// A folder of the final blocks that a host's honest validators stored. Each file is named by the hash
/// of its content, so copies that agree are one file, and one that a power cut tore is known for that.
pub struct Shelf(PathBuf);

impl Shelf {
    pub fn open(site: &Site) -> Result<Self> {
        let folder = site.data.join("final-blocks");
        fs::create_dir_all(&folder)?;
        Ok(Self(folder))
    }

    pub fn copy(&self, store: &Store, header: &Header) -> Result<()> {
        read_final(store, header, |block| {
            let bytes = encode(&block);
            let path = self.path(&bytes);
            let is_new = !path.exists();
            if is_new {
                let draft = self.0.join(format!("draft-{}", std::process::id()));
                fs::write(&draft, bytes)?;
                fs::rename(draft, path)?;
            }
            Ok(is_new)
        })
    }

    fn path(&self, bytes: &[u8]) -> PathBuf {
        self.0.join(format!("{:032x}", xxh3_128(bytes)))
    }

    fn blocks(&self) -> Result<Vec<StoredBlock>> {
        let mut blocks = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            let bytes = fs::read(&path)?;
            if path == self.path(&bytes) {
                blocks.push(borsh::from_slice(&bytes)?);
            }
        }
        Ok(blocks)
    }
}

impl Host {
    pub fn execute_final_blocks(&self, start: Time, log: &Log) -> Result<()> {
        let Site { scenario, layout, .. } = &*self.site;
        let mut executions =
            execute(&self.chain, self.wallets.accounts(), &Shelf::open(&self.site)?.blocks()?);
        if layout.hosts.len() > 1 {
            // The record must be small enough to carry home. Receipts will tell where the workload's own transfers are.
            let last_valid_slot = scenario.last_valid_slot(&self.chain, start);
            let id = |row| self.wallets.transfer(&row, &self.chain, last_valid_slot).id();
            let workload: HashSet<_> = scenario.rows(layout.seed).map(id).collect();
            for execution in &mut executions {
                execution.transfers.retain(|_, transfer| !workload.contains(&transfer.id()));
            }
        }
        executions.into_iter().try_for_each(|execution| log.write(&[Line::Execution(execution)]))
    }

    pub fn reopen_stores(&self, end: Time, log: &Log) -> Result<()> {
        let genesis = State::new(self.wallets.accounts(), 0)?;
        let reopener = Reopener::new(&self.chain, &genesis);
        let honest = self.site.validators().into_par_iter().filter(|&id| self.site.scenario.is_honest(id));
        let failures = honest.filter_map(|validator| {
            let config = self.site.config(validator.into());
            let reopen = || {
                let signer = config.open_signer(&self.chain)?;
                reopener.reopen(Store::open(config.store_path(), self.chain.id())?, signer, end)
            };
            let fact = Fact::Unreadable(format!("{:#}", reopen().err()?));
            Some(Line::Entry(Entry { at: end, validator, fact }))
        });
        log.write(&failures.collect::<Vec<_>>())
    }
}
