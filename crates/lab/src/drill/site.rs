//! One host's share of a drill, and where its files are.
//!
//! ```text
//! DATA/genesis.json, accounts.bin, peers.txt   shared by the host's validators
//! DATA/site.json                               this, for the validators' processes
//! DATA/validator-35/                           a home folder, and in it the data that faults act on
//! OUT/records/host-7/                          see `archive`
//! ```

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tessel_node::devnet::{self, Devnet};
use tessel_node::{Config, config::FollowerConfig, founding};
use tessel_protocol::{Hash, ValidatorId};

use super::layout::Layout;
use crate::conditions::Instance;
use crate::{report::write_json, scenario::Scenario};

#[derive(Serialize, Deserialize)]
pub struct Site {
    pub scenario: Scenario,
    /// They follow from the scenario's rows, which are not written here.
    pub adversary_wallets: Vec<u32>,
    pub layout: Layout,
    pub host: usize,
    pub data: PathBuf,
    pub records: PathBuf,
    /// Where each validator's standard error goes.
    pub logs: PathBuf,
    pub pace_mbit_s: Option<u32>,
}

impl Site {
    pub fn file(&self) -> PathBuf {
        self.data.join("site.json")
    }

    pub fn validators(&self) -> Vec<ValidatorId> {
        self.layout.validators_of(self.host).collect()
    }

    /// Such as `35`, or `35-twin-1`.
    pub fn name(Instance { validator, twin }: Instance) -> String {
        if twin == 0 { validator.to_string() } else { format!("{validator}-twin-{twin}") }
    }

    /// What a validator writes: its store and its signing record.
    pub fn disk(&self, instance: Instance) -> PathBuf {
        devnet::home(&self.data, instance.validator).join(format!("data-{}", instance.twin))
    }

    pub fn disk_copy(&self, validator: ValidatorId) -> PathBuf {
        devnet::home(&self.data, validator).join("copy")
    }

    /// Stands for the memory of the site's machines, for as long as this process lives.
    pub fn memories(&self) -> PathBuf {
        let site = Hash::of("tessel/drill-site", &self.data.as_os_str().as_encoded_bytes());
        format!("/dev/shm/tessel-drill-{}-{site}", std::process::id()).into()
    }

    /// Where a copy of a validator has its signer's mirror. Each is as on a machine of its own.
    pub fn memory(&self, instance: Instance) -> PathBuf {
        self.memories().join(Self::name(instance))
    }

    /// It lies outside the validator's disk, so that no fault takes it away.
    pub fn trace(&self, validator: ValidatorId) -> Option<PathBuf> {
        self.scenario.writes_trace(validator).then(|| self.records.join(format!("{validator}.jsonl")))
    }

    /// The config with which a copy of a validator runs.
    pub fn config(&self, instance: Instance) -> Config {
        let address = self.layout.listen(instance);
        let mut config = Config::validator(&self.data, address, address);
        if let Some(validator) = &mut config.validator {
            validator.key = devnet::home(&self.data, instance.validator).join(&validator.key);
            validator.pace_mbit_s = self.pace_mbit_s.unwrap_or(validator.pace_mbit_s);
            if !self.scenario.is_founder(instance.validator) {
                validator.address = self.layout.public_address(instance.validator);
            }
        }
        let upstreams = self.scenario.upstreams(instance.validator).into_iter().map(|it| self.layout.url(it));
        config.follower =
            Some(FollowerConfig { upstreams: upstreams.collect() }).filter(|it| !it.upstreams.is_empty());
        config.data = self.disk(instance);
        config.trace = self.trace(instance.validator);
        config.keep_bodies = self.scenario.keep_bodies;
        config.era_blocks = self.scenario.shared_limits().era_blocks.try_into().ok();
        config
    }

    /// Writes the network's files and the homes, unless an earlier start of this drill did. Returns
    /// whether it had.
    pub fn prepare(&self, devnet: &Devnet) -> Result<bool> {
        for folder in [&self.data, &self.records, &self.logs] {
            fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        }
        // The genesis is written last, so if it is there the homes are.
        let genesis = fs::read(self.data.join(founding::GENESIS_FILE)).ok();
        if let Some(json) = &genesis {
            // Two drills with one seed have one genesis, and differ in their layouts.
            let earlier = fs::read(self.file()).ok().and_then(|json| serde_json::from_slice(&json).ok());
            let same = serde_json::from_slice(json).is_ok_and(|known| *devnet.chain.genesis() == known)
                && earlier.is_none_or(|site: Self| site.layout == self.layout);
            ensure!(
                same,
                "{} holds another drill's data; empty it, or name another folder",
                self.data.display()
            );
        } else {
            self.validators().into_par_iter().try_for_each(|validator| {
                let home = devnet::home(&self.data, validator);
                devnet.write_home(&home, validator, &self.config(validator.into())).map(drop)
            })?;
            let peers: Vec<_> =
                devnet.chain.validators().map(|validator| self.layout.address(validator)).collect();
            devnet.write_shared(&self.data, &peers)?;
        }
        write_json(&self.file(), self)?;
        Ok(genesis.is_some())
    }
}
