//! One numbered order: paying it, cancelling it and looking it up. None of this has a journal.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::{Subcommand, builder::RangedU64ValueParser};
use serde_json::json;
use tessel_client::{Cancellation, Client, Nodes, Order, Paid, PayError, Payer, is_cancellation};
use tessel_protocol::{Receipt, Serial};

use crate::explain;
use crate::printout::{Format, Printout};
use crate::remote::{Prover, Recency, Remote, diagnose};
use crate::send::Delivery;
use crate::table::{self, AS_TEXT, PLAIN_DIGITS, has_exponent, whole_number};
use crate::wallet::{Named, Source};

/// Cancel a numbered order, or look one up. `tessel send --order` and `tessel pay` pay them.
#[derive(Subcommand)]
pub enum Command {
    Cancel(Cancel),
    Show(Show),
}

/// Make sure that an order is never paid, whether or not it has been sent.
///
/// Exits 0 with a verified receipt, which proves that, and 1 if the order was paid first. It is safe to repeat.
#[derive(clap::Args)]
pub struct Cancel {
    #[arg(value_parser = number())]
    number: u64,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    fees: Fees,
    #[command(flatten)]
    delivery: Delivery,
}

/// Show how an order has ended, with no key. Exits 0 only if it was paid.
#[derive(clap::Args)]
pub struct Show {
    #[arg(value_parser = number())]
    number: u64,
    /// The payer: an address, a key file, or dev:K.
    #[arg(long, alias = "from", value_name = "WALLET")]
    account: String,
    #[command(flatten)]
    prover: Prover,
    /// Save the receipt, for `tessel verify`.
    #[arg(long, value_name = "FILE")]
    receipt: Option<std::path::PathBuf>,
}

#[derive(clap::Args)]
pub struct Fees {
    /// The fee: exactly this, whatever the node says. [default: the chain's least fee, plus the fees for
    /// opening an account or a record if that is needed; or what the node says would get in, if blocks are full]
    #[arg(long)]
    pub fee: Option<u64>,
    /// The most to burn, even with --fee. [default: ten times the fee for paying a new account]
    #[arg(long)]
    pub max_fee: Option<u64>,
}

impl Fees {
    pub fn apply(&self, payer: Payer) -> Payer {
        self.fee.into_iter().fold(self.max_fee.into_iter().fold(payer, Payer::with_max_fee), Payer::with_fee)
    }
}

pub fn number() -> RangedU64ValueParser {
    RangedU64ValueParser::new().range(..=Serial::LAST_ORDER)
}

/// Zeros before it, a `#` and an export's `="17"` change no number, so none of these can pay one twice.
pub fn read_number(cell: &str) -> Result<u64> {
    ensure!(!has_exponent(cell), "the order's number has been rounded by a spreadsheet; {AS_TEXT}");
    let digits = cell.trim_start_matches(['#', '=', '"', '\'']).trim_end_matches('"');
    table::check_exact(digits)?;
    whole_number(digits).filter(|&number| number <= Serial::LAST_ORDER).with_context(|| {
        format!("the order is not a whole number below 2^63; {PLAIN_DIGITS}, or call the column `id` if it holds names")
    })
}

impl Command {
    pub async fn run(self) -> Result<Printout> {
        match self {
            Self::Cancel(cancel) => cancel.run().await,
            Self::Show(show) => show.run().await,
        }
    }
}

impl Cancel {
    async fn run(self) -> Result<Printout> {
        let (from, signer) = self.source.open()?;
        self.delivery.check()?;
        let nodes = self.remote.connect_within(self.delivery.timeout).await?;
        from.check_on(nodes.chain())?;
        let (payer, verifier) = (self.fees.apply(signer.payer(&nodes)), nodes.home().verifier());
        match payer.cancel(self.number, self.delivery.deadline()).await {
            Ok(Cancellation::Cancelled(receipt)) => {
                self.delivery.show(receipt, verifier, "", json!({ "cancelled": true }))
            }
            Ok(Cancellation::TooLate(receipt)) => {
                Ok(refused("it is too late to cancel this order", "paid", &receipt))
            }
            Err(error) => failed(error, &nodes, "the order may still be paid; run this command again").await,
        }
    }
}

impl Show {
    async fn run(self) -> Result<Printout> {
        let look_up = async |node: &Client, account, recency: Recency| {
            recency.wait_for(node, account).await?;
            // Asked first, so that the node cannot catch up between the two.
            let latest = node.proved_slot(account).await?;
            let Some(receipt) = node.order(account, self.number).await? else {
                if let Some(slot) = latest {
                    node.check_current(slot).await?;
                }
                bail!(
                    "the node says that this order is not paid; it still may be, until `tessel order cancel` has ended it"
                )
            };
            let is_cancelled = is_cancellation(&receipt.transfer);
            let json = json!({ "cancelled": is_cancelled });
            let shown = crate::send::show(receipt, node.verifier(), self.receipt.as_deref(), "", json)?;
            Ok(shown.answer_with(is_cancelled.into()))
        };
        self.prover.ask_about(&Named::parse(&self.account).context("--account")?, look_up, || false).await
    }
}

pub async fn send(
    payer: Payer,
    order: Order,
    nodes: &Nodes,
    delivery: &Delivery,
    format: Format,
) -> Result<Printout> {
    format.progress(&format!("Sending order {}, and waiting for finality...", order.number));
    let began = Instant::now();
    match payer.signing_apart().pay(order, delivery.deadline()).await {
        Ok(Paid { receipt, is_repeat }) => {
            delivery.paid(receipt, nodes.home().verifier(), (!is_repeat).then(|| began.elapsed()))
        }
        Err(error) => {
            let advice =
                "the order may still be paid; run this command again, or end it with `tessel order cancel`";
            failed(error, nodes, advice).await
        }
    }
}

/// `advice` is for an end that nothing proves.
pub async fn failed(error: PayError, nodes: &Nodes, advice: &str) -> Result<Printout> {
    let (status, text) = (status_of(&error), error.to_string());
    let printout = match error {
        PayError::OtherTerms(receipt) | PayError::Cancelled(receipt) => refused(&text, status, &receipt),
        PayError::Refused(problem) => {
            let text = format!("Refused: {problem}.\nNothing is proved: {advice}.");
            let json = json!({ "status": status, "code": problem.code, "error": text, "undecided": advice });
            Printout::new(&text, json).with_essence(text).exit_with(1)
        }
        PayError::Undecided(error) => {
            return diagnose(Err(error).context(advice.to_owned()), nodes.home()).await;
        }
    };
    Ok(printout.on(nodes.chain()))
}

/// For programs.
pub fn status_of(error: &PayError) -> &'static str {
    match error {
        PayError::OtherTerms(_) => "other_terms",
        PayError::Cancelled(_) => "cancelled",
        PayError::Refused(_) => "refused",
        PayError::Undecided(_) => "undecided",
    }
}

/// Its JSON has no `receipt`, which a script could take for that of what it asked for.
fn refused(why: &str, status: &str, Receipt { transfer, .. }: &Receipt) -> Printout {
    let text = format!("error: {why}. Its number was used by:\n{}", explain::transfer(transfer));
    let json = json!({ "status": status, "error": why, "paid": transfer });
    Printout::new(&text, json).with_essence(text).exit_with(1)
}
