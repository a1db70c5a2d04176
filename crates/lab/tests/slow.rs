//! The fault `slow` in the simulator.

use serde_json::{Value, json};
use tessel_lab::report::Report;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds};

fn scenario(faults: Value) -> Scenario {
    let phases = [("before", 0), ("during", 12), ("settling", 36), ("after", 40)];
    let scenario = json!({"validators": 4, "duration_s": 52, "load": {"per_second": 50, "wallets": 100},
        "phases": phases.map(|(name, at_s)| json!({"name": name, "at_s": at_s})), "faults": faults});
    serde_json::from_value(scenario).unwrap()
}

fn slow(at_s: u32, validators: Value, factor: f64) -> Value {
    json!({"at_s": at_s, "do": "slow", "validators": validators, "factor": factor})
}

#[test]
fn slow_validators_cost_time_in_bursts_until_the_factor_is_one() {
    let scenario = scenario(json!([slow(12, json!([0, 1]), 4.0), slow(36, json!([0, 1]), 1.0)]));
    let funds = Funds::new(100).unwrap();
    let run = sim::run(&scenario, 1, &funds, None).unwrap();
    let report = Report::new(&run.scenario, &run.chain, &run.record, &run.check());
    assert_eq!((report.whole.transfers.finalized, &report.violations[..]), (2_600, &[][..]));
    let [before, during, _, after] = std::array::from_fn(|phase| report.phases[phase].figures.wait_ms);
    // Evenly slower processors would add a few milliseconds to so light a load.
    assert!(during.p50 > before.p50 + 30 && during.p99 > before.p99 + 300, "{before} {during}");
    assert!(after.p50 < before.p50 + 20, "{before} {after}");
}

#[test]
fn a_factor_out_of_range_is_refused() {
    for factor in [0.0, 0.5, -3.0, 21.0] {
        let error = scenario(json!([slow(1, json!([0]), factor)])).validate().unwrap_err();
        assert!(format!("{error:#}").contains("a factor from 1 to 20"), "{error:#}");
    }
}
