//! Whom to ask for what is wanted, how fast, and which answers are welcome.
//!
//! Whatever is still wanted after a timeout is asked for again, of other peers. That timeout follows the measured round
//! trips, but only up to a second. So on slow links a silent peer costs a part of a round trip, and the price is duplicates.
//! There a node that wants much asks only three times in a round trip, going by the hop that L10 measures, which colluders
//! cannot stretch. That is out of date just when a partition heals, so it also goes by how long its helpers took. Colluders
//! can stretch that, but only to the promised round trip.
//!
//! Two things hold requests back. Each peer's `window` keeps them from piling up behind a peer that is slow or cut off,
//! where they would use up this node's ration. The `pace` keeps all the answers together within this node's link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom, index};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tessel_ledger::Page;
use tessel_protocol::{Checkpoint, Height, Interval, Signers, Time, ValidatorId};

use super::download::BALANCES_BYTES;
use super::headers::bare_block_bytes;
use super::pace::{BURST_MS, Pace};
use super::serving::WAITING_REQUESTS;
use super::window::Window;
use crate::chain::Blocks;
use crate::context::Context;
use crate::message::{MAX_CALLS, MAX_PIECES, Piece, Request, Source};

/// From the last request for something until it is asked for again, at least: the longest round trip on Earth.
const RETRY_INTERVAL: Interval = Interval::from_millis(400);
/// The longest that a whole round trip is waited for.
const LONGEST_TIMEOUT: Interval = Interval::from_millis(1_000);
/// An answer's pieces leave together, so those that have not come this long after another are lost.
const STRAGGLING: Duration = Duration::from_millis(100);
/// Wants of fewer bytes than this are over before they could fill a link, so their losses say nothing of it.
const BULK_BYTES: u64 = 200_000;
/// How long to sleep at most while every window is full.
const FULL_WINDOWS_MS: u64 = 100;
/// With no more wants than this, duplicates cost little, and everything else may be waiting.
pub(super) const FEW_WANTS: usize = 16;
/// How long a request can be answered, and a peer's help counts.
const REMEMBERED_SLOTS: u32 = 4;
/// What one peer sends of history. Those who are behind may be as many as those who serve, and what peers then have no room
/// for is asked for again a round trip later. On slow links that costs more than a faster pace could save.
const SLOW_LINK_BYTES_PER_MS: u64 = 12_500;
/// Every other try of the same thing goes to one peer more, up to this many, since all else may wait for it.
const MOST_EXTRA_PEERS: usize = 3;
/// For each request, the best is chosen of this many peers drawn at random.
const DRAWN_PEERS: usize = 8;
/// A peer must code a whole body to give any of its shards. So all who lack it ask the same few, for so many tries.
const SERVERS: usize = 32;
const TRIES_AT_SERVERS: usize = 3;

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

/// What has a window of its own at each peer. A peer is silent about a state that it lacks, and may still give the rest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flow {
    State(Height),
    /// Release 0.4.0 is silent about these alone.
    Bundles(Height),
    Runs(Height),
    Bodies,
}

impl Flow {
    /// Headers have none. They are few, and a round that was skipped brings no answer.
    fn of(source: Source) -> Option<Self> {
        match source {
            Source::Shards { .. } => Some(Self::Bodies),
            Source::Bundles { height, .. } => Some(Self::Bundles(height)),
            Source::Runs { height, .. } => Some(Self::Runs(height)),
            _ => source.state().map(Self::State),
        }
    }
}

/// Which windows a request must find room in.
#[derive(Clone, Copy)]
enum Bound {
    Not,
    /// On slow links, promise 5 leaves no round trips in which windows could grow.
    IfSilent(Flow),
    Always(Flow),
    /// A follower's link would drop more calls, and each would then wait for its next try.
    Calls(Flow),
}

#[derive(Default)]
struct Tried {
    times: usize,
    last_at: Time,
    /// The rest of the try that is under way, and who is to get it. Both have the next one last.
    unsent: Vec<Request>,
    peers: Vec<ValidatorId>,
}

struct Asked {
    request: Request,
    at: Time,
    /// How many more pieces it may bring.
    room: usize,
    /// When the last of them came.
    answered_at: Option<Time>,
    /// Its losses are yet to be told to the pace.
    is_watched: bool,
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

pub(super) struct Asking {
    pace: Pace,
    windows: BTreeMap<(ValidatorId, Flow), Window>,
    /// A third of a round trip.
    pub patience: Duration,
    /// Whether a certificate's signers are among the peers. If not, each link is a stream, with a window of its own.
    asks_validators: bool,
    tried: BTreeMap<Key, Tried>,
    /// Oldest first.
    asked: BTreeMap<ValidatorId, VecDeque<Asked>>,
    /// The peers with an answer of which more may come.
    answering: BTreeSet<ValidatorId>,
    /// The last piece of history from each peer.
    helpers: BTreeMap<ValidatorId, Help>,
    /// When a request for pieces was last sent.
    sent_at: Time,
}

impl Asking {
    /// `mbit_s` is the full pace.
    pub fn new(asks_validators: bool, mbit_s: u32) -> Self {
        let (windows, patience, tried, asked, answering, helpers, sent_at) = Default::default();
        let pace = Pace::new(125 * u64::from(mbit_s.max(1)));
        Self { pace, windows, patience, asks_validators, tried, asked, answering, helpers, sent_at }
    }

    /// Sends the requests that are due, first for what has been tried least. Returns when more may be.
    pub fn ask_for(&mut self, cx: &mut Context, blocks: &Blocks, wants: &[Want]) -> Option<Time> {
        let (now, least_retry) = (cx.now, cx.chain.duration_of(RETRY_INTERVAL));
        let round_trip = self.usual_wait(cx).max(3 * self.patience);
        let (timeout, is_slow) = (least_retry.max(round_trip * 5 / 4), round_trip > 3 * least_retry);
        self.forget(cx, timeout);
        let wanted_bytes: u64 = wants.iter().map(|want| want.requests as u64 * want.bytes).sum();
        let (are_few, mut fastest) = (wants.len() <= FEW_WANTS, u64::MAX);
        // A stream loses nothing, and what is repeated there is a whole body.
        let mut retry = if self.asks_validators { least_retry } else { timeout };
        if !are_few {
            let patience = round_trip / 3;
            retry = patience.max(timeout.min(cx.chain.duration_of(LONGEST_TIMEOUT)));
            // One try of everything is spread over that time. A burst would overflow a thin link, and then leave it idle.
            fastest = wanted_bytes.checked_div(patience.as_millis() as u64).unwrap_or(fastest);
            fastest = if is_slow { fastest.min(SLOW_LINK_BYTES_PER_MS) } else { fastest };
        }
        let is_due = |it: &Tried| !it.unsent.is_empty() || now.distance_to(it.last_at) >= retry;
        let mut due: Vec<_> =
            wants.iter().filter(|want| self.tried.get(&want.key()).is_none_or(is_due)).collect();
        due.sort_by_cached_key(|want| {
            self.tried.get(&want.key()).map_or((true, 0), |it| (it.unsent.is_empty(), it.times))
        });
        let (mut full, mut is_held_back) = (BTreeSet::new(), false);
        for want in due {
            let earlier =
                self.tried.get(&want.key()).map_or(0, |it| it.times - usize::from(!it.unsent.is_empty()));
            let bound = match Flow::of(want.source) {
                Some(flow @ (Flow::Bundles(_) | Flow::Runs(_))) if full.contains(&flow) => continue,
                Some(flow @ (Flow::Bundles(_) | Flow::Runs(_))) if !self.asks_validators => {
                    Bound::Calls(flow)
                }
                _ if !self.asks_validators => Bound::Not,
                // Votes may be waiting for it, and it repeats nothing.
                Some(_) if are_few && earlier == 0 => Bound::Not,
                Some(flow) if full.contains(&flow) => continue,
                Some(flow) if is_slow => Bound::IfSilent(flow),
                Some(flow) => Bound::Always(flow),
                None => Bound::Not,
            };
            loop {
                if let Some(later) = self.pace.wait(now) {
                    return Some(later);
                }
                let Some((peer, request)) = self.next_request(cx, blocks, want, earlier, bound) else {
                    is_held_back |= !matches!(bound, Bound::Not);
                    full.extend(Flow::of(want.source).filter(|_| want.avoided.is_empty()));
                    break;
                };
                // A follower's chunks and bundles come on streams, whose round trips are long because they are full, and which lose nothing.
                let is_streamed = matches!(want.source, Source::Chunks { .. } | Source::Bundles { .. })
                    && !self.asks_validators;
                self.pace.spend(want.bytes, if is_streamed { u64::MAX } else { fastest });
                if let Some(flow) = Flow::of(want.source) {
                    self.windows.entry((peer, flow)).or_insert_with(|| Window::new(now)).on_sent(now);
                }
                let is_wide = 2 * want.bytes > MAX_PIECES as u64 * Piece::BYTES;
                self.send(cx, peer, request, wanted_bytes >= BULK_BYTES && is_wide);
                self.sent_at = now;
                if self.tried[&want.key()].unsent.is_empty() {
                    break;
                }
            }
        }
        // A piece calls for no review, so room in a window is looked for: the longer none was found, the less often.
        let pause_ms = (now.since(self.sent_at) / 8).clamp(BURST_MS, FULL_WINDOWS_MS);
        let retries = wants.iter().filter_map(|want| Some(self.tried.get(&want.key())?.last_at + retry));
        retries.filter(|&at| at > now).chain(is_held_back.then_some(now + pause_ms)).min()
    }

    /// The median of the helpers' round trips.
    fn usual_wait(&self, cx: &Context) -> Duration {
        let mut waits: Vec<_> =
            self.helpers.values().map(|it| it.took).filter(|took| !took.is_zero()).collect();
        waits.sort();
        let median = waits.get(waits.len().saturating_sub(1) / 2);
        median.map_or(Duration::ZERO, |&took| took.min(cx.chain.slot_duration()))
    }

    /// The next request of the try that is under way, or of a new one. `None` if no peer has room for it.
    fn next_request(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        want: &Want,
        earlier: usize,
        bound: Bound,
    ) -> Option<(ValidatorId, Request)> {
        let requests = want.requests + MOST_EXTRA_PEERS.min(earlier / 2);
        let mut peers =
            self.tried.get_mut(&want.key()).map(|it| std::mem::take(&mut it.peers)).unwrap_or_default();
        while peers.pop_if(|peer| !self.admits(*peer, bound)).is_some() {}
        if peers.is_empty() {
            peers = self.suppliers(cx, blocks, want, requests, earlier, bound);
            peers.reverse();
        }
        let (drawn, peer) = (peers.len(), peers.pop()?);
        let tried = self.tried.entry(want.key()).or_default();
        if tried.unsent.is_empty() {
            // Where peers are few, each is asked many times, but for other pieces each time.
            let count = requests.min(drawn * want.indices.len().div_ceil(want.width));
            let mut indices =
                want.indices.iter().copied().cycle().skip(earlier * count * want.width % want.indices.len());
            let request = |_| Request::Pieces {
                source: want.source,
                indices: indices.by_ref().take(want.width).collect(),
            };
            tried.unsent = (0..count).map(request).collect();
            tried.unsent.reverse();
            tried.times += 1;
        }
        let request = tried.unsent.pop()?;
        (tried.last_at, tried.peers) = (cx.now, if tried.unsent.is_empty() { Vec::new() } else { peers });
        Some((peer, request))
    }

    fn admits(&self, peer: ValidatorId, bound: Bound) -> bool {
        let window = |flow| self.windows.get(&(peer, flow));
        match bound {
            Bound::Not => true,
            Bound::IfSilent(flow) => window(flow).is_none_or(|it| !it.is_silent() || it.has_room()),
            Bound::Always(flow) => window(flow).is_none_or(Window::has_room),
            Bound::Calls(flow) => window(flow).is_none_or(|it| it.count_unanswered() < MAX_CALLS),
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
        bound: Bound,
    ) -> Vec<ValidatorId> {
        if let Source::Shards { block, .. } = want.source
            && earlier_tries < TRIES_AT_SERVERS
            && cx.chain.size() > 2 * SERVERS
        {
            let mut servers = servers_of(cx, block, self.signers(blocks, want.holders.as_ref()));
            servers.retain(|peer| !want.avoided.contains(peer) && self.admits(*peer, bound));
            servers.shuffle(&mut cx.rng);
            servers.sort_by_key(|peer| earlier_tries > 0 && !self.helpers.contains_key(peer));
            servers.truncate(requests);
            if !servers.is_empty() {
                return servers;
            }
        }
        let mut peers = cx.some_peers(DRAWN_PEERS * requests + want.avoided.len());
        if earlier_tries.is_multiple_of(2) {
            // Among a thousand peers, a draw would miss the few that are known to answer.
            // If they are many, even a busy one is better than a peer that may be down.
            let are_many = self.helpers.len() >= DRAWN_PEERS;
            let is_free = |peer: &ValidatorId| {
                cx.peers.trusts(*peer)
                    && !peers.contains(peer)
                    && self.admits(*peer, bound)
                    && (are_many || self.has_room(*peer))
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
        peers.retain(|peer| !want.avoided.contains(peer) && self.admits(*peer, bound));
        if earlier_tries % 4 != 3 {
            self.put_signers_first(&mut peers, blocks, want.holders.as_ref());
        }
        // Where peers are fewer than requests, each that lacks the thing would swallow its share of them.
        let holders = want
            .holders
            .as_ref()
            .filter(|_| self.asks_validators && earlier_tries == 0 && peers.len() < requests);
        let holding = holders.map(|holders| peers.partition_point(|&peer| holders.contains(peer)));
        peers.truncate(holding.filter(|&count| count > 0).map_or(requests, |count| count.min(requests)));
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
        self.send(cx, peer, request, false);
    }

    fn send(&mut self, cx: &mut Context, peer: ValidatorId, request: Request, is_watched: bool) {
        let room = if let Request::Pieces { indices, .. } = &request { indices.len() } else { MAX_PIECES };
        let asked = Asked { request: request.clone(), at: cx.now, room, answered_at: None, is_watched };
        self.asked.entry(peer).or_default().push_back(asked);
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
        // A peer has all of a body's shards or a state's pieces, or none. So only there is a piece that does not come a loss.
        asked.is_watched &= matches!(
            piece,
            Piece::Shard(_) | Piece::Page { .. } | Piece::Balances { .. } | Piece::Bundle { .. }
        );
        let bytes = match piece {
            Piece::Block(block) if block.body.is_none() => bare_block_bytes(cx),
            Piece::Balances { .. } => BALANCES_BYTES,
            Piece::Page { page, .. } => Piece::BYTES + page.settings.len() as u64 * Page::SETTINGS_BYTES,
            Piece::Bundle { bundle, .. } => Piece::BYTES.max(bundle.spelled.len() as u64),
            _ => Piece::BYTES,
        };
        self.pace.on_piece(cx.now, bytes);
        self.answering.insert(peer);
        if asked.answered_at.replace(cx.now).is_none()
            && let Request::Pieces { source, .. } = asked.request
            && let Some(window) = Flow::of(source).and_then(|flow| self.windows.get_mut(&(peer, flow)))
        {
            window.on_answer(cx.now, asked.at);
        }
        if !matches!(piece, Piece::Best(_) | Piece::Pruned(_) | Piece::Terms(_)) {
            let help = self.helpers.entry(peer).or_default();
            help.at = cx.now;
            took.into_iter().for_each(|took| help.note_round_trip(cx, took));
        }
        Some(&asked.request)
    }

    /// Gives up on what has not come in time, and learns from that.
    fn forget(&mut self, cx: &Context, timeout: Duration) {
        let is_recent = |at: Time| cx.now.distance_to(at) < REMEMBERED_SLOTS * cx.chain.slot_duration();
        self.tried.retain(|_, tried| is_recent(tried.last_at));
        self.helpers.retain(|_, help| is_recent(help.at));
        self.windows.retain(|_, window| {
            window.expire(cx.now, timeout, cx.chain.duration_of(RETRY_INTERVAL));
            is_recent(window.used_at)
        });
        self.close_answers(cx);
        self.asked.retain(|_, asked| {
            while asked.pop_front_if(|oldest| !is_recent(oldest.at)).is_some() {}
            !asked.is_empty()
        });
        self.pace.judge(cx.now, self.helpers.len());
    }

    /// Tells the pace what each answer that is over has lost, and forgets those that are whole.
    fn close_answers(&mut self, cx: &Context) {
        self.answering.retain(|&peer| {
            let mut is_answering = false;
            self.asked.get_mut(&peer).into_iter().for_each(|asked| {
                asked.retain_mut(|it| {
                    let (Request::Pieces { indices, .. }, Some(at)) = (&it.request, it.answered_at) else {
                        return true;
                    };
                    let is_over = cx.now.distance_to(at) >= STRAGGLING;
                    if is_over && std::mem::take(&mut it.is_watched) {
                        self.pace.on_answer(peer, it.at, indices.len(), it.room);
                    }
                    is_answering |= !is_over;
                    !is_over || it.room > 0
                })
            });
            is_answering
        });
    }
}

/// The first of a body's holders, in an order that is the block's own.
fn servers_of(cx: &Context, block: Checkpoint, holders: Option<&Signers>) -> Vec<ValidatorId> {
    let (numbers, mut rng) = (cx.chain.members().numbers(), Xoshiro256PlusPlus::from_seed(block.hash.0));
    let drawn = index::sample(&mut rng, numbers.len(), numbers.len().min(4 * SERVERS)).into_iter();
    let holds = |&peer: &ValidatorId| holders.is_none_or(|it| it.contains(peer));
    let servers = drawn.map(|at| numbers[at]).filter(holds).take(SERVERS);
    servers.filter(|&peer| Some(peer) != cx.peers.me() && cx.peers.trusts(peer)).collect()
}

#[cfg(test)]
mod tests;
