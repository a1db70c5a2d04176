//! Short epochs for any scenario.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tessel_protocol::Rules;

use crate::scenario::{Behaviour, Scenario};

/// With the shortest, most faults last for several epochs, and a block in four closes one.
const EPOCH_SLOTS: [u32; 8] = [1, 2, 2, 3, 3, 5, 8, 20];

/// One scenario in two has an epoch that is as long as the time to one of its faults, which so meets a closing block.
pub fn with_epochs(mut scenario: Scenario, seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ 0xe90c);
    let aimed = scenario.faults.choose(&mut rng).filter(|_| rng.random());
    let aimed = aimed.map(|fault| (fault.at_ms() / u64::from(scenario.slot_ms)) as u32).filter(|&it| it > 0);
    scenario.epoch_slots = aimed.or(EPOCH_SLOTS.choose(&mut rng).copied()).unwrap_or(1);
    scenario.rules = Some(Rules::V5);
    allow_handovers(&mut scenario);
    scenario
}

/// Its rules have epochs, though it may never leave the first. Half of its scripted liars turn on the lanes instead.
pub fn with_lanes(mut scenario: Scenario, seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ 0x1a9e5);
    // A scenario's faults and expectations may count on twins, and on those that no seed draws at random.
    let is_free = |it: Behaviour| it != Behaviour::Twins && Behaviour::DRAWN.contains(&it);
    for group in scenario.byzantine.iter_mut().filter(|group| is_free(group.behaviour)) {
        let drawn = Behaviour::AGAINST_LANES.choose(&mut rng).filter(|_| rng.random());
        group.behaviour = drawn.copied().unwrap_or(group.behaviour);
    }
    scenario.rules = Some(Rules::V8);
    allow_handovers(&mut scenario);
    scenario
}

/// Two firms pay orders beside its other traffic, and a thief has their keys.
pub fn with_orders(mut scenario: Scenario) -> Scenario {
    (scenario.rules, scenario.orders_per_second) = (Some(Rules::V9), 8_000.0 / f64::from(scenario.slot_ms));
    allow_handovers(&mut scenario);
    scenario
}

/// Leaves out what knows of one epoch only.
pub(super) fn allow_handovers(scenario: &mut Scenario) {
    scenario.byzantine.retain(|group| group.behaviour != Behaviour::PrivateBranch);
    scenario.strays = None;
}
