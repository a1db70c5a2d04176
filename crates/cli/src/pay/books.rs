//! Making sure that no row was paid in a way that its id does not show.

use std::collections::HashMap;

use anyhow::{Result, bail};
use tessel_client::{Client, Error, Outcome, Settlement};

use super::payroll::Payroll;
use super::plan::Proved;
use crate::explain;
use crate::journal::{Fate, Owner, Terms, outside_advice};

/// Fails if a payment from outside the journal is equal to a row that is left. The journal must have been audited.
///
/// Nothing else is paid then either, since more of the file may be on its way from there.
pub fn check_outside(payroll: &Payroll, reconciled: u64) -> Result<()> {
    let left = || payroll.unpaid().map(|(row, _)| &payroll.orders[row]);
    let outside = payroll.journal.outside(left().map(|it| it.terms), reconciled)?;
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
        let fate = match node.failure(transfer, None).await {
            Ok(proof) => {
                let answer = Settlement { outcome: Outcome::Expired, failure: Some(proof) };
                journal.fate(&answer, terms, &[one], &Owner::Id(order.id))?
            }
            Err(Error::Node(_)) => Fate::Unknown,
            Err(error) => return Err(error.into()),
        };
        if matches!(fate, Fate::Failed | Fate::Outrun) {
            journal.settle(&transfer)?;
            continue;
        }
        let otherwise = match transfer.nonce < payer.account.nonce {
            true => format!("if it was for something else, give --reconciled {}", transfer.nonce + 1),
            false => "finish that command".into(),
        };
        bail!(
            "line {} is equal to a `tessel send` that never learnt its end: {}. If that pays this row, delete the row",
            order.line,
            explain::undecided(&transfer, &otherwise)
        );
    }
    Ok(())
}
