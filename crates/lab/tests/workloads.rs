//! Scenarios are read as they are documented, and the generator's traffic is what it says.

use std::collections::HashMap;
use std::{fs, path::Path};

use serde_json::{Value, json};
use tessel_lab::conditions::{Conditions, Instance};
use tessel_lab::scenario::{Network, REGIONS, Scenario};
use tessel_protocol::ValidatorId;

fn scenario(json: Value) -> Scenario {
    serde_json::from_value(json).unwrap()
}

#[test]
fn every_scenario_in_the_repository_can_be_run() {
    let folders_in = |folder: &Path| {
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_dir())
    };
    for group in folders_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")) {
        let paths: Vec<_> = folders_in(&group).collect();
        assert!(!paths.is_empty(), "{} holds no scenarios: move it into a group", group.display());
        for path in paths {
            let scenario = Scenario::read(&path).unwrap();
            assert!(scenario.unknown.is_empty() && !scenario.description.is_empty(), "{}", path.display());
        }
    }
}

#[test]
fn a_mistaken_scenario_is_refused_with_its_reason() {
    for (fault, words) in [
        (json!({"at_s": 1, "do": "kill", "validators": ["2-4"]}), "validator 4 is named"),
        (json!({"at_s": -1, "do": "heal"}), "times must be"),
        (json!({"at_s": 1, "do": "partition", "sides": [[0, 1], [1]]}), "on two sides"),
        (json!({"at_s": 1, "do": "delay", "loss_percent": 101}), "not a percentage"),
        (
            json!({"at_s": 1, "do": "wipe", "validators": [0], "outside": true}),
            "cannot be left to the outside",
        ),
    ] {
        let error =
            scenario(json!({"validators": 4, "duration_s": 9, "faults": [fault]})).validate().unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[test]
fn traffic_is_uneven_payable_and_fixed_by_its_seed() {
    let scenario = scenario(
        json!({"validators": 16, "duration_s": 30, "load": {"per_second": 3000, "wallets": 400_000},
        "phases": [{"name": "quiet", "at_s": 10, "per_second": 10}, {"name": "peak", "at_s": 20}]}),
    );
    let rows: Vec<_> = scenario.rows(1).collect();
    assert!(scenario.rows(1).eq(rows.iter().copied()) && scenario.rows(2).ne(rows.iter().copied()));
    let counts: Vec<_> = rows.chunk_by(|a, b| a.at_ms / 10_000 == b.at_ms / 10_000).map(<[_]>::len).collect();
    assert_eq!(counts, [30_000, 100, 30_000]);
    let mut sent = HashMap::new();
    for row in &rows {
        let count = sent.entry(row.from).or_insert(0);
        assert!(row.nonce == *count && row.from != row.to && row.from.max(row.to) < 400_000);
        *count += 1;
    }
    let busiest = *sent.values().max().unwrap() as f64 / rows.len() as f64;
    assert!((0.07..0.08).contains(&busiest), "{busiest}");
}

#[test]
fn the_world_has_its_shares_and_a_delay_counts_once() {
    let scenario = scenario(json!({"validators": 1200, "duration_s": 9, "network": "world",
        "byzantine": [{"validators": [5], "behaviour": "twins"}],
        "faults": [
            {"at_s": 1, "do": "delay", "one_way_ms": 900},
            {"at_s": 1, "do": "delay", "one_way_ms": 100, "validators": [0, 1199]},
            {"at_s": 1, "do": "partition", "sides": [[0, 1], [2, 3]]}]}));
    let regions: Vec<_> = scenario.ids().map(|validator| Network::region(validator, 1200)).collect();
    assert!(regions.chunk_by(|a, b| a == b).map(<[_]>::len).eq(REGIONS.map(|(_, percent)| 12 * percent)));

    let mut conditions = Conditions::new(&scenario);
    scenario.faults.iter().for_each(|fault| conditions.apply(&fault.action));
    let delay = |from, to| conditions.link(ValidatorId(from), ValidatorId(to)).one_way_ms;
    assert_eq!([delay(0, 1199), delay(1199, 0), delay(0, 1)], [237.0, 237.0, 902.0]);
    let route = |from, twin, to| {
        conditions.route(Instance { validator: ValidatorId(from), twin }, ValidatorId(to)).map(|to| to.twin)
    };
    assert_eq!([route(0, 0, 1), route(0, 0, 2), route(0, 0, 4)], [Some(0), None, Some(0)]);
    assert_eq!([route(2, 0, 5), route(5, 1, 2), route(5, 0, 2)], [Some(1), Some(0), None]);
}
