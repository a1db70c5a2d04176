//! How many clients of each kind a real node serves, with the default limits.
//!
//! `cargo bench -p tessel-node --bench serving -- PROGRAM [ACCOUNTS] [PART...]`, on Linux. `PROGRAM` is the absolute path of a
//! `tessel`, so that two builds can be compared. `RULES` gives the chain a version of the rules that an older one knows.
//!
//! The parts are `reading`, `watchers`, `wallets`, `proxied`, `forgeries`, `capacity`, `stream`, `batches`, `gateway`,
//! `catching-up`, `joining` and `soak`. From `capacity` on they run at 30,000 transfers a second, or the number in `RATE`.
//! The last two run only if named. `joining` takes a quarter of an hour, and needs 10 million accounts or more. `soak`
//! takes an hour or the number in `MINUTES`, and with 100 million accounts 20 GB of memory and 30 GB in `TMPDIR`.
//!
//! Each gets a new chain of one validator that keeps statements, on the same cores as its clients. Receipts and old balances
//! are verified. There are 20,000 watchers or waiting wallets if the limit on open files allows it.

mod joining;
mod link;
mod node;
mod parts;
mod rates;
mod wire;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tessel_protocol::Rules;

use node::Node;

const PARTS: &str = "reading watchers wallets proxied forgeries capacity stream batches gateway catching-up";
const LONG_PARTS: &str = "joining soak";
const CROWD: u32 = 20_000;
/// For what is not a connection, at either end.
const SPARE_FILES: u64 = 1_000;

fn setting(name: &str, usual: u32) -> Result<u32> {
    std::env::var(name).map_or(Ok(usual), |it| it.parse().with_context(|| format!("{name} is no number")))
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|word| word != "--bench"));
    let (program, rest) = arguments.split_first().context("give the absolute path of a tessel program")?;
    let accounts = rest.iter().find_map(|word| word.parse().ok()).unwrap_or(2_000_000);
    let (rate, minutes) = (setting("RATE", parts::PEAK)?, setting("MINUTES", 60)?);
    let rules = std::env::var("RULES").map_or(Ok(Rules::USUAL), |it| serde_json::from_str(&it))?;
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files })?;
    let crowd = files
        .map_or(u64::MAX, |files| files.saturating_sub(SPARE_FILES))
        .min((CROWD + parts::PASSING_WALLETS).into()) as u32;

    let named = Vec::from_iter(rest.iter().map(String::as_str).filter(|word| word.parse::<u32>().is_err()));
    let is_part = |word: &&str| PARTS.split(' ').chain(LONG_PARTS.split(' ')).any(|part| part == *word);
    ensure!(named.iter().all(is_part), "the parts are: {PARTS} {LONG_PARTS}");
    for part in if named.is_empty() { PARTS.split(' ').collect() } else { named } {
        let node = Node::start(program, accounts, rules)?;
        println!("== {part}");
        tokio::runtime::Runtime::new()?.block_on(async {
            node.until_ready().await?;
            match part {
                "reading" => parts::reading(&node).await,
                "watchers" => parts::watchers(&node, crowd.min(CROWD)).await,
                "forgeries" => parts::forgeries(&node).await,
                "capacity" => rates::capacity(&node, rate).await,
                "stream" => rates::bulk(&node, rate, "").await,
                "batches" => rates::bulk(&node, rate, "/?api_key=none").await,
                "gateway" => rates::gateway(&node, program, rate).await,
                "catching-up" => rates::catching_up(&node, program, rate).await,
                "soak" => rates::soak(&node, rate, minutes).await,
                "joining" => joining::joining(&node, program, rate).await,
                "proxied" => parts::wallets(&node, CROWD, true).await,
                _ => parts::wallets(&node, crowd.saturating_sub(parts::PASSING_WALLETS), false).await,
            }
        })?;
        println!("the node's memory was at most {} MB", node.peak_megabytes()?);
    }
    Ok(())
}
