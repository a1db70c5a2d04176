//! The chain under test, and the reading of its victim's trace.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tessel_client::{Client, Verifier};
use tessel_node::devnet::{Devnet, Plan};
use tessel_node::{Config, Hooks, Node, now};
use tessel_protocol::{Chain, Wallet};
use tessel_replica::{Event, TraceLine};

use crate::attack::{self, Attack};

const SLOT_MS: u32 = 2_000;
const SLOTS_PER_TURN: u32 = 6;
const WALLETS: u32 = 3_000;

/// The slots that one attack covered, and the answers that it got.
type Turn = (Attack, Range<u32>, u64);

pub fn run(nice: Option<u8>, rounds: u8) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let devnet = Devnet::derive(Plan {
        seed: 1,
        validators: 4,
        wallets: WALLETS,
        start: now(),
        slot_ms: SLOT_MS,
        parameters: tessel_protocol::fixture::PARAMETERS,
    })?;
    let mut configs = devnet.write_local(folder.path())?;
    configs.truncate(devnet.chain.quorum());
    let trace = configs[0].trace.insert(folder.path().join("trace.jsonl")).clone();
    configs[0].api.nice = nice.unwrap_or(configs[0].api.nice);
    println!("the victim's API is nicer by {}", configs[0].api.nice);
    let nodes = start(configs)?;

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    runtime.spawn(pay(Client::new(&nodes[1].url(), Verifier::new(devnet.chain.clone()))?));
    while nodes[0].handle().tip().height.0 < 6 {
        std::thread::sleep(Duration::from_millis(100));
    }
    let attacks = (0..rounds).flat_map(|_| Attack::ALL);
    let turns: Vec<_> = attacks.map(|attack| runtime.block_on(turn(attack, &nodes[0]))).collect();
    drop(nodes);
    report(&devnet.chain, &turns, &std::fs::read_to_string(trace)?)
}

/// Threads inherit their cores, so the first node gets two to itself and all else the rest.
fn start(configs: Vec<Config>) -> Result<Vec<Node>> {
    let (mut rest, mut two) = (sched_getaffinity(None)?, CpuSet::new());
    for core in (0..CpuSet::MAX_CPU).rev().filter(|&core| rest.is_set(core)).take(2).collect::<Vec<_>>() {
        two.set(core);
        rest.unset(core);
    }
    let start = |(i, config)| {
        sched_setaffinity(None, if i == 0 { &two } else { &rest })?;
        Node::start(config, Hooks::default())
    };
    configs.into_iter().enumerate().map(start).collect()
}

/// One transfer a second from each wallet.
async fn pay(client: Client) {
    let (pipeline, wallets) = (client.pipeline(), (0..WALLETS).map(Wallet::dev).collect::<Vec<_>>());
    while !client.endpoint().status().await.is_ok_and(|status| status.height.0 > 0) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let mut pace = tokio::time::interval(Duration::from_millis(10));
    for nonce in 0..3_600 {
        for hundredth in wallets.chunks(wallets.len() / 100) {
            pace.tick().await;
            for wallet in hundredth {
                pipeline.submit(attack::transfer(client.chain(), wallet, nonce));
            }
        }
    }
}

/// The slot in which the flood begins is not counted.
async fn turn(attack: Attack, victim: &Node) -> Turn {
    let (chain, height) = (&victim.handle().chain(), victim.handle().tip().height.0);
    let first = chain.slot_at(now()) + 1;
    let end = Instant::now() + Duration::from_millis(chain.start_of(first + SLOTS_PER_TURN).since(now()));
    (attack, first.0..first.0 + SLOTS_PER_TURN, attack.run(&victim.url(), chain, height, end).await)
}

fn report(chain: &Chain, turns: &[Turn], trace: &str) -> Result<()> {
    let (mut signed, mut beats) = (BTreeMap::new(), BTreeMap::new());
    let is_wanted =
        |line: &&str| line.contains(r#""event":"recorded""#) || line.contains(r#""event":"seen""#);
    for line in trace.lines().filter(is_wanted) {
        let TraceLine { at, event } = serde_json::from_str(line)?;
        if let Event::Seen { checkpoint, beat, .. } = event {
            beats.insert(checkpoint, beat);
        } else if let Event::Recorded { vote } = event
            && let Some(&beat) = beats.get(&vote.target())
        {
            signed.entry((vote.is_finalize(), beat.0)).or_insert(at.since(chain.time_of(beat)));
        }
    }
    println!(
        "{:<12} {:>10} {:>26} {:>26}",
        "flood", "answers/s", "justify: votes, p50, max ms", "finalize: votes, p50, max ms"
    );
    for attack in Attack::ALL {
        let turns = turns.iter().filter(|turn| turn.0 == attack);
        let slots: Vec<_> = turns.clone().flat_map(|turn| turn.1.clone()).collect();
        let rate = 1_000 * turns.map(|turn| turn.2).sum::<u64>() / (slots.len() as u64 * chain.slot_ms());
        let per_slot = chain.beats_per_slot();
        let beats: Vec<_> = slots.iter().flat_map(|slot| slot * per_slot..(slot + 1) * per_slot).collect();
        let [justify, finalize] = [false, true].map(|kind| {
            let mut ms: Vec<_> =
                beats.iter().filter_map(|&beat| signed.get(&(kind, beat)).copied()).collect();
            ms.sort_unstable();
            let (median, most) = (ms.get(ms.len() / 2).unwrap_or(&0), ms.last().unwrap_or(&0));
            format!("{}/{} {median:>6} {most:>6}", ms.len(), beats.len())
        });
        println!("{:<12} {rate:>10} {justify:>26} {finalize:>26}", format!("{attack:?}"));
    }
    Ok(())
}
