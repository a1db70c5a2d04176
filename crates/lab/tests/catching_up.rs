//! Validators that are far behind catch up in few round trips, and keep no client waiting meanwhile.

mod waiting;

use std::path::Path;

use rayon::prelude::*;
use serde_json::json;
use tessel_lab::explore::{self, Findings};
use tessel_lab::record::{Entry, Fact};
use tessel_lab::report::Report;
use tessel_lab::scenario::{Action, Fault, Scenario};
use tessel_lab::sim::{self, Funds};
use tessel_protocol::Height;
use waiting::{expect_only_the_wait, vouched};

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
    let stood_still = Scenario { blocks_per_slot: Some(4), ..far_behind() };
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

#[test]
#[ignore = "takes minutes"]
fn known_b275_strict_at_a_new_chains_pace_that_third_is_late() {
    expect_only_lateness(&far_behind());
}

fn far_behind() -> Scenario {
    Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/outages/far-behind")).unwrap()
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

/// B130. The validator that is down can deny nothing.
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

fn missed_minutes(minutes: u32) -> Scenario {
    let end_s = 60 * minutes;
    let scenario = json!({"validators": 4, "duration_s": end_s + 20, "drain_s": 80, "network": "lan", "slowdown": 80,
        "limits": {"prefetch_bytes": 500_000}, "expect": {"snapshot_taken": [3]},
        "load": {"per_second": 50, "wallets": 1000, "traffic": "scattered"},
        "phases": [{"name": "quiet", "at_s": end_s, "per_second": 1}],
        "faults": [{"at_s": 1, "do": "kill", "validators": [3]}, {"at_s": end_s + 5, "do": "kill", "validators": [0]},
            {"at_s": end_s + 15, "do": "restart", "validators": [3]}]});
    serde_json::from_value(scenario).unwrap()
}

/// B58. Its 300 justify certificates alone take both workers 14 s, and one peer's answers bring nearly all of them.
#[test]
fn a_needed_validator_that_missed_five_minutes_checks_few_certificates_on_both_workers() {
    let (report, _) = simulate(&Scenario { blocks_per_slot: Some(4), ..missed_minutes(5) }, 1, &[]);
    println!("finality resumed after {:?} ms", report.recoveries_ms);
}

#[test]
fn known_b275_at_a_new_chains_pace_that_validator_reports_late() {
    expect_only_lateness(&missed_minutes(5));
}

/// B275. How long the others wait for a final block, once a validator that has missed so many minutes is back and needed.
fn others_wait_ms(minutes: u32, crash: &str) -> u64 {
    let mut scenario = missed_minutes(minutes);
    scenario.faults[0] = serde_json::from_value(json!({"at_s": 1, "do": crash, "validators": [3]})).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(&scenario, 1, &funds, None).unwrap();
    let violations = run.check().violations;
    assert!(violations.iter().all(|it| it.detail.contains("finality resumed only after")), "{violations:?}");
    let back = run.record.start + scenario.faults[2].at_ms();
    let is_it = |it: &&Entry| it.at > back && it.validator.0 == 1 && matches!(it.fact, Fact::Finalized(_));
    run.record.entries.iter().find(is_it).unwrap().at.since(back)
}

#[test]
fn b275_the_chain_does_not_wait_while_a_needed_validator_checks_the_headers_that_it_missed() {
    let waits_ms = [5, 10].map(|minutes| others_wait_ms(minutes, "kill"));
    assert!(waits_ms.iter().all(|&ms| ms <= 20_000), "{waits_ms:?}");
}

/// One of them may show that its record is old.
#[test]
fn after_a_reboot_a_validator_signs_nothing_until_it_has_every_certificate_that_it_missed() {
    assert!(others_wait_ms(7, "power_loss") > 30_000);
}

/// It verifies a certificate for each block that it missed, before it reports any. That may cost time, and nothing else.
#[test]
fn known_b275_a_needed_validator_on_a_crowded_host_reports_late_after_thousands_of_blocks() {
    expect_only_lateness(&missed_minutes(7));
}

fn expect_only_lateness(scenario: &Scenario) {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(scenario, 1, &funds, None).unwrap();
    let violations = run.check().violations;
    assert!(violations.iter().all(|it| it.detail.contains("finality resumed only after")), "{violations:?}");
    assert!(
        !violations.is_empty(),
        "B275 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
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
    let scenario = r#"{"validators": 22, "duration_s": 190, "slot_ms": 1000, "blocks_per_slot": 4, "network": "world",
        "limits": {"snapshot_gap_blocks": 280},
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
    outages().into_par_iter().for_each(|(scenario, branch)| drop(simulate(&vouched(scenario), 1, &[branch])));
}

#[test]
fn known_b850_after_a_lost_snapshot_a_bare_quorum_waits() {
    expect_only_the_wait(outages().map(|(scenario, _)| (scenario, 1)));
}

/// Each with the branch that it must reach. Where no body is pruned, so few small ones may outrun the snapshot.
fn outages() -> [(Scenario, &'static str); 3] {
    let pruned = outage("no-snapshot");
    let mut unpruned = Scenario { keep_bodies: None, ..pruned.clone() };
    unpruned.expect.snapshot_taken = Default::default();
    let lost = "crash that loses a snapshot";
    [(outage("bare"), "final through a descendant"), (pruned, lost), (unpruned, lost)]
        .map(|(scenario, branch)| (aim_at_a_snapshot(scenario, 1), branch))
}

fn outage(name: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/outages").join(name);
    Scenario::read(&folder).unwrap()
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
fn once_disks_are_vouched_for_a_snapshot_that_every_peer_passed_over_is_given_up() {
    let scenario = vouched(pass_over_a_snapshot());
    (0..60).into_par_iter().for_each(|seed| drop(simulate(&scenario, seed, &[])));
}

#[test]
fn known_b850_peers_that_passed_over_a_snapshot_wait() {
    expect_only_the_wait((0..60).map(|seed| (pass_over_a_snapshot(), seed)));
}

fn pass_over_a_snapshot() -> Scenario {
    let scenario = r#"{"validators": 4, "duration_s": 70, "drain_s": 64, "network": "world", "keep_bodies": 4,
        "limits": {"segment_headers": 3, "snapshot_interval_blocks": 3, "snapshot_gap_blocks": 1},
        "load": {"per_second": 1, "wallets": 12, "traffic": "scattered"}, "faults": [{"at_s": 0, "do": "kill", "validators": [0]},
            {"at_s": 27, "do": "mute", "validators": [1, 3], "kinds": ["finalize_vote"]},
            {"at_s": 62, "do": "mute", "validators": [1, 3], "kinds": []},
            {"at_s": 69, "do": "power_loss", "validators": [1, 2, 3]},
            {"at_s": 70, "do": "restart", "validators": [1, 2, 3]}, {"at_s": 70, "do": "restart", "validators": [0]},
            {"at_s": 70, "do": "kill", "validators": [3]}]}"#;
    serde_json::from_str(scenario).unwrap()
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
