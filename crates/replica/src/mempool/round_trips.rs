//! How far each coming leader is, timed by an empty batch of transfers and its acknowledgment.
//!
//! A leader can make itself seem nearer or farther. That only moves the time at which it is sent transfers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessel_ledger::Offers;
use tessel_protocol::{Slot, Time, ValidatorId};

use crate::context::Context;
use crate::interface::Recipients;
use crate::message::Message;

/// No batch with transfers has this number.
pub(super) const PROBE: u32 = 0;
/// A leader is asked again after so long at the earliest, and only if it did not answer, or if a link has changed since.
const FRESH_SLOTS: u32 = 2;
/// One leader in each slot is asked again all the same. If its round trip differs by more than this, a link has changed.
const CHANGE: Duration = Duration::from_millis(60);
/// One that has not answered is taken to be as far as the median of so many that have.
const SAMPLED_ANSWERS: usize = 9;

#[derive(Default)]
struct Probed {
    asked: Option<Time>,
    is_answered: bool,
    round_trip: Option<Duration>,
}

#[derive(Default)]
pub(super) struct RoundTrips {
    leaders: BTreeMap<ValidatorId, Probed>,
    /// Newest first.
    latest: VecDeque<Duration>,
    usual: Duration,
    changed: Time,
    sampled: Option<Slot>,
}

impl RoundTrips {
    pub fn to(&self, leader: ValidatorId) -> Duration {
        self.leaders.get(&leader).and_then(|it| it.round_trip).unwrap_or(self.usual)
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn probe(&mut self, cx: &mut Context, leader: ValidatorId) {
        let probed = self.leaders.entry(leader).or_default();
        if Some(leader) == cx.peers.me() {
            probed.round_trip = Some(Duration::ZERO);
        } else if probed.asked.is_none_or(|at| {
            cx.now.distance_to(at) >= FRESH_SLOTS * cx.chain.slot_duration()
                && (!probed.is_answered
                    || at < self.changed
                    || self.sampled.replace(cx.turn()) != Some(cx.turn()))
        }) {
            (probed.asked, probed.is_answered) = (Some(cx.now), false);
            cx.send(
                Recipients::One(leader),
                Message::Transfers { serial: 0, batch: Some(PROBE), offers: Offers::default() },
            );
        }
    }

    pub fn on_answer(&mut self, now: Time, from: ValidatorId) {
        let Some(probed) = self.leaders.get_mut(&from).filter(|it| !it.is_answered) else { return };
        let Some(round_trip) = probed.asked.map(|at| now.distance_to(at)) else { return };
        if probed.round_trip.is_some_and(|before| before.abs_diff(round_trip) > CHANGE) {
            self.changed = now;
        }
        (probed.is_answered, probed.round_trip) = (true, Some(round_trip));
        self.latest.push_front(round_trip);
        self.latest.truncate(SAMPLED_ANSWERS);
        self.usual = *Vec::from(self.latest.clone()).select_nth_unstable(self.latest.len() / 2).1;
    }
}
