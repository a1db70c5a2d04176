//! Changes of the parameters for any scenario.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tessel_protocol::{Parameters, Terms};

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
        (scenario.rules, scenario.slot_bytes) = (Some(rules), Some(slot_bytes));
    }
    let (slot_s, duration_s) = (f64::from(scenario.slot_ms) / 1_000.0, scenario.duration_s);
    let aimed_s = scenario.faults.choose(&mut rng).map_or(duration_s / 3.0, |fault| fault.at_s);
    let first = Fault::new((aimed_s - 0.6 * slot_s).max(0.0), amendment(&mut rng));
    scenario
        .faults
        .insert(scenario.faults.partition_point(|it| it.at_s <= first.at_s && it.at_s < aimed_s), first);
    let founded = scenario.parameters();
    aim_at_a_handover(&mut scenario, aimed_s..aimed_s + 3.0 * slot_s, seed, funds, &mut rng, |terms| {
        terms.parameters != founded
    });
    let second = Fault::new(aimed_s + rng.random_range(0.0..duration_s / 3.0), amendment(&mut rng));
    scenario.faults.extend(Some(second).filter(|_| rng.random()));
    scenario.faults.sort_by_key(Fault::at_ms);
    scenario
}

/// Rehearses the run to the end of `within_s`, without the faults from its start on. Those are then moved to when the first
/// handover on such terms began to be written.
pub(super) fn aim_at_a_handover(
    scenario: &mut Scenario,
    within_s: Range<f64>,
    seed: u64,
    funds: &Funds,
    rng: &mut Xoshiro256PlusPlus,
    is_meant: impl Fn(&Terms) -> bool,
) {
    let is_earlier = |it: &&Fault| it.at_s < within_s.start || matches!(it.action, Action::Change(_));
    let mut later = scenario.faults.split_off(scenario.faults.iter().take_while(is_earlier).count());
    let rehearsal = Scenario { duration_s: within_s.end, drain_s: Some(0.0), ..scenario.clone() };
    if let Ok(sim::Run { record, .. }) = sim::run(&rehearsal, seed, funds, None)
        && let Some(closed) =
            record.entries.iter().find(|entry| matches!(&entry.fact, Fact::Closed(it) if is_meant(&it.terms)))
    {
        let closed_s = closed.at.since(record.start) as f64 / 1_000.0;
        let last_s = scenario.faults.last().map_or(0.0, |fault| fault.at_s);
        let shift_s = (closed_s + rng.random_range(-CLOSING_S..CROSSING_S)).max(last_s) - within_s.start;
        later.iter_mut().for_each(|fault| fault.at_s += shift_s);
        scenario.duration_s += shift_s.max(0.0);
    }
    scenario.faults.extend(later);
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
