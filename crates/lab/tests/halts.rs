//! Attacks on the rounds that once halted the chain, or cost honest leaders their turns.

use std::collections::BTreeSet;

use rayon::prelude::*;
use serde_json::json;
use tessel_consensus::Roster;
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::Round;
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

/// A body that seemed to be arriving was not fetched, and nearly every honest round after a colluder's was lost.
#[test]
fn a_trickle_of_shards_does_not_cost_the_next_leader_its_round() {
    let colluders: Vec<_> = (0..13).map(|it| 3 * it + 1).collect();
    let scenario = json!({"validators": 40, "duration_s": 200, "network": "world",
        "tactics": {"block": "full", "holders": "fewest", "drag": true, "reveal": "at_once", "rush": "skips", "trickle": true},
        "load": {"per_second": 2, "wallets": 100},
        "byzantine": [{"validators": colluders, "behaviour": "snare"}]});
    let (scenario, funds): (Scenario, _) =
        (serde_json::from_value(scenario).unwrap(), Funds::new(100).unwrap());
    let mut justified = BTreeSet::new();
    let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
    simulation.listen(|_, _, output| {
        if let Output::Event(Event::Accepted { vote, .. }) = output {
            justified.insert(vote.target().round);
        }
    });
    simulation.run_until(scenario.end_ms());
    let roster = Roster::new(&simulation.finish().unwrap().chain);
    let is_honest = |round| scenario.is_honest(roster.leader(round));
    let rounds = (2..justified.last().unwrap().0).map(Round);
    let exposed: Vec<_> = rounds.filter(|&round| is_honest(round) && !is_honest(round - 1)).collect();
    let lost = exposed.iter().filter(|round| !justified.contains(round)).count();
    assert!(exposed.len() >= 20 && 5 * lost < exposed.len(), "{lost} of {} were lost", exposed.len());
}
