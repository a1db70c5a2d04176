//! What each kind of client does.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use tessel_client::{AccountUpdate, Outcome, TransferStatus};
use tessel_protocol::{Chain, FinalityProof, Height, Transfer, Verified};
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

use crate::link::{self, Link};
use crate::node::{Node, PATIENCE, WALLETS, keyless, stranger};

const WALLETS_PER_SECOND: u32 = 8_000;
/// Room for those that wait for one block only.
pub const PASSING_WALLETS: u32 = 5_000;
pub const PEAK: u32 = 30_000;
const SECONDS: u32 = 10;

pub fn summary(waits: Vec<Option<Duration>>) -> String {
    let mut served = Vec::from_iter(waits.iter().flatten().copied());
    served.sort_unstable();
    let [median, slow] =
        [50, 99].map(|percent| served.get(served.len() * percent / 100).copied().unwrap_or_default());
    format!("{} of {} served, median {median:.1?}, p99 {slow:.1?}", served.len(), waits.len())
}

/// The client's own verifier remembers too few certificates, and would take all the cores here.
struct Verifier {
    chain: Arc<Chain>,
    blocks: Mutex<HashMap<Height, Verified<FinalityProof>>>,
}

fn check(verifier: &Verifier, status: TransferStatus, transfer: &Transfer) -> Result<()> {
    let Outcome::Finalized { receipt } = status.outcome else { bail!("it is not final") };
    let (proof, mut blocks) = (&receipt.finality, verifier.blocks.lock());
    let verify = || FinalityProof::clone(proof).verify(&verifier.chain).expect("a certificate is false");
    let block = blocks.entry(proof.header.height).or_insert_with(verify).clone();
    drop(blocks);
    assert!(
        receipt.transfer == *transfer && receipt.verify_with(&verifier.chain, &block).is_ok(),
        "a receipt is false"
    );
    Ok(())
}

fn verifier(node: &Node) -> Arc<Verifier> {
    Verifier { chain: node.chain.clone(), blocks: Mutex::default() }.into()
}

/// After a minute at the peak: old balances, and then 500 clients that look up receipts beside one that proves its balance.
pub async fn reading(node: &Node) -> Result<()> {
    let transfers = Arc::new(node.sign(60 * PEAK, |number| stranger(&node.chain, number)));
    let (waits, last) = node.pay(&transfers, PEAK).await;
    println!("hundreds of payments: {}", summary(waits));
    for (name, height) in [("ten blocks before the last payment", last - 10), ("a minute before", Height(1))]
    {
        let mut waits = Vec::new();
        for seed in 0..3 {
            let (address, began) = ([stranger(&node.chain, seed)], Instant::now());
            let proved = timeout(3 * PATIENCE, node.client.balances(&address, Some(height))).await;
            waits.push(proved.is_ok_and(|it| it.is_ok()).then(|| began.elapsed()));
        }
        println!("a balance {name}: {}", summary(waits));
    }

    let (counts, mut readers) = (Arc::<[AtomicU32; 2]>::default(), JoinSet::new());
    let verifier = verifier(node);
    for client in 0..=500 {
        let (mut link, counts) = (Link::open(client, node.address).await?, Arc::clone(&counts));
        let (transfers, verifier) = (Arc::clone(&transfers), Arc::clone(&verifier));
        readers.spawn(async move {
            loop {
                let transfer = transfers[rand::random_range(..transfers.len())].transfer;
                let served = if client == 0 {
                    link.ask(&format!("/v1/accounts/{}/proof", transfer.from), Vec::new())
                        .await
                        .map(|IgnoredAny| ())
                } else {
                    let status = link.ask(&format!("/v1/transfers/{}", transfer.id()), Vec::new()).await;
                    status.and_then(|status| check(&verifier, status, &transfer))
                };
                match served {
                    Ok(()) => _ = counts[usize::from(client == 0)].fetch_add(1, Relaxed),
                    Err(_) => sleep(Duration::from_millis(10)).await,
                }
            }
        });
    }
    // For the certificates to be checked.
    sleep(Duration::from_secs(2)).await;
    counts.iter().for_each(|count| count.store(0, Relaxed));
    sleep(Duration::from_secs(SECONDS.into())).await;
    let [receipts, proofs] = counts.each_ref().map(|count| count.load(Relaxed) / SECONDS);
    println!("{receipts} receipts by id a second, and beside them {proofs} proofs of one client's balance");
    Ok(())
}

/// Each watches an address that is paid once, among five times as many other transfers. Waits are from the block's beat.
pub async fn watchers(node: &Node, count: u32) -> Result<()> {
    let payee = |number| keyless(WALLETS + if number % 6 == 0 { number / 6 } else { count + number });
    let (transfers, after) = (node.sign(6 * count, payee), node.height().await?);
    let (mut watchers, (sender, mut lags)) =
        (JoinSet::<Result<()>>::new(), tokio::sync::mpsc::unbounded_channel());
    for client in 0..count {
        let path = format!("/v1/feed/accounts?addresses={}&after={after}", keyless(WALLETS + client));
        let (mut link, chain, sender) =
            (Link::open(client, node.address).await?, node.chain.clone(), sender.clone());
        watchers.spawn(async move {
            let (mut body, mut text) = (link.send(&path, Vec::new()).await?, Vec::new());
            while let Some(frame) = body.frame().await {
                text.extend(frame?.into_data().unwrap_or_default());
                while let Some(end) = text.iter().position(|&byte| byte == b'\n') {
                    if let AccountUpdate::Block { block } =
                        serde_json::from_slice(text.drain(..=end).as_slice())?
                    {
                        let lag = tessel_node::now().0 - chain.date_of(&block.finality.header).time.0;
                        sender.send(Duration::from_millis(lag))?;
                    }
                }
            }
            Ok(())
        });
    }
    println!("hundreds of payments: {}", summary(node.pay(&transfers, 6 * count / SECONDS).await.0));
    sleep(Duration::from_secs(3)).await;
    let ended = std::iter::from_fn(|| watchers.try_join_next()).count();
    println!(
        "watchers: {}; {ended} were cut off",
        summary((0..count).map(|_| lags.try_recv().ok()).collect())
    );
    Ok(())
}

/// Each has an address of its own, posts one transfer, and does not try again. First come so many that are `held` up by a
/// missing nonce until the end, and then the rest at their rate.
pub async fn wallets(node: &Node, held: u32, is_proxied: bool) -> Result<()> {
    let mut transfers = node.sign(WALLETS + held, |number| stranger(&node.chain, number));
    let later = transfers.split_off(WALLETS as usize);
    let (missing, others) = transfers.split_at(held as usize);
    let (mut proxies, verifier, address) = (Vec::new(), verifier(node), node.address);
    while is_proxied && proxies.len() < 8 {
        proxies.push(link::proxy(address).await?);
    }
    let (began, mut wallets) = (Instant::now(), [JoinSet::new(), JoinSet::new()]);
    let passing = others.iter().take((WALLETS_PER_SECOND * SECONDS) as usize);
    for (client, &signed) in (0..).zip(later.iter().chain(passing)) {
        let due = began + Duration::from_secs(1) * client / WALLETS_PER_SECOND;
        sleep_until(due).await;
        let (proxy, verifier) = (proxies.get(client as usize % 8).cloned(), Arc::clone(&verifier));
        wallets[usize::from(client >= held)].spawn(async move {
            let mut link = match proxy {
                Some(proxy) => Link::Proxied(proxy, link::address_of(client)),
                None => Link::open(client, address).await?,
            };
            let status = link.ask("/v1/transfers", serde_json::to_vec(&signed)?).await?;
            check(&verifier, status, &signed.transfer).map(|()| due.elapsed())
        });
    }
    let [waiting, passing] = wallets;
    println!("{WALLETS_PER_SECOND} wallets a second: {}", outcome(passing.join_all().await));
    node.pay(missing, WALLETS_PER_SECOND).await;
    println!("those that waited meanwhile: {}", outcome(waiting.join_all().await));
    Ok(())
}

fn outcome(waits: Vec<Result<Duration>>) -> String {
    let mut failures = BTreeMap::<_, u32>::new();
    let mut count = |error: anyhow::Error| *failures.entry(format!("{error:.60}")).or_default() += 1;
    let waits = summary(waits.into_iter().map(|wait| wait.map_err(&mut count).ok()).collect());
    format!("{waits}; failures: {failures:?}")
}

/// Thirty-two addresses offer 50,000 bad signatures a second, beside an honest 3,000.
pub async fn forgeries(node: &Node) -> Result<()> {
    let (transfers, mut forgers) =
        (node.sign(3_000 * SECONDS, |number| stranger(&node.chain, number)), JoinSet::<Result<()>>::new());
    for (client, some) in (0..32).zip(transfers.chunks(50)) {
        let mut lines = String::new();
        for mut forged in some.iter().copied() {
            forged.transfer.amount += 1;
            lines += &(serde_json::to_string(&forged)? + "\n");
        }
        let (mut answers, mut request) =
            link::connect(link::address_of(client), node.address).await?.into_split();
        forgers
            .spawn(async move { Ok(tokio::io::copy(&mut answers, &mut tokio::io::sink()).await.map(drop)?) });
        forgers.spawn(async move {
            request
                .write_all(
                    b"POST /v1/transfers/stream HTTP/1.1\r\nhost: node\r\ntransfer-encoding: chunked\r\n\r\n",
                )
                .await?;
            let (chunk, mut pace) =
                (format!("{:x}\r\n{lines}\r\n", lines.len()), interval(Duration::from_millis(32)));
            loop {
                pace.tick().await;
                request.write_all(chunk.as_bytes()).await?;
            }
        });
    }
    println!("hundreds of honest payments: {}", summary(node.pay(&transfers, 3_000).await.0));
    ensure!(forgers.try_join_next().is_none(), "a forger's stream ended early");
    Ok(())
}
