//! A validator's own copy of the scenario's faults. It applies those of links and clocks itself, so
//! a drill needs no root and no word from a controller.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::{fs, thread, time::Duration};

use tessel_protocol::{Time, ValidatorId};

use super::archive::Part;
use crate::clock;
use crate::conditions::Conditions;
use crate::scenario::{Action, Fault, Scenario};

pub struct Schedule {
    faults: Vec<Fault>,
    /// On one host, time zero is chosen only once the chain is live.
    pub start: Arc<OnceLock<Time>>,
}

impl Schedule {
    /// Learns time zero from the host's `part_file`, as soon as that exists.
    pub fn watch(scenario: &Scenario, part_file: PathBuf) -> Arc<Self> {
        let ours = |fault: &&Fault| !fault.outside || matches!(fault.action, Action::Heal {});
        let faults = scenario.faults.iter().filter(ours).cloned().collect();
        let schedule = Arc::new(Self { faults, start: Arc::default() });
        let watched = Arc::clone(&schedule);
        let learn = move || {
            let part = fs::read(&part_file).ok().and_then(|json| serde_json::from_slice::<Part>(&json).ok());
            part.is_some_and(|part| watched.start.set(part.start).is_ok())
        };
        if !learn() {
            thread::spawn(move || {
                while !learn() {
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
        schedule
    }

    /// Applies the faults that have happened by `now`, but for the first `applied`, and counts them in.
    pub fn catch_up(&self, conditions: &mut Conditions, applied: &mut usize, now: Time) {
        let Some(&start) = self.start.get() else { return };
        for fault in self.faults[*applied..].iter().take_while(|fault| start + fault.at_ms() <= now) {
            conditions.apply(&fault.action);
            *applied += 1;
        }
    }

    /// The time by a validator's clock.
    pub fn clock(self: &Arc<Self>, me: ValidatorId) -> impl Fn() -> Time + Send + Sync + use<> {
        let skew = |fault: &Fault| match &fault.action {
            Action::ClockSkew { validators, ms } if validators.contains(me) => Some((fault.at_ms(), *ms)),
            _ => None,
        };
        let (skews, schedule): (Vec<_>, _) =
            (self.faults.iter().filter_map(skew).collect(), Arc::clone(self));
        move || {
            let (now, start) = (clock::now(), schedule.start.get());
            let skew = skews.iter().rfind(|&&(at_ms, _)| start.is_some_and(|&start| start + at_ms <= now));
            Time(now.0.saturating_add_signed(skew.map_or(0, |&(_, ms)| ms)))
        }
    }
}
