//! A follower that joins from nothing while the load goes on.

use std::time::Duration;

use anyhow::{Result, ensure};
use tessel_protocol::Height;
use tessel_replica::Limits;
use tokio::runtime::Handle;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::node::{Node, stranger};
use crate::parts::summary;
use crate::wire::{BYTE_TIME, Wire};

/// Enough for a block in every beat.
const QUIET_PER_SECOND: u32 = 1_000;
const LONGEST_JOIN: Duration = Duration::from_secs(300);
/// With a transfer for every so many accounts, the bodies weigh more than the state.
const ACCOUNTS_PER_TRANSFER: u32 = 3;
const BLOCKS_PER_SECOND: u32 = 5;
/// A follower within a second of its upstream has joined.
const LEVEL_BLOCKS: u32 = BLOCKS_PER_SECOND;

/// A follower takes a snapshot only of a chain that is nine minutes old, and whose bodies would be more work. So the chain
/// runs quietly, and then under the load. The follower starts halfway between two snapshots.
pub async fn joining(node: &Node, program: &str, per_second: u32) -> Result<()> {
    let limits = Limits::of(node.chain.parameters());
    let start = Height(limits.snapshot_gap_blocks + limits.snapshot_interval_blocks / 2);
    let earlier = node.chain.genesis().state.accounts / ACCOUNTS_PER_TRANSFER;
    let quiet_seconds = (start.0 / BLOCKS_PER_SECOND).saturating_sub(earlier / per_second);
    let (quiet, payee) = (quiet_seconds * QUIET_PER_SECOND, |number| stranger(&node.chain, number));
    let busy = quiet..quiet + earlier + per_second * (LONGEST_JOIN.as_secs() as u32 + 30);
    let transfers = block_in_place(|| {
        let (quiet, runtime) = (node.sign(quiet, payee), Handle::current());
        std::thread::scope(|scope| {
            scope.spawn(|| runtime.block_on(node.pay(&quiet, QUIET_PER_SECOND)));
            node.sign_these(busy, payee)
        })
    });

    let wire = Wire::to(node.address).await?;
    let join = async {
        while node.height().await? < start {
            sleep(Duration::from_secs(1)).await;
        }
        let (follower, began) = (node.follower(program, wire.url.clone())?, Instant::now());
        for turn in 0.. {
            sleep(Duration::from_millis(500)).await;
            let (tip, status) = (node.height().await?, follower.status().await.unwrap_or_default());
            let (took, bytes) = (began.elapsed(), wire.bytes()[1]);
            let height = Height(status["height"].as_u64().unwrap_or(0) as u32);
            let is_level = status["phase"] == "running" && tip <= height + LEVEL_BLOCKS;
            if turn % 10 == 0 || is_level {
                println!(
                    "{took:.0?}: {} MB, height {height} of {tip}, {}",
                    bytes / 1_000_000,
                    status["detail"]
                );
            }
            ensure!(took < LONGEST_JOIN, "the follower has not joined");
            if is_level {
                let is_busy =
                    f64::from(tip.0 - start.0) > took.as_secs_f64() * f64::from(BLOCKS_PER_SECOND - 1);
                ensure!(
                    is_busy,
                    "the load did not last, so the run is void: give it more cores, or a lower RATE"
                );
                let (needed, memory) = (BYTE_TIME.mul_f64(bytes as f64), follower.peak_megabytes()?);
                println!("it joined in {took:.0?}, with {memory} MB, and the link needed {needed:.0?}");
                break;
            }
        }
        anyhow::Ok(())
    };
    tokio::select! {
        joined = join => joined,
        (waits, _) = node.pay(&transfers, per_second) => anyhow::bail!("the load ended first: {}", summary(waits)),
    }
}
