//! Messages that share one pace, and take turns.
//!
//! Broadcasts have every other turn, and messages to one peer have the rest. The first take turns by
//! whose block they relay, and the second by recipient. So a peer that is sent a lot, or a hostile
//! proposer whose shards are relayed, takes no more than its share from anyone else.
//!
//! Forwarded transfers wait apart, and have one turn in four. On a thin uplink a backlog of them would keep every shard back.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

use super::Parcel;
use crate::transport::{Budget, PACKET_OVERHEAD_BYTES};

pub const MAX_LANE_BYTES: usize = 24 << 20;
const MAX_FLOW_BYTES: usize = 12 << 20;
/// Shared out evenly, as what may wait for each peer even when its lane is full. Among 1,200 that is one answer of history.
pub const RESERVED_BYTES: usize = 32 << 20;
/// Roughly what a message takes in a queue besides its content.
const ENTRY_BYTES: usize = 128;
/// How far ahead of its pace a lane may run.
pub const BURST: Duration = Duration::from_millis(4);
const TURNS_BETWEEN_FORWARDS: u8 = 3;
/// A transfer that has waited for so long is too late for its leader, and is dropped.
const FORWARD_PATIENCE: Duration = Duration::from_secs(1);

pub struct Entry<P: Parcel> {
    /// Until its turn comes. Then it is cut into `frames`.
    parcel: Option<P>,
    frames: Vec<P::Frame>,
    to: Vec<ValidatorId>,
    sent: usize,
    weight: usize,
    expires: Option<Instant>,
}

impl<P: Parcel> Entry<P> {
    pub fn new(to: Vec<ValidatorId>, parcel: P) -> Self {
        let bytes = parcel.bytes();
        let entry = Self::sharing(to, parcel);
        Self { weight: entry.weight + bytes, ..entry }
    }

    /// An entry whose content is counted with a later one.
    pub fn sharing(to: Vec<ValidatorId>, parcel: P) -> Self {
        let weight = ENTRY_BYTES + size_of_val(&to[..]);
        Self { parcel: Some(parcel), frames: Vec::new(), to, sent: 0, weight, expires: None }
    }
}

struct Flow<P: Parcel> {
    entries: VecDeque<Entry<P>>,
    bytes: usize,
}

/// The peer that a flow is charged to. The node's own broadcasts are charged to nobody.
type Account = Option<ValidatorId>;

/// Flows that each send one frame in turn, in the order in which they began. None of them is empty.
struct Turns<P: Parcel> {
    flows: BTreeMap<Account, Flow<P>>,
    order: VecDeque<Account>,
    bytes: usize,
}

impl<P: Parcel> Turns<P> {
    fn new() -> Self {
        Self { flows: BTreeMap::new(), order: VecDeque::new(), bytes: 0 }
    }

    fn waiting(&self, account: Account) -> usize {
        self.flows.get(&account).map_or(0, |flow| flow.bytes)
    }

    fn join(&mut self, account: Account, entry: Entry<P>) {
        let flow = self.flows.entry(account).or_insert_with(|| {
            self.order.push_back(account);
            Flow { entries: VecDeque::with_capacity(1), bytes: 0 }
        });
        flow.bytes += entry.weight;
        self.bytes += entry.weight;
        flow.entries.push_back(entry);
    }

    fn drop_expired(&mut self, now: Instant) {
        let next = |it: &Self| it.flows.get(it.order.front()?)?.entries.front()?.expires;
        while next(self).is_some_and(|expires| expires <= now) {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<(ValidatorId, P::Frame)> {
        let account = self.order.pop_front()?;
        let flow = self.flows.get_mut(&account)?;
        let entry = flow.entries.front_mut()?;
        if let Some(parcel) = entry.parcel.take() {
            entry.frames = parcel.cut();
        }
        // Each frame goes to everyone before the next goes to anyone, so no peer gets a burst.
        let (to, frame) = (entry.to[entry.sent % entry.to.len()], &entry.frames[entry.sent / entry.to.len()]);
        let departure = (to, frame.clone());
        entry.sent += 1;
        if entry.sent == entry.to.len() * entry.frames.len() {
            flow.bytes -= entry.weight;
            self.bytes -= entry.weight;
            flow.entries.pop_front();
        }
        if flow.entries.is_empty() {
            self.flows.remove(&account);
        } else {
            self.order.push_back(account);
        }
        Some(departure)
    }
}

pub struct Lane<P: Parcel> {
    mbit_s: u64,
    pace: Budget,
    reserved_bytes: usize,
    to_one: Turns<P>,
    to_many: Turns<P>,
    many_went_last: bool,
    forwards: Turns<P>,
    turns_until_forward: u8,
}

impl<P: Parcel> Lane<P> {
    pub fn new(validators: usize, mbit_s: u64, now: Instant) -> Self {
        Self {
            mbit_s: mbit_s.max(1),
            pace: Budget::new(BURST, now),
            reserved_bytes: (RESERVED_BYTES / validators).min(MAX_FLOW_BYTES),
            to_one: Turns::new(),
            to_many: Turns::new(),
            many_went_last: false,
            forwards: Turns::new(),
            turns_until_forward: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.has_only_forwards() && self.forwards.flows.is_empty()
    }

    fn has_only_forwards(&self) -> bool {
        self.to_one.flows.is_empty() && self.to_many.flows.is_empty()
    }

    /// Whether any message for a single peer waits.
    pub fn has_any_for_one(&self) -> bool {
        !self.to_one.flows.is_empty()
    }

    /// Queues an entry, which may be relayed for a `proposer`. Says whether there was room.
    pub fn push(&mut self, proposer: Option<ValidatorId>, entry: Entry<P>) -> bool {
        let crowded = self.to_one.bytes + self.to_many.bytes + entry.weight > MAX_LANE_BYTES;
        let (turns, account) = match (&entry.to[..], proposer) {
            ([], _) => return true,
            ([peer], None) => (&mut self.to_one, Some(*peer)),
            _ => (&mut self.to_many, proposer),
        };
        let limit = if crowded && account.is_some() { self.reserved_bytes } else { MAX_FLOW_BYTES };
        let fits = turns.waiting(account) + entry.weight <= limit;
        if fits {
            turns.join(account, entry);
        }
        fits
    }

    /// Says whether there was room.
    pub fn push_forward(&mut self, entry: Entry<P>, now: Instant) -> bool {
        let fits = self.forwards.bytes + entry.weight <= MAX_FLOW_BYTES;
        if let Some(&peer) = entry.to.first().filter(|_| fits) {
            self.forwards.join(Some(peer), Entry { expires: Some(now + FORWARD_PATIENCE), ..entry });
        }
        fits
    }

    /// The next frame and its recipient, if the pace allows one.
    pub fn pop(&mut self, now: Instant) -> Option<(ValidatorId, P::Frame)> {
        self.forwards.drop_expired(now);
        if self.is_empty() || self.pace.is_spent(now) {
            return None;
        }
        let (to, frame) = self.next_turn().pop()?;
        let bits = 8 * (P::frame_bytes(&frame) + PACKET_OVERHEAD_BYTES) as u64;
        self.pace.spend(Duration::from_nanos(1_000 * bits / self.mbit_s), now);
        Some((to, frame))
    }

    fn next_turn(&mut self) -> &mut Turns<P> {
        if !self.forwards.flows.is_empty() && (self.turns_until_forward == 0 || self.has_only_forwards()) {
            self.turns_until_forward = TURNS_BETWEEN_FORWARDS;
            return &mut self.forwards;
        }
        self.turns_until_forward = self.turns_until_forward.saturating_sub(1);
        self.many_went_last =
            !self.to_many.flows.is_empty() && (!self.many_went_last || self.to_one.flows.is_empty());
        if self.many_went_last { &mut self.to_many } else { &mut self.to_one }
    }

    /// How long until the pace allows the next frame. `None` if there is none.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        (!self.is_empty()).then(|| self.pace.wait(now))
    }
}
