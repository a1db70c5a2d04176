//! Paying a file of numbered orders. The chain knows which are paid, so this keeps nothing.

use std::collections::{BTreeMap, HashSet};
use std::io::{BufWriter, Write};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::StreamExt;
use serde_json::json;
use tessel_client::{Error, Nodes, Order, Paid, PayError};
use tessel_protocol::Receipt;

use super::funds::{Funds, Verdict};
use super::progress::Progress;
use super::{Arguments, Tally, begin_receipts, name_some};
use crate::orders::{Fees, status_of};
use crate::printout::{Format, Printout};
use crate::remote::diagnose;
use crate::wallet::Signer;

/// Each order, with its line.
pub type Rows = Vec<(usize, Order)>;

impl Arguments {
    pub(super) async fn pay_numbered(
        &self,
        rows: Rows,
        signer: Signer,
        nodes: &Nodes,
        format: Format,
    ) -> Result<Printout> {
        let (began, patience) = (Instant::now(), Duration::from_secs(self.timeout.into()));
        let total: u128 = rows.iter().map(|(_, order)| u128::from(order.amount)).sum();
        let about = format!("Rows in the file: {}, for {total} units.", rows.len());
        let funds = Funds { rows: &rows, signer: &signer, nodes, patience };
        if self.check {
            return check(funds, self.max_fee, &about, total).await;
        }
        if !diagnose(funds.check_roughly().await, nodes.home()).await.context("nothing was sent")? {
            format.progress(
                "Some rows are paid already. The nodes are too slow to say whether the funds cover the rest.",
            );
        }
        let payer = Fees { fee: None, max_fee: self.max_fee }.apply(signer.payer(nodes));
        format.progress(&format!("{about} Paying those that are not paid yet..."));
        let draft = self.receipts.as_deref().map(begin_receipts).transpose()?;
        let mut file = draft.as_ref().map(|it| BufWriter::new(it.file()));
        let mut progress = Progress::new(0, rows.len(), format);
        let (mut paid, mut earlier, mut failures) = (HashSet::new(), 0, BTreeMap::new());
        let mut ends = pin!(payer.pay_all(rows.iter().map(|(_, order)| *order), patience));
        while let Some((order, end)) = ends.next().await {
            match end {
                Ok(Paid { receipt, is_repeat }) => {
                    paid.insert(order.number);
                    earlier += usize::from(is_repeat);
                    progress.show(paid.len());
                    let Some(file) = &mut file else { continue };
                    let handovers = nodes.home().verifier().handovers(receipt.finality.header.epoch());
                    let line = json!({ "order": order.number.to_string(), "receipt": Receipt { handovers, ..receipt } });
                    writeln!(file, "{line}").context("cannot write --receipts; run this command again")?;
                }
                Err(error) => {
                    // Every later row would wait as long, or meet the same fork or the same refusal.
                    let is_hopeless = match &error {
                        PayError::Undecided(Error::Forked(_)) => true,
                        PayError::Refused(it)
                            if ["no_orders", "old_rules", "not_spending_key"].contains(&&*it.code) =>
                        {
                            true
                        }
                        PayError::Undecided(_) | PayError::Refused(_) => {
                            progress.last_change().elapsed() >= patience
                        }
                        PayError::OtherTerms(_) | PayError::Cancelled(_) => false,
                    };
                    failures.insert(order.number, error);
                    if is_hopeless {
                        break;
                    }
                }
            }
        }
        drop(progress);
        file.map(|mut it| it.flush())
            .transpose()
            .context("cannot write --receipts; run this command again")?;
        if paid.len() == rows.len() {
            draft
                .map(|it| it.create())
                .transpose()
                .context("every row is paid, but --receipts cannot be written")?;
        }

        let failed =
            rows.iter().filter_map(|(line, order)| Some((line, order.number, failures.get(&order.number)?)));
        let mut text =
            name_some(failed.map(|(line, number, why)| format!("\nLine {line}, order {number}: {why}")));
        let ended = failures
            .values()
            .filter(|it| matches!(it, PayError::OtherTerms(_) | PayError::Cancelled(_)))
            .count();
        if let open @ 1.. = rows.len() - paid.len() - ended {
            text += &format!(
                "\n{open} rows have no proved end, and may be paid; run this command again, which pays none twice."
            );
        }
        let unheard = PayError::Undecided(Error::Undecided(
            "the command gave up first, and it may still be paid".into(),
        ));
        let unpaid = rows.iter().map(|(_, it)| it.number).filter(|it| !paid.contains(it)).map(|number| {
            let why = failures.get(&number).unwrap_or(&unheard);
            json!({ "order": number.to_string(), "status": status_of(why), "error": why.to_string() })
        });
        let tally = Tally { rows: rows.len(), amount: total, paid: paid.len(), earlier };
        Ok(tally.report(began.elapsed(), &text, [("unpaid", unpaid.collect())]))
    }
}

async fn check(funds: Funds<'_>, max_fee: Option<u64>, about: &str, total: u128) -> Result<Printout> {
    let Verdict { cost, balance, refused } = diagnose(funds.check(max_fee).await, funds.nodes.home()).await?;
    let orders = funds.rows.iter().map(|(_, Order { number, to, amount })| {
        json!({ "order": number.to_string(), "to": to.address, "amount": amount.to_string(), "tag": to.tag.map(|it| it.to_string()) })
    });
    let named =
        name_some(refused.iter().map(|(line, number, why)| format!("\nLine {line}, order {number}: {why}.")));
    let unpaid = refused
        .iter()
        .map(|(_, number, why)| json!({ "order": number.to_string(), "status": "refused", "error": why }));
    let json = json!({
        "orders": Vec::from_iter(orders), "amount": total.to_string(), "cost": cost.to_string(),
        "balance": balance.to_string(), "unpaid": Vec::from_iter(unpaid),
    });
    let text = format!(
        "{about} With today's least fees, those that are not paid yet cost up to {cost}, of the wallet's {balance}. Nothing was sent.{named}"
    );
    Ok(Printout::new(text, json).exit_with((!refused.is_empty()).into()))
}
