//! Draws a scenario with no liar, in which the chain needs every validator that is up.
//!
//! With validators to spare, one that is stuck or silent goes unnoticed. So all the spare ones are away.
//! The rest lose some kinds of message for a while, and then come to some harm. At last the absent
//! return, and may be needed in their turn.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tessel_protocol::ValidatorId;

use super::draw::{CALM_S, WALLETS};
use crate::messages::Kind;
use crate::scenario::{Action, Fault, Group, Load, Network, Scenario, Traffic};

const SIZES: [usize; 8] = [4, 4, 4, 4, 5, 6, 7, 10];
/// A disk is copied before this, so the copy lacks votes that every peer can show. `images` draws
/// copies that lack only votes which nobody has seen.
const TROUBLE_FROM_MS: u64 = 20_000;
const SLOW_DISK_MS: u64 = 12_000;

struct Brink {
    scenario: Scenario,
    rng: Xoshiro256PlusPlus,
    present: Vec<ValidatorId>,
}

pub fn draw(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ 0xb214);
    let mut scenario = Scenario {
        name: format!("random {seed}"),
        validators: SIZES[rng.random_range(0..SIZES.len())],
        drain_s: Some(CALM_S),
        network: if rng.random_ratio(1, 4) { Network::Lan } else { Network::World },
        wallets: Some(WALLETS),
        load: Some(Load {
            per_second: rng.random_range(0.2..3.0),
            wallets: WALLETS,
            traffic: Traffic::Scattered,
        }),
        ..Scenario::default()
    };
    let mut present: Vec<_> = scenario.ids().collect();
    present.shuffle(&mut rng);
    let absent = present.split_off(scenario.quorum());
    scenario.faults.push(Fault::new(0.0, Action::Kill { validators: group(&absent) }));
    let mut brink = Brink { scenario, rng, present };

    let mut ms = TROUBLE_FROM_MS + brink.rng.random_range(0..8_000);
    for _ in 0..brink.rng.random_range(0..=2) {
        ms = brink.lose_messages(ms);
    }
    ms = brink.harm(ms);
    brink.relieve(ms, &absent);

    let mut scenario = brink.scenario;
    scenario.duration_s = ms as f64 / 1000.0;
    scenario.transfers = scenario.rows(seed).collect();
    scenario.load = None;
    scenario.faults.sort_by_key(Fault::at_ms);
    scenario
}

/// Each step starts at `from_ms`, and returns when the next may.
impl Brink {
    fn lose_messages(&mut self, from_ms: u64) -> u64 {
        let topic = match self.rng.random() {
            true => self.pick(Kind::JustifyVote.family()),
            false => self.pick(Kind::all()),
        };
        let kinds = self.pick(&[&[topic], &[topic], topic.family(), Kind::all()]).to_vec();
        let (validators, longest_ms) = (self.some(), self.pick(&[8_000, 30_000, 60_000]));
        let until_ms = from_ms + self.rng.random_range(1..longest_ms);
        self.add(from_ms, Action::Mute { validators: validators.clone(), kinds });
        self.add(until_ms, Action::Mute { validators, kinds: Vec::new() });
        until_ms
    }

    /// An old disk, a power cut, or nothing. It comes as the last trouble ends, or a little later.
    fn harm(&mut self, from_ms: u64) -> u64 {
        let at_ms = from_ms + if self.rng.random() { 0 } else { self.rng.random_range(0..8_000) };
        match self.rng.random_range(0..3) {
            0 => {
                let validators = group(&self.present[..1]);
                self.add(1_000, Action::SnapshotDisk { validators: validators.clone() });
                self.add(at_ms, Action::restore_image(validators));
            }
            1 => {
                // Slow disks leave more that is half written.
                let (validators, ms) = (self.some(), self.pick(&[0, 600, 3_000]));
                self.add(at_ms - SLOW_DISK_MS, Action::SlowDisk { validators: validators.clone(), ms });
                self.add(at_ms, Action::SlowDisk { validators: validators.clone(), ms: 0 });
                self.add(at_ms, Action::PowerLoss { validators: validators.clone() });
                self.add(at_ms + 1_000, Action::Restart { validators });
            }
            _ => {}
        }
        at_ms + 1_000
    }

    /// The absent return, at once or after some slots. As many others may then leave for good.
    fn relieve(&mut self, from_ms: u64, absent: &[ValidatorId]) {
        let at_ms = from_ms + self.pick(&[0, 0, 20_000]);
        self.add(at_ms, Action::Restart { validators: group(absent) });
        if self.rng.random() {
            self.add(at_ms, Action::Kill { validators: group(&self.present[..absent.len()]) });
        }
    }

    /// The first of those present, or a few, or all.
    fn some(&mut self) -> Group {
        let (all, few) = (self.present.len(), self.rng.random_range(1..=self.present.len()));
        let count = self.pick(&[1, few, all]);
        group(&self.present[..count])
    }

    fn add(&mut self, at_ms: u64, action: Action) {
        self.scenario.faults.push(Fault::new(at_ms as f64 / 1000.0, action));
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }
}

fn group(validators: &[ValidatorId]) -> Group {
    validators.iter().copied().collect()
}
