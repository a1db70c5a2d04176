//! What waits for the core thread, and in which order it is served.
//!
//! The node's own news comes first, then peers' urgent messages, shards, clients' transfers, and
//! catching up. But a sender chooses its messages' priority, and a few bytes can cost milliseconds
//! to check. So each peer is charged the time that its messages took, and one who has had more than
//! its share waits behind everything else. A flood then takes only time that nobody wanted.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tessel_network::Priority;
use tessel_protocol::ValidatorId;

/// Shared out evenly, as what each peer may have waiting at each priority. One message may overshoot that.
const SHARED_BYTES: usize = 16 << 20;
/// However many peers there are, each has room for two answers of history.
const LEAST_SHARE_BYTES: usize = 50_000;
/// Roughly what a message takes in a queue besides its content.
const ENTRY_BYTES: usize = 128;
const MAX_CLIENT_ENTRIES: usize = 1_024;
/// How much of the core's time a peer may take at once without losing its place.
const CREDIT_TIME: Duration = Duration::from_millis(30);
/// The same for all peers together. Colluders can spend theirs at the same moment, ahead of every shard.
const POOLED_CREDIT_TIME: Duration = Duration::from_millis(1_000);

/// A peer's message, still encoded.
pub(super) struct Mail<M> {
    pub from: ValidatorId,
    pub priority: Priority,
    pub bytes: usize,
    pub content: M,
}

pub(super) enum Next<I, M> {
    Input(I),
    Mail(Mail<M>),
    Idle,
    Closed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    InCredit(Priority),
    InDebt,
}

/// Among peers of one rank, whoever has been served least comes first.
type Place = (Rank, Instant, ValidatorId);

struct Peer<M> {
    /// By priority, each with its weight in bytes.
    queues: [(VecDeque<Mail<M>>, usize); 3],
    /// When the time that this peer took will be paid off.
    clear_at: Instant,
    place: Option<Place>,
}

struct Queues<I, M> {
    /// Results of jobs and writes, so no longer than the replica has of those under way.
    own: VecDeque<I>,
    clients: VecDeque<I>,
    peers: Vec<Peer<M>>,
    line: BTreeSet<Place>,
    closed: bool,
}

impl<I, M> Queues<I, M> {
    /// The factor by which time is charged: enough that all the peers in credit cannot keep the core busy.
    fn rate(&self) -> u32 {
        (3 * self.peers.len() as u32).div_ceil(2)
    }

    fn line_up(&mut self, id: ValidatorId, now: Instant) {
        let limit = now + CREDIT_TIME.min(POOLED_CREDIT_TIME / self.peers.len() as u32) * self.rate();
        let peer = &mut self.peers[id.index()];
        if let Some(place) = peer.place.take() {
            self.line.remove(&place);
        }
        if let Some(first) = peer.queues.iter().find_map(|(queue, _)| queue.front()) {
            let rank = if peer.clear_at > limit { Rank::InDebt } else { Rank::InCredit(first.priority) };
            self.line.insert(*peer.place.insert((rank, peer.clear_at, id)));
        }
    }

    fn post(&mut self, mail: Mail<M>, now: Instant) -> bool {
        let (from, weight, share) =
            (mail.from, mail.bytes + ENTRY_BYTES, LEAST_SHARE_BYTES.max(SHARED_BYTES / self.peers.len()));
        let Some(peer) = self.peers.get_mut(from.index()) else { return false };
        let (queue, bytes) = &mut peer.queues[mail.priority as usize];
        let fits = *bytes < share;
        if fits {
            *bytes += weight;
            queue.push_back(mail);
            self.line_up(from, now);
        }
        fits
    }

    fn take_mail(&mut self) -> Option<Mail<M>> {
        let from = self.line.first()?.2;
        let (queue, bytes) =
            self.peers[from.index()].queues.iter_mut().find(|(queue, _)| !queue.is_empty())?;
        let mail = queue.pop_front()?;
        *bytes -= mail.bytes + ENTRY_BYTES;
        self.line_up(from, Instant::now());
        Some(mail)
    }

    fn take(&mut self) -> Option<Next<I, M>> {
        if self.closed {
            return Some(Next::Closed);
        }
        let pressing = self.line.first().is_some_and(|place| place.0 <= Rank::InCredit(Priority::Block));
        let input = self.own.pop_front().or_else(|| if pressing { None } else { self.clients.pop_front() });
        input.map(Next::Input).or_else(|| self.take_mail().map(Next::Mail))
    }
}

pub(super) struct Inbox<I, M> {
    queues: Mutex<Queues<I, M>>,
    arrived: Condvar,
}

impl<I, M> Inbox<I, M> {
    pub fn new(peers: usize) -> Self {
        let clear_at = Instant::now();
        let peers = (0..peers).map(|_| Peer { queues: Default::default(), clear_at, place: None }).collect();
        let (own, clients) = Default::default();
        let queues = Queues { own, clients, peers, line: BTreeSet::new(), closed: false };
        Self { queues: Mutex::new(queues), arrived: Condvar::new() }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Queues<I, M>) -> T) -> T {
        let result = change(&mut self.queues.lock());
        self.arrived.notify_one();
        result
    }

    pub fn push_own(&self, input: I) {
        self.change(|queues| queues.own.push_back(input));
    }

    /// Says whether there was room.
    pub fn push_client(&self, input: I) -> bool {
        self.change(|queues| {
            (queues.clients.len() < MAX_CLIENT_ENTRIES).then(|| queues.clients.push_back(input))
        })
        .is_some()
    }

    /// Says how many messages found no room.
    pub fn post(&self, mail: impl IntoIterator<Item = Mail<M>>) -> usize {
        let now = Instant::now();
        self.change(|queues| mail.into_iter().map(|mail| usize::from(!queues.post(mail, now))).sum())
    }

    pub fn close(&self) {
        self.change(|queues| queues.closed = true);
    }

    /// Waits for something to do, for at most `patience`.
    pub fn next(&self, patience: Duration) -> Next<I, M> {
        let mut queues = self.queues.lock();
        queues.take().unwrap_or_else(|| {
            self.arrived.wait_for(&mut queues, patience);
            queues.take().unwrap_or(Next::Idle)
        })
    }

    /// Records the CPU time that a message from [`Self::next`] took.
    pub fn charge(&self, from: ValidatorId, took: Duration) {
        let (mut queues, now) = (self.queues.lock(), Instant::now());
        let charge = took * queues.rate();
        let peer = &mut queues.peers[from.index()];
        peer.clear_at = peer.clear_at.max(now) + charge;
        queues.line_up(from, now);
    }
}

#[cfg(test)]
mod tests;
