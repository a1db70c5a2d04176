//! Which node has the session.
//!
//! It reads no clock, and counts a waiting node's pulses instead. A node sends the next only when the last is answered, so
//! a signer that was frozen does not wake to find the active node silent.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Pulse, Session};

pub const PULSE_GAP: Duration = Duration::from_millis(25);

/// After the signer's start, a waiting node gets the session after so many pulses. The node that peers send to has that long to ask first.
const COURTESY_PULSES: u32 = 16;
/// It takes the session once the active node has been silent for so many,
const SILENT_PULSES: u32 = 20;
/// or has been unheard or so many rounds behind for so many.
const AILING_PULSES: u32 = 4;
const BEHIND_ROUNDS: u32 = 4;
/// But peers take a while to move to a node, so a session is not judged that way at first. The links may be too slow for
/// that time, or the fault may be the peers'. So it doubles with each such change, until a node has been well.
const SETTLING_PULSES: u32 = 80;
const MOST_DOUBLINGS: u32 = 5;

/// The host's number for a connection.
pub type Caller = u64;

pub(super) struct Roster {
    active: Option<Active>,
    waiting: BTreeMap<Caller, Waiting>,
    last: u64,
    has_served: bool,
    doublings: u32,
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
    /// Those in a row at which that one was ailing.
    ailing: u32,
}

impl Roster {
    /// Sessions are numbered on from `run`, so that no node mistakes one for an earlier run's.
    pub fn new(run: u64) -> Self {
        Self { active: None, waiting: BTreeMap::new(), last: run / 2, has_served: false, doublings: 0 }
    }

    pub fn is_free(&self) -> bool {
        self.active.is_none()
    }

    pub fn standbys(&self) -> u16 {
        self.waiting.len().try_into().unwrap_or(u16::MAX)
    }

    /// The active node is to start again, since the record has changed under it.
    pub fn renew(&mut self) {
        if let Some(Active { caller, pulse, .. }) = self.active {
            self.give(caller, pulse);
        }
    }

    fn give(&mut self, caller: Caller, pulse: Pulse) {
        (self.last, self.has_served) = (self.last + 1, true);
        self.active = Session::new(self.last).map(|session| Active { caller, session, pulse });
        self.waiting.clear();
    }

    /// Notes a call, and returns the caller's session.
    pub fn hear(&mut self, caller: Caller) -> Option<Session> {
        let session = self.active.as_ref().filter(|it| it.caller == caller)?.session;
        self.waiting.values_mut().for_each(|it| it.unmatched = 0);
        Some(session)
    }

    pub fn on_pulse(&mut self, caller: Caller, pulse: Pulse) {
        if let Some(active) = self.active.as_mut().filter(|it| it.caller == caller) {
            active.pulse = pulse;
        } else if self.is_due(caller, pulse) {
            self.give(caller, pulse);
        }
    }

    fn is_due(&mut self, caller: Caller, pulse: Pulse) -> bool {
        let waiting = self.waiting.entry(caller).or_default();
        (waiting.pulses, waiting.unmatched) = (waiting.pulses.saturating_add(1), waiting.unmatched + 1);
        let Some(Active { pulse: active, .. }) = &self.active else {
            return self.has_served || pulse.was_active || waiting.unmatched >= COURTESY_PULSES;
        };
        let is_ailing = active.is_unheard || pulse.round.0.saturating_sub(active.round.0) >= BEHIND_ROUNDS;
        waiting.ailing = if is_ailing { waiting.ailing.saturating_add(1) } else { 0 };
        if waiting.pulses >= SETTLING_PULSES && !is_ailing {
            self.doublings = 0;
        }
        let is_judged =
            waiting.ailing >= AILING_PULSES && waiting.pulses >= SETTLING_PULSES << self.doublings;
        self.doublings = (self.doublings + u32::from(is_judged)).min(MOST_DOUBLINGS);
        is_judged || waiting.unmatched >= SILENT_PULSES
    }

    pub fn on_gone(&mut self, caller: Caller) {
        self.active.take_if(|it| it.caller == caller);
        self.waiting.remove(&caller);
    }
}
