//! A validator's keys, and the public entry that it hands to whoever assembles the genesis.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessel_node::{Keys, PASSWORD_FILE_VARIABLE, config::KEY_FILE, founding::PeerAddress};
use tessel_protocol::ValidatorEntry;

use crate::printout::Printout;
use crate::saving::{self, save};

pub const ENTRY_FILE: &str = "entry.json";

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
    ///
    /// The key is in an EIP-2335 keystore, under the password in the file that TESSEL_KEY_PASSWORD_FILE names,
    /// if that is set. Every command that needs the key reads the password from there.
    New(Identity),
    /// Write HOME/entry.json again, for the keys that are there.
    Entry(Identity),
    /// Put HOME/validator.key under a new password. If it has one, name its file in TESSEL_KEY_PASSWORD_FILE.
    Password {
        /// The validator's folder.
        #[arg(long)]
        home: PathBuf,
        /// A file that holds the new password.
        file: PathBuf,
    },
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
        let identity = match &self {
            Self::New(identity) | Self::Entry(identity) => identity,
            Self::Password { home, file } => {
                let key_file = home.join(KEY_FILE);
                Keys::change_password(&key_file, file)?;
                let text = format!(
                    "Done. Name the new password's file in {PASSWORD_FILE_VARIABLE} before the node next starts, \
                     and replace your backups of the key."
                );
                let essence = format!("The password of {} has been changed.", key_file.display());
                return Ok(Printout::new(text, json!({ "key": key_file })).with_essence(essence));
            }
        };
        identity.address.parse::<PeerAddress>()?;
        let (key_file, entry_file) = (identity.home.join(KEY_FILE), identity.home.join(ENTRY_FILE));
        if identity.home.is_dir() {
            saving::check::<Entry>(Some(&entry_file))?;
        }
        if let Self::New(_) = self {
            Keys::generate().write(&key_file)?;
        }
        let validator = Keys::read(&key_file)?.entry(&identity.name);
        let entry = Entry { validator, address: identity.address.clone() };
        save(Some(&entry_file), &entry)?;
        let (secret, public) = (key_file.display(), entry_file.display());
        let mut text = format!(
            "Keep {secret} secret, and back it up.\nSend {public} to whoever assembles the genesis, or see `tessel validator` for a chain that runs."
        );
        if std::env::var_os(PASSWORD_FILE_VARIABLE).is_none() {
            text += "\nThe key has no password. `tessel keys password` gives it one.";
        }
        Ok(Printout::new(text, json!(entry)))
    }
}
