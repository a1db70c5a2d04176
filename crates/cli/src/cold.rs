//! Paying from a key that never touches a network: build online, sign offline, and submit online.
//!
//! The online machine is not trusted. So the signer checks the file against its own genesis and key, and
//! shows a person every field that it is about to sign.

use std::io::{Write, stderr, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use serde::Serialize;
use serde_json::json;
use tessel_client::{AccountStatus, Client, Outcome};
use tessel_node::files::{SMALL, read_json};
use tessel_node::{founding::read_chain, now, seed};
use tessel_protocol::{Address, Chain, Choice, Serial, SignedTransfer, Slot, Transfer, Wallet};

use crate::mnemonic::Words;
use crate::printout::{Format, Printout};
use crate::remote::{Prover, Recency, Remote, diagnose};
use crate::send::{Delivery, Sent, present_slot};
use crate::shares::Share;
use crate::wallet::Named;
use crate::{explain, fees};

/// Pay in three steps, so that the key can stay on a machine with no network.
#[derive(Subcommand)]
pub enum Command {
    Build(Build),
    Sign(Sign),
    Submit(Submit),
}

/// Online, with no key: write an unsigned transfer.
#[derive(clap::Args)]
pub struct Build {
    #[command(flatten)]
    prover: Prover,
    /// The payer's address.
    #[arg(long, value_name = "ADDRESS")]
    from: String,
    /// The payee's address.
    #[arg(long, value_name = "ADDRESS")]
    to: String,
    /// What the payee gets.
    #[arg(long)]
    amount: u64,
    /// One of its own for each payment, since no node knows what else you have built. `tessel balance`
    /// shows the first that is unused.
    #[arg(long, required_unless_present = "order")]
    nonce: Option<u64>,
    /// Or the number of the order that it pays, if the account takes orders.
    #[arg(long, conflicts_with = "nonce", value_name = "N")]
    order: Option<u64>,
    /// The fee, on top of the amount. [default: the chain's least fee, plus its opening fee unless
    /// the node proves that the payee has an account, and a record's fee if an order may need one]
    #[arg(long)]
    fee: Option<u64>,
    /// A number for the payee, such as the one by which an exchange knows your account.
    #[arg(long)]
    tag: Option<u64>,
    /// For how many slots the transfer stays valid. The default is an hour of 4 s slots.
    #[arg(long, default_value_t = 900, value_name = "SLOTS")]
    valid_for: u32,
    /// A new file for the unsigned transfer.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Offline: show an unsigned transfer, ask for a yes, and sign it.
#[derive(clap::Args)]
pub struct Sign {
    /// What `tessel transfer build` wrote.
    unsigned: PathBuf,
    #[command(flatten)]
    signing: Signing,
    /// A new file for the signed transfer.
    #[arg(long, value_name = "FILE", required_unless_present = "folder")]
    out: Option<PathBuf>,
    /// With a share: a new folder for this transfer, which the holders carry between them. Leave the command
    /// running until it ends. The last to end writes signed.json there.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["out", "mnemonic"])]
    folder: Option<PathBuf>,
}

/// A key on a machine with no network, and a person who checks what it signs.
#[derive(clap::Args)]
pub struct Signing {
    /// This machine's own copy of the genesis.
    #[arg(long, value_name = "FILE", env = "TESSEL_GENESIS", hide_env_values = true)]
    pub genesis: PathBuf,
    /// The wallet's key file, or dev:K. With --folder, your share of its key.
    #[arg(long, value_name = "WALLET", required_unless_present = "mnemonic", conflicts_with = "mnemonic")]
    key: Option<String>,
    /// Or the mnemonic that the wallet comes from.
    #[arg(long, value_name = "FILE", requires = "index")]
    mnemonic: Option<PathBuf>,
    /// Which of the mnemonic's wallets it is.
    #[arg(long, conflicts_with = "key")]
    index: Option<u32>,
    /// A file whose first line is the mnemonic's passphrase.
    // See `Words::passphrase_file` for when to give one, and journal/61.
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    passphrase_file: Option<PathBuf>,
    /// Take the passphrase with any invisible characters that it has.
    // See `Words::passphrase_verbatim`.
    #[arg(long, requires = "passphrase_file")]
    passphrase_verbatim: bool,
    /// Refuse a higher fee. [default: ten times the chain's fee for paying a new account]
    #[arg(long)]
    pub max_fee: Option<u64>,
    /// Do not ask. Whatever is in the file gets signed.
    // It gains signing with nobody there, which was not measured. Off, since the file comes from a machine
    // that the signer does not trust. Turn it on only where something else has checked the file. See
    // journal/61.
    #[arg(long)]
    yes: bool,
}

/// Online, with no key: send a signed transfer, wait until it is final, and verify its receipt.
///
/// Exits 0 only with a verified receipt. Submitting the same file again is always safe.
#[derive(clap::Args)]
pub struct Submit {
    /// What `tessel transfer sign` wrote.
    signed: PathBuf,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    delivery: Delivery,
}

impl Command {
    pub async fn run(self, format: Format) -> Result<Printout> {
        match self {
            Self::Build(build) => build.run().await,
            Self::Sign(sign) => sign.run(),
            Self::Submit(submit) => submit.run(format).await,
        }
    }
}

impl Build {
    async fn run(mut self) -> Result<Printout> {
        let (from, to) =
            (Named::parse(&self.from).context("--from")?, Named::payee(&self.to, self.tag).context("--to")?);
        self.tag = to.1;
        let build = async |client: &Client, from, recency| {
            self.build(client, from, to.0.address_on(client.chain()).context("--to")?, recency).await
        };
        self.prover.ask_about(&from, build, || false).await
    }

    async fn build(&self, client: &Client, from: Address, to: Address, recency: Recency) -> Result<Printout> {
        let (chain, &Self { amount, tag, .. }) = (&client.present_chain().await?, self);
        let serial = self.order.map_or(Serial::Plain(self.nonce.unwrap_or(0)), Serial::Order);
        let nonce = serial.nonce().context("a nonce is below 2^62, and an order's number below 2^63")?;
        // This fails while the node is starting. Once it serves, it lacks a proof only before the first block.
        let AccountStatus { account: payer, settings, height, .. } = client.endpoint().account(from).await?;
        let has_paid_ahead = settings.is_some_and(|it| it.pieces < chain.fees().pieces_paid_by(it.fees));
        let record = if self.order.is_none() || has_paid_ahead { 0 } else { chain.fees().record() };
        let fee = match self.fee {
            Some(fee) => fee,
            None => client.fee_for(to).await?.saturating_add(record),
        };
        let mut proved = client.proved_slot(from).await.ok().flatten();
        if proved.is_none() {
            // A wallet that is not funded yet has no proof.
            let block = client.block(height).await.ok().flatten();
            proved = block.map(|it| client.verifier().latest().date_of(&it.finality.header).slot);
        }
        recency.check(Some(height))?;
        let last_valid_slot = present_slot(chain, proved) + self.valid_for;
        let transfer = Transfer { chain: chain.id(), from, to, amount, fee, nonce, last_valid_slot, tag };
        let (cost, least) = (check(&transfer, chain)?, chain.fees().least);
        ensure!(fee >= least, "the fee of {fee} is under this chain's least, {least}");
        // The node's word can only stop a file from being written, or add a warning.
        ensure!(
            nonce >= payer.nonce,
            "nonce {nonce} is used, says the node, and the payer's next is {}; make sure that it was not this payment",
            payer.nonce
        );
        write(&self.out, &transfer)?;
        let mut text = format!("Wrote {}, to be signed:\n{}", self.out.display(), describe(&transfer, chain));
        if self.order.is_none() && nonce > payer.nonce {
            text += &format!("\nIt cannot be paid before the nonces from {} are.", payer.nonce);
        }
        if let Some(number) = self.order
            && let Ok(Some(used)) = client.order(from, number).await
        {
            text += &format!(
                "\nIt will pay nothing: order {number} is used already, by transfer {}.",
                used.transfer.id()
            );
        } else if cost > payer.balance {
            text += &format!("\nIt cannot be paid yet: the payer holds only {}.", payer.balance);
        }
        Ok(Printout::new(text, json!({ "id": transfer.id(), "transfer": transfer })))
    }
}

impl Sign {
    fn run(self) -> Result<Printout> {
        let (chain, transfer) =
            (read_chain(&self.signing.genesis)?, read_json(&self.unsigned, SMALL, "an unsigned transfer")?);
        check(&transfer, &chain)?;
        fees::check(transfer.fee, &chain, self.signing.max_fee)?;
        let mut json = json!({ "id": transfer.id(), "transfer": transfer });
        let out = match (&self.folder, &self.signing.key) {
            (Some(folder), Some(key)) => {
                let share = Share::open(key.as_ref()).context("--key")?;
                self.confirm(share.address, &transfer, &chain)?;
                let signed = share.sign(transfer, folder)?;
                json["complete"] = signed.is_some().into();
                let Some(signed) = signed else {
                    let text = format!(
                        "You have signed. Take {} to the holders who are waiting. If all have signed and there is no \
                         signed.json, bring their files together, and run this again.",
                        folder.display()
                    );
                    return Ok(Printout::new(text, json).on(&chain));
                };
                signed
            }
            _ => {
                let (payer, out) = (self.signing.wallet(&chain)?, self.out.clone().context("give --out")?);
                self.confirm(payer.address(), &transfer, &chain)?;
                write(&out, &payer.sign(transfer))?;
                out
            }
        };
        let text =
            format!("Wrote {}, which anyone can submit:\n{}", out.display(), describe(&transfer, &chain));
        Ok(Printout::new(text, json).on(&chain))
    }

    fn confirm(&self, payer: Address, transfer: &Transfer, chain: &Chain) -> Result<()> {
        ensure!(payer == transfer.from, "the transfer is from {}, and this key is {payer}", transfer.from);
        self.signing.confirm(&describe(transfer, chain), chain)
    }
}

impl Signing {
    pub fn confirm(&self, description: &str, chain: &Chain) -> Result<()> {
        if !self.yes {
            write!(
                stderr(),
                "{description}\n  chain   {}\nCompare this with the order. Type yes to sign it: ",
                explain::chain(chain)
            )?;
            let mut answer = String::new();
            stdin().read_line(&mut answer)?;
            ensure!(answer.trim() == "yes", "nothing was signed");
        }
        Ok(())
    }

    pub fn wallet(&self, chain: &Chain) -> Result<Wallet> {
        match (&self.key, self.mnemonic.clone(), self.index) {
            (Some(key), ..) => {
                let key = Named::parse(key).context("--key")?;
                key.check_on(chain).and_then(|()| key.open()).context("--key")
            }
            (None, Some(mnemonic), Some(index)) => {
                let (passphrase_file, passphrase_verbatim) =
                    (self.passphrase_file.clone(), self.passphrase_verbatim);
                Words { mnemonic, passphrase_file, passphrase_verbatim }.open()?.wallet(index)
            }
            _ => bail!("give --key, or --mnemonic and --index"),
        }
    }
}

impl Submit {
    async fn run(self, format: Format) -> Result<Printout> {
        let signed: SignedTransfer = read_json(&self.signed, SMALL, "a signed transfer")?;
        self.delivery.check()?;
        let nodes = self.remote.connect_within(self.delivery.timeout).await?;
        signed.verify(nodes.chain()).context("nothing was sent")?;
        let sent = Sent::to(&nodes, &signed, self.delivery.deadline(), format).await;
        let advice = match (signed.transfer.serial(), sent.answer.as_ref().map(|it| &it.outcome)) {
            (Serial::Order(number), Ok(Outcome::Expired)) => {
                format!(
                    "build it again with --order {number}, which is safe, since the chain pays that number once"
                )
            }
            _ => explain::undecided(&signed.transfer, None, "submit the same file again"),
        };
        diagnose(self.delivery.report(sent, nodes.home().verifier(), advice), nodes.home()).await
    }
}

/// Refuses what no block could hold, or anyone could take. Returns what the transfer costs its payer.
/// The least fee may have changed since the genesis, so a signer that is offline cannot check that.
fn check(transfer: &Transfer, chain: &Chain) -> Result<u64> {
    let to = transfer.to;
    ensure!(
        !matches!(transfer.serial(), Serial::Settings(_)) || Choice::of(transfer).is_some(),
        "no payment can have this nonce, which is that of a change of settings"
    );
    ensure!(transfer.chain == chain.id(), "the transfer is for another chain than this genesis");
    ensure!(!to.is_weak(), "{to} is a key of low order, for which anyone can sign; check the address");
    crate::wallet::check_payee(to, chain)?;
    transfer.cost().context("the amount and the fee add up to 2^64 or more")
}

fn describe(transfer: &Transfer, chain: &Chain) -> String {
    format!("{}\n{}", explain::transfer(transfer), validity(transfer.last_valid_slot, chain))
}

pub fn validity(last: Slot, chain: &Chain) -> String {
    let left = match chain.start_of(last).since(now()) {
        0 => "which has come".into(),
        ms => format!("in about {} min", ms.div_ceil(60_000)),
    };
    format!("  valid   up to slot {last}, {left} by this machine's clock")
}

/// Synced, and never over another file: that could be a key, or the only record of what was signed.
pub fn write(path: &Path, value: &impl Serialize) -> Result<()> {
    seed::write_text(path, &serde_json::to_string_pretty(value)?)
}
