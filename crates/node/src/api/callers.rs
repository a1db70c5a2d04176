//! Who is asking: each client's rate, its turns on the threads, and its way to the [quotas](super::quota).

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::http::HeaderMap;
use bytes::Bytes;
use tessel_protocol::Chain;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::address::client_of;
use super::quota::{Claim, Holder, Quota, Resource};
use super::{Limits, Rejection, lock};
use crate::cpu::cpu_time;

/// How far a client may run ahead of its rate.
const BURST_TIME: Duration = Duration::from_secs(4);
const BYTES_PER_POINT: u32 = 4_000;
/// A piece of a body is charged as at least so many bytes, since each takes a pass through the server.
const LEAST_CHUNK_BYTES: usize = 100;
const WORK_PER_POINT: Duration = Duration::from_micros(50);
/// Beyond this limit, clients without a connection are forgotten, debts and all.
const REMEMBERED_CLIENTS: usize = 16_384;
/// What a descendant in a proof is charged, in memory or as JSON.
const HEADER_BYTES: usize = 1_000;
/// A proof with no more descendants than this is small beside a connection's own buffers.
const FREE_DESCENDANTS: usize = 16;
/// No answer's proof has more descendants than this, which is 2.5 MB among 1,200 validators.
pub(super) const MOST_DESCENDANTS: usize = 2_048;
/// The same for a client that prefers to fetch each run of headers once.
const BRIEF_DESCENDANTS: usize = 8;
const STOPPING: Rejection =
    Rejection::Busy("it is stopping, and a transfer that it has taken may still be paid");

pub struct Callers {
    limits: Limits,
    transfers_per_point: AtomicU32,
    next_holder: AtomicU64,
    is_stopping: AtomicBool,
    accounts: Mutex<HashMap<IpAddr, Arc<Account>>>,
    pub connections: Arc<Quota>,
    /// Requests over HTTP/2, each of which stands for a connection to a proxy. They need no files.
    pub multiplexed: Arc<Quota>,
    pub seats: Arc<Quota>,
    pub bytes: Arc<Quota>,
}

/// What all of a client's connections share.
struct Account {
    /// When all that it has spent will have been earned back.
    solvent_at: Mutex<Instant>,
    turns: Arc<Semaphore>,
    last_bad_signature: Mutex<Option<Instant>>,
}

/// One client on one connection.
pub struct Caller {
    all: Arc<Callers>,
    holder: Arc<Holder>,
    account: Arc<Account>,
    /// The quota that its connection is part of.
    places: Arc<Quota>,
    /// What its present request prefers. A connection has one request at a time.
    is_brief: AtomicBool,
    reads_late: AtomicBool,
    is_streaming: AtomicBool,
}

/// An open connection. It counts against the client of its latest request, and before that against its peer.
pub struct Connection {
    peer: IpAddr,
    current: Mutex<(Arc<Caller>, Option<Claim>)>,
}

/// Room for one transfer, from its arrival until its answer has gone to the socket.
pub struct Permit {
    pub caller: Arc<Caller>,
    _seat: Claim,
}

impl Callers {
    /// There are no seats until it is told to [`Self::follow`] a chain.
    pub fn new(limits: &Limits) -> Arc<Self> {
        Arc::new(Self {
            limits: limits.clone(),
            transfers_per_point: AtomicU32::new(1),
            next_holder: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            accounts: Mutex::default(),
            connections: Quota::new(Resource::Connections, limits.connections, limits.connections_per_client),
            multiplexed: Quota::new(Resource::Connections, limits.connections, limits.connections_per_client),
            seats: Quota::new(Resource::Seats, 0, 0),
            bytes: Quota::new(Resource::Bytes, 1_000_000 * usize::from(limits.buffer_megabytes), usize::MAX),
        })
    }

    /// Takes the limits that go with an epoch's slots.
    pub fn follow(&self, chain: &Chain) {
        let capacity = self.limits.capacity(chain);
        self.seats.resize(capacity.waiting, capacity.waiting_per_client);
        self.transfers_per_point.store(capacity.transfers_per_point, Relaxed);
    }

    /// There is always room, since this may be a health check.
    pub fn connect(self: &Arc<Self>, peer: IpAddr) -> Connection {
        self.open(peer, &self.connections)
    }

    /// The same for one request over HTTP/2.
    pub fn multiplex(self: &Arc<Self>, proxy: IpAddr) -> Connection {
        self.open(proxy, &self.multiplexed)
    }

    pub fn is_proxy(&self, peer: IpAddr) -> bool {
        self.limits.trusted_proxies.iter().any(|proxy| proxy.includes(peer))
    }

    fn open(self: &Arc<Self>, peer: IpAddr, places: &Arc<Quota>) -> Connection {
        let client = client_of(peer, &HeaderMap::new(), &[]);
        let current = self.enter(Holder::new(self.next_holder.fetch_add(1, Relaxed), client), places);
        Connection { peer, current: Mutex::new(current) }
    }

    fn enter(self: &Arc<Self>, holder: Holder, places: &Arc<Quota>) -> (Arc<Caller>, Option<Claim>) {
        let mut known = lock(&self.accounts);
        if known.len() >= REMEMBERED_CLIENTS + 2 * self.limits.connections {
            known.retain(|_, account| Arc::strong_count(account) > 1);
        }
        let account = known.entry(holder.client).or_insert_with(|| {
            let turns = Semaphore::new(self.limits.threads.get().div_ceil(2)).into();
            Account { solvent_at: Mutex::new(Instant::now()), turns, last_bad_signature: Mutex::default() }
                .into()
        });
        let caller = Caller {
            all: Arc::clone(self),
            holder: holder.into(),
            account: Arc::clone(account),
            places: Arc::clone(places),
            is_brief: AtomicBool::new(false),
            reads_late: AtomicBool::new(false),
            is_streaming: AtomicBool::new(false),
        };
        drop(known);
        let place = places.barge_in(&caller.holder);
        (caller.into(), Some(place))
    }
}

impl Connection {
    /// The caller of a request with these headers.
    pub fn caller(&self, headers: &HeaderMap) -> Arc<Caller> {
        let mut current = lock(&self.current);
        let Caller { all, holder, places, .. } = &*Arc::clone(&current.0);
        let client = client_of(self.peer, headers, &all.limits.trusted_proxies);
        if client != holder.client {
            // Given back first, so that nobody is evicted for a connection that is open already.
            current.1 = None;
            *current = all.enter(holder.successor(all.next_holder.fetch_add(1, Relaxed), client), places);
        }
        let (name, brief) = tessel_client::PREFER_BRIEF;
        current.0.is_brief.store(headers.get_all(name).iter().any(|value| value == brief), Relaxed);
        current.0.reads_late.store(false, Relaxed);
        current.0.is_streaming.store(false, Relaxed);
        Arc::clone(&current.0)
    }

    /// Its turn on a thread. A client has turns for half of the threads, however many connections it has.
    pub async fn turn(&self) -> Option<OwnedSemaphorePermit> {
        let turns = Arc::clone(&lock(&self.current).0.account.turns);
        turns.acquire_owned().await.ok()
    }

    /// Whose buffers pay for answers that wait in the kernel, if the latest request may leave them there.
    pub fn late_reader(&self) -> Option<Arc<Caller>> {
        Some(Arc::clone(&lock(&self.current).0)).filter(|caller| caller.reads_late.load(Relaxed))
    }

    /// Lets the rest of the present answer wait in the kernel. False if it may already, or if it has no end.
    pub fn leave_rest_to_kernel(&self) -> bool {
        let caller = &lock(&self.current).0;
        !caller.is_streaming.load(Relaxed) && !caller.reads_late.swap(true, Relaxed)
    }

    /// The node stops, so a route that waits gives up when it is next polled.
    pub fn dismiss(&self) {
        lock(&self.current).0.all.is_stopping.store(true, Relaxed);
    }

    pub fn poll_evicted(&self, cx: &Context<'_>) -> Poll<Rejection> {
        lock(&self.current).0.poll_evicted(cx)
    }
}

impl Caller {
    pub fn client(&self) -> IpAddr {
        self.holder.client
    }

    /// Fails if the client has more connections than one may.
    pub fn check_connections(&self) -> Result<(), Rejection> {
        self.places.check(self.client())
    }

    /// Ends when the connection must close to make room for others, or as the node stops. For the connection's own task.
    pub async fn evicted(&self) -> Rejection {
        let is_stopping = || self.all.is_stopping.load(Relaxed);
        poll_fn(|cx| if is_stopping() { Poll::Ready(STOPPING) } else { self.poll_evicted(cx) }).await
    }

    fn poll_evicted(&self, cx: &Context<'_>) -> Poll<Rejection> {
        self.holder.wake_on_eviction(cx.waker());
        self.holder.eviction().map_or(Poll::Pending, Poll::Ready)
    }

    pub fn permit(self: &Arc<Self>) -> Result<Permit, Rejection> {
        Ok(Permit { _seat: self.all.seats.take(&self.holder, 1, None)?, caller: Arc::clone(self) })
    }

    pub fn reserve(&self, bytes: usize) -> Result<Claim, Rejection> {
        self.all.bytes.take(&self.holder, bytes, None)
    }

    /// Lets it write its present request to the end before it reads the answers.
    pub fn allow_reading_late(&self) {
        self.reads_late.store(true, Relaxed);
    }

    /// Whether it writes without waiting for the answers.
    pub fn writes_ahead(&self) -> bool {
        self.reads_late.load(Relaxed)
    }

    /// Its present answer goes on for as long as it is read.
    pub fn begin_stream(&self) {
        self.is_streaming.store(true, Relaxed);
    }

    /// Whether it would rather fetch the long parts of a proof by itself.
    pub fn is_brief(&self) -> bool {
        self.is_brief.load(Relaxed)
    }

    /// A proof with more descendants than this is sent without them.
    pub fn most_descendants(&self) -> usize {
        if self.is_brief() { BRIEF_DESCENDANTS } else { MOST_DESCENDANTS }
    }

    /// Room to write out a proof with this number of descendants.
    pub fn reserve_proof(&self, descendants: usize) -> Result<Claim, Rejection> {
        let sent = if descendants > self.most_descendants() { 0 } else { descendants };
        self.reserve(sent.saturating_sub(FREE_DESCENDANTS) * HEADER_BYTES)
    }

    /// Pays for a large answer, and takes room for it until it is written. Clones of the same bytes
    /// take room once, however many clients they go to.
    pub fn hold(&self, bytes: Bytes) -> Result<Bytes, Rejection> {
        self.charge_bytes(bytes.len());
        let room = self.all.bytes.take(&self.holder, bytes.len(), Some(bytes.as_ptr().addr()))?;
        Ok(with_claim(bytes, room))
    }

    /// Spends points, unless the client is already over its rate.
    pub fn spend(&self, points: u32) -> Result<(), Rejection> {
        let overdraft = self.overdraft();
        if !overdraft.is_zero() {
            return Err(Rejection::RateLimited { seconds: overdraft.as_secs() + 1 });
        }
        self.charge(points);
        Ok(())
    }

    pub fn charge_bytes(&self, bytes: usize) {
        self.owe(self.price_of(bytes));
    }

    /// Charges for a piece of a request's body.
    pub fn charge_chunk(&self, chunk: &[u8]) {
        self.charge_bytes(chunk.len().max(LEAST_CHUNK_BYTES));
    }

    /// Gives back the charge for bytes that are part of something with a price of its own.
    pub fn refund_bytes(&self, bytes: usize) {
        *lock(&self.account.solvent_at) -= self.price_of(bytes);
    }

    fn price_of(&self, bytes: usize) -> Duration {
        self.point() * bytes.try_into().unwrap_or(u32::MAX) / BYTES_PER_POINT
    }

    /// Runs `work`, and charges for the processor time that it took.
    pub fn pay_for<T>(&self, work: impl FnOnce() -> T) -> T {
        let (before, result) = (cpu_time(), work());
        self.charge(cpu_time().saturating_sub(before).div_duration_f32(WORK_PER_POINT) as u32);
        result
    }

    pub fn charge(&self, points: u32) {
        self.owe(self.point() * points);
    }

    pub fn charge_transfers(&self, count: u32) {
        self.owe(self.point() * count / self.all.transfers_per_point.load(Relaxed));
    }

    /// How long it takes to earn a point.
    fn point(&self) -> Duration {
        Duration::from_secs(1) / self.all.limits.points_per_second.get()
    }

    fn owe(&self, time: Duration) {
        let mut solvent_at = lock(&self.account.solvent_at);
        *solvent_at = Instant::now().max(*solvent_at) + time;
    }

    pub fn note_bad_signature(&self) {
        *lock(&self.account.last_bad_signature) = Some(Instant::now());
    }

    pub fn sent_bad_signature_within(&self, time: Duration) -> bool {
        lock(&self.account.last_bad_signature).is_some_and(|then| then.elapsed() < time)
    }

    pub fn is_short_of_seats(&self) -> bool {
        self.all.seats.is_nearly_used_by(self.client())
    }

    /// Slows a stream down to the client's rate. False if `most` was not long enough for that.
    pub async fn pause(&self, most: Duration) -> bool {
        let overdraft = self.overdraft();
        if !overdraft.is_zero() {
            tokio::time::sleep(overdraft.min(most)).await;
        }
        overdraft <= most
    }

    /// How long until the client is within its rate again.
    fn overdraft(&self) -> Duration {
        lock(&self.account.solvent_at).saturating_duration_since(Instant::now() + BURST_TIME)
    }
}

/// Bytes that keep `claim` alive until the last socket has taken them.
pub fn with_claim(bytes: impl AsRef<[u8]> + Send + 'static, claim: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Claimed { _claim: claim, bytes })
}

/// The claim is dropped first, since it may name the bytes by their address.
struct Claimed<C, B> {
    _claim: C,
    bytes: B,
}

impl<C, B: AsRef<[u8]>> AsRef<[u8]> for Claimed<C, B> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connect(callers: &Arc<Callers>, address: &str) -> (Connection, Arc<Caller>) {
        let connection = callers.connect(address.parse().unwrap());
        let caller = connection.caller(&HeaderMap::new());
        (connection, caller)
    }

    #[test]
    fn a_client_cannot_take_more_than_its_share() {
        let callers =
            Callers::new(&Limits { connections: 3, connections_per_client: 2, ..Limits::default() });
        let [first, second] = ["2001:db8::1", "2001:db8::2"].map(|address| connect(&callers, address));
        assert!(second.1.check_connections().is_ok());
        assert!(connect(&callers, "2001:db8::3").1.check_connections().is_err(), "one /64 is one client");
        let others = ["192.0.2.1", "192.0.2.2"].map(|address| connect(&callers, address));
        assert_eq!(callers.connections.used(), 3, "the node is full");
        let evicted = [&first, &second, &others[0], &others[1]].map(|one| one.1.holder.eviction().is_some());
        assert_eq!(evicted, [true, false, false, false]);
    }

    #[test]
    fn a_debt_outlives_its_connection() {
        let callers = Callers::new(&Limits::default());
        connect(&callers, "192.0.2.1").1.charge(u32::MAX);
        assert!(connect(&callers, "::ffff:192.0.2.1").1.spend(1).is_err());
        assert!(connect(&callers, "192.0.2.2").1.spend(1).is_ok());
    }
}
