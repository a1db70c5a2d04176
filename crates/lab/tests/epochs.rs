//! The promises across handovers (E1 to E8).

mod waiting;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_lab::explore::{self, Findings, examine};
use tessel_lab::record::Fact;
use tessel_lab::report::Report;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds};
use tessel_protocol::Rules;
use waiting::{expect_only_the_wait, vouched};

const WALLETS: u32 = 40;

/// Epochs of 12 s, from the genesis at 0.
fn story(validators: usize, duration_s: f64, faults: Value) -> Value {
    json!({"validators": validators, "duration_s": duration_s, "rules": 5, "epoch_slots": 3, "network": "world", "traces": [],
        "load": {"per_second": 8, "wallets": WALLETS}, "faults": faults})
}

/// The same under the rules that a new chain gets.
fn newest(validators: usize, duration_s: f64, faults: Value) -> Value {
    let mut story = story(validators, duration_s, faults);
    story["rules"] = json!(Rules::V7);
    story
}

fn with_lanes(validators: usize, duration_s: f64, faults: Value) -> Value {
    let mut story = story(validators, duration_s, faults);
    story["rules"] = json!(Rules::V8);
    story
}

/// A chain of version 3 that votes itself other beats, shards and epochs, and later on longer beats again.
fn upgrade(validators: usize, duration_s: f64, faults: Value) -> Value {
    let mut story = story(validators, duration_s, faults);
    for (field, value) in
        [("rules", 3), ("epoch_slots", 0), ("blocks_per_slot", 4), ("slot_bytes", 2_000_000)]
    {
        story[field] = json!(value);
    }
    let faults = story["faults"].as_array_mut().unwrap();
    faults.push(json!({"at_s": 8, "do": "change", "blocks_per_slot": 7, "slot_bytes": 8_000_000, "epoch_slots": 3, "deadline_slots": 0}));
    faults.push(json!({"at_s": 40, "do": "change", "blocks_per_slot": 3}));
    faults.sort_by(|a, b| a["at_s"].as_f64().partial_cmp(&b["at_s"].as_f64()).unwrap());
    story
}

type Story = fn(usize, f64, Value) -> Value;

fn each_story(seeds: std::ops::Range<u64>, test: impl Fn(Story, u64) + Sync) {
    seeds.into_par_iter().for_each(|seed| {
        [story, newest, with_lanes, upgrade].into_par_iter().for_each(|story| test(story, seed))
    });
}

/// Every promise must hold, and each of these branches be reached.
fn play(story: &Value, seed: u64, branches: &[&str]) -> Report {
    let (scenario, funds): (Scenario, _) =
        (serde_json::from_value(story.clone()).unwrap(), Funds::new(WALLETS).unwrap());
    let run = sim::run(&scenario, seed, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert_eq!(report.violations, [], "seed {seed} of {story}");
    for branch in branches {
        assert!(run.tally.branches.contains_key(branch), "seed {seed} of {story} never {branch}");
    }
    report
}

/// When the first validator begins to write the first handover of the run, with no fault.
fn closing_s(story: Story, seed: u64) -> f64 {
    let scenario: Scenario = serde_json::from_value(story(4, 30.0, json!([]))).unwrap();
    let funds = Funds::new(WALLETS).unwrap();
    let record = sim::run(&scenario, seed, &funds, None).unwrap().record;
    let closed =
        record.entries.iter().find(|it| matches!(it.fact, Fact::Closed(_)) && it.at > record.start + 4_000);
    closed.unwrap().at.since(record.start) as f64 / 1_000.0
}

/// Plays the faults at moments from before the closing block is proposed until after everyone has crossed.
fn around_a_handover(faults: impl Fn(f64) -> Value + Sync) {
    each_story(0..16, |story, seed| {
        let at_s = closing_s(story, seed) - 0.6 + seed as f64 * 0.06;
        let report = play(&story(4, 70.0, faults(at_s)), seed, &[]);
        assert!(report.epochs.last().unwrap().from_s > 50.0, "seed {seed}");
    });
}

#[test]
fn a_handover_adds_under_a_second_to_the_wait() {
    [4, 16].into_par_iter().for_each(|validators| {
        let mut story = story(validators, 60.0, json!([]));
        let with = play(&story, 1, &["crosses a handover at once"]);
        (story["rules"], story["epoch_slots"]) = (json!(4), json!(0));
        let without = play(&story, 1, &[]);
        assert!(with.epochs.len() > 5 && without.epochs.len() == 1);
        let [with, without] = [with, without].map(|report| report.whole.wait_ms.max);
        assert!(with < without + 1_000, "{with} ms, and {without} with no epochs");
    });
}

#[test]
fn everyone_loses_power_at_the_closing_block() {
    around_a_handover(|at_s| {
        json!([{"at_s": at_s, "do": "power_loss", "validators": ["0-3"]},
            {"at_s": at_s + 1.0, "do": "restart", "validators": ["0-3"]}])
    });
}

#[test]
fn a_bare_quorum_is_cut_apart_at_the_closing_block() {
    around_a_handover(|at_s| {
        json!([{"at_s": at_s, "do": "partition", "sides": [[0], [1, 2, 3]]},
            {"at_s": at_s, "do": "kill", "validators": [3]}, {"at_s": at_s + 15.0, "do": "heal"}])
    });
}

#[test]
fn a_disk_is_wiped_at_the_closing_block() {
    around_a_handover(
        |at_s| json!([{"at_s": at_s, "do": "wipe", "validators": [0]}, {"at_s": at_s + 0.1, "do": "restart", "validators": [0]}]),
    );
}

#[test]
fn an_image_from_before_the_handover_comes_back_after_it() {
    around_a_handover(|at_s| {
        json!([{"at_s": at_s, "do": "snapshot_disk", "validators": [0]},
            {"at_s": at_s + 3.0, "do": "power_loss", "validators": ["0-3"]},
            {"at_s": at_s + 3.5, "do": "restore_disk", "validators": [0], "form": "image"},
            {"at_s": at_s + 4.0, "do": "restart", "validators": ["0-3"]}])
    });
}

#[test]
fn validators_followers_and_feeds_that_are_many_epochs_behind_catch_up() {
    each_story(0..4, |story, seed| {
        let mut story = story(
            7,
            150.0,
            json!([
            {"at_s": 5, "do": "kill", "validators": [0]}, {"at_s": 5, "do": "wipe", "validators": [1]},
            {"at_s": 100, "do": "restart", "validators": [0, 1]}, {"at_s": 130, "do": "kill", "validators": [2, 3]}]),
        );
        story["exchanges"] = ["follower", "feed"]
            .map(|kind| json!({"kind": kind, "nodes": [4, 5], "eclipsed_until_s": 90}))
            .into();
        if seed % 2 == 1 {
            story["keep_bodies"] = json!(16);
        }
        let report = play(&story, seed, &[]);
        assert!(report.epochs.last().unwrap().from_s > 135.0, "the two that came back are needed for that");
    });
}

/// With no finalize votes around them, the closing blocks are final only through trailing ones. In the end a follower and
/// a feed have only the one that started from the checkpoint to learn the early epochs from.
#[test]
fn a_validator_starts_from_a_checkpoint_after_several_handovers_and_fills_in_every_epoch() {
    each_story(0..4, |story, seed| {
        let mut story = story(
            4,
            180.0,
            json!([
            {"at_s": 7, "do": "mute", "validators": ["0-3"], "kinds": ["finalize_vote"]},
            {"at_s": 13, "do": "mute", "validators": ["0-3"], "kinds": []},
            {"at_s": 53, "do": "wipe", "validators": [0]}, {"at_s": 54, "do": "restart", "validators": [0]}]),
        );
        (story["from_checkpoint"], story["archives"]) = (json!([0]), json!([0]));
        story["exchanges"] = ["follower", "feed"]
            .map(|kind| json!({"kind": kind, "nodes": [0], "eclipsed_until_s": 90}))
            .into();
        play(&story, seed, &["starts from a trusted checkpoint"]);
    });
}

/// Each side closes the epoch of the fork, or only one does, or the fork is over before it closes.
#[test]
fn a_fork_around_a_handover_convicts_a_third_of_one_set() {
    each_story(0..12, |story, seed| {
        let seed = seed as usize;
        let (at_s, for_s) =
            (closing_s(story, 1) - [4.0, 0.5, 0.0][seed % 3], [3.0, 6.0, 20.0, 50.0][seed / 3]);
        let mut story = story(
            4,
            80.0,
            json!([
            {"at_s": at_s, "do": "partition", "sides": [[2], [3]]}, {"at_s": at_s + for_s, "do": "heal"}]),
        );
        story["byzantine"] = json!([{"validators": [0, 1], "behaviour": "twins"}]);
        let report = play(&story, seed as u64, &[]);
        assert!(report.forked || for_s < 10.0, "seed {seed}");
        assert!(!report.forked || json!(report.culprits) == json!([0, 1]), "seed {seed}");
    });
}

#[test]
fn random_scenarios_hold_with_short_epochs() {
    let funds = Funds::new(explore::WALLETS).unwrap();
    let examined =
        |seed| examine(&explore::with_epochs(explore::scenario(seed, false), seed), seed, &funds).unwrap();
    let findings = (0..40).into_par_iter().map(examined).reduce(Findings::default, Findings::and);
    assert!(
        findings.failures.is_empty() && findings.tally.branches.contains_key("enters an epoch"),
        "{findings}"
    );
}

#[test]
fn random_scenarios_hold_with_changes() {
    let funds = Funds::new(explore::WALLETS).unwrap();
    let drawn = |seed| explore::with_changes(explore::scenario(seed, false), seed, &funds);
    let examined = |seed| examine(&drawn(seed), seed, &funds).unwrap();
    let findings = (0..24).into_par_iter().map(examined).reduce(Findings::default, Findings::and);
    assert!(
        findings.failures.is_empty() && findings.tally.branches.contains_key("shows the terms of a change"),
        "{findings}"
    );
}

#[test]
fn b1600_a_chain_that_votes_itself_epochs_ejects_a_double_signer() {
    let mut story =
        story(6, 30.0, json!([{"at_s": 1, "do": "change", "epoch_slots": 3, "deadline_slots": 0}]));
    (story["rules"], story["epoch_slots"]) = (Value::Null, json!(0));
    story["byzantine"] = json!([{"validators": [3], "behaviour": "equivocate"}]);
    assert_eq!(play(&story, 1, &[]).epochs.last().unwrap().members.len(), 5);
}

/// Five sixths of seven are six.
#[test]
fn a_change_waits_for_five_sixths_or_else_for_its_deadline() {
    [(1, 4.0..8.0), (2, 24.0..32.0)].into_par_iter().for_each(|(silent, expected_s)| {
        let change = json!([{"at_s": 4, "do": "change", "blocks_per_slot": 10, "slot_bytes": 3_000_000, "deadline_slots": 6}]);
        let mut story = story(7, 40.0, change);
        (story["rules"], story["epoch_slots"]) = (json!(4), json!(0));
        story["byzantine"] = json!([{"validators": Vec::from_iter(0..silent), "behaviour": "silent"}]);
        let report = play(&story, 1, &[]);
        let [_, new] = &report.epochs[..] else { panic!("{:?}", report.epochs) };
        assert!((new.blocks_per_slot, new.slot_bytes) == (10, 3_000_000) && expected_s.contains(&new.from_s), "{new:?}");
    });
}

fn start_across_a_handover(story: Story) -> Scenario {
    let faults = json!([{"at_s": 5, "do": "power_loss", "validators": ["0-6"]},
        {"at_s": 25, "do": "restart", "validators": ["0-4"]}]);
    serde_json::from_value(story(7, 60.0, faults)).unwrap()
}

#[test]
fn known_b850_a_bare_quorum_that_starts_across_a_handover_waits() {
    for story in [story, upgrade] {
        expect_only_the_wait((0..8).map(|seed| (start_across_a_handover(story), seed)));
    }
}

/// The first block after the cut closes the epoch, and so must meet everyone's challenge.
#[test]
fn b243_a_start_across_a_handover_listens_once() {
    each_story(0..8, |story, seed| {
        let scenario = start_across_a_handover(story);
        for scenario in [vouched(scenario.clone()), Scenario { takes_risks: true, ..scenario }] {
            let report = play(&json!(scenario), seed, &[]);
            let back_s =
                report.epochs.iter().map(|epoch| epoch.from_s).find(|&from_s| from_s > 25.0).unwrap();
            assert!(
                report.whole.missed_at_s.iter().all(|&at_s| at_s <= back_s),
                "seed {seed}: {:?}",
                report.epochs
            );
        }
    });
}
