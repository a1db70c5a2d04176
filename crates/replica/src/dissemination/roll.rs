//! The roll call: before its turn a leader pings everyone (L14), and so learns who is up and who is near.
//!
//! Nobody can answer sooner than the ping reaches it, unless it guesses the time
//! of the call, and whoever wins a place and then relays nothing costs what any silent relay does.

use tessel_protocol::{Chain, Time, ValidatorId};

use crate::context::Context;

/// The answers count for this long, which is more than a call comes before its turn with four beats in a slot.
const FRESH_SLOTS: u32 = 4;

pub(super) struct Roll {
    /// What an answer repeats. It is a time of the rules' timers, which do not go back with the clock.
    token: Time,
    called: Time,
    /// In the order of their answers.
    present: Vec<ValidatorId>,
    /// For each validator that has answered, how long that took.
    round_trips_ms: Vec<Option<u64>>,
}

impl Roll {
    pub fn new(cx: &Context, token: Time) -> Self {
        Self {
            token,
            called: cx.now,
            present: Vec::new(),
            round_trips_ms: vec![None; cx.chain.members().width()],
        }
    }

    pub fn on_pong(&mut self, cx: &Context, from: ValidatorId, sent: Time) {
        if let Some(round_trip @ None) = self.round_trips_ms.get_mut(from.index())
            && sent == self.token
        {
            *round_trip = Some(cx.now.since(self.called));
            self.present.push(from);
        }
    }

    pub fn is_fresh(&self, chain: &Chain, now: Time) -> bool {
        now.distance_to(self.called) < FRESH_SLOTS * chain.slot_duration()
    }

    pub fn present(&self) -> &[ValidatorId] {
        &self.present
    }

    /// Every peer, and last those who have not answered.
    pub fn farthest_first(&self, cx: &Context) -> Vec<ValidatorId> {
        let silent = cx.peers.all().filter(|peer| self.round_trips_ms[peer.index()].is_none());
        self.present.iter().rev().copied().chain(silent).collect()
    }

    pub fn round_trip_ms(&self, peer: ValidatorId) -> u64 {
        self.round_trips_ms[peer.index()].unwrap_or(0)
    }
}
