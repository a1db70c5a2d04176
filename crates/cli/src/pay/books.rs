//! Making sure that no row was paid in a way that its id does not show.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tessel_client::{Client, Nodes, Outcome, Settlement};
use tessel_protocol::{Address, Transfer};

use super::payroll::Payroll;
use super::plan::Proved;
use crate::crossings;
use crate::journal::{Findings, Owner, Terms, outside_advice};

/// Closes the rows that an audit has found paid, and fails if any other may be.
pub async fn heed(
    payroll: &mut Payroll<'_>,
    findings: Findings,
    nodes: &Nodes,
    patience: Duration,
) -> Result<()> {
    let (Findings { mut paid, outside }, orders) = (findings, payroll.orders);
    let rows: HashMap<_, _> =
        payroll.unpaid().filter(|_| !paid.is_empty()).map(|(row, _)| (orders[row].id, row)).collect();
    while let Some(first) = paid.values().next().map(|id| &orders[rows[id]]) {
        let fetched = payroll.journal.fetch_receipts(nodes, paid.keys().copied(), Instant::now() + patience);
        for receipt in fetched.await.with_context(|| format!("line {}", first.line))? {
            let Some(row) = paid.remove(&receipt.transfer.nonce).map(|id| rows[&id]) else { continue };
            let agreed = Terms::of(&receipt.transfer).check_same(orders[row].terms, "id");
            agreed.with_context(|| format!("line {}", orders[row].line))?;
            let transfer = receipt.transfer;
            let answer =
                Settlement { outcome: Outcome::Finalized { receipt: receipt.into() }, failure: None };
            payroll.learn(row, &transfer, &answer, nodes, patience).await?;
        }
    }
    check_outside(payroll, &outside)
}

/// Fails if a payment from outside the journal is equal to a row that is left.
///
/// Nothing else is paid then either, since more of the file may be on its way from there.
fn check_outside(payroll: &Payroll, outside: &[Transfer]) -> Result<()> {
    let left = || payroll.unpaid().map(|(row, _)| &payroll.orders[row]);
    let by_terms: HashMap<_, _> = outside.iter().map(|it| (Terms::of(it), it)).collect();
    let mut equal = left().filter_map(|order| Some((order, by_terms.get(&order.terms)?)));
    let Some(((order, transfer), latest)) = equal.next().zip(outside.last()) else { return Ok(()) };
    bail!(
        "line {} may be paid already: transfer {}, which is not in this journal, has PAID that payee that amount. The \
         same goes for {} more rows. {}",
        order.line,
        transfer.id(),
        equal.count(),
        outside_advice(latest)
    )
}

/// Fails if a row that an earlier command left unpaid has been paid as an order since.
pub async fn check_resumed(
    payroll: &Payroll<'_>,
    nodes: &Nodes,
    account: Address,
    patience: Duration,
) -> Result<()> {
    let resumed = payroll.unpaid().filter_map(|(row, tries)| {
        let (row, open_until) =
            (&payroll.orders[row], tries.iter().map(|it| it.signed.transfer.last_valid_slot).max());
        Some((row.terms.as_order(row.unchecked_number?), (row.line, open_until)))
    });
    let (orders, places): (Vec<_>, Vec<_>) = resumed.unzip();
    let at = |index: usize| (format!("line {}", places[index].0), places[index].1);
    crossings::check_ids(&orders, nodes, account, patience, at).await
}

/// Fails if a row that is left is equal to a `send` with no id, which has not failed and whose end nobody has seen.
pub async fn check_unnamed(
    payroll: &Payroll<'_>,
    node: &Client,
    payer: &Proved,
    reconciled: u64,
) -> Result<()> {
    let journal = payroll.journal;
    for one in journal.open_tries()?.into_iter().filter(|it| !matches!(it.owner, Owner::Id(_))) {
        let (transfer, terms) = (one.signed.transfer, Terms::of(&one.signed.transfer));
        let equal = payroll.unpaid().map(|(row, _)| &payroll.orders[row]).find(|it| it.terms == terms);
        let Some(order) = equal.filter(|_| transfer.nonce >= reconciled) else { continue };
        let failure = node.failure(transfer, None).await;
        if let Some(doubt) = crossings::doubt_about(journal, one, failure, payer.account.nonce)? {
            bail!("line {} {doubt}. If that pays this row, delete the row", order.line);
        }
    }
    Ok(())
}
