//! The nonces of a start's questions (L12). An answer's nonce shows that it is no older than the start, and how long it took.

use rand::RngExt;
use tessel_protocol::Time;

use crate::context::Context;

/// Enough for 34 years.
const MS_BITS: u32 = 40;

/// A question's nonce is a random number, plus the milliseconds since that was drawn, plus its turn in the bits above those.
pub(super) struct Questions {
    first: u64,
    began: Time,
    latest_ms: u64,
    latest_turn: u32,
}

impl Questions {
    pub fn new(cx: &mut Context) -> Self {
        Self { first: cx.rng.random(), began: cx.now, latest_ms: 0, latest_turn: 0 }
    }

    /// A step of the clock is no time that has passed.
    pub fn on_clock_set(&mut self, by_ms: i64) {
        self.began = Time(self.began.0.saturating_add_signed(by_ms));
    }

    pub fn nonce_at(&mut self, now: Time, turn: u32) -> u64 {
        let asked_ms = now.since(self.began);
        (self.latest_ms, self.latest_turn) = (self.latest_ms.max(asked_ms), turn);
        self.first.wrapping_add(asked_ms).wrapping_add(u64::from(turn) << MS_BITS)
    }

    /// How many milliseconds ago the question with this nonce was put, and in which turn, if this start can have put it.
    pub fn recall(&self, nonce: u64, now: Time) -> Option<(u64, u32)> {
        let added = nonce.wrapping_sub(self.first);
        let (asked_ms, turn) = (added % (1 << MS_BITS), (added >> MS_BITS) as u32);
        (asked_ms <= self.latest_ms && turn <= self.latest_turn)
            .then(|| (now.since(self.began + asked_ms), turn))
    }
}
