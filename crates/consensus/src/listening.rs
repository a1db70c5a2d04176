//! L12: a quorum's answers do not end a start at once, if those who gave them may be old images.
//!
//! A third of exact disk images, with validators that were away, make a quorum that looks as it would after a power cut.
//! One answer from a validator that knows better stops them, but that answer may be slower than the quorum's. So a starter
//! listens on while anyone is unheard, for a time that counts from the question which the quorum answered:
//!
//! | | It listens for |
//! |---|---|
//! | A third or more have rebooted | What promise 5 can spare: 11 s of slots of 4 s, less three of the longest round trips, and at least one slot |
//! | Otherwise, with no mirror | One slot, which is a round trip under promise 5 |
//! | Otherwise | No longer |
//!
//! A liar can claim a long round trip, and so end the wait early. That is safe while liars and images are under a third.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_protocol::{Chain, Interval, Round, Slot, Time, ValidatorId};

/// What quick links can spare of the five slots of promise 5. The rest is for a few bad leaders in a row.
const SPARE_INTERVAL: Interval = Interval::from_millis(11_000);
/// Slower links need about so many round trips of that back.
const ROUND_TRIPS_TO_FINALITY: u32 = 3;

#[derive(Clone, Copy)]
enum Stage {
    /// The chain had not begun, so nobody can know better.
    Needless,
    /// Fewer than a quorum of stores have answered.
    ForQuorum,
    /// A quorum has answered a question of this time, or of a later one.
    ForTheRest { asked: Time },
}

pub(crate) struct Listening {
    stage: Stage,
    /// The least that each peer with a store has taken to answer. One that was frozen answers its oldest question first.
    round_trips: BTreeMap<ValidatorId, Duration>,
}

impl Listening {
    pub const AGAIN: Self = Self { stage: Stage::ForQuorum, round_trips: BTreeMap::new() };

    /// For a validator that starts in this round, at this time of its clock.
    pub fn new(chain: &Chain, round: Round, clock: Time) -> Self {
        let is_new_chain = round == Round(1) && clock < chain.start_of(Slot(1));
        Self { stage: if is_new_chain { Stage::Needless } else { Stage::ForQuorum }, ..Self::AGAIN }
    }

    /// A peer has answered from its store, and took so long.
    pub fn hear(&mut self, chain: &Chain, now: Time, from: ValidatorId, took: Duration) {
        self.round_trips.entry(from).and_modify(|least| *least = took.min(*least)).or_insert(took);
        if matches!(self.stage, Stage::ForQuorum) && self.round_trips.len() + 1 >= chain.quorum() {
            self.stage = Stage::ForTheRest { asked: now - self.longest_round_trip() };
        }
    }

    /// The timers have taken a step of the clock for time that has passed, and nobody could answer during it.
    pub fn on_set_ahead(&mut self, by_ms: u64) {
        if let Stage::ForTheRest { asked } = &mut self.stage {
            *asked = *asked + by_ms;
        }
    }

    /// Answers after the quorum's count too: the quick ones may die or lie, and the chain then needs the slow ones.
    fn longest_round_trip(&self) -> Duration {
        self.round_trips.values().copied().max().unwrap_or_default()
    }

    /// When to stop waiting for those who are unheard, if there is a reason to wait.
    pub fn ends(&self, chain: &Chain, has_rebooted: bool, all_rebooted: usize) -> Option<Time> {
        let Stage::ForTheRest { asked } = self.stage else { return None };
        let slot = chain.slot_duration();
        if all_rebooted >= chain.members().overlap() {
            let needed = ROUND_TRIPS_TO_FINALITY * self.longest_round_trip();
            return Some(asked + chain.duration_of(SPARE_INTERVAL).saturating_sub(needed).max(slot));
        }
        has_rebooted.then_some(asked + slot)
    }
}
