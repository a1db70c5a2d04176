//! Validators that share a host's link. Its queue drops what it has no room for.
//!
//! Who loses depends on the order in which datagrams reach the queue, so each is followed by itself.
//! Only the way out is modelled: what a host receives is about as much, and less bunched.

use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use rand::seq::SliceRandom;
use tessel_protocol::ValidatorId;

use super::agenda::Agenda;
use super::links::Letter;
use super::{Happening, Place, Simulation};
use crate::scenario::{Impairment, SharedLinks};

/// One datagram on its way to one peer, or to the twin of it at the place `to`.
pub struct Flight {
    pub from: ValidatorId,
    pub peer: ValidatorId,
    pub to: Place,
    pub link: Impairment,
    pub letter: Rc<Letter>,
}

#[derive(Debug, Default, Clone, Copy)]
pub struct Drops {
    pub dropped: u64,
    pub offered: u64,
}

impl Drops {
    pub fn percent(self) -> f64 {
        100.0 * self.dropped as f64 / self.offered.max(1) as f64
    }
}

impl fmt::Display for Drops {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { dropped, offered } = self;
        write!(f, "the hosts' links dropped {dropped} of {offered} datagrams, or {:.1}%", self.percent())
    }
}

#[derive(Default)]
struct Host {
    /// The datagrams that their senders' pace has let go in the last millisecond.
    coming: Vec<Flight>,
    /// When the queue will be empty.
    free_ns: u64,
}

pub struct Hosts {
    links: SharedLinks,
    hosts: Vec<Host>,
    pub drops: Drops,
}

impl Hosts {
    pub fn new(links: SharedLinks, validators: usize) -> Self {
        let hosts =
            (0..validators.div_ceil(links.validators.get().into())).map(|_| Host::default()).collect();
        Self { links, hosts, drops: Drops::default() }
    }

    /// The host whose link lies between two validators, unless they are both on it.
    pub fn between(&self, from: ValidatorId, to: ValidatorId) -> Option<usize> {
        let host = |validator: ValidatorId| usize::from(validator.0 / self.links.validators);
        Some(host(from)).filter(|&own| own != host(to))
    }

    pub(super) fn offer(&mut self, host: usize, flight: Flight, agenda: &mut Agenda<Happening>) {
        let coming = &mut self.hosts[host].coming;
        if coming.is_empty() {
            agenda.add(agenda.now() + 1, Happening::Offered(host));
        }
        coming.push(flight);
    }

    /// When a datagram leaves the host, unless the queue is full.
    fn enqueue(&mut self, host: usize, bytes: usize, now_ns: u64) -> Option<u64> {
        let ns = |bytes: u64| 8_000 * bytes / u64::from(self.links.mbit_s.get());
        let free_ns = &mut self.hosts[host].free_ns;
        let is_full = *free_ns > now_ns + ns(1_000 * u64::from(self.links.queue_kb));
        self.drops.offered += 1;
        self.drops.dropped += u64::from(is_full);
        (!is_full).then(|| {
            *free_ns = now_ns.max(*free_ns) + ns(bytes as u64);
            *free_ns
        })
    }
}

impl Simulation<'_> {
    pub(super) fn on_offered(&mut self, host: usize) {
        let (now, Some(hosts)) = (self.agenda.now(), &mut self.hosts) else { return };
        let mut datagrams = std::mem::take(&mut hosts.hosts[host].coming);
        // Otherwise whoever began first would always get the room.
        datagrams.shuffle(&mut self.rng);
        for flight in datagrams {
            if let Some(left_ns) = hosts.enqueue(host, flight.letter.packet_bytes(), now * 1_000_000)
                && let Some(us) = flight.link.draw_us(&mut self.rng)
            {
                self.agenda.add((left_ns / 1_000 + us).div_ceil(1_000), Happening::Crossed(flight.into()));
            }
        }
    }

    pub(super) fn on_crossed(&mut self, flight: &Flight) {
        if flight.letter.completes(flight.peer) {
            let (message, bytes) = (Arc::clone(&flight.letter.message), flight.letter.bytes);
            self.receive(flight.to, flight.from, message, bytes);
        }
    }
}
