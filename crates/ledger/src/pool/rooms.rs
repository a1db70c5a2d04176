//! The clients' and the peers' transfers in order of rank, and so which goes when there are too many.
//!
//! A quarter of each room is kept for transfers that cannot run: that is how a busy wallet looks to a
//! node that lacks its earlier nonces. Beyond that they give way to runnable ones, which cost their
//! senders a fee. Among them, the origin with the most loses its worst, so floods displace each other.

use std::collections::{BTreeMap, BTreeSet};

use super::rank::Rank;
use super::{Entry, Key, Origin};

pub(super) type Place = (Rank, Key);

#[derive(Default)]
pub(super) struct Room {
    runnable: BTreeSet<Place>,
    waiting: BTreeMap<Origin, BTreeSet<Place>>,
    by_load: BTreeSet<(usize, Origin)>,
    waiting_len: usize,
}

impl Room {
    pub fn len(&self) -> usize {
        self.runnable.len() + self.waiting_len
    }

    /// How many transfers that cannot run are held for an origin.
    pub fn load(&self, origin: Origin) -> usize {
        self.waiting.get(&origin).map_or(0, BTreeSet::len)
    }

    pub fn is_full_of_runnable(&self, limit: usize) -> bool {
        self.len() >= limit && self.waiting_len <= limit / 4
    }

    pub fn worst_runnable(&self) -> Option<Place> {
        self.runnable.last().copied()
    }

    /// Which transfer goes, now that the one at `key` has taken the room over its `limit`. Equal
    /// ranks sort by nonce, so it is the last of some sender's, on which no other here depends.
    pub fn victim(&self, key: Key, newcomer: &Entry, limit: usize) -> Key {
        let waiting = self.by_load.last().and_then(|(_, origin)| self.waiting.get(origin)?.last());
        let offer = if newcomer.runnable { newcomer.rank } else { Rank::Due(newcomer.bid()) };
        let follows = |other: Key| other.sender == key.sender && other.nonce > key.nonce;
        match (waiting, self.runnable.last()) {
            (Some(&(Rank::Resting { .. }, worst)), _) => worst,
            (Some(&(_, worst)), _) if self.waiting_len > limit / 4 => worst,
            (_, Some(&(rank, worst))) if offer < rank || follows(worst) => worst,
            (Some(&(_, worst)), _) if !newcomer.runnable => worst,
            _ => key,
        }
    }

    fn edit(&mut self, entry: &Entry, change: impl FnOnce(&mut BTreeSet<Place>) -> bool) {
        if entry.runnable {
            change(&mut self.runnable);
            return;
        }
        let held = self.waiting.entry(entry.origin).or_default();
        let before = held.len();
        change(held);
        let after = held.len();
        self.waiting_len = self.waiting_len + after - before;
        self.by_load.remove(&(before, entry.origin));
        if after == 0 {
            self.waiting.remove(&entry.origin);
        } else {
            self.by_load.insert((after, entry.origin));
        }
    }

    pub fn is_consistent(&self) -> bool {
        self.by_load.len() == self.waiting.len()
            && self.by_load.iter().map(|(load, _)| load).sum::<usize>() == self.waiting_len
    }

    /// Whether the transfer is filed under its origin, and as what it is.
    pub fn files(&self, key: Key, entry: &Entry) -> bool {
        let places = if entry.runnable { Some(&self.runnable) } else { self.waiting.get(&entry.origin) };
        places.is_some_and(|places| places.contains(&(entry.rank, key)))
    }
}

#[derive(Default)]
pub(super) struct Rooms {
    pub clients: Room,
    pub peers: Room,
}

impl Rooms {
    pub fn of(&self, origin: Origin) -> &Room {
        if origin == Origin::Client { &self.clients } else { &self.peers }
    }

    fn of_mut(&mut self, origin: Origin) -> &mut Room {
        if origin == Origin::Client { &mut self.clients } else { &mut self.peers }
    }

    pub fn insert(&mut self, key: Key, entry: &Entry) {
        self.of_mut(entry.origin).edit(entry, |places| places.insert((entry.rank, key)));
    }

    pub fn remove(&mut self, key: Key, entry: &Entry) {
        self.of_mut(entry.origin).edit(entry, |places| places.remove(&(entry.rank, key)));
    }

    pub fn refile(&mut self, key: Key, entry: &mut Entry, rank: Rank, runnable: bool) {
        if (entry.rank, entry.runnable) != (rank, runnable) {
            self.remove(key, entry);
            (entry.rank, entry.runnable) = (rank, runnable);
            self.insert(key, entry);
        }
    }

    /// Every runnable transfer, best first.
    pub fn runnable(&self) -> impl Iterator<Item = Place> {
        merge(self.clients.runnable.iter(), self.peers.runnable.iter())
    }

    /// Every transfer of a client, best first.
    pub fn of_clients(&self) -> impl Iterator<Item = Place> {
        merge(self.clients.runnable.iter(), self.clients.waiting.values().flatten())
    }
}

fn merge<'a>(
    left: impl Iterator<Item = &'a Place>,
    right: impl Iterator<Item = &'a Place>,
) -> impl Iterator<Item = Place> {
    let (mut left, mut right) = (left.copied().peekable(), right.copied().peekable());
    std::iter::from_fn(move || {
        left.next_if(|first| right.peek().is_none_or(|other| first < other)).or_else(|| right.next())
    })
}
