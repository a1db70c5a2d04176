//! `tessel-lab load`: the generator's traffic, against a development chain that is already running.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tessel_client::{Client, Endpoint};

use super::{Clients, Progress};
use crate::caller::Directory;
use crate::check::Outcome;
use crate::record::{Reason, Reply};
use crate::report::{Counts, NEVER_MS, Spread};
use crate::scenario::{Load, Scenario, Traffic};
use crate::{clock, wallets::Wallets};

#[derive(clap::Args)]
pub struct Options {
    /// A node's API URL. Give one for each node
    #[arg(long = "node", value_name = "URL", required_unless_present = "nodes")]
    urls: Vec<String>,
    /// A JSON list of API URLs, such as a devnet's nodes.json
    #[arg(long, value_name = "FILE")]
    nodes: Option<PathBuf>,
    #[arg(long, default_value_t = 3000.0)]
    per_second: f64,
    #[arg(long, default_value_t = 60.0)]
    duration_s: f64,
    /// How many development wallets to use [default: all that the genesis funds]
    #[arg(long)]
    wallets: Option<u32>,
    #[arg(long, value_enum, default_value_t)]
    traffic: Traffic,
    /// The seed of the workload [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Print the result as JSON
    // As `tessel --json`: off for people, and on for scripts. See journal/281.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Summary {
    seed: u64,
    transfers: Counts,
    wait_ms: Spread,
    false_receipts: usize,
    /// The most that the generator itself was late with a transfer.
    lateness_ms: u64,
}

/// Returns whether every transfer got a receipt that verified.
pub fn run(options: Options) -> Result<bool> {
    let mut urls = options.urls;
    if let Some(file) = &options.nodes {
        let listed = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        urls.extend(serde_json::from_slice::<Vec<String>>(&listed).context("expected a JSON list of URLs")?);
    }
    urls.iter().try_for_each(|url| Endpoint::new(url).map(drop))?;
    let runtime = tokio::runtime::Runtime::new()?;
    let client = runtime.block_on(Client::discover(urls.first().context("no node is listed")?))?;
    runtime.block_on(await_service(&client))?;
    let chain = Arc::clone(client.chain());
    let (funded, seed) = (chain.genesis().state.accounts, options.seed.unwrap_or_else(rand::random));
    let load = Load {
        per_second: options.per_second,
        wallets: options.wallets.unwrap_or(funded),
        traffic: options.traffic,
    };
    ensure!(load.wallets <= funded, "this chain funds only {funded} wallets");
    let scenario = Scenario {
        validators: urls.len(),
        duration_s: options.duration_s,
        slot_ms: chain.genesis().slot_ms,
        load: Some(load),
        ..Scenario::default()
    };
    scenario.validate()?;
    let wallets = Arc::new(Wallets::derive(load.wallets));
    let senders = scenario.rows(seed).map(|row| row.from).filter(|&wallet| wallet < load.wallets).collect();
    let nonces = runtime
        .block_on(next_nonces(&client, &wallets, senders))
        .context("cannot read the wallets' nonces")?;
    let least_fee = chain.fees().least;
    let rows = scenario.rows(seed).map(|mut row| {
        row.fee = least_fee;
        row.nonce += nonces.get(&row.from).unwrap_or(&0);
        row
    });

    let (start, progress) = (clock::now() + 500, Arc::new(Progress::default()));
    let clients = Clients {
        directory: Directory::new(&scenario).trusting_none(),
        last_valid_slot: scenario.last_valid_slot(&chain, start),
        give_up: start + scenario.end_ms() + 2 * chain.slot_ms(),
        progress: Arc::clone(&progress),
        chain,
        wallets,
        urls,
        start,
    };
    let (mut transfers, mut waits, mut false_receipts) = (Counts::default(), Vec::new(), 0);
    clients.run((0..).zip(rows), |calls| {
        for (row, call) in calls {
            false_receipts += call.answers().filter(|answer| answer.reply == Reply::FalseReceipt).count();
            let (outcome, wait) = match call.answers().last().map(|answer| (answer.reply, answer.at)) {
                Some((Reply::Receipt { .. }, at)) => {
                    (Outcome::Finalized, at.since(start + u64::from(row.at_ms)))
                }
                Some((Reply::Refused(Reason::Expired), _)) => (Outcome::Expired, NEVER_MS),
                Some((Reply::Refused(_), _)) => (Outcome::Refused, NEVER_MS),
                _ => (Outcome::Unanswered, NEVER_MS),
            };
            transfers.add(outcome);
            waits.push(wait);
        }
        Ok(())
    })?;
    let (wait_ms, lateness_ms) = (Spread::of(waits), progress.lateness_ms.load(Relaxed));
    if options.json {
        println!(
            "{}",
            serde_json::to_string(&Summary { seed, transfers, wait_ms, false_receipts, lateness_ms })?
        );
    } else {
        println!("transfers  {transfers}\nwait       {wait_ms}");
        println!("seed {seed}, {false_receipts} false receipts, sent at most {lateness_ms} ms late");
    }
    Ok(transfers.finalized == transfers.submitted && false_receipts == 0)
}

/// Gives a node that has only just started a few slots to catch up.
async fn await_service(client: &Client) -> Result<()> {
    let deadline = clock::now() + 15 * client.chain().slot_ms();
    loop {
        let phase = client.endpoint().status().await?.phase;
        if phase.is_serving() {
            return Ok(());
        }
        ensure!(clock::now() < deadline, "the first node is {phase}; list one that is running first");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn next_nonces(
    client: &Client,
    wallets: &Wallets,
    senders: BTreeSet<u32>,
) -> Result<HashMap<u32, u64>> {
    // Every transfer burns a fee, so on a chain that has burned nothing all nonces are zero.
    let proof = client.account_proof(wallets.address(0)).await;
    if proof.is_ok_and(|proof| proof.is_some_and(|proof| proof.finality.header.state.burned == 0)) {
        return Ok(HashMap::new());
    }
    let nonce = async |wallet| {
        anyhow::Ok((wallet, client.endpoint().account(wallets.address(wallet)).await?.account.nonce))
    };
    stream::iter(senders).map(nonce).buffer_unordered(16).try_collect().await
}
