//! L12: old disks fork nothing however long the witnesses are away, and what that costs.

mod waiting;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_lab::check::Promise;
use tessel_lab::record::Fact;
use tessel_lab::scenario::{Fault, Scenario};
use tessel_lab::sim::{self, Funds, Run};
use waiting::{expect_only_the_wait, vouched};

const SEEDS: std::ops::Range<u64> = 0..4;
const SAFETY: [Promise; 4] =
    [Promise::Finality, Promise::Acknowledgment, Promise::HonestSigning, Promise::NoFalseAccusation];

fn at(at_s: f64, action: &str, who: &[usize]) -> Vec<Value> {
    vec![json!({"at_s": at_s, "do": action, "validators": who})]
}

fn reboot(at_s: f64, who: &[usize]) -> Vec<Value> {
    [at(at_s, "power_loss", who), at(at_s + 2.0, "restart", who)].concat()
}

fn restore(at_s: f64, who: &[usize]) -> Vec<Value> {
    [reboot(at_s, who), at(at_s + 1.0, "restore_disk", who)].concat()
}

fn story(validators: usize, faults: &[Vec<Value>]) -> Scenario {
    let story = json!({"validators": validators, "network": "world", "traces": [], "faults": faults.concat(),
        "load": {"per_second": 1, "wallets": 20}});
    let mut scenario: Scenario = serde_json::from_value(story).unwrap();
    scenario.faults.sort_by_key(Fault::at_ms);
    Scenario { duration_s: scenario.faults.last().unwrap().at_s + 30.0, ..scenario }
}

fn with_handovers(scenario: Scenario) -> Scenario {
    let mut story = json!(scenario);
    (story["rules"], story["epoch_slots"]) = (json!(5), json!(3));
    serde_json::from_value(story).unwrap()
}

fn each_run(scenario: &Scenario, look: impl Fn(Run, u64) + Sync) {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    SEEDS.into_par_iter().for_each(|seed| look(sim::run(scenario, seed, &funds, None).unwrap(), seed));
}

fn keeps_every_promise(scenario: &Scenario) {
    each_run(scenario, |run, seed| {
        assert_eq!(run.check().violations, [], "seed {seed} of {}", json!(scenario))
    });
}

/// Those with old disks cast no vote from their return until that of the witnesses, which is the last fault.
fn loses_nothing(scenario: Scenario, old: &[usize], back_s: u64) {
    for scenario in [with_handovers(scenario.clone()), scenario] {
        let away = back_s * 1_000..scenario.faults.last().unwrap().at_ms();
        each_run(&scenario, |run, seed| {
            let violations = run.check().violations;
            assert!(violations.iter().all(|it| !SAFETY.contains(&it.promise)), "seed {seed}: {violations:?}");
            let mut votes = run.record.entries.iter().filter(|it| matches!(it.fact, Fact::Voted(_)));
            let is_early = |at: tessel_protocol::Time| away.contains(&at.since(run.record.start));
            assert!(!votes.any(|it| is_early(it.at) && old.contains(&it.validator.index())), "seed {seed}");
        });
    }
}

/// Two of seven are down while five go on.
fn images(old: &[usize], copied_s: f64, restores: &[Vec<Value>]) -> Scenario {
    let wise = Vec::from_iter(old.len()..5);
    let before =
        [at(5.0, "kill", &[5, 6]), at(copied_s, "snapshot_disk", old), at(18.0, "kill", &[0, 1, 2, 3, 4])];
    story(7, &[before.concat(), restores.concat(), at(21.0, "restart", &[5, 6]), at(620.0, "restart", &wise)])
}

#[test]
fn b01_three_or_four_images_of_seven_wait_ten_minutes_for_those_who_know_better() {
    for old in [&[0, 1, 2][..], &[0, 1, 2, 3]] {
        loses_nothing(images(old, 7.0, &[restore(19.0, old)]), old, 19);
    }
}

#[test]
fn b01_so_do_images_from_before_the_first_vote() {
    loses_nothing(images(&[0, 1, 2], 0.0, &[restore(19.0, &[0, 1, 2])]), &[0, 1, 2], 19);
}

#[test]
fn b01_images_that_come_back_one_after_another_do_not_vouch_for_each_other() {
    let in_turn = [restore(19.0, &[0]), restore(60.0, &[1]), restore(100.0, &[2]), reboot(140.0, &[0])];
    loses_nothing(images(&[0, 1, 2], 7.0, &in_turn), &[0, 1, 2], 19);
}

#[test]
fn b853_images_do_not_go_on_because_the_one_who_knew_better_is_back_without_its_disk() {
    for form in ["no_reboot", "files", "empty"] {
        let loss = match form {
            "empty" => at(30.0, "wipe", &[2]),
            form => vec![json!({"at_s": 30, "do": "restore_disk", "validators": [2], "form": form})],
        };
        let before =
            [at(5.0, "kill", &[3]), at(7.0, "snapshot_disk", &[0, 1, 2]), at(19.0, "kill", &[2])].concat();
        let faults = [
            before,
            restore(19.0, &[0, 1]),
            at(21.0, "restart", &[3]),
            loss,
            at(31.0, "restart", &[2]),
            at(90.0, "kill", &[2]),
        ];
        loses_nothing(story(4, &faults), &[0, 1], 20);
    }
}

/// All five who knew of the blocks have forgotten them.
#[test]
fn known_b01_a_quorum_of_images_loses_what_nobody_else_saw() {
    let all = &[0, 1, 2, 3, 4];
    let faults = [
        at(5.0, "kill", &[5, 6]),
        at(7.0, "snapshot_disk", all),
        restore(19.0, all),
        at(21.0, "restart", &[5, 6]),
    ];
    each_run(&story(7, &faults), |run, _| {
        assert!(run.check().violations.iter().any(|it| SAFETY.contains(&it.promise)), "B1 seems to be mended")
    });
}

#[test]
fn a_kill_a_reboot_of_a_third_and_a_power_cut_from_which_all_return_need_no_operator() {
    let killed =
        [at(12.0, "power_loss", &[3]), at(20.0, "kill", &[0, 1, 2]), at(22.0, "restart", &[0, 1, 2])];
    let all = [1, 2, 3, 4, 7].map(|size| story(size, &[reboot(20.0, &Vec::from_iter(0..size))]));
    let thirds =
        [3, 4, 7, 12].map(|size: usize| story(size, &[reboot(20.0, &Vec::from_iter(0..size.div_ceil(3)))]));
    for scenario in all.into_iter().chain(thirds).chain([story(4, &killed)]) {
        keeps_every_promise(&scenario);
        keeps_every_promise(&with_handovers(scenario));
    }
}

/// Each is a witness again before the next goes down.
#[test]
fn a_bare_quorum_reboots_one_by_one() {
    let rolling =
        story(4, &[at(12.0, "power_loss", &[3]), reboot(20.0, &[0]), reboot(50.0, &[1]), reboot(80.0, &[2])]);
    keeps_every_promise(&rolling);
    keeps_every_promise(&with_handovers(rolling));
}

fn what_stops_a_chain() -> [Scenario; 5] {
    let dead = |who| at(12.0, "power_loss", who);
    [
        story(3, &[dead(&[2]), reboot(20.0, &[0])]),
        story(4, &[dead(&[3]), reboot(20.0, &[0, 1])]),
        story(7, &[dead(&[6]), reboot(20.0, &[0, 1, 2, 3])]),
        story(4, &[dead(&[3]), reboot(20.0, &[0]), reboot(25.0, &[1])]),
        story(4, &[dead(&[2, 3]), reboot(30.0, &[0]), at(60.0, "restart", &[2])]),
    ]
}

#[test]
fn known_b850_a_wide_reboot_waits_while_one_validator_stays_away() {
    for scenario in what_stops_a_chain() {
        expect_only_the_wait(SEEDS.map(|seed| (scenario.clone(), seed)));
    }
}

#[test]
fn that_wait_ends_within_five_slots_of_its_return_and_never_begins_if_operators_vouch() {
    for mut scenario in what_stops_a_chain() {
        keeps_every_promise(&vouched(scenario.clone()));
        let back = at(scenario.duration_s, "restart", &[scenario.validators - 1]).remove(0);
        scenario.faults.push(serde_json::from_value(back).unwrap());
        each_run(&Scenario { duration_s: scenario.duration_s + 30.0, ..scenario }, |run, seed| {
            let verdict = run.check();
            assert!(
                verdict.violations.iter().all(|it| it.promise == Promise::Witnesses),
                "{:?}",
                verdict.violations
            );
            assert!(verdict.recoveries_ms.last().is_some_and(|&ms| ms <= 20_000), "seed {seed}");
        });
    }
}
