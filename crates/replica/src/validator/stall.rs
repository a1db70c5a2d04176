//! Whether the chain has stalled, on the word of a quorum.
//!
//! A validator that hears of no new block may only be cut off, and its clock may run fast. Neither is a
//! reason to trust a record that may be old. A peer's status gives its time and its highest certificates,
//! so it shows a stall if by that time a whole slot had passed since the highest that anyone has shown.

use std::collections::BTreeMap;

use tessel_protocol::{Interval, Slot, Time, ValidatorId};

use crate::context::Context;
use crate::interface::Recipients;
use crate::message::{Message, Request};

/// Those who have not shown the stall are asked again after this long.
const REPEAT_INTERVAL: Interval = Interval::from_millis(1_000);

#[derive(Default)]
pub struct Stall {
    /// The time that each peer gave last.
    times: BTreeMap<ValidatorId, Time>,
    /// A status shows a stall if it gives this time or a later one.
    shows_from: Time,
    asked_at: Option<Time>,
    next_question: Option<Time>,
}

impl Stall {
    /// Takes the time of a status whose certificates have been taken in. It counts for no later than
    /// this validator's own, or one reading of a fast clock would show every stall to come.
    pub fn hear(&mut self, cx: &Context, from: ValidatorId, time: Time) {
        self.times.insert(from, time.min(cx.now));
    }

    /// Whether a quorum, this validator among it, has shown a stall, as of the last [`Self::review`].
    pub fn is_shown(&self, cx: &Context) -> bool {
        self.times.values().filter(|&&time| time >= self.shows_from).count() + 1 >= cx.chain.quorum()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_question
    }

    /// Says whether the chain has stalled after `justified`. If it may have, asks those who have not said so.
    pub fn review(&mut self, cx: &mut Context, me: ValidatorId, start: Slot, justified: Slot) -> bool {
        // Founders cannot wait for a slot to be missed, and can have signed nothing before slot 0 is over.
        self.shows_from =
            if start.max(justified) == Slot(0) { Time(0) } else { cx.chain.start_of(justified + 2) };
        let pause = cx.chain.duration_of(REPEAT_INTERVAL);
        let rested = self.asked_at.filter(|&at| at <= cx.now).map_or(Time(0), |at| at + pause);
        self.next_question = (!self.is_shown(cx)).then_some(rested.max(self.shows_from));
        if self.next_question.is_some_and(|due| due <= cx.now) {
            let has_shown = |peer| self.times.get(&peer).is_some_and(|&time| time >= self.shows_from);
            let silent = cx.chain.validators().filter(|&peer| peer != me && !has_shown(peer)).collect();
            cx.send(Recipients::Some(silent), Message::Ask(Request::Status { nonce: 0, asked: cx.now }));
            (self.asked_at, self.next_question) = (Some(cx.now), Some(cx.now + pause));
        }
        self.next_question.is_none()
    }
}
