//! The nonces of a start's questions (L12). An answer's nonce shows that it is no older than the start, and how long it took.

use rand::RngExt;
use tessel_protocol::Time;

use crate::context::Context;

/// A question's nonce is a random number, plus the milliseconds since that was drawn.
pub(super) struct Questions {
    first: u64,
    began: Time,
    latest_ms: u64,
}

impl Questions {
    pub fn new(cx: &mut Context) -> Self {
        Self { first: cx.rng.random(), began: cx.now, latest_ms: 0 }
    }

    /// A step of the clock is no time that has passed.
    pub fn on_clock_set(&mut self, by_ms: i64) {
        self.began = Time(self.began.0.saturating_add_signed(by_ms));
    }

    pub fn nonce_at(&mut self, now: Time) -> u64 {
        let asked_ms = now.since(self.began);
        self.latest_ms = self.latest_ms.max(asked_ms);
        self.first.wrapping_add(asked_ms)
    }

    /// How long ago the question with this nonce was put, if this start can have put it.
    pub fn age_ms(&self, nonce: u64, now: Time) -> Option<u64> {
        let asked_ms = nonce.wrapping_sub(self.first);
        (asked_ms <= self.latest_ms).then(|| now.since(self.began + asked_ms))
    }
}
