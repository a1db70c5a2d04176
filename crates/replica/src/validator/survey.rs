//! Asking a quorum where the chain is, and what time it is.
//!
//! The time is a peer's answer to a fresh nonce, as it was given: the lowest that the faulty are too
//! few to have given alone. That holds among any of the answers. So this node's own clock, which chooses
//! the answers that count, can delay the end of a survey and cannot make the start slot too early.
//!
//! Nor can either make it much too late, which would silence this node until then. Some honest
//! answer is among those that count, and all of those are within seven tolerances of each other.

use std::collections::BTreeMap;

use rand::RngExt;
use tessel_consensus::timetable::HOP;
use tessel_protocol::{Slot, Time, ValidatorId};

use crate::clock::clock_tolerance_ms;
use crate::context::Context;
use crate::message::PeerStatus;

/// Those who have not answered are asked again after this long, and then less often.
const REPEAT_MS: u64 = 500;
const SLOWEST_REPEAT_MS: u64 = 2_000;
/// An answer counts until it is this many tolerances old, which is two of the longest hops (L9).
const ANSWER_LIFE_TOLERANCES: u64 = 6;

/// Whether a peer's clock, read between the question and now, is far from this node's.
pub fn disagrees(cx: &Context, status: &PeerStatus) -> bool {
    let tolerance_ms = clock_tolerance_ms(&cx.chain);
    !(status.asked - tolerance_ms..=cx.now + tolerance_ms).contains(&status.clock)
}

pub struct Survey {
    me: ValidatorId,
    nonce: u64,
    began: Time,
    /// Who has answered, and the time that it gave if that agreed with this node's. The rest are asked again.
    answers: BTreeMap<ValidatorId, Option<Time>>,
    next: Time,
    pause_ms: u64,
}

/// What a quorum said.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Findings {
    /// No majority of all validators agrees with this node's clock yet. A majority of the quorum
    /// would not do: then two halves with different clocks could each think that theirs is right.
    ClockOff,
    /// When the survey began, no slot after the next can have had a certificate.
    StartSlot(Slot),
}

impl Survey {
    pub fn new(cx: &mut Context, me: ValidatorId) -> Self {
        let (nonce, answers) = (cx.rng.random(), BTreeMap::new());
        Self { me, nonce, began: cx.now, answers, next: cx.now, pause_ms: REPEAT_MS }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn deadline(&self) -> Time {
        self.next
    }

    /// Whom to ask now, if it is time.
    pub fn due(&mut self, cx: &Context) -> Option<Vec<ValidatorId>> {
        (cx.now >= self.next).then(|| {
            self.next = cx.now + cx.chain.scaled(self.pause_ms);
            self.pause_ms = SLOWEST_REPEAT_MS.min(2 * self.pause_ms);
            self.forget_stale(cx);
            let agrees = |peer| self.answers.get(&peer).is_some_and(Option::is_some);
            cx.chain.validators().filter(|&peer| peer != self.me && !agrees(peer)).collect()
        })
    }

    pub fn hear(&mut self, cx: &Context, from: ValidatorId, status: &PeerStatus) {
        if status.nonce == self.nonce && from != self.me {
            // So no honest answer that counts is far below `began`, which the start slot may come from.
            let is_early = status.clock < self.began - clock_tolerance_ms(&cx.chain);
            let agreed = (!is_early && !disagrees(cx, status)).then_some(status.clock);
            let answer = self.answers.entry(from).or_default();
            *answer = answer.or(agreed);
        }
    }

    /// `None` until a quorum has answered. This node is one of it, and agrees with itself.
    pub fn findings(&mut self, cx: &Context) -> Option<Findings> {
        let has_quorum = |survey: &Self| survey.answers.len() + 1 >= cx.chain.quorum();
        if has_quorum(self) {
            self.forget_stale(cx);
        }
        has_quorum(self).then(|| {
            let mut times: Vec<Time> = self.answers.values().flatten().copied().collect();
            if 2 * (times.len() + 1) <= cx.chain.size() {
                return Findings::ClockOff;
            }
            times.sort_unstable();
            // A majority holds more peers than this, unless the chain has only one validator.
            let most_faulty = (cx.chain.size() - 1) / 3;
            Findings::StartSlot(times.get(most_faulty).map_or(Slot(0), |&time| self.start_slot(cx, time)))
        })
    }

    /// Voting for the slot after the next opens 3.5 s after this one ends (L3), so that much of the peer's time
    /// can be spared. A hop of that is taken off, since the question took time to arrive, and each slot too
    /// many is one of silence. The rest allows for a peer whose clock is a little slow.
    fn start_slot(&self, cx: &Context, peers_time: Time) -> Slot {
        cx.chain.slot_at((peers_time - cx.chain.scaled(HOP.as_millis())).max(self.began))
    }

    /// An agreement says nothing of a clock that has since moved far from it, either way.
    fn forget_stale(&mut self, cx: &Context) {
        let tolerance_ms = clock_tolerance_ms(&cx.chain);
        let fresh = cx.now - ANSWER_LIFE_TOLERANCES * tolerance_ms..=cx.now + tolerance_ms;
        self.answers.retain(|_, time| time.is_none_or(|time| fresh.contains(&time)));
    }
}
