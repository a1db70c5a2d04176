//! Promise 5, for a validator that the quorum needs, and whose clock was far ahead.

use tessel_lab::scenario::{Action, Fault, Group, Scenario};
use tessel_lab::sim::{self, Funds};
use tessel_protocol::ValidatorId;

const STEPS: i64 = 100;
const STEP_MS: i64 = 1_900;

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
    for seed in 0..4 {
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
