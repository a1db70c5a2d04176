//! What waits to be sent, and in which order. Nothing here does IO, reads a clock or looks into a
//! message, so the transport and the simulator run the same code.
//!
//! There are four lanes, each with its own pace and its own memory. Two carry what the node sends of
//! its own accord, and two carry answers. Nothing that a peer asks for enters the first two, and
//! they never wait for the others. A reply is charged to its asker's ration. History is
//! rationed by the replica, before it reads the store.

mod lane;
mod rations;
mod spreading;

use std::time::{Duration, Instant};

use tessel_protocol::ValidatorId;

use self::lane::{BURST, Entry, Lane};
use self::rations::Rations;
use self::spreading::Spreading;
use super::Priority;

/// A peer's quota allows a little more than this.
const MAX_HISTORY_MBIT_S: u64 = 100;
/// A peer's ration of replies is the first of these, and an even share of the second. The share is
/// for lost shards, of which each relay has more in a smaller chain.
const REPLY_BYTES_S: u64 = 16_000;
const SHARED_REPLY_BYTES_S: u64 = 8_000_000;
const REPLY_BURST: Duration = Duration::from_secs(4);
/// A header for more peers than this waits for the node's own shards, but no longer than a relay needs for one.
const PROMPT_HEADER_PEERS: usize = 200;
const HEADER_PATIENCE: Duration = Duration::from_millis(60);

/// A message, as far as the outbox needs to know it.
pub trait Parcel: Clone {
    /// The content of one datagram.
    type Frame: Clone;

    /// The length of all its frames.
    fn bytes(&self) -> usize;
    /// At least one frame. It is called only when the message's turn has come.
    fn cut(self) -> Vec<Self::Frame>;
    fn frame_bytes(frame: &Self::Frame) -> usize;
}

/// Why a message is sent, which decides whose time and memory it takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The node sends it of its own accord.
    Own,
    /// Transfers for a coming leader, which are sent again if they are lost.
    Forward,
    /// A shard of `proposer`'s block, which leaves evenly during `over` if the pace allows.
    Relay { proposer: ValidatorId, over: Duration },
    /// The node's own header, which is of no use before the shards have made their two hops. Among many it takes the
    /// uplink as long as they do, so it lets them go first.
    Header,
    /// Its one recipient asked for it.
    Answer,
}

/// A frame that is due.
pub struct Departure<F> {
    pub to: ValidatorId,
    pub frame: F,
    pub is_answer: bool,
}

pub struct Outbox<P: Parcel> {
    urgent: Lane<P>,
    blocks: Lane<P>,
    replies: Lane<P>,
    history: Lane<P>,
    reply_bytes: Rations,
    spreading: Spreading<P>,
    /// A header that waits, and until when at most.
    header: Option<(Instant, Entry<P>)>,
}

impl<P: Parcel> Outbox<P> {
    /// Shards leave at `mbit_s`. Urgent messages, which are few and small, leave four times as fast.
    pub fn new(validators: usize, mbit_s: u32, now: Instant) -> Self {
        let (lane, mbit_s) = (|mbit_s| Lane::new(validators, mbit_s, now), u64::from(mbit_s));
        let reply_bytes_s = REPLY_BYTES_S + SHARED_REPLY_BYTES_S / validators as u64;
        Self {
            urgent: lane(4 * mbit_s),
            blocks: lane(mbit_s),
            replies: lane(mbit_s / 2),
            history: lane(MAX_HISTORY_MBIT_S.min(mbit_s / 2)),
            reply_bytes: Rations::new(validators, reply_bytes_s, REPLY_BURST, now),
            spreading: Spreading::default(),
            header: None,
        }
    }

    /// Gives rations to peers with numbers below this.
    pub fn widen(&mut self, validators: usize) {
        self.reply_bytes.widen(validators);
    }

    /// Queues a message, and says whether there was room for it, and ration if it is an answer.
    pub fn push(
        &mut self,
        to: Vec<ValidatorId>,
        priority: Priority,
        purpose: Purpose,
        parcel: P,
        now: Instant,
    ) -> bool {
        match (purpose, priority) {
            (Purpose::Answer, _) | (_, Priority::Bulk) => {
                to.into_iter().filter(|&peer| !self.answer(peer, priority, parcel.clone(), now)).count() == 0
            }
            // When too many are being spread it is not held back, so hostile leaders cannot crowd it out.
            (Purpose::Relay { proposer, over }, _) if over.is_zero() || self.spreading.is_full() => {
                self.blocks.push(Some(proposer), Entry::new(to, parcel))
            }
            (Purpose::Relay { proposer, over }, _) => {
                self.spreading.push(proposer, &to, &parcel, over, now);
                true
            }
            (Purpose::Header, _) if to.len() > PROMPT_HEADER_PEERS && self.header.is_none() => {
                self.header = Some((now + HEADER_PATIENCE, Entry::new(to, parcel)));
                true
            }
            (Purpose::Header, _) | (Purpose::Own, Priority::Urgent) => {
                self.urgent.push(None, Entry::new(to, parcel))
            }
            (Purpose::Forward, _) => self.blocks.push_forward(Entry::new(to, parcel), now),
            (Purpose::Own, Priority::Block) => self.blocks.push(None, Entry::new(to, parcel)),
        }
    }

    /// A reply that finds its lane full uses up ration all the same, since it has been made.
    fn answer(&mut self, peer: ValidatorId, priority: Priority, parcel: P, now: Instant) -> bool {
        if priority == Priority::Bulk {
            return self.history.push(None, Entry::new(vec![peer], parcel));
        }
        self.reply_bytes.try_take(peer, parcel.bytes(), now)
            && self.replies.push(None, Entry::new(vec![peer], parcel))
    }

    /// The next frame that is due, if there is one.
    pub fn pop(&mut self, now: Instant) -> Option<Departure<P::Frame>> {
        while let Some(slice) = self.spreading.pop(now) {
            self.blocks.push(Some(slice.proposer), slice.entry);
        }
        // While it waits, shards are due at short gaps, so it needs no timer.
        if let Some((_, header)) =
            self.header.take_if(|(due, _)| *due <= now || !self.blocks.has_any_for_one())
        {
            self.urgent.push(None, header);
        }
        if let Some((to, frame)) = self.urgent.pop(now).or_else(|| self.blocks.pop(now)) {
            return Some(Departure { to, frame, is_answer: false });
        }
        let history = self.is_quiet().then_some(&mut self.history);
        let (to, frame) = self.replies.pop(now).or_else(|| history?.pop(now))?;
        Some(Departure { to, frame, is_answer: true })
    }

    /// How long to sleep when nothing is due: until half a burst is, so that batches are full.
    /// `None` if nothing waits.
    pub fn pause(&self, now: Instant) -> Option<Duration> {
        let history = self.history.wait(now).filter(|_| self.is_quiet());
        let waits = [self.urgent.wait(now), self.blocks.wait(now), self.replies.wait(now), history];
        waits.into_iter().flatten().chain(self.spreading.wait(now)).min().map(|wait| wait + BURST / 2)
    }

    /// History leaves only while nothing of the node's own waits, so that the two never share the uplink.
    fn is_quiet(&self) -> bool {
        self.urgent.is_empty() && self.blocks.is_empty()
    }
}

#[cfg(test)]
mod tests;
