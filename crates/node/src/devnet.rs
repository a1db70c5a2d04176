//! A network for development and tests, in which every key follows from a seed.
//!
//! Hosts that are given the same [`Plan`] derive the same genesis, so each can write the homes of
//! its own validators without a word to the others. Anyone can derive the keys too, so such a
//! network must never hold real money.
//!
//! ```text
//! genesis.json  accounts.bin  peers.txt
//! validator-0/  validator-1/  ...
//! ```

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tessel_protocol::{Account, Chain, Hash, Marks, Parameters, Time, ValidatorId, Wallet};

use crate::founding::{self, Founding};
pub use crate::ports::{free_addresses, keep_addresses};
use crate::{Config, Keys};

/// The name by which a genesis says that its money is worth nothing.
pub const NAME: &str = tessel_protocol::DEVELOPMENT_CHAIN;
/// What each development wallet starts with.
pub const FIRST_BALANCE: u64 = 1_000_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Plan {
    pub seed: u64,
    pub validators: u16,
    /// How many development wallets are funded.
    pub wallets: u32,
    /// When slot 0 starts.
    pub start: Time,
    pub slot_ms: u32,
    pub parameters: Parameters,
}

impl Plan {
    pub fn keys(&self, validator: ValidatorId) -> Keys {
        Keys::from_seed(Hash::of("tessel/dev-validator", &(self.seed, validator)).0)
    }
}

pub struct Devnet {
    pub plan: Plan,
    pub chain: Arc<Chain>,
    /// Account `K` belongs to development wallet `K`.
    pub accounts: Vec<Account>,
}

/// Whether development wallets, whose keys anyone can derive, may be used on this chain.
pub fn is_development(chain: &Chain) -> bool {
    chain.is_development()
}

/// The funded wallets, derived on every core.
pub fn accounts(wallets: u32) -> Vec<Account> {
    let account =
        |number| Account { address: Wallet::dev(number).address(), balance: FIRST_BALANCE, nonce: 0 };
    (0..wallets).into_par_iter().map(account).collect()
}

pub fn home(folder: &Path, validator: ValidatorId) -> PathBuf {
    folder.join(format!("validator-{validator}"))
}

/// The config of a validator whose home is at [`home`], to adjust and pass to [`Devnet::write_home`].
pub fn config(udp: SocketAddr, http: SocketAddr) -> Config {
    Config::validator("..".as_ref(), udp, http)
}

impl Devnet {
    pub fn derive(plan: Plan) -> Result<Self> {
        Self::with_accounts(plan, accounts(plan.wallets))
    }

    /// The same, for a caller who derived the [`accounts`] before choosing when to start.
    pub fn with_accounts(plan: Plan, accounts: Vec<Account>) -> Result<Self> {
        let entry = |number| plan.keys(ValidatorId(number)).entry(format!("validator-{number}"));
        let validators = (0..plan.validators).into_par_iter().map(entry).collect();
        let founding = Founding {
            name: NAME.into(),
            start: plan.start,
            slot_ms: plan.slot_ms,
            parameters: plan.parameters,
            validators,
            accounts,
        };
        Ok(Self { plan, chain: founding.chain()?.into(), accounts: founding.accounts })
    }

    /// Creates the files that all nodes share. `peers` holds each validator's `host:port` for UDP.
    pub fn write_shared(&self, folder: &Path, peers: &[String]) -> Result<()> {
        founding::write(folder, &self.chain, &self.accounts, peers)
    }

    /// Creates one validator's home, and returns its config as the node will read it.
    pub fn write_home(&self, home: &Path, validator: ValidatorId, config: &Config) -> Result<Config> {
        let config = config.write(home)?;
        let key_file = &config.validator.as_ref().context("a validator's config needs [validator]")?.key;
        self.plan.keys(validator).write(key_file)?;
        // The key file did not exist, so nothing has been signed from this home.
        if self.chain.members().contains(validator) {
            let mut signer = config.open_signer(&self.chain)?;
            signer.raise(Marks::default())?;
            signer.assure(tessel_signer::Assurance::Sure)?;
        }
        Ok(config)
    }

    /// Creates the whole network on this machine, on ports that this process leases.
    pub fn write_local(&self, folder: &Path) -> Result<Vec<Config>> {
        let addresses = free_addresses(self.chain.size())?;
        self.write_shared(folder, &addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>())?;
        let write = |(number, &address): (usize, &SocketAddr)| {
            let validator = ValidatorId(number as u16);
            self.write_home(&home(folder, validator), validator, &config(address, address))
        };
        addresses.par_iter().enumerate().map(write).collect()
    }
}
