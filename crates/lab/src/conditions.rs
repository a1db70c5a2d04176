//! The state of the links, the clocks and the processes, as a scenario's faults change it.

use rand::{Rng, RngExt};
use tessel_protocol::ValidatorId;

use crate::crowding::Crowding;
use crate::messages::Kinds;
use crate::scenario::{Action, Behaviour, Impairment, Network, Scenario};

/// One running copy of a validator. Only twins have more than one: during a partition, twin `k`
/// is on side `k`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instance {
    pub validator: ValidatorId,
    pub twin: u8,
}

impl From<ValidatorId> for Instance {
    fn from(validator: ValidatorId) -> Self {
        Self { validator, twin: 0 }
    }
}

/// What the scenario has done to one validator so far.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct Lot {
    pub down: bool,
    pub paused: bool,
    pub side: Option<u8>,
    pub impairment: Impairment,
    pub skew_ms: i64,
    /// The factor of `slow`.
    slow: Option<f64>,
    pub disk_ms: u32,
    pub job_ms: u32,
    pub muted: Kinds,
    region: usize,
    twins: bool,
}

impl Lot {
    pub fn is_untroubled(&self) -> bool {
        *self == Self { region: self.region, twins: self.twins, ..Self::default() }
    }
}

/// The conditions at one moment.
#[derive(Debug, Clone, PartialEq)]
pub struct Conditions {
    pub network: Network,
    lots: Vec<Lot>,
    sides: u8,
}

impl Conditions {
    /// The conditions before any fault.
    pub fn new(scenario: &Scenario) -> Self {
        // Standbys are spread over the regions as the founders are.
        let founder = |node| match scenario.number_of(node).index().checked_sub(scenario.validators) {
            Some(place) => ValidatorId((place * scenario.validators / scenario.standby) as u16),
            None => scenario.number_of(node),
        };
        let lot = |validator| Lot {
            region: Network::region(founder(validator), scenario.validators),
            down: scenario.number_of(validator) != validator,
            twins: scenario.behaviour(validator) == Some(Behaviour::Twins),
            ..Lot::default()
        };
        Self { network: scenario.network, lots: scenario.ids().map(lot).collect(), sides: 0 }
    }

    /// A `wipe` or a `restore_disk` leaves a validator as it was: one that was running is started again.
    pub fn apply(&mut self, action: &Action) {
        match action {
            Action::Partition { sides } => self.sides = sides.len() as u8,
            Action::Heal {} => self.sides = 0,
            _ => {}
        }
        for (validator, lot) in (0..=u16::MAX).map(ValidatorId).zip(&mut self.lots) {
            match action {
                Action::Partition { sides } => {
                    lot.side = sides.iter().position(|side| side.contains(validator)).map(|side| side as u8);
                }
                Action::Heal {} => lot.side = None,
                Action::Delay { impairment, validators: None } => lot.impairment = *impairment,
                _ if !action.names(validator) => {}
                Action::Delay { impairment, .. } => lot.impairment = *impairment,
                Action::ClockSkew { ms, .. } => lot.skew_ms = *ms,
                Action::Slow { factor, .. } => lot.slow = (*factor > 1.0).then_some(*factor),
                Action::SlowDisk { ms, .. } => lot.disk_ms = *ms,
                Action::SlowJobs { ms, .. } => lot.job_ms = *ms,
                Action::Mute { kinds, .. } => lot.muted = Kinds::of(kinds),
                Action::Kill { .. } | Action::PowerLoss { .. } => (lot.down, lot.paused) = (true, false),
                Action::Restart { .. } => (lot.down, lot.paused) = (false, false),
                Action::Pause { .. } => lot.paused = !lot.down,
                Action::Resume { .. } => lot.paused = false,
                Action::Change(_)
                | Action::Join { .. }
                | Action::Leave { .. }
                | Action::Rotate { .. }
                | Action::Claim { .. }
                | Action::Wipe { .. }
                | Action::SnapshotDisk { .. }
                | Action::RestoreDisk { .. } => {}
            }
        }
    }

    pub fn of(&self, validator: ValidatorId) -> &Lot {
        &self.lots[validator.index()]
    }

    /// When a validator has its processors, unless it always does.
    pub fn crowding(&self, validator: ValidatorId, seed: u64) -> Option<Crowding> {
        self.of(validator).slow.map(|factor| Crowding::new(seed, validator, factor))
    }

    /// How many sides the partition has: none if there is none.
    pub fn sides(&self) -> u8 {
        self.sides
    }

    /// How many copies of a validator take part.
    pub fn copies(&self, validator: ValidatorId) -> u8 {
        if self.of(validator).twins { self.sides.max(1) } else { 1 }
    }

    /// The copy of `to` that hears what `from` sends, unless the partition is in the way.
    pub fn route(&self, from: Instance, to: ValidatorId) -> Option<Instance> {
        let (sender, receiver) = (self.lots.get(from.validator.index())?, self.lots.get(to.index())?);
        if from.twin >= self.copies(from.validator) {
            return None;
        }
        match (if sender.twins { Some(from.twin) } else { sender.side }, receiver.side) {
            (Some(twin), _) if receiver.twins => Some(Instance { validator: to, twin }),
            (Some(here), Some(there)) if here != there => None,
            _ => Some(to.into()),
        }
    }

    /// A link's whole delay and loss. An impairment counts once, so the worse end decides.
    pub fn link(&self, from: ValidatorId, to: ValidatorId) -> Impairment {
        let (a, b) = (self.of(from), self.of(to));
        let (base_ms, a, b) = (self.network.one_way_ms(a.region, b.region), a.impairment, b.impairment);
        let is_slower = a.one_way_ms + a.jitter_ms > b.one_way_ms + b.jitter_ms;
        let (slower, faster) = if is_slower { (a, b) } else { (b, a) };
        [faster, slower].into_iter().find(|end| end.exact).unwrap_or(Impairment {
            one_way_ms: base_ms + slower.one_way_ms,
            loss_percent: a.loss_percent.max(b.loss_percent),
            ..slower
        })
    }
}

impl Impairment {
    /// Draws one datagram's delay in microseconds, unless it is lost.
    pub fn draw_us(&self, rng: &mut impl Rng) -> Option<u64> {
        let lost = self.loss_percent > 0.0 && rng.random::<f64>() * 100.0 < self.loss_percent;
        let jitter = if self.jitter_ms > 0.0 { rng.random::<f64>() * self.jitter_ms } else { 0.0 };
        (!lost).then_some(((self.one_way_ms + jitter) * 1000.0) as u64)
    }
}
