//! Adds a clock that creeps, in steps too small to count as jumps, to a drawn scenario.
//!
//! If the scenario can spare them, the clock's owner then loses its disk, and another validator
//! lies: as `lure`, it offers blocks for the beats that the clock shows. Every other creep is a long one, of up
//! to four minutes, which may begin with a jump or go on while its owner is cut off.

use std::ops::RangeInclusive;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_protocol::ValidatorId;

use crate::scenario::{Action, Behaviour, Byzantine, Fault, Group, Scenario};

const MOST_STEP_MS: i64 = 1_900;
const SHORT_STEPS: RangeInclusive<u64> = 2..=16;
const LONG_STEPS: RangeInclusive<u64> = 17..=128;

/// `spare` may yet lie or lose a disk. If it is empty, the clock is `drifter`'s.
pub fn add(scenario: &mut Scenario, seed: u64, spare: &[ValidatorId], drifter: ValidatorId, lie: Behaviour) {
    // A stream of its own leaves the rest of the seed's scenario as it was.
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ 0xc10c);
    let only = |validator: ValidatorId| Group::from_iter([validator]);
    let (owner, is_long) = (*spare.first().unwrap_or(&drifter), seed % 32 >= 16);
    let (victim, quarter_ms) = (only(owner), scenario.duration_ms() / 4);
    let is_twin = |id| scenario.behaviour(id) == Some(Behaviour::Twins);
    let others: Group = scenario.ids().filter(|&id| id != owner && !is_twin(id)).collect();
    let is_honest = scenario.behaviour(owner).is_none();
    let skew = |ms| Action::ClockSkew { validators: victim.clone(), ms };
    let mut add = |at_ms: u64, action| scenario.faults.push(Fault::new(at_ms as f64 / 1000.0, action));

    // It creeps away in the first half of the faults' time, and is right again by their end.
    let (from_ms, steps) =
        (rng.random_range(0..quarter_ms), rng.random_range(if is_long { LONG_STEPS } else { SHORT_STEPS }));
    let pause_ms = rng.random_range(1..=quarter_ms / steps);
    let step_ms = rng.random_range(200..=MOST_STEP_MS) * if rng.random_ratio(1, 4) { -1 } else { 1 };
    let back_ms = rng.random_range(2 * quarter_ms..3 * quarter_ms);
    let first_step = if is_long && rng.random_ratio(1, 4) { steps } else { 1 };
    (first_step..=steps).for_each(|step| add(from_ms + step * pause_ms, skew(step as i64 * step_ms)));
    if is_long && is_honest && rng.random() {
        add(from_ms, Action::Partition { sides: vec![victim.clone(), others] });
        add(rng.random_range(2 * quarter_ms..4 * quarter_ms), Action::Heal {});
    }
    if rng.random() {
        (1..=steps).for_each(|step| add(back_ms + step * pause_ms, skew((steps - step) as i64 * step_ms)));
    } else {
        add(back_ms, skew(0));
    }

    if !spare.is_empty() {
        let lost_ms = back_ms + rng.random_range(0..=steps * pause_ms);
        if rng.random() {
            add(lost_ms, Action::Wipe { validators: victim.clone() });
        } else {
            add(rng.random_range(0..back_ms), Action::SnapshotDisk { validators: victim.clone() });
            add(lost_ms, Action::restore_image(victim.clone()));
        }
    }
    // A validator that sees the creep believes little of it, and the rules must withstand all.
    scenario.unseen_skew = seed % 96 < 64;
    // The chain can usually do without it, so its silence would otherwise go unnoticed.
    if is_long && is_honest {
        scenario.expect.voting_at_end = victim;
    }
    if let Some(&liar) = spare.get(1) {
        scenario.byzantine.push(Byzantine { validators: only(liar), behaviour: lie, from_s: None });
    }
}
