//! Attacks that once halted the chain.

use rayon::prelude::*;
use serde_json::json;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_replica::{Event, Output};

/// The longest time, in seconds, for which no honest validator reported a block.
fn longest_halt(validators: usize, colluders: usize, behaviour: &str, seed: u64) -> u64 {
    let colluders: Vec<_> = (0..colluders).map(|it| 3 * it + 1).collect();
    let scenario = json!({"validators": validators, "duration_s": 400, "network": "world",
        "byzantine": [{"validators": colluders, "behaviour": behaviour}]});
    let (scenario, funds): (Scenario, _) =
        (serde_json::from_value(scenario).unwrap(), Funds::new(10).unwrap());
    let (reports, mut longest, mut last) = (std::cell::Cell::new(0), 0, (0, 0));
    let mut simulation = Simulation::new(&scenario, seed, &funds, None).unwrap();
    simulation.listen(|_, by, output| {
        if matches!(output, Output::Event(Event::Reported { .. })) && scenario.is_honest(by) {
            reports.set(reports.get() + 1);
        }
    });
    for second in 1..=400 {
        simulation.run_until(second * 1_000);
        if reports.get() > last.0 {
            last = (reports.get(), second);
        }
        longest = longest.max(second - last.1);
    }
    longest
}

#[test]
fn colluders_cannot_keep_a_skip_vote_from_being_repeated() {
    let runs: Vec<_> = [(16, 5), (16, 3), (40, 13), (40, 8)]
        .into_iter()
        .flat_map(|it| (1..=4).map(move |seed| (it, seed)))
        .collect();
    let halts: Vec<_> = runs.into_par_iter().map(|((n, f), seed)| longest_halt(n, f, "hush", seed)).collect();
    assert!(halts.iter().all(|&seconds| seconds <= 20), "{halts:?}");
}
