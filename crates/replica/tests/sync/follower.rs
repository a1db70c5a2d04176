//! A real follower with one worker and a disk, whose upstreams are played by a function.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::{io, path::Path};

use tessel_protocol::{Time, ValidatorId};
use tessel_replica::{
    Description, FinalBlock, Input, Machine, Message, Output, Recipients, Replica, Request,
};
use tessel_replica::{Errand, Found, Job, Lack, Role, Settings, Setup};
use tessel_store::{MemoryFs, Options, Store, StoreError, fs::Call};

use crate::history::{Block, History, challenge_for};

pub const ARCHIVE: Option<u32> = None;
pub const PRUNING: Option<u32> = Some(21_600);
const SYNC_MS: u64 = 2;

/// A disk that loses power once its log has taken a given number of writes.
#[derive(Default)]
pub struct Disk {
    pub files: Arc<MemoryFs>,
    pub writes_left: AtomicU32,
    pub body_reads: AtomicU32,
    /// The next body that is read seems to be missing.
    pub hides_a_body: AtomicBool,
}

impl Disk {
    fn new() -> Arc<Self> {
        let disk = Arc::new(Self { writes_left: u32::MAX.into(), ..Self::default() });
        let weak = Arc::downgrade(&disk);
        disk.files.set_hook(move |call, path| weak.upgrade().map_or(Ok(()), |disk| disk.allow(call, path)));
        disk
    }

    fn allow(&self, call: Call, path: &Path) -> io::Result<()> {
        let in_log = path.starts_with("store/log");
        // Each read of a body opens its file.
        if call == Call::Open && (in_log || path.starts_with("store/eras")) {
            self.body_reads.fetch_add(1, Relaxed);
            if self.hides_a_body.swap(false, Relaxed) {
                return Err(io::ErrorKind::NotFound.into());
            }
        }
        let is_frame = in_log && matches!(call, Call::Write(_));
        let taken = self.writes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(is_frame.into()));
        taken.map(drop).map_err(|_| io::Error::other("no power"))
    }
}

pub struct Follower<'a> {
    history: &'a History,
    upstreams: u16,
    pub settings: Settings,
    pub disk: Arc<Disk>,
    pub store: Store,
    /// Whether a restart opens the store as a running node does.
    pub heals: bool,
    pub replica: Replica,
    pub now: Time,
    /// The round trip to each upstream.
    pub round_trips_ms: Vec<u64>,
    pub sync_ms: u64,
    /// As on a real link: with this many requests for pieces under way to an upstream, more are lost.
    pub most_calls: usize,
    /// Those under way, each with its upstream and when it ends.
    calls: Vec<(ValidatorId, Request, Time)>,
    /// Inputs on their way, by time of arrival.
    agenda: BTreeMap<Time, Vec<Input>>,
    worker_free: Time,
    pub jobs: u32,
    /// If this is set, the next job is left to the test, as if another worker had it.
    pub holds_a_job: bool,
    pub held: Option<Job>,
    pub reported: Vec<Arc<FinalBlock>>,
    pub lacks: Vec<Lack>,
    pub damaged: Vec<u32>,
    pub found: BTreeMap<u64, Found>,
    /// Those whose own requests it has answered.
    pub served: Vec<ValidatorId>,
}

impl<'a> Follower<'a> {
    /// Starts on an empty disk, just after the history's last slot.
    pub fn new(history: &'a History, upstreams: u16, keep_bodies: Option<u32>) -> Self {
        let last = history.chain.slot_of(history.blocks.last().unwrap().header.beat);
        Self::starting_at(history.chain.start_of(last + 1), history, upstreams, keep_bodies)
    }

    pub fn starting_at(now: Time, history: &'a History, upstreams: u16, keep_bodies: Option<u32>) -> Self {
        let disk = Disk::new();
        let store = Store::new(disk.files.clone(), history.chain.id()).unwrap();
        let settings = Settings { keep_bodies, limits: history.limits, ..Settings::default() };
        Self {
            replica: start(history, &store, upstreams, settings.clone(), now),
            history,
            upstreams,
            settings,
            disk,
            store,
            heals: false,
            now,
            round_trips_ms: vec![50; upstreams.into()],
            sync_ms: SYNC_MS,
            most_calls: usize::MAX,
            calls: Vec::new(),
            agenda: BTreeMap::new(),
            worker_free: now,
            jobs: 0,
            holds_a_job: false,
            held: None,
            reported: Vec::new(),
            lacks: Vec::new(),
            damaged: Vec::new(),
            found: BTreeMap::new(),
            served: Vec::new(),
        }
    }

    pub fn restart(&mut self) {
        self.disk.writes_left.store(u32::MAX, Relaxed);
        self.agenda.clear();
        let options = Options { is_threaded: false, salt: 0, heals: self.heals, ..Options::default() };
        let (files, chain) = (self.disk.files.clone(), self.history.chain.id());
        self.store = Store::open_on(files, "store".as_ref(), chain, None, options).unwrap();
        self.replica = start(self.history, &self.store, self.upstreams, self.settings.clone(), self.now);
    }

    /// What is on its way then comes at once.
    pub fn set_clock(&mut self, now: Time) {
        let inputs = std::mem::take(&mut self.agenda).into_values().flatten().collect();
        (self.now, self.worker_free) = (now, now);
        self.agenda.insert(now, inputs);
    }

    /// It draws a challenge, which only the block of this slot can meet.
    pub fn draw_for(&mut self, slot: u32) {
        self.schedule(self.now, Input::Challenges { own: challenge_for(slot), others: Vec::new() });
    }

    pub fn height(&self) -> u32 {
        self.replica.status().height.0
    }

    /// The heights up to its own that it passed over by snapshots.
    pub fn holes(&self) -> Vec<u32> {
        let is_hole = |block: &&Block| self.store.body(&block.header.checkpoint()).unwrap().is_none();
        let passed = self.history.blocks[..self.height() as usize].iter();
        passed.filter(is_hole).map(|block| block.header.height.0).collect()
    }

    /// A message that it has not asked for.
    pub fn tell(&mut self, from: u16, message: Message) {
        self.schedule(self.now, Input::Message { from: ValidatorId(from), message: message.into() });
    }

    /// `upstream` answers for each upstream by its number. After a power cut the follower starts again.
    pub fn run(&mut self, ms: u64, mut upstream: impl FnMut(u16, &Request) -> Option<Message>) {
        let end = self.now + ms;
        while self.now < end {
            let due = self.agenda.keys().copied().chain([self.replica.deadline(), end]).min().unwrap();
            self.now = due.max(self.now + 1);
            let later = self.agenda.split_off(&(self.now + 1));
            let arrived = std::mem::replace(&mut self.agenda, later).into_values().flatten();
            if arrived.chain([Input::Tick]).try_for_each(|input| self.step(input, &mut upstream)).is_err() {
                self.restart();
            }
        }
    }

    /// Runs until an errand has its answer.
    pub fn seek(
        &mut self,
        errand: Errand,
        mut upstream: impl FnMut(u16, &Request) -> Option<Message>,
    ) -> Found {
        let due = self.now + 9 * self.history.chain.slot_ms();
        self.schedule(self.now, Input::Errand { ticket: 0, errand });
        while self.found.is_empty() && self.now < due {
            self.run(10, &mut upstream);
        }
        self.found.remove(&0).expect("an errand is answered in time")
    }

    fn step(
        &mut self,
        input: Input,
        upstream: &mut impl FnMut(u16, &Request) -> Option<Message>,
    ) -> Result<(), StoreError> {
        let mut outputs = Vec::new();
        self.replica.handle(self.now, input, &mut outputs).unwrap();
        for output in outputs {
            match output {
                Output::Work(job) if std::mem::take(&mut self.holds_a_job) => self.held = Some(job),
                Output::Work(job) => {
                    self.jobs += 1;
                    self.worker_free = self.worker_free.max(self.now) + cost_ms(&job);
                    self.schedule(self.worker_free, Input::Done(job.run()));
                }
                Output::Write(batch) => {
                    self.store
                        .write(batch)
                        .inspect_err(|error| assert!(matches!(error, StoreError::Io(_)), "{error}"))?;
                    self.schedule(self.now + self.sync_ms, Input::Written);
                }
                Output::Reported(block) => self.reported.push(block),
                Output::Lacking(lack) => self.lacks.push(lack),
                Output::Damaged(heights) => self.damaged.extend(heights.start().0..=heights.end().0),
                Output::Errand { ticket, found } => assert!(self.found.insert(ticket, found).is_none()),
                Output::Send { to: Recipients::One(peer), message } => match &*message {
                    Message::Ask(request) if !self.call(peer, request) => {}
                    Message::Ask(request) => {
                        if let Some(answer) = upstream(peer.0, request) {
                            let arrival = self.now + self.round_trips_ms[peer.index()];
                            self.schedule(arrival, Input::Message { from: peer, message: answer.into() });
                        }
                    }
                    _ => self.served.push(peer),
                },
                _ => {}
            }
        }
        Ok(())
    }

    /// Says whether the link takes a request. One that finds nothing takes a round trip too.
    fn call(&mut self, peer: ValidatorId, request: &Request) -> bool {
        if self.most_calls == usize::MAX || !matches!(request, Request::Pieces { .. }) {
            return true;
        }
        self.calls.retain(|&(.., end)| end > self.now);
        let mut under_way = self.calls.iter().filter(|(to, ..)| *to == peer);
        let is_taken = under_way.clone().count() < self.most_calls && under_way.all(|it| it.1 != *request);
        let end = self.now + self.round_trips_ms[peer.index()];
        self.calls.extend(is_taken.then(|| (peer, request.clone(), end)));
        is_taken
    }

    pub fn schedule(&mut self, at: Time, input: Input) {
        self.agenda.entry(at).or_default().push(input);
    }
}

pub fn start(history: &History, store: &Store, upstreams: u16, settings: Settings, now: Time) -> Replica {
    let state = store.load_state(&history.chain, || Ok(history.genesis.clone())).unwrap();
    let (chain, role) = (Arc::clone(&history.chain), Role::Follower { upstreams });
    Replica::new(Setup { chain, role, store: store.clone(), state, seed: now.0, settings }, now).unwrap()
}

/// Roughly how long a follower's job takes on one core.
fn cost_ms(job: &Job) -> u64 {
    let work_us = match job.describe() {
        Description::Execute { inputs, .. } => inputs.body.size() / 4,
        Description::CheckSegment { certificates, body_bytes } => {
            600 * certificates.min(1) + 1_000 * certificates + body_bytes / 300
        }
        Description::Restore { accounts } => accounts as usize / 2,
        Description::Serve { .. } => 2_000,
        _ => unreachable!("a follower with no clients has no other jobs"),
    };
    (50 + work_us as u64) / 1_000
}
