//! A payment that has come once by an id and once as an order, as when a file's header or a script's option is changed.
//!
//! The chain knows no ids and the journal no orders, so neither would stop it. An id and an order with the same number are
//! therefore taken for one payment if their terms are equal, and the later is refused. So is a round
//! order that may be a paid one.

use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_client::{Client, Error, Nodes, Order, Problem, check_current};
use tessel_protocol::Address;

use crate::journal::{Journal, Places, Terms};
use crate::table::AS_TEXT;

const LOOK_UPS_AT_ONCE: usize = 16;

/// For ids that are new to the journal, each as the order that it may have been. `at` says where its user finds one.
pub async fn check_new_ids(
    all: &[Order],
    nodes: &Nodes,
    account: Address,
    patience: Duration,
    at: impl Fn(usize) -> String,
) -> Result<()> {
    let Some(index) = first_paid(all, nodes, account, patience).await? else { return Ok(()) };
    bail!(
        "{}: this may be order {}, which is paid. If it is, name it as that order and by no id. If not, give it an id \
         that is no number",
        at(index),
        all[index].number
    )
}

/// For an order whose last digit a spreadsheet may have turned into its zero, by rounding or by cutting it off.
pub async fn check_round_order(
    order: Order,
    nodes: &Nodes,
    account: Address,
    patience: Duration,
) -> Result<()> {
    let near = (order.number - 5..order.number + 10).filter(|&it| it != order.number);
    let near = Vec::from_iter(near.map(|number| Order { number, ..order }));
    let Some(index) = first_paid(&near, nodes, account, patience).await? else { return Ok(()) };
    bail!(
        "this may be order {}, which is paid, rounded by a spreadsheet; {AS_TEXT}, or if it is exact, put + before it",
        near[index].number
    )
}

/// The index of the first that may have been paid with these very terms.
async fn first_paid(
    all: &[Order],
    nodes: &Nodes,
    account: Address,
    patience: Duration,
) -> Result<Option<usize>> {
    if all.is_empty() {
        return Ok(None);
    }
    // A node that is behind would call an order unpaid, so it is left for another, or waited for.
    let count_orders = async |node: &Client| {
        let Some(proof) = node.account_proof(account).await? else { return Ok(0) };
        let Some(settings) = proof.settings.filter(|it| it.policy.takes_orders || it.orders > 0) else {
            return Ok(0);
        };
        let chain = node.verifier().chain_in(proof.finality.header.epoch())?;
        let checked = check_current(&chain, chain.slot_of(proof.finality.header.beat));
        checked
            .map(|()| settings.orders)
            .map_err(|stale| Error::Node(Problem::new("catching_up", stale, true)))
    };
    if nodes.ask(Instant::now() + patience, count_orders).await? == 0 {
        return Ok(None);
    }
    let may_be_paid = async |node: &Client, order: &Order| match node.order(account, order.number).await {
        Err(Error::Node(problem)) if problem.code == "history_unavailable" => Ok(true),
        found => Ok(found?.is_some_and(|it| Terms::of(&it.transfer) == terms_of(order))),
    };
    let check = async |(index, order): (usize, &Order)| {
        anyhow::Ok(
            nodes.ask(Instant::now() + patience, |node| may_be_paid(node, order)).await?.then_some(index),
        )
    };
    let answers = stream::iter(all.iter().enumerate()).map(check).buffered(LOOK_UPS_AT_ONCE);
    pin!(answers.try_filter_map(async |it| Ok(it))).try_next().await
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
    let equal = journal.first_equal(all, |order| (terms_of(order), spellings(order.number)))?;
    let Some((index, name)) = equal else { return Ok(()) };
    bail!(
        "{}: the journal has an equal payment with the id {name}. If it is this one, finish it by that id. If not, \
         give this order another number",
        at(index)
    )
}

/// The ids that [`read_number`](crate::orders::read_number) takes for this order. A journal holds only their hashes.
fn spellings(number: u64) -> impl Iterator<Item = String> {
    const MARKS: [(&str, &str); 11] = [
        ("", ""),
        ("#", ""),
        ("'", ""),
        ("+", ""),
        ("=", ""),
        ("\"", "\""),
        ("=\"", "\""),
        ("'#", ""),
        ("=\"#", "\""),
        ("", ".0"),
        ("", ".00"),
    ];
    const WIDEST: usize = 24;
    let digits = number.to_string();
    (0..=WIDEST - digits.len())
        .map(move |zeros| "0".repeat(zeros) + &digits)
        .flat_map(|padded| MARKS.map(|(before, after)| [before, &padded, after].concat()))
}

pub fn terms_of(&Order { to, amount, .. }: &Order) -> Terms {
    Terms { to: to.address, amount, tag: to.tag }
}
