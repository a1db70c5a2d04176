//! What waits for a host's core thread, and in which order it is served.
//!
//! The node's own news comes first, then peers' messages by their [`Lane`], with clients' transfers ahead of
//! history. But a few bytes can cost milliseconds to check. So each peer is charged the time that its
//! messages took, and one who has had more than its share waits behind everything else. A flood then
//! takes only time that nobody wanted.
//!
//! The host passes the time, counted from any moment that it likes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tessel_protocol::ValidatorId;

use crate::message::Message;

/// Shared out evenly, as what each peer may have waiting in each lane. One message may overshoot that.
const SHARED_BYTES: usize = 16 << 20;
/// However many peers there are, each has room for two answers of history.
const LEAST_SHARE_BYTES: usize = 50_000;
/// A busy wallet's node fills that in 10 ms, and its transfers are of use only up to the first that is lost. So a peer
/// may have the first of these waiting, as long as less than the second waits in all.
const LENT_BYTES: usize = 1 << 20;
const LENDING_BYTES: usize = 8 << 20;
/// Roughly what a message takes in a queue besides its content.
const ENTRY_BYTES: usize = 128;
const MAX_CLIENT_ENTRIES: usize = 1_024;
/// How much of the core's time a peer may take at once without losing its place.
const CREDIT_US: u64 = 30_000;
/// The same for all peers together. Colluders can spend theirs at the same moment, ahead of every shard.
const POOLED_CREDIT_US: u64 = 1_000_000;

/// A message's kind decides its lane, so its sender cannot put a dear one among the cheap.
///
/// A peer is charged only afterwards, so each colluder gets one message through whatever it costs, and a third of
/// 1,200 forged certificates take most of a second. Hence what cannot cost a signature check goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Shards, transfers and requests, which take microseconds each.
    Light,
    /// Whatever holds validators' signatures.
    Signed,
    History,
}

impl Lane {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Shard(_) | Message::Transfers { .. } | Message::Received { .. } | Message::Ask(_) => {
                Self::Light
            }
            Message::Signal { .. } | Message::Proposal { .. } | Message::Justified { .. } => Self::Signed,
            Message::Status(_) | Message::Offence(_) => Self::Signed,
            Message::Pieces(_) => Self::History,
        }
    }

    /// The same from the first byte, since decoding is the core's work, and is charged for.
    pub fn of_encoded(message: &[u8]) -> Self {
        match message.first() {
            Some(3..=6) => Self::Light,
            Some(0..=2 | 7 | 9) => Self::Signed,
            _ => Self::History,
        }
    }
}

/// A peer's message.
pub struct Mail<M> {
    pub from: ValidatorId,
    pub lane: Lane,
    pub bytes: usize,
    pub content: M,
}

pub enum Next<I, M> {
    Input(I),
    Mail(Mail<M>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    InCredit(Lane),
    InDebt,
}

/// Among peers of one rank, whoever has been served least comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    rank: Rank,
    clear_at_us: u64,
    peer: ValidatorId,
}

struct Peer<M> {
    /// When the time that this peer took will be paid off.
    clear_at_us: u64,
    /// Only while something does. A simulator has one `Peer` for each pair of validators.
    waiting: Option<Box<Waiting<M>>>,
}

struct Waiting<M> {
    /// By lane, each with its weight in bytes.
    queues: [(VecDeque<Mail<M>>, usize); 3],
    place: Option<Place>,
}

pub struct Inbox<I, M> {
    /// Results of jobs and writes, so no longer than the replica has of those under way.
    own: VecDeque<I>,
    clients: VecDeque<I>,
    peers: Vec<Peer<M>>,
    line: BTreeSet<Place>,
    /// The weight of all the mail.
    bytes: usize,
}

impl<I, M> Inbox<I, M> {
    pub fn new(peers: usize) -> Self {
        let peers = (0..peers).map(|_| Peer { clear_at_us: 0, waiting: None }).collect();
        Self { own: VecDeque::new(), clients: VecDeque::new(), peers, line: BTreeSet::new(), bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.clients.is_empty() && self.line.is_empty()
    }

    pub fn push_own(&mut self, input: I) {
        self.own.push_back(input);
    }

    /// Says whether there was room.
    pub fn push_client(&mut self, input: I) -> bool {
        (self.clients.len() < MAX_CLIENT_ENTRIES).then(|| self.clients.push_back(input)).is_some()
    }

    /// Says whether there was room.
    pub fn post(&mut self, mail: Mail<M>, now: Duration) -> bool {
        let (from, share) = (mail.from, LEAST_SHARE_BYTES.max(SHARED_BYTES / self.peers.len()));
        let Some(peer) = self.peers.get_mut(from.index()) else { return false };
        let waiting =
            peer.waiting.get_or_insert_with(|| Waiting { queues: Default::default(), place: None }.into());
        let (queue, bytes) = &mut waiting.queues[mail.lane as usize];
        let fits = *bytes < share || *bytes < LENT_BYTES && self.bytes < LENDING_BYTES;
        if fits {
            *bytes += mail.bytes + ENTRY_BYTES;
            self.bytes += mail.bytes + ENTRY_BYTES;
            queue.push_back(mail);
            self.line_up(from, now);
        }
        fits
    }

    pub fn take(&mut self, now: Duration) -> Option<Next<I, M>> {
        let pressing = self.line.first().is_some_and(|place| place.rank < Rank::InCredit(Lane::History));
        let input = self.own.pop_front().or_else(|| if pressing { None } else { self.clients.pop_front() });
        input.map(Next::Input).or_else(|| self.take_mail(now).map(Next::Mail))
    }

    /// Records the CPU time that a message from [`Self::take`] took.
    pub fn charge(&mut self, from: ValidatorId, took: Duration, now: Duration) {
        let charge_us = (took.as_nanos() * u128::from(self.rate()) / 1_000) as u64;
        let peer = &mut self.peers[from.index()];
        peer.clear_at_us = peer.clear_at_us.max(now.as_micros() as u64) + charge_us;
        self.line_up(from, now);
    }

    fn take_mail(&mut self, now: Duration) -> Option<Mail<M>> {
        let from = self.line.first()?.peer;
        let queues = &mut self.peers[from.index()].waiting.as_mut()?.queues;
        let (queue, bytes) = queues.iter_mut().find(|(queue, _)| !queue.is_empty())?;
        let mail = queue.pop_front()?;
        *bytes -= mail.bytes + ENTRY_BYTES;
        self.bytes -= mail.bytes + ENTRY_BYTES;
        self.line_up(from, now);
        Some(mail)
    }

    /// The factor by which time is charged: enough that all the peers in credit cannot keep the core busy.
    fn rate(&self) -> u64 {
        (3 * self.peers.len() as u64).div_ceil(2)
    }

    fn line_up(&mut self, id: ValidatorId, now: Duration) {
        let (count, rate) = (self.peers.len() as u64, self.rate());
        let peer = &mut self.peers[id.index()];
        let Some(waiting) = &mut peer.waiting else { return };
        if let Some(place) = waiting.place {
            self.line.remove(&place);
        }
        let Some(first) = waiting.queues.iter().find_map(|(queue, _)| queue.front()) else {
            peer.waiting = None;
            return;
        };
        let limit_us = now.as_micros() as u64 + CREDIT_US.min(POOLED_CREDIT_US / count) * rate;
        let rank = if peer.clear_at_us > limit_us { Rank::InDebt } else { Rank::InCredit(first.lane) };
        self.line.insert(*waiting.place.insert(Place { rank, clear_at_us: peer.clear_at_us, peer: id }));
    }
}

#[cfg(test)]
mod tests;
