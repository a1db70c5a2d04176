//! The sending and the receiving thread.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, RwLock};
use rand::seq::SliceRandom;
use tessel_protocol::{Chain, ValidatorId};

use super::sending::Sending;
use super::{Counters, Datagram, Delivery, Intake, MAX_DATAGRAM_BYTES, Priority, Purpose, Seals};
use super::{Wire, socket};
use crate::NetworkSecret;

/// How soon an idle thread notices that it should stop.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Setup<'a> {
    pub chain: &'a Chain,
    pub me: ValidatorId,
    pub secret: &'a NetworkSecret,
    /// Where datagrams arrive.
    pub socket: Arc<UdpSocket>,
    /// Where they leave: usually a [`UdpWire`](super::UdpWire) on the same socket.
    pub wire: Box<dyn Wire>,
    /// The pace of shards, which sets that of all else.
    pub mbit_s: u32,
    pub counters: Arc<Counters>,
    /// Called on the receiving thread, so it must not block.
    pub deliver: Box<dyn FnMut(Vec<Delivery>) + Send>,
}

struct Shared {
    seals: Arc<Seals>,
    counters: Arc<Counters>,
    addresses: RwLock<Vec<Option<SocketAddr>>>,
    outbox: Mutex<Sending>,
    queued: Condvar,
    intake: Mutex<Intake>,
    stopping: AtomicBool,
}

/// A validator's end of the network. Dropping it stops its threads.
pub struct Transport {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Transport {
    pub fn start(setup: Setup) -> std::io::Result<Self> {
        let Setup { chain, me, secret, socket, wire, mbit_s, counters, deliver } = setup;
        socket::enlarge_buffers(&socket);
        socket.set_read_timeout(Some(IDLE_TIMEOUT))?;
        let clock_us = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        let seals = Arc::new(Seals::new(chain, me, secret, clock_us));
        let shared = Arc::new(Shared {
            addresses: RwLock::new(vec![None; chain.size()]),
            outbox: Mutex::new(Sending::new(chain.size(), mbit_s, Instant::now())),
            queued: Condvar::new(),
            intake: Mutex::new(Intake::new(Arc::clone(&seals), Arc::clone(&counters), Instant::now())),
            stopping: AtomicBool::new(false),
            seals,
            counters,
        });
        let (sender, receiver) = (Arc::clone(&shared), Arc::clone(&shared));
        let mut transport = Self { shared, threads: Vec::new() };
        let named = |name: &str| thread::Builder::new().name(name.into());
        transport.threads.push(named("udp-send").spawn(move || sender.send_all(wire))?);
        transport.threads.push(named("udp-receive").spawn(move || receiver.receive_all(&socket, deliver))?);
        Ok(transport)
    }

    /// Nothing is sent to a peer until it has an address.
    pub fn set_address(&self, peer: ValidatorId, address: SocketAddr) {
        if let Some(known) = self.shared.addresses.write().get_mut(peer.index()) {
            *known = Some(address);
        }
    }

    /// Queues a message, or drops it if too much is waiting or its asker has had its ration.
    pub fn send(&self, mut to: Vec<ValidatorId>, priority: Priority, purpose: Purpose, message: Bytes) {
        // In a fixed order the same peers would always hear last, and from everyone at once.
        to.shuffle(&mut rand::rng());
        let queued = self.shared.outbox.lock().push(to, priority, purpose, message, Instant::now());
        self.shared.counters.unsent_messages.add((!queued).into());
        self.shared.queued.notify_one();
    }

    /// Whether a request for history from `peer` is worth reading the disk for. If not, drop it: the
    /// peer has had its share for now, and will ask another.
    pub fn may_answer(&self, peer: ValidatorId) -> bool {
        self.shared.outbox.lock().may_answer(peer, Instant::now())
    }

    /// See [`Intake::invite`].
    pub fn invite(&self, peer: ValidatorId) {
        self.shared.intake.lock().invite(peer, Instant::now());
    }

    pub fn counters(&self) -> &Arc<Counters> {
        &self.shared.counters
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
        self.shared.queued.notify_one();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Shared {
    fn send_all(&self, mut wire: Box<dyn Wire>) {
        while !self.stopping.load(Relaxed) {
            let frames = self.due_frames();
            let addresses = self.addresses.read();
            let seal = |(to, frame): (ValidatorId, Bytes)| {
                Some(Datagram {
                    to,
                    address: (*addresses.get(to.index())?)?,
                    bytes: self.seals.seal(to, &frame)?,
                })
            };
            let batch: Vec<_> = frames.into_iter().filter_map(seal).collect();
            drop(addresses);
            if !batch.is_empty() {
                self.counters.sent_datagrams.add(batch.len());
                self.counters.sent_bytes.add(batch.iter().map(|datagram| datagram.bytes.len()).sum());
                wire.send(batch);
            }
        }
    }

    /// A batch of frames, or none after waiting for some.
    fn due_frames(&self) -> Vec<(ValidatorId, Bytes)> {
        let (mut outbox, now) = (self.outbox.lock(), Instant::now());
        let frames: Vec<_> = std::iter::from_fn(|| outbox.pop(now)).take(socket::BATCH_DATAGRAMS).collect();
        if frames.is_empty() {
            let pause = outbox.pause(now).unwrap_or(IDLE_TIMEOUT);
            self.queued.wait_for(&mut outbox, pause);
        }
        frames
    }

    fn receive_all(&self, socket: &UdpSocket, mut deliver: Box<dyn FnMut(Vec<Delivery>) + Send>) {
        let mut buffers = vec![[0; MAX_DATAGRAM_BYTES + 1]; socket::BATCH_DATAGRAMS];
        while !self.stopping.load(Relaxed) {
            // On a socket that is not connected, an error is a time-out or a signal.
            let lengths = socket::receive(socket, &mut buffers).unwrap_or_default();
            let (mut intake, now) = (self.intake.lock(), Instant::now());
            let datagrams = buffers.iter_mut().zip(lengths).map(|(buffer, length)| &mut buffer[..length]);
            let deliveries: Vec<_> = datagrams.filter_map(|datagram| intake.receive(datagram, now)).collect();
            let (notices, holdings) = (intake.take_notices(now), intake.take_holdings());
            drop(intake);
            if !notices.is_empty() || !holdings.is_empty() {
                let mut outbox = self.outbox.lock();
                notices.into_iter().for_each(|(to, frame)| outbox.push_notice(to, frame, now));
                holdings.iter().for_each(|(peer, holding)| outbox.complete(*peer, holding, now));
                self.queued.notify_one();
            }
            if !deliveries.is_empty() {
                deliver(deliveries);
            }
        }
    }
}
