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
        json!({"validators": 16, "duration_s": 30, "load": {"per_second": 3000, "wallets": 400_000, "traffic": "scattered"},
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

#[test]
fn by_default_wallets_keep_to_one_node_and_new_ones_are_swept_in_bursts() {
    let scenario = scenario(json!({"validators": 16, "duration_s": 41, "load": {"per_second": 3000}}));
    let rows: Vec<_> = scenario.rows(1).collect();
    assert!(rows.len() == 123_000 && rows.is_sorted_by_key(|row| row.at_ms));
    let (mut senders, mut deposits) = (HashMap::new(), HashMap::new());
    for row in &rows {
        let (home, nonce) = senders.entry(row.from).or_insert((row.node, 0));
        assert_eq!((row.node, row.nonce), (*home, *nonce));
        *nonce += 1;
        assert!(row.from < 400_000 || deposits.remove(&row.from).is_some_and(|held| held > row.amount));
        deposits.extend((row.to >= 400_000).then_some((row.to, row.amount)));
    }
    let burst = |at_ms| rows.iter().filter(move |row| row.at_ms == at_ms);
    let payer = burst(30_000).next().unwrap().from;
    assert_eq!(burst(30_000).filter(|row| row.from == payer).count(), 750);
    assert_eq!(burst(40_000).filter(|row| row.from >= 400_000).count(), 750);
}

#[test]
fn a_table_may_give_fees_and_clients_and_a_crowd_is_written_as_one() {
    let folder = tempfile::tempdir().unwrap();
    let crowded = scenario(json!({"validators": 4, "duration_s": 2, "wallets": 12,
        "load": {"per_second": 0, "wallets": 10},
        "crowds": [{"client": 3, "first_wallet": 10, "wallets": 2, "per_second": 2, "fee": 7, "first_nonce": 5}]}));
    crowded.validate().unwrap();
    let rows: Vec<_> = crowded.rows(1).collect();
    let shown: Vec<_> =
        rows.iter().map(|row| (row.at_ms, row.from, row.nonce, row.node.0, row.fee, row.client)).collect();
    assert_eq!(
        shown,
        [(0, 10, 5, 2, 7, 3), (500, 11, 5, 3, 7, 3), (1_000, 10, 6, 2, 7, 3), (1_500, 11, 6, 3, 7, 3)]
    );
    Scenario { load: None, crowds: Vec::new(), transfers: rows.clone(), ..crowded }
        .write(folder.path())
        .unwrap();
    assert_eq!(Scenario::read(folder.path()).unwrap().transfers, rows);
    let table = "at_ms,from,to,amount,nonce,node,kind,fee\n0,1,2,3,0,0,ok,\n0,1,2,3,0,0,ok,2\n";
    fs::write(folder.path().join("transfers.csv"), table).unwrap();
    let rivals = Scenario::read(folder.path()).unwrap().transfers;
    assert!(rivals[0].identity() != rivals[1].identity() && (rivals[0].fee, rivals[0].client) == (1, 0));
}
