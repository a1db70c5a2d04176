//! The clients' and the peers' transfers in order of rank, and so which goes when there are too many.
//!
//! Only a transfer that can run and is earned may take any room by its fee. When a room is full, a quarter is for
//! those that can run and are not earned, as a wallet's are when it starts with a burst. Another is for those that
//! cannot run: that is how a busy wallet looks to a node that lacks its earlier nonces. Neither kind need
//! cost its sender anything, so among them the origin with the most loses its worst, and floods displace each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use super::rank::Rank;
use super::{Entry, Key, Origin};

pub(super) type Place = (Rank, Key);

/// Transfers of one kind, by their origins.
#[derive(Default)]
struct Shares {
    places: BTreeMap<Origin, BTreeSet<Place>>,
    by_load: BTreeSet<(usize, Origin)>,
    len: usize,
}

impl Shares {
    fn load(&self, origin: Origin) -> usize {
        self.places.get(&origin).map_or(0, BTreeSet::len)
    }

    /// The worst of the origin that has the most.
    fn worst(&self) -> Option<Place> {
        self.places.get(&self.by_load.last()?.1)?.last().copied()
    }

    fn edit(&mut self, origin: Origin, change: impl Fn(&mut BTreeSet<Place>) -> bool) {
        let held = self.places.entry(origin).or_default();
        let before = held.len();
        change(held);
        let after = held.len();
        self.len = self.len + after - before;
        self.by_load.remove(&(before, origin));
        if after == 0 {
            self.places.remove(&origin);
        } else {
            self.by_load.insert((after, origin));
        }
    }

    fn contains(&self, origin: Origin, place: Place) -> bool {
        self.places.get(&origin).is_some_and(|places| places.contains(&place))
    }

    fn is_consistent(&self) -> bool {
        self.by_load.len() == self.places.len()
            && self.by_load.iter().map(|(load, _)| load).sum::<usize>() == self.len
    }
}

#[derive(Default)]
pub(super) struct Room {
    runnable: BTreeSet<Place>,
    /// Those of them that are not earned.
    unearned: Shares,
    /// Those that cannot run and are [`Rank::Due`], and the others. Apart, so that a flood of the
    /// second kind through every origin leaves a busy wallet more than an equal share.
    near: Shares,
    far: Shares,
}

impl Room {
    pub fn len(&self) -> usize {
        self.runnable.len() + self.waiting_len()
    }

    pub fn waiting_len(&self) -> usize {
        self.near.len + self.far.len
    }

    /// How many transfers are held as an origin's share.
    pub fn load(&self, origin: Origin) -> usize {
        self.unearned.load(origin) + self.near.load(origin) + self.far.load(origin)
    }

    pub fn has_too_many_unearned(&self, limit: usize) -> bool {
        self.unearned.len > limit / 4
    }

    /// Whether a wallet's next transfer gets in only by its fee.
    pub fn is_full_of_runnable(&self, limit: usize) -> bool {
        self.len() >= limit && self.waiting_len() <= limit / 4 && !self.has_too_many_unearned(limit)
    }

    pub fn worst_runnable(&self) -> Option<Place> {
        self.runnable.last().copied()
    }

    pub fn worst_runnable_but(&self, key: Key) -> Option<Place> {
        self.runnable.iter().rfind(|&&(_, other)| other != key).copied()
    }

    /// Which transfer goes, now that the one at `key` has taken the room over its `limit`. Equal
    /// ranks sort by nonce, so it is the last that some origin gave of its sender's.
    pub fn victim(&self, key: Key, newcomer: &Entry, limit: usize) -> Key {
        let waiting = if self.near.len > self.far.len { self.near.worst() } else { self.far.worst() };
        let unearned = self.unearned.worst().filter(|_| self.has_too_many_unearned(limit));
        let offer = if newcomer.runnable { newcomer.rank } else { Rank::Due(newcomer.bid()) };
        let follows = |other: Key| other.sender == key.sender && other.nonce > key.nonce;
        match (waiting, unearned, self.worst_runnable()) {
            (Some((Rank::Resting { .. }, worst)), ..) => worst,
            (Some((_, worst)), ..) if self.waiting_len() > limit / 4 => worst,
            (_, Some((_, worst)), _) if worst.sender == key.sender && worst.nonce < key.nonce => key,
            (_, Some((_, worst)), _) => worst,
            (.., Some((rank, worst))) if offer < rank || follows(worst) => worst,
            (Some((_, worst)), ..) if !newcomer.runnable => worst,
            _ => key,
        }
    }

    fn edit(&mut self, entry: &Entry, change: impl Fn(&mut BTreeSet<Place>) -> bool) {
        if entry.runnable {
            change(&mut self.runnable);
        }
        match (entry.runnable, entry.rank) {
            (true, _) if entry.earned => {}
            (true, _) => self.unearned.edit(entry.origin, change),
            (false, Rank::Due(_)) => self.near.edit(entry.origin, change),
            (false, _) => self.far.edit(entry.origin, change),
        }
    }

    pub fn is_consistent(&self) -> bool {
        [&self.unearned, &self.near, &self.far].into_iter().all(Shares::is_consistent)
            && self.unearned.len <= self.runnable.len()
    }

    /// Whether the transfer is filed under its origin, and as what it is.
    pub fn files(&self, key: Key, entry: &Entry) -> bool {
        let (origin, place) = (entry.origin, (entry.rank, key));
        match (entry.runnable, entry.rank) {
            (true, _) => {
                self.runnable.contains(&place) && self.unearned.contains(origin, place) != entry.earned
            }
            (false, Rank::Due(_)) => self.near.contains(origin, place),
            (false, _) => self.far.contains(origin, place),
        }
    }
}

#[derive(Default)]
pub(super) struct Rooms {
    pub clients: Room,
    pub peers: Room,
    /// How many clients' transfers have become [`Rank::Due`] since this was last taken.
    pub newly_due: usize,
}

impl Rooms {
    pub fn of(&self, origin: Origin) -> &Room {
        if origin == Origin::Client { &self.clients } else { &self.peers }
    }

    fn of_mut(&mut self, origin: Origin) -> &mut Room {
        if origin == Origin::Client { &mut self.clients } else { &mut self.peers }
    }

    pub fn insert(&mut self, key: Key, entry: &Entry) {
        self.file(key, entry, false);
    }

    fn file(&mut self, key: Key, entry: &Entry, was_due: bool) {
        self.newly_due += usize::from(entry.origin == Origin::Client && entry.is_due() && !was_due);
        self.of_mut(entry.origin).edit(entry, |places| places.insert((entry.rank, key)));
    }

    pub fn remove(&mut self, key: Key, entry: &Entry) {
        self.of_mut(entry.origin).edit(entry, |places| places.remove(&(entry.rank, key)));
    }

    pub fn refile(&mut self, key: Key, entry: &mut Entry, rank: Rank, runnable: bool, earned: bool) {
        if (entry.rank, entry.runnable) == (rank, runnable) {
            if std::mem::replace(&mut entry.earned, earned) != earned && runnable {
                let change = |it: &mut BTreeSet<Place>| {
                    if earned { it.remove(&(rank, key)) } else { it.insert((rank, key)) }
                };
                self.of_mut(entry.origin).unearned.edit(entry.origin, change);
            }
        } else {
            let was_due = entry.is_due();
            self.remove(key, entry);
            (entry.rank, entry.runnable, entry.earned) = (rank, runnable, earned);
            self.file(key, entry, was_due);
        }
    }

    /// Every runnable transfer, best first.
    pub fn runnable(&self) -> impl Iterator<Item = Place> {
        merge(self.clients.runnable.iter(), self.peers.runnable.iter())
    }

    /// Every transfer of a client from some place on, best first.
    pub fn of_clients(&self, from: Bound<Place>, only_runnable: bool) -> impl Iterator<Item = Place> {
        let (Room { runnable, near, far, .. }, range) = (&self.clients, (from, Bound::Unbounded));
        let waiting = near.places.values().chain(far.places.values()).filter(move |_| !only_runnable);
        merge(runnable.range(range), waiting.flat_map(move |places| places.range(range)))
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
