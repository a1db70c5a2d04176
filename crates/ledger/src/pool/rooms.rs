//! The transfers in order of rank, and so which goes when there are too many.
//!
//! Only a transfer that can run and is earned may take any room by its fee. When the pool is full, a quarter is for
//! those that can run and are not earned, as a wallet's are when it starts with a burst. Another is for those that
//! cannot run: that is how a busy wallet looks to a node that lacks its earlier nonces. Neither kind need
//! cost its sender anything, so floods of them displace only each other.

use std::collections::BTreeSet;

use super::rank::Rank;
use super::{Entry, Key};

pub(super) type Place = (Rank, Key);

#[derive(Default)]
pub(super) struct Room {
    pub runnable: BTreeSet<Place>,
    /// Those of them that are not earned.
    unearned: BTreeSet<Place>,
    /// Those that cannot run and are [`Rank::Due`], and the others.
    pub near: BTreeSet<Place>,
    far: BTreeSet<Place>,
}

impl Room {
    pub fn len(&self) -> usize {
        self.runnable.len() + self.waiting_len()
    }

    fn waiting_len(&self) -> usize {
        self.near.len() + self.far.len()
    }

    pub fn has_too_many_unearned(&self, limit: usize) -> bool {
        self.unearned.len() > limit / 4
    }

    /// Whether a wallet's next transfer gets in only by its fee.
    pub fn is_full_of_runnable(&self, limit: usize) -> bool {
        self.len() >= limit && self.waiting_len() <= limit / 4 && !self.has_too_many_unearned(limit)
    }

    pub fn worst_runnable_but(&self, key: Key) -> Option<Place> {
        self.runnable.iter().rfind(|&&(_, other)| other != key).copied()
    }

    /// Which transfer goes, now that the one at `key` has taken the room over its `limit`. Equal
    /// ranks sort by nonce, so it is the last of its sender's.
    pub fn victim(&self, key: Key, newcomer: &Entry, limit: usize) -> Key {
        let waiting = if self.near.len() > self.far.len() { self.near.last() } else { self.far.last() };
        let unearned = self.unearned.last().filter(|_| self.has_too_many_unearned(limit));
        let offer = if newcomer.runnable { newcomer.rank } else { Rank::Due(newcomer.bid()) };
        let follows = |other: Key| other.sender == key.sender && key.precedes(other);
        match (waiting.copied(), unearned.copied(), self.runnable.last().copied()) {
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
        _ = match (entry.runnable, entry.rank) {
            (true, _) => !entry.earned && change(&mut self.unearned),
            (false, Rank::Due(_)) => change(&mut self.near),
            (false, _) => change(&mut self.far),
        };
    }

    pub fn insert(&mut self, key: Key, entry: &Entry) {
        self.edit(entry, |places| places.insert((entry.rank, key)));
    }

    pub fn remove(&mut self, key: Key, entry: &Entry) {
        self.edit(entry, |places| places.remove(&(entry.rank, key)));
    }

    pub fn refile(&mut self, key: Key, entry: &mut Entry, rank: Rank, runnable: bool, earned: bool) {
        if (entry.rank, entry.runnable) != (rank, runnable) {
            self.remove(key, entry);
            (entry.rank, entry.runnable, entry.earned) = (rank, runnable, earned);
            self.insert(key, entry);
        } else if std::mem::replace(&mut entry.earned, earned) != earned && runnable {
            _ = if earned { self.unearned.remove(&(rank, key)) } else { self.unearned.insert((rank, key)) };
        }
    }

    /// Whether the transfer is filed as what it is.
    pub fn files(&self, key: Key, entry: &Entry) -> bool {
        let place = &(entry.rank, key);
        match (entry.runnable, entry.rank) {
            (true, _) => self.runnable.contains(place) && self.unearned.contains(place) != entry.earned,
            (false, Rank::Due(_)) => self.near.contains(place),
            (false, _) => self.far.contains(place),
        }
    }
}
