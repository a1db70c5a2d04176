//! Noticing that this node's clock has been set.

use tessel_protocol::{Chain, Time};

/// A clock that moves further than this between two inputs has jumped. The floor, which only the short
/// slots of tests reach, keeps a busy machine from seeming wrong.
pub fn clock_tolerance_ms(chain: &Chain) -> u64 {
    chain.scaled(3_000).max(1_000)
}

/// Longer than the timer that opens a beat (L4).
const SETTLING_BEATS: u32 = 2;

pub struct Jumps {
    /// The latest time that the clock has shown since it last jumped.
    latest: Time,
    /// When it was last set ahead, by however little, or the earliest time that it has shown since.
    set_ahead_at: Option<Time>,
}

impl Jumps {
    pub fn new(now: Time) -> Self {
        Self { latest: now, set_ahead_at: None }
    }

    /// Says whether the rules' timers may have run out early, since they take a step ahead for time that has passed.
    pub fn is_unsettled(&mut self, chain: &Chain, now: Time, is_set_ahead: bool) -> bool {
        let at = if is_set_ahead { Some(now) } else { self.set_ahead_at.map(|at| at.min(now)) };
        self.set_ahead_at = at.filter(|&at| now < at + SETTLING_BEATS * chain.long_beat_duration());
        self.set_ahead_at.is_some()
    }

    /// Says whether the clock has jumped. Small steps back add up, so a deadline is never put off by
    /// more than the tolerance unnoticed. Small steps ahead look like the passing of time.
    pub fn observe(&mut self, chain: &Chain, now: Time) -> bool {
        let has_jumped = now.0.abs_diff(self.latest.0) > clock_tolerance_ms(chain);
        self.latest = if has_jumped { now } else { self.latest.max(now) };
        has_jumped
    }
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture::credulous_chain;

    use super::*;

    #[test]
    fn steps_back_add_up_to_a_jump_and_steps_ahead_do_not() {
        let (chain, mut jumps) = (credulous_chain(4), Jumps::new(Time(10_000)));
        let seen =
            [12, 14, 16, 14, 12, 10, 8, 12].map(|seconds| jumps.observe(&chain, Time(seconds * 1_000)));
        assert_eq!(seen, [false, false, false, false, true, false, true, true]);
    }
}
