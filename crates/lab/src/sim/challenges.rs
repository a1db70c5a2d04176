//! Validators that draw challenges, at the pace of a real node, if the scenario has `challenges`.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use rand::RngExt;
use tessel_node::challenges::{Challenges, Moment};
use tessel_protocol::{Hash, ValidatorId};
use tessel_replica::Trail;

use super::{Happening, Place, Simulation};

/// A process's draws.
pub struct Draws {
    challenges: Challenges,
    /// What its timer showed at the start of the agenda. Only differences count.
    zero: Instant,
    /// When it drew the latest challenge that is met.
    current_at: Option<Moment>,
    /// The quarters of a slot since it started.
    quarters: u32,
}

impl Default for Draws {
    fn default() -> Self {
        Self { challenges: Challenges::default(), zero: Instant::now(), current_at: None, quarters: 0 }
    }
}

impl Simulation<'_> {
    /// Draws if that is due, and looks again in a quarter of a slot. A real node reads its operator's approval as often.
    pub(super) fn draw_challenge(&mut self, at: Place) {
        self.approve(at);
        self.show_horizon(at);
        let (clock, passed) = (self.now(), Duration::from_millis(self.agenda.now()));
        let (slot, own) = (self.chain.slot_duration(), Hash(self.rng.random()));
        let Some(node) = self.node(at) else { return };
        let (Some(process), life) = (&mut node.process, node.life) else { return };
        let Draws { challenges, zero, current_at, quarters } = &mut process.draws;
        let is_slot_over = *quarters > 0 && quarters.is_multiple_of(4);
        *quarters += 1;
        *current_at = process.machine.status().met.and_then(|met| challenges.drawn_at(met)).or(*current_at);
        let now = Moment { timer: *zero + passed, clock };
        if process.backlog.is_none() && challenges.is_due(now.timer, current_at.map(|at| at.timer), slot) {
            let input = challenges.draw(own, now);
            self.deliver(at, input);
        }
        if is_slot_over {
            self.look_out(at);
        }
        self.schedule(clock + slot / 4, Happening::Draw { at, life });
    }

    /// Answers a follower's challenges, as the API does.
    pub(super) fn take_challenges(&mut self, at: Place, from: Place, challenges: &[Hash]) -> Option<Trail> {
        let (process, &newest) = (self.node(at)?.process.as_mut()?, challenges.first()?);
        let trail = process.machine.status().trails.first_of(challenges);
        if trail.as_ref().is_none_or(|trail| trail.challenge != newest) {
            process.draws.challenges.take(Ipv4Addr::from(from).into(), newest);
        }
        trail
    }

    /// How long ago a running validator drew the latest challenge that is met, as of its last look.
    pub fn since_current_ms(&self, validator: ValidatorId) -> Option<u64> {
        let process = self.nodes[validator.index()].as_ref()?.process.as_ref()?;
        process.draws.current_at.map(|at| self.now().since(at.clock))
    }
}
