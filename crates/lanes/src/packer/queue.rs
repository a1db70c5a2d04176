//! The parcels that wait at a packer, and which is next.
//!
//! A bid is only its sender's word. So half of the turns go by bid, and half by equal shares among the senders.
//! A sender's turn goes to its parcel with the lowest serial number, since its later ones may wait for that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessel_protocol::{Time, ValidatorId};

use crate::message::Parcel;

/// What may wait from one sender, and from all. Each may have the last even when there is no room.
const MOST_SENDER_BYTES: usize = 1_500_000;
const MOST_BYTES: usize = 8_000_000;
const RESERVED_BYTES: usize = 8_000;
/// What a parcel takes besides its entries.
const PARCEL_BYTES: usize = 100;

pub(super) type Name = (ValidatorId, u32);

struct Waiting {
    parcel: Parcel,
    came: Time,
    /// How many bytes each busy sender will have had packed by its turn.
    turn: u64,
}

#[derive(Default)]
struct Sender {
    bytes: usize,
    next_turn: u64,
}

#[derive(Default)]
pub(super) struct Queue {
    parcels: BTreeMap<Name, Waiting>,
    by_bid: BTreeSet<(Reverse<Option<u64>>, u64, Name)>,
    by_turn: BTreeSet<(u64, Name)>,
    /// By when they came. It may name some that have left.
    by_age: VecDeque<(Time, Name)>,
    senders: BTreeMap<ValidatorId, Sender>,
    bytes: usize,
    turn: u64,
    is_bids_turn: bool,
}

fn weight(parcel: &Parcel) -> usize {
    parcel.entries.len() + PARCEL_BYTES
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn contains(&self, name: &Name) -> bool {
        self.parcels.contains_key(name)
    }

    /// When the oldest came.
    pub fn since(&self) -> Option<Time> {
        self.by_age.front().map(|&(came, _)| came)
    }

    /// Says whether there was room.
    pub fn push(&mut self, from: ValidatorId, parcel: Parcel, now: Time) -> bool {
        let (name, bytes) = ((from, parcel.serial), weight(&parcel));
        let most = if self.bytes < MOST_BYTES { MOST_SENDER_BYTES } else { RESERVED_BYTES };
        if self.contains(&name) || self.senders.get(&from).is_some_and(|it| it.bytes + bytes > most) {
            return self.contains(&name);
        }
        let sender = self.senders.entry(from).or_default();
        let turn = sender.next_turn.max(self.turn);
        (sender.bytes, sender.next_turn) = (sender.bytes + bytes, turn + bytes as u64);
        self.bytes += bytes;
        self.by_bid.insert((Reverse(parcel.bid), turn, name));
        self.by_turn.insert((turn, name));
        self.by_age.push_back((now, name));
        self.parcels.insert(name, Waiting { parcel, came: now, turn });
        true
    }

    pub fn pop(&mut self) -> Option<(ValidatorId, Parcel)> {
        self.is_bids_turn = !self.is_bids_turn;
        let &(turn, by_turn) = self.by_turn.first()?;
        self.turn = turn;
        let name = if self.is_bids_turn { self.by_bid.first()?.2 } else { by_turn };
        let bid = self.parcels.get(&name)?.parcel.bid;
        let (&oldest, waiting) = self.parcels.range((name.0, 0)..).next()?;
        if oldest == name || (self.is_bids_turn && waiting.parcel.bid < bid) {
            return Some((name.0, self.remove(name)?));
        }
        let later = waiting.turn;
        let turn = std::mem::replace(&mut self.parcels.get_mut(&name)?.turn, later);
        self.by_bid.remove(&(Reverse(bid), turn, name));
        self.by_turn.remove(&(turn, name));
        self.by_bid.insert((Reverse(bid), later, name));
        self.by_turn.insert((later, name));
        Some((name.0, self.remove(oldest)?))
    }

    pub fn drop_before(&mut self, time: Time) {
        while let Some(&(_, name)) = self.by_age.front().filter(|(came, _)| *came < time) {
            self.remove(name);
        }
    }

    pub fn remove(&mut self, name: Name) -> Option<Parcel> {
        let Waiting { parcel, turn, .. } = self.parcels.remove(&name)?;
        self.by_bid.remove(&(Reverse(parcel.bid), turn, name));
        self.by_turn.remove(&(turn, name));
        let has_left =
            |(came, name): &mut (Time, Name)| self.parcels.get(name).is_none_or(|it| it.came != *came);
        while self.by_age.pop_front_if(has_left).is_some() {}
        self.bytes -= weight(&parcel);
        let sender =
            self.senders.remove(&name.0).map(|it| Sender { bytes: it.bytes - weight(&parcel), ..it });
        self.senders.extend(sender.filter(|it| it.bytes > 0).map(|it| (name.0, it)));
        Some(parcel)
    }
}
