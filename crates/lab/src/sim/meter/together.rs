//! What all colluders together may cost an honest node. Each can keep within its own bounds, while a third
//! of them take the core thread or the inbox from everybody else.

use std::time::Duration;

use tessel_protocol::Chain;
use tessel_replica::inbox::Lane;

use super::bounds::Bound;

/// A peer whose signature fails is ignored for this long.
const DISTRUST_SLOTS: u64 = 256;
/// The work on colluders' messages that may begin while an honest peer's shard or parcel waits, or anything else of its.
const AHEAD_OF_A_SHARD: Duration = Duration::from_millis(500);
const AHEAD_OF_THE_REST: Duration = Duration::from_secs(4);
/// Each peer has room for 50 kB, which is this many of the longest messages.
const ROOM_MESSAGES: u32 = 8;

/// Each excess is reported once.
#[derive(Default)]
pub struct Together {
    /// All the time that colluders' messages have taken.
    pub spent: Duration,
    failed_checks: u64,
    is_reported: [bool; 3],
}

impl Together {
    /// An honest peer's message is taken from the inbox. `spent_before` is [`Self::spent`] as it was when that came.
    pub fn on_served(&mut self, lane: Lane, spent_before: Duration, slowdown: u16) -> Option<String> {
        let most = match lane {
            Lane::Light => AHEAD_OF_A_SHARD,
            Lane::Signed | Lane::History => AHEAD_OF_THE_REST,
        };
        let (ahead, most) = (self.spent - spent_before, most * slowdown.into());
        self.report(0, ahead > most, || {
            format!("colluders took {ahead:.2?} of its core ahead of a message in the lane {lane:?}, over {most:?}")
        })
    }

    /// An honest peer's message finds no room, while so many others of that peer's wait.
    pub fn on_refused(&mut self, waiting: u32) -> Option<String> {
        self.report(1, waiting < ROOM_MESSAGES, || {
            format!("its inbox had no room for an honest peer, of whose messages only {waiting} waited")
        })
    }

    /// Only a colluder's signature fails, whoever's message it is checked on. In the time that it is then ignored,
    /// all together can cause one search of a bad sum, and one forgery each.
    pub fn on_failed(&mut self, chain: &Chain, checks: u64, now_ms: u64) -> Option<String> {
        let most = 3 * chain.size() as u64;
        let bound = Bound { per_slot: most, at_once: most * DISTRUST_SLOTS };
        let level = bound.pour(&mut self.failed_checks, checks * DISTRUST_SLOTS, now_ms, chain.slot_ms());
        self.report(2, level > bound.at_once, || {
            format!("colluders made over {most} signature checks fail on its core thread, beyond as many in {DISTRUST_SLOTS} slots")
        })
    }

    fn report(&mut self, kind: usize, is_over: bool, words: impl FnOnce() -> String) -> Option<String> {
        (is_over && !std::mem::replace(&mut self.is_reported[kind], true)).then(words)
    }
}
