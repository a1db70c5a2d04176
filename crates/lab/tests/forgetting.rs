//! Promise 4, for a validator that comes back without what it signed.

use std::path::Path;

use rayon::prelude::*;
use tessel_lab::check::Promise;
use tessel_lab::record::{Entry, Fact};
use tessel_lab::scenario::{Action, Fault, Group, Scenario};
use tessel_lab::sim::{self, Funds};
use tessel_protocol::ValidatorId;

fn scenario(name: &str) -> Scenario {
    Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/signing").join(name)).unwrap()
}

/// Runs it with each seed, and requires every promise to be kept. Returns what each validator did.
fn withstand(scenario: &Scenario, seeds: std::ops::Range<u64>) -> Vec<Vec<Entry>> {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let entries = |seed| {
        let run = sim::run(scenario, seed, &funds, None).unwrap();
        assert_eq!(run.check().violations, [], "{}, seed {seed}", scenario.name);
        run.record.entries
    };
    seeds.into_par_iter().map(entries).collect()
}

/// Seeds 2, 8, 9 and 12 are those of finding 4 of the first audits. The second scenario needs S8.
#[test]
fn a_creeping_clock_and_a_lost_disk_lead_to_no_conflicting_vote() {
    withstand(&scenario("clock-creep"), 0..16);
    withstand(&scenario("clock-creep-far"), 0..16);
}

/// Seeds 20, 22 and 30 are those of finding 5.
#[test]
fn an_old_disk_in_a_stall_waits_even_after_another_restart() {
    let mut scenario = scenario("old-disk");
    let validators = Group::from_iter([ValidatorId(0)]);
    let mut runs = withstand(&scenario, 16..36);
    scenario.faults.push(Fault::new(75.0, Action::Restart { validators }));
    runs.extend(withstand(&scenario, 16..24));
    for entries in runs {
        let own = entries.iter().filter(|entry| entry.validator == ValidatorId(0));
        let mut later = own.skip_while(|entry| entry.fact != Fact::LostRecord);
        assert!(later.next().is_some(), "it never found out");
        assert!(!later.any(|entry| matches!(entry.fact, Fact::Voted(_) | Fact::Proposed(_))));
    }
}

/// Only the collectors hold what it forgot: the vote is in no certificate, and is a minute old.
#[test]
fn a_peer_shows_a_forgotten_vote_that_made_no_quorum() {
    let scenario = r#"{"validators": 4, "duration_s": 100, "network": "lan", "wallets": 2, "faults": [
        {"at_s": 11.9, "do": "snapshot_disk", "validators": [0]},
        {"at_s": 11.9, "do": "kill", "validators": [2, 3]},
        {"at_s": 70, "do": "restore_disk", "validators": [0]},
        {"at_s": 70, "do": "restart", "validators": [2]}]}"#;
    let mut found_out = 0;
    for entries in withstand(&serde_json::from_str(scenario).unwrap(), 0..12) {
        // No later vote can have had a quorum.
        let votes = |who| {
            entries.iter().filter(move |entry| {
                entry.validator == ValidatorId(who) && matches!(entry.fact, Fact::Voted(_))
            })
        };
        let (last_of_all, start) = (votes(3).next_back().unwrap().at, entries[0].at);
        let forgot = votes(0).any(|entry| entry.at > last_of_all + 100 && entry.at < start + 60_000);
        assert_eq!(entries.iter().any(|entry| entry.fact == Fact::LostRecord), forgot);
        found_out += usize::from(forgot);
    }
    assert!(found_out > 0);
}

#[test]
fn the_checker_excuses_no_validator_that_gives_up_a_good_record() {
    let scenario: Scenario =
        serde_json::from_str(r#"{"validators": 4, "duration_s": 8, "wallets": 2}"#).unwrap();
    let funds = Funds::new(2).unwrap();
    let mut run = sim::run(&scenario, 0, &funds, None).unwrap();
    run.record.entries.push(Entry { at: run.record.end, validator: ValidatorId(0), fact: Fact::LostRecord });
    assert!(run.check().violations.iter().any(|violation| violation.promise == Promise::Storage));
}
