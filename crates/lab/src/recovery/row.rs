//! One row of the table, and the scenario that each seed makes of it.

use clap::ValueEnum;
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use serde::Serialize;
use tessel_protocol::{Rules, ValidatorId};

use crate::scenario::{
    Action, Behaviour, Byzantine, Fault, Group, Impairment, Load, Network, Scenario, Tactics, Traffic,
};

/// How long a run goes on after the network has settled. One that never recovers counts as taking all of it.
pub const GIVE_UP_MS: u64 = 120_000;
pub const WALLETS: u32 = 64;
/// The trouble lasts for this long, give or take two slots.
const TROUBLE_S: f64 = 18.0;

/// What the network did before it settled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Before {
    Healthy,
    /// No side had a quorum
    Split,
    /// A third was cut off and fell behind, and is needed now
    Swap,
    /// Shifting partitions and heavy loss
    Chaos,
}

/// What becomes of just under a third of the validators as it settles.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Faulty {
    None,
    Crash,
    Byzantine,
}

/// The links between honest validators once it has settled.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Links {
    World,
    /// A third of the validators on slow links
    ThirdSlow,
    /// Each datagram takes anything up to the slow delay
    Uniform,
    /// Every link is slow
    Fixed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Row {
    pub before: Before,
    pub faulty: Faulty,
    pub network: Links,
}

/// What all rows have in common.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Setting {
    #[arg(long, default_value_t = 120)]
    pub validators: usize,
    /// The load. The default makes blocks of some 3 kB, which travel as shards
    #[arg(long, default_value_t = 10.0)]
    pub per_second: f64,
    /// The delay of a slow link
    #[arg(long, default_value_t = 1900.0)]
    pub slow_ms: f64,
    /// What the Byzantine validators do
    #[arg(long, value_enum, default_value = "sabotage")]
    pub adversary: Behaviour,
    /// What `snare` does, as the JSON of a scenario's `tactics` [default: drawn from each seed]
    #[arg(long)]
    pub tactics: Option<Tactics>,
    /// The version of the chain's rules. Each draws other leaders for the same seed
    #[arg(long, default_value_t = Rules::USUAL.0, value_parser = clap::value_parser!(u32).range(3..=i64::from(Rules::NEWEST.0)))]
    pub rules: u32,
}

impl Row {
    /// The scenario, whose last fault is the moment when the network settles.
    pub fn scenario(self, setting: Setting, seed: u64) -> Scenario {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(!seed);
        let validators = setting.validators;
        let mut scenario = Scenario {
            validators,
            network: Network::World,
            rules: Some(Rules(setting.rules)).filter(|&it| it != Rules::USUAL),
            ..Scenario::default()
        };
        let mut order: Vec<_> = scenario.ids().collect();
        order.shuffle(rng);
        let tolerated = if self.faulty == Faulty::None { 0 } else { validators.saturating_sub(1) / 3 };
        let faulty: Group = order.iter().copied().take(tolerated).collect();

        let begins = rng.random_range(0..4_000) as f64 / 1000.0;
        let calm = if self.before == Before::Healthy { 0.0 } else { TROUBLE_S };
        // Anywhere in two slots.
        let settles = calm + rng.random_range(1..8_000) as f64 / 1000.0;
        scenario.faults = self.trouble(&mut order, begins..settles, rng);
        let settling = self.settling(setting, &scenario, &faulty);
        scenario.faults.extend(settling.into_iter().map(|action| Fault::new(settles, action)));
        if self.faulty == Faulty::Byzantine {
            scenario.byzantine.push(Byzantine {
                validators: faulty,
                behaviour: setting.adversary,
                from_s: Some(settles),
            });
        }
        Scenario {
            name: format!("{self}, seed {seed}"),
            duration_s: settles + GIVE_UP_MS as f64 / 1000.0,
            load: Some(Load {
                per_second: setting.per_second,
                wallets: WALLETS,
                traffic: Traffic::Scattered,
            }),
            tactics: setting.tactics,
            ..scenario
        }
    }

    /// `order` is random, with the faulty first.
    fn trouble(
        self,
        order: &mut [ValidatorId],
        span: std::ops::Range<f64>,
        rng: &mut impl Rng,
    ) -> Vec<Fault> {
        let size = order.len();
        let cut = |at_s, order: &[ValidatorId], first: usize| {
            let sides = [&order[..first], &order[first..]].map(|side| side.iter().copied().collect());
            Fault::new(at_s, Action::Partition { sides: sides.into() })
        };
        match self.before {
            Before::Healthy => Vec::new(),
            Before::Swap => vec![cut(span.start, order, size - size / 3)],
            Before::Split => {
                order.shuffle(rng);
                vec![cut(span.start, order, size / 3 + 1)]
            }
            Before::Chaos => {
                let (mut at_s, mut faults) = (span.start, Vec::new());
                while span.contains(&at_s) {
                    order.shuffle(rng);
                    let loss_percent = [0.0, 10.0, 30.0, 60.0][rng.random_range(0..4)];
                    let impairment = Impairment { loss_percent, ..Impairment::default() };
                    faults.push(cut(at_s, order, rng.random_range(0..size.div_ceil(2))));
                    faults.push(Fault::new(at_s, Action::Delay { impairment, validators: None }));
                    at_s += rng.random_range(0.1..3.0);
                }
                faults
            }
        }
    }

    fn settling(self, setting: Setting, scenario: &Scenario, faulty: &Group) -> Vec<Action> {
        let exactly = |one_way_ms, jitter_ms, validators| Action::Delay {
            impairment: Impairment { one_way_ms, jitter_ms, loss_percent: 0.0, exact: true },
            validators,
        };
        let mut actions =
            vec![Action::Heal {}, Action::Delay { impairment: Impairment::default(), validators: None }];
        actions.extend(match self.network {
            Links::World => None,
            Links::ThirdSlow => {
                Some(exactly(setting.slow_ms, 0.0, Some(scenario.ids().step_by(3).collect())))
            }
            Links::Uniform => Some(exactly(0.0, setting.slow_ms, None)),
            Links::Fixed => Some(exactly(setting.slow_ms, 0.0, None)),
        });
        actions.extend(match self.faulty {
            Faulty::None => None,
            Faulty::Crash => Some(Action::Kill { validators: faulty.clone() }),
            // Promise 5 bounds only the delays between honest validators, so the adversary has none.
            Faulty::Byzantine => Some(exactly(0.0, 0.0, Some(faulty.clone()))),
        });
        actions
    }
}

impl std::fmt::Display for Row {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let words = [
            self.before.to_possible_value(),
            self.faulty.to_possible_value(),
            self.network.to_possible_value(),
        ];
        let [before, faulty, network] =
            words.each_ref().map(|word| word.as_ref().map_or("", |word| word.get_name()));
        write!(f, "{before:8} {faulty:10} {network:11}")
    }
}
