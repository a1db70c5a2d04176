//! One real validator of 1,200, with its threads, socket, disk and signatures, among played peers.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tessel_node::{Hooks, Node, devnet};
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::{Event, Fault, Input, Machine, Message, Output, Status};
use tessel_store::Store;

use crate::history::{History, VALIDATORS};
use crate::peers::{Peers, Tap, VICTIM, holder};

/// A name that starts like this takes as long to fail as glibc waits for a silent server. All others are loopback.
pub const SILENT: &str = "a-silent";

/// What the victim's replica was handed, and what it did.
#[derive(Default)]
pub struct Seen {
    /// In CPU time, so that a busy machine does not count.
    pub longest_step: Duration,
    /// The number and the arrival of each `Message::Received`, which serve as probes.
    pub probes: Vec<(u32, Instant)>,
    /// When a body of noise had been put together, and was found to be that.
    pub rebuilt: Option<Instant>,
}

struct Observer(Box<dyn Machine>, Arc<Mutex<Seen>>);

impl Machine for Observer {
    fn handle(&mut self, now: Time, input: Input, out: &mut Vec<Output>) -> Result<(), Fault> {
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        if let Input::Message { message, .. } = &input
            && let Message::Ask(tessel_replica::Request::Proposal { round }) = **message
        {
            self.1.lock().probes.push((round.0, Instant::now()));
        }
        let (began, handled) = (cpu(), self.0.handle(now, input, out));
        let mut seen = self.1.lock();
        seen.longest_step = seen.longest_step.max(cpu() - began);
        if out.iter().any(|output| matches!(output, Output::Event(Event::Invalid { .. }))) {
            seen.rebuilt.get_or_insert_with(Instant::now);
        }
        handled
    }

    fn deadline(&self) -> Time {
        self.0.deadline()
    }

    fn status(&self) -> Status {
        self.0.status()
    }

    fn payer(&self, sender: ValidatorId) -> Option<ValidatorId> {
        self.0.payer(sender)
    }

    fn check(&self) -> Result<(), String> {
        self.0.check()
    }
}

pub struct World {
    pub node: Node,
    pub peers: Arc<Peers>,
    pub seen: Arc<Mutex<Seen>>,
    _folder: tempfile::TempDir,
}

pub fn address_of(peer: u16) -> SocketAddr {
    ([127, 0, 0, 1], 40_000 + peer).into()
}

impl World {
    /// The victim has missed the whole history.
    pub fn behind(history: &History) -> Self {
        Self::new(history, false, |_| "127.0.0.1".into())
    }

    /// `host` is what the peers file says of each peer.
    pub fn new(history: &History, is_level: bool, host: impl Fn(u16) -> String) -> Self {
        let (net, folder) = (&history.net, tempfile::tempdir().unwrap());
        let victim = devnet::free_addresses(1).unwrap()[0];
        let listed: Vec<_> =
            (0..VALIDATORS).map(|id| format!("{}:{}", host(id), address_of(id).port())).collect();
        net.write_shared(folder.path(), &listed).unwrap();
        let config = net
            .write_home(&devnet::home(folder.path(), VICTIM), VICTIM, &devnet::config(victim, victim))
            .unwrap();
        if is_level {
            history.write(&Store::open(config.store_path(), net.chain.id()).unwrap(), true);
        }
        let (peers, seen) = (Peers::new(history, VICTIM, victim), Arc::<Mutex<Seen>>::default());
        let ((tap, tapped), players, holder, shared) =
            (mpsc::channel(), Arc::clone(&peers), holder(history), Arc::clone(&seen));
        thread::spawn(move || players.play(holder, &tapped));
        let hooks = Hooks {
            machine: Box::new(move |machine, _, _| Box::new(Observer(machine, shared))),
            wire: Box::new(move |_| Box::new(Tap(tap))),
            look_up: Arc::new(|name| {
                name.starts_with(SILENT).then(|| sleep(Duration::from_secs(10)));
                Vec::from_iter((!name.starts_with(SILENT)).then_some(address_of(0)))
            }),
            ..Hooks::default()
        };
        Self { node: Node::start(config, hooks).unwrap(), peers, seen, _folder: folder }
    }

    /// How long until `is_done`, if that is within a minute.
    pub fn time(&self, is_done: impl Fn(&Self) -> bool) -> Option<Duration> {
        let began = Instant::now();
        while !is_done(self) {
            if began.elapsed() > Duration::from_secs(60) {
                return None;
            }
            sleep(Duration::from_millis(2));
        }
        Some(began.elapsed())
    }

    /// Has each of the 399 colluders `attack` so many times a second while `measure` runs. That returns the bytes sent.
    pub fn under_attack<T>(
        &self,
        per_second: u32,
        attack: impl Fn(u16) -> usize + Sync,
        measure: impl FnOnce() -> T,
    ) -> (T, f64) {
        let (is_over, began) = (AtomicBool::new(false), Instant::now());
        thread::scope(|scope| {
            let attacker = scope.spawn(|| {
                let turns = (0u32..).take_while(|_| !is_over.load(Relaxed));
                let take_turn = |turn: u32| {
                    if turn.is_multiple_of(21) {
                        sleep(
                            (Duration::from_secs(1) * turn / (399 * per_second))
                                .saturating_sub(began.elapsed()),
                        );
                    }
                    attack((turn % 399) as u16)
                };
                8e-6 * turns.map(take_turn).sum::<usize>() as f64 / began.elapsed().as_secs_f64()
            });
            let measured = measure();
            is_over.store(true, Relaxed);
            (measured, attacker.join().unwrap())
        })
    }
}
