//! The roll call: shortly before its turn a leader pings everyone, to learn who is up and who is near.
//!
//! It needs only the order of the answers. Nobody can answer sooner than the ping reaches it, unless it guesses the time
//! of the call, and whoever wins a place and then relays nothing costs what any silent relay does.

use tessel_consensus::Signal;
use tessel_network::shards::least_relays;
use tessel_protocol::{Chain, Time, ValidatorId};

use crate::context::Context;
use crate::message::{Message, Recipients};

/// A validator calls at most once in a slot, since peers answer only so many pings. The answers count for this many.
const FRESH_SLOTS: u32 = 2;

pub(super) struct Roll {
    called: Time,
    /// In the order of their answers.
    present: Vec<ValidatorId>,
    has_answered: Vec<bool>,
    /// How long it took until a quorum had answered.
    quorum_ms: u64,
}

impl Roll {
    pub fn call(cx: &mut Context) -> Self {
        let ping = Message::Signal { signal: Signal::Ping(cx.now), best: None };
        cx.send(Recipients::Some(cx.peers.all().collect()), ping);
        let has_answered = vec![false; cx.chain.members().width()];
        Self { called: cx.now, present: Vec::new(), has_answered, quorum_ms: 0 }
    }

    pub fn on_pong(&mut self, cx: &Context, from: ValidatorId, sent: Time) {
        if let Some(has_answered @ false) = self.has_answered.get_mut(from.index())
            && sent == self.called
        {
            *has_answered = true;
            self.present.push(from);
            if self.present.len() == least_relays(&cx.chain) {
                self.quorum_ms = cx.now.since(sent);
            }
        }
    }

    pub fn may_be_renewed(&self, cx: &Context) -> bool {
        cx.now.distance_to(self.called) >= cx.chain.slot_duration()
    }

    pub fn is_fresh(&self, chain: &Chain, now: Time) -> bool {
        now.distance_to(self.called) < FRESH_SLOTS * chain.slot_duration()
    }

    pub fn present(&self) -> &[ValidatorId] {
        &self.present
    }

    pub fn quorum_ms(&self) -> u64 {
        self.quorum_ms
    }
}
