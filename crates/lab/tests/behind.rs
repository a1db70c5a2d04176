//! Validators that fall behind under load, in the simulator: what they pay to get back, and what that costs the others.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use tessel_lab::report::Report;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::BodyRef;
use tessel_replica::{Description, Output};

#[derive(Default)]
struct Work {
    /// The bytes of the bodies that were fetched and executed, and those of them whose signatures had to be checked.
    fetched: usize,
    checked: usize,
    /// Who had to code each body, to give shards of it.
    coders: BTreeMap<BodyRef, BTreeSet<u16>>,
}

fn run(fields: Value) -> (Report, Work) {
    let mut scenario = json!({"validators": 10, "duration_s": 12, "drain_s": 8, "network": "world", "rules": 8,
        "slot_bytes": 40_000_000, "transfer_ns": 1, "traces": []});
    scenario.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let (funds, mut work) = (Funds::new(scenario.funded_wallets()).unwrap(), Work::default());
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|_, validator, output| {
        let Output::Work(job) = output else { return };
        match job.describe() {
            Description::Execute { inputs, bytes, .. } => {
                (work.fetched, work.checked) = (work.fetched + inputs.body.size(), work.checked + bytes)
            }
            Description::Serve { cuts: Some(body), .. } => {
                _ = work.coders.entry(body).or_default().insert(validator.0)
            }
            _ => {}
        }
    });
    simulation.run_until(scenario.end_ms());
    let run = simulation.finish().unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    (report, work)
}

#[test]
fn a_validator_that_cannot_keep_up_makes_most_blocks_from_its_batches() {
    let slow = |at_s, factor| json!({"at_s": at_s, "do": "slow", "validators": [4], "factor": factor});
    let (report, work) =
        run(json!({"load": {"per_second": 12_000, "wallets": 50_000}, "faults": [slow(1, 20), slow(9, 2)]}));
    let (waits, all_bytes) = (report.whole.wait_ms, 12 * 12_000 * 74);
    assert!(work.fetched < all_bytes / 3, "{} of {all_bytes}", work.fetched);
    assert!(work.checked < all_bytes / 10, "{} of {all_bytes}", work.checked);
    assert!(waits.count == 144_000, "{waits:?}");
}

#[test]
fn a_body_that_has_to_be_fetched_is_checked_only_where_its_batches_were_lost() {
    let loss = json!({"at_s": 1, "do": "delay", "validators": [4], "one_way_ms": 0, "jitter_ms": 0, "loss_percent": 35});
    let (_, Work { fetched, checked, .. }) =
        run(json!({"load": {"per_second": 4_000, "wallets": 20_000}, "faults": [loss]}));
    assert!(fetched > 500_000 && checked < fetched / 2, "{checked} of {fetched}");
}

#[test]
fn those_who_return_together_have_each_body_coded_by_few_peers() {
    let fault = |at_s, action| json!({"at_s": at_s, "do": action, "validators": ["0-24"]});
    let (_, Work { coders, .. }) = run(json!({"validators": 130, "duration_s": 6, "drain_s": 6,
        "load": {"per_second": 3_000, "wallets": 20_000}, "faults": [fault(1, "kill"), fault(4, "restart")]}));
    let most = coders.values().map(BTreeSet::len).max().unwrap();
    assert!((16..=48).contains(&most), "{most}");
}
