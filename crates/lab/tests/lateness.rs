//! Promise 5, and three slots to finality, where they are known not to hold.
//!
//! Any change of timing shifts every run. So a test insists on its bug only if nearly every seed shows it.

mod waiting;

use std::cell::{Cell, RefCell};
use std::path::Path;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_consensus::{Roster, Signal};
use tessel_lab::check::{Promise, Violation};
use tessel_lab::recovery::Before::{Chaos, Healthy, Split, Swap};
use tessel_lab::recovery::Faulty::{Byzantine, Crash};
use tessel_lab::recovery::Links::{Fixed, ThirdSlow};
use tessel_lab::recovery::{Before, Faulty, Links, Row, Setting, WALLETS, trial};
use tessel_lab::report::Report;
use tessel_lab::scenario::{Behaviour, Load, Scenario, Traffic};
use tessel_lab::sim::{self, Funds, Simulation};
use tessel_protocol::{Time, ValidatorId, Vote};
use tessel_replica::{Message, Output, Recipients, Request};
use waiting::{expect_only_the_wait, vouched};

const FIVE_SLOTS_MS: u64 = 20_000;
const MENDED: &str = "is mended: make this an ordinary test, and take it out of docs/known-issues.md";

fn read(name: &str) -> Scenario {
    Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)).unwrap()
}

fn parse(scenario: Value) -> Scenario {
    serde_json::from_value(scenario).unwrap()
}

fn assert_only_late(violations: &[Violation], seed: u64) {
    let is_lateness = |it: &Violation| matches!(it.promise, Promise::Recovery | Promise::Inclusion);
    assert!(violations.iter().all(is_lateness), "seed {seed}: {violations:?}");
}

fn simulate(scenario: &Scenario, seed: u64) -> Report {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let run = sim::run(scenario, seed, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert_only_late(&report.violations, seed);
    report
}

fn last_recovery_ms(scenario: &Scenario, seed: u64) -> u64 {
    *simulate(scenario, seed).recoveries_ms.last().expect("the quorum was lost and came back")
}

/// Runs of the recovery table, on the chain on which most of these seeds were found. Returns how many were late.
fn count_late(validators: usize, runs: &[(Before, Faulty, Links, u64)]) -> usize {
    count_late_under(3, validators, runs)
}

fn count_late_under(rules: u32, validators: usize, runs: &[(Before, Faulty, Links, u64)]) -> usize {
    let funds = Funds::new(WALLETS).unwrap();
    let setting = Setting {
        validators,
        per_second: 10.0,
        slow_ms: 1900.0,
        adversary: Behaviour::Sabotage,
        tactics: None,
        rules,
    };
    let is_late = |&&(before, faulty, network, seed): &&_| {
        let row = Row { before, faulty, network };
        let trial = trial(row, setting, seed, 0, &funds).unwrap();
        assert_only_late(&trial.violations, seed);
        println!("{row} seed {seed}: {} ms", trial.recovery_ms);
        trial.recovery_ms > FIVE_SLOTS_MS
    };
    runs.par_iter().filter(is_late).count()
}

/// These were the expected failure of B54.
#[test]
fn b54_a_third_that_is_needed_as_links_turn_slow_is_in_time() {
    let runs = [(Fixed, 5050), (Fixed, 5052), (Fixed, 5059), (Fixed, 5085), (ThirdSlow, 5050)];
    assert_eq!(count_late(40, &runs.map(|(links, seed)| (Swap, Crash, links, seed))), 0);
}

#[test]
fn b1054_a_leader_whose_deputy_never_began_has_its_turn_after_links_have_turned_slow() {
    assert_eq!(count_late_under(4, 16, &[3_850_115, 3_100_144].map(|seed| (Chaos, Crash, Fixed, seed))), 0);
}

/// One run in some hundreds of these rows is late, and any change of timing draws those anew. So it searches.
#[test]
fn known_b54_a_few_recoveries_are_late_with_nobody_byzantine() {
    let rows = |seed| [(Chaos, Crash, Fixed, seed), (Chaos, Faulty::None, ThirdSlow, seed)];
    let runs = Vec::from_iter((3_860_000..3_861_000).flat_map(rows));
    assert!(
        runs.chunks(32).any(|runs| count_late_under(4, 16, runs) > 0),
        "look further with `tessel-lab recovery`. If 16,000 runs have none, B54 {MENDED}"
    );
}

/// Those who caught up in small steps did not count as having been behind, and waited a dead leader's round out (B54).
#[test]
fn a_third_that_catches_up_step_by_step_is_in_time() {
    let runs = [(Fixed, 2), (Fixed, 8), (Fixed, 25), (ThirdSlow, 8), (ThirdSlow, 25)];
    assert_eq!(count_late(40, &runs.map(|(links, seed)| (Swap, Crash, links, 8_100_000 + seed))), 0);
}

#[test]
fn recoveries_that_were_late_by_four_causes_are_in_time() {
    let both_ways =
        [(Chaos, Crash, Fixed, 940393), (Chaos, Crash, Fixed, 940396), (Chaos, Crash, ThirdSlow, 940145)];
    let bounce =
        [(Split, 940162), (Swap, 940471), (Swap, 940372)].map(|it| (it.0, Faulty::None, ThirdSlow, it.1));
    let waited_out =
        [(Swap, Crash, Fixed, 940051), (Swap, Crash, Fixed, 940242), (Swap, Crash, ThirdSlow, 940296)];
    let hops = [(Swap, Crash, Fixed, 940329), (Swap, Crash, Fixed, 940152), (Swap, Crash, ThirdSlow, 940021)];
    assert_eq!(count_late(40, [both_ways, bounce, waited_out, hops].as_flattened()), 0);
}

/// Seven validators on the slowest links, two of them down. Finds when one first votes in a round, and which.
/// It leads the round `ahead` of that one if `leads`, and otherwise does not.
fn aim_at_a_vote(seed: u64, ahead: u32, leads: bool) -> (Value, f64, u16) {
    let scenario = json!({"validators": 7, "duration_s": 100, "network": "lan", "load": {"per_second": 10, "wallets": 64},
        "faults": [{"at_s": 0, "do": "kill", "validators": [5, 6]}, {"at_s": 0, "do": "delay", "one_way_ms": 1900, "exact": true}]});
    let (funds, votes) = (Funds::new(64).unwrap(), RefCell::new(Vec::new()));
    let mut simulation = Simulation::new(&parse(scenario.clone()), seed, &funds, None).unwrap();
    simulation.listen(|at, by, output| {
        if let Output::Send { message, .. } = output
            && let Message::Signal {
                signal: Signal::Vote { vote: vote @ Vote::Justify { .. }, again: false, .. },
                ..
            } = &**message
        {
            votes.borrow_mut().push((at, by, vote.target().round));
        }
    });
    simulation.run_until(70_000);
    let run = simulation.finish().unwrap();
    let leader = |round| Roster::new(&run.chain).leader(round);
    let aim = |&(at, by, round): &(Time, ValidatorId, _)| {
        let at_s = at.since(run.record.start) as f64 / 1000.0;
        (at_s > 30.0 && (by == leader(round + ahead)) == leads).then_some((at_s, by.0))
    };
    let (at_s, victim) = votes.borrow().iter().find_map(aim).expect("somebody voted");
    (scenario, at_s, victim)
}

/// Kills a validator that does not lead the round, with its vote unsent.
/// Any gap counts, since a vote that had left may make a block final just after the restart.
fn violations_after_a_lost_vote(seed: u64) -> Vec<Violation> {
    let (mut scenario, at_s, victim) = aim_at_a_vote(seed, 0, false);
    scenario["faults"].as_array_mut().unwrap().extend([
        json!({"at_s": at_s - 0.01, "do": "mute", "validators": [victim], "kinds": ["justify_vote"]}),
        json!({"at_s": at_s + 0.1, "do": "kill", "validators": [victim]}),
        json!({"at_s": at_s + 0.2, "do": "mute", "validators": [victim], "kinds": []}),
        json!({"at_s": at_s + 0.2, "do": "restart", "validators": [victim]}),
    ]);
    simulate(&parse(scenario), seed).violations
}

#[test]
fn a_vote_that_was_recorded_and_not_sent_costs_under_five_slots() {
    let violations: Vec<_> = (0..12).into_par_iter().flat_map(violations_after_a_lost_vote).collect();
    assert!(violations.iter().all(|it| it.promise != Promise::Recovery), "{violations:?}");
}

/// It may finalize the block that it has just voted for, so the chain does not wait for another. That took 17 s,
/// and 24 s if leaders were wary (B55).
#[test]
fn the_next_leader_that_restarts_just_after_its_vote_costs_under_four_slots() {
    let took = |seed| {
        let (mut scenario, at_s, victim) = aim_at_a_vote(seed, 1, true);
        scenario["faults"].as_array_mut().unwrap().extend([
            json!({"at_s": at_s + 0.02, "do": "kill", "validators": [victim]}),
            json!({"at_s": at_s + 0.03, "do": "restart", "validators": [victim]}),
        ]);
        last_recovery_ms(&parse(scenario), seed)
    };
    let took: Vec<_> = (0..12).into_par_iter().map(took).collect();
    assert!(took.iter().all(|&ms| ms <= 16_000), "{took:?} ms");
}

/// After a power cut two come back a little after the others, and so once sat out further. Then they are needed (B80).
fn needed_just_after_a_reboot() -> Scenario {
    parse(json!({"validators": 7, "duration_s": 70, "network": "lan", "wallets": 2, "faults": [
        {"at_s": 0, "do": "power_loss", "validators": ["0-6"]}, {"at_s": 0, "do": "delay", "one_way_ms": 300, "exact": true},
        {"at_s": 1, "do": "restart", "validators": [0, "3-6"]}, {"at_s": 1.8, "do": "restart", "validators": [1, 2]},
        {"at_s": 6, "do": "kill", "validators": [5, 6]}, {"at_s": 6, "do": "delay", "one_way_ms": 1900, "exact": true}]}))
}

#[test]
fn with_operators_validators_that_are_needed_just_after_a_reboot_vote_in_time() {
    for scenario in with_operators(needed_just_after_a_reboot()) {
        (0..8).into_par_iter().for_each(|seed| {
            let report = simulate(&scenario, seed);
            assert_eq!(report.violations, [], "seed {seed}");
            assert!(matches!(report.recoveries_ms[..], [..=FIVE_SLOTS_MS]), "{:?}", report.recoveries_ms);
        });
    }
}

/// With no operator they first listen for a slot, and up to a quarter of the runs are late by less than half of that.
#[test]
fn known_b852_listening_for_successors_makes_a_power_cut_late_on_slow_links() {
    let scenario = needed_just_after_a_reboot();
    let is_late = |&seed: &u64| {
        let report = simulate(&scenario, seed);
        let [ms] = report.recoveries_ms[..] else { panic!("seed {seed}: {:?}", report.recoveries_ms) };
        assert!(ms <= 22_000, "seed {seed}: {ms} ms");
        // A later stall, or a validator that stays behind, breaks the same promise.
        let known = format!("finality resumed only after {ms} ms");
        assert!(
            report.violations.iter().all(|it| it.detail.ends_with(&known)),
            "seed {seed}: {:?}",
            report.violations
        );
        ms > FIVE_SLOTS_MS
    };
    let late = (0..96).into_par_iter().filter(is_late).count();
    assert!(late <= 24, "{late} of 96 are late");
    assert!(late > 0, "B852 seems to be mended here");
}

/// A bare quorum on slow links. Each outage says what strikes, when, when they are back, and who they are.
fn outages(
    validators: usize,
    down: &[u16],
    one_way_ms: u32,
    outages: &[(&str, f64, f64, &[u16])],
) -> Scenario {
    let mut faults = vec![
        json!({"at_s": 0, "do": "kill", "validators": down}),
        json!({"at_s": 0, "do": "delay", "one_way_ms": one_way_ms, "exact": true}),
    ];
    for (harm, lost_s, back_s, who) in outages {
        faults.push(json!({"at_s": lost_s, "do": harm, "validators": who}));
        faults.push(json!({"at_s": back_s, "do": "restart", "validators": who}));
    }
    parse(
        json!({"validators": validators, "duration_s": 80, "drain_s": 60, "network": "world", "faults": faults,
        "load": {"per_second": 2, "wallets": 64, "traffic": "scattered"}}),
    )
}

/// Only those who take the risk sit out.
fn with_operators(scenario: Scenario) -> [Scenario; 2] {
    [vouched(scenario.clone()), Scenario { takes_risks: true, ..scenario }]
}

fn five_outages() -> Scenario {
    outages(
        10,
        &[5, 6, 7],
        600,
        &[
            ("kill", 26.214, 26.266, &[1, 3]),
            ("power_loss", 28.66, 30.469, &[0, 1, 2, 3, 4, 8, 9]),
            ("kill", 33.72, 39.009, &[3]),
            ("power_loss", 39.687, 39.739, &[0]),
            ("kill", 42.482, 42.534, &[8]),
        ],
    )
}

/// They once disagreed on how many rounds to skip for those who had rebooted, and waited each out (B83).
#[test]
fn with_operators_five_restarts_and_power_cuts_in_a_row_cost_under_five_slots() {
    let took = with_operators(five_outages()).map(|scenario| last_recovery_ms(&scenario, 290));
    assert!(took.iter().all(|&ms| ms <= FIVE_SLOTS_MS), "{took:?} ms");
}

fn three_power_cuts() -> Scenario {
    outages(
        4,
        &[2],
        1_900,
        &[
            ("power_loss", 33.3, 33.8, &[0, 1, 3]),
            ("power_loss", 41.4, 47.7, &[0, 3]),
            ("power_loss", 50.8, 50.9, &[0]),
        ],
    )
}

/// Two rounds were once waited out, in which the one who had just lost power could not vote (B83).
#[test]
fn with_operators_three_power_cuts_in_a_row_on_the_slowest_links_cost_under_five_slots() {
    for scenario in with_operators(three_power_cuts()) {
        let took: Vec<_> = (330..342).into_par_iter().map(|seed| last_recovery_ms(&scenario, seed)).collect();
        assert!(took.iter().all(|&ms| ms <= FIVE_SLOTS_MS), "{took:?} ms");
    }
}

fn a_power_cut_beside_colluders() -> Scenario {
    parse(json!({"validators": 16, "duration_s": 20, "network": "world", "wallets": 2,
        "byzantine": [{"validators": ["11-15"], "behaviour": "stall"}],
        "faults": [{"at_s": 5, "do": "power_loss", "validators": ["0-10"]}, {"at_s": 16, "do": "restart", "validators": ["0-10"]}]}))
}

#[test]
fn known_b850_power_cuts_beside_the_dead_or_the_silent_end_in_a_wait() {
    expect_only_the_wait([(five_outages(), 290)]);
    expect_only_the_wait((330..342).map(|seed| (three_power_cuts(), seed)));
    expect_only_the_wait((0..15).map(|seed| (a_power_cut_beside_colluders(), seed)));
}

/// Unless it is vouched for, no honest validator leads the next nine rounds. The colluders' among them were once waited out, at about 2 s each (B103).
#[test]
fn after_a_power_cut_of_all_the_colluders_rounds_are_not_waited_out() {
    for scenario in with_operators(a_power_cut_beside_colluders()) {
        // The colluders answer no starter, so those who are unsure first listen for a slot.
        let listened_ms = if scenario.vouches { 0 } else { 4_000 };
        let mut took: Vec<_> =
            (0..15).into_par_iter().map(|seed| last_recovery_ms(&scenario, seed)).collect();
        took.sort();
        assert!(
            took[took.len() / 2] <= listened_ms + 4_000 && took[took.len() - 1] <= FIVE_SLOTS_MS,
            "{took:?} ms"
        );
    }
}

/// In a hurry a block takes five hops from its proposal. This counts from its beat.
#[test]
fn a_block_is_final_within_three_slots_on_the_slowest_links() {
    let load = Some(Load { per_second: 10.0, wallets: 100, traffic: Traffic::Home });
    let scenario = Scenario { duration_s: 80.0, load, ..read("rounds/links-1900") };
    let longest_ms: Vec<_> =
        (1..=2).into_par_iter().map(|seed| simulate(&scenario, seed).whole.block_finality_ms.max).collect();
    println!("the slowest blocks took {longest_ms:?} ms");
    assert!(longest_ms.iter().all(|&ms| ms <= 12_000));
}

/// `outages/far-behind-crowded` with four validators.
#[test]
fn known_b58_a_needed_validator_that_is_twenty_minutes_behind_is_late_on_a_crowded_host() {
    let faults = json!([{"at_s": 20, "do": "partition", "sides": [["0-2"], [3]]},
        {"at_s": 1240, "do": "kill", "validators": [0]},
        {"at_s": 1260, "do": "delay", "one_way_ms": 1900, "exact": true}, {"at_s": 1260, "do": "heal"}]);
    let faults = serde_json::from_value(faults).unwrap();
    let ms = last_recovery_ms(
        &Scenario { validators: 4, traces: None, faults, ..read("outages/far-behind-crowded") },
        1,
    );
    println!("finality resumed after {ms} ms");
    assert!(ms > FIVE_SLOTS_MS, "B58 {MENDED}");
}

/// About four seeds in five are late.
#[test]
fn known_b61_colluders_beside_a_slow_third_make_recoveries_late() {
    let runs = Vec::from_iter((0..12).map(|seed| (Healthy, Byzantine, ThirdSlow, seed)));
    assert!(count_late(16, &runs) > 0, "B61 {MENDED}");
}

/// Only many hosts show B187 in full: `full-scale/full-sabotage`. Among 31 the wait is 1.3 s with nobody Byzantine.
#[test]
fn known_b187_a_third_of_saboteurs_make_transfers_wait_for_over_a_slot() {
    let scenario = parse(json!({"validators": 31, "duration_s": 50, "network": "world",
        "load": {"per_second": 2, "wallets": 20}, "byzantine": [{"validators": ["0-9"], "behaviour": "sabotage"}]}));
    let wait = simulate(&scenario, 1).whole.wait_ms;
    assert!(wait.p99 > 4_000, "the wait is {wait}: drill the full size, and see whether B187 {MENDED}");
}

/// Only many hosts show B190 in full: `full-scale/full-crash`. This is the part that owes nothing to size or load.
#[test]
fn known_b190_a_third_that_returns_to_a_moving_chain_votes_only_after_a_slot() {
    let faults = json!([{"at_s": 5, "do": "kill", "validators": ["0-9"]}, {"at_s": 30, "do": "restart", "validators": ["0-9"]}]);
    let scenario = parse(
        json!({"validators": 31, "duration_s": 50, "network": "world", "wallets": 2, "faults": faults}),
    );
    let first_vote = simulate(&scenario, 1).rejoin_ms;
    assert!(
        first_vote.p50 > 4_000,
        "they vote after {first_vote}: drill the full size, and see whether B190 {MENDED}"
    );
}

/// Only real processes show B63 itself: `outages/crowded-stall-1200`. This counts what is suspected of causing it.
#[test]
fn known_b63_a_third_that_returns_in_a_stall_asks_questions_by_the_square_of_the_size() {
    let count = |validators: usize| {
        let third = format!("0-{}", validators / 3);
        let scenario = parse(
            json!({"validators": validators, "duration_s": 30, "network": "world", "wallets": 2,
            "faults": [{"at_s": 5, "do": "kill", "validators": [third]}, {"at_s": 20, "do": "restart", "validators": [third]}]}),
        );
        let (funds, questions) = (Funds::new(2).unwrap(), Cell::new(0));
        let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
        simulation.run_until(19_999);
        simulation.listen(|_, _, output| {
            if let Output::Send { to, message } = output
                && matches!(**message, Message::Ask(Request::Status { .. }))
            {
                questions.update(|sum| match to {
                    Recipients::One(_) => sum + 1,
                    Recipients::Some(some) => sum + some.len(),
                    Recipients::Everyone => sum + validators - 1,
                });
            }
        });
        simulation.run_until(24_000);
        questions.get()
    };
    let (few, many) = rayon::join(|| count(30), || count(120));
    println!("in one slot, {few} questions among 30 validators and {many} among 120");
    assert!(
        many >= 120 * 120 / 4,
        "starters ask less: drill `outages/crowded-stall-1200`, and see whether B63 {MENDED}"
    );
}
