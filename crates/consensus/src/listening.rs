//! L12: a quorum's answers do not end a start at once, if those who gave them may be old images.
//!
//! A third of exact disk images, with validators that were away, make a quorum that looks as it would after a power cut.
//! One answer from a validator that knows better stops them, but that answer may be slower than the quorum's. So a starter
//! listens on while anyone is unheard, for a time that counts from the question which the quorum answered:
//!
//! | | It listens for |
//! |---|---|
//! | A third or more have rebooted | What promise 5 can spare: 11 s of slots of 4 s, less three of the quorum's round trips, and at least one slot |
//! | Otherwise, with no mirror | One slot, which is a round trip under promise 5 |
//! | Otherwise | No longer |
//!
//! A liar can claim a long round trip, and so end the wait early. That is safe while liars and images are under a third.

use std::time::Duration;

use tessel_protocol::{Chain, Interval, Round, Slot, Time};

/// What quick links can spare of the five slots of promise 5. The rest is for a few bad leaders in a row.
const SPARE_INTERVAL: Interval = Interval::from_millis(11_000);
/// Slower links need about so many round trips of that back.
const ROUND_TRIPS_TO_FINALITY: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) enum Listening {
    /// The chain had not begun, so nobody can know better.
    Needless,
    /// Fewer than a quorum of stores have answered. This is the longest that one of those took.
    ForQuorum { round_trip: Duration },
    /// A quorum has answered a question of this time, or of a later one.
    ForTheRest { asked: Time, round_trip: Duration },
}

impl Listening {
    pub const AGAIN: Self = Self::ForQuorum { round_trip: Duration::ZERO };

    /// For a validator that starts in this round, at this time of its clock.
    pub fn new(chain: &Chain, round: Round, clock: Time) -> Self {
        if round == Round(1) && clock < chain.start_of(Slot(1)) { Self::Needless } else { Self::AGAIN }
    }

    /// One more peer has answered from its store, and took so long.
    pub fn hear(&mut self, now: Time, took: Duration, makes_quorum: bool) {
        if let Self::ForQuorum { round_trip } = *self {
            let round_trip = round_trip.max(took);
            *self = match makes_quorum {
                true => Self::ForTheRest { asked: now - round_trip, round_trip },
                false => Self::ForQuorum { round_trip },
            };
        }
    }

    /// When to stop waiting for those who are unheard, if there is a reason to wait.
    pub fn ends(&self, chain: &Chain, has_rebooted: bool, all_rebooted: usize) -> Option<Time> {
        let Self::ForTheRest { asked, round_trip } = *self else { return None };
        let slot = chain.slot_duration();
        if all_rebooted >= chain.members().overlap() {
            let spare =
                chain.duration_of(SPARE_INTERVAL).saturating_sub(ROUND_TRIPS_TO_FINALITY * round_trip);
            return Some(asked + spare.max(slot));
        }
        has_rebooted.then_some(asked + slot)
    }
}
