//! `tessel-lab growth`: what a large state costs real nodes, over three snapshots.
//!
//! The generator's traffic, drawn from all the accounts, runs until just before the second snapshot. One
//! node is then killed, with as much to replay as it can have. The third snapshot is of an idle chain.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tessel_client::Endpoint;
use tessel_node::devnet::{self, Devnet, FIRST_BALANCE, Plan};
use tessel_protocol::{Account, Address, Chain, Hash, ValidatorId, Wallet};
use tokio::runtime::Runtime;

use crate::caller::Directory;
use crate::load::Clients;
use crate::record::Reply;
use crate::report::{NEVER_MS, Spread};
use crate::scenario::{Load, Scenario, Traffic};
use crate::{clock, wallets::Wallets};

/// The load ends this many blocks before the second snapshot.
const QUIET_BLOCKS: u32 = 12;
/// Writes are added up over stretches of this many blocks, which a snapshot does not outlast.
const STRETCH_BLOCKS: u32 = 32;
const DAY_MS: u64 = 86_400_000;
const POLL_GAP: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
pub struct Options {
    /// The `tessel` program to measure
    program: PathBuf,
    #[arg(long, default_value_t = 4_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 4)]
    validators: u16,
    #[arg(long, default_value_t = 3000.0)]
    per_second: f64,
    /// The seed of the workload
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// A new folder, for the nodes' homes and logs
    #[arg(long)]
    out: PathBuf,
}

/// It is killed when dropped.
struct Node {
    process: Child,
    endpoint: Endpoint,
}

/// Returns whether every transfer got a receipt that verified.
pub fn run(options: &Options) -> Result<bool> {
    let usual = Scenario::default();
    let interval = usual.shared_limits().snapshot_interval_blocks;
    let beat_s = f64::from(usual.slot_ms) / 1e3 / f64::from(usual.parameters().blocks_per_slot);
    let load = Load { per_second: options.per_second, wallets: options.accounts, traffic: Traffic::Home };
    let mut scenario = Scenario {
        validators: options.validators.into(),
        duration_s: beat_s * f64::from(2 * interval),
        load: Some(load),
        ..usual
    };
    scenario.validate()?;
    let (chain, wallets, urls) = found(options, &scenario)?;
    let runtime = Runtime::new()?;
    let start = |number: usize| Node::start(options, number, &urls[number]);
    let mut nodes = (0..urls.len()).map(start).collect::<Result<Vec<_>>>()?;
    nodes.iter().try_for_each(|node| node.reach(&runtime, 1).map(drop))?;

    // A busy chain has a block in each beat.
    let watched = nodes.pop().context("there are no validators")?;
    scenario.duration_s = beat_s * f64::from(2 * interval - QUIET_BLOCKS - watched.reach(&runtime, 1)?);
    let ends = (1..=3 * interval / STRETCH_BLOCKS + 1).map(|stretch| stretch * STRETCH_BLOCKS - 1);
    thread::scope(|scope| {
        let written = |end| watched.reach(&runtime, end).and_then(|_| watched.read("io", "write_bytes:"));
        let watcher = scope.spawn(move || ends.map(written).collect::<Result<Vec<_>>>());
        let waits = Spread::of(pay(&scenario, options.seed, chain, wallets, urls.clone())?);
        println!("{} accounts, {} transfers\nwait: {waits}", options.accounts, waits.count);
        let [executing, finality] = block_times_ms(options)?;
        println!("a block, from seen to executed: {executing}\nfrom its beat until it was final: {finality}");
        println!("peak memory: {} MB", watched.read("status", "VmHWM:")? * 1_024 / 1_000_000);

        let (height, began) = (watched.reach(&runtime, 1)?, Instant::now());
        ensure!(!nodes.is_empty(), "a restart needs a second validator");
        drop(nodes.remove(0));
        nodes.push(start(0)?);
        nodes[nodes.len() - 1].reach(&runtime, height + 1)?;
        println!("from a kill at height {height} until it served a later one: {:.2?}", began.elapsed());

        let totals = watcher.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        println!("MB written by one node, in {STRETCH_BLOCKS} blocks from each height (* has a snapshot):");
        for (stretch, pair) in (1..).zip(totals.windows(2)) {
            let (first, mb) = (stretch * STRETCH_BLOCKS, (pair[1] - pair[0]) as f64 / 1e6);
            print!("{first}{}: {mb:.1}  ", if first.is_multiple_of(interval) { "*" } else { "" });
        }
        println!();
        Ok(waits.max < NEVER_MS)
    })
}

/// Writes the network's files. Keys are slow to derive, so only the wallets that will pay have one.
fn found(options: &Options, scenario: &Scenario) -> Result<(Arc<Chain>, Wallets, Vec<String>)> {
    let mut pays = vec![false; options.accounts as usize];
    let senders = scenario.rows(options.seed).map(|row| row.from).filter(|&from| from < options.accounts);
    senders.for_each(|from| pays[from as usize] = true);
    let address = |number: u32| match pays[number as usize] {
        true => Wallet::dev(number).address(),
        false => Address(Hash::of("tessel/keyless", &number).0),
    };
    let addresses: Vec<_> = (0..options.accounts).into_par_iter().map(address).collect();
    let accounts = addresses.iter().map(|&address| Account { address, balance: FIRST_BALANCE, nonce: 0 });
    let plan = Plan {
        seed: options.seed,
        validators: options.validators,
        wallets: options.accounts,
        start: clock::now(),
        slot_ms: scenario.slot_ms,
        parameters: scenario.parameters(),
    };
    let devnet = Devnet::with_accounts(plan, accounts.collect())?;
    fs::create_dir(&options.out).with_context(|| format!("cannot create {}", options.out.display()))?;
    let urls = devnet.write_local(&options.out)?.iter().map(|it| format!("http://{}", it.http)).collect();
    Ok((devnet.chain, Wallets::new(addresses), urls))
}

/// Sends the load, and returns each transfer's wait.
fn pay(
    scenario: &Scenario,
    seed: u64,
    chain: Arc<Chain>,
    wallets: Wallets,
    urls: Vec<String>,
) -> Result<Vec<u64>> {
    let rows = scenario.rows(seed);
    let (start, mut waits) = (clock::now() + 500, Vec::new());
    let clients = Clients {
        directory: Directory::new(scenario).trusting_none(),
        last_valid_slot: scenario.last_valid_slot(&chain, start),
        give_up: start + scenario.end_ms(),
        progress: Arc::default(),
        wallets: wallets.into(),
        chain,
        urls,
        start,
    };
    clients.run((0..).zip(rows), |calls| {
        for (row, call) in calls {
            let receipt =
                call.answers().last().filter(|answer| matches!(answer.reply, Reply::Receipt { .. }));
            waits.push(receipt.map_or(NEVER_MS, |answer| answer.at.since(start + u64::from(row.at_ms))));
        }
        Ok(())
    })?;
    Ok(waits)
}

/// For each node and each block with transfers: from its header's arrival until a node other than its leader had
/// executed it, which spans its shards, signatures and hashing, and from its beat until it was final.
fn block_times_ms(options: &Options) -> Result<[Spread; 2]> {
    let (mut executing, mut finality) = (Vec::new(), Vec::new());
    for number in 0..options.validators.into() {
        let (log, mut seen) = (fs::read_to_string(log_file(&options.out, number))?, HashMap::new());
        let own = format!("proposer: {:?},", ValidatorId(number as u16));
        for line in log.lines().filter(|it| !it.contains("transfers=0 ") && !it.contains("transfers: 0 ")) {
            let block = |event| Some((line.split_once(event)?.1.split_once('}')?.0, time_of_day_ms(line)?));
            seen.extend(block("event=Seen {").filter(|_| !line.contains(&own)));
            let executed = block("event=Executed {").and_then(|(block, at)| Some((seen.remove(block)?, at)));
            executing.extend(executed.map(|(seen, at)| (at + DAY_MS - seen) % DAY_MS));
            finality.extend(line.split_once("after_ms=").and_then(|(_, ms)| ms.parse::<u64>().ok()));
        }
    }
    ensure!(!executing.is_empty() && !finality.is_empty(), "the nodes' logs show no block with transfers");
    Ok([executing, finality].map(Spread::of))
}

fn time_of_day_ms(line: &str) -> Option<u64> {
    let mut parts = line.split_once('T')?.1.split_once('Z')?.0.split(':');
    let seconds = parts.try_fold(0.0, |sum, part| Some(60.0 * sum + part.parse::<f64>().ok()?))?;
    Some((1_000.0 * seconds) as u64)
}

fn log_file(out: &Path, number: usize) -> PathBuf {
    out.join(format!("validator-{number}.log"))
}

impl Node {
    fn start(options: &Options, number: usize, url: &str) -> Result<Self> {
        let (endpoint, mut command) = (Endpoint::new(url)?, Command::new(&options.program));
        let log = File::options().append(true).create(true).open(log_file(&options.out, number))?;
        command.args(["node", "--home"]).arg(devnet::home(&options.out, ValidatorId(number as u16)));
        let process = command.env("RUST_LOG", "tessel=debug").stdout(Stdio::null()).stderr(log).spawn();
        Ok(Self { process: process.context("cannot start the program")?, endpoint })
    }

    /// Waits until the node serves clients at this height or a later one, and returns that.
    fn reach(&self, runtime: &Runtime, height: u32) -> Result<u32> {
        let began = Instant::now();
        loop {
            let status = runtime.block_on(self.endpoint.status()).ok();
            if let Some(status) = status.filter(|it| it.phase.is_serving() && it.height.0 >= height) {
                return Ok(status.height.0);
            }
            ensure!(began.elapsed() < PATIENCE, "a node did not reach height {height}; see its log");
            sleep(POLL_GAP);
        }
    }

    /// A figure that Linux keeps of the process.
    fn read(&self, file: &str, label: &str) -> Result<u64> {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.process.id()))?;
        let figure = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
        Ok(figure.context("a node has died; see its log")?.parse()?)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
