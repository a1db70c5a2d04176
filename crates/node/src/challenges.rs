//! The challenges that this node draws, and those that its followers hand in.
//!
//! The replica has them stamped into blocks. This is the part that takes random numbers and a timer, and that faces the
//! public: however many ask, the core gets one batch in a quarter of a slot.

use std::collections::{HashMap, VecDeque};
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

#[derive(Default)]
pub struct Challenges {
    /// Newest first.
    drawn: VecDeque<(Hash, Moment)>,
    waiting: HashMap<IpAddr, Vec<Hash>>,
    count: usize,
}

impl Challenges {
    /// Half of the room is kept for clients that have none waiting. One that finds none asks again.
    pub fn take(&mut self, client: IpAddr, challenge: Hash) {
        let has_room = match self.waiting.get(&client) {
            Some(its) => {
                self.count < MAX_CHALLENGES / 2 && its.len() < MOST_PER_CLIENT && !its.contains(&challenge)
            }
            None => self.count < MAX_CHALLENGES,
        };
        if has_room {
            self.waiting.entry(client).or_default().push(challenge);
            self.count += 1;
        }
    }

    /// `current_at` is when the node was last known to be current.
    pub fn is_due(&self, now: Instant, current_at: Option<Instant>, slot: Duration) -> bool {
        let is_easy = self.count == 0 && current_at.is_some_and(|at| now < at + EASY_SLOTS * slot);
        let pause = if is_easy { slot } else { slot / 4 };
        self.drawn.front().is_none_or(|(_, last)| now >= last.timer + pause)
    }

    pub fn draw(&mut self, now: Moment) -> Input {
        let own = Hash(rand::random());
        self.drawn.push_front((own, now));
        self.drawn.truncate(KEPT_DRAWS);
        self.count = 0;
        Input::Challenges { own, others: self.waiting.drain().flat_map(|(_, its)| its).collect() }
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
        challenges.draw(now);
        let is_due =
            |it: &Challenges, ms| it.is_due(now.timer + Duration::from_millis(ms), Some(now.timer), slot);
        assert!(!is_due(&challenges, 3_999) && is_due(&challenges, 4_000));
        for number in 0..50_000u32 {
            challenges.take(Ipv4Addr::from(1 + number / 50).into(), Hash::of("flood", &number));
        }
        challenges.take(Ipv4Addr::UNSPECIFIED.into(), honest);
        assert!(!is_due(&challenges, 999) && is_due(&challenges, 1_000));
        let Input::Challenges { others, .. } = challenges.draw(now) else { unreachable!() };
        assert!(others.contains(&honest) && others.len() <= MAX_CHALLENGES);
    }
}
