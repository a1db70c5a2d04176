//! What a node tells its signer of itself, and what it takes from the signer that another node of the seat has found.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_protocol::{Certificate, Offence, Verified};
use tessel_replica::{Status, Wait};
use tessel_signer::remote::{Briefing, Fork, Pulse, Report};

use crate::handle::Handle;

/// No vote is cast while a write or a step of the core is under way. The core publishes a status four times a second.
const STUCK_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Reporter {
    node: Handle,
    /// The last, and when it was first seen.
    status: (Arc<Status>, Instant),
    /// The last that the core was given.
    closing: Option<Certificate>,
    /// The last that was verified, with the outcome.
    fork: Option<(Fork, Option<Verified<Offence>>)>,
    is_about_to_halt: bool,
}

impl Reporter {
    pub fn new(node: Handle) -> Self {
        Self {
            status: (node.status(), Instant::now()),
            node,
            closing: None,
            fork: None,
            is_about_to_halt: false,
        }
    }

    pub fn report(&mut self, is_unheard: bool, was_active: bool) -> Report {
        let (status, is_halted) = (self.node.status(), self.node.is_halted());
        if !Arc::ptr_eq(&status, &self.status.0) {
            self.status = (Arc::clone(&status), Instant::now());
        }
        let is_stuck = self.node.writing_for().max(self.status.1.elapsed()) >= STUCK_AFTER;
        let fork = self.node.evidence().filter(|_| is_halted).and_then(|evidence| {
            let (offence, epoch) = evidence.fork_to_show(&self.node.furthest())?;
            Some(Fork { epoch: epoch.number, offence })
        });
        Report {
            pulse: Pulse { epoch: status.chain.epoch().number, round: status.round, is_unheard, was_active },
            kept: status.kept,
            // A halt counts only with its proof, or a standby would take over without having seen that.
            is_unable: is_stuck || fork.is_some(),
            fork,
        }
    }

    /// A signer of release 0.4.0 gives another node a turn only if this one is unheard. It cannot pass a fork on.
    pub fn shorten(&self, report: &Report) -> Pulse {
        let is_lacking = matches!(self.status.0.wait, Some(Wait::StoreBehind | Wait::BlockLost));
        let gives_way = (report.is_unable || is_lacking) && report.fork.is_none();
        Pulse { is_unheard: report.pulse.is_unheard || gives_way, ..report.pulse }
    }

    /// Whether the core has yet to read a fork that it will halt on. It must not begin to sign meanwhile.
    pub fn is_about_to_halt(&self) -> bool {
        self.is_about_to_halt
    }

    pub fn on_briefing(&mut self, Briefing { closing, fork, .. }: &Briefing) {
        if let Some(closing) = closing.as_ref().filter(|&it| Some(it) != self.closing.as_ref()) {
            let chain = self.node.chain();
            let is_done = closing
                .clone()
                .verify(&chain)
                .map_or(true, |it| self.node.show_closing(chain.epoch().number, it));
            self.closing = is_done.then(|| closing.clone());
        }
        let fork = fork.as_ref().filter(|_| !self.node.is_halted());
        let proven = fork.and_then(|it| Some((it.epoch, self.prove(it)?)));
        self.is_about_to_halt = proven.is_some();
        // Until it has halted, since the core may have no room.
        if let Some((epoch, offence)) = proven.filter(|_| !self.node.expects_handovers()) {
            self.node.accuse(epoch, offence);
        }
    }

    /// A fork of a later epoch waits until this node is there. It may be spent by then.
    fn prove(&mut self, fork: &Fork) -> Option<Verified<Offence>> {
        let own = self.node.chain().in_epoch(fork.epoch)?;
        self.fork.take_if(|(last, _)| last != fork);
        let (_, verified) =
            self.fork.get_or_insert_with(|| (fork.clone(), fork.offence.clone().verify(&own).ok()));
        verified.clone().filter(|it| it.halts(fork.epoch, &self.node.furthest()))
    }
}
