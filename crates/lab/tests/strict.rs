//! Limits that were widened for twenty beats, and measures that stopped early, in the form that they first had.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use rayon::prelude::*;
use serde_json::json;
use tessel_consensus::Signal;
use tessel_lab::check::{Promise, Violation};
use tessel_lab::record::Fact;
use tessel_lab::recovery::{Before, Faulty, Links, Row, Setting, WALLETS, WATCHED_MS, trial};
use tessel_lab::scenario::{Behaviour, Scenario};
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::ValidatorId;
use tessel_replica::{Message, Output, Recipients};

const FIVE_SLOTS_MS: u64 = 20_000;

fn scenarios_in(folder: &str) -> Vec<Scenario> {
    let entries =
        std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(folder));
    entries.unwrap().map(|entry| Scenario::read(&entry.unwrap().path()).unwrap()).collect()
}

/// What some peer cost an honest node beyond the bounds of four blocks and 2 MB in a slot.
fn excesses(scenario: &Scenario) -> BTreeSet<String> {
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let mut simulation = Simulation::new(scenario, 1, &funds, None).unwrap();
    simulation.meter_strictly().unwrap();
    simulation.run_until((scenario.duration_s * 1000.0) as u64);
    let words = |fact: &Fact| match fact {
        Fact::Overspent(words) => Some(words.replace(|it: char| it.is_ascii_digit(), "")),
        _ => None,
    };
    simulation.record().entries.iter().filter_map(|it| words(&it.fact)).collect()
}

/// Deliveries and signature checks go by rounds, of which there are five times as many.
#[test]
#[ignore = "takes minutes"]
fn strict_no_adversary_costs_more_work_hurried_votes_or_shards_than_with_four_beats() {
    let mut scenarios = scenarios_in("adversaries");
    scenarios.retain(|it| it.name.starts_with("adversary-"));
    let found = Vec::from_par_iter(scenarios.par_iter().flat_map_iter(|scenario| {
        excesses(scenario).into_iter().map(|words| format!("{}: {words}", scenario.name))
    }));
    let goes_by_rounds = |words: &&String| words.contains("deliveries") || words.contains("signature checks");
    assert!(found.iter().any(|it| goes_by_rounds(&it)), "the meter was not strict");
    assert_eq!(Vec::from_iter(found.iter().filter(|it| !goes_by_rounds(it))), [""; 0]);
}

/// The meter lets any validator announce that may be a hub. On a healthy chain only two can be, beside five collectors.
#[test]
fn strict_seven_at_most_announce_a_certificate_and_1200_would_stay_under_a_million_deliveries() {
    const VALIDATORS: usize = 40;
    let scenario = json!({"validators": VALIDATORS, "duration_s": 24, "network": "world", "load": {"per_second": 20, "wallets": 64}});
    let (scenario, funds): (Scenario, _) =
        (serde_json::from_value(scenario).unwrap(), Funds::new(64).unwrap());
    let (announcers, broadcasts) =
        (RefCell::new(BTreeMap::<_, BTreeSet<ValidatorId>>::new()), RefCell::new(BTreeMap::new()));
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|at, by, output| {
        let Output::Send { to: Recipients::Everyone, message } = output else { return };
        let Message::Signal { signal, best } = message.bare() else { return };
        *broadcasts.borrow_mut().entry(at.0 / u64::from(scenario.slot_ms)).or_insert(0) += 1;
        if let (Signal::Certified, Some(best)) = (signal, best) {
            announcers.borrow_mut().entry(best.round()).or_default().insert(by);
        }
    });
    simulation.run_until(24_000);
    drop(simulation);
    let (announcers, broadcasts) = (announcers.into_inner(), broadcasts.into_inner());
    let most = announcers.values().map(BTreeSet::len).max();
    assert!(announcers.len() > 80 && most <= Some(7), "{most:?} in one of {} rounds", announcers.len());
    assert!(broadcasts.values().all(|count| count * 1_199 < 1_000_000), "{broadcasts:?}");
}

/// The longest time with nothing final in the minute after each recovery, among 16 on the slowest links.
fn gaps_ms(faulty: Faulty) -> Vec<u64> {
    let (adversary, rules) = (Behaviour::Sabotage, tessel_protocol::Rules::USUAL.0);
    let setting =
        Setting { validators: 16, per_second: 10.0, slow_ms: 1900.0, adversary, tactics: None, rules };
    let (row, funds) =
        (Row { before: Before::Split, faulty, network: Links::Fixed }, Funds::new(WALLETS).unwrap());
    let gap_ms = |seed| {
        let trial = trial(row, setting, seed, WATCHED_MS, &funds).unwrap();
        let is_excused = |it: &Violation| faulty == Faulty::Byzantine && it.promise == Promise::Inclusion;
        assert!(trial.violations.iter().all(is_excused), "seed {seed}: {:?}", trial.violations);
        trial.longest_gap_ms
    };
    (0..6).into_par_iter().map(gap_ms).collect()
}

#[test]
fn strict_with_a_third_dead_finality_goes_on_after_its_first_block() {
    let gaps_ms = gaps_ms(Faulty::Crash);
    assert!(gaps_ms.iter().all(|ms| (1..=FIVE_SLOTS_MS).contains(ms)), "{gaps_ms:?}");
}

#[test]
fn known_b61_with_a_byzantine_third_finality_stops_again_after_its_first_block() {
    let gaps_ms = gaps_ms(Faulty::Byzantine);
    assert!(gaps_ms.iter().any(|&ms| ms > FIVE_SLOTS_MS), "B61 seems to be mended: {gaps_ms:?}");
}
