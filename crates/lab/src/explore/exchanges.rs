//! Adds followers and clients of the feed to a drawn scenario, and sometimes a branch that only they are shown.
//!
//! It has random numbers of its own, so the scenario underneath stays the one that its seed always gave.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

use super::draw::{CALM_S, WALLETS};
use crate::scenario::{Action, Behaviour, Byzantine, Exchange, ExchangeKind, Expect, Fault};
use crate::scenario::{Group, Network, Scenario, Strays};

/// With `may_script`, one scenario in this many has a private branch in place of its own adversaries.
const SEEDS_PER_PRIVATE_BRANCH: u32 = 16;

/// A quarter of the scenarios get exchanges. So most forks must still be found by validators alone.
pub fn add_exchanges(scenario: Scenario, seed: u64, may_script: bool) -> Scenario {
    let rng = &mut dice(seed);
    if may_script && scenario.validators >= 3 && rng.random_ratio(1, SEEDS_PER_PRIVATE_BRANCH) {
        return with_private_branch(scenario, seed);
    }
    let count = if rng.random_ratio(1, 4) { rng.random_range(1..=2) } else { 0 };
    Scenario { exchanges: (0..count).map(|_| draw(&scenario, rng)).collect(), ..scenario }
}

/// A quorum colludes, and one or two exchanges each have a colluder and an honest validator among their nodes.
pub fn with_private_branch(mut scenario: Scenario, seed: u64) -> Scenario {
    let rng = &mut dice(!seed);
    let mut shuffled: Vec<_> = scenario.ids().collect();
    shuffled.shuffle(rng);
    let (colluders, honest) = shuffled.split_at(scenario.quorum());
    let from_s = Some(rng.random_range(0.0..scenario.duration_s / 2.0).floor());
    let (validators, behaviour) = (colluders.iter().copied().collect(), Behaviour::PrivateBranch);
    (scenario.byzantine, scenario.expect) =
        (vec![Byzantine { validators, behaviour, from_s }], Expect::default());
    for _ in 0..rng.random_range(1..=2) {
        let mut exchange = draw(&scenario, rng);
        exchange.nodes.retain(|node| ![colluders[0], honest[0]].contains(node));
        exchange.nodes.truncate(1);
        exchange.nodes.extend([colluders[0], honest[0]]);
        exchange.nodes.shuffle(rng);
        if rng.random_ratio(3, 4) {
            exchange.eclipsed_until_s = (scenario.duration_s * rng.random_range(0.5..1.0)).floor();
        }
        scenario.exchanges.push(exchange);
    }
    scenario
}

/// A quorum colludes, shows each of two sides a branch while they are cut off from each other, and vanishes.
pub fn draw_strays(seed: u64) -> Scenario {
    let rng = &mut dice(seed.rotate_left(32));
    let scenario = Scenario {
        name: format!("strays {seed}"),
        validators: rng.random_range(6..=12),
        drain_s: Some(CALM_S),
        network: if rng.random() { Network::Lan } else { Network::World },
        wallets: Some(WALLETS),
        ..Scenario::default()
    };
    let mut shuffled: Vec<_> = scenario.ids().collect();
    shuffled.shuffle(rng);
    let (colluders, honest) = shuffled.split_at(scenario.quorum());
    let (left, right) = honest.split_at(rng.random_range(1..honest.len()));
    let [colluders, left, right] = [colluders, left, right].map(|it| Group::from_iter(it.iter().copied()));
    let gone_s = f64::from(rng.random_range(1..10));
    let (at_s, healed_s) = (gone_s + 1.0, gone_s + f64::from(rng.random_range(2..10)));
    Scenario {
        duration_s: healed_s,
        faults: vec![
            Fault::new(gone_s, Action::Kill { validators: colluders.clone() }),
            Fault::new(at_s, Action::Partition { sides: vec![left.clone(), right.clone()] }),
            Fault::new(healed_s, Action::Heal {}),
        ],
        byzantine: vec![Byzantine {
            validators: colluders,
            behaviour: Behaviour::PrivateBranch,
            from_s: Some(at_s),
        }],
        strays: Some(Strays { at_s, sides: [left, right] }),
        ..scenario
    }
}

fn dice(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed ^ 0xe8c4_a6e5)
}

fn draw(scenario: &Scenario, rng: &mut Xoshiro256PlusPlus) -> Exchange {
    let mut nodes: Vec<_> = scenario.ids().collect();
    nodes.shuffle(rng);
    nodes.truncate(rng.random_range(1..=3));
    let kind = if rng.random() { ExchangeKind::Follower } else { ExchangeKind::Feed };
    let (is_eclipsed, restarts) = (rng.random_ratio(1, 3), rng.random_range(0..3));
    let mut moment = || (rng.random_range(0.0..scenario.duration_s) * 1000.0).round() / 1000.0;
    let eclipsed_until_s = if is_eclipsed { moment() } else { 0.0 };
    Exchange { kind, nodes, eclipsed_until_s, restarts_s: (0..restarts).map(|_| moment()).collect() }
}
