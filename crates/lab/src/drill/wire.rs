//! Delay, loss and partitions, applied to every datagram just before it reaches the socket.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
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
type Socket = Arc<Mutex<Box<dyn Wire>>>;
/// A datagram, and the grain of time in which it is due.
type Delayed = (u64, Datagram);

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
    socket: Socket,
    epoch: Instant,
    /// The thread that holds datagrams back. It is started when first needed.
    line: Option<mpsc::SyncSender<Vec<Delayed>>>,
}

impl Links {
    pub fn impair(self, socket: Box<dyn Wire>) -> Box<dyn Wire> {
        let (rng, socket) = (Xoshiro256PlusPlus::seed_from_u64(rand::random()), Arc::new(Mutex::new(socket)));
        Box::new(ImpairedWire {
            links: self,
            faults_applied: 0,
            rng,
            socket,
            epoch: Instant::now(),
            line: None,
        })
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
        let (mut prompt, mut delayed) = (Vec::new(), Vec::new());
        let now_us = self.epoch.elapsed().as_micros() as u64;
        let seating = seating.lock().unwrap_or_else(PoisonError::into_inner);
        for mut datagram in batch {
            let node = seating.as_ref().and_then(|seating| seating.node(datagram.to)).unwrap_or(datagram.to);
            let Some(to) = conditions.route(*me, node) else { continue };
            datagram.address.set_port(datagram.address.port() + u16::from(to.twin) * *twin_stride);
            match conditions.link(me.validator, to.validator).draw_us(&mut self.rng) {
                None => {}
                Some(0) => prompt.push(datagram),
                Some(delay_us) => {
                    delayed.push((now_us.saturating_add(delay_us).div_ceil(GRAIN_US), datagram))
                }
            }
        }
        drop(seating);
        if !delayed.is_empty() {
            let line = self.line.get_or_insert_with(|| {
                let ((line, arrivals), socket, epoch) =
                    (mpsc::sync_channel(1024), Arc::clone(&self.socket), self.epoch);
                let thread = std::thread::Builder::new().name("lab-delay".into());
                thread.spawn(move || hold_back(&arrivals, &socket, epoch)).expect("a thread can be started");
                line
            });
            // That thread ends only when this wire is dropped.
            let _ = line.send(delayed);
        }
        transmit(&self.socket, prompt);
    }
}

fn hold_back(arrivals: &mpsc::Receiver<Vec<Delayed>>, socket: &Socket, epoch: Instant) {
    let (mut held, mut count) = (BTreeMap::<u64, Vec<Datagram>>::new(), 0);
    let wait =
        |grain: u64| Duration::from_micros(grain.saturating_mul(GRAIN_US)).saturating_sub(epoch.elapsed());
    loop {
        let patience = held.keys().next().map_or(Duration::MAX, |&grain| wait(grain));
        match arrivals.recv_timeout(patience) {
            Ok(batch) => {
                for (grain, datagram) in batch.into_iter().take(MAX_DELAYED_DATAGRAMS - count) {
                    held.entry(grain).or_default().push(datagram);
                    count += 1;
                }
            }
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        while let Some(due) = held.first_entry().filter(|first| wait(*first.key()).is_zero()) {
            count -= due.get().len();
            transmit(socket, due.remove());
        }
    }
}

fn transmit(socket: &Socket, batch: Vec<Datagram>) {
    if !batch.is_empty() {
        socket.lock().unwrap_or_else(PoisonError::into_inner).send(batch);
    }
}
