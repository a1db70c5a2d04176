//! The chain keeps carrying transfers on slow and lossy links, and a healthy slot stays cheap.

use std::collections::BTreeMap;
use std::path::Path;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_consensus::{Roster, Signal};
use tessel_lab::check::Promise;
use tessel_lab::record::Fact;
use tessel_lab::report::{Figures, Report};
use tessel_lab::scenario::{Load, Scenario, SecondNode, SharedLinks, Traffic};
use tessel_lab::sim::{self, Drops, Funds, Simulation};
use tessel_protocol::{Rules, ValidatorId};
use tessel_replica::{Message, Output, Recipients};

const SLOT_MS: u64 = 4_000;

fn read(name: &str) -> Scenario {
    Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/links").join(name)).unwrap()
}

struct Outcome {
    figures: Figures,
    drops: Drops,
    /// The longest from a block's proposal to a report of it. After a skip or on slow links, its beat is well before that.
    finality_ms: u64,
}

/// Simulates a scenario in which every promise must hold, and every transfer be paid.
fn run(scenario: &Scenario) -> Outcome {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(scenario, 1, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    assert_eq!(report.whole.transfers.finalized, report.whole.transfers.submitted);
    let (mut proposed, mut finality_ms) = (BTreeMap::new(), 0);
    for entry in &run.record.entries {
        match entry.fact {
            Fact::Proposed(block) => _ = proposed.entry(block).or_insert(entry.at),
            Fact::Finalized(block) => {
                finality_ms = entry.at.since(proposed[&block.checkpoint]).max(finality_ms)
            }
            _ => {}
        }
    }
    Outcome { figures: report.whole, drops: run.drops.unwrap_or_default(), finality_ms }
}

/// A scenario under a load that is light, but too much for small blocks to carry.
fn light(name: &str) -> Scenario {
    Scenario {
        load: Some(Load { per_second: 20.0, wallets: 500, traffic: Traffic::Scattered }),
        ..read(name)
    }
}

fn simulate(name: &str, change: impl FnOnce(&mut Scenario)) -> Figures {
    let mut scenario = light(name);
    change(&mut scenario);
    run(&scenario).figures
}

#[test]
fn on_the_slowest_promised_links_each_block_is_final_within_three_slots() {
    let Outcome { figures, finality_ms, .. } = run(&light("slow-links"));
    assert!(finality_ms <= 3 * SLOT_MS, "{finality_ms} ms");
    // The report counts from the start of the beat in which a block's round began.
    let from_beat = &figures.block_finality_ms;
    assert!(from_beat.p50 <= 3 * SLOT_MS && from_beat.max <= 3 * SLOT_MS + SLOT_MS / 4, "{from_beat:?}");
    assert!(figures.wait_ms.max <= 6 * SLOT_MS, "{:?}", figures.wait_ms);
}

#[test]
fn on_slower_links_the_rounds_stretch() {
    let figures = simulate("slower-links", |_| {});
    assert!(figures.wait_ms.max <= 16 * SLOT_MS, "{:?}", figures.wait_ms);
}

#[test]
fn loss_costs_a_bare_quorum_no_slot() {
    assert_eq!(simulate("lossy-links", |_| {}).missed_slots, 0);
}

/// In each round, a keep vote and its certificate take four each of those.
#[test]
fn a_healthy_round_costs_each_validator_at_most_28_deliveries() {
    let figures =
        simulate("lossy-links", |scenario| (scenario.validators, scenario.faults) = (60, Vec::new()));
    assert_eq!(figures.missed_slots, 0);
    assert!(figures.vote_deliveries_per_slot <= 20 * 28 * 60, "{}", figures.vote_deliveries_per_slot);
}

/// Relays that all send at their own pace lose a quarter of their datagrams here, and four slots in ten.
#[test]
fn validators_that_share_a_link_do_not_overflow_it() {
    let Outcome { figures, drops, finality_ms } = run(&read("shared-links"));
    assert!(drops.percent() < 1.0, "{drops}");
    assert_eq!(figures.missed_slots, 0);
    assert!(finality_ms <= 3 * SLOT_MS / 8, "{finality_ms} ms");
}

/// The scenario names version 3. In either version the slowest block depends on the seed's leaders, so here it gets a slot.
#[test]
fn nor_do_they_on_a_chain_of_version_4() {
    let Outcome { figures, drops, finality_ms } =
        run(&Scenario { rules: Some(Rules::V4), ..read("shared-links") });
    assert!(drops.percent() < 1.0, "{drops}");
    assert_eq!(figures.missed_slots, 0);
    assert!(finality_ms <= SLOT_MS, "{finality_ms} ms");
}

/// Without asking for single shards, nobody can rebuild the larger bodies here.
#[test]
fn a_link_that_overflows_all_the_same_costs_no_slot() {
    let [_, drops] = [120, 100].map(|mbit_s| {
        let (mut scenario, mbit_s) = (read("shared-links"), mbit_s.try_into().unwrap());
        scenario.shared_links = Some(SharedLinks { mbit_s, queue_kb: 500, ..scenario.shared_links.unwrap() });
        let Outcome { figures, drops, .. } = run(&scenario);
        assert_eq!(figures.missed_slots, 0);
        drops
    });
    assert!(drops.percent() > 10.0, "{drops}");
}

/// They are most of Europe, and so half of most leaders' relays. They answer pings, and vote. Nobody can fetch a body.
#[test]
fn a_third_that_relays_nothing_costs_no_honest_leader_its_round() {
    assert_eq!(lost_beside_a_third_that_relays_nothing(&["ask_bodies"]), 0);
}

#[test]
fn known_b1490_that_third_costs_rounds_if_nobody_can_ask_for_shards_either() {
    assert!(
        lost_beside_a_third_that_relays_nothing(&["ask_shards", "ask_bodies"]) > 0,
        "B1490 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

/// How many honest blocks are lost.
fn lost_beside_a_third_that_relays_nothing(unasked: &[&str]) -> usize {
    let scenario = json!({"validators": 31, "duration_s": 12, "drain_s": 8, "network": "world",
        "load": {"per_second": 6000, "wallets": 20000, "traffic": "scattered"},
        "faults": [{"at_s": 4, "do": "mute", "validators": ["0-9"], "kinds": ([&["shard"], unasked].concat())},
            {"at_s": 4, "do": "mute", "validators": ["10-30"], "kinds": unasked}]});
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let (run, mut lost) = (sim::run(&scenario, 1, &funds, None).unwrap(), BTreeMap::new());
    for entry in &run.record.entries {
        match entry.fact {
            Fact::Proposed(block) if entry.validator.0 > 9 && entry.at < run.record.start + 16_000 => {
                _ = lost.insert(block, true)
            }
            Fact::Finalized(block) => _ = lost.entry(block.checkpoint).and_modify(|it| *it = false),
            _ => {}
        }
    }
    assert!(lost.len() > 10, "{lost:?}");
    lost.values().filter(|&&is_lost| is_lost).count()
}

#[test]
fn a_validator_does_not_overflow_its_thin_link_whether_or_not_it_is_told_of_it() {
    let dropped = |fetch_mbit_s: u32| {
        // Bodies that could come with their headers would leave no need of the snapshot.
        let scenario = json!({"validators": 10, "duration_s": 60, "network": "world",
            "load": {"per_second": 100, "wallets": 30000}, "limits": {"snapshot_gap_blocks": 16, "snapshot_interval_blocks": 16},
            "thin_links": {"validators": [9], "mbit_s": 20, "queue_kb": 64, "fetch_mbit_s": fetch_mbit_s},
            "faults": [{"at_s": 1, "do": "kill", "validators": [9]}, {"at_s": 36, "do": "restart", "validators": [9]}],
            "expect": {"snapshot_taken": [9], "voting_at_end": [9]}});
        run(&serde_json::from_value(scenario).unwrap()).drops.percent()
    };
    let (paced, usual) = (dropped(10), dropped(200));
    println!("{paced:.1}% and {usual:.1}%");
    assert!(paced < 5.0 && usual < 15.0, "{paced:.1}% and {usual:.1}%");
}

/// Of 60 validators on `world`, 1 to 3 are far from the rest.
fn with_three_far() -> Scenario {
    let far =
        |one_way_ms, id| json!({"at_s": 0, "do": "delay", "one_way_ms": one_way_ms, "validators": [id]});
    let scenario = json!({"validators": 60, "duration_s": 60, "network": "world",
        "faults": [far(1_000, 1), far(1_400, 2), far(1_800, 3)]});
    serde_json::from_value(scenario).unwrap()
}

/// B115. They reached each leader after its turn, and were paid only if one of those happened to lead again soon.
#[test]
fn transfers_handed_only_to_a_validator_that_is_far_from_a_quick_chain_are_paid_within_three_slots() {
    let load = Some(Load { per_second: 20.0, wallets: 500, traffic: Traffic::Scattered });
    let waits = run(&Scenario { load, second_node: SecondNode::Never, ..with_three_far() }).figures.wait_ms;
    assert!(waits.max <= 3 * SLOT_MS, "{waits:?}");
}

/// B108. Its challenges reached the coming leaders after their turns, and among many the next turn is long in coming.
#[test]
fn a_validator_that_is_far_from_a_quick_chain_knows_that_it_is_current() {
    let scenario = Scenario { drain_s: Some(0.0), wallets: Some(10), challenges: true, ..with_three_far() };
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    for second in 20..=60 {
        simulation.run_until(1_000 * second);
        let ages = [0, 1, 2, 3].map(|id| simulation.since_current_ms(ValidatorId(id)).unwrap_or(u64::MAX));
        assert!(ages.iter().all(|&ms| ms <= 4 * SLOT_MS), "{second} s: {ages:?}");
    }
    let run = simulation.finish().unwrap();
    assert!(run.check().violations.is_empty(), "{:?}", run.check().violations);
}

/// When, in seconds, honest validators sent a vote to more than its collectors and helpers, in a minute on `world`.
fn wide_votes(changes: Value) -> Vec<u64> {
    let mut scenario = json!({"validators": 25, "duration_s": 60, "drain_s": 0, "network": "world",
        "load": {"per_second": 10, "wallets": 3000, "traffic": "scattered"}});
    scenario.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let (funds, mut wide) = (Funds::new(scenario.funded_wallets()).unwrap(), Vec::new());
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|at, by, output| {
        let Output::Send { to: Recipients::Some(to), message } = output else { return };
        let skipped = match **message {
            Message::Signal { signal: Signal::Vote { .. } | Signal::Keep { .. }, .. } => None,
            Message::Signal { signal: Signal::Skip { round, .. }, .. } => Some(round),
            _ => return,
        };
        // Two hubs, five drawn collectors and four helpers.
        if scenario.is_honest(by) && to.len() > 11 {
            wide.push((at, by, skipped));
        }
    });
    simulation.run_until(scenario.end_ms());
    let run = simulation.finish().unwrap();
    assert!(run.check().violations.iter().all(|it| it.promise != Promise::Resources), "{changes}");
    let (start, roster) = (run.record.start, Roster::new(&run.chain));
    drop(run);
    // A leader tells everyone that it gives its round up.
    wide.retain(|&(_, by, skipped)| skipped.is_none_or(|round| roster.leader(round) != by));
    wide.iter().map(|(at, ..)| at.since(start) / 1_000).collect()
}

#[test]
fn on_quick_links_no_vote_goes_to_everyone() {
    let kill = |validators| json!({"at_s": 5, "do": "kill", "validators": [validators]});
    let tactics = json!({"block": "phantom", "drag": true, "pongs": "late", "hurry": true});
    let cases = [
        json!({}),
        json!({"faults": [kill("0-7")]}),
        json!({"faults": [kill("0-7"), {"at_s": 5, "do": "delay", "loss_percent": 20}]}),
        json!({"faults": [kill("0-14")]}),
        json!({"faults": [{"at_s": 5, "do": "pause", "validators": ["0-7"]}, {"at_s": 25, "do": "resume", "validators": ["0-7"]}]}),
        json!({"slowdown": 80, "transfer_ns": 8500, "duration_s": 30, "load": {"per_second": 700, "wallets": 3000}}),
        json!({"byzantine": [{"validators": ["0-7"], "behaviour": "snare"}], "tactics": tactics}),
    ];
    cases.into_par_iter().for_each(|case| assert_eq!(wide_votes(case.clone()), [0; 0], "{case}"));
}

#[test]
fn votes_go_to_everyone_on_slow_links_only_while_those_last_and_there_is_a_quorum() {
    let slow = json!({"at_s": 0, "do": "delay", "one_way_ms": 1900, "exact": true});
    [json!({"at_s": 24, "do": "kill", "validators": ["0-9"]}), json!({"at_s": 24, "do": "delay"})]
        .into_par_iter()
        .for_each(|fault| {
            let seconds = wide_votes(json!({"duration_s": 100, "faults": [slow, fault]}));
            assert!(seconds.len() > 25 && seconds.iter().all(|&second| second < 44), "{fault}: {seconds:?}");
        });
}

/// The median time to finality when five of 16 are dead, and two of the rest are far away.
fn finality_with_two_needed_and_slow(one_way_ms: u32) -> u64 {
    let scenario = json!({"validators": 16, "duration_s": 120, "network": "world",
        "load": {"per_second": 2, "wallets": 1000, "traffic": "scattered"},
        "faults": [{"at_s": 0, "do": "kill", "validators": [1, 4, 7, 10, 13]},
            {"at_s": 0, "do": "delay", "one_way_ms": one_way_ms, "exact": true, "validators": [0, 9]}]});
    run(&serde_json::from_value(scenario).unwrap()).figures.block_finality_ms.p50
}

#[test]
fn a_few_slow_validators_that_are_needed_are_sent_every_vote_and_finalize_in_five_hops() {
    let ms = finality_with_two_needed_and_slow(1_900);
    assert!(ms <= 5 * 1_900, "{ms} ms");
}

#[test]
fn known_b827_with_a_third_dead_on_slow_links_most_payers_wait_for_over_three_slots() {
    let scenario = json!({"validators": 16, "duration_s": 120,
        "load": {"per_second": 2, "wallets": 1000, "traffic": "scattered"},
        "faults": [{"at_s": 0, "do": "kill", "validators": ["0-4"]},
            {"at_s": 0, "do": "delay", "one_way_ms": 1900, "exact": true}]});
    let wait_ms = run(&serde_json::from_value(scenario).unwrap()).figures.wait_ms;
    assert!(wait_ms.p50 > 3 * SLOT_MS, "B827 seems to be mended: {wait_ms:?}");
}

#[test]
fn b324_so_are_a_few_on_links_of_a_second() {
    let ms = finality_with_two_needed_and_slow(1_000);
    assert!(ms <= 5 * 1_000, "{ms} ms");
}

#[test]
fn known_b324_eight_needed_validators_on_links_of_a_second_are_not_heeded() {
    let scenario = json!({"validators": 28, "duration_s": 100, "network": "world",
        "load": {"per_second": 2, "wallets": 1000, "traffic": "scattered"},
        "faults": [{"at_s": 0, "do": "kill", "validators": ["0-8"]},
            {"at_s": 0, "do": "delay", "one_way_ms": 1000, "exact": true, "validators": ["9-16"]}]});
    let ms = run(&serde_json::from_value(scenario).unwrap()).figures.block_finality_ms.p50;
    assert!(ms > 5 * 1_000, "B324 seems to be mended: {ms} ms");
}

/// The liars are near everyone, and take parcels that they never pack.
#[test]
fn b1810_on_slow_links_nodes_turn_from_near_packers_that_lie_to_far_honest_ones() {
    let liars = [1, 4, 7, 10, 13, 16];
    let scenario = json!({"validators": 20, "duration_s": 100, "drain_s": 60, "network": "world",
        "load": {"per_second": 5, "wallets": 64, "traffic": "scattered"},
        "byzantine": [{"validators": liars, "behaviour": "sabotage", "from_s": 4}],
        "faults": [{"at_s": 4, "do": "delay", "one_way_ms": 1900, "exact": true},
            {"at_s": 4, "do": "delay", "one_way_ms": 0, "exact": true, "validators": liars}]});
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(&scenario, 1, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    // Such liars can also delay finality (B61).
    assert!(report.violations.iter().all(|it| it.promise == Promise::Recovery), "{:?}", report.violations);
    assert_eq!(report.whole.transfers.finalized, report.whole.transfers.submitted);
}
