//! What rate a node keeps up: over its link, as a gateway, in catching up, and for an hour.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessel_client::Client;
use tessel_protocol::{Height, SignedTransfer};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::{GROUP, Node, paid, pay, stranger};
use crate::parts::summary;
use crate::wire::Wire;

const SECONDS: u32 = 15;
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(300);
/// How many groups the soak signs before they are due.
const GROUPS_AHEAD: usize = 1_000;

/// The transfers of a node's first period of load, or of a later one.
fn period(node: &Node, number: u32, per_second: u32) -> Vec<SignedTransfer> {
    let count = SECONDS * per_second;
    node.sign_these(number * count..(number + 1) * count, |number| stranger(&node.chain, number))
}

/// Returns how many were paid.
async fn report(name: &str, client: &Client, transfers: &[SignedTransfer], per_second: u32) -> u64 {
    let began = Instant::now();
    let (waits, _) = pay(client, transfers, per_second).await;
    let count = waits.iter().flatten().count() as u64 * u64::from(GROUP);
    let rate = count as f64 / began.elapsed().as_secs_f64();
    println!("{name}: {rate:.0} a second, with the last wait; hundreds: {}", summary(waits));
    count
}

/// One client with no link in its way, so that the cores are the limit.
pub async fn capacity(node: &Node, per_second: u32) -> Result<()> {
    report("a stream", &node.client, &period(node, 0, per_second), per_second).await;
    Ok(())
}

/// One client over the node's link. With a key in its URL, it sends batches.
pub async fn bulk(node: &Node, per_second: u32, query: &str) -> Result<()> {
    let wire = Wire::to(node.address).await?;
    let client = Client::new(&format!("{}{query}", wire.url), node.client.verifier().clone())?;
    let count = report("over 200 Mbit/s", &client, &period(node, 0, per_second), per_second).await;
    let [sent, received] = wire.bytes().map(|bytes| bytes / count.max(1));
    println!("each took {sent} bytes to the node, and {received} back");
    Ok(())
}

/// The same load at the validator and then through its follower, which runs in both.
pub async fn gateway(node: &Node, program: &str, per_second: u32) -> Result<()> {
    let follower = node.follower(program, format!("http://{}", node.address))?;
    follower.until_ready().await?;
    for (number, (name, entry)) in (0..).zip([("at the validator", node), ("at its follower", &follower)]) {
        report(name, &entry.client, &period(node, number, per_second), per_second).await;
    }
    Ok(())
}

/// A follower replays a minute of load over the link. The time counts from when it first answers.
pub async fn catching_up(node: &Node, program: &str, per_second: u32) -> Result<()> {
    let transfers = node.sign(60 * per_second, |number| stranger(&node.chain, number));
    let before = node.height().await?;
    let (waits, last) = node.pay(&transfers, per_second).await;
    ensure!(waits.iter().all(Option::is_some), "not all were paid: {}", summary(waits));
    let wire = Wire::to(node.address).await?;
    let (follower, started) = (node.follower(program, wire.url.clone())?, Instant::now());
    let reach = async |height: Height| {
        while !follower.height().await.is_ok_and(|it| it >= height) {
            ensure!(started.elapsed() < LONGEST_CATCHING_UP, "the follower has not caught up");
            sleep(Duration::from_millis(50)).await;
        }
        Ok(started.elapsed())
    };
    let (up, first, level) = (reach(Height(0)).await?, reach(before).await?, reach(last).await?);
    let rate = transfers.len() as f64 / (level - up).as_secs_f64();
    println!("it answered after {up:.1?}, reached the load after {first:.1?} and its end after {level:.1?}");
    println!("{rate:.0} transfers a second from its first answer on");
    Ok(())
}

/// Signs as it goes, and prints a line for each minute. A wait is that of the last of a hundred transfers.
pub async fn soak(node: &Node, per_second: u32, minutes: u32) -> Result<()> {
    let (groups_per_minute, signer) = (60 * per_second / GROUP, node.signer.clone());
    let (chain, (groups, mut signed)) = (node.chain.clone(), mpsc::channel(GROUPS_AHEAD));
    std::thread::spawn(move || {
        (0..minutes * groups_per_minute).try_for_each(|group| {
            let numbers = group * GROUP..(group + 1) * GROUP;
            groups.blocking_send(Vec::from_iter(numbers.map(|it| signer.sign(it, stranger(&chain, it)))))
        })
    });
    let (ended, mut endings) = mpsc::unbounded_channel();
    let offer = async move {
        let (pipeline, began) = (node.client.pipeline(), Instant::now() + Duration::from_secs(1));
        for minute in 0..minutes {
            let mut waits = JoinSet::new();
            for group in minute * groups_per_minute..(minute + 1) * groups_per_minute {
                let transfers = signed.recv().await.context("the signer has ended")?;
                let due = began + Duration::from_secs(60) * group / groups_per_minute;
                sleep_until(due).await;
                waits.spawn(paid(&pipeline, &transfers, due));
            }
            ended.send(waits)?;
        }
        anyhow::Ok(())
    };
    let print = async {
        let (mut minute, mut worst) = (0, Duration::ZERO);
        while let Some(waits) = endings.recv().await {
            let waits = Vec::from_iter(waits.join_all().await.into_iter().map(|end| Some(end?.0)));
            let longest = waits.iter().flatten().max().copied().unwrap_or_default();
            let is_whole = waits.iter().all(Option::is_some);
            let [memory, most] = [node.megabytes("VmRSS:")?, node.peak_megabytes()?];
            (minute, worst) = (minute + 1, worst.max(longest));
            println!(
                "minute {minute}: {}, longest {longest:.1?}; {memory} MB, at most {most}",
                summary(waits)
            );
            ensure!(is_whole, "some were not paid, and their wallets' later transfers cannot be");
        }
        println!("all were paid, and the longest wait was {worst:.1?}");
        Ok(())
    };
    tokio::try_join!(offer, print).map(drop)
}
