//! One node for each attack, and a row of the table.

use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tessel_client::{Client, Verifier};
use tessel_node::devnet::{self, Devnet, Plan};
use tessel_node::now;
use tessel_protocol::ValidatorId;
use tokio::time::sleep;

use crate::attack::{Attack, PROXY};
use crate::honest::{self, PAYERS, STREAMING_WALLETS, Wait};

/// The honest load runs alone for this long, and then with the attack for as long, before anything counts.
const SETTLING_TIME: Duration = Duration::from_secs(9);

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

pub fn run(arguments: &[String]) -> Result<()> {
    let (program, rest) = arguments.split_first().context("give the absolute path of a tessel program")?;
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let all = sched_getaffinity(None)?;
    let (cores, mut halves) =
        (Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&n| all.is_set(n))), [CpuSet::new(); 2]);
    ensure!(cores.len() >= 2, "this needs two cores");
    cores.iter().enumerate().for_each(|(place, &core)| halves[2 * place / cores.len()].set(core));

    let named = |attack: &Attack| rest.iter().any(|word| word.eq_ignore_ascii_case(&format!("{attack:?}")));
    println!("Each cell: the share served, and their p50 / p99 wait in ms.");
    println!(
        "| Attack | Stream | Payment | Feed | Sync | Health | Evictions | Peak MB |\n|---|---|---|---|---|---|---|---|"
    );
    for attack in Attack::ALL.into_iter().filter(|attack| named(attack) || !Attack::ALL.iter().any(named)) {
        row(program, attack, !rest.iter().any(|word| word == "--untrusting"), &halves)?;
    }
    Ok(())
}

fn row(program: &str, attack: Attack, trusting: bool, [its, ours]: &[CpuSet; 2]) -> Result<()> {
    let (folder, wallets) = (tempfile::tempdir()?, STREAMING_WALLETS + PAYERS + 2);
    let devnet = Devnet::derive(Plan {
        seed: 1,
        validators: 1,
        wallets,
        start: now(),
        slot_ms: 1_000,
        parameters: tessel_protocol::Parameters {
            blocks_per_slot: 1,
            ..tessel_protocol::fixture::PARAMETERS
        },
    })?;
    let (address, home) = (devnet::free_addresses(1)?[0], devnet::home(folder.path(), ValidatorId(0)));
    let mut config = devnet::config(address, address);
    config.api.trusted_proxies.extend(PROXY.to_string().try_into().ok().filter(|_| trusting));
    devnet.write_shared(folder.path(), &[address.to_string()])?;
    devnet.write_home(&home, ValidatorId(0), &config)?;
    // Children and threads inherit their cores.
    sched_setaffinity(None, its)?;
    let mut command = Command::new(program);
    let node = Running(
        command.args(["node", "--home"]).arg(home).stderr(Stdio::null()).stdout(Stdio::null()).spawn()?,
    );
    sched_setaffinity(None, ours)?;

    let (url, chain) = (format!("http://{address}"), devnet.chain);
    let cells = tokio::runtime::Runtime::new()?.block_on(async {
        let (client, started) = (Client::new(&url, Verifier::new(chain.clone()))?, Instant::now());
        // Read loosely, since another build's status may have other fields.
        let has_block = |status: serde_json::Value| status["height"].as_u64() > Some(0);
        while !client.endpoint().get("/v1/status").await.is_ok_and(has_block) {
            ensure!(started.elapsed() < Duration::from_secs(30), "the node did not start");
            sleep(Duration::from_millis(100)).await;
        }
        let (height, (note, mut notes)) =
            (Arc::new(AtomicU32::new(1)), tokio::sync::mpsc::unbounded_channel());
        tokio::spawn(honest::stream(client, Arc::clone(&height), note));
        sleep(SETTLING_TIME).await;
        attack.start(address, &chain);
        sleep(SETTLING_TIME).await;
        let first = Instant::now();
        let last = first + Duration::from_millis(100) * PAYERS;
        let probes = honest::probe(&url, &chain, &height, (attack == Attack::Proxy).then_some(PROXY)).await;
        // Every transfer that was due by then is settled, or has been given up.
        tokio::time::sleep_until((last + honest::PATIENCE).into()).await;
        let notes = std::iter::from_fn(|| notes.try_recv().ok());
        let stream = notes.filter(|(due, _)| (first..last).contains(due)).map(|(_, wait)| wait).collect();
        let evictions = evictions(&url).await.map_or("-".into(), |count| count.to_string());
        Ok([stream].into_iter().chain(probes).map(cell).chain([evictions]).collect::<Vec<_>>())
    })?;
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.0.id()))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    let kibibytes: u64 = peak.context("the node has died")?.parse()?;
    println!("| {attack:?} | {} | {} |", cells.join(" | "), kibibytes * 1_024 / 1_000_000);
    Ok(())
}

/// This shows whether an attack really filled a quota. `None` if the node does not say.
async fn evictions(url: &str) -> Option<u64> {
    let request = reqwest::Client::builder().no_proxy().build().ok()?.get(format!("{url}/metrics"));
    let metrics = request.send().await.ok()?.text().await.ok()?;
    let counts = metrics.lines().filter(|line| line.starts_with("tessel_api_evictions_total"));
    counts.filter_map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(|sum: u64, count| sum + count)
}

fn cell(waits: Vec<Wait>) -> String {
    let mut served: Vec<_> = waits.iter().flatten().map(Duration::as_millis).collect();
    served.sort_unstable();
    let at = |percent: usize| served[served.len() * percent / 100];
    match served.len() {
        0 => "0%".into(),
        count => format!("{}%, {} / {}", 100 * count / waits.len(), at(50), at(99)),
    }
}
