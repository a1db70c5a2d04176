//! Decides which step starts next. It runs nothing itself.

use std::collections::BTreeMap;

use super::{Lane, Step};

/// With fewer, each step keeps the cores busy by itself, and together they might not fit in memory.
const MANY_CORES: usize = 16;
/// Tests with real clocks mostly wait, but must find a free core when they wake.
const CORES_FOR_EACH_TIMED_STEP: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Passed,
    Failed,
    /// A tool is missing, or a step that it needs did not pass.
    NotRun,
}

pub struct Schedule {
    waiting: Vec<Step>,
    running: BTreeMap<String, Lane>,
    ended: BTreeMap<String, Outcome>,
    cores: usize,
}

impl Schedule {
    pub fn new(mut waiting: Vec<Step>, long: &[String], cores: usize) -> Self {
        if cores >= MANY_CORES {
            waiting.sort_by_key(|step| !long.contains(&step.name));
        }
        Self { waiting, running: BTreeMap::new(), ended: BTreeMap::new(), cores }
    }

    pub fn is_shared(&self) -> bool {
        self.cores >= MANY_CORES
    }

    pub fn waiting(&self) -> impl Iterator<Item = &str> {
        self.waiting.iter().map(|step| step.name.as_str())
    }

    /// Takes a step whose turn has come. The caller must `end` it.
    pub fn take(&mut self) -> Option<Step> {
        let is_ready = |step: &Step| step.needs.iter().all(|need| self.ended.contains_key(need));
        // One that must be alone would otherwise hold up everything that is ready.
        let place = [false, true].into_iter().find_map(|is_alone| {
            let fits = |step: &Step| (step.lane == Lane::Alone) == is_alone && self.has_room(step.lane);
            self.waiting.iter().position(|step| fits(step) && is_ready(step))
        })?;
        let step = self.waiting.remove(place);
        self.running.insert(step.name.clone(), step.lane);
        Some(step)
    }

    /// A step that this one needs, and that did not pass.
    pub fn lacks<'a>(&self, step: &'a Step) -> Option<&'a String> {
        step.needs.iter().find(|need| self.ended.get(*need) != Some(&Outcome::Passed))
    }

    pub fn end(&mut self, name: &str, outcome: Outcome) {
        self.running.remove(name);
        self.ended.insert(name.to_owned(), outcome);
    }

    fn has_room(&self, lane: Lane) -> bool {
        let count = |lane| self.running.values().filter(|&&other| other == lane).count();
        match lane {
            _ if self.running.is_empty() => true,
            _ if !self.is_shared() || count(Lane::Alone) > 0 => false,
            Lane::Setup | Lane::Untimed => true,
            Lane::Cargo => count(lane) == 0,
            Lane::Timed => count(lane) < self.cores / CORES_FOR_EACH_TIMED_STEP,
            Lane::Alone => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::steps::Suite;

    /// The steps that start together, if all that are running always end together.
    fn waves(cores: usize) -> Vec<String> {
        let steps = [
            ("alone", Lane::Alone, None),
            ("lint", Lane::Cargo, None),
            ("build", Lane::Cargo, None),
            ("a", Lane::Timed, Some("build")),
            ("b", Lane::Timed, Some("build")),
            ("c", Lane::Timed, Some("build")),
            ("model", Lane::Untimed, None),
            ("long", Lane::Timed, Some("build")),
        ];
        let steps = steps.map(|(name, lane, need)| {
            let needs = Vec::from_iter(need.map(String::from));
            Step { name: name.into(), run: String::new(), lane, suite: Suite::Test, needs, tool: None }
        });
        let mut schedule = Schedule::new(steps.into(), &["long".into()], cores);
        let wave = || {
            let names = Vec::from_iter(std::iter::from_fn(|| schedule.take()).map(|step| step.name));
            names.iter().for_each(|name| schedule.end(name, Outcome::Passed));
            (!names.is_empty()).then(|| names.join(" "))
        };
        std::iter::from_fn(wave).collect()
    }

    #[test]
    fn a_small_machine_runs_one_step_at_a_time() {
        assert_eq!(waves(2), ["lint", "build", "a", "b", "c", "model", "long", "alone"]);
    }

    #[test]
    fn a_large_machine_fills_each_lane_with_the_long_steps_first() {
        assert_eq!(waves(16), ["lint model", "build", "long a b", "c", "alone"]);
    }
}
