//! Where the peers file or the registry says that a peer is. A name may have several addresses, of which some are dead.

use std::net::SocketAddr;

use rand::seq::IteratorRandom;
use tessel_protocol::ValidatorId;

use super::Directory;

/// Whoever owns a name can give it any addresses, so only so many are kept, and only so many greeted at once.
const MOST_ADDRESSES: usize = 16;
const TRIED_ADDRESSES: usize = 3;

impl Directory {
    /// All the addresses of a founder's name, the likeliest first. If its number has gone to another, they are only called.
    pub fn list_founder(&mut self, id: ValidatorId, addresses: &[SocketAddr]) {
        let addresses = &addresses[..addresses.len().min(MOST_ADDRESSES)];
        let (is_founder, peer) = (self.is_founder(id), &mut self.peers[id.index()]);
        if !is_founder {
            return addresses.iter().rev().for_each(|&address| peer.trail.add_as_oldest(address));
        }
        // Many name servers turn the order at each answer. So a peer stays where it last was, also in an earlier run.
        let last = peer.trail.addresses().rfind(|it| addresses.contains(it));
        if let Some(address) = last.or(addresses.first().copied()) {
            self.list(id, address);
            self.peers[id.index()].named = addresses.into();
        }
    }

    /// The address from the peers file, or from the registry. It counts unless the peer has announced another.
    pub fn list(&mut self, id: ValidatorId, address: SocketAddr) {
        if id == self.me {
            self.peers[id.index()].entry.listed = Some(address);
            self.peers[id.index()].trail.add(address);
        }
        self.change(id, |entry| entry.listed = Some(address));
    }

    /// Greets a peer at some of its name's other addresses.
    pub(super) fn try_named(&mut self, id: ValidatorId, echo: Option<u64>) {
        let peer = &self.peers[id.index()];
        let others = peer.named.iter().copied().filter(|&it| Some(it) != peer.entry.address());
        for address in others.sample(&mut rand::rng(), TRIED_ADDRESSES) {
            self.greet(id, address, true, echo);
        }
    }
}
