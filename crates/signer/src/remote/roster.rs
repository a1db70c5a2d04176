//! Which node has the session.
//!
//! It reads no clock, and counts a waiting node's pulses instead. A node sends the next only when the last is answered, so
//! a signer that was frozen does not wake to find the active node silent.

use std::collections::BTreeMap;

use tessel_protocol::Round;

use super::{Pulse, Session};

/// A waiting node gets a free session after so many pulses. The node that peers send to has that long to ask first.
const COURTESY_PULSES: u32 = 4;
/// It takes the session once the active node has been silent for so many,
const SILENT_PULSES: u32 = 10;
/// or once it has seen so many rounds begin while that one was behind or unheard.
const AILING_ROUNDS: u32 = 8;
const BEHIND_ROUNDS: u32 = 4;
/// But peers take a while to move to a node, so a session is not judged that way at first.
const SETTLING_PULSES: u32 = 200;

/// The host's number for a connection.
pub type Caller = u64;

pub(super) struct Roster {
    active: Option<Active>,
    waiting: BTreeMap<Caller, Waiting>,
    last: u64,
}

struct Active {
    caller: Caller,
    session: Session,
    pulse: Pulse,
}

#[derive(Default)]
struct Waiting {
    pulses: u32,
    /// Its pulses since the active node's last call.
    unmatched: u32,
    ailing_rounds: u32,
    round: Round,
}

impl Roster {
    /// Sessions are numbered on from `run`, so that no node mistakes one for an earlier run's.
    pub fn new(run: u64) -> Self {
        Self { active: None, waiting: BTreeMap::new(), last: run / 2 }
    }

    /// Notes a call, and returns the caller's session.
    pub fn hear(&mut self, caller: Caller) -> Option<Session> {
        let session = self.active.as_ref().filter(|it| it.caller == caller)?.session;
        self.waiting.values_mut().for_each(|it| it.unmatched = 0);
        Some(session)
    }

    pub fn on_pulse(&mut self, caller: Caller, pulse: Pulse) -> Option<Session> {
        if let Some(active) = self.active.as_mut().filter(|it| it.caller == caller) {
            active.pulse = pulse;
        } else if self.is_due(caller, pulse) {
            self.last += 1;
            self.active = Session::new(self.last).map(|session| Active { caller, session, pulse });
            self.waiting.clear();
        }
        self.hear(caller)
    }

    fn is_due(&mut self, caller: Caller, pulse: Pulse) -> bool {
        let waiting = self.waiting.entry(caller).or_default();
        (waiting.pulses, waiting.unmatched) = (waiting.pulses.saturating_add(1), waiting.unmatched + 1);
        let has_risen = std::mem::replace(&mut waiting.round, pulse.round) < pulse.round;
        let Some(Active { pulse: active, .. }) = &self.active else {
            return pulse.was_active || waiting.unmatched >= COURTESY_PULSES;
        };
        let is_ailing = active.is_unheard || pulse.round.0.saturating_sub(active.round.0) >= BEHIND_ROUNDS;
        waiting.ailing_rounds = if is_ailing { waiting.ailing_rounds + u32::from(has_risen) } else { 0 };
        waiting.unmatched >= SILENT_PULSES
            || (waiting.ailing_rounds >= AILING_ROUNDS && waiting.pulses >= SETTLING_PULSES)
    }

    pub fn on_gone(&mut self, caller: Caller) {
        self.active.take_if(|it| it.caller == caller);
        self.waiting.remove(&caller);
    }
}
