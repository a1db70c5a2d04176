//! What the simulator lets adversaries see of honest validators' timers. In a drill they go by their own replica's.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tessel_consensus::Timers;
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::Machine;

use crate::scenario::Scenario;

/// Each honest validator's timers as they last were, by the true clock.
#[derive(Clone)]
pub struct Spyglass(Arc<Mutex<Vec<Option<Timers>>>>);

impl Spyglass {
    pub fn for_scenario(scenario: &Scenario) -> Option<Self> {
        let is_wanted = scenario.byzantine.iter().any(|group| group.behaviour.reads_timers());
        is_wanted.then(|| Self(Arc::new(Mutex::new(vec![None; scenario.nodes()]))))
    }

    pub fn watch(&self, validator: ValidatorId, machine: &dyn Machine, skew_ms: i64) {
        let truly =
            |timers: Timers| Timers { end: Time(timers.end.0.saturating_add_signed(-skew_ms)), ..timers };
        self.all()[validator.index()] = machine.timers().map(truly);
    }

    pub fn of(&self, validator: ValidatorId) -> Option<Timers> {
        self.all()[validator.index()]
    }

    fn all(&self) -> MutexGuard<'_, Vec<Option<Timers>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
