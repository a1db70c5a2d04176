//! The thread that runs the [`Directory`], keeps what it learns on disk, and says what is amiss.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tessel_network::directory::{Announcement, Directory, Effect, Entry, TICK, Takeover, Whereabouts};
use tessel_network::transport::Transport;
use tessel_network::{Versions, reachable};
use tessel_protocol::{ValidatorId, encode};

use crate::{files, handle::Handle, remote::Herald};

/// A peer can move often, and each write is synced.
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// The core reads the copy four times in a slot.
const COPY_EVERY: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(60);

type Announcements = Vec<(ValidatorId, Announcement)>;

#[derive(Clone)]
pub(super) struct Greeter {
    pub directory: Arc<Mutex<Directory>>,
    pub transport: Arc<Transport>,
    pub local: SocketAddr,
    pub node: Handle,
    /// Holds the peers' announcements.
    pub file: PathBuf,
}

/// Dropping it stops the thread, which then no longer holds the socket.
pub(super) struct Running {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    stopping: AtomicBool,
    /// A copy, so that the core thread never waits while a signature is checked.
    entries: ArcSwap<BTreeMap<ValidatorId, Entry>>,
    displaced_to: Mutex<Option<SocketAddr>>,
}

impl Greeter {
    /// Takes up what earlier runs knew. Without it the members are found again, so no damage is fatal.
    pub fn recall(&self) {
        let announcements: Announcements = read(&self.file);
        announcements.into_iter().for_each(|(peer, it)| _ = self.directory.lock().adopt(peer, Some(it)));
        self.directory.lock().list_again(read(&self.file_of_whereabouts()));
    }

    fn file_of_whereabouts(&self) -> PathBuf {
        self.file.with_extension("last")
    }

    pub fn start(self) -> Result<Running> {
        self.carry_out();
        let shared = Arc::new(Shared::default());
        let seen = Arc::clone(&shared);
        let thread = thread::Builder::new().name("greeter".into()).spawn(move || self.run(&seen))?;
        Ok(Running { shared, thread: Some(thread) })
    }

    fn run(&self, shared: &Shared) {
        let mut saved = (self.announcements(), Whereabouts::new());
        let [mut copy_at, mut save_at, mut warn_at] = [Instant::now(); 3];
        // One that is new at its address is not sent to at once.
        let settled_at = Instant::now() + WARN_EVERY / 2;
        while !shared.stopping.load(Relaxed) {
            let now = Instant::now();
            self.directory.lock().tick(now);
            self.directory.lock().sound(Instant::now(), self.node.clock());
            self.carry_out();
            if copy_at <= now {
                self.copy_to(shared);
                copy_at = now + COPY_EVERY;
            }
            if save_at <= now {
                self.save(&mut saved);
                save_at = now + SAVE_EVERY;
            }
            if warn_at <= now && self.warn(settled_at <= now) {
                warn_at = now + WARN_EVERY;
            }
            while let Some(patience) = TICK.checked_sub(now.elapsed())
                && let Some((from, note)) = self.transport.next_note(patience)
            {
                self.directory.lock().receive(from, &note, Instant::now());
                self.carry_out();
            }
        }
        self.save(&mut saved);
    }

    fn copy_to(&self, shared: &Shared) {
        let directory = self.directory.lock();
        if !directory.entries().eq(shared.entries.load().iter().map(|(&id, it)| (id, it))) {
            shared.entries.store(Arc::new(directory.entries().map(|(id, it)| (id, it.clone())).collect()));
        }
        *shared.displaced_to.lock() = directory.displaced_to();
    }

    pub fn carry_out(&self) {
        let (effects, local) = (self.directory.lock().take_effects(), self.local);
        for effect in effects {
            match effect {
                Effect::Send { to, address, note } => reachable(address, local)
                    .into_iter()
                    .for_each(|it| self.transport.send_note(to, it, &note)),
                Effect::Call { to, address } => {
                    reachable(address, local).into_iter().for_each(|it| self.transport.call(to, it))
                }
                Effect::Credit { peer, address } => {
                    reachable(address, local).into_iter().for_each(|it| self.transport.credit(peer, it))
                }
                Effect::Route { peer, address } => match reachable(address, local) {
                    Some(address) => self.transport.set_address(peer, address),
                    None => tracing::warn!(%peer, "{local} cannot reach {address}; listen on IPv6"),
                },
            }
        }
    }

    fn announcements(&self) -> Announcements {
        self.directory.lock().entries().filter_map(|(peer, entry)| Some((peer, entry.announced?))).collect()
    }

    fn save(&self, (announced, whereabouts): &mut (Announcements, Whereabouts)) {
        write_if_new(&self.file, self.announcements(), announced);
        let known = self.directory.lock().whereabouts();
        write_if_new(&self.file_of_whereabouts(), known, whereabouts);
    }

    /// Says whether there was anything to warn of.
    fn warn(&self, is_settled: bool) -> bool {
        let directory = self.directory.lock();
        let releases = directory.entries().filter_map(|(peer, entry)| Some((peer, entry.release.as_ref()?)));
        let mut unsuited = releases.filter(|(_, release)| !Versions::OWN.suits(release.wire));
        let first = unsuited.next().map(|(peer, release)| (peer, release.clone(), 1 + unsuited.count()));
        let elsewhere = directory.entries().filter(|(_, entry)| is_settled && entry.sends_elsewhere).count();
        drop(directory);
        if let Some((peer, release, peers)) = &first {
            tracing::warn!(
                peers,
                "validator {peer} is incompatible: its release {} {}, and this one {}; upgrade the older of the two",
                release.name,
                release.wire,
                Versions::OWN
            );
        }
        if elsewhere > 0 {
            tracing::warn!(
                peers = elsewhere,
                "peers send to another address than the one that this validator announces: check `address` in its \
                 config, and that no copy of it still runs at the old one"
            );
        }
        first.is_some() || elsewhere > 0
    }
}

impl Herald for Greeter {
    fn announce(&self, takeover: Takeover) {
        self.transport.begin_run();
        self.directory.lock().take_over(takeover, Instant::now());
        self.carry_out();
    }

    fn is_followed(&self) -> bool {
        self.directory.lock().is_followed(Instant::now())
    }

    fn is_unheard(&self) -> bool {
        self.node.status().validator.is_some() && self.directory.lock().is_unheard()
    }
}

fn read<T: BorshDeserialize + Default>(file: &Path) -> T {
    let read = || anyhow::Ok(borsh::from_slice(&files::read(file)?)?);
    let warn = |error: &anyhow::Error| tracing::warn!("ignoring {}: {error:#}", file.display());
    file.exists().then(read).and_then(|saved| saved.inspect_err(warn).ok()).unwrap_or_default()
}

fn write_if_new<T: BorshSerialize + PartialEq>(file: &Path, known: T, saved: &mut T) {
    if known != *saved {
        match files::overwrite(file, &encode(&known)) {
            Ok(()) => *saved = known,
            Err(error) => tracing::warn!("the peers' addresses are not saved: {error:#}"),
        }
    }
}

impl Running {
    pub fn displaced_to(&self) -> Option<SocketAddr> {
        *self.shared.displaced_to.lock()
    }

    /// What is known of each validator.
    pub fn entries(&self) -> Arc<BTreeMap<ValidatorId, Entry>> {
        self.shared.entries.load_full()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
        self.thread.take().into_iter().for_each(|thread| drop(thread.join()));
    }
}
