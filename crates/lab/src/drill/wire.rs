//! Delay, loss and partitions, applied to every datagram just before it reaches the socket.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_network::{Datagram, Wire};

use super::schedule::Schedule;
use crate::clock;
use crate::conditions::{Conditions, Instance};
use crate::seating::Seating;

/// What IPv4 and UDP add to each datagram.
const HEADER_BYTES: u64 = 28;
/// Like a router's, the queue of delayed datagrams drops what it has no room for.
const MAX_DELAYED_DATAGRAMS: usize = 200_000;
/// Delays are rounded to this, so that the datagrams of one broadcast leave in a few batches.
const GRAIN_US: u64 = 500;

/// That of the replica's epoch, once it has started.
pub type SharedSeating = Mutex<Option<Seating>>;

pub struct Links {
    pub me: Instance,
    pub conditions: Conditions,
    pub schedule: Arc<Schedule>,
    pub twin_stride: u16,
    pub seating: Arc<SharedSeating>,
    /// Counts all that the validator sent, whether or not it arrived.
    pub sent_bytes: Arc<AtomicU64>,
}

struct ImpairedWire {
    links: Links,
    faults_applied: usize,
    rng: Xoshiro256PlusPlus,
    socket: Box<dyn Wire>,
    epoch: Instant,
    /// By the grain of time in which they are due. The node's sending thread releases them, since a thread of the lab's
    /// would cost a wake-up that no real link does.
    held: BTreeMap<u64, Vec<Datagram>>,
    count: usize,
}

impl Links {
    pub fn impair(self, socket: Box<dyn Wire>) -> Box<dyn Wire> {
        let (rng, epoch, held) =
            (Xoshiro256PlusPlus::seed_from_u64(rand::random()), Instant::now(), BTreeMap::new());
        Box::new(ImpairedWire { links: self, faults_applied: 0, rng, socket, epoch, held, count: 0 })
    }
}

impl Wire for ImpairedWire {
    fn send(&mut self, batch: Vec<Datagram>) {
        let Links { me, conditions, schedule, twin_stride, seating, sent_bytes } = &mut self.links;
        schedule.catch_up(conditions, &mut self.faults_applied, clock::now());
        sent_bytes.fetch_add(
            batch.iter().map(|datagram| datagram.bytes.len() as u64 + HEADER_BYTES).sum(),
            Relaxed,
        );
        let (mut prompt, now_us) = (Vec::new(), self.epoch.elapsed().as_micros() as u64);
        let seating = seating.lock().unwrap_or_else(PoisonError::into_inner);
        for mut datagram in batch {
            let node = seating.as_ref().and_then(|seating| seating.node(datagram.to)).unwrap_or(datagram.to);
            let Some(to) = conditions.route(*me, node) else { continue };
            datagram.address.set_port(datagram.address.port() + u16::from(to.twin) * *twin_stride);
            match conditions.link(me.validator, to.validator).draw_us(&mut self.rng) {
                None => {}
                Some(0) => prompt.push(datagram),
                Some(_) if self.count == MAX_DELAYED_DATAGRAMS => {}
                Some(delay_us) => {
                    self.held
                        .entry(now_us.saturating_add(delay_us).div_ceil(GRAIN_US))
                        .or_default()
                        .push(datagram);
                    self.count += 1;
                }
            }
        }
        drop(seating);
        self.socket.send(prompt);
    }

    fn release(&mut self) -> Option<Instant> {
        let (now_us, mut due) = (self.epoch.elapsed().as_micros() as u64, Vec::new());
        while let Some(first) = self.held.first_entry().filter(|first| *first.key() <= now_us / GRAIN_US) {
            due.append(&mut first.remove());
        }
        self.count -= due.len();
        self.socket.send(due);
        self.epoch.checked_add(Duration::from_micros(self.held.keys().next()?.saturating_mul(GRAIN_US)))
    }
}
