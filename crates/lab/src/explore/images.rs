//! Draws a scenario in which exact images of old disks come back in a stall. With the liars they are just under a third.
//!
//! A random restore seldom does harm: the chain is moving, or some peer shows a vote that the image lacks. So here the
//! chain stands still, the copy is only seconds old, and its owner has often gone unheard since it was made.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tessel_protocol::ValidatorId;

use super::draw::{CALM_S, WALLETS};
use crate::messages::Kind;
use crate::scenario::Behaviour::{Equivocate, FalseHistory, Mutate, Snare, SplitProposals, Withhold};
use crate::scenario::{Action, Byzantine, Fault, Group, Impairment, Load, Network, Scenario, Traffic};

const SIZES: [usize; 10] = [4, 4, 5, 6, 7, 7, 7, 7, 9, 10];

struct Story {
    scenario: Scenario,
    rng: Xoshiro256PlusPlus,
    /// Those whose disks go back, and those that neither lie nor lose a disk.
    old: Group,
    sound: Vec<ValidatorId>,
}

pub fn draw_images(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ 0x1a6e);
    let scenario = Scenario {
        name: format!("images {seed}"),
        validators: SIZES[rng.random_range(0..SIZES.len())],
        drain_s: Some(CALM_S),
        network: if rng.random_ratio(1, 4) { Network::Lan } else { Network::World },
        wallets: Some(WALLETS),
        load: Some(Load { per_second: 2.0, wallets: WALLETS, traffic: Traffic::Scattered }),
        ..Scenario::default()
    };
    let mut faulty: Vec<_> = scenario.ids().collect();
    faulty.shuffle(&mut rng);
    let sound = faulty.split_off((scenario.validators - 1) / 3);
    let images = if rng.random() { 1 } else { rng.random_range(1..=faulty.len()) };
    let mut story = Story { scenario, rng, old: faulty.drain(..images).collect(), sound };
    if !faulty.is_empty() {
        let behaviour = story.pick(&[Equivocate, FalseHistory, Mutate, Snare, SplitProposals, Withhold]);
        let validators = faulty.into_iter().collect();
        story.scenario.byzantine.push(Byzantine { validators, behaviour, from_s: None });
    }

    let (one_way_ms, jitter_ms) = story.pick(&[(0.0, 0.0), (0.0, 0.0), (200.0, 100.0), (500.0, 500.0)]);
    let delay = |impairment| Action::Delay { impairment, validators: None };
    story.add(0, delay(Impairment { one_way_ms, jitter_ms, ..Impairment::default() }));
    let end_ms = (0..story.pick(&[1, 1, 2])).fold(0, |from_ms, _| story.relapse(from_ms));
    story.add(end_ms, delay(Impairment::default()));

    let mut scenario = Scenario { duration_s: end_ms as f64 / 1000.0, ..story.scenario };
    scenario.transfers = scenario.rows(seed).collect();
    scenario.load = None;
    scenario.faults.sort_by_key(Fault::at_ms);
    scenario
}

impl Story {
    /// Returns when all is undone.
    fn relapse(&mut self, from_ms: u64) -> u64 {
        let (old, all) = (self.old.clone(), Group::from_iter(self.scenario.ids()));
        let mute = |validators: &Group, kinds: &[Kind]| Action::Mute {
            validators: validators.clone(),
            kinds: kinds.to_vec(),
        };
        // Without these, the chain needs every old disk.
        self.sound.shuffle(&mut self.rng);
        let late: Group = self.sound[self.sound.len() - self.spare()..].iter().copied().collect();
        let copied = from_ms + self.rng.random_range(12_000..16_000);
        let unheard = self.pick(&[Kind::all(), Kind::all(), &[Kind::JustifyVote, Kind::FinalizeVote], &[]]);
        self.add(copied - 300, mute(&old, unheard));
        self.add(copied, Action::SnapshotDisk { validators: old.clone() });

        let stalled = copied + self.rng.random_range(0..2_000);
        let mut back = stalled + self.rng.random_range(1_000..12_000);
        match self.rng.random_range(0..3) {
            0 => self.add(stalled, Action::PowerLoss { validators: all.clone() }),
            1 => self.add(stalled, mute(&late, Kind::all())),
            _ => {
                let (first, second) = self.sound.split_at(self.sound.len() / 2);
                let sides = [first, second].map(|side| side.iter().copied().collect());
                self.add(stalled, Action::Partition { sides: sides.into() });
            }
        }
        self.add(back, Action::Kill { validators: late.clone() });
        self.add(back, Action::restore_image(old.clone()));
        self.add(back, mute(&all, &[]));
        self.add(back, Action::Heal {});
        self.add(back, Action::Restart { validators: all.iter().filter(|&it| !late.contains(it)).collect() });

        // A crash, a reboot or the same image again, perhaps while they sit out.
        if self.rng.random() {
            back += self.rng.random_range(100..6_000);
            let again = match self.rng.random_range(0..3) {
                0 => Action::Kill { validators: old.clone() },
                1 => Action::PowerLoss { validators: old.clone() },
                _ => Action::restore_image(old.clone()),
            };
            self.add(back, again);
            self.add(back, Action::Restart { validators: old });
        }
        let end = back + self.rng.random_range(4_000..20_000);
        self.add(end, Action::Restart { validators: late });
        end
    }

    fn spare(&self) -> usize {
        self.scenario.validators - self.scenario.quorum()
    }

    fn add(&mut self, at_ms: u64, action: Action) {
        self.scenario.faults.push(Fault::new(at_ms as f64 / 1000.0, action));
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }
}
