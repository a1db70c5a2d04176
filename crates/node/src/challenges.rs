//! The challenges that this node draws, and those that its followers hand in.
//!
//! The replica has them stamped into blocks. This is the part that takes random numbers and a timer, and that faces the
//! public: however many ask, the core gets one batch in a quarter of a slot.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use tessel_protocol::{Hash, Time};
use tessel_replica::{Input, MAX_CHALLENGES};

/// Several followers may share an address.
const MOST_PER_CLIENT: usize = 32;
/// More than the replica keeps.
const KEPT_DRAWS: usize = 128;
/// A node that has been current within this many slots draws once in a slot, unless others wait.
const EASY_SLOTS: u32 = 2;

/// A moment by the timer and by the clock. The clock can be set back, and the timer may not count while a machine is frozen.
#[derive(Clone, Copy)]
pub struct Moment {
    pub timer: Instant,
    pub clock: Time,
}

impl Moment {
    pub fn since(self, earlier: Self) -> Duration {
        self.timer.duration_since(earlier.timer).max(Duration::from_millis(self.clock.since(earlier.clock)))
    }
}

/// From the kernel each time. A generator in this process would draw the same again on a virtual machine that is restored with
/// its memory, and old blocks would meet those.
pub fn random() -> Hash {
    Hash(tessel_protocol::new_secret())
}

#[derive(Default)]
pub struct Challenges {
    /// Newest first.
    drawn: VecDeque<(Hash, Moment)>,
    /// By how many its client had waiting, and then by that client's lot. The last gives way.
    waiting: BTreeMap<(usize, u64), Hash>,
    lots: RandomState,
}

impl Challenges {
    /// Each client's first comes before any client's second. If even those are too many, the lot decides and not the order of
    /// asking, which a flood could always win. One that loses asks again, and each batch has new lots.
    pub fn take(&mut self, client: IpAddr, challenge: Hash) {
        let lot = self.lots.hash_one(client);
        let mut places = (0..MOST_PER_CLIENT).map(|place| (place, lot));
        let place = places.find(|place| self.waiting.get(place).is_none_or(|held| *held == challenge));
        self.waiting.extend(place.map(|place| (place, challenge)));
        if self.waiting.len() > MAX_CHALLENGES {
            self.waiting.pop_last();
        }
    }

    /// `current_at` is when the node was last known to be current.
    pub fn is_due(&self, now: Instant, current_at: Option<Instant>, slot: Duration) -> bool {
        let is_easy = self.waiting.is_empty() && current_at.is_some_and(|at| now < at + EASY_SLOTS * slot);
        let pause = if is_easy { slot } else { slot / 4 };
        self.drawn.front().is_none_or(|(_, last)| now >= last.timer + pause)
    }

    /// Nobody must have been able to foresee `own`.
    pub fn draw(&mut self, own: Hash, now: Moment) -> Input {
        self.drawn.push_front((own, now));
        self.drawn.truncate(KEPT_DRAWS);
        self.lots = RandomState::new();
        Input::Challenges { own, others: std::mem::take(&mut self.waiting).into_values().collect() }
    }

    pub fn drawn_at(&self, own: Hash) -> Option<Moment> {
        self.drawn.iter().find(|(it, _)| *it == own).map(|&(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_flood_makes_one_batch_in_a_quarter_of_a_slot_and_leaves_room_for_others() {
        let (mut challenges, slot) = (Challenges::default(), Duration::from_secs(4));
        let (now, honest) = (Moment { timer: Instant::now(), clock: Time(0) }, Hash::of("honest", &0));
        challenges.draw(Hash::ZERO, now);
        let is_due =
            |it: &Challenges, ms| it.is_due(now.timer + Duration::from_millis(ms), Some(now.timer), slot);
        assert!(!is_due(&challenges, 3_999) && is_due(&challenges, 4_000));
        for number in 0..50_000u32 {
            challenges.take(Ipv4Addr::from(1 + number / 50).into(), Hash::of("flood", &number));
        }
        challenges.take(Ipv4Addr::UNSPECIFIED.into(), honest);
        assert!(!is_due(&challenges, 999) && is_due(&challenges, 1_000));
        let Input::Challenges { others, .. } = challenges.draw(Hash::ZERO, now) else { unreachable!() };
        assert!(others.contains(&honest) && others.len() <= MAX_CHALLENGES);
    }

    /// B109. In the larger crowd its odds are even, so it loses all 64 draws once in 2^64 runs.
    #[test]
    fn a_crowd_that_always_asks_first_keeps_no_follower_out() {
        let (now, honest) = (Moment { timer: Instant::now(), clock: Time(0) }, Hash::of("honest", &0));
        let mut challenges = Challenges::default();
        let mut gets_in = |crowd: u32| {
            let asks = (0..1_024).map(|number| 1 + number / 32).chain(1..=crowd);
            for (client, number) in asks.zip(0u32..) {
                challenges.take(Ipv4Addr::from(client).into(), Hash::of("flood", &number));
            }
            challenges.take(Ipv4Addr::UNSPECIFIED.into(), honest);
            let Input::Challenges { others, .. } = challenges.draw(Hash::ZERO, now) else { unreachable!() };
            assert!(others.len() <= MAX_CHALLENGES);
            others.contains(&honest)
        };
        assert!(gets_in(1_056) && gets_in(2_047));
        assert!((0..64).any(|_| gets_in(4_095)));
    }
}
