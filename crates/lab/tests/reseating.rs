//! The promises while validators join, leave, change their keys and are ejected (E9 to E13).

mod waiting;

use std::collections::BTreeMap;
use std::path::Path;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_lab::check::Promise;
use tessel_lab::explore::{self, Findings, WALLETS_WITH_OWNERS, examine};
use tessel_lab::record::{Entry, Fact};
use tessel_lab::report::Report;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds, Run, Simulation};
use tessel_replica::{Message, Output};
use waiting::{expect_only_the_wait, vouched};

fn show(name: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/seats").join(name);
    let mut scenario = Scenario::read(&folder).unwrap();
    scenario.load.iter_mut().for_each(|load| load.per_second = 20.0);
    scenario
}

/// Slots of a second, and epochs of two.
fn story(validators: usize, duration_s: f64, more: Value) -> Scenario {
    let mut story = json!({"validators": validators, "duration_s": duration_s, "slot_ms": 1_000, "epoch_slots": 2,
        "traces": [], "load": {"per_second": 8, "wallets": 40}});
    story.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    serde_json::from_value(story).unwrap()
}

fn with_run<T>(scenario: &Scenario, seed: u64, look: impl FnOnce(Run) -> T) -> T {
    look(sim::run(scenario, seed, &Funds::new(scenario.funded_wallets()).unwrap(), None).unwrap())
}

/// When something first happens in a rehearsal.
fn first_ms(scenario: &Scenario, seed: u64, is_meant: impl Fn(&Entry) -> bool) -> u64 {
    with_run(scenario, seed, |Run { record, .. }| {
        record.entries.iter().find(|it| is_meant(it)).unwrap().at.since(record.start)
    })
}

/// Every promise must hold, and all that the scenario expects come about.
fn play(scenario: &Scenario, seed: u64) -> Report {
    let report =
        with_run(scenario, seed, |run| Report::new(&run.scenario, &run.chain, &run.record, &run.check()));
    assert_eq!(report.violations, [], "seed {seed} of {}", json!(scenario));
    report
}

#[test]
fn seven_replace_every_founder_and_lose_no_transfer() {
    let report = play(&show("every-founder-replaced"), 1);
    assert_eq!(report.whole.transfers.finalized, report.whole.transfers.submitted);
    assert_eq!(json!(report.epochs.last().unwrap().members), json!([7, 8, 9, 10, 11, 12, 13]));
}

#[test]
fn a_double_signer_loses_its_seat_and_its_deposit() {
    assert_eq!(json!(play(&show("double-signer"), 1).culprits), json!([3]));
}

#[test]
fn an_owner_replaces_a_leaked_key_and_keeps_its_number_in_the_report() {
    assert!(
        play(&show("leaked-key"), 1)
            .epochs
            .iter()
            .all(|it| json!(it.members) == json!([0, 1, 2, 3, 4, 5, 6]))
    );
}

#[test]
fn a_fork_across_handovers_convicts_founders_and_a_newcomer() {
    assert_eq!(json!(play(&show("fork-across-a-handover"), 1).culprits), json!([0, 1, 6]));
}

/// Each side ejects the other's honest validators, and then the culprits change their keys.
#[test]
fn culprits_cannot_bury_a_fork_by_changing_their_keys() {
    let fork = json!({"byzantine": [{"validators": ["0-2"], "behaviour": "twins"}], "standby": 4, "expect": {"forked_blocks": 10},
        "faults": [{"at_s": 0, "do": "claim", "validators": ["0-2"]},
            {"at_s": 4, "do": "partition", "sides": [[3, 4, 7, 8], [5, 6, 9, 10]]},
            {"at_s": 5, "do": "join", "validators": ["7-10"]}, {"at_s": 50, "do": "leave", "validators": ["0-2"]},
            {"at_s": 70, "do": "heal"}]});
    assert_eq!(json!(play(&story(7, 72.0, fork), 1).culprits), json!([0, 1, 2]));
}

/// Three colluders of four founders sign a fork of each epoch. Two leave, and the third shows everyone those forks.
#[test]
fn keys_that_have_left_halt_nobody_with_a_liar_who_has_stayed() {
    let haunting = json!({"byzantine": [{"validators": ["0-2"], "behaviour": "haunt"}], "standby": 3,
        "faults": [{"at_s": 0, "do": "join", "validators": ["4-6"]}, {"at_s": 10, "do": "leave", "validators": [0, 1]},
            {"at_s": 30, "do": "kill", "validators": [4]}, {"at_s": 31, "do": "restart", "validators": [4]}]});
    (0..8).into_par_iter().for_each(|seed| {
        let report = play(&story(4, 40.0, haunting.clone()), seed);
        assert_eq!(json!(report.culprits), json!([0, 1, 2]));
        assert_eq!(json!(report.epochs.last().unwrap().members), json!([3, 4, 5, 6]));
        assert!(report.epochs.len() >= 18, "the chain has stopped");
    });
}

/// Node 7 sits down on one branch only. Validator 1 is its upstream, but neither knows its key nor calls it.
#[test]
fn b490_a_newcomer_and_a_founder_on_two_branches_find_the_fork() {
    let twins = json!([0, "2-6"]);
    let fork = json!({"byzantine": [{"validators": twins, "behaviour": "twins"}], "standby": 1, "expect": {"forked_blocks": 10},
        "faults": [{"at_s": 0, "do": "partition", "sides": [[1], [7]]}, {"at_s": 1, "do": "join", "validators": [7]},
            {"at_s": 20, "do": "kill", "validators": twins}, {"at_s": 20, "do": "heal"}]});
    let scenario = story(7, 20.0, fork);
    assert!(first_ms(&scenario, 1, |it| it.validator.0 == 7 && matches!(it.fact, Fact::Voted(_))) < 16_000);
    assert!(play(&scenario, 1).culprits.len() >= 3);
}

/// Node 7 returns an epoch behind when the fork is known, and all its upstreams but validator 3 are gone.
#[test]
fn b491_a_follower_learns_of_a_fork_from_its_one_live_upstream() {
    let twins = json!(["0-2", "5-6"]);
    let fork = json!({"byzantine": [{"validators": twins, "behaviour": "twins"}], "standby": 1, "expect": {"forked_blocks": 1},
        "faults": [{"at_s": 0, "do": "kill", "validators": [7]}, {"at_s": 11, "do": "partition", "sides": [[3], [4]]},
            {"at_s": 18, "do": "kill", "validators": twins}, {"at_s": 18, "do": "heal"},
            {"at_s": 21, "do": "restart", "validators": [7]}], "epoch_slots": 12});
    (0..16).into_par_iter().for_each(|seed| _ = play(&story(7, 21.0, fork.clone()), seed));
}

#[test]
fn b492_a_node_that_is_forty_epochs_behind_gets_the_evidence_in_time() {
    let fork = json!({"byzantine": [{"validators": [0, 1], "behaviour": "twins"}], "standby": 1, "network": "world",
        "drain_s": 60, "faults": [{"at_s": 0, "do": "kill", "validators": [4]}, {"at_s": 80, "do": "partition", "sides": [[2], [3]]},
            {"at_s": 95, "do": "kill", "validators": [0, 1]}, {"at_s": 95, "do": "heal"},
            {"at_s": 98, "do": "restart", "validators": [4]}]});
    let violations = with_run(&story(4, 98.0, fork), 1, |run| run.check().violations);
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn an_absent_validator_is_ejected_with_its_deposit_and_joins_again_in_its_old_seat() {
    let absence = json!({"expect": {"members_at_end": ["0-4"], "burned": []},
        "faults": [{"at_s": 0, "do": "claim", "validators": [1]}, {"at_s": 3, "do": "kill", "validators": [1]},
            {"at_s": 106, "do": "restart", "validators": [1]}, {"at_s": 106, "do": "join", "validators": [1]}]});
    let scenario = story(5, 112.0, absence);
    assert!(play(&scenario, 1).epochs.iter().any(|epoch| epoch.members.len() == 4));
    let seated = with_run(&scenario, 1, |run| {
        run.record.handovers().iter().find_map(|it| Some(it.terms.seated.first()?.number.0))
    });
    assert_eq!(seated, Some(1));
}

/// Validator 3 is down, so both the old key and the new are needed in their epochs.
#[test]
fn a_bare_quorum_changes_a_key_through_faults_at_the_closing_block() {
    faults_at_a_rotation().into_par_iter().for_each(|(scenario, seed)| drop(play(&vouched(scenario), seed)));
}

#[test]
fn known_b850_a_bare_quorum_that_loses_power_as_it_changes_a_key_waits() {
    expect_only_the_wait(faults_at_a_rotation());
}

fn faults_at_a_rotation() -> Vec<(Scenario, u64)> {
    let rotation = |faults: Value| {
        let mut all = json!([{"at_s": 0, "do": "rotate", "validators": [0]}, {"at_s": 0, "do": "kill", "validators": [3]}]);
        all.as_array_mut().unwrap().extend(faults.as_array().unwrap().clone());
        story(4, 14.0, json!({"faults": all, "expect": {"members_at_end": ["0-3"]}}))
    };
    let stories = |seed| {
        let reseats = |entry: &Entry| matches!(&entry.fact, Fact::Closed(it) if !it.terms.left.is_empty());
        let closed_ms = first_ms(&rotation(json!([])), seed, reseats);
        let at_s = (closed_ms - 30 + seed * 6) as f64 / 1_000.0;
        [
            json!([{"at_s": at_s, "do": "power_loss", "validators": ["0-2"]}, {"at_s": at_s + 1.0, "do": "restart", "validators": ["0-2"]}]),
            json!([{"at_s": at_s, "do": "partition", "sides": [[0], [1], [2]]}, {"at_s": at_s + 3.0, "do": "heal"}]),
        ].map(|faults| (rotation(faults), seed))
    };
    (0..8).into_par_iter().flat_map(stories).collect()
}

/// Of the three whom validator 3 knows, two have changed their keys and the third goes down as it returns.
#[test]
fn b501_a_needed_member_whose_peers_have_all_left_turns_to_its_upstreams_in_time() {
    let faults = json!([{"at_s": 0, "do": "kill", "validators": [3]}, {"at_s": 0, "do": "rotate", "validators": [0, 1]},
        {"at_s": 48, "do": "kill", "validators": [2]}, {"at_s": 48, "do": "restart", "validators": [3]}]);
    let scenario = story(4, 50.0, json!({"slot_ms": 4_000, "faults": faults}));
    play(&scenario, 1);
    let moves_on = |it: &Entry| it.validator.0 == 3 && matches!(it.fact, Fact::Entered { epoch: 2.., .. });
    let waited_ms = first_ms(&scenario, 1, moves_on) - 48_000;
    assert!(waited_ms < 5_000, "{waited_ms} ms");
}

/// Validator 3 is down, so the chain waits for the newcomer, and one of the newcomer's upstreams is silent.
#[test]
fn b502_a_newcomer_votes_for_its_epochs_first_block_within_the_pause_between_two_polls() {
    let faults =
        json!([{"at_s": 0, "do": "rotate", "validators": [0]}, {"at_s": 0, "do": "kill", "validators": [3]}]);
    let scenario = story(4, 24.0, json!({"slot_ms": 4_000, "drain_s": 0, "faults": faults}));
    (0..24).into_par_iter().for_each(|seed| {
        with_run(&scenario, seed, |Run { record, .. }| {
            let mut entries = record.entries.iter();
            entries.find(|it| matches!(&it.fact, Fact::Closed(it) if !it.terms.seated.is_empty())).unwrap();
            let proposed = entries.find(|it| matches!(it.fact, Fact::Proposed(_))).unwrap().at;
            let voted =
                entries.find(|it| it.validator.0 == 4 && matches!(it.fact, Fact::Voted(_))).unwrap().at;
            assert!(voted.since(proposed) < 300, "seed {seed}: {} ms", voted.since(proposed));
        })
    });
}

/// The only validator rotates. Its successor has pruned as followers do, so no other node has the old bodies.
#[test]
fn one_that_has_left_keeps_the_bodies_of_its_time() {
    let more = json!({"keep_bodies": 4, "limits": {"era_blocks": 4, "snapshot_interval_blocks": 3},
        "faults": [{"at_s": 8, "do": "rotate", "validators": [0]}]});
    play(&story(1, 24.0, more), 1);
}

/// In a stall, owners sign their orders anew, and hand each to another node.
#[test]
fn b400_followers_of_each_other_do_not_swap_rival_orders_without_end() {
    let stall = json!({"standby": 3, "drain_s": 0, "faults": [{"at_s": 0, "do": "claim", "validators": [0]},
        {"at_s": 2, "do": "kill", "validators": [2, 3]}, {"at_s": 2, "do": "leave", "validators": [0]},
        {"at_s": 2, "do": "join", "validators": ["4-6"]}]});
    let (scenario, funds, mut sent) = (story(4, 20.0, stall), Funds::new(40).unwrap(), 0);
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|_, _, output| {
        sent += usize::from(
            matches!(output, Output::Send { message, .. } if matches!(message.bare(), Message::Seat(_))),
        );
        assert!(sent <= 2 * 7 * 20, "each node should pass the order on about once in a slot");
    });
    simulation.run_until(scenario.end_ms());
    drop(simulation);
    assert!(sent > 20, "{sent}");
}

/// The newcomer's disk goes back to when it had no seat, or is lost, after it has voted in its first epoch.
#[test]
fn a_newcomer_with_an_old_or_empty_disk_signs_nothing_twice() {
    let joining = |harm: Option<Value>| {
        let first = [
            json!({"at_s": 0, "do": "join", "validators": [4]}),
            json!({"at_s": 0.5, "do": "snapshot_disk", "validators": [4]}),
        ];
        let expect = json!({"members_at_end": ["0-4"], "voting_at_end": [4], "signers_killed": 1});
        story(
            4,
            8.0,
            json!({"standby": 1, "faults": Vec::from_iter(first.into_iter().chain(harm)), "expect": expect}),
        )
    };
    (0..6).into_par_iter().for_each(|seed| {
        let voted_ms =
            first_ms(&joining(None), seed, |it| it.validator.0 == 4 && matches!(it.fact, Fact::Voted(_)));
        let (harm, at_s) =
            (["restore_disk", "wipe"][seed as usize % 2], (voted_ms + 1 + 200 * seed) as f64 / 1_000.0);
        play(&joining(Some(json!({"at_s": at_s, "do": harm, "validators": [4]}))), seed);
    });
}

#[test]
fn a_chain_of_version_3_votes_itself_seats() {
    let upgrade = json!({"rules": 3, "epoch_slots": 0, "standby": 1, "expect": {"members_at_end": ["1-4"]},
        "faults": [{"at_s": 0, "do": "join", "validators": [4]}, {"at_s": 0, "do": "leave", "validators": [0]},
            {"at_s": 2, "do": "change", "rules": 6, "epoch_slots": 2}]});
    play(&story(4, 14.0, upgrade), 1);
}

/// A true run is checked against a scenario by which it would be wrong.
#[test]
fn the_checker_notices_seats_and_deposits_that_change_hands_for_no_reason() {
    let flaws = |name, change: fn(&mut Scenario)| {
        with_run(&show(name), 1, |mut run| {
            change(&mut run.scenario);
            let of_seats = run.check().violations.into_iter().filter(|it| it.promise == Promise::Seats);
            String::from_iter(of_seats.map(|it| it.detail))
        })
    };
    let unasked = flaws("leaked-key", |it| (it.faults, it.byzantine) = Default::default());
    assert!(
        unasked.contains("seats node 7, whose owner had not asked") && unasked.contains("removes node 3"),
        "{unasked}"
    );
    let innocent = flaws("double-signer", |it| it.byzantine.clear());
    assert!(innocent.contains("the deposit of honest validator 3 was burned"), "{innocent}");
}

/// The upstreams of node 7 are all culprits. Those of node 8 include validator 4.
#[test]
fn the_checker_owes_a_follower_the_evidence_unless_it_can_hear_no_honest_node() {
    let twins = json!(["0-3", 5]);
    let fork = json!({"byzantine": [{"validators": twins, "behaviour": "twins"}], "standby": 2, "expect": {"forked_blocks": 1},
        "faults": [{"at_s": 1, "do": "partition", "sides": [[4, 7, 8], [6]]},
            {"at_s": 8, "do": "kill", "validators": twins}, {"at_s": 8, "do": "heal"}]});
    with_run(&story(7, 8.0, fork), 1, |mut run| {
        assert_eq!(Vec::from_iter(run.record.evidence.iter().map(|it| it.0.0)), [4, 6, 8]);
        assert_eq!(run.check().violations, []);
        run.record.evidence.retain(|it| it.0.0 != 8);
        assert!(
            run.check().violations.iter().any(|it| it.detail == "validator 8 has no evidence of the fork")
        );
    });
}

/// Half of the validators lie. After the rotation they are most of the keepers of eras that honest founders would have kept.
#[test]
fn the_checker_excuses_a_lost_era_by_the_keepers_on_whose_word_it_was_pruned() {
    let more = json!({"byzantine": [{"validators": [0, 1], "behaviour": "twins"}], "keep_bodies": 4, "drain_s": 0,
        "limits": {"era_blocks": 4, "snapshot_interval_blocks": 3},
        "faults": [{"at_s": 0, "do": "kill", "validators": [3]}, {"at_s": 0, "do": "rotate", "validators": [2]}]});
    with_run(&story(4, 24.0, more), 1, |mut run| {
        let is_lost =
            |run: &Run| run.check().violations.iter().any(|it| it.detail.contains("no honest store holds"));
        assert!(!is_lost(&run));
        run.record.entries.retain(|it| !matches!(it.fact, Fact::Pruned { .. }));
        assert!(is_lost(&run));
    });
}

#[test]
fn random_scenarios_hold_with_changes_of_seat() {
    let funds = Funds::new(WALLETS_WITH_OWNERS).unwrap();
    let run = |seed| {
        examine(&explore::with_seats(explore::scenario(seed, false), seed, &funds), seed, &funds).unwrap()
    };
    let findings = (0..16).into_par_iter().map(run).reduce(Findings::default, Findings::and);
    assert!(findings.failures.is_empty(), "{findings}");
}

/// An owner's transfer meets a full inbox in this run, and no client waits for its answer.
#[test]
fn the_lab_turns_away_a_transfer_that_is_no_clients() {
    let (funds, seed) = (Funds::new(WALLETS_WITH_OWNERS).unwrap(), 9_208_312);
    let scenario = explore::with_seats(explore::scenario(seed, false), seed, &funds);
    let findings = examine(&scenario, seed, &funds).unwrap();
    assert!(findings.failures.is_empty(), "{findings}");
}

/// The run of `explore --seats` with this seed, which an open bug must make fail in these words.
fn expect_failure(bug: &str, seed: u64, words: &str, look: impl FnOnce(Run)) {
    explored(seed, |run| {
        let violations = run.check().violations;
        assert!(violations.iter().all(|it| it.detail.contains(words)), "{violations:?}");
        assert!(
            !violations.is_empty(),
            "{bug} is mended: make this an ordinary test, and take it out of docs/known-issues.md"
        );
        look(run);
    });
}

/// Looks at the run that `explore --seats` makes of a seed.
fn explored<T>(seed: u64, look: impl FnOnce(Run) -> T) -> T {
    let funds = Funds::new(WALLETS_WITH_OWNERS).unwrap();
    let scenario = explore::with_seats(explore::scenario(seed, false), seed, &funds);
    look(sim::run(&scenario, seed, &funds, None).unwrap())
}

/// A validator returns some ten rounds before a handover, which then lets it lead turns that it had declined.
#[test]
fn known_b325_a_leader_that_has_just_returned_races_its_deputy() {
    let has_race = |seed: u64| {
        let faults = json!([{"at_s": 1, "do": "kill", "validators": [seed % 5]},
            {"at_s": 8.0 + seed as f64 / 20.0, "do": "restart", "validators": [seed % 5]}]);
        let more = json!({"slot_ms": 4_000, "network": "world", "drain_s": 0, "faults": faults});
        with_run(&story(5, 16.0, more), seed, |Run { record, .. }| {
            let (mut epochs, mut proposers) = (BTreeMap::new(), BTreeMap::new());
            record.entries.iter().any(|&Entry { validator, ref fact, .. }| match fact {
                Fact::Entered { epoch, .. } => {
                    epochs.insert(validator, *epoch);
                    false
                }
                Fact::Proposed(block) => {
                    let turn = (epochs.get(&validator).copied(), block.round);
                    *proposers.entry(turn).or_insert(validator) != validator
                }
                _ => false,
            })
        })
    };
    assert!(
        (0..100).into_par_iter().any(has_race),
        "B325 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

#[test]
fn known_b503_a_needed_validator_that_is_eighty_epochs_behind_returns_late() {
    let faults = json!([{"at_s": 0, "do": "kill", "validators": [3]}, {"at_s": 640, "do": "kill", "validators": [2]},
        {"at_s": 640, "do": "restart", "validators": [3]}]);
    let more = json!({"slot_ms": 4_000, "network": "world", "load": null, "drain_s": 0, "faults": faults});
    let violations = with_run(&story(4, 680.0, more), 1, |run| run.check().violations);
    assert!(violations.iter().all(|it| it.detail.contains("finality resumed only")), "{violations:?}");
    assert!(
        !violations.is_empty(),
        "B503 is mended: make this an ordinary test, and take it out of docs/known-issues.md"
    );
}

#[test]
fn b826_a_leader_whose_clock_is_far_ahead_is_not_waited_for() {
    let (funds, seed) = (Funds::new(WALLETS_WITH_OWNERS).unwrap(), 9_204_719);
    let scenario = explore::with_seats(explore::scenario(seed, false), seed, &funds);
    assert_eq!(sim::run(&scenario, seed, &funds, None).unwrap().check().violations, []);
}

#[test]
fn b504_a_certificate_that_is_completed_during_a_handover_may_be_announced() {
    assert_eq!(explored(9_501_386, |run| run.check().violations), []);
}

#[test]
fn known_b392_a_chain_waits_for_a_needed_validator_with_a_disk_from_before_its_seat() {
    expect_failure("B392", 810, "nothing was finalized", |_| ());
}

#[test]
fn b446_the_simulated_feed_catches_up_after_a_long_eclipse() {
    explored(532, |run| {
        assert_eq!(run.check().violations, []);
        assert!(run.record.witnesses[0].credited.len() > 500, "the feed had little to catch up on");
    });
}

#[test]
fn owners_are_paid_alike_beside_a_saboteur_and_the_books_add_up() {
    let more = json!({"rules": 9, "epoch_slots": 12, "network": "world", "load": {"per_second": 40, "wallets": 40},
        "byzantine": [{"validators": [6], "behaviour": "sabotage"}],
        "faults": [{"at_s": 0, "do": "claim", "validators": ["0-5"]}]});
    let wages = with_run(&story(7, 50.0, more), 1, |run| {
        assert_eq!(Report::new(&run.scenario, &run.chain, &run.record, &run.check()).violations, []);
        let paid = run.record.executions.iter().map(|block| block.transfers.values());
        Vec::from_iter(paid.map(|all| all.filter(|it| it.from == tessel_protocol::Address::MINT).count()))
    });
    assert!(wages.iter().filter(|&&count| count == 6).count() >= 2, "{wages:?}");
}
