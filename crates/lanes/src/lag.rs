//! P8: how much this validator holds up what passes through it, and whether that is much more than others do.
//!
//! Three things count: its pauses, batches that wait for its checks, and final blocks that wait for its disk. None is a wait
//! for a peer, so neither a slow chain nor a withheld body makes it seem slow.

use tessel_protocol::Time;

use crate::context::Context;
use crate::survey::Fading;

/// The lag is a mean over about this long.
const MEAN_MS: f32 = 8_000.0;
/// A sound disk may take so long to sync a block.
const PROMPT_REPORT_MS: u64 = 50;
/// A block counts as no later than the first, and neither it nor a pause for longer than the second. So one hitch is soon forgotten.
const MOST_LATE_MS: u64 = 200;
const MOST_GAP_MS: u64 = 1_000;
/// It is slow from this lag on, if that is also so many times the usual one. It stays so until its lag has halved.
const SLOW_MS: f32 = 10.0;
const SLOW_FACTOR: f32 = 3.0;
/// What a slow validator owns to at least, so that parcels rather cross an ocean.
const LEAST_SLOW_MS: u16 = 60;

#[derive(Default)]
pub(crate) struct Lag {
    ms: Fading<{ (MEAN_MS * std::f32::consts::LN_2) as u32 }>,
    last_final: Option<Time>,
    is_slow: bool,
}

impl Lag {
    /// A timer has come so late. Whatever arrived meanwhile waited for half of that.
    pub fn on_pause(&mut self, ms: u64, now: Time) {
        self.ms.add((ms.min(MOST_GAP_MS) as f32).powi(2) / 2.0 / MEAN_MS, now);
    }

    /// The final height has risen, while the oldest batch that awaits its check was so much overdue.
    pub fn on_final(&mut self, cx: &Context, overdue_ms: u64) {
        let late_ms = cx.view.late_ms.saturating_sub(PROMPT_REPORT_MS).max(overdue_ms).min(MOST_LATE_MS);
        let gap_ms = self.last_final.replace(cx.now).map_or(0, |last| cx.now.since(last).min(MOST_GAP_MS));
        self.ms.add((late_ms * gap_ms) as f32 / MEAN_MS, cx.now);
    }

    /// `usual_ms` is the median of what the other packers say. If all are slow, nobody can take its duties.
    pub fn compare(&mut self, usual_ms: Option<u16>, now: Time) {
        let part = if self.is_slow { 2.0 } else { 1.0 };
        self.is_slow = usual_ms
            .is_some_and(|usual| self.ms.get(now) >= SLOW_MS.max(SLOW_FACTOR * f32::from(usual)) / part);
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn ms(&self, now: Time) -> u16 {
        self.ms.get(now) as u16
    }

    /// What it tells others.
    pub fn told_ms(&self, cx: &Context) -> u16 {
        match (cx.view.is_behind, self.is_slow) {
            (true, _) => u16::MAX,
            (false, true) => self.ms(cx.now).max(LEAST_SLOW_MS),
            (false, false) => self.ms(cx.now),
        }
    }
}
