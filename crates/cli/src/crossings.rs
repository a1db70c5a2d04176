//! A payment that has come once by an id and once as an order, as when a file's header or a script's option is changed.
//!
//! The chain knows no ids and the journal no orders, so neither would stop it. An id and an order with the same number are
//! therefore taken for one payment if their terms are equal, and the later is refused. So is a round
//! order that may be a paid one, and an order that may be a `send` whose end nobody has seen.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessel_client::{Client, Error, Nodes, Order, Outcome, Settlement};
use tessel_node::now;
use tessel_protocol::{Address, FailureProof, Height, Slot};
use tokio::time::{sleep, timeout, timeout_at};

use crate::explain;
use crate::journal::{Fate, Journal, Owner, Terms, Try, is_plain};
use crate::patience::{latest_proof, persist};
use crate::table::AS_TEXT;

const LOOK_UPS_AT_ONCE: usize = 16;
/// Once a node has found no order paid, the others have as long again, and this much more.
const SECOND_OPINION: Duration = Duration::from_secs(4);

/// For ids that are about to be paid, each as the order that it may have been. `at` says where its user finds one, and
/// up to which slot an earlier transfer for it is valid.
pub async fn check_ids(
    all: &[Order],
    nodes: &Nodes,
    account: Address,
    patience: Duration,
    at: impl Fn(usize) -> (String, Option<Slot>),
) -> Result<()> {
    let Some(index) = first_paid(all, nodes, account, patience).await? else { return Ok(()) };
    let (place, open_until) = at(index);
    let wait = open_until.map(|slot| {
        format!(
            ". But a transfer that was signed for this id may still be paid, up to slot {slot}, so first run this command \
             again after that"
        )
    });
    bail!(
        "{place}: this may be order {}, which is paid. If it is, leave this id out. If not, give it an id that is no number{}",
        all[index].number,
        wait.unwrap_or_default()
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
    let Some(proof) = latest_proof(nodes, account, patience).await? else { return Ok(None) };
    if !proof.settings.is_some_and(|it| it.policy.takes_orders || it.orders > 0) {
        return Ok(None);
    }
    // That an order is unpaid has no proof, so every node is asked, and any one's receipt counts.
    let (began, height) = (Instant::now(), proof.finality.header.height);
    let searches = nodes.clients().iter().map(|node| search(node, all, account, height, patience));
    let (mut searches, mut trouble) = (stream::FuturesUnordered::from_iter(searches), None);
    while let Some(found) = searches.next().await {
        match found {
            Ok(None) => {
                let mut others = pin!(searches.filter_map(async |it| it.ok().flatten()));
                let time = began.elapsed() + SECOND_OPINION.min(patience / 4);
                return Ok(timeout(time, others.next()).await.ok().flatten());
            }
            Ok(found) => return Ok(found),
            Err(error) => trouble = Some(error),
        }
    }
    Err(trouble.expect("there is a node")).context("no node can say whether it was paid as an order")
}

/// One node's word, once it has shown that it is at `height`, and still gets blocks.
async fn search(
    node: &Client,
    all: &[Order],
    account: Address,
    height: Height,
    patience: Duration,
) -> Result<Option<usize>, Error> {
    let deadline = Instant::now() + patience;
    let keep_up = async {
        loop {
            if let Some(proof) = persist(deadline, || node.account_proof(account)).await? {
                let header = &proof.finality.header;
                let slot = node.verifier().chain_in(header.epoch())?.slot_of(header.beat);
                if header.height > height || header.height == height && slot == node.chain().slot_at(now()) {
                    return node.check_current(slot).await.map(|()| proof.settings.map_or(0, |it| it.orders));
                }
            }
            sleep(node.chain().slot_duration() / 10).await;
        }
    };
    let stuck = |_| Error::Undecided("it gets no new blocks, so it may be cut off; ask another node".into());
    if timeout_at(deadline.into(), keep_up).await.map_err(stuck)?? == 0 {
        return Ok(None);
    }
    let check = async |(index, order): (usize, &Order)| {
        let found = persist(Instant::now() + patience, || user_of(node, account, order.number)).await?;
        Ok(found.is_some_and(|terms| terms.is_none_or(|it| it == terms_of(order))).then_some(index))
    };
    let answers = stream::iter(all.iter().enumerate()).map(check).buffered(LOOK_UPS_AT_ONCE);
    pin!(answers.try_filter_map(async |it| Ok(it))).try_next().await
}

/// `None` if the node says that the number is unused. Otherwise what it has paid, unless that block is pruned.
async fn user_of(node: &Client, account: Address, number: u64) -> Result<Option<Option<Terms>>, Error> {
    match node.order(account, number).await {
        Err(Error::Node(problem)) if problem.code == "history_unavailable" => Ok(Some(None)),
        found => Ok(found?.map(|it| Some(Terms::of(&it.transfer)))),
    }
}

/// It reads whatever journal this machine has, and makes none.
pub async fn check_orders(
    all: &[Order],
    journal: Option<Journal>,
    reconciled: u64,
    nodes: &Nodes,
    account: Address,
    patience: Duration,
    at: impl Fn(usize) -> String,
) -> Result<()> {
    let Some(journal) = journal else { return Ok(()) };
    if let Some((index, name)) =
        journal.first_equal(all, |order| (terms_of(order), spellings(order.number)))?
    {
        bail!(
            "{}: the journal has an equal payment with the id {name}. If it is this one, finish it by that id. If not, \
             give this order another number",
            at(index)
        )
    }
    let deadline = || Instant::now() + patience;
    for one in journal.open_tries()?.into_iter().filter(|it| !matches!(it.owner, Owner::Id(_))) {
        let transfer = one.signed.transfer;
        let equal = all.iter().enumerate().filter(|(_, it)| terms_of(it) == Terms::of(&transfer));
        if equal.clone().next().is_none() || !is_plain(transfer.nonce) {
            continue;
        }
        let (next_nonce, _) = nodes.next_nonce(account, deadline()).await?;
        if transfer.nonce < reconciled.min(next_nonce) {
            continue;
        }
        let failure = nodes.home().failure(transfer, None).await;
        let Some(doubt) = doubt_about(&journal, one, failure, next_nonce)? else { continue };
        // An order whose number is used pays nothing more, and its repeat must get its receipt.
        for (index, order) in equal {
            if nodes.ask(deadline(), |node| user_of(node, account, order.number)).await?.is_none() {
                bail!("{} {doubt}. If that pays this order, leave the order out", at(index));
            }
        }
    }
    Ok(())
}

/// What to tell the user about a payment that is equal to an open try with no id. `None` if that has failed for good.
pub fn doubt_about(
    journal: &Journal,
    one: Try,
    failure: Result<FailureProof, Error>,
    next_nonce: u64,
) -> Result<Option<String>> {
    let transfer = one.signed.transfer;
    let fate = match failure {
        Ok(proof) => {
            let answer = Settlement { outcome: Outcome::Expired, failure: Some(proof) };
            journal.fate(&answer, Terms::of(&transfer), &[one], &Owner::Plain)?
        }
        Err(Error::Node(_)) => Fate::Unknown,
        Err(error) => return Err(error.into()),
    };
    if matches!(fate, Fate::Failed | Fate::Outrun) {
        // If the journal cannot be written, the next command finds this out again.
        _ = journal.settle(&transfer);
        return Ok(None);
    }
    let otherwise = match transfer.nonce < next_nonce {
        true => format!("if it was for something else, give --reconciled {}", transfer.nonce + 1),
        false => "finish that command".into(),
    };
    let advice = explain::undecided(&transfer, journal.parent(), &otherwise);
    Ok(Some(format!("is equal to a `tessel send` that never learnt its end: {advice}")))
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
