//! The time that a validator goes by, when its clock has been set.
//!
//! Each block needs a later beat than its parent. So if a quorum believes clocks that are a day ahead, for one block, every
//! transfer expires, and the chain is ahead of the clocks and slow for days (L4). A validator therefore reckons the time from
//! what its clock showed before it was set, and goes by the earlier of the two. It believes a clock that is ahead of that once:
//!
//! - the lead has lasted three slots and a sixtieth of its size, or its whole size if that is less; or
//! - a final block bears out over half of the lead. That the reckoning is a little behind says nothing for a day's jump; or
//! - more peers than can be lying go by such a time too. That is for a stall, which has no new final blocks.
//!
//! If so many peers bear out only a part of the lead, it believes that part. So reckonings that were behind by different
//! amounts come together. Otherwise only the slowest could lead, since nobody votes for a block from its future.
//!
//! The passing of time is never doubted, so a stall or a pause of any length costs nothing here. Nor is the time at the start,
//! so a host that knows what the process before it went by starts with that, and then tells of the clock as newly set.
//!
//! Invariant: the time given is never later than the clock's.

use std::collections::BTreeMap;

use tessel_protocol::{Chain, Time, ValidatorId};

use crate::chain::Blocks;
use crate::clock::clock_tolerance_ms;
use crate::context::Context;
use crate::interface::DistrustedClock;
use crate::message::{Message, Recipients, Request};

/// A clock that was set back may return at once for this long. After that, the time it left is taken for the error.
const RETURN_MS: u64 = 3_600_000;
/// Clocks that were put right look just like clocks that have gone wrong. Doubt keeps the chain in the past while it lasts,
/// and wrong belief does harm by the size of the jump. So a glitch is outlasted, and a larger jump is doubted for longer.
const GLITCH_SLOTS: u64 = 3;
const LEAD_PER_DOUBT: u64 = 60;

#[derive(Default)]
pub struct Reckoning {
    /// How far the clock is ahead of the reckoning, or behind it. Every time below is by the reckoning.
    lead_ms: i64,
    /// When the clock got ahead, or was last set back.
    since: Time,
    /// How far each peer's answer was ahead, and how far more of them were than can be lying.
    answers: BTreeMap<ValidatorId, u64>,
    borne_out_ms: u64,
    /// When to ask those who have not answered, and when to ask everyone anew.
    ask_at: Time,
    ask_all_at: Time,
}

impl Reckoning {
    /// The clock has been set by `by_ms`, and now shows `clock`.
    pub fn on_set(&mut self, clock: Time, by_ms: i64) {
        let lead_ms = self.lead_ms.saturating_add(by_ms);
        if self.lead_ms <= 0 || lead_ms <= 0 {
            *self = Self { since: reckon(clock, lead_ms), ..Self::default() };
        }
        self.lead_ms = lead_ms;
    }

    /// The time to go by when the clock shows `clock`. `final_time` is that of the last final block's beat.
    pub fn read(&mut self, chain: &Chain, clock: Time, final_time: Option<Time>) -> Time {
        let (reckoned, tolerance_ms) = (reckon(clock, self.lead_ms), clock_tolerance_ms(chain));
        let has_lasted = reckoned.since(self.since) >= self.doubt_ms(chain);
        let is_refuted = final_time > Some(reckoned + tolerance_ms.max(self.held_ms() / 2));
        // The tolerance allows for an answer's way here.
        let is_borne_out =
            self.borne_out_ms > 0 && self.borne_out_ms.saturating_add(tolerance_ms) >= self.held_ms();
        if self.lead_ms != 0 && (has_lasted || (self.lead_ms > 0 && is_refuted) || is_borne_out) {
            *self = Self::default();
        } else if self.borne_out_ms > tolerance_ms {
            self.join_peers();
        }
        clock - self.held_ms()
    }

    /// For how long the reckoning is kept, unless something speaks for the clock.
    fn doubt_ms(&self, chain: &Chain) -> u64 {
        let doubt = |lead_ms: u64| lead_ms.min(GLITCH_SLOTS * chain.slot_ms() + lead_ms / LEAD_PER_DOUBT);
        self.lead_ms.try_into().map_or(RETURN_MS, doubt)
    }

    /// Believes the part of the lead that is borne out, which must be less than all of it.
    fn join_peers(&mut self) {
        let by_ms = std::mem::take(&mut self.borne_out_ms);
        self.lead_ms -= by_ms as i64;
        self.since = self.since + by_ms;
        self.answers.values_mut().for_each(|ms| *ms = ms.saturating_sub(by_ms));
    }

    /// By how much the time given is earlier than the clock's.
    pub fn held_ms(&self) -> u64 {
        self.lead_ms.try_into().unwrap_or(0)
    }

    /// A lead within the tolerance is over too soon to speak of.
    pub fn distrust(&self, chain: &Chain) -> Option<DistrustedClock> {
        let ahead_ms = self.held_ms();
        (ahead_ms > clock_tolerance_ms(chain)).then_some(DistrustedClock { ahead_ms })
    }

    /// The numbers of those who have answered may stand for others now, or for nobody.
    pub fn on_other_peers(&mut self) {
        self.answers.clear();
    }

    /// A peer says what time it goes by.
    pub fn on_answer(&mut self, chain: &Chain, now: Time, from: ValidatorId, time: Time) {
        if self.distrust(chain).is_some() {
            self.answers.insert(from, time.since(now));
            let most_liars = chain.size() - chain.quorum();
            if self.answers.len() > most_liars {
                let mut leads_ms: Vec<_> = self.answers.values().copied().collect();
                self.borne_out_ms = *leads_ms.select_nth_unstable_by(most_liars, |a, b| b.cmp(a)).1;
            }
        }
    }

    /// Asks peers for the time, unless blocks of its own time are becoming final. Those who have answered are asked again
    /// whenever the wait has doubled, since all 1,200 may be asking.
    pub fn ask(&mut self, cx: &mut Context, blocks: &Blocks) {
        let slot_ms = cx.chain.slot_ms();
        let is_in_step = cx.now.0.abs_diff(blocks.anchor().date(&cx.chain).time.0) <= slot_ms;
        if self.distrust(&cx.chain).is_none() || is_in_step || cx.now < self.ask_at {
            return;
        }
        self.ask_at = cx.now + slot_ms;
        let asks_all = cx.now >= self.ask_all_at;
        if asks_all {
            self.ask_all_at = cx.now + cx.now.since(self.since);
        }
        let mut asked = cx.some_peers(cx.chain.size());
        asked.retain(|peer| asks_all || !self.answers.contains_key(peer));
        if !asked.is_empty() {
            cx.send(Recipients::Some(asked), Message::Ask(Request::Status { nonce: 0 }));
        }
    }
}

fn reckon(clock: Time, lead_ms: i64) -> Time {
    Time(clock.0.saturating_add_signed(lead_ms.saturating_neg()))
}

#[cfg(test)]
mod tests {
    use tessel_protocol::fixture::credulous_chain;

    use super::*;

    const START: Time = Time(1_000_000_000);
    const DAY_MS: i64 = 86_400_000;

    /// Each step is a true time in seconds, and the clock's error then. Returns the errors of the time given.
    fn errors<const N: usize>(steps: [(u64, i64); N]) -> [i64; N] {
        let (chain, mut reckoning, mut before) = (credulous_chain(4), Reckoning::default(), 0);
        steps.map(|(seconds, error_ms)| {
            let truth = START + 1_000 * seconds;
            let clock = reckon(truth, -error_ms);
            if error_ms != before {
                reckoning.on_set(clock, error_ms - std::mem::replace(&mut before, error_ms));
            }
            reckoning.read(&chain, clock, None).0 as i64 - truth.0 as i64
        })
    }

    #[test]
    fn a_lead_is_believed_once_it_has_lasted_as_long_as_it_is() {
        assert_eq!(errors([(0, 9_000), (8, 9_000), (9, 9_000), (10, 0)]), [0, 0, 9_000, 0]);
    }

    #[test]
    fn a_large_lead_is_believed_after_three_slots_and_a_sixtieth_of_it() {
        assert_eq!(errors([(0, 300_000), (16, 300_000), (17, 300_000)]), [0, 0, 300_000]);
        assert_eq!(errors([(0, DAY_MS), (1_451, DAY_MS), (1_452, DAY_MS)]), [0, 0, DAY_MS]);
    }

    #[test]
    fn neither_a_pause_nor_earlier_errors_count_towards_a_lead() {
        let steps = [(0, DAY_MS), (1_000, DAY_MS), (1_001, 0), (200_000, DAY_MS), (201_000, DAY_MS)];
        assert_eq!(errors(steps), [0; 5]);
        assert_eq!(errors([(0, -9_000), (60, 9_000)]), [-9_000, 0]);
    }

    #[test]
    fn a_clock_that_was_set_back_may_return_at_once_for_an_hour() {
        assert_eq!(errors([(0, -DAY_MS), (3_599, -DAY_MS), (3_600, 0)]), [-DAY_MS, -DAY_MS, 0]);
        assert_eq!(errors([(0, -DAY_MS), (3_600, -DAY_MS), (3_601, 0)]), [-DAY_MS; 3]);
    }

    #[test]
    fn a_final_block_must_bear_out_half_of_a_lead() {
        let (chain, clock, half) = (credulous_chain(4), START + DAY_MS as u64, DAY_MS as u64 / 2);
        let times = [10_000, half, half + 1].map(|final_ms| {
            let mut reckoning = Reckoning::default();
            reckoning.on_set(clock, DAY_MS);
            reckoning.read(&chain, clock, Some(START + final_ms))
        });
        assert_eq!(times, [START, START, clock]);
    }

    #[test]
    fn it_takes_more_peers_than_can_lie_to_bear_a_lead_out() {
        let (chain, mut reckoning, clock) = (credulous_chain(4), Reckoning::default(), START + DAY_MS as u64);
        reckoning.on_set(clock, DAY_MS);
        let answers = [(1, Time(u64::MAX)), (1, clock), (2, START), (3, clock - 3_001), (3, clock - 3_000)];
        let times = answers.map(|(from, time)| {
            let now = reckoning.read(&chain, clock, None);
            reckoning.on_answer(&chain, now, ValidatorId(from), time);
            reckoning.read(&chain, clock, Some(START + 3_000))
        });
        assert_eq!(times, [START, START, START, clock - 3_001, clock]);
    }
}
