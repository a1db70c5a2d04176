//! Changes of seat for any scenario.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use tessel_protocol::{Rules, ValidatorId};

use super::changes::aim_at_a_handover;
use super::draw::WALLETS;
use super::epochs::allow_handovers;
use crate::scenario::{Action, Fault, Group, Scenario};
use crate::sim::Funds;

/// The clients' wallets, an adversary's, and one for each owner.
pub const WALLETS_WITH_OWNERS: u32 = WALLETS + 24;
const EPOCH_SLOTS: [u32; 6] = [2, 2, 2, 3, 3, 5];
const MOST_WISHES: usize = 6;

/// Short epochs, a few standbys, and owners who join, leave, rotate and change their minds. One of the faults is then
/// moved to a handover that changes the validators.
pub fn with_seats(mut scenario: Scenario, seed: u64, funds: &Funds) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ 0x5ea7);
    allow_handovers(&mut scenario);
    (scenario.rules, scenario.wallets) = (Some(Rules::V6), Some(WALLETS_WITH_OWNERS));
    scenario.epoch_slots = EPOCH_SLOTS[rng.random_range(0..EPOCH_SLOTS.len())];
    scenario.standby = rng.random_range(0..=3);
    let epoch_s = f64::from(scenario.epoch_slots * scenario.slot_ms) / 1_000.0;
    let aimed_s = scenario.faults.choose(&mut rng).map_or(scenario.duration_s / 3.0, |fault| fault.at_s);
    let mut may_leave = spare_members(&scenario);
    for wish in 0..rng.random_range(1..=MOST_WISHES) {
        let number = ValidatorId(rng.random_range(0..scenario.nodes()) as u16);
        let validators = Group::from_iter([number]);
        let action = match rng.random_range(0..6) {
            0 | 1 if may_leave > 0 => {
                may_leave -= 1;
                Action::Leave { validators }
            }
            _ if !scenario.is_founder(number) => Action::Join { validators },
            2 => Action::Claim { validators },
            _ => Action::Rotate { validators },
        };
        let at_s =
            if wish == 0 { aimed_s - 1.5 * epoch_s } else { rng.random_range(0.0..scenario.duration_s) };
        scenario.faults.push(Fault::new(at_s.max(0.0), action));
    }
    scenario.faults.sort_by_key(Fault::at_ms);
    aim_at_a_handover(&mut scenario, aimed_s..aimed_s + 3.0 * epoch_s, seed, funds, &mut rng, |terms| {
        !terms.left.is_empty() || !terms.seated.is_empty()
    });
    scenario.with_successors()
}

/// How many may leave, so that those who lie or lose a disk stay under a third.
fn spare_members(scenario: &Scenario) -> usize {
    let loses_disk = |node| {
        let replaces = |action: &Action| matches!(action, Action::Wipe { .. } | Action::RestoreDisk { .. });
        scenario.faults.iter().any(|fault| replaces(&fault.action) && fault.action.names(node))
    };
    let faulty = scenario.ids().filter(|&node| !scenario.is_honest(node) || loses_disk(node)).count();
    scenario.validators.saturating_sub(3 * faulty + 1)
}
