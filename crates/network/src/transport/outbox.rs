//! What waits to be sent, and in which order. Nothing here does IO or reads a clock.
//!
//! Each priority has a lane with its own pace. Within a lane, messages to many peers take every
//! other turn, and each peer's own messages share the rest evenly. So a peer who asks for a lot
//! delays neither a broadcast nor the answer to anyone else.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_protocol::ValidatorId;

use super::frame::{self, Holding};
use super::resend::Answers;
use super::spreading::Spreading;
use super::{Budget, MAX_MESSAGE_BYTES, MAX_SHORT_MESSAGE_BYTES, Priority};

const MAX_LANE_BYTES: usize = 24 << 20;
const MAX_FLOW_BYTES: usize = 12 << 20;
/// Shared out evenly, as what may wait for each peer even when its lane is full.
const RESERVED_BYTES: usize = 24 << 20;
/// Roughly what a message takes in a queue besides its content.
const ENTRY_BYTES: usize = 128;
/// The seal, UDP and IPv6.
const PACKET_OVERHEAD_BYTES: u64 = 82;
/// How far ahead of its pace a lane may run.
const BURST: Duration = Duration::from_millis(4);
/// A peer's budget for fragments allows a little more than this.
const MAX_BULK_MBIT_S: u64 = 100;
/// In the long run a peer gets a megabyte of history a second, four times what the chain adds at
/// its peak. A snapshot and the blocks since fit in the burst.
const HISTORY_BYTE_COST: Duration = Duration::from_micros(1);
const HISTORY_BURST: Duration = Duration::from_secs(64);
/// A peer with so much history still on its way has no reason to ask for more.
const HISTORY_BACKLOG_BYTES: usize = 2 << 20;

struct Entry {
    /// Cut into frames only when its turn comes, and then dropped.
    message: Bytes,
    frames: Vec<Bytes>,
    to: Vec<ValidatorId>,
    sent: usize,
    weight: usize,
    /// Its frames were given, not cut from a message.
    ready_made: bool,
}

impl Entry {
    fn new(to: Vec<ValidatorId>, message: Bytes) -> Self {
        let weight = ENTRY_BYTES + message.len() + size_of_val(&to[..]);
        Self { message, frames: Vec::new(), to, sent: 0, weight, ready_made: false }
    }
}

#[derive(Default)]
struct Flow {
    entries: VecDeque<Entry>,
    bytes: usize,
}

struct Lane {
    priority: Priority,
    mbit_s: u64,
    pace: Budget,
    /// By recipient. Messages to many are under `None`.
    flows: BTreeMap<Option<ValidatorId>, Flow>,
    bytes: usize,
    last_peer: ValidatorId,
    many_went_last: bool,
}

impl Lane {
    fn waiting(&self, key: Option<ValidatorId>) -> usize {
        self.flows.get(&key).map_or(0, |flow| flow.bytes)
    }

    fn join(&mut self, key: Option<ValidatorId>, entry: Entry) {
        let flow = self.flows.entry(key).or_default();
        flow.bytes += entry.weight;
        self.bytes += entry.weight;
        flow.entries.push_back(entry);
    }

    fn next_flow(&mut self) -> Option<Option<ValidatorId>> {
        let after = |peer: ValidatorId| self.flows.range(Some(peer)..).find_map(|(to, _)| *to);
        let peer = after(self.last_peer + 1).or_else(|| after(ValidatorId(0)));
        self.many_went_last = self.flows.contains_key(&None) && (!self.many_went_last || peer.is_none());
        if self.many_went_last {
            return Some(None);
        }
        self.last_peer = peer?;
        Some(peer)
    }

    fn pop(&mut self, answers: &mut Answers, now: Instant) -> Option<(ValidatorId, Bytes)> {
        let key = self.next_flow()?;
        let flow = self.flows.get_mut(&key)?;
        let entry = flow.entries.front_mut()?;
        if entry.frames.is_empty() {
            entry.frames = frame::cut(self.priority, &std::mem::take(&mut entry.message));
        }
        // Each frame goes to everyone before the next goes to anyone, so no peer gets a burst.
        let (to, frame) =
            (entry.to[entry.sent % entry.to.len()], entry.frames[entry.sent / entry.to.len()].clone());
        entry.sent += 1;
        if entry.sent == entry.to.len() * entry.frames.len() {
            flow.bytes -= entry.weight;
            self.bytes -= entry.weight;
            let entry = flow.entries.pop_front()?;
            if key.is_some() && !entry.ready_made {
                answers.keep(to, entry.frames, now);
            }
        }
        if flow.entries.is_empty() {
            self.flows.remove(&key);
        }
        let bits = 8 * (frame.len() as u64 + PACKET_OVERHEAD_BYTES);
        self.pace.spend(Duration::from_nanos(1_000 * bits / self.mbit_s), now);
        Some((to, frame))
    }
}

pub(super) struct Outbox {
    lanes: [Lane; 3],
    reserved: usize,
    /// For each peer, how much more history it may be sent.
    history: Vec<Budget>,
    answers: Answers,
    spreading: Spreading,
}

impl Outbox {
    /// Shards leave at `mbit_s`. Urgent messages, which are few and small, leave four times as fast.
    pub fn new(validators: usize, mbit_s: u32, now: Instant) -> Self {
        let lane = |priority, mbit_s: u64| Lane {
            priority,
            mbit_s: mbit_s.max(1),
            pace: Budget::new(BURST, now),
            flows: BTreeMap::new(),
            bytes: 0,
            last_peer: ValidatorId(0),
            many_went_last: false,
        };
        let mbit_s = u64::from(mbit_s);
        let bulk = lane(Priority::Bulk, MAX_BULK_MBIT_S.min(mbit_s / 2));
        let lanes = [lane(Priority::Urgent, 4 * mbit_s), lane(Priority::Block, mbit_s), bulk];
        Self {
            lanes,
            reserved: RESERVED_BYTES / validators,
            history: vec![Budget::new(HISTORY_BURST, now); validators],
            answers: Answers::default(),
            spreading: Spreading::default(),
        }
    }

    /// Whether `peer` may have another answer of [`Priority::Bulk`].
    pub fn may_answer(&self, peer: ValidatorId, now: Instant) -> bool {
        self.lanes[Priority::Bulk as usize].waiting(Some(peer)) < HISTORY_BACKLOG_BYTES
            && self.history.get(peer.index()).is_some_and(|budget| !budget.is_spent(now))
    }

    /// Queues a message, and says whether there was room.
    pub fn push(&mut self, to: Vec<ValidatorId>, priority: Priority, message: Bytes) -> bool {
        message.len() <= MAX_MESSAGE_BYTES && self.push_entry(priority, Entry::new(to, message))
    }

    /// Queues a short message of [`Priority::Block`], to leave evenly `over` so long. If too many
    /// are being spread it is not held back, so hostile stewards cannot crowd out a block.
    pub fn spread(&mut self, to: Vec<ValidatorId>, message: Bytes, over: Duration, now: Instant) -> bool {
        (message.len() <= MAX_SHORT_MESSAGE_BYTES && self.spreading.push(&to, &message, over, now))
            || self.push(to, Priority::Block, message)
    }

    /// Queues a frame of the transport's own.
    pub fn push_frame(&mut self, to: ValidatorId, frame: Bytes) {
        self.push_frames(to, Priority::Urgent, vec![frame]);
    }

    /// Queues what `peer` lacks of an answer, within its ration of history.
    pub fn complete(&mut self, peer: ValidatorId, holding: &Holding, now: Instant) {
        // While something is still on its way to the peer, it cannot know what it lacks.
        if !self.lanes[Priority::Bulk as usize].flows.contains_key(&Some(peer)) && self.may_answer(peer, now)
        {
            let missing = self.answers.missing(peer, holding, now);
            self.push_frames(peer, Priority::Bulk, missing);
        }
    }

    fn push_frames(&mut self, to: ValidatorId, priority: Priority, frames: Vec<Bytes>) {
        let weight = ENTRY_BYTES + frames.iter().map(Bytes::len).sum::<usize>();
        if !frames.is_empty() {
            self.push_entry(
                priority,
                Entry { message: Bytes::new(), frames, to: vec![to], sent: 0, weight, ready_made: true },
            );
        }
    }

    fn push_entry(&mut self, priority: Priority, entry: Entry) -> bool {
        let key = match entry.to[..] {
            [] => return true,
            [peer] => Some(peer),
            _ => None,
        };
        let lane = &mut self.lanes[priority as usize];
        let crowded = key.is_some() && lane.bytes + entry.weight > MAX_LANE_BYTES;
        let limit = if crowded { self.reserved.min(MAX_FLOW_BYTES) } else { MAX_FLOW_BYTES };
        let fits = lane.waiting(key) + entry.weight <= limit;
        if fits {
            lane.join(key, entry);
        }
        fits
    }

    /// The next frame and its recipient, if one is due.
    pub fn pop(&mut self, now: Instant) -> Option<(ValidatorId, Bytes)> {
        let lane = &mut self.lanes[Priority::Block as usize];
        while lane.waiting(None) < MAX_FLOW_BYTES / 2
            && let Some((to, message)) = self.spreading.pop(now)
        {
            lane.join(None, Entry::new(to, message));
        }
        let lane = self
            .lanes
            .iter_mut()
            .find(|lane| !lane.flows.is_empty())
            .filter(|lane| !lane.pace.is_spent(now))?;
        let (to, frame) = lane.pop(&mut self.answers, now)?;
        if let (Priority::Bulk, Some(budget)) = (lane.priority, self.history.get_mut(to.index())) {
            budget.spend(HISTORY_BYTE_COST * frame.len() as u32, now);
        }
        Some((to, frame))
    }

    /// How long to sleep when nothing is due: until half a burst is, so that batches are full.
    /// `None` if nothing waits.
    pub fn pause(&mut self, now: Instant) -> Option<Duration> {
        self.answers.expire(now);
        let paced = self.lanes.iter().find(|lane| !lane.flows.is_empty()).map(|lane| lane.pace.wait(now));
        paced.into_iter().chain(self.spreading.wait(now)).min().map(|wait| wait + BURST / 2)
    }
}

#[cfg(test)]
mod tests;
