//! Wallets' key files, and the ways to name a wallet on the command line.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_node::seed;
use tessel_protocol::{Address, Wallet};

use crate::printout::Printout;

/// Make a wallet, or show its address.
#[derive(Subcommand)]
pub enum Command {
    /// Create a key file that only you can read, and print its address.
    New { file: PathBuf },
    /// Print the address of a key file, or of dev:K.
    Address { wallet: String },
}

impl Command {
    pub fn run(self) -> Result<Printout> {
        let address = match self {
            Self::New { file } => {
                let secret = rand::random();
                seed::write(&file, &secret)?;
                Wallet::from_seed(&secret).address()
            }
            Self::Address { wallet } => address(&wallet)?,
        };
        Ok(Printout::new(address.to_string(), json!({ "address": address })))
    }
}

fn looks_like_address(name: &str) -> bool {
    name.to_lowercase().starts_with("tsl1") && !Path::new(name).exists()
}

/// The wallet named by `dev:K` or by a key file.
pub fn open(name: &str) -> Result<Wallet> {
    if let Some(number) = name.strip_prefix("dev:") {
        return Ok(Wallet::dev(number.parse().with_context(|| format!("{name} is not like dev:0"))?));
    }
    ensure!(!looks_like_address(name), "an address cannot sign; give its key file");
    ensure!(Path::new(name).exists(), "{name:?} is no file, and is neither like dev:0 nor like tsl1...");
    Ok(Wallet::from_seed(&seed::read(name.as_ref())?))
}

/// The same, for where an address is enough.
pub fn address(name: &str) -> Result<Address> {
    if looks_like_address(name) { Ok(name.parse()?) } else { Ok(open(name)?.address()) }
}
