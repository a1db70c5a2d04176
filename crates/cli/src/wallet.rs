//! Wallets' key files, and the ways to name a wallet on the command line.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde_json::json;
use tessel_client::{Nodes, Payer};
use tessel_node::devnet;
use tessel_node::files::{self, Draft};
use tessel_protocol::{Address, Chain, DevelopmentWallet, Payee, SignedTransfer, Transfer, Wallet};

use crate::keyfile::{self, KeyFile};
use crate::mnemonic::{self, Tree, WALLETS};
use crate::passwords::Protection;
use crate::printout::{Printout, warn};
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
        /// Print an address that carries this tag, for one customer to pay to.
        #[arg(long)]
        tag: Option<u64>,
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
            Self::New { file, protection } => {
                keyfile::create_wallet(&file, &tessel_protocol::new_secret(), &protection)?
            }
            Self::Password { file, new_password_file } => {
                let address = keyfile::change_password(&file, new_password_file.as_deref())?;
                let text = format!(
                    "{} has its new password. Replace your backups, which open as before.",
                    file.display()
                );
                return Ok(Printout::new(&text, json!({ "address": address })).with_essence(text));
            }
            Self::Share(generation) => generation.run()?,
            Self::Address { wallet, tag } => {
                let (wallet, tag) = Named::payee(&wallet, tag)?;
                let payee = Payee { address: wallet.address()?, tag };
                let mut json = json!({ "address": payee.address });
                if let Some(tag) = tag {
                    (json["tag"], json["tagged"]) = (tag.to_string().into(), payee.to_string().into());
                }
                return Ok(Printout::new(payee.to_string(), json));
            }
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
    begins_as_an_address(&name) && name.len() > 50 && name.chars().all(char::is_alphanumeric)
}

fn begins_as_an_address(name: &str) -> bool {
    ["tsl1", "tslt1"].iter().any(|prefix| name.to_lowercase().starts_with(prefix))
}

/// The key that signs a command's payments, and the account that they come from.
#[derive(clap::Args)]
pub struct Source {
    /// The payer: a key file, or dev:K for development wallet K.
    #[arg(long, value_name = "WALLET")]
    from: String,
    /// Pay from this account, whose spending key --from is.
    #[arg(long, value_name = "ADDRESS")]
    account: Option<String>,
}

pub struct Signer {
    pub key: Wallet,
    pub account: Address,
}

impl Source {
    /// The key's name, and the account unless it is the key's own.
    pub fn parse(&self) -> Result<(Named, Option<Address>)> {
        let account = self.account.as_deref().map(|it| Named::parse(it)?.address()).transpose();
        Ok((Named::parse(&self.from).context("--from")?, account.context("--account")?))
    }

    pub fn open(&self) -> Result<(Named, Signer)> {
        let (from, account) = self.parse()?;
        let key = from.open().context("--from")?;
        Ok((from, Signer { account: account.unwrap_or_else(|| key.address()), key }))
    }
}

impl Signer {
    pub fn payer(self, nodes: &Nodes) -> Payer {
        Payer::new(nodes.clone(), self.key).for_account(self.account)
    }

    /// What its transfers name as their signer.
    pub fn spending_key(&self) -> Option<Address> {
        Some(self.key.address()).filter(|&key| key != self.account)
    }

    pub fn sign_with_salt(&self, transfer: Transfer, salt: [u8; 32]) -> SignedTransfer {
        SignedTransfer { signer: self.spending_key(), ..self.key.sign_with_salt(transfer, salt) }
    }
}

/// A wallet as a person names it. By a slip that may be a secret, so no error quotes it unless it is plainly a file's name.
pub enum Named {
    Development(u32),
    Address(Address),
    File(PathBuf),
}

impl Named {
    /// Where a tag could only be lost.
    pub fn parse(name: &str) -> Result<Self> {
        let (named, tag) = Self::payee(name, None)?;
        ensure!(
            tag.is_none(),
            "that address carries a tag, so its account is shared; give one that begins with tsl1"
        );
        Ok(named)
    }

    /// For a look at an account. A tagged address means all of it.
    pub fn account(name: &str) -> Result<Self> {
        let (named, tag) = Self::payee(name, None)?;
        if let Some(tag) = tag {
            warn(&format!("this is about the whole account, and not only its tag {tag}"));
        }
        Ok(named)
    }

    /// With the tag that the address carries, or else the one that was given beside it.
    pub fn payee(name: &str, tag: Option<u64>) -> Result<(Self, Option<u64>)> {
        if let Some(number) = name.strip_prefix("dev:") {
            return Ok((Self::Development(number.parse().context("that is not like dev:0")?), tag));
        }
        if !is_like_an_address(name) && Path::new(name).exists() {
            return Ok((Self::File(name.into()), tag));
        }
        let name = crate::table::trim(name);
        ensure!(
            !crate::request::is_uri(name),
            "that is a payment request, which `send` and `verify` take as --request"
        );
        if !begins_as_an_address(name) {
            let is_shown = name.len() < 64 && crate::arguments::has_a_files_extension(name.as_ref());
            bail!(
                "{} is no file, and is neither like dev:0 nor like tsl1...",
                if is_shown { name } else { "that" }
            );
        }
        let Payee { address, tag } = Payee::entered(name)?.with_tag(tag)?;
        Ok((Self::Address(address), tag))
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
