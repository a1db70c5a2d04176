//! L12: an old image boots where it was made, and waits only if it hears a successor there within a slot.
//!
//! So every address at which a key has been is called, also once its number has gone to another.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Instant;

use tessel_protocol::ValidatorId;

use super::{Directory, Effect, Whereabouts};

/// About so many members call each address, in each half of a slot.
const CALLERS: usize = 6;
const KEPT_ADDRESSES: usize = 8;

/// Where a number's holders have been listed or have answered, the latest first.
#[derive(Default)]
pub(super) struct Trail(Vec<SocketAddr>);

impl Trail {
    pub fn add(&mut self, address: SocketAddr) {
        self.0.retain(|&it| it != address);
        self.0.insert(0, address);
        self.0.truncate(KEPT_ADDRESSES);
    }

    pub fn add_as_oldest(&mut self, address: SocketAddr) {
        if !self.0.contains(&address) {
            self.0.truncate(KEPT_ADDRESSES - 1);
            self.0.push(address);
        }
    }

    /// The oldest first, so that adding them in turn makes the same trail.
    pub fn addresses(&self) -> impl DoubleEndedIterator<Item = SocketAddr> {
        self.0.iter().rev().copied()
    }
}

impl Directory {
    /// Where each key with a number has been, if it has left too. Its last address comes last.
    pub fn whereabouts(&self) -> Whereabouts {
        let trail =
            |id: ValidatorId, key| self.peers[id.index()].trail.addresses().map(move |it| (id, key, it));
        let placed = self.chain.peers().iter().flat_map(|(id, it)| trail(id, it.network_key));
        placed.chain(self.unplaced.iter().copied()).collect()
    }

    /// Takes those of an earlier run. Nothing else says where a leaver is, nor does a node that has lost its store have the
    /// registry. A founder's address comes from the peers file.
    pub fn list_again(&mut self, earlier: Whereabouts) {
        self.unplaced = earlier;
        for (id, address) in self.place() {
            if !self.is_founder(id) {
                self.list(id, address);
            }
        }
    }

    /// Gives their earlier trails to the keys that now have numbers, and returns where each of those last was.
    pub(super) fn place(&mut self) -> BTreeMap<ValidatorId, SocketAddr> {
        let mut last = BTreeMap::new();
        let known = self.chain.peers();
        for (id, _, address) in self
            .unplaced
            .extract_if(.., |(id, key, _)| known.get(*id).is_some_and(|it| it.network_key == *key))
        {
            self.peers[id.index()].trail.add(address);
            last.insert(id, address);
        }
        last
    }

    /// A member's present address hears everyone anyway.
    pub(super) fn call_former_addresses(&mut self, now: Instant) {
        if now < self.call_at || !self.chain.members().contains(self.me) {
            return;
        }
        self.call_at = now + self.chain.slot_duration() / 2;
        let in_use = BTreeSet::from_iter(self.entries().filter_map(|(_, entry)| entry.address()));
        for &to in self.chain.peers().numbers().iter().filter(|&&it| it != self.me) {
            let peer = &self.peers[to.index()];
            let is_former = |it: &SocketAddr| Some(*it) != peer.entry.address() && !in_use.contains(it);
            let is_drawn = |_: &SocketAddr| rand::random_range(0..self.chain.size()) < CALLERS;
            let called = peer.trail.addresses().filter(is_former).filter(is_drawn);
            self.effects.extend(called.map(|address| Effect::Call { to, address }));
        }
    }
}
