//! Long answers, in the order of a virtual clock (Zhang, 1990).
//!
//! Each answer is stamped with the time at which it would be through, if every validator had an even
//! share of the lane to itself. The earliest leaves first, and when memory is full the latest is
//! dropped. Peers that take more than their shares run their stamps ever further ahead, so they can
//! neither delay nor displace the answer to a peer that does not.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

use super::lane::{ENTRY_BYTES, Entry, Lane, MAX_LANE_BYTES};
use super::{Departure, Parcel};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Stamp {
    at: Instant,
    peer: ValidatorId,
}

struct Account {
    last_stamp: Instant,
    waiting_bytes: usize,
}

pub struct History<P: Parcel> {
    share_bytes_s: u64,
    accounts: BTreeMap<ValidatorId, Account>,
    waiting: BTreeMap<Stamp, P>,
    waiting_bytes: usize,
    /// Paces the one answer that is leaving. It is empty only if nothing waits.
    leaving: Lane<P>,
}

impl<P: Parcel> History<P> {
    pub fn new(validators: usize, mbit_s: u64, now: Instant) -> Self {
        Self {
            share_bytes_s: (125_000 * mbit_s / validators as u64).max(1),
            accounts: BTreeMap::new(),
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            leaving: Lane::new(validators, mbit_s, now),
        }
    }

    pub fn waiting_for(&self, peer: ValidatorId) -> usize {
        self.accounts.get(&peer).map_or(0, |account| account.waiting_bytes) + self.leaving.waiting_for(peer)
    }

    /// Queues an answer. Says whether there was room, without dropping it or another.
    pub fn push(&mut self, peer: ValidatorId, parcel: P, now: Instant) -> bool {
        // An answer that finds the lane idle delays nobody, and must not leave a debt for busier times.
        let cost = if self.leaving.is_empty() { Duration::ZERO } else { self.cost(&parcel) };
        let account = self.accounts.entry(peer).or_insert(Account { last_stamp: now, waiting_bytes: 0 });
        account.last_stamp = account.last_stamp.max(now) + cost;
        account.waiting_bytes += weight(&parcel);
        self.waiting_bytes += weight(&parcel);
        self.waiting.insert(Stamp { at: account.last_stamp, peer }, parcel);
        self.begin_next();
        let had_room = self.waiting_bytes <= MAX_LANE_BYTES;
        while self.waiting_bytes > MAX_LANE_BYTES
            && let Some((latest, parcel)) = self.waiting.pop_last()
        {
            // Its asker is not charged for it, and so keeps its place if it asks again.
            let refund = self.cost(&parcel);
            self.release(latest.peer, &parcel, refund);
        }
        had_room
    }

    /// See [`Lane::pop`].
    pub fn pop(&mut self, now: Instant) -> Option<Departure<P::Frame>> {
        let departure = self.leaving.pop(now);
        self.begin_next();
        departure
    }

    /// See [`Lane::wait`].
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        self.leaving.wait(now)
    }

    fn begin_next(&mut self) {
        if self.leaving.is_empty()
            && let Some((earliest, parcel)) = self.waiting.pop_first()
        {
            self.release(earliest.peer, &parcel, Duration::ZERO);
            self.leaving.push(None, Entry::new(vec![earliest.peer], parcel));
        }
    }

    fn release(&mut self, peer: ValidatorId, parcel: &P, refund: Duration) {
        self.waiting_bytes -= weight(parcel);
        self.accounts.entry(peer).and_modify(|account| {
            account.waiting_bytes -= weight(parcel);
            account.last_stamp -= refund;
        });
    }

    /// How long an answer takes at one share of the lane.
    fn cost(&self, parcel: &P) -> Duration {
        Duration::from_nanos(1_000_000_000 * weight(parcel) as u64 / self.share_bytes_s)
    }
}

fn weight(parcel: &impl Parcel) -> usize {
    ENTRY_BYTES + parcel.bytes()
}
