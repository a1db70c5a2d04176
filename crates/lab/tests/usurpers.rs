//! Colluders game the deputies (L14), the hubs (L15), the choice of relays and the parts of bodies. Each test checks that its attack was mounted.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde_json::{Value, json};
use tessel_consensus::{Roster, Signal};
use tessel_lab::report::{Figures, Report};
use tessel_lab::scenario::Scenario;
use tessel_lab::sim::{Funds, Simulation};
use tessel_protocol::Round;
use tessel_replica::{Event, Message, Output, Recipients, Request, Source};

struct Outcome {
    figures: Figures,
    /// The rounds in which an honest validator sent a vote to colluders alone, and in which one asked for shards.
    usurped: BTreeSet<Round>,
    short: BTreeSet<Round>,
    /// Those whose whole body one had to fetch.
    fetched: BTreeSet<Round>,
    /// Those in which an honest validator proposed as a deputy, and in which a colluder did.
    honest_deputies: usize,
    colluding_deputies: usize,
    /// The turns of honest leaders who were up, and had no block justified in them.
    lost: Vec<Round>,
}

/// Five of 16 collude on `world`, and every promise must hold.
fn attack(changes: Value) -> Outcome {
    let mut scenario = json!({"validators": 16, "duration_s": 30, "drain_s": 8, "network": "world",
        "load": {"per_second": 20, "wallets": 1000, "traffic": "scattered"},
        "byzantine": [{"validators": [1, 4, 7, 10, 13], "behaviour": "usurp"}]});
    scenario.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    let scenario: Scenario = serde_json::from_value(scenario).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let (mut usurped, mut short, mut justified) = <(BTreeSet<_>, BTreeSet<_>, BTreeSet<_>)>::default();
    let mut fetched = BTreeSet::new();
    let (mut proposers, mut simulation) =
        (BTreeMap::new(), Simulation::new(&scenario, 1, &funds, None).unwrap());
    simulation.listen(|_, by, output| match output {
        Output::Event(Event::Justified { checkpoint, .. }) => _ = justified.insert(*checkpoint),
        Output::Send { to, message } => match (&**message, to) {
            (Message::Proposal { proposal, .. }, _) => {
                proposers.insert(proposal.header.checkpoint(), proposal.header.proposer);
            }
            _ if !scenario.is_honest(by) => {}
            (Message::Ask(Request::Shards { round, .. }), _) => _ = short.insert(*round),
            (Message::Ask(Request::Pieces { source: Source::Shards { block, .. }, .. }), _) => {
                fetched.insert(block.round);
            }
            (Message::Signal { signal: Signal::Vote { vote, .. }, .. }, Recipients::Some(to))
                if to.len() > 1 && !to.iter().any(|&it| scenario.is_honest(it)) =>
            {
                usurped.insert(vote.target().round);
            }
            _ => {}
        },
        _ => {}
    });
    simulation.run_until(scenario.end_ms());
    let run = simulation.finish().unwrap();
    let (report, roster) =
        (Report::new(&run.scenario, &run.chain, &run.record, &run.check()), Roster::new(&run.chain));
    drop(run);
    assert_eq!(report.violations, [], "{changes}");
    let deputies = proposers.iter().filter(|&(block, &by)| roster.leader(block.round) != by);
    let (honest, colluding): (Vec<_>, Vec<_>) = deputies.partition(|&(_, &by)| scenario.is_honest(by));
    let led =
        BTreeMap::from_iter(justified.iter().filter_map(|block| Some((block.round, *proposers.get(block)?))));
    let is_lost = |round: &Round| {
        let leader = roster.leader(*round);
        scenario.is_honest(leader) && led.values().any(|&it| it == leader) && led.get(round) != Some(&leader)
    };
    let rounds = led.keys().next().unwrap().0..led.keys().next_back().unwrap().0;
    Outcome {
        figures: report.whole,
        usurped,
        short,
        fetched,
        honest_deputies: honest.len(),
        colluding_deputies: colluding.len(),
        lost: rounds.map(Round).filter(is_lost).collect(),
    }
}

#[test]
fn colluders_who_are_ready_for_some_and_missing_for_others_cost_no_honest_leader_its_turn() {
    ["unsaid", "split", "declined", "starting"].into_par_iter().for_each(|ready| {
        let outcome = attack(json!({"tactics": {"hubs": "honest", "ready": ready}}));
        assert!(outcome.honest_deputies >= 3, "{ready}: {}", outcome.honest_deputies);
        assert_eq!(outcome.lost, [], "{ready}");
    });
}

#[test]
fn colluders_who_hold_both_hubs_delay_no_transfer_for_two_slots() {
    ["silent", "dawdling", "confiding"].into_par_iter().for_each(|hubs| {
        let Outcome { figures, usurped, .. } = attack(json!({"tactics": {"hubs": hubs}, "duration_s": 70}));
        println!("{hubs}: {} {:?} {:?}", usurped.len(), figures.wait_ms, figures.block_finality_ms);
        assert!(!usurped.is_empty(), "{hubs}");
        assert!(figures.wait_ms.max <= 8_000, "{hubs}: {:?}", figures.wait_ms);
    });
}

#[test]
fn colluders_who_stand_in_for_the_dead_break_no_promise() {
    let outcome =
        attack(json!({"faults": [{"at_s": 0, "do": "kill", "validators": [10, 13]}], "duration_s": 300,
        "load": {"per_second": 1, "wallets": 100},
        "byzantine": [{"validators": [1, 4, 7], "behaviour": "snare"}],
        "tactics": {"block": "empty", "reveal": "at_once", "finalize": true, "stand_in": true}}));
    assert!(outcome.colluding_deputies > 0);
}

/// Voters need a body's shards only if they lack its batches. So in the last run, under rules that spread every body, one
/// colluder gives its batches to leaders alone.
#[test]
fn relays_that_return_their_shards_and_pass_none_on_cost_no_honest_leader_its_turn() {
    let hollow = |per_second: u32, rules: Option<u32>, byzantine: Value| {
        let outcome = attack(
            json!({"duration_s": 8, "rules": rules, "tactics": {"hubs": "honest", "hollow": true},
            "load": {"per_second": per_second, "wallets": 10000, "traffic": "scattered"}, "byzantine": byzantine}),
        );
        assert_eq!(outcome.lost, [], "{per_second} a second, {rules:?}, {byzantine}");
        outcome.short
    };
    for (per_second, rules) in [(3_000, Some(7)), (3_000, None), (12_000, Some(7)), (12_000, None)] {
        hollow(per_second, rules, json!([{"validators": ["0-4"], "behaviour": "usurp"}]));
    }
    let with_a_packer = json!([{"validators": ["0-3"], "behaviour": "usurp"}, {"validators": [4], "behaviour": "feed_leaders"}]);
    assert!(!hollow(12_000, Some(7), with_a_packer).is_empty());
}

#[test]
fn false_lists_of_parts_cost_no_honest_leader_its_turn() {
    let outcome = attack(json!({"duration_s": 6,
        "load": {"per_second": 6000, "wallets": 10000, "traffic": "scattered"},
        "byzantine": [{"validators": [1, 4, 7, 10, 13], "behaviour": "false_parts"}]}));
    assert!(!outcome.fetched.is_empty());
    assert_eq!(outcome.lost, []);
}

/// As hubs they make the chain look quick, and every honest leader look remote.
#[test]
fn censors_with_the_only_quick_links_get_no_honest_leaders_turn() {
    let slow = json!({"at_s": 0, "do": "delay", "one_way_ms": 320, "jitter_ms": 0, "loss_percent": 0});
    let quick = json!({"at_s": 0, "do": "delay", "validators": ["0-3"], "exact": true,
        "one_way_ms": 50, "jitter_ms": 0, "loss_percent": 0});
    let outcome = attack(json!({"network": "lan", "faults": [slow, quick],
        "byzantine": [{"validators": ["0-3"], "behaviour": "censor"}]}));
    assert!(outcome.colluding_deputies <= 2, "they took {:?}", outcome.lost);
}
