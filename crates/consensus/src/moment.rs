//! A point in every slot, as a type of its own, so that it cannot be taken for a time or a length of time.

use tessel_protocol::{Chain, Interval, Slot, Time};

/// An offset from a slot's start, as written for slots of 4 s. It may lie before the slot, or beyond its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(i64);

impl Moment {
    pub const START: Self = Self(0);

    pub const fn from_millis(ms: i64) -> Self {
        Self(ms)
    }

    pub const fn as_millis(self) -> i64 {
        self.0
    }

    pub const fn plus(self, interval: Interval) -> Self {
        Self(self.0.saturating_add_unsigned(interval.as_millis()))
    }

    pub const fn minus(self, interval: Interval) -> Self {
        Self(self.0.saturating_sub_unsigned(interval.as_millis()))
    }

    /// When this moment comes in `slot`.
    pub fn of(self, chain: &Chain, slot: Slot) -> Time {
        let (start, distance) = (chain.start_of(slot), chain.duration_of(self.distance()));
        if self < Self::START { start - distance } else { start + distance }
    }

    /// The last slot in which this moment has come by `now`.
    pub fn last_slot(self, chain: &Chain, now: Time) -> Slot {
        let distance = chain.duration_of(self.distance());
        chain.slot_at(if self < Self::START { now + distance } else { now - distance })
    }

    fn distance(self) -> Interval {
        Interval::from_millis(self.0.unsigned_abs())
    }
}
