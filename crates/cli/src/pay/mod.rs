//! Paying each row of a file once.

mod books;
mod columns;
mod ending;
mod funds;
mod numbered;
mod orders;
mod payees;
mod payroll;
mod plan;
mod progress;
mod sending;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tessel_client::Nodes;
use tessel_node::files::{self, Draft};
use tessel_protocol::Receipt;

use crate::crossings;
use crate::journal::{Journal, Places};
use crate::patience::latest_proof;
use crate::printout::{Format, Printout};
use crate::remote::{Remote, diagnose};
use crate::send::Books;
use crate::wallet::Source;
use orders::{File, Order};
use payroll::Payroll;
use plan::Planner;
use progress::Progress;
use sending::{Rest, Sender};

/// Pay each row of a CSV file once, and verify every receipt.
///
/// Under the header order,to,amount,tag each row is one of the account's numbered orders, which the chain pays once,
/// from whichever machines. The tag is optional, and the columns may come in any order, among others. The whole file,
/// and the wallet's funds, are checked before anything is paid. Then a row that is refused is named, and holds up no other.
///
/// Exits 0 once every row has a receipt. If it fails or is killed, run it again, and it pays what is left.
///
/// With a column `id` in place of `order`, or with no header, a row is id,to,amount or id,to,amount,tag, and an id is any name. It is paid
/// once, whichever file or `tessel send --id` names it. That rests on the journal of `tessel send`. Nothing is paid if
/// a row is equal to a payment of the wallet that the journal lacks.
#[derive(clap::Args)]
pub struct Arguments {
    /// The payments, up to a million.
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    books: Books,
    /// The most to burn for one row. [default: ten times the fee for paying a new account]
    #[arg(long)]
    max_fee: Option<u64>,
    /// What your books say that the rows add up to. A file with another sum is refused, since it may have been cut short.
    /// One with this sum needs no line break after its last amount.
    // It gains the refusal of any file that has lost a row or an amount's digit. Off, since only the file's maker knows the
    // sum. Give it in every script. See journal/561.
    #[arg(long, value_name = "UNITS")]
    total: Option<u128>,
    /// Only check the file, its payees and the funds, and say what would be paid. Exits 1 if the funds are short, or a
    /// row's tag, its fee or the key would be refused. It does not look for orders that are cancelled or paid with other terms.
    // It gains a look at the total before any money moves. Off, since the command is there to pay. Give it first for
    // each new file. See journal/151.
    #[arg(long, conflicts_with = "receipts")]
    check: bool,
    /// Once all are paid, write a new file with each row's id or order, and its receipt, as JSON on a line.
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// Give up once no row has been paid for this long.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
}

impl Arguments {
    pub async fn run(self, format: Format) -> Result<Printout> {
        const UNSENT: &str = "nothing was sent";
        let (from, payer) = self.source.open()?;
        let nodes = self.remote.connect_within(self.timeout).await?;
        let (chain, patience) = (nodes.chain(), Duration::from_secs(self.timeout.into()));
        let read = || {
            from.check_on(chain)?;
            let file = orders::read(&self.file, self.total, chain, payer.account)?;
            self.receipts.as_deref().map(begin_receipts).transpose().map(|_| file)
        };
        let places = Places { chain: chain.id(), wallet: payer.account };
        let entries = match read().context(UNSENT)? {
            File::Named(entries) => entries,
            File::Numbered(rows, rounded) => {
                let (all, at) = (Vec::from_iter(rows.iter().map(|it| it.1)), |row: usize| {
                    orders::at(&self.file, rows[row].0)
                });
                let journal = Journal::existing(places, from.file(), self.books.journal.as_deref());
                crossings::check_orders(
                    &all,
                    journal,
                    self.books.reconciled,
                    &nodes,
                    payer.account,
                    patience,
                    at,
                )
                .await
                .context(UNSENT)?;
                if let Some(row) = rounded {
                    crossings::check_round_order(all[row], &nodes, payer.account, patience)
                        .await
                        .with_context(|| format!("{UNSENT}: {}", at(row)))?;
                }
                return Ok(self.pay_numbered(rows, payer, &nodes, format).await?.on(chain));
            }
        };
        let apart = &self.books.apart_from;
        let prepare = async {
            let mut journal = Journal::open(places, from.file(), self.books.journal.as_deref(), false)?;
            journal.take_turn(Instant::now() + patience).await?;
            journal.take_all_ids(Instant::now() + patience).await?;
            let orders =
                orders::identify(entries, &self.file, &journal, apart, &nodes, payer.account, patience);
            anyhow::Ok((orders.await?, journal))
        };
        let (orders, journal) = prepare.await.context(UNSENT)?;
        let payroll =
            Payroll::load(&orders, &journal, crate::send::present_slot(chain, None)).context(UNSENT)?;
        let planner = Planner::new(self.max_fee, payer.spending_key().is_some());
        let (earlier, began, only_checks) = (payroll.paid(), Instant::now(), self.check);
        if !only_checks {
            journal.bar_earlier_builds(orders.iter().map(|it| (&*it.name, it.id))).context(UNSENT)?;
            format.progress(&format!(
                "{} Paying the other {}...",
                describe(&payroll),
                orders.len() - earlier
            ));
        }
        let progress = Progress::new(earlier, orders.len(), if only_checks { Format::Json } else { format });
        let (signer, reconciled) = (journal.batch_signer().context(UNSENT)?, self.books.reconciled);
        let mut sender = Sender {
            payroll,
            planner,
            signer,
            payer,
            progress,
            reconciled,
            only_checks,
            apart,
            has_checked_ids: false,
        };
        let ended = sender.run(&nodes, patience).await;
        let Sender { mut payroll, progress, payer, .. } = sender;
        drop(progress);
        let noted = payroll.note_receipts();
        let ended = diagnose(ended.and_then(|rest| noted.map(|()| rest)), nodes.home()).await;
        if only_checks {
            let rest = ended?;
            if payer.spending_key().is_some() && payroll.paid() < orders.len() {
                let settings =
                    latest_proof(&nodes, payer.account, patience).await?.and_then(|it| it.settings);
                funds::check_key(&payer, settings.map(|it| it.policy).unwrap_or_default())?;
            }
            return Ok(report_check(&payroll, rest).on(chain));
        }
        ended.with_context(|| {
            let (paid, rows, open) = (payroll.paid(), orders.len(), payroll.unpaid().filter(|(_, tries)| !tries.is_empty()).count());
            let open = if open > 0 { format!(", and {open} more may yet be") } else { String::new() };
            format!("{paid} of {rows} rows are paid{open}, by this journal; run this command again to finish, which pays none twice")
        })?;
        if let Some(path) = self.receipts.as_deref().filter(|_| payroll.paid() == orders.len()) {
            write_receipts(path, &payroll, &nodes, patience).await.context("every row is paid")?;
        }
        let printout = report(&payroll, earlier, began.elapsed()).on(chain);
        Ok(printout.once_printed(move || journal.mark_shown(orders.iter().map(|order| &order.id))))
    }
}

fn total(orders: &[Order]) -> u128 {
    orders.iter().map(|order| u128::from(order.terms.amount)).sum()
}

fn describe(payroll: &Payroll) -> String {
    let (rows, total, paid) = (payroll.orders.len(), total(payroll.orders), payroll.paid());
    format!("Rows in the file: {rows}, for {total} units. Known to be paid already: {paid}.")
}

fn report_check(payroll: &Payroll, Rest { cost, balance }: Rest) -> Printout {
    let orders = payroll.orders.iter().map(|order| {
        let mut json = json!(order.terms);
        json["id"] = order.name.clone().into();
        json
    });
    let funds = balance.map(|balance| format!(", of the wallet's {balance}")).unwrap_or_default();
    Printout::new(
        format!(
            "{} The rest cost {cost} with fees{funds}. Nothing was sent.{}",
            describe(payroll),
            held_back(payroll)
        ),
        json!({ "orders": Vec::from_iter(orders), "paid": payroll.paid(), "cost": cost.to_string(), "unpaid": refused(payroll) }),
    )
    .exit_with((payroll.doubtful().next().is_some() || !payroll.refused.is_empty()).into())
}

/// Each row that was set aside, and what its user can do.
fn refusals<'a>(payroll: &'a Payroll) -> impl Iterator<Item = (&'a Order, String)> {
    payroll.unpaid().filter_map(|(row, tries)| {
        let advice = match tries.iter().map(|it| it.signed.transfer.last_valid_slot).max() {
            Some(slot) => format!(
                ". A transfer that was signed for it may still be paid, up to slot {slot}. Once this command no longer \
                 says so, mend the row and give it a new id"
            ),
            None => String::new(),
        };
        Some((&payroll.orders[row], format!("{}{advice}", payroll.refused.get(&row)?)))
    })
}

fn refused(payroll: &Payroll) -> Value {
    refusals(payroll)
        .map(|(order, why)| json!({ "id": order.name, "status": "refused", "error": why }))
        .collect()
}

fn held_back(payroll: &Payroll) -> String {
    let refusals =
        refusals(payroll).map(|(order, why)| format!("\nLine {}, id {}: {why}.", order.line, order.name));
    name_some(refusals) + &String::from_iter(payroll.doubtful().map(|(order, rival)| {
        format!(
            "\nLine {} was held back: transfer {}, which is not in this journal, has PAID that payee that amount with \
             its nonce. If that was this payment, delete the row. If not, pay it with `tessel send --id --again`.",
            order.line,
            rival.id()
        )
    }))
}

/// The first few lines about rows that are not paid. The JSON has all.
fn name_some(mut lines: impl Iterator<Item = String>) -> String {
    const MOST_NAMED: usize = 10;
    let named = String::from_iter(lines.by_ref().take(MOST_NAMED));
    match lines.count() {
        0 => named,
        more => format!("{named}\nWith --json, {more} more are named."),
    }
}

fn report(payroll: &Payroll, earlier: usize, took: Duration) -> Printout {
    let doubtful = payroll.doubtful().map(|(order, rival)| json!({ "id": order.name, "rival": rival.id() }));
    let tally =
        Tally { rows: payroll.orders.len(), amount: total(payroll.orders), paid: payroll.paid(), earlier };
    tally.report(took, &held_back(payroll), [("held_back", doubtful.collect()), ("unpaid", refused(payroll))])
}

/// How a run has ended, for a file of either kind.
struct Tally {
    rows: usize,
    amount: u128,
    paid: usize,
    earlier: usize,
}

impl Tally {
    /// The text and the named lists are about the rows that are not paid.
    fn report(
        self,
        took: Duration,
        text: &str,
        lists: impl IntoIterator<Item = (&'static str, Value)>,
    ) -> Printout {
        let (Self { rows, amount, paid, earlier }, seconds) = (self, took.as_secs_f64());
        let text = format!(
            "{paid} of {rows} rows are paid, with verified receipts. This run got {} of them in {seconds:.1} s.{text}",
            paid - earlier
        );
        let (amount, wait_ms) = (amount.to_string(), took.as_millis() as u64);
        let mut json =
            json!({ "rows": rows, "paid": paid, "earlier": earlier, "amount": amount, "wait_ms": wait_ms });
        lists.into_iter().for_each(|(name, list)| json[name] = list);
        Printout::new(text.clone(), json).with_essence(text).exit_with((paid < rows).into())
    }
}

/// It never replaces a file, which by a slip could be the key or the payroll.
fn begin_receipts(path: &Path) -> Result<Draft<'_>> {
    ensure!(!path.exists(), "--receipts: {} is there already; name a new file", path.display());
    Draft::new(path, files::PUBLIC).with_context(|| format!("--receipts: cannot create {}", path.display()))
}

async fn write_receipts(path: &Path, payroll: &Payroll<'_>, nodes: &Nodes, patience: Duration) -> Result<()> {
    // The journal keeps no handovers, since each receipt would have them all.
    let mut epoch = 0;
    payroll.receipts(|_, receipt| {
        epoch = epoch.max(receipt.finality.header.epoch());
        Ok(())
    })?;
    nodes.ask(Instant::now() + patience, |client| client.chain_in(epoch)).await?;
    let draft = begin_receipts(path)?;
    let mut file = BufWriter::new(draft.file());
    let written = payroll.receipts(|order, receipt| {
        let handovers = nodes.home().verifier().handovers(receipt.finality.header.epoch());
        Ok(writeln!(file, "{}", json!({ "id": order.name, "receipt": Receipt { handovers, ..receipt } }))?)
    });
    let written = written.and_then(|()| Ok(file.flush()?));
    drop(file);
    written.and_then(|()| Ok(draft.create()?)).with_context(|| format!("cannot write {}", path.display()))
}
