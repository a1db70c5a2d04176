//! Whom to ask for what is wanted, how fast, and which answers are welcome.
//!
//! Nothing here waits for an answer. Whatever is still wanted is asked for again, of other
//! peers, a fixed time later. So a silent peer costs that time and not a round trip. On slow links the price is
//! duplicates, and a third that is far behind would drown in them. So a node that wants much asks only three times in a
//! round trip, going by the hop that L10 measures, which colluders cannot stretch. That is out of date just when a partition
//! heals, so it also goes by how long its helpers took. Colluders can stretch that, but only to the promised round trip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IndexedRandom;
use tessel_protocol::{Interval, Signers, Time, ValidatorId};

use super::serving::WAITING_REQUESTS;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{MAX_PIECES, Piece, Request, Source};

/// From the last request for something until it is asked for again: the longest round trip on Earth.
const RETRY_INTERVAL: Interval = Interval::from_millis(400);
/// With no more wants than this, duplicates cost little, and everything else may be waiting.
pub(super) const FEW_WANTS: usize = 16;
/// How long a request can be answered, and a peer's help counts.
const REMEMBERED_SLOTS: u32 = 4;
/// Requests are spaced so that all the answers come at the pace, in bursts of this length.
const BURST_MS: u64 = 8;
/// What one peer sends of history. Those who are behind may be as many as those who serve, and what peers then have no room
/// for is asked for again a round trip later. On slow links that costs more than a faster pace could save.
const SLOW_LINK_BYTES_PER_MS: u64 = 12_500;
/// Every other try of the same thing goes to one peer more, up to this many, since all else may wait for it.
const MOST_EXTRA_PEERS: usize = 3;
/// For each request, the best is chosen of this many peers drawn at random.
const DRAWN_PEERS: usize = 8;

/// Some pieces that are missing.
pub(super) struct Want {
    pub source: Source,
    /// Tells it apart from others of its source, for as long as it is wanted.
    pub number: u32,
    pub indices: Vec<u32>,
    /// How many requests make one try, and how many indices each names. They go round `indices`.
    pub requests: usize,
    pub width: usize,
    /// What one request is expected to bring.
    pub bytes: u64,
    /// Who should have it, if not those who signed the highest certificate.
    pub holders: Option<Signers>,
    pub avoided: BTreeSet<ValidatorId>,
}

impl Want {
    /// All of at most [`MAX_PIECES`] indices, from each of `copies` peers.
    pub fn all(source: Source, number: u32, indices: Vec<u32>, copies: usize) -> Self {
        let (width, bytes) = (indices.len(), indices.len() as u64 * Piece::BYTES);
        Self {
            source,
            number,
            indices,
            requests: copies,
            width,
            bytes,
            holders: None,
            avoided: BTreeSet::new(),
        }
    }

    fn key(&self) -> Key {
        (self.source, self.number)
    }
}

type Key = (Source, u32);

#[derive(Default)]
struct Tried {
    times: usize,
    last_at: Time,
}

struct Asked {
    request: Request,
    at: Time,
    /// How many more pieces it may bring.
    room: usize,
}

#[derive(Default)]
struct Help {
    at: Time,
    /// Its longest round trip lately, and when that ended. An answer is timed from the last request for it, so never too long.
    took: Duration,
    timed_at: Time,
}

impl Help {
    fn note_round_trip(&mut self, cx: &Context, took: Duration) {
        if took >= self.took || cx.now.distance_to(self.timed_at) >= 2 * cx.chain.slot_duration() {
            (self.took, self.timed_at) = (took, cx.now);
        }
    }
}

#[derive(Default)]
pub(super) struct Asking {
    /// The fastest pace. No answer adapts it, since colluders can make those as lossy and as late as they like.
    bytes_per_ms: u64,
    /// A third of a round trip.
    pub patience: Duration,
    /// Whether a certificate's signers are among the peers.
    asks_validators: bool,
    tried: BTreeMap<Key, Tried>,
    /// The rest of the try that is under way, each request with its expected bytes.
    queue: VecDeque<(Key, ValidatorId, Request, u64)>,
    /// When all that was asked for will have come at the pace.
    paced_until_us: u64,
    /// Oldest first.
    asked: BTreeMap<ValidatorId, VecDeque<Asked>>,
    /// The last piece of history from each peer.
    helpers: BTreeMap<ValidatorId, Help>,
}

impl Asking {
    pub fn new(asks_validators: bool, mbit_s: u32) -> Self {
        Self { asks_validators, bytes_per_ms: 125 * u64::from(mbit_s.max(1)), ..Self::default() }
    }

    /// Sends the requests that are due, first for what has been tried least. Returns when more may be.
    pub fn ask_for(&mut self, cx: &mut Context, blocks: &Blocks, wants: &[Want]) -> Option<Time> {
        self.forget(cx);
        if self.queue.front().is_some_and(|(key, ..)| wants.iter().all(|want| want.key() != *key)) {
            self.queue.clear();
        }
        let (now, retry) = (cx.now, cx.chain.duration_of(RETRY_INTERVAL));
        let patience =
            if wants.len() > FEW_WANTS { self.patience.max(self.usual_wait(cx) / 3) } else { Duration::ZERO };
        let fastest =
            if patience > retry { self.bytes_per_ms.min(SLOW_LINK_BYTES_PER_MS) } else { self.bytes_per_ms };
        let retry = retry.max(patience);
        // One try of everything is spread over that time. A burst would overflow a thin link, and then leave it idle.
        let wanted_bytes: u64 = wants.iter().map(|want| want.requests as u64 * want.bytes).sum();
        let pace =
            wanted_bytes.checked_div(patience.as_millis() as u64).unwrap_or(u64::MAX).clamp(1, fastest);
        let is_due =
            |want: &&Want| self.tried.get(&want.key()).is_none_or(|it| now.distance_to(it.last_at) >= retry);
        let mut due: Vec<_> = wants.iter().filter(is_due).collect();
        due.sort_by_cached_key(|want| self.tried.get(&want.key()).map(|tried| tried.times));
        let mut due = due.into_iter();
        // A clock that went back leaves a pause of a second at most.
        self.paced_until_us = self.paced_until_us.clamp(1_000 * now.0, 1_000 * (now.0 + 1_000));
        while self.paced_until_us < 1_000 * (now.0 + BURST_MS) {
            if let Some((key, peer, request, bytes)) = self.queue.pop_front() {
                self.tried.entry(key).or_default().last_at = now;
                self.paced_until_us += 1_000 * bytes / pace;
                self.ask(cx, peer, request);
            } else if let Some(want) = due.next() {
                self.queue_try(cx, blocks, want);
            } else {
                return wants
                    .iter()
                    .filter_map(|want| Some(self.tried.get(&want.key())?.last_at + retry))
                    .min();
            }
        }
        Some(Time(self.paced_until_us / 1_000))
    }

    /// The median of the helpers' round trips.
    fn usual_wait(&self, cx: &Context) -> Duration {
        let mut waits: Vec<_> =
            self.helpers.values().map(|it| it.took).filter(|took| !took.is_zero()).collect();
        waits.sort();
        let median = waits.get(waits.len().saturating_sub(1) / 2);
        median.map_or(Duration::ZERO, |&took| took.min(cx.chain.slot_duration()))
    }

    fn queue_try(&mut self, cx: &mut Context, blocks: &Blocks, want: &Want) {
        let tried = self.tried.entry(want.key()).or_default();
        let earlier = std::mem::replace(tried, Tried { times: tried.times + 1, last_at: cx.now }).times;
        let requests = want.requests + MOST_EXTRA_PEERS.min(earlier / 2);
        let peers = self.suppliers(cx, blocks, want, requests, earlier);
        // Where peers are few, each is asked many times, but never twice for the same.
        let count = requests.min(peers.len() * want.indices.len().div_ceil(want.width));
        let mut indices =
            want.indices.iter().copied().cycle().skip(earlier * count * want.width % want.indices.len());
        for peer in peers.into_iter().cycle().take(count) {
            let request =
                Request::Pieces { source: want.source, indices: indices.by_ref().take(want.width).collect() };
            self.queue.push_back((want.key(), peer, request, want.bytes));
        }
    }

    /// Signers come first, and among them those who have helped, and then those who were not asked in vain.
    ///
    /// Colluders can make themselves preferred, so no progress rests on that. Every other try is blind to who
    /// has helped, and every fourth to who signed: a block can outlive its signers' copies.
    fn suppliers(
        &self,
        cx: &mut Context,
        blocks: &Blocks,
        want: &Want,
        requests: usize,
        earlier_tries: usize,
    ) -> Vec<ValidatorId> {
        let mut peers = cx.some_peers(DRAWN_PEERS * requests + want.avoided.len());
        if earlier_tries.is_multiple_of(2) {
            // Among a thousand peers, a draw would miss the few that are known to answer.
            // If they are many, even a busy one is better than a peer that may be down.
            let are_many = self.helpers.len() >= DRAWN_PEERS;
            let is_free = |peer: &ValidatorId| {
                cx.peers.trusts(*peer) && !peers.contains(peer) && (are_many || self.has_room(*peer))
            };
            let mut free: Vec<_> = self.helpers.keys().copied().filter(is_free).collect();
            // Those who are behind too have helped with a header or two. Any signer would go before them, even a silent one.
            if let Some(signers) = self.signers(blocks, want.holders.as_ref()).filter(|_| are_many) {
                free.retain(|&peer| signers.contains(peer));
            }
            peers.extend(free.sample(&mut cx.rng, requests.min(free.len())));
            peers
                .sort_by_cached_key(|peer| (!self.helpers.contains_key(peer), self.asked.contains_key(peer)));
        }
        peers.retain(|peer| !want.avoided.contains(peer));
        if earlier_tries % 4 != 3 {
            self.put_signers_first(&mut peers, blocks, want.holders.as_ref());
        }
        peers.truncate(requests);
        peers
    }

    fn has_room(&self, peer: ValidatorId) -> bool {
        self.asked
            .get(&peer)
            .is_none_or(|asked| asked.iter().filter(|it| it.room > 0).count() < WAITING_REQUESTS)
    }

    pub fn put_signers_first(&self, peers: &mut [ValidatorId], blocks: &Blocks, holders: Option<&Signers>) {
        if let Some(signers) = self.signers(blocks, holders) {
            peers.sort_by_key(|&peer| !signers.contains(peer));
        }
    }

    fn signers<'a>(&self, blocks: &'a Blocks, holders: Option<&'a Signers>) -> Option<&'a Signers> {
        let best = blocks.certificates().best().justified.as_ref().map(|best| &best.signers);
        holders.or(best).filter(|_| self.asks_validators)
    }

    /// Sends a request at once, whatever the pace.
    pub fn ask(&mut self, cx: &mut Context, peer: ValidatorId, request: Request) {
        let room = if let Request::Pieces { indices, .. } = &request { indices.len() } else { MAX_PIECES };
        self.asked.entry(peer).or_default().push_back(Asked { request: request.clone(), at: cx.now, room });
        cx.ask(peer, request);
    }

    /// The peers that have left a poll unanswered for a slot, and answered no other. `None` if nobody has answered any.
    pub fn unreachable(&self, cx: &Context) -> Option<Vec<ValidatorId>> {
        let is_poll = |it: &&Asked| matches!(it.request, Request::Poll { .. });
        let has_answered =
            |asked: &VecDeque<Asked>| asked.iter().filter(is_poll).any(|it| it.room < MAX_PIECES);
        let is_overdue = |it: &Asked| cx.now.distance_to(it.at) >= cx.chain.slot_duration();
        let silent = self
            .asked
            .iter()
            .filter(|(_, asked)| !has_answered(asked) && asked.iter().find(is_poll).is_some_and(is_overdue));
        self.asked.values().any(has_answered).then(|| silent.map(|(peer, _)| *peer).collect())
    }

    /// The request that a peer's piece answers, if there is one that has not had all its pieces.
    pub fn take(&mut self, cx: &Context, peer: ValidatorId, piece: &Piece) -> Option<&Request> {
        let all = self.asked.get_mut(&peer)?;
        // Polls are so frequent, and so wide, that any block seems to answer the last.
        let named =
            all.iter().rfind(|it| matches!(it.request, Request::Pieces { .. }) && piece.answers(&it.request));
        let took = named.map(|it| cx.now.distance_to(it.at));
        let asked = all.iter_mut().rfind(|it| it.room > 0 && piece.answers(&it.request))?;
        asked.room -= 1;
        if !matches!(piece, Piece::Best(_) | Piece::Pruned(_)) {
            let help = self.helpers.entry(peer).or_default();
            help.at = cx.now;
            took.into_iter().for_each(|took| help.note_round_trip(cx, took));
        }
        Some(&asked.request)
    }

    fn forget(&mut self, cx: &Context) {
        let is_recent = |at: Time| cx.now.distance_to(at) < REMEMBERED_SLOTS * cx.chain.slot_duration();
        self.tried.retain(|_, tried| is_recent(tried.last_at));
        self.helpers.retain(|_, help| is_recent(help.at));
        self.asked.retain(|_, asked| {
            while asked.pop_front_if(|oldest| !is_recent(oldest.at)).is_some() {}
            !asked.is_empty()
        });
    }
}
