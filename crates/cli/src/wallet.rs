//! Wallets' key files, and the ways to name a wallet on the command line.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_node::devnet;
use tessel_node::files::{self, Draft};
use tessel_protocol::{Address, Chain, DevelopmentWallet, Wallet};

use crate::keyfile::{self, KeyFile};
use crate::mnemonic::{self, Tree, WALLETS};
use crate::passwords::Protection;
use crate::printout::Printout;
use crate::shares;

/// Make a wallet or many, or show an address.
#[derive(Subcommand)]
pub enum Command {
    /// Create a key file that only you can read, and print its address.
    New {
        file: PathBuf,
        #[command(flatten)]
        protection: Protection,
    },
    /// Put a key file, or a share, under a new password.
    Password {
        file: PathBuf,
        /// A file that holds the new password. [default: ask at the terminal]
        #[arg(long, value_name = "FILE")]
        new_password_file: Option<PathBuf>,
    },
    Share(shares::Generation),
    /// Print the address of a key file, or of dev:K.
    Address {
        wallet: String,
    },
    /// Create a file of 24 words (BIP-39) from which any number of wallets follow, and print wallet 0's address.
    Mnemonic {
        file: PathBuf,
    },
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
        #[command(flatten)]
        protection: Protection,
    },
}

impl Command {
    pub fn run(self) -> Result<Printout> {
        let address = match self {
            Self::New { file, protection } => keyfile::create_wallet(&file, &rand::random(), &protection)?,
            Self::Password { file, new_password_file } => {
                let address = keyfile::change_password(&file, new_password_file.as_deref())?;
                let text = format!(
                    "{} has its new password. Replace your backups, which open as before.",
                    file.display()
                );
                return Ok(Printout::new(&text, json!({ "address": address })).with_essence(text));
            }
            Self::Share(generation) => generation.run()?,
            Self::Address { wallet } => Named::parse(&wallet)?.address()?,
            Self::Mnemonic { file } => mnemonic::create(&file)?.wallet(0)?.address(),
            Self::Addresses { words, first, count, out } => return list(&words.open()?, first, count, &out),
            Self::Derive { words, index, file, protection } => {
                keyfile::create_wallet(&file, &words.open()?.secret(index)?, &protection)?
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

/// Refuses a development wallet however it was named, as when its address is left in a script from a trial.
pub fn check_payee(payee: Address, chain: &Chain) -> Result<()> {
    check_payee_use(payee, devnet::is_development(chain))
}

pub fn check_payee_use(payee: Address, is_development_chain: bool) -> Result<()> {
    let Some(wallet) = (!is_development_chain).then(|| DevelopmentWallet::at(payee)).flatten() else {
        return Ok(());
    };
    Err(wallet).context("the payee is a development wallet")
}

/// Even with a typing mistake. A file of that name could hold anything, such as an id that would pass for a key.
fn is_like_an_address(name: &str) -> bool {
    let name = crate::table::trim(name).to_lowercase();
    name.starts_with("tsl1") && name.len() > 50 && name.chars().all(char::is_alphanumeric)
}

/// A wallet as a person names it. No error quotes the name, which by a slip may be a secret.
pub enum Named {
    Development(u32),
    Address(Address),
    File(PathBuf),
}

impl Named {
    pub fn parse(name: &str) -> Result<Self> {
        if let Some(number) = name.strip_prefix("dev:") {
            Ok(Self::Development(number.parse().context("that is not like dev:0")?))
        } else if !is_like_an_address(name) && Path::new(name).exists() {
            Ok(Self::File(name.into()))
        } else {
            let name = crate::table::trim(name);
            ensure!(
                !crate::request::is_uri(name),
                "that is a payment request, which `send` and `verify` take as --request"
            );
            ensure!(
                name.to_lowercase().starts_with("tsl1"),
                "that is no file, and is neither like dev:0 nor like tsl1..."
            );
            Ok(Self::Address(Address::entered(name)?))
        }
    }

    pub fn open(&self) -> Result<Wallet> {
        match self {
            Self::Development(number) => Ok(Wallet::dev(*number)),
            Self::Address(_) => {
                bail!("an address cannot sign; give its key file, as ./NAME if that is named for the address")
            }
            Self::File(path) => KeyFile::read(path)?.wallet(crate::passwords::of),
        }
    }

    pub fn address(&self) -> Result<Address> {
        match self {
            Self::Development(number) => Ok(Wallet::dev(*number).address()),
            Self::Address(address) => Ok(*address),
            Self::File(path) => Ok(KeyFile::read(path)?.address()),
        }
    }

    pub fn file(&self) -> Option<&Path> {
        if let Self::File(path) = self { Some(path) } else { None }
    }

    /// The address, if this wallet may be used on the chain.
    pub fn address_on(&self, chain: &Chain) -> Result<Address> {
        self.check_on(chain).and_then(|()| self.address())
    }

    pub fn check_on(&self, chain: &Chain) -> Result<()> {
        self.check_use(devnet::is_development(chain))
    }

    pub fn check_use(&self, is_development_chain: bool) -> Result<()> {
        match self {
            Self::Development(number) if !is_development_chain => bail!(DevelopmentWallet(*number)),
            _ => Ok(()),
        }
    }
}
