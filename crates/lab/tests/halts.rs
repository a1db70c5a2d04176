//! Attacks on the rounds that once halted the chain, or cost honest leaders their turns.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_consensus::Roster;
use tessel_lab::explore::{self, Findings};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{self, Funds, Simulation};
use tessel_protocol::{Checkpoint, Round};
use tessel_replica::{Event, Output};

fn attack(validators: usize, colluders: usize, behaviour: &str) -> Value {
    let colluders: Vec<_> = (0..colluders).map(|it| 3 * it + 1).collect();
    json!({"validators": validators, "duration_s": 400, "network": "world",
        "byzantine": [{"validators": colluders, "behaviour": behaviour}]})
}

/// The longest time, in seconds and from `from_s` on, for which no honest validator reported a block.
fn longest_halt(scenario: Value, from_s: u64, seed: u64) -> u64 {
    let (scenario, funds): (Scenario, _) =
        (serde_json::from_value(scenario).unwrap(), Funds::new(10).unwrap());
    let (reports, mut longest, mut last) = (Cell::new(0), 0, (0, 0));
    let mut simulation = Simulation::new(&scenario, seed, &funds, None).unwrap();
    simulation.listen(|_, by, output| {
        if matches!(output, Output::Event(Event::Reported { .. })) && scenario.is_honest(by) {
            reports.set(reports.get() + 1);
        }
    });
    for second in 1..=400 {
        simulation.run_until(second * 1_000);
        if reports.get() > last.0 || second <= from_s {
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
    let halts: Vec<_> =
        runs.into_par_iter().map(|((n, f), seed)| longest_halt(attack(n, f, "hush"), 0, seed)).collect();
    assert!(halts.iter().all(|&seconds| seconds <= 20), "{halts:?}");
}

/// B102. During a partition the colluders reach everyone, and put the honest a few rounds apart. The chain then stood for good.
#[test]
fn colluders_cannot_keep_the_honest_behind_by_turns() {
    let halt = |(validators, seed): (usize, u64)| {
        let mut scenario = attack(validators, validators / 3, "stampede");
        let sides: Vec<_> = (0..validators).filter(|it| it % 3 != 1).map(|it| [it]).collect();
        let colluders = &scenario["byzantine"][0]["validators"];
        scenario["faults"] = json!([{"at_s": 0, "do": "delay", "one_way_ms": 1000, "exact": true},
            {"at_s": 0, "do": "delay", "one_way_ms": 5, "exact": true, "validators": colluders},
            {"at_s": 5, "do": "partition", "sides": sides}, {"at_s": 300, "do": "heal"}]);
        longest_halt(scenario, 300, seed)
    };
    let halts: Vec<_> = [(7, 1), (7, 2), (10, 1), (10, 2)].into_par_iter().map(halt).collect();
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

/// `outages/lost-block`, with its faults aimed at the first block after the skipped rounds, whatever the seed. Validator 3
/// hears only of that block's certificates, and the others are still writing it when the power fails.
fn aim_at_a_block(scenario: &Scenario, seed: u64, funds: &Funds) -> (Scenario, Checkpoint) {
    let mut faults = vec![
        json!({"at_s": 5, "do": "mute", "validators": ["0-3"], "kinds": ["proposal"]}),
        json!({"at_s": 25, "do": "partition", "sides": [["0-2"], [3]]}),
        json!({"at_s": 25, "do": "mute", "validators": ["0-2"], "kinds": []}),
    ];
    let with = |faults: &[_]| Scenario {
        faults: serde_json::from_value(json!(faults)).unwrap(),
        ..scenario.clone()
    };
    let (seen, certified) = (RefCell::new(BTreeMap::new()), OnceCell::new());
    let mut simulation = Simulation::new(&with(&faults), seed, funds, None).unwrap();
    simulation.run_until(25_000);
    simulation.listen(|at, _, output| match output {
        Output::Event(Event::Seen { checkpoint, .. }) => {
            _ = seen.borrow_mut().entry(*checkpoint).or_insert(at)
        }
        Output::Event(Event::Accepted { vote, .. }) => _ = certified.set((at, vote.target())),
        _ => {}
    });
    simulation.run_until(60_000);
    let (certified_at, block) = *certified.get().expect("a block was justified");
    let [seen_s, at_s] =
        [seen.borrow()[&block], certified_at].map(|at| at.since(simulation.record().start) as f64 / 1000.0);
    let blocks = ["proposal", "shard", "justified", "segment"];
    faults.extend([
        json!({"at_s": seen_s, "do": "slow_disk", "validators": ["0-2"], "ms": 10_000_000}),
        json!({"at_s": at_s + 0.1, "do": "mute", "validators": ["0-2"], "kinds": blocks}),
        json!({"at_s": at_s + 0.1, "do": "heal"}),
        json!({"at_s": at_s + 6.0, "do": "power_loss", "validators": ["0-3"]}),
        json!({"at_s": at_s + 7.0, "do": "slow_disk", "validators": ["0-2"], "ms": 0}),
        json!({"at_s": at_s + 7.0, "do": "mute", "validators": ["0-3"], "kinds": []}),
        json!({"at_s": at_s + 7.0, "do": "restart", "validators": ["0-3"]}),
    ]);
    (with(&faults), block)
}

/// B31. The scenario's own times lose the block only on a rare seed, which any change of timing moves.
#[test]
fn the_chain_goes_on_after_a_power_cut_loses_the_block_that_follows_many_skipped_rounds() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/outages/lost-block");
    let scenario = Scenario::read(&folder).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    assert_eq!(sim::run(&scenario, 436, &funds, None).unwrap().check().violations, []);

    let loses_its_block = |seed: u64| {
        let (scenario, block) = aim_at_a_block(&scenario, seed, &funds);
        let (is_known, is_final) = (Cell::new(false), Cell::new(false));
        let mut simulation = Simulation::new(&scenario, seed, &funds, None).unwrap();
        simulation.listen(|_, by, output| match output {
            Output::Event(Event::Accepted { vote, .. }) if by.0 == 3 && vote.target() == block => {
                is_known.set(true)
            }
            Output::Event(Event::Reported { checkpoint, .. }) if *checkpoint == block => is_final.set(true),
            _ => {}
        });
        simulation.run_until(scenario.end_ms());
        assert_eq!(simulation.finish().unwrap().check().violations, [], "seed {seed}");
        is_known.get() && !is_final.get()
    };
    // Each of the three writes may still reach its disk, so one run in eight loses the block.
    assert!((0..200).any(loses_its_block), "no run lost its block");
}

#[test]
fn the_chain_goes_on_after_power_cuts_between_votes_and_their_syncs() {
    let funds = Funds::new(explore::WALLETS).unwrap();
    let examine = |seed| explore::examine(&explore::draw_blackout(seed), seed, &funds).unwrap();
    let findings = (0..20).into_par_iter().map(examine).reduce(Findings::default, Findings::and);
    let hits = findings.tally.branches.get("power cut between a vote and its block's sync");
    assert!(findings.failures.is_empty() && hits >= Some(&10), "{findings}");
}
