//! The sending and the receiving thread.

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tessel_protocol::{Chain, ValidatorId};

use super::frame::{Width, is_notice, note_frame, padded_probe, whole_frame};
use super::paths::Paths;
use super::{Counters, Datagram, Delivery, Intake, Listener, Priority, Purpose, Rate, Seals};
use super::{Departure, Mtu, Outbox, Parcel, Wire, socket};
use crate::NetworkSecret;

/// How soon an idle thread notices that it should stop.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// Half of the votes of release 0.3.0 seem able to wait. So nothing rests for this long after one has come.
const MIXED: Duration = Duration::from_secs(8);
/// Notes that may wait for the directory. Any more are lost.
const WAITING_NOTES: usize = 4_096;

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

/// A frame on its way out. None is empty, so that stands for a call.
#[derive(Clone)]
struct Outgoing {
    bytes: Bytes,
    can_wait: bool,
    /// It is of a kind that goes in the [longest packets](Mtu) that its path takes.
    is_shard: bool,
}

impl From<Bytes> for Outgoing {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, can_wait: false, is_shard: false }
    }
}

/// A message's frames.
impl Parcel for Vec<Outgoing> {
    type Frame = Outgoing;

    fn bytes(&self) -> usize {
        self.iter().map(Self::frame_bytes).sum()
    }

    fn cut(self) -> Self {
        self
    }

    fn frame_bytes(frame: &Outgoing) -> usize {
        frame.bytes.len()
    }
}

struct Shared {
    seals: Arc<Seals>,
    counters: Arc<Counters>,
    rate: Mutex<Rate>,
    paths: Mutex<Paths>,
    /// The peers that are no founders. It is locked only within `paths`, or alone.
    joined: Mutex<BTreeSet<ValidatorId>>,
    outbox: Mutex<Outbox<Vec<Outgoing>>>,
    /// They have addresses of their own, and the directory paces them.
    notes: Mutex<Vec<(ValidatorId, SocketAddr, Outgoing)>>,
    /// Held from the opening of a batch of datagrams until their delivery.
    receiving: Mutex<()>,
    highest_stranger: Mutex<Option<ValidatorId>>,
    queued: Condvar,
    /// See [`Sender::set_eager`].
    is_eager: AtomicBool,
    /// See [`Sender::end_rest`].
    ends_rest: AtomicBool,
    /// A new run is to be drawn before anything more leaves the outbox. It changes only under that one's lock.
    owes_new_run: AtomicBool,
    mbit_s: u32,
    stopping: AtomicBool,
}

/// A validator's end of the network. Dropping it stops its threads.
pub struct Transport {
    shared: Arc<Shared>,
    notes: Mutex<mpsc::Receiver<(ValidatorId, Bytes)>>,
    threads: Vec<JoinHandle<()>>,
}

impl Transport {
    pub fn start(setup: Setup) -> std::io::Result<Self> {
        let Setup { chain, me, secret, socket, wire, mbit_s, counters, deliver } = setup;
        socket::enlarge_send_buffer(&socket);
        let listener = Listener::new(socket);
        let seals = Arc::new(Seals::new(chain, me, secret, clock_us()));
        let shared = Arc::new(Shared {
            rate: Mutex::new(Rate::of(chain)),
            paths: Mutex::new(Paths::new(chain.peers().width())),
            outbox: Mutex::new(Outbox::new(chain.peers().width(), mbit_s, Instant::now())),
            joined: Mutex::new(joined(chain)),
            notes: Mutex::default(),
            receiving: Mutex::default(),
            highest_stranger: Mutex::default(),
            queued: Condvar::new(),
            is_eager: AtomicBool::new(false),
            ends_rest: AtomicBool::new(false),
            owes_new_run: AtomicBool::new(false),
            mbit_s,
            stopping: AtomicBool::new(false),
            seals,
            counters,
        });
        let (sender, receiver) = (Arc::clone(&shared), Arc::clone(&shared));
        let (noted, notes) = mpsc::sync_channel(WAITING_NOTES);
        let mut transport = Self { shared, notes: Mutex::new(notes), threads: Vec::new() };
        let named = |name: &str| thread::Builder::new().name(name.into());
        transport.threads.push(named("udp-send").spawn(move || sender.send_all(wire))?);
        transport
            .threads
            .push(named("udp-receive").spawn(move || receiver.receive_all(listener, deliver, &noted))?);
        Ok(transport)
    }

    /// Takes the parameters and the peers of a new epoch. Once it returns, nothing more is delivered from a key whose
    /// number has gone to another.
    pub fn follow(&self, chain: &Chain) {
        *self.shared.rate.lock() = Rate::of(chain);
        *self.shared.joined.lock() = joined(chain);
        self.shared.paths.lock().widen(chain.peers().width());
        self.shared.outbox.lock().widen(chain.peers().width());
        let reassigned = self.shared.seals.reassigned(chain);
        let _receiving = (!reassigned.is_empty()).then(|| self.shared.receiving.lock());
        reassigned.into_iter().for_each(|peer| self.shared.paths.lock().forget(peer));
        self.shared.seals.admit(chain, |_| true);
    }

    /// Goes on as after a restart: what waits is dropped, and all that follows is of another run. It is also numbered
    /// from the clock, and so above whatever another node with this key has sent.
    pub fn begin_run(&self) {
        let Shared { outbox, seals, owes_new_run, mbit_s, .. } = &*self.shared;
        let (mut outbox, width, clock_us) = (outbox.lock(), seals.validators(), clock_us());
        *outbox = Outbox::new(width, *mbit_s, Instant::now());
        (0..width as u16).for_each(|peer| seals.skip_past(ValidatorId(peer), clock_us));
        owes_new_run.store(true, Relaxed);
    }

    /// Nothing is sent to a peer until it has an address.
    pub fn set_address(&self, peer: ValidatorId, address: SocketAddr) {
        self.shared.paths.lock().set_address(peer, address, Instant::now());
    }

    /// See [`Effect::Credit`](crate::directory::Effect::Credit).
    pub fn credit(&self, peer: ValidatorId, address: SocketAddr) {
        self.shared.paths.lock().on_proved(peer, address);
    }

    /// Queues a message for these peers in turn, or drops it if it is too long, too much is waiting, or its asker has had its ration.
    pub fn send(&self, to: Vec<ValidatorId>, priority: Priority, purpose: Purpose, message: Bytes) {
        self.shared.send(to, priority, purpose, message, false);
    }

    pub fn sender(&self) -> Sender {
        Sender(Arc::clone(&self.shared))
    }

    /// Sends one of the directory's notes, to an address that need not be the peer's.
    pub fn send_note(&self, to: ValidatorId, address: SocketAddr, note: &[u8]) {
        self.send_at(to, address, note_frame(note));
    }

    /// Sends a [call](Seals::call) to an address that this number has had.
    pub fn call(&self, to: ValidatorId, address: SocketAddr) {
        self.send_at(to, address, Bytes::new());
    }

    fn send_at(&self, to: ValidatorId, address: SocketAddr, frame: Bytes) {
        // With this held, the sending thread is not between its look at the notes and its sleep.
        let _outbox = self.shared.outbox.lock();
        self.shared.notes.lock().push((to, address, frame.into()));
        self.shared.queued.notify_one();
    }

    /// The next note for the directory, and who sealed it.
    pub fn next_note(&self, patience: Duration) -> Option<(ValidatorId, Bytes)> {
        self.notes.lock().recv_timeout(patience).ok()
    }

    /// See [`Intake::highest_stranger`].
    pub fn highest_stranger(&self) -> Option<ValidatorId> {
        *self.shared.highest_stranger.lock()
    }

    pub fn counters(&self) -> &Arc<Counters> {
        &self.shared.counters
    }
}

fn clock_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64)
}

fn joined(chain: &Chain) -> BTreeSet<ValidatorId> {
    chain.peers().newer_than(chain.at_genesis().members()).collect()
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
        self.shared.queued.notify_one();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Sends like its [`Transport`], and does not keep that running. So the transport's own threads may hold one.
pub struct Sender(Arc<Shared>);

impl Sender {
    /// A message that `can_wait` does not wake a busy receiver, and lies in its [`Listener`] for up to 36 ms.
    pub fn send(
        &self,
        to: Vec<ValidatorId>,
        priority: Priority,
        purpose: Purpose,
        message: Bytes,
        can_wait: bool,
    ) {
        self.0.send(to, priority, purpose, message, can_wait);
    }

    /// What the paths of at least half of this node's shards take.
    pub fn usual_mtu(&self) -> Mtu {
        self.0.paths.lock().usual_mtu(Instant::now())
    }

    /// Has such messages read as soon as the present deliveries are over, since one of those needs them.
    pub fn end_rest(&self) {
        self.0.ends_rest.store(true, Relaxed);
    }

    /// Says whether this node reads such messages as soon as others, from its next read on.
    pub fn set_eager(&self, is_eager: bool) {
        self.0.is_eager.store(is_eager, Relaxed);
    }
}

impl Shared {
    fn send(
        &self,
        to: Vec<ValidatorId>,
        priority: Priority,
        purpose: Purpose,
        message: Bytes,
        can_wait: bool,
    ) {
        let is_shard = priority == Priority::Block && matches!(purpose, Purpose::Own | Purpose::Relay { .. });
        let now = Instant::now();
        let queue = |to: Vec<ValidatorId>, cut: &dyn Fn() -> Vec<Bytes>| {
            if !to.is_empty() {
                let frames =
                    Vec::from_iter(cut().into_iter().map(|bytes| Outgoing { bytes, can_wait, is_shard }));
                let queued =
                    !frames.is_empty() && self.outbox.lock().push(to, priority, purpose, frames, now);
                self.counters.unsent_messages.add((!queued).into());
            }
        };
        let (whole, rest) = match message.len() {
            bytes if bytes <= Width::Narrow.whole_bytes() => (to, Vec::new()),
            bytes if is_shard => {
                let paths = self.paths.lock();
                to.into_iter().partition(|&peer| {
                    bytes <= paths.mtu(peer, now).message_bytes() && self.seals.width(peer) == Width::Narrow
                })
            }
            _ => (Vec::new(), to),
        };
        let (wide, narrow) = rest.into_iter().partition(|&peer| self.seals.width(peer) == Width::Wide);
        queue(whole, &|| vec![whole_frame(priority, &message)]);
        queue(narrow, &|| Width::Narrow.cut(priority, &message));
        queue(wide, &|| Width::Wide.cut(priority, &message));
        self.queued.notify_one();
    }

    fn send_all(&self, mut wire: Box<dyn Wire>) {
        while !self.stopping.load(Relaxed) {
            let seal = |(to, address, Outgoing { bytes, can_wait, .. })| {
                let is_unproved = self.paths.lock().address(to) != Some(address);
                let bytes = match bytes.is_empty() {
                    true => self.seals.call(),
                    false => self.seals.seal_marked(to, &bytes, can_wait)?,
                };
                Some(Datagram { to, address, bytes, is_unproved })
            };
            let batch: Vec<_> =
                self.address(self.due_frames(wire.release())).into_iter().filter_map(seal).collect();
            if !batch.is_empty() {
                self.counters.sent_datagrams.add(batch.len());
                self.counters.sent_bytes.add(batch.iter().map(|datagram| datagram.bytes.len()).sum());
                wire.send(batch);
            }
        }
    }

    /// Leaves out the answers that their path has no credit for, and adds the probes that renew it.
    /// A notice needs no credit: it is no longer than what called it forth.
    fn address(&self, due: Vec<Departure<Outgoing>>) -> Vec<(ValidatorId, SocketAddr, Outgoing)> {
        let mut frames = std::mem::take(&mut *self.notes.lock());
        let (mut paths, now) = (self.paths.lock(), Instant::now());
        let joined = self.joined.lock();
        for Departure { to, frame, is_answer } in due {
            let Some(address) = paths.address(to) else { continue };
            if is_answer && !is_notice(&frame.bytes) {
                frames.extend(paths.probe(to, now).map(|probe| (to, address, probe.frame().into())));
                if !paths.spend(to, frame.bytes.len()) {
                    continue;
                }
            } else if !is_answer && joined.contains(&to) {
                frames.extend(paths.probe(to, now).map(|probe| (to, address, probe.frame().into())));
                if !paths.tolerates(to, now) {
                    continue;
                }
            }
            if frame.is_shard && self.seals.width(to) == Width::Narrow {
                let probe =
                    |(mtu, token)| (to, address, Outgoing { bytes: padded_probe(mtu, token), ..frame });
                frames.extend(paths.try_mtu(to, now).into_iter().map(probe));
            }
            frames.push((to, address, frame));
        }
        frames
    }

    /// A batch of frames, or none after waiting for some, until the `alarm` at most.
    fn due_frames(&self, alarm: Option<Instant>) -> Vec<Departure<Outgoing>> {
        let (mut outbox, now) = (self.outbox.lock(), Instant::now());
        if self.owes_new_run.swap(false, Relaxed) {
            self.seals.draw_new_run();
        }
        let frames: Vec<_> = std::iter::from_fn(|| outbox.pop(now)).take(socket::BATCH_DATAGRAMS).collect();
        if frames.is_empty() && self.notes.lock().is_empty() {
            let pause = outbox.pause(now).unwrap_or(IDLE_TIMEOUT);
            self.queued.wait_until(&mut outbox, alarm.into_iter().fold(now + pause, Instant::min));
        }
        frames
    }

    fn receive_all(
        &self,
        mut listener: Listener,
        mut deliver: Box<dyn FnMut(Vec<Delivery>) + Send>,
        noted: &mpsc::SyncSender<(ValidatorId, Bytes)>,
    ) {
        let mut intake = Intake::new(Arc::clone(&self.seals), Arc::clone(&self.counters), Instant::now());
        let mut eager_until = Instant::now();
        while !self.stopping.load(Relaxed) {
            listener.set_eager(self.is_eager.load(Relaxed) || Instant::now() < eager_until);
            listener.wait(IDLE_TIMEOUT);
            let _receiving = self.receiving.lock();
            let (now, mut deliveries) = (Instant::now(), Vec::new());
            intake.rate = *self.rate.lock();
            listener.read(|datagram| deliveries.extend(intake.receive(datagram, now)));
            *self.highest_stranger.lock() = intake.highest_stranger();
            intake.take_echoes().into_iter().for_each(|(peer, token)| self.paths.lock().on_echo(peer, token));
            intake.take_notes().into_iter().for_each(|note| drop(noted.try_send(note)));
            for (to, notice) in [intake.take_notices(), intake.take_challenges()].concat() {
                self.outbox.lock().push(
                    vec![to],
                    Priority::Urgent,
                    Purpose::Answer,
                    vec![notice.into()],
                    now,
                );
                self.queued.notify_one();
            }
            for urgent in deliveries.iter().filter(|it| it.priority == Priority::Urgent) {
                listener.hurry();
                if self.seals.width(urgent.from) == Width::Wide {
                    eager_until = now + MIXED;
                }
            }
            if !deliveries.is_empty() {
                deliver(deliveries);
            }
            if self.ends_rest.swap(false, Relaxed) {
                listener.end_rest();
            }
        }
    }
}
