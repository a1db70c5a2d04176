//! Draws a scenario with no liar, in which a quorum loses power between its votes for a block and the syncs of that block.
//!
//! That moment is too short for a random cut to find. The others are witnesses, who hear all and are not heard. Before the
//! cut, they may learn of a justified block that the voters then pass over, and many rounds may be skipped. After it, they
//! tell the voters what was justified, and may go before they have handed over a body.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tessel_protocol::ValidatorId;

use super::draw::{CALM_S, WALLETS};
use crate::messages::Kind;
use crate::scenario::{Action, Fault, Group, Load, Network, Scenario, Traffic};

const SIZES: [usize; 4] = [4, 4, 5, 7];
/// Enough for a body that does not come with its header.
const BUSY_PER_SECOND: f64 = 100.0;
const BUSY_MS: u64 = 4_000;

pub fn draw_blackout(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ 0xb1ac);
    let mut scenario = Scenario {
        name: format!("blackout {seed}"),
        validators: SIZES[rng.random_range(0..SIZES.len())],
        duration_s: BUSY_MS as f64 / 1000.0,
        drain_s: Some(CALM_S),
        network: if rng.random() { Network::Lan } else { Network::World },
        wallets: Some(WALLETS),
        load: Some(Load { per_second: BUSY_PER_SECOND, wallets: WALLETS, traffic: Traffic::Scattered }),
        ..Scenario::default()
    };
    scenario.transfers = scenario.rows(seed).collect();
    scenario.load = None;
    let mut shuffled: Vec<_> = scenario.ids().collect();
    shuffled.shuffle(&mut rng);
    let (voters, witnesses) = shuffled.split_at(scenario.quorum());
    let group = |validators: &[ValidatorId]| Group::from_iter(validators.iter().copied());
    let mute =
        |validators, kinds: &[Kind]| Action::Mute { validators: group(validators), kinds: kinds.to_vec() };
    let slow = |ms| Action::SlowDisk { validators: group(voters), ms };
    let (mut now_ms, mut faults) = (0, Vec::new());
    let mut after = |ms: u64, actions: Vec<Action>| {
        now_ms += ms;
        faults.extend(actions.into_iter().map(|action| Fault::new(now_ms as f64 / 1000.0, action)));
    };

    after(rng.random_range(1_000..BUSY_MS / 2), vec![mute(witnesses, Kind::all())]);
    // With one voter cut off, a block has a quorum only at a witness, which counts its own vote.
    if rng.random() {
        after(0, vec![Action::Partition { sides: vec![group(&shuffled[..1]), group(&shuffled[1..])] }]);
    }
    after(rng.random_range(0..3_000), vec![mute(voters, Kind::Proposal.family()), Action::Heal {}]);
    let longest_ms = if rng.random() { 8_000 } else { 60_000 };
    after(rng.random_range(0..longest_ms), vec![slow(rng.random_range(200..1_500)), mute(voters, &[])]);
    after(
        Fault::AIMING_SLOTS * u64::from(scenario.slot_ms),
        vec![Action::PowerLoss { validators: group(voters) }],
    );

    let withheld = if rng.random() { Kind::Proposal.family() } else { &[Kind::Proposal, Kind::Shard] };
    let restart = Action::Restart { validators: group(voters) };
    after(1_000, vec![slow(0), mute(witnesses, withheld), mute(voters, &[Kind::AskBodies]), restart]);
    let leave = rng.random_ratio(3, 4).then(|| Action::Kill { validators: group(witnesses) });
    after(rng.random_range(200..3_000), leave.into_iter().chain([mute(&shuffled, &[])]).collect());

    for fault in &mut faults {
        fault.while_syncing = matches!(fault.action, Action::PowerLoss { .. });
    }
    Scenario { duration_s: now_ms as f64 / 1000.0, faults, ..scenario }
}
