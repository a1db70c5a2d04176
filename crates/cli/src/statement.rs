//! An account's transfers: those of a period, and new ones as they come.

use std::cell::Cell;
use std::io::{self, ErrorKind, Write, stdout};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tessel_client::{
    Client, Error, MAX_ADDRESSES, Period, Posting, Standing, Utc, Verifier, is_cancellation,
};
use tessel_protocol::{Address, Choice, Height, Receipt, Serial, Transfer};

use crate::explain;
use crate::printout::{Format, Printout, warn};
use crate::remote::{Prover, Recency, Remote, diagnose};
use crate::wallet::Named;

const CSV_HEADER: &str = "height,time,id,from,to,amount,fee,nonce,tag,account,balance,order\n";
/// A node whose last block is older than this is behind, or the chain has stalled.
const STALE: Duration = Duration::from_secs(30);
/// While a turn brings so many, reading the list from another node too would only take processors from it.
const BRISK_POSTINGS: usize = 500;
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct History {
    /// An address, a key file, or dev:K.
    #[arg(required = true)]
    wallet: Option<String>,
    #[command(flatten)]
    prover: Prover,
    /// Begin with the block at this height. [default: 1]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u32>,
    /// End with the block at this height. [default: the node's latest]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<u32>,
    /// Begin on this date in UTC, such as 2027-01-01, or at a time such as 2027-01-01T09:00+01:00.
    #[arg(long, value_name = "DATE")]
    since: Option<Utc>,
    /// End just before this date or time.
    #[arg(long, value_name = "DATE")]
    before: Option<Utc>,
    #[command(flatten)]
    style: Style,
}

/// Print each transfer from or to some wallets as it becomes final, until interrupted.
///
/// Each is verified, and printed once proved balances show that none before it was left out. If a node fails, it goes
/// on at the next with no gap or repeat. It ends if any of the nodes proves a fork.
#[derive(clap::Args)]
pub struct Watch {
    /// Up to 100 addresses, key files, or dev:K. A transfer between two of them has a line for each.
    #[arg(required = true, num_args = 1..=MAX_ADDRESSES)]
    wallets: Vec<String>,
    #[command(flatten)]
    remote: Remote,
    /// Begin with the block at this height. [default: the next]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u32>,
    #[command(flatten)]
    style: Style,
}

#[derive(clap::Args)]
struct Style {
    /// Print CSV, with a header.
    // It gains a file for a spreadsheet. Off, since people read the text more easily. Give it to import a statement
    // into your books. See journal/150.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print JSON, with each transfer's receipt for `tessel verify`.
    // It gains a proof that can be kept. Off, since a line is then 5 to 40 times as long. Turn it on for an audit. See
    // journal/150.
    #[arg(long, conflicts_with = "csv")]
    receipts: bool,
}

impl History {
    /// What is given before a subcommand would be ignored.
    pub fn check_unused(&self) -> Result<()> {
        let is_unused =
            self.wallet.is_none() && self.from.or(self.to).is_none() && self.since.or(self.before).is_none();
        ensure!(is_unused, "give either a wallet, or a subcommand and then its options");
        Ok(())
    }

    pub async fn run(self, format: Format) -> Result<Printout> {
        let Self { wallet, prover, from, to, since, before, style } = self;
        let wallet = Named::account(&wallet.context("name a wallet")?)?;
        ensure!(from.zip(to).is_none_or(|(from, to)| from <= to), "--from is above --to");
        ensure!(
            since.zip(before).is_none_or(|(since, before)| since < before),
            "--since is not before --before"
        );
        let period = Period { from: from.map(Height), to: to.map(Height), since, before };
        let asked = Utc::now();
        let is_open = to.is_none() && before.is_none_or(|end| end > asked);
        let lately = Cell::new(0);
        let print = async |client: &Client, address, recency: Recency| {
            if is_open {
                recency.wait_for(client, address).await?;
            }
            let (mut lines, mut count) = (style.header(), 0);
            let post = |posting| {
                lines += &style.line(posting, format, client.verifier());
                count += 1;
                lately.set(lately.get() + 1);
            };
            let [opening, closing] = client.read_statement(address, period, post).await?;
            let (height, time) = (closing.height, Utc(closing.time));
            if is_open && closing.time + STALE.max(client.chain().slot_duration() * 3) < asked.0 {
                bail!(Error::Undecided(format!(
                    "the node's last block, at height {height}, is from {time}, so the list could be short; ask another \
                     node, check this machine's clock, or give --to {height} to end there"
                )));
            }
            if is_open {
                recency.check(Some(height))?;
            }
            // Only now, so that no part of a list can be taken for the whole.
            write(&lines)?;
            let summary = summary(address, count, &opening, &closing);
            match closing.find(address) {
                Some(_) => format.progress(&summary),
                None => warn(&summary),
            }
            if is_open && before.is_some() {
                warn(&format!("the period has not ended, so the list stops at {time}"));
            }
            format.progress(&format!("On the chain {}.", explain::chain(client.chain())));
            Ok(Printout::nothing())
        };
        prover.ask_about(&wallet, print, || lately.take() >= BRISK_POSTINGS).await
    }
}

fn summary(address: Address, count: usize, opening: &Standing, closing: &Standing) -> String {
    let end = |at: &Standing| {
        format!("{} units after height {} ({})", at.of(address).balance, at.height, Utc(at.time))
    };
    match closing.find(address) {
        None => format!("The node says that {address} had never been paid by height {}.", closing.height),
        Some(_) => format!(
            "Transfers listed: {count}. They lead from {} to {}, and both are proved.",
            end(opening),
            end(closing)
        ),
    }
}

impl Watch {
    pub async fn run(self, format: Format) -> Result<Printout> {
        let wallets: Vec<_> = self.wallets.iter().map(|name| Named::account(name)).collect::<Result<_>>()?;
        let nodes = self.remote.connect().await?;
        let addresses: Vec<_> =
            wallets.iter().map(|it| it.address_on(nodes.chain())).collect::<Result<_>>()?;
        let mut watch = nodes.watch(&addresses, self.from.map(|from| Height(from) - 1));
        let (mut has_begun, mut refusals, mut last_error) = (false, 0, None);
        let mut unheard = Vec::new();
        loop {
            let error = match watch.next().await {
                Ok(statement) => {
                    let known = std::mem::replace(&mut unheard, watch.unheard());
                    for (url, error) in unheard.iter().filter(|it| !known.contains(it)) {
                        warn(&format!("cannot tell whether {url} knows of a fork: {error}"));
                    }
                    let mut lines = String::new();
                    if !std::mem::replace(&mut has_begun, true) {
                        let (next, chain) = (statement.closing.height + 1, explain::chain(nodes.chain()));
                        format.progress(&format!("Watching from height {next} on the chain {chain}."));
                        lines = self.style.header();
                    }
                    lines.extend(
                        statement
                            .postings
                            .into_iter()
                            .map(|it| self.style.line(it, format, nodes.home().verifier())),
                    );
                    if !write(&lines)? {
                        return Ok(Printout::nothing());
                    }
                    (refusals, last_error) = (0, None);
                    continue;
                }
                Err(fork @ Error::Forked(_)) => bail!("{fork}, which `tessel evidence --out FILE` saves"),
                Err(conflict @ Error::TwoPasts { .. }) => bail!(conflict),
                Err(Error::Diverged) => {
                    bail!("two nodes prove different final blocks; stop crediting and paying")
                }
                Err(error) => error,
            };
            let is_lacking = matches!(&error, Error::Node(it) if ["history_unavailable", "no_statements"].contains(&&*it.code));
            refusals = if has_begun && error.is_passing() && !is_lacking { 0 } else { refusals + 1 };
            if refusals == nodes.clients().len() {
                return diagnose(Err(error.into()), nodes.home()).await;
            }
            if last_error.replace(error.clone()).as_ref() != Some(&error) {
                warn(&format!("{error}; still watching"));
            }
            tokio::time::sleep(RETRY_AFTER / nodes.clients().len() as u32).await;
        }
    }
}

impl Style {
    fn header(&self) -> String {
        if self.csv { CSV_HEADER.into() } else { String::new() }
    }

    /// No cell is text of a user's, so none needs quotes, and no spreadsheet can take one for a formula.
    fn line(
        &self,
        Posting { account, time, receipt }: Posting,
        format: Format,
        verifier: &Verifier,
    ) -> String {
        let (transfer, height, time) = (receipt.transfer, receipt.finality.header.height, Utc(time));
        let (Transfer { from, to, amount, fee, nonce, tag, .. }, id) = (transfer, transfer.id());
        let (address, balance) = (account.address, account.balance);
        let order =
            if let Serial::Order(number) = transfer.serial() { Some(number.to_string()) } else { None };
        // A wage has a number in that range too.
        let order = order.filter(|_| !from.is_weak());
        let change = Choice::of(&transfer).filter(|_| matches!(transfer.serial(), Serial::Settings(_)));
        if self.csv {
            let order = order.unwrap_or_default();
            let tag = tag.map(|tag| tag.to_string()).unwrap_or_default();
            return format!(
                "{height},{time},{id},{from},{to},{amount},{fee},{nonce},{tag},{address},{balance},{order}\n"
            );
        }
        if format == Format::Json || self.receipts {
            let mut json = json!({
                "height": height,
                "index": receipt.index,
                "time": time.to_string(),
                "id": id,
                "transfer": transfer,
                "account": address,
                "balance": balance.to_string(),
            });
            order.into_iter().for_each(|it| json["order"] = it.into());
            if self.receipts {
                let handovers = verifier.handovers(receipt.finality.header.epoch());
                json["receipt"] = json!(Receipt { handovers, ..receipt });
            }
            return format!("{json}\n");
        }
        let what = match (address == from, change) {
            (true, Some(choice)) => format!("changed its settings ({}), fee {fee}", explain::choice(choice)),
            (false, Some(_)) => format!("is the spending key of {from}"),
            (true, None) if is_cancellation(&transfer) => format!("cancelled an order, fee {fee}"),
            (true, None) => format!("paid {amount} to {to}, fee {fee}"),
            (false, None) if from.is_weak() => format!("got {amount} as a validator's wage"),
            (false, None) => format!("got {amount} from {from}"),
        };
        let tag = tag.filter(|_| change.is_none()).map(|tag| format!(", tag {tag}")).unwrap_or_default();
        let order = order.map(|number| format!(", order {number}")).unwrap_or_default();
        format!(
            "{time}  height {height}  {:.12} {what}{tag}{order}, balance {balance}  {id}\n",
            address.to_string()
        )
    }
}

/// False if the reader has gone away.
fn write(lines: &str) -> Result<bool> {
    let written = stdout().write_all(lines.as_bytes()).and_then(|()| stdout().flush());
    let is_gone =
        |error: io::Error| if error.kind() == ErrorKind::BrokenPipe { Ok(false) } else { Err(error) };
    written.map_or_else(is_gone, |()| Ok(true)).context("cannot write to standard output")
}
