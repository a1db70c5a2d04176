//! How many clients of each kind a real node serves, with the default limits.
//!
//! `cargo bench -p tessel-node --bench serving -- PROGRAM [ACCOUNTS] [PART...]`, on Linux. `PROGRAM` is the absolute path of a
//! `tessel`, so that two builds can be compared. The parts are `reading`, `watchers`, `wallets`, `proxied`, `forgeries`
//! and `joining`. That last takes a quarter of an hour, and needs 10 million accounts or more. It is at 30,000 transfers a second or the number in `RATE`.
//!
//! Each gets a new chain of one validator that keeps statements, on the same cores as its clients. Receipts and old balances
//! are verified. There are 20,000 watchers or waiting wallets if the limit on open files allows it.

mod joining;
mod link;
mod node;
mod parts;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use node::Node;

const PARTS: [&str; 6] = ["reading", "watchers", "wallets", "proxied", "forgeries", "joining"];
const CROWD: u32 = 20_000;
/// For what is not a connection, at either end.
const SPARE_FILES: u64 = 1_000;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|word| word != "--bench"));
    let (program, rest) = arguments.split_first().context("give the absolute path of a tessel program")?;
    let accounts = rest.iter().find_map(|word| word.parse().ok()).unwrap_or(2_000_000);
    let rate = std::env::var("RATE").map_or(Ok(parts::PEAK), |rate| rate.parse())?;
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files })?;
    let crowd = files
        .map_or(u64::MAX, |files| files.saturating_sub(SPARE_FILES))
        .min((CROWD + parts::PASSING_WALLETS).into()) as u32;

    let is_named = |part: &&str| rest.iter().any(|word| word == part);
    for part in PARTS.into_iter().filter(|part| is_named(part) || !PARTS.iter().any(is_named)) {
        let node = Node::start(program, accounts)?;
        println!("== {part}");
        tokio::runtime::Runtime::new()?.block_on(async {
            node.until_ready().await?;
            match part {
                "reading" => parts::reading(&node).await,
                "watchers" => parts::watchers(&node, crowd.min(CROWD)).await,
                "forgeries" => parts::forgeries(&node).await,
                "joining" => joining::joining(&node, program, rate).await,
                "proxied" => parts::wallets(&node, CROWD, true).await,
                _ => parts::wallets(&node, crowd.saturating_sub(parts::PASSING_WALLETS), false).await,
            }
        })?;
        println!("the node's memory was at most {} MB", node.peak_megabytes()?);
    }
    Ok(())
}
