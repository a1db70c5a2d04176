//! Makes a drawn scenario cross the boundaries of catching up, which at their real sizes take an hour to reach.
//!
//! It has random numbers of its own, so the scenario underneath stays the one that its seed always gave.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tessel_protocol::ValidatorId;

use crate::scenario::{Action, Behaviour, Byzantine, Fault, Group, Scenario};

/// Shrinks the limits of three scenarios in four. Where nobody lies or loses a disk, it may add a
/// long absence, and with `may_script` the `bare` adversary.
pub fn shrink(mut scenario: Scenario, seed: u64, may_script: bool) -> Scenario {
    let rng = &mut dice(seed);
    if !draw_limits(&mut scenario, rng) {
        return scenario;
    }

    let loses_disk = |fault: &Fault| matches!(fault.action, Action::Wipe { .. } | Action::RestoreDisk { .. });
    if scenario.validators >= 4 && scenario.byzantine.is_empty() && !scenario.faults.iter().any(loses_disk) {
        let mut shuffled: Vec<_> = scenario.ids().collect();
        shuffled.shuffle(rng);
        match rng.random_range(0..3) {
            0 if may_script => withhold_finality(&mut scenario, &shuffled, rng),
            1 => change_shifts(&mut scenario, &shuffled, rng),
            _ => {}
        }
        scenario.faults.sort_by_key(Fault::at_ms);
    }
    scenario
}

/// The same limits, and no more faults.
pub fn shrink_limits(mut scenario: Scenario, seed: u64) -> Scenario {
    draw_limits(&mut scenario, &mut dice(seed));
    scenario
}

fn dice(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed ^ 0x11_3175)
}

/// Says whether this is one of the scenarios that are shrunk.
fn draw_limits(scenario: &mut Scenario, rng: &mut Xoshiro256PlusPlus) -> bool {
    if rng.random_ratio(1, 4) {
        return false;
    }
    scenario.limits =
        scenario.limits.on(&scenario.parameters()).map(|most, least, _| match rng.random_range(0..8) {
            0 => most,
            1 => rng.random_range(least..=most.min(1_000)),
            _ => least + rng.random_range(0..4),
        });
    scenario.keep_bodies = rng.random_ratio(1, 2).then(|| rng.random_range(1..8)).or(scenario.keep_bodies);
    true
}

/// `bare`, while just too few honest validators are up. The absent return to blocks that are not
/// final, or that have just become so, and the adversary may then leave the chain to them.
fn withhold_finality(scenario: &mut Scenario, shuffled: &[ValidatorId], rng: &mut Xoshiro256PlusPlus) {
    let (liars, honest) = shuffled.split_at((scenario.validators - 1) / 3);
    let (liars, absent) = (group(liars), group(&honest[scenario.quorum() - 1..]));
    let back_s = scenario.duration_s + f64::from(rng.random_range(0..3) * 8);
    add(scenario, 1.0, Action::Kill { validators: absent.clone() });
    add(scenario, back_s, Action::Restart { validators: absent });
    if rng.random() {
        add(scenario, back_s, Action::Kill { validators: liars.clone() });
    }
    scenario.byzantine.push(Byzantine { validators: liars, behaviour: Behaviour::Bare, from_s: None });
}

/// Some are away all along. Then everyone loses power, and as many others stay off, so that the chain
/// goes on only once the first have caught up from whatever the cut left on the disks.
fn change_shifts(scenario: &mut Scenario, shuffled: &[ValidatorId], rng: &mut Xoshiro256PlusPlus) {
    let spare = scenario.validators - scenario.quorum();
    let cut_s = scenario.duration_s + f64::from(rng.random_range(1..4_000)) / 1000.0;
    add(scenario, 1.0, Action::Kill { validators: group(&shuffled[..spare]) });
    add(scenario, cut_s, Action::PowerLoss { validators: group(shuffled) });
    add(scenario, cut_s + 1.0, Action::Restart { validators: group(&shuffled[..scenario.quorum()]) });
}

fn group(validators: &[ValidatorId]) -> Group {
    validators.iter().copied().collect()
}

fn add(scenario: &mut Scenario, at_s: f64, action: Action) {
    scenario.faults.push(Fault::new((at_s * 1000.0).round() / 1000.0, action));
}
