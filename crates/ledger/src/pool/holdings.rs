//! What the pool holds for each peer, and so whose transfer goes when there are too many.
//!
//! The loser is always the peer with the most transfers that cannot run, or else with the most of
//! all. So peers that flood displace each other. An honest peer keeps at least an equal share, and
//! loses a runnable transfer only to others that will pay their fee too.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::ValidatorId;

use super::{Entry, Key, Origin};

/// How many of a peer's transfers cannot run, and how many it has in all.
type Load = (usize, usize);

#[derive(Default)]
struct Holding {
    waiting: BTreeSet<Key>,
    runnable: BTreeSet<Key>,
}

#[derive(Default)]
pub(super) struct Holdings {
    peers: BTreeMap<ValidatorId, Holding>,
    by_load: BTreeSet<(Load, ValidatorId)>,
    len: usize,
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn load(&self, peer: ValidatorId) -> Load {
        let load = |held: &Holding| (held.waiting.len(), held.waiting.len() + held.runnable.len());
        self.peers.get(&peer).map(load).unwrap_or_default()
    }

    /// Whether the transfer is filed under its peer, and as what it is.
    pub fn files(&self, key: Key, entry: &Entry) -> bool {
        let Origin::Peer(peer) = entry.origin else { return false };
        let filed =
            |held: &Holding| (if entry.runnable { &held.runnable } else { &held.waiting }).contains(&key);
        self.peers.get(&peer).is_some_and(filed) && self.by_load.contains(&(self.load(peer), peer))
    }

    pub fn is_consistent(&self) -> bool {
        self.by_load.len() == self.peers.len()
            && self.by_load.iter().map(|((_, all), _)| all).sum::<usize>() == self.len
    }

    pub fn insert(&mut self, key: Key, entry: &Entry) {
        self.edit(entry, |keys| keys.insert(key));
    }

    pub fn remove(&mut self, key: Key, entry: &Entry) {
        self.edit(entry, |keys| keys.remove(&key));
    }

    pub fn mark(&mut self, key: Key, entry: &mut Entry, runnable: bool) {
        if entry.runnable != runnable {
            self.remove(key, entry);
            entry.runnable = runnable;
            self.insert(key, entry);
        }
    }

    /// The transfer to drop: the last of some sender's nonces, on which the fewest others depend.
    pub fn victim(&self) -> Option<Key> {
        let held = self.peers.get(&self.by_load.last()?.1)?;
        held.waiting.last().or(held.runnable.last()).copied()
    }

    fn edit(&mut self, entry: &Entry, change: impl FnOnce(&mut BTreeSet<Key>) -> bool) {
        let Origin::Peer(peer) = entry.origin else { return };
        let before = self.load(peer);
        let held = self.peers.entry(peer).or_default();
        change(if entry.runnable { &mut held.runnable } else { &mut held.waiting });
        let after = self.load(peer);
        self.len = self.len + after.1 - before.1;
        self.by_load.remove(&(before, peer));
        if after.1 == 0 {
            self.peers.remove(&peer);
        } else {
            self.by_load.insert((after, peer));
        }
    }
}
