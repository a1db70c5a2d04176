//! Changes of the parameters for any scenario.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tessel_protocol::Parameters;

use super::epochs::allow_handovers;
use crate::record::Fact;
use crate::scenario::{Action, Amendment, Fault, Scenario};
use crate::sim::{self, Funds};

const BLOCKS_PER_SLOT: [u8; 7] = [1, 2, 3, 4, 7, 20, 20];
const SLOT_BYTES: [u32; 3] = [2_000_000, 3_000_000, 8_000_000];
/// A closing block is final about so long after it was proposed, and everyone has crossed so long after that.
const CLOSING_S: f64 = 0.7;
const CROSSING_S: f64 = 0.3;

/// One or two changes. The first comes a little before one of the scenario's faults. A rehearsal then shows when
/// its block becomes final, and that fault and all later ones are moved to strike about then.
pub fn with_changes(mut scenario: Scenario, seed: u64, funds: &Funds) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ 0xc4a9);
    allow_handovers(&mut scenario);
    if scenario.epoch_slots == 0 && rng.random() {
        let Parameters { rules, blocks_per_slot, slot_bytes, .. } = Parameters::V3;
        scenario.blocks_per_slot = Some(scenario.parameters().blocks_per_slot.min(blocks_per_slot));
        (scenario.rules, scenario.slot_bytes) = (rules, Some(slot_bytes));
    }
    let (slot_s, duration_s) = (f64::from(scenario.slot_ms) / 1_000.0, scenario.duration_s);
    let aimed_s = scenario.faults.choose(&mut rng).map_or(duration_s / 3.0, |fault| fault.at_s);
    let first = Fault::new((aimed_s - 0.6 * slot_s).max(0.0), amendment(&mut rng));
    let mut later = scenario.faults.split_off(scenario.faults.partition_point(|fault| fault.at_s < aimed_s));
    scenario.faults.insert(scenario.faults.partition_point(|fault| fault.at_s <= first.at_s), first);

    let rehearsal = Scenario { duration_s: aimed_s + 3.0 * slot_s, drain_s: Some(0.0), ..scenario.clone() };
    if let Some(closed_s) = closed_s(&rehearsal, seed, funds) {
        let last_s = scenario.faults.last().map_or(0.0, |fault| fault.at_s);
        let shift_s = (closed_s + rng.random_range(-CLOSING_S..CROSSING_S)).max(last_s) - aimed_s;
        later.iter_mut().for_each(|fault| fault.at_s += shift_s);
        scenario.duration_s += shift_s.max(0.0);
    }
    let second = Fault::new(aimed_s + rng.random_range(0.0..duration_s / 3.0), amendment(&mut rng));
    scenario.faults.extend(later.into_iter().chain(Some(second).filter(|_| rng.random())));
    scenario.faults.sort_by_key(Fault::at_ms);
    scenario
}

fn amendment(rng: &mut Xoshiro256PlusPlus) -> Action {
    Action::Change(Amendment {
        blocks_per_slot: BLOCKS_PER_SLOT.choose(rng).copied(),
        slot_bytes: SLOT_BYTES.choose(rng).copied(),
        epoch_slots: [None, None, Some(0), Some(3)].choose(rng).copied().flatten(),
        deadline_slots: Some(rng.random_range(0..3)),
        rules: None,
    })
}

/// When the first handover that changes anything began to be written.
fn closed_s(scenario: &Scenario, seed: u64, funds: &Funds) -> Option<f64> {
    let record = sim::run(scenario, seed, funds, None).ok()?.record;
    let changes =
        |fact: &Fact| matches!(fact, Fact::Closed(it) if it.terms.parameters != scenario.parameters());
    Some(record.entries.iter().find(|entry| changes(&entry.fact))?.at.since(record.start) as f64 / 1_000.0)
}
