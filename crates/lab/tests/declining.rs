//! Only its own machine makes a validator decline its turns (L14, P8).

use serde_json::json;
use tessel_consensus::Signal;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::ValidatorId;
use tessel_replica::{Message, Output, Recipients};

/// Those who go without a block learn that it is final before they have fetched it.
#[test]
fn b1592_leaders_that_withhold_their_blocks_make_nobody_decline() {
    let liars = [1, 4, 7, 10, 13].map(ValidatorId);
    let scenario = json!({"validators": 16, "duration_s": 30, "drain_s": 10, "network": "world",
        "load": {"per_second": 10, "wallets": 1000, "traffic": "scattered"},
        "byzantine": [{"validators": liars, "behaviour": "snare", "from_s": 6}],
        "tactics": {"block": "medium", "holders": "fewest", "reveal": "at_once", "finalize": true, "prepare": true}});
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let (mut declining, mut simulation) = (Vec::new(), Simulation::new(&scenario, 2, &funds, None).unwrap());
    simulation.listen(|_, by, output| {
        if let Output::Send { to: Recipients::Everyone, message } = output
            && matches!(message.bare(), Message::Signal { signal: Signal::Pong { .. }, .. })
            && !liars.contains(&by)
        {
            declining.push(by);
        }
    });
    simulation.run_until(scenario.end_ms());
    drop(simulation);
    assert_eq!(declining, []);
}
