//! Partitions for a node's calls to its upstreams. Those go by HTTP, past the `wire`, so they are cut at the replica.

use std::sync::Arc;

use tessel_protocol::ValidatorId;
use tessel_replica::{Input, Output, Recipients};

use super::schedule::Schedule;
use crate::clock;
use crate::conditions::{Conditions, Instance};
use crate::scenario::Scenario;

pub struct Gate {
    me: Instance,
    upstreams: Vec<ValidatorId>,
    schedule: Arc<Schedule>,
    conditions: Conditions,
    faults_applied: usize,
    pub is_following: bool,
}

impl Gate {
    pub fn new(scenario: &Scenario, me: Instance, schedule: Arc<Schedule>) -> Self {
        let (upstreams, conditions) = (scenario.upstreams(me.validator), Conditions::new(scenario));
        Self { me, upstreams, schedule, conditions, faults_applied: 0, is_following: false }
    }

    /// A call goes to the first copy of a twin.
    fn reaches(&self, upstream: ValidatorId) -> bool {
        let node = self.upstreams.get(upstream.index());
        node.is_some_and(|&node| self.conditions.route(self.me, node) == Some(node.into()))
    }

    fn all(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (0..self.upstreams.len() as u16).map(ValidatorId)
    }

    pub fn admits(&mut self, input: &Input) -> bool {
        self.schedule.catch_up(&mut self.conditions, &mut self.faults_applied, clock::now());
        match input {
            // These do not say which upstream they are from.
            Input::Horizon(_) | Input::Way(_) | Input::Offence { .. } | Input::LaterFork { .. } => {
                self.all().all(|upstream| self.reaches(upstream))
            }
            &Input::Message { from, .. } => !self.is_following || self.reaches(from),
            _ => true,
        }
    }

    pub fn narrow(&mut self, outputs: &mut [Output]) {
        for output in outputs {
            match output {
                Output::Linked(seat) => self.is_following = seat.is_none(),
                Output::Send { to, .. } if self.is_following => {
                    let is_meant = |it: &ValidatorId| match &*to {
                        Recipients::Everyone => true,
                        Recipients::One(one) => one == it,
                        Recipients::Some(some) => some.contains(it),
                    };
                    *to = Recipients::Some(
                        self.all().filter(is_meant).filter(|&it| self.reaches(it)).collect(),
                    );
                }
                _ => {}
            }
        }
    }
}
