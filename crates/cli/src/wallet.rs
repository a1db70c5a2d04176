//! Wallets' key files, and the ways to name a wallet on the command line.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_node::files::{self, Draft};
use tessel_node::seed;
use tessel_protocol::{Address, Wallet};

use crate::mnemonic::{self, Tree, WALLETS};
use crate::printout::Printout;

/// Make a wallet or many, or show an address.
#[derive(Subcommand)]
pub enum Command {
    /// Create a key file that only you can read, and print its address.
    New { file: PathBuf },
    /// Print the address of a key file, or of dev:K.
    Address { wallet: String },
    /// Create a file of 24 words (BIP-39) from which any number of wallets follow, and print wallet 0's address.
    Mnemonic { file: PathBuf },
    /// List a mnemonic's wallets as lines of INDEX,ADDRESS. The list holds no secret.
    Addresses {
        #[command(flatten)]
        words: mnemonic::Words,
        #[arg(long, default_value_t = 0, value_name = "INDEX")]
        first: u32,
        #[arg(long)]
        count: u32,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Create the key file of one of a mnemonic's wallets, and print its address. It tells nothing of the others.
    Derive {
        #[command(flatten)]
        words: mnemonic::Words,
        #[arg(long)]
        index: u32,
        file: PathBuf,
    },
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
            Self::Mnemonic { file } => mnemonic::create(&file)?.wallet(0)?.address(),
            Self::Addresses { words, first, count, out } => return list(&words.open()?, first, count, &out),
            Self::Derive { words, index, file } => {
                let secret = words.open()?.secret(index)?;
                seed::write(&file, &secret)?;
                Wallet::from_seed(&secret).address()
            }
        };
        Ok(Printout::new(address.to_string(), json!({ "address": address })))
    }
}

/// It never replaces a file, which by a slip could be the mnemonic.
fn list(tree: &Tree, first: u32, count: u32, out: &Path) -> Result<Printout> {
    let end = first.checked_add(count).filter(|&end| end <= WALLETS);
    let indices = first..end.with_context(|| format!("a mnemonic's last wallet is {}", WALLETS - 1))?;
    let write = || {
        ensure!(!out.exists(), "there is a file of that name");
        let draft = Draft::new(out, files::PUBLIC)?;
        let mut file = BufWriter::new(draft.file());
        for index in indices {
            writeln!(file, "{index},{}", tree.wallet(index)?.address())?;
        }
        file.into_inner().map_err(|error| error.into_error())?;
        Ok(draft.create()?)
    };
    write().with_context(|| format!("cannot create {}", out.display()))?;
    Ok(Printout::new(format!("Wrote {count} addresses to {}.", out.display()), json!({ "addresses": count })))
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
