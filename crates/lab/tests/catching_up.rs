//! Validators that are far behind catch up in few round trips, and keep no client waiting meanwhile.

use std::path::Path;

use rayon::prelude::*;
use serde_json::json;
use tessel_lab::explore::{self, Findings};
use tessel_lab::record::{Entry, Fact};
use tessel_lab::report::Report;
use tessel_lab::scenario::{Action, Fault, Scenario};
use tessel_lab::sim::{self, Funds};
use tessel_protocol::Height;

/// Simulates a scenario in which every promise must hold, and every one of these branches be reached.
/// Also says whether a peer was distrusted.
fn simulate(scenario: &Scenario, seed: u64, branches: &[&str]) -> (Report, bool) {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(scenario, seed, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert_eq!(report.violations, [], "seed {seed}");
    for branch in branches {
        assert!(run.tally.branches.contains_key(branch), "seed {seed} never {branch}");
    }
    (report, run.tally.branches.contains_key("distrusts a peer"))
}

#[test]
fn a_third_that_is_300_blocks_behind_on_slow_links_finalizes_within_five_slots() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/outages/far-behind");
    let stood_still = Scenario::read(&folder).unwrap();
    // Peers keep the state at which the chain stood still. If it has only just stopped, bodies are needed too.
    let mut just_stopped = stood_still.clone();
    just_stopped.faults[1].at_s = 1239.0;
    let branches = ["takes up a snapshot", "serves bodies alone"];
    [(stood_still, &branches[..1]), (just_stopped, &branches[..])].par_iter().for_each(
        |(scenario, branches)| {
            let (report, distrusted) = simulate(scenario, 1, branches);
            assert!(!distrusted, "a late answer was taken for a lie");
            assert!(matches!(report.recoveries_ms[..], [ms] if ms <= 20_000), "{:?}", report.recoveries_ms);
        },
    );
}

/// Slow processors stand in for a heavy load. Validator 3 misses 100 s of it, and the chain needs it from `needed_at_s`.
fn missed_load(needed_at_s: u32) -> Scenario {
    let scenario = json!({"validators": 4, "duration_s": 120, "drain_s": 80, "network": "lan", "slowdown": 80,
        "limits": {"prefetch_bytes": 500_000}, "expect": {"snapshot_taken": [3]},
        "load": {"per_second": 150, "wallets": 1000, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": 100, "per_second": 1}],
        "faults": [{"at_s": 1, "do": "kill", "validators": [3]},
            {"at_s": needed_at_s, "do": "kill", "validators": [0]}, {"at_s": 115, "do": "restart", "validators": [3]}]});
    serde_json::from_value(scenario).unwrap()
}

/// B114. It is killed as soon as its votes have let the chain go on, and stays away until the oldest blocks that it had missed
/// are pruned. Had it voted on the last state, nobody would have those.
#[test]
fn a_needed_archive_has_every_body_before_its_votes_let_its_peers_prune() {
    let fault = |at_s: f64, action: &str, validator: u16| {
        serde_json::from_value::<Fault>(json!({"at_s": at_s, "do": action, "validators": [validator]}))
            .unwrap()
    };
    let scenario = json!({"validators": 4, "duration_s": 90, "network": "lan", "archives": [3], "keep_bodies": 250,
        "limits": {"prefetch_bytes": 100_000, "snapshot_gap_blocks": 40, "snapshot_interval_blocks": 16},
        "thin_links": {"validators": [3], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
        "load": {"per_second": 150, "wallets": 100, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": 20, "per_second": 1}],
        "faults": [fault(1.0, "kill", 3), fault(22.0, "kill", 0), fault(30.0, "restart", 3)]});
    let mut scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let record = sim::run(&scenario, 1, &funds, None).unwrap().record;
    let finals =
        record.entries.iter().filter(|it| matches!(it.fact, Fact::Finalized(_)) && it.validator.0 == 1);
    let resumed_s = finals.map(|it| it.at.since(record.start) as f64 / 1000.0).find(|&it| it > 30.0).unwrap();

    let left_s = resumed_s + 0.1;
    scenario.faults.extend([
        fault(left_s, "kill", 3),
        fault(left_s, "restart", 0),
        fault(left_s + 240.0, "restart", 3),
    ]);
    scenario.duration_s = 330.0;
    let run = sim::run(&scenario, 1, &funds, None).unwrap();
    assert_eq!(run.check().violations, []);
    let runs_held_by = |validator| {
        let mut facts = run.record.entries.iter().filter(|it| it.validator.0 == validator).map(|it| &it.fact);
        facts.find_map(|it| if let Fact::Holds(it) = it { Some(&it.finals[..]) } else { None }).unwrap()
    };
    assert!(runs_held_by(1)[0].start > Height(50), "its peers have not pruned what it missed");
    assert!(matches!(runs_held_by(3), [all] if all.start == Height(1)), "{:?}", runs_held_by(3));
}

/// B137. It returns too late for a few bodies, to a chain that waits for it. As soon as it has voted it is away again,
/// until its peers have pruned all the others that it had missed.
#[test]
fn so_has_one_that_must_pass_over_bodies_that_are_pruned_already() {
    let ways = [("kill", "restart", false), ("pause", "resume", false), ("kill", "restart", true)];
    ways.into_par_iter().for_each(|(leave, come_back, is_interrupted)| {
        let fault = |at_s: f64, action: &str, validator: u16| {
            serde_json::from_value::<Fault>(json!({"at_s": at_s, "do": action, "validators": [validator]})).unwrap()
        };
        let scenario = json!({"validators": 4, "duration_s": 260, "network": "lan", "archives": [3], "keep_bodies": 60,
            "limits": {"snapshot_gap_blocks": 40, "snapshot_interval_blocks": 16},
            "thin_links": {"validators": [3], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
            "load": {"per_second": 20, "wallets": 100, "traffic": "scattered"},
            "faults": [fault(10.0, leave, 3), fault(160.0, "kill", 0), fault(170.0, come_back, 3)]});
        let mut scenario: Scenario = serde_json::from_value(scenario).unwrap();
        let funds = Funds::new(scenario.funded_wallets()).unwrap();
        let resumption = |scenario: &Scenario| {
            let record = sim::run(scenario, 1, &funds, None).unwrap().record;
            let mut finals = record.entries.iter().filter(|it| it.validator.0 == 1).filter_map(|it| match &it.fact {
                Fact::Finalized(block) => Some((it.at.since(record.start) as f64 / 1000.0, block.height)),
                _ => None,
            });
            finals.find(|&(at_s, _)| at_s > 170.0).unwrap()
        };
        if is_interrupted {
            // Its peers are out of reach for five slots, while it is on its way back.
            let at_s = resumption(&scenario).0 - 1.5;
            scenario.faults.extend([1, 2].map(|peer| fault(at_s, "pause", peer)));
            scenario.faults.extend([1, 2].map(|peer| fault(at_s + 20.0, "resume", peer)));
        }
        let (resumed_s, height) = resumption(&scenario);

        let left_s = resumed_s + 0.1;
        scenario.faults.extend([fault(left_s, "kill", 3), fault(left_s, "restart", 0), fault(left_s + 140.0, "restart", 3)]);
        scenario.duration_s = left_s.ceil() + 200.0;
        let run = sim::run(&scenario, 1, &funds, None).unwrap();
        let mut facts = run.record.entries.iter().filter(|it| it.validator.0 == 3).map(|it| &it.fact);
        let held = facts.find_map(|it| if let Fact::Holds(it) = it { Some(&it.finals) } else { None }).unwrap();
        assert!(held.iter().any(|run| run.start <= height - 60 && run.end >= height - 1), "{leave}: {held:?}, {height}");
    });
}

/// B137. Two peers have empty disks, and two had a while ago, and so lack the older bodies. With it they are a quorum, but one that
/// cannot vote, and the two that have the bodies would. Those may also be out of reach for a while.
#[test]
fn so_has_one_that_a_quorum_denies_them_while_others_still_give() {
    let absences = [(164, 164), (164, 194), (160, 190)];
    assert!(absences.into_par_iter().all(|(away_at_s, back_at_s)| refills_beside_deniers(
        [132, 132, 100, 116],
        150,
        away_at_s,
        back_at_s
    )));
}

/// Here the others are a quorum with it, so promise 5 has it vote. The holders prune as they return, before it can ask them.
#[test]
fn known_b137_it_loses_bodies_whose_only_holders_are_away_while_a_quorum_goes_on() {
    assert!(!refills_beside_deniers([140, 152, 116, 128], 170, 165, 200), "B137 is mended");
}

/// B137. Two have empty disks, and the other two kept theirs, but have passed over some of those bodies.
#[test]
fn so_has_one_whose_deniers_have_passed_over_bodies() {
    let absences = json!([{"at_s": 70, "do": "kill", "validators": [2]}, {"at_s": 90, "do": "restart", "validators": [2]},
        {"at_s": 102, "do": "kill", "validators": [3]}, {"at_s": 120, "do": "restart", "validators": [3]}]);
    assert!(refills_after(&[132, 132], 150, absences));
}

/// The bodies' holders are paused between the last two times.
fn refills_beside_deniers(wiped_at_s: [u32; 4], returns_at_s: u64, away_at_s: u32, back_at_s: u32) -> bool {
    let pause = json!([{"at_s": away_at_s, "do": "pause", "validators": [4, 5]}, {"at_s": back_at_s, "do": "resume", "validators": [4, 5]}]);
    refills_after(&wiped_at_s, returns_at_s, pause)
}

/// Says whether it gets every body that was on offer, when the first validators have lost their disks at these times.
fn refills_after(wiped_at_s: &[u32], returns_at_s: u64, other_faults: serde_json::Value) -> bool {
    let scenario = json!({"validators": 7, "duration_s": 260, "drain_s": 0, "network": "lan", "archives": [6], "keep_bodies": 60,
        "limits": {"snapshot_gap_blocks": 8, "snapshot_interval_blocks": 4},
        "thin_links": {"validators": [6], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
        "load": {"per_second": 200, "wallets": 100, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": 120, "per_second": 1}],
        "faults": [{"at_s": 10, "do": "kill", "validators": [6]},
            {"at_s": returns_at_s, "do": "restart", "validators": [6]}]});
    let mut scenario: Scenario = serde_json::from_value(scenario).unwrap();
    for (validator, at_s) in wiped_at_s.iter().copied().enumerate() {
        for (action, at_s) in [("kill", at_s), ("wipe", at_s), ("restart", at_s + 1)] {
            let fault = json!({"at_s": at_s, "do": action, "validators": [validator]});
            scenario.faults.push(serde_json::from_value(fault).unwrap());
        }
    }
    scenario.faults.extend(serde_json::from_value::<Vec<Fault>>(other_faults).unwrap());
    scenario.faults.sort_by_key(Fault::at_ms);
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let record = sim::run(&scenario, 1, &funds, None).unwrap().record;
    let of = |validator| record.entries.iter().filter(move |it| it.validator.0 == validator);
    let stood_at =
        of(4).filter(|it| it.at.since(record.start) < 1_000 * returns_at_s).filter_map(|it| match &it.fact {
            Fact::Finalized(block) => Some(block.height),
            _ => None,
        });
    let height = stood_at.max().unwrap();
    let held =
        of(6).find_map(|it| if let Fact::Holds(it) = &it.fact { Some(&it.finals) } else { None }).unwrap();
    let last = held.last().unwrap();
    assert!(last.end > height + 20, "the chain has not gone on: {held:?}, {height}");
    last.start <= height - 59
}

/// It and another are killed just after its snapshot, while it has many later blocks to execute. It alone returns.
#[test]
fn b168_an_archive_that_restarts_far_behind_its_headers_still_fetches_its_bodies_before_it_votes() {
    let scenario = json!({"validators": 4, "duration_s": 190, "drain_s": 0, "network": "lan", "archives": [3], "keep_bodies": 80,
        "limits": {"snapshot_gap_blocks": 8, "snapshot_interval_blocks": 32, "near_blocks": 1},
        "thin_links": {"validators": [3], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
        "load": {"per_second": 100, "wallets": 100, "traffic": "scattered"},
        "faults": [{"at_s": 10, "do": "kill", "validators": [3]}, {"at_s": 110, "do": "restart", "validators": [3]}]});
    let mut scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let first_s = |scenario: &Scenario, is_meant: fn(&Fact) -> bool| {
        let record = sim::run(scenario, 1, &funds, None).unwrap().record;
        let meant = record.entries.iter().filter(|it| it.validator.0 == 3 && is_meant(&it.fact));
        meant.map(|it| it.at.since(record.start) as f64 / 1000.0).find(|&at_s| at_s > 110.0).unwrap()
    };
    let at_s = first_s(&scenario, |fact| matches!(fact, Fact::Skipped(_))) + 0.05;
    let faults = json!([{"at_s": at_s, "do": "kill", "validators": [0, 3]}, {"at_s": at_s + 15.0, "do": "restart", "validators": [3]}]);
    scenario.faults.extend(serde_json::from_value::<Vec<Fault>>(faults).unwrap());
    scenario.duration_s = first_s(&scenario, |fact| matches!(fact, Fact::Resumed { .. }));

    let record = sim::run(&scenario, 1, &funds, None).unwrap().record;
    let runs_held_by = |validator| {
        let mut facts = record.entries.iter().filter(|it| it.validator.0 == validator).map(|it| &it.fact);
        facts.find_map(|it| if let Fact::Holds(it) = it { Some(&it.finals) } else { None }).unwrap()
    };
    let (held, oldest_on_offer) = (runs_held_by(3), runs_held_by(1)[0].start);
    assert!(
        oldest_on_offer > Height(30) && held.iter().any(|run| run.contains(&oldest_on_offer)),
        "{held:?}"
    );
}

/// It returns to a chain that moves, and one of those that give it bodies dies before it has rejoined.
#[test]
fn b163_an_archive_does_not_wait_for_a_dead_peer_that_had_no_more_than_the_living() {
    [100, 102, 104].into_par_iter().for_each(|killed_at_s| {
        let scenario = json!({"validators": 4, "duration_s": 130, "drain_s": 0, "network": "lan", "archives": [3], "keep_bodies": 40,
            "limits": {"snapshot_gap_blocks": 8, "snapshot_interval_blocks": 16},
            "thin_links": {"validators": [3], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
            "load": {"per_second": 100, "wallets": 100, "traffic": "scattered"},
            "phases": [{"name": "quiet", "at_s": 80, "per_second": 1}],
            "faults": [{"at_s": 10, "do": "kill", "validators": [3]}, {"at_s": 90, "do": "restart", "validators": [3]},
                {"at_s": killed_at_s, "do": "kill", "validators": [0]}]});
        let scenario: Scenario = serde_json::from_value(scenario).unwrap();
        let funds = Funds::new(scenario.funded_wallets()).unwrap();
        let record = sim::run(&scenario, 1, &funds, None).unwrap().record;
        let finals = record.entries.iter().filter(|it| it.validator.0 == 1 && matches!(it.fact, Fact::Finalized(_)));
        let mut times_s = finals.map(|it| it.at.since(record.start) / 1_000);
        let resumed_s = times_s.find(|&at_s| at_s > killed_at_s + 1);
        assert!(resumed_s.is_some_and(|it| it < killed_at_s + 20), "killed at {killed_at_s}: {resumed_s:?}");
    });
}

/// B137. It has voted since it passed over bodies, so its peers have been pruning all along, and waiting would save little.
#[test]
fn an_archive_that_restarts_on_its_way_back_through_old_bodies_does_not_hold_the_chain_up() {
    let scenario = json!({"validators": 4, "duration_s": 220, "drain_s": 0, "network": "lan", "archives": [3], "keep_bodies": 120,
        "limits": {"snapshot_gap_blocks": 40, "snapshot_interval_blocks": 16},
        "thin_links": {"validators": [3], "mbit_s": 1, "queue_kb": 64, "fetch_mbit_s": 1},
        "load": {"per_second": 400, "wallets": 100, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": 140, "per_second": 1}],
        "faults": [{"at_s": 1, "do": "kill", "validators": [3]}, {"at_s": 160, "do": "restart", "validators": [3]},
            {"at_s": 180, "do": "kill", "validators": [0, 3]}, {"at_s": 181, "do": "restart", "validators": [3]}]});
    let (report, _) = simulate(&serde_json::from_value(scenario).unwrap(), 1, &["takes up a snapshot"]);
    assert!(report.recoveries_ms.iter().all(|&ms| ms <= 8_000), "{:?}", report.recoveries_ms);
}

/// B130. The validator that is down can deny nothing, and nor does an archive that waits for the same body.
#[test]
fn needed_archives_whose_next_body_is_pruned_vote_within_five_slots() {
    for (size, archives, down) in [(4, "3-3", "0-0"), (7, "5-6", "0-1"), (40, "27-39", "0-12")] {
        let scenario = json!({"validators": size, "duration_s": 200, "network": "lan", "archives": [archives], "keep_bodies": 40,
            "limits": {"snapshot_gap_blocks": 40, "snapshot_interval_blocks": 16},
            "load": {"per_second": 5, "wallets": 20},
            "faults": [{"at_s": 1, "do": "kill", "validators": [archives]},
                {"at_s": 160, "do": "kill", "validators": [down]},
                {"at_s": 161, "do": "restart", "validators": [archives]}]});
        simulate(&serde_json::from_value(scenario).unwrap(), 1, &["takes up a snapshot"]);
    }
}

/// B52. It returns to a chain that waits for it, or is needed soon after.
#[test]
fn a_needed_validator_does_not_execute_every_block_that_it_missed() {
    [(105, 1), (105, 2), (119, 3), (119, 4)].into_par_iter().for_each(|(needed_at_s, seed)| {
        let (report, _) = simulate(&missed_load(needed_at_s), seed, &[]);
        println!("seed {seed}: finality resumed after {:?} ms", report.recoveries_ms);
    });
}

/// B58. Its 300 justify certificates alone take both workers 14 s, and one peer's answers bring nearly all of them.
#[test]
fn a_needed_validator_that_missed_five_minutes_checks_few_certificates_on_both_workers() {
    let scenario = json!({"validators": 4, "duration_s": 320, "drain_s": 80, "network": "lan", "slowdown": 80,
        "limits": {"prefetch_bytes": 500_000}, "expect": {"snapshot_taken": [3]},
        "load": {"per_second": 50, "wallets": 1000, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": 300, "per_second": 1}],
        "faults": [{"at_s": 1, "do": "kill", "validators": [3]}, {"at_s": 305, "do": "kill", "validators": [0]},
            {"at_s": 315, "do": "restart", "validators": [3]}]});
    let (report, _) = simulate(&serde_json::from_value(scenario).unwrap(), 1, &[]);
    println!("finality resumed after {:?} ms", report.recoveries_ms);
}

/// B58. The bodies are 200 kB and the state is 12 MB.
#[test]
fn a_validator_that_missed_twenty_quiet_minutes_gets_the_bodies_with_their_headers() {
    let scenario = json!({"validators": 4, "duration_s": 1260, "drain_s": 40, "network": "world",
        "load": {"per_second": 2, "wallets": 140_000, "traffic": "scattered"},
        "faults": [{"at_s": 20, "do": "partition", "sides": [["0-2"], [3]]}, {"at_s": 1220, "do": "kill", "validators": [0]},
            {"at_s": 1240, "do": "delay", "one_way_ms": 1900, "exact": true}, {"at_s": 1240, "do": "heal"}]});
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    (1..=2).into_par_iter().for_each(|seed| {
        let run = sim::run(&scenario, seed, &funds, None).unwrap();
        assert_eq!(run.check().violations, [], "seed {seed}");
        assert!(!run.tally.branches.contains_key("takes up a snapshot"), "seed {seed}");
        let is_it = |entry: &&Entry| {
            entry.validator.0 == 3 && matches!(&entry.fact, Fact::Finalized(it) if it.height == Height(1_100))
        };
        let ms = run.record.entries.iter().find(is_it).unwrap().at.since(run.record.start) - 1_240_000;
        println!("seed {seed}: it had executed 1,100 blocks after {ms} ms");
        assert!(ms < 3 * 3_800, "seed {seed}: that took three round trips");
    });
}

/// The first returns by blocks, and the second by a snapshot of seven chunks and the blocks after it.
#[test]
fn pieces_that_are_false_or_never_come_are_fetched_elsewhere() {
    let scenario = r#"{"validators": 22, "duration_s": 190, "slot_ms": 1000, "network": "world", "limits": {"snapshot_gap_blocks": 280},
        "load": {"per_second": 500, "wallets": 100000, "traffic": "scattered"}, "expect": {"snapshot_taken": [21], "voting_at_end": [20, 21]},
        "byzantine": [{"validators": [1, 4, 7, 10], "behaviour": "false_history"}, {"validators": [13], "behaviour": "silent"}],
        "faults": [{"at_s": 1, "do": "kill", "validators": [20, 21]},
            {"at_s": 110, "do": "restart", "validators": [20]}, {"at_s": 175, "do": "restart", "validators": [21]}]}"#;
    let scenario = serde_json::from_str(scenario).unwrap();
    let run = |seed| simulate(&scenario, seed, &["serves bodies alone"]).1;
    assert!((0..3).into_par_iter().map(run).filter(|&caught| caught).count() > 0, "no liar was caught");
}

/// Above, whether a liar is asked is chance. Here it can reach nobody else at first.
#[test]
fn a_node_that_returns_among_liars_catches_them_and_then_catches_up() {
    let scenario = r#"{"validators": 10, "duration_s": 100, "slot_ms": 1000, "network": "world",
        "load": {"per_second": 200, "wallets": 1000, "traffic": "scattered"}, "expect": {"voting_at_end": [9]},
        "byzantine": [{"validators": [0, 1], "behaviour": "false_history"}],
        "faults": [{"at_s": 1, "do": "kill", "validators": [9]}, {"at_s": 50, "do": "partition", "sides": [["2-8"], [9]]},
            {"at_s": 50, "do": "restart", "validators": [9]}, {"at_s": 70, "do": "heal"}]}"#;
    let scenario = serde_json::from_str(scenario).unwrap();
    (0..4)
        .into_par_iter()
        .for_each(|seed| assert!(simulate(&scenario, seed, &[]).1, "seed {seed} caught no liar"));
}

/// A refusal would cost a slot, for the wallet's later nonces too. No second node is called in time to hide one.
#[test]
fn validators_that_are_catching_up_hold_no_transfer_up() {
    let scenario = r#"{"validators": 10, "duration_s": 120, "network": "world", "slowdown": 40, "second_node": "late",
        "load": {"per_second": 200, "wallets": 1000, "traffic": "scattered"}, "phases": [{"name": "back", "at_s": 90}],
        "faults": [{"at_s": 10, "do": "kill", "validators": ["0-2"]}, {"at_s": 90, "do": "restart", "validators": ["0-2"]}]}"#;
    let (report, _) = simulate(&serde_json::from_str(scenario).unwrap(), 1, &[]);
    let (rejoin_ms, wait_ms) = (report.rejoin_ms.p50, report.phases[0].figures.wait_ms.p99);
    assert!(rejoin_ms > 16_000, "they were behind for only {rejoin_ms} ms");
    assert!(wait_ms < 4_000, "the p99 wait was {wait_ms} ms");
}

/// Findings 6, 7 and 8 of the first audits, each of which stopped the chain for good.
#[test]
fn the_chain_goes_on_after_blocks_that_are_final_at_once_and_after_a_lost_snapshot() {
    [("bare", "final through a descendant"), ("no-snapshot", "crash that loses a snapshot")]
        .par_iter()
        .for_each(|(name, branch)| {
            let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/outages").join(name);
            simulate(&aim_at_a_snapshot(Scenario::read(&folder).unwrap(), 1), 1, &[branch]);
        });
}

/// Moves the power cuts to just after the three that are up have reported block 128, which has a snapshot.
/// Saving that takes up to a second more, and any change of timing moves that moment.
fn aim_at_a_snapshot(mut scenario: Scenario, seed: u64) -> Scenario {
    let is_cut = |fault: &Fault| matches!(fault.action, Action::PowerLoss { .. });
    let Some(first) = scenario.faults.iter().position(is_cut) else { return scenario };
    let uncut = Scenario { faults: scenario.faults[..first].to_vec(), ..scenario.clone() };
    let funds = Funds::new(uncut.funded_wallets()).unwrap();
    let record = sim::run(&uncut, seed, &funds, None).unwrap().record;
    let is_it = |entry: &&Entry| matches!(&entry.fact, Fact::Finalized(block) if block.height == Height(128));
    let reported = record.entries.iter().filter(is_it).map(|entry| entry.at).max().unwrap();
    for cut in scenario.faults.iter_mut().filter(|fault| is_cut(fault)) {
        cut.at_s = (reported.since(record.start) + 1) as f64 / 1000.0;
    }
    scenario
}

/// Peers that apply many blocks at once save only the last snapshot among them. A node that had begun
/// an earlier one once waited for it as long as the chain waited for that node.
#[test]
fn a_snapshot_that_every_peer_passed_over_is_given_up() {
    let scenario = r#"{"validators": 4, "duration_s": 70, "drain_s": 64, "network": "world", "keep_bodies": 4,
        "limits": {"segment_headers": 3, "snapshot_interval_blocks": 3, "snapshot_gap_blocks": 1},
        "load": {"per_second": 1, "wallets": 12, "traffic": "scattered"}, "faults": [{"at_s": 0, "do": "kill", "validators": [0]},
            {"at_s": 27, "do": "mute", "validators": [1, 3], "kinds": ["finalize_vote"]},
            {"at_s": 62, "do": "mute", "validators": [1, 3], "kinds": []},
            {"at_s": 69, "do": "power_loss", "validators": [1, 2, 3]},
            {"at_s": 70, "do": "restart", "validators": [1, 2, 3]}, {"at_s": 70, "do": "restart", "validators": [0]},
            {"at_s": 70, "do": "kill", "validators": [3]}]}"#;
    let scenario = serde_json::from_str(scenario).unwrap();
    (0..60).into_par_iter().for_each(|seed| drop(simulate(&scenario, seed, &[])));
}

#[test]
fn random_scenarios_with_shrunk_limits_keep_every_promise() {
    let funds = Funds::new(explore::WALLETS).unwrap();
    let examine = |seed| explore::examine(&explore::shrink(explore::draw(seed), seed, true), seed, &funds);
    let findings = (0..300).into_par_iter().map(|seed| examine(seed).unwrap());
    let findings = findings.reduce(Findings::default, Findings::and);
    assert!(findings.failures.is_empty(), "{findings}");
    for branch in ["takes up a snapshot", "serves bodies alone", "crash that loses a snapshot"] {
        assert!(findings.tally.branches.contains_key(branch), "never reached: {branch}\n{findings}");
    }
}
