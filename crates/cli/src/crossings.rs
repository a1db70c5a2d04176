//! A payment that has come once by an id and once as an order, as when a file's header or a script's option is changed.
//!
//! The chain knows no ids and the journal no orders, so neither would stop it. An id and an order with the same number are
//! therefore taken for one payment if their terms are equal, and the later is refused.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_client::{Client, Error, Nodes, Order};
use tessel_protocol::Address;

use crate::journal::{Journal, Places, Terms};

const LOOK_UPS_AT_ONCE: usize = 16;

/// For ids that are new to the journal, each as the order that it may have been. `at` says where its user finds one.
pub async fn check_new_ids(
    all: &[Order],
    nodes: &Nodes,
    account: Address,
    patience: Duration,
    at: impl Fn(usize) -> String,
) -> Result<()> {
    if all.is_empty() {
        return Ok(());
    }
    let proof = nodes.ask(Instant::now() + patience, |node| node.account_proof(account)).await?;
    if proof.and_then(|it| it.settings).is_none_or(|it| it.orders == 0) {
        return Ok(());
    }
    let may_be_paid = async |node: &Client, order: &Order| match node.order(account, order.number).await {
        Err(Error::Node(problem)) if problem.code == "history_unavailable" => Ok(true),
        found => Ok(found?.is_some_and(|it| Terms::of(&it.transfer) == terms_of(order))),
    };
    let check = async |(index, order): (usize, &Order)| {
        ensure!(
            !nodes.ask(Instant::now() + patience, |node| may_be_paid(node, order)).await?,
            "{}: this may be order {}, which is paid. If it is, name it as that order and by no id. If not, give it an id \
             that is no number, and no column `order`",
            at(index),
            order.number
        );
        Ok(())
    };
    stream::iter(all.iter().enumerate()).map(check).buffered(LOOK_UPS_AT_ONCE).try_collect().await
}

/// It reads whatever journal this machine has, and makes none.
pub fn check_orders(
    all: &[Order],
    places: Places,
    key_file: Option<&Path>,
    chosen: Option<&Path>,
    at: impl Fn(usize) -> String,
) -> Result<()> {
    let Some(journal) = Journal::existing(places, key_file, chosen) else { return Ok(()) };
    let names = |order: &Order| [order.number.to_string(), format!("#{}", order.number)];
    let known = journal.terms_by_name(all.iter().flat_map(names))?;
    for (index, order) in all.iter().enumerate() {
        if let Some(name) = names(order).iter().find(|it| known(it) == Some(terms_of(order))) {
            bail!(
                "{}: the journal has an equal payment with the id {name}. If it is this one, finish it by that id. If not, \
                 give this order another number",
                at(index)
            );
        }
    }
    Ok(())
}

fn terms_of(&Order { to, amount, .. }: &Order) -> Terms {
    Terms { to: to.address, amount, tag: to.tag }
}
