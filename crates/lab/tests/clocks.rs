//! Promise 5, after clocks were far off: that of a validator that the quorum needs, or a whole quorum's.

mod waiting;

use std::path::Path;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_lab::check::Violation;
use tessel_lab::record::Fact;
use tessel_lab::scenario::{Action, Fault, Group, Scenario};
use tessel_lab::sim::{self, Funds};
use tessel_protocol::ValidatorId;
use waiting::{expect_only_the_wait, vouched};

const SEEDS: std::ops::Range<u64> = 0..3;
const STEPS: i64 = 100;
const STEP_MS: i64 = 1_900;
const DAY_MS: i64 = 86_400_000;

/// Of four validators, one is down for good. From 20 s on, validator 0's clock is ahead by each of
/// `steps` in turn, for a tenth of a second.
fn recovers(faults: &str, steps: impl Iterator<Item = i64>) {
    let scenario = format!(
        r#"{{"validators": 4, "duration_s": 70, "network": "lan", "wallets": 2,
            "faults": [{{"at_s": 5, "do": "kill", "validators": [3]}}{faults}]}}"#
    );
    let mut scenario: Scenario = serde_json::from_str(&scenario).unwrap();
    for (tenths, step) in (200..).zip(steps) {
        let skew = Action::ClockSkew { validators: Group::from_iter([ValidatorId(0)]), ms: step * STEP_MS };
        scenario.faults.push(Fault::new(f64::from(tenths) / 10.0, skew));
    }
    scenario.faults.sort_by_key(Fault::at_ms);
    let funds = Funds::new(2).unwrap();
    for (seed, is_unseen) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        scenario.unseen_skew = is_unseen;
        assert_eq!(sim::run(&scenario, seed, &funds, None).unwrap().check().violations, [], "seed {seed}");
    }
}

#[test]
fn a_clock_that_crept_ahead_while_cut_off_is_put_right() {
    let cut_off = r#", {"at_s": 19, "do": "partition", "sides": [[0], [1, 2]]}, {"at_s": 32, "do": "heal"}"#;
    recovers(cut_off, (1..=STEPS).chain([0]));
}

#[test]
fn a_clock_that_jumped_ahead_creeps_back() {
    recovers("", (0..=STEPS).rev());
}

fn skew(at_s: impl Into<f64>, validators: &[u16], ms: i64) -> Value {
    json!({"at_s": at_s.into(), "do": "clock_skew", "validators": validators, "ms": ms})
}

fn fault(at_s: u32, action: &str, validators: &[u16]) -> Value {
    json!({"at_s": at_s, "do": action, "validators": validators})
}

/// Four validators, and clients who pay throughout.
fn story(duration_s: u32, faults: &[Value]) -> Scenario {
    let load = json!({"per_second": 1, "wallets": 20, "traffic": "scattered"});
    let scenario =
        json!({"validators": 4, "duration_s": duration_s, "network": "lan", "load": load, "faults": faults});
    serde_json::from_value(scenario).unwrap()
}

struct Outcome {
    violations: Vec<Violation>,
    /// For each final block in turn, by how much its beat was later than the true time.
    leads_ms: Vec<i64>,
    /// When each was reported, from the start of the run.
    times_ms: Vec<u64>,
}

fn outcomes(scenario: &Scenario) -> Vec<Outcome> {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let outcome = |seed| {
        let run = sim::run(scenario, seed, &funds, None).unwrap();
        let reports = run.record.entries.iter().filter_map(|entry| match &entry.fact {
            Fact::Finalized(block) => Some((
                run.chain.time_of(block.beat).0 as i64 - entry.at.0 as i64,
                entry.at.since(run.record.start),
            )),
            _ => None,
        });
        let (leads_ms, times_ms) = reports.unzip();
        Outcome { leads_ms, times_ms, violations: run.check().violations }
    };
    SEEDS.into_par_iter().map(outcome).collect()
}

/// Every promise holds, no block is over `most_lead_ms` early, and the chain ends at the true time.
fn keeps_time(scenario: &Scenario, most_lead_ms: i64) {
    for Outcome { violations, leads_ms, .. } in outcomes(scenario) {
        assert_eq!(violations, []);
        assert!(leads_ms.iter().max() <= Some(&most_lead_ms), "{leads_ms:?}");
        assert!(leads_ms.last() > Some(&-4_000), "{leads_ms:?}");
    }
}

/// B40.
#[test]
fn five_seconds_of_a_quorums_clocks_a_day_ahead_cost_nothing() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/outages/clocks-ahead");
    keeps_time(&Scenario { wallets: Some(2), ..Scenario::read(&folder).unwrap() }, 500);
}

#[test]
fn clocks_that_flap_by_a_year_are_never_believed() {
    let flaps =
        (2..12).map(|step| skew(5 * step, &[0, 1, 2, 3], [365 * DAY_MS, -DAY_MS, 0][step as usize % 3]));
    keeps_time(&story(70, &flaps.collect::<Vec<_>>()), 500);
}

#[test]
fn clocks_that_race_ahead_in_small_steps_are_not_believed() {
    let steps = (1..=STEPS).chain([0]).zip(100..);
    let steps = steps.map(|(step, tenths)| skew(f64::from(tenths) / 10.0, &[0, 1, 2], step * STEP_MS));
    keeps_time(&story(40, &steps.collect::<Vec<_>>()), 500);
}

#[test]
fn an_error_that_is_believed_holds_the_chain_up_for_no_longer_than_it_lasted() {
    keeps_time(&story(50, &[skew(5, &[0, 1, 2], 10_000), skew(17, &[0, 1, 2], 0)]), 10_500);
}

#[test]
fn a_restart_a_pause_or_a_stall_makes_nobody_believe_a_jump() {
    for (stop, go_on) in [("kill", "restart"), ("pause", "resume")] {
        let (all, most) = (&[0, 1, 2, 3], &[0, 1, 2]);
        let faults = [fault(5, stop, most), skew(20, all, DAY_MS), fault(21, go_on, most), skew(40, all, 0)];
        keeps_time(&story(50, &faults), 500);
    }
}

#[test]
fn liars_cannot_bear_a_jump_out() {
    let faults = [fault(5, "pause", &[0, 1]), skew(15, &[0, 1, 2, 3], DAY_MS), fault(25, "resume", &[0, 1])];
    let mut scenario = story(50, &[&faults[..], &[skew(35, &[0, 1, 2, 3], 0)]].concat());
    // An attacker believes its clock, and says so.
    scenario.byzantine = serde_json::from_value(json!([{"validators": [3], "behaviour": "lure"}])).unwrap();
    keeps_time(&scenario, 500);
}

/// Final blocks show that validator 0 is ten seconds behind. If it took that for a day, it and the liar would be enough.
#[test]
fn a_validator_that_is_a_little_behind_is_no_witness_for_a_jump() {
    let all = &[0, 1, 2, 3];
    let behind = [fault(5, "power_loss", &[0]), skew(5, &[0], -10_000), fault(6, "restart", &[0])];
    let mut scenario = story(50, &[&behind[..], &[skew(25, all, DAY_MS), skew(35, all, 0)]].concat());
    scenario.byzantine = serde_json::from_value(json!([{"validators": [3], "behaviour": "lure"}])).unwrap();
    keeps_time(&scenario, 500);
}

/// All lose power, and some boot with clocks that are behind by so many seconds. Those are put right a second later.
/// The outage is so long that no final block shows an error.
fn put_right_after_an_outage(validators: u16, behind_s: &[(u16, u32)]) -> Scenario {
    let (all, back_s) = (Vec::from_iter(0..validators), 10 + behind_s.iter().map(|it| it.1).max().unwrap());
    let mut faults = vec![fault(10, "power_loss", &all)];
    faults.extend(behind_s.iter().map(|&(id, seconds)| skew(10, &[id], -1_000 * i64::from(seconds))));
    let back: Vec<_> = behind_s.iter().map(|it| it.0).collect();
    faults.extend([fault(back_s, "restart", &back), skew(back_s + 1, &all, 0)]);
    Scenario { validators: validators.into(), ..story(back_s + 70, &faults) }
}

#[test]
fn once_vouched_for_a_bare_quorum_whose_clocks_were_behind_by_different_amounts_goes_on() {
    keeps_time(&vouched(behind_by_different_amounts()), 500);
}

fn behind_by_different_amounts() -> Scenario {
    put_right_after_an_outage(4, &[(0, 100), (1, 85), (2, 70)])
}

fn behind_by_five_minutes() -> Scenario {
    put_right_after_an_outage(4, &[(0, 300), (1, 300), (2, 300)])
}

fn larger_quorums_behind() -> [Scenario; 2] {
    [(7, 5), (31, 21)].map(|(validators, quorum)| {
        let behind_s =
            Vec::from_iter((0..quorum).map(|id| (id, 100 - 3 * u32::from(id) * 21 / u32::from(quorum))));
        put_right_after_an_outage(validators, &behind_s)
    })
}

#[test]
fn known_b850_a_bare_quorum_that_boots_with_wrong_clocks_waits() {
    let small = [behind_by_different_amounts(), behind_by_five_minutes(), a_day_ahead_with_further_faults()];
    for scenario in small.into_iter().chain(larger_quorums_behind()) {
        expect_only_the_wait(SEEDS.map(|seed| (scenario.clone(), seed)));
    }
}

/// B84. They return at 310 s, and five minutes are doubted for 17 s.
#[test]
fn a_quorum_whose_slow_clocks_are_put_right_comes_to_the_present() {
    let scenario = vouched(behind_by_five_minutes());
    for Outcome { violations, leads_ms, times_ms } in outcomes(&scenario) {
        assert_eq!(violations, []);
        let last_in_the_past = leads_ms.iter().rposition(|&ms| ms < -200_000).map(|at| times_ms[at]);
        assert!(
            last_in_the_past <= Some(310_000 + 20_000) && leads_ms.last() > Some(&-4_000),
            "{leads_ms:?}"
        );
    }
}

/// B84.
#[test]
fn a_larger_bare_quorum_whose_clocks_were_behind_by_different_amounts_goes_on() {
    for scenario in larger_quorums_behind() {
        keeps_time(&vouched(scenario), 500);
    }
}

/// The clock is behind by less than the stall has lasted, so no final block shows that. Only peers can.
#[test]
fn a_needed_validator_that_boots_behind_in_a_stall_is_put_right_at_once() {
    let down = [fault(5, "power_loss", &Vec::from_iter(0..=10)), skew(5, &[0], -100_000)];
    let back = [fault(120, "restart", &[0]), skew(121, &[0], 0)];
    let scenario = Scenario { validators: 31, ..story(140, &[down, back].concat()) };
    for Outcome { violations, leads_ms, .. } in outcomes(&scenario) {
        assert_eq!(violations, []);
        assert!(leads_ms.iter().rev().take(20).all(|&ms| ms > -4_000), "{leads_ms:?}");
    }
}

/// No peer can bear the time out, but the last final block shows that the clocks were wrong before.
#[test]
fn validators_that_all_boot_a_day_behind_are_put_right_at_once() {
    let all = &[0, 1, 2, 3];
    let faults =
        [fault(10, "power_loss", all), skew(10, all, -DAY_MS), fault(15, "restart", all), skew(25, all, 0)];
    keeps_time(&story(45, &faults), 500);
}

#[test]
fn a_needed_validator_that_boots_far_ahead_is_put_right() {
    let boot = r#", {"at_s": 19, "do": "power_loss", "validators": [0]}, {"at_s": 20.05, "do": "restart", "validators": [0]}"#;
    recovers(boot, (0..=STEPS).rev());
    let cut_off = r#", {"at_s": 19, "do": "partition", "sides": [[0], [1, 2]]}, {"at_s": 32, "do": "heal"}"#;
    recovers(&format!("{boot}{cut_off}"), [STEPS; STEPS as usize].into_iter().chain([0]));
}

/// Three of four boot with clocks that are so far ahead, and are put right at 20 s. The lab's clients sign by the true time.
fn booted_ahead(duration_s: u32, ms: i64, later: &[Value]) -> Scenario {
    let most = &[0, 1, 2];
    let faults =
        [fault(5, "power_loss", most), skew(5, most, ms), fault(6, "restart", most), skew(20, most, 0)];
    story(duration_s, &[&faults[..], later].concat())
}

/// B76.
fn a_day_ahead_with_further_faults() -> Scenario {
    let all = &[0, 1, 2, 3];
    let later = [fault(45, "kill", &[3]), fault(50, "power_loss", all), fault(60, "restart", &[1, 2, 3])];
    Scenario { load: None, ..booted_ahead(90, DAY_MS, &later) }
}

#[test]
fn a_chain_that_is_a_day_ahead_of_its_clocks_goes_on_through_further_faults() {
    let scenario = vouched(a_day_ahead_with_further_faults());
    for Outcome { violations, leads_ms, .. } in outcomes(&scenario) {
        assert_eq!(violations, []);
        assert!(leads_ms.last() > Some(&(DAY_MS / 2)), "{leads_ms:?}");
    }
}

/// B76. Colluders gain nothing by the timer, so the clocks catch up.
#[test]
fn a_chain_that_is_ahead_of_its_clocks_pays_and_comes_back_to_them() {
    let mut scenario = booted_ahead(130, 30_000, &[]);
    scenario.byzantine = serde_json::from_value(json!([{"validators": [3], "behaviour": "lure"}])).unwrap();
    for Outcome { violations, leads_ms, .. } in outcomes(&scenario) {
        assert_eq!(violations, []);
        assert!(leads_ms.iter().max() > Some(&25_000), "{leads_ms:?}");
        assert!(leads_ms.iter().rev().take(10).all(|ms| (-4_000..=500).contains(ms)), "{leads_ms:?}");
    }
}

/// B88. Each starts with a final block from its clock's future, which says nothing for a jump that is far larger.
#[test]
fn a_chain_that_is_ahead_makes_nobody_believe_a_larger_jump() {
    let all = &[0, 1, 2, 3];
    let later =
        [fault(25, "kill", all), fault(26, "restart", all), skew(35, all, 365 * DAY_MS), skew(40, all, 0)];
    for Outcome { violations, leads_ms, .. } in
        outcomes(&Scenario { load: None, ..booted_ahead(50, DAY_MS, &later) })
    {
        assert_eq!(violations, []);
        assert!(leads_ms.iter().max() < Some(&(2 * DAY_MS)), "{leads_ms:?}");
    }
}

/// The last final block is later than the clocks, by too little to bear the jump out.
#[test]
fn validators_that_boot_a_little_behind_their_chain_go_on_while_they_doubt_the_jump() {
    let all = &[0, 1, 2, 3];
    let faults = [
        fault(40, "power_loss", all),
        skew(40, all, -200_000),
        fault(210, "restart", all),
        skew(211, all, 0),
    ];
    keeps_time(&story(250, &faults), 500);
}

/// B104. To the rules' timers each return from a step back is time that has passed, and no clock is ever ahead.
#[test]
fn clocks_that_keep_stepping_back_and_returning_do_not_take_the_chain_ahead() {
    for (back_ms, back_s) in [(1_500, 0.19), (1_500, 0.01), (5_000, 0.19), (200, 0.19)] {
        let flap = |at_s| [skew(at_s, &[0, 1, 2, 3], -back_ms), skew(at_s + back_s, &[0, 1, 2, 3], 0)];
        let flaps = (50..100).flat_map(|fifths| flap(f64::from(fifths) / 5.0));
        keeps_time(&story(30, &flaps.collect::<Vec<_>>()), 500);
    }
}
