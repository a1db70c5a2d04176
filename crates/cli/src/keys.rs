//! A validator's keys, and the public entry that it hands to whoever assembles the genesis.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessel_node::{Keys, config::KEY_FILE, founding::parse_peers};
use tessel_protocol::ValidatorEntry;

use crate::printout::{Printout, save};

const ENTRY_FILE: &str = "entry.json";

/// All that a founder publishes. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub validator: ValidatorEntry,
    /// Where the others send it datagrams. It goes into the peers file, and can change later.
    pub address: String,
}

/// Make a validator's keys, and its public entry for a genesis.
#[derive(Subcommand)]
pub enum Command {
    /// Create HOME/validator.key, which is secret, and HOME/entry.json, which is for the genesis.
    New(Identity),
    /// Write HOME/entry.json again, for the keys that are there.
    Entry(Identity),
}

#[derive(clap::Args)]
pub struct Identity {
    /// The validator's folder.
    #[arg(long)]
    home: PathBuf,
    /// The name that the genesis will give it.
    #[arg(long)]
    name: String,
    /// Where the other validators can reach it by UDP.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
}

impl Command {
    pub fn run(self) -> Result<Printout> {
        let (Self::New(identity) | Self::Entry(identity)) = &self;
        parse_peers(&identity.address, 1)?;
        let (key_file, entry_file) = (identity.home.join(KEY_FILE), identity.home.join(ENTRY_FILE));
        if let Self::New(_) = self {
            Keys::generate().write(&key_file)?;
        }
        let validator = Keys::read(&key_file)?.entry(&identity.name);
        let entry = Entry { validator, address: identity.address.clone() };
        save(Some(&entry_file), &entry)?;
        let (secret, public) = (key_file.display(), entry_file.display());
        let text =
            format!("Keep {secret} secret, and back it up.\nSend {public} to whoever assembles the genesis.");
        Ok(Printout::new(text, json!(entry)))
    }
}
