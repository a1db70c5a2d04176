//! An honest incumbent keeps its term against hostile packers, and one that wrongs payers loses it (L17, L18).

use serde_json::{Value, json};
use tessel_lab::scenario::Scenario;
use tessel_lab::scenario::tactics::Names;
use tessel_lab::sim::{Funds, Simulation};
use tessel_lanes::Message as Lane;
use tessel_protocol::{Incumbents, Term, ValidatorId};
use tessel_replica::{Event, Message, Output};

const VALIDATORS: u16 = 10;
/// The chain has long had its first incumbent by then.
const TURN_S: u64 = 6;

/// The runs of proposers that an honest validator sees, once the colluders have turned. Every promise must hold.
fn proposers(
    seed: u64,
    changes: impl Fn(ValidatorId, [ValidatorId; 3]) -> Value,
) -> (ValidatorId, Vec<ValidatorId>) {
    watch(seed, changes, |_| {})
}

/// The same, and `hears` is given each lane message that the incumbent sends.
fn watch(
    seed: u64,
    changes: impl Fn(ValidatorId, [ValidatorId; 3]) -> Value,
    mut hears: impl FnMut(&Lane),
) -> (ValidatorId, Vec<ValidatorId>) {
    let mut story = json!({"validators": VALIDATORS, "duration_s": 30, "drain_s": 24, "network": "world", "rules": 10,
        "epoch_slots": 1000, "load": {"per_second": 40, "wallets": 1000, "traffic": "scattered"}});
    let calm: Scenario = serde_json::from_value(story.clone()).unwrap();
    let funds = Funds::new(calm.funded_wallets()).unwrap();
    let chain = Simulation::new(&calm, seed, &funds, None).unwrap().finish().unwrap().chain;
    // Everyone sits out the first opening.
    let incumbent = Incumbents::of(&chain).draw(Term { period: 0, count: 1 });
    let after = |ahead| ValidatorId((incumbent.0 + ahead) % VALIDATORS);
    story
        .as_object_mut()
        .unwrap()
        .extend(changes(incumbent, [1, 4, 7].map(after)).as_object().unwrap().clone());

    let scenario: Scenario = serde_json::from_value(story).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let (mut seen, mut simulation) = (Vec::new(), Simulation::new(&scenario, seed, &funds, None).unwrap());
    simulation.listen(|_, by, output| {
        if let Output::Event(Event::Seen { proposer, checkpoint, .. }) = output
            && by == after(2)
            && checkpoint.round.0 >= 17
        {
            seen.push(*proposer);
        }
        if let Output::Send { message, .. } = output
            && let Message::Lane(message) = &**message
            && by == incumbent
        {
            hears(message);
        }
    });
    simulation.run_until(scenario.end_ms());
    assert_eq!(simulation.finish().unwrap().check().violations, []);
    seen.dedup();
    (incumbent, seen)
}

fn colluding(validators: &[ValidatorId], tactics: Value) -> Value {
    json!({"byzantine": [{"validators": validators, "behaviour": "snare", "from_s": TURN_S}], "tactics": tactics})
}

/// A packer's false key is believed only if it is in its first welcome.
fn packing(validators: &[ValidatorId], tactics: Value) -> Value {
    json!({"byzantine": [{"validators": validators, "behaviour": "snare"}], "tactics": tactics})
}

fn is_made_up(message: &Lane) -> bool {
    matches!(message, Lane::Want { id, .. } if id.number >= Names::FIRST_NUMBER)
}

#[test]
fn packers_that_show_the_incumbent_no_batches_or_others_do_not_end_its_term() {
    for (seed, batches) in [(1, "voters"), (2, "rival_to_leaders")] {
        let tactics = json!({"rush": "skips", "batches": batches, "tenure": {"backed": "all"}});
        let (mut wants, mut rivals) = (0, 0);
        let hears = |message: &Lane| {
            wants += usize::from(matches!(message, Lane::Want { .. }));
            rivals += usize::from(matches!(message, Lane::Rival(_)));
        };
        let (incumbent, seen) = watch(seed, |_, others| packing(&others, tactics.clone()), hears);
        assert_eq!(seen, [incumbent], "{batches}");
        assert!(if batches == "voters" { wants } else { rivals } > 0, "{batches}: the attack did not bite");
    }
}

#[test]
fn an_incumbent_that_drags_or_censors_loses_its_term_and_a_prompt_one_does_not() {
    for (tenure, stays) in [
        (json!({"backed": "allies"}), true),
        (json!({"backed": "allies", "drag_ms": 2_200}), false),
        (json!({"backed": "allies", "censored_percent": 3}), false),
    ] {
        let (incumbent, seen) =
            proposers(3, |incumbent, _| colluding(&[incumbent], json!({"tenure": tenure})));
        assert_eq!((seen[0], seen.len() == 1), (incumbent, stays), "{tenure}: {seen:?}");
    }
}

#[test]
fn a_dead_incumbent_has_a_successor() {
    let kill = |incumbent, _| json!({"faults": [{"at_s": TURN_S, "do": "kill", "validators": [incumbent]}]});
    let (incumbent, seen) = proposers(4, kill);
    assert!(seen[0] == incumbent && (2..=17).contains(&seen.len()), "{seen:?}");
}

#[test]
fn b1594_a_flood_of_names_costs_a_leader_little_and_nothing_without_terms() {
    let asked = |rules: u8| {
        let tactics = json!({"batches": "voters", "names": "flood", "tenure": {"backed": "all"}});
        let flood = |_, others: [ValidatorId; 3]| {
            let mut story = packing(&others, tactics.clone());
            story["rules"] = rules.into();
            story
        };
        let mut asked = 0;
        watch(1, flood, |message| asked += usize::from(is_made_up(message)));
        asked
    };
    // Three liars, 52 names a second for the rest of the run and four seconds more, and six tries for each.
    let (before, with_terms) = (asked(9), asked(10));
    assert!(before == 0 && (1..=3 * 52 * (48 + 4) * 6).contains(&with_terms), "{before} and {with_terms}");
}

#[test]
fn b1590_a_successor_that_loses_its_opening_leaves_the_next_rounds_to_the_drawn() {
    for per_second in [0, 2] {
        let story = json!({"validators": VALIDATORS, "duration_s": 50, "drain_s": 10, "network": "world", "rules": 10,
            "epoch_slots": 1000, "load": {"per_second": per_second, "wallets": 100, "traffic": "scattered"}});
        let run = |story: Value| {
            let scenario: Scenario = serde_json::from_value(story).unwrap();
            let funds = Funds::new(scenario.funded_wallets()).unwrap();
            let mut simulation = Simulation::new(&scenario, 1, &funds, None).unwrap();
            simulation.run_until(scenario.end_ms());
            let run = simulation.finish().unwrap();
            (Incumbents::of(&run.chain), run.check().violations)
        };
        let (incumbents, _) = run(story.clone());
        let [incumbent, successor] = [1, 2].map(|count| incumbents.draw(Term { period: 0, count }));
        assert_ne!(incumbent, successor);
        let mut attacked = colluding(&[successor], json!({"block": "phantom"}));
        attacked["faults"] = json!([{"at_s": 10, "do": "kill", "validators": [incumbent]}]);
        attacked.as_object_mut().unwrap().extend(story.as_object().unwrap().clone());
        assert_eq!(run(attacked).1, [], "{per_second} a second");
    }
}

#[test]
fn b1593_a_packer_that_names_its_batch_early_does_not_end_a_term() {
    let tactics = json!({"batches": "voters", "names": "early", "tenure": {"backed": "all"}});
    let mut asked = 0;
    let hears = |message: &Lane| asked += usize::from(is_made_up(message));
    let (incumbent, seen) = watch(1, |_, others| packing(&others[..1], tactics.clone()), hears);
    assert_eq!(seen, [incumbent]);
    assert!(asked > 0, "the attack did not bite");
}

#[test]
fn honest_incumbents_that_need_longer_get_more_patience() {
    let story = json!({"validators": 16, "duration_s": 120, "drain_s": 30, "network": "world", "rules": 10,
        "epoch_slots": 1000, "load": {"per_second": 20, "wallets": 1000, "traffic": "scattered"},
        "faults": [{"at_s": 0, "do": "delay", "one_way_ms": 180}],
        "byzantine": [{"validators": [1, 4, 7, 10, 13], "behaviour": "sabotage"}]});
    let scenario: Scenario = serde_json::from_value(story).unwrap();
    let funds = Funds::new(scenario.funded_wallets()).unwrap();
    let (mut seen, mut simulation) = (Vec::new(), Simulation::new(&scenario, 3, &funds, None).unwrap());
    simulation.listen(|_, by, output| {
        if let Output::Event(Event::Seen { proposer, checkpoint, .. }) = output
            && by == ValidatorId(0)
            && checkpoint.round.0 >= 25
        {
            seen.push(*proposer);
        }
    });
    simulation.run_until(scenario.end_ms());
    assert_eq!(simulation.finish().unwrap().check().violations, []);
    seen.dedup();
    assert_eq!(seen.len(), 1, "the second incumbent was ousted too: {seen:?}");
}
