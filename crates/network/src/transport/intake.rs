//! From datagrams to messages. Nothing here does IO or reads a clock.
//!
//! A peer pays from its quota only for what it sealed and sent just now. Forgeries fail to open,
//! and replays fall in or behind the window, so neither can starve the peer that they imitate. A
//! node that has just started has no window yet, and gets one from the peer's first live datagram.
//!
//! A peer that restarts with its clock set back looks like a replay. It is told the highest number
//! seen from it, and carries on from there.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_protocol::ValidatorId;

use super::frame::{self, Fragment, Frame, Holding};
use super::reassembly::{Pieces, Reassembly};
use super::replay::{Freshness, Window};
use super::{Budget, Counters, MAX_DATAGRAM_BYTES, Priority, Quota, Seals};

const CHORES_GAP: Duration = Duration::from_millis(100);
const NOTICE_GAP: Duration = Duration::from_millis(250);
/// Shared out among the peers' replay windows. With few peers, each sends more that can be reordered.
const WINDOW_WORDS: usize = 1 << 14;

/// A message from an authenticated peer.
#[derive(Debug)]
pub struct Delivery {
    pub from: ValidatorId,
    /// What the sender claims.
    pub priority: Priority,
    content: Content,
}

#[derive(Debug)]
enum Content {
    Whole(Bytes),
    Long(Pieces),
}

impl Delivery {
    pub fn bytes(&self) -> usize {
        match &self.content {
            Content::Whole(message) => message.len(),
            Content::Long(pieces) => pieces.code.bytes,
        }
    }

    /// The message. Decoding a long one can take milliseconds, which the receiving thread cannot spare.
    pub fn into_message(self) -> Option<Bytes> {
        match self.content {
            Content::Whole(message) => Some(message),
            Content::Long(pieces) => pieces.code.decode(&pieces.by_index),
        }
    }
}

struct Peer {
    window: Window,
    quota: Quota,
    notices: Budget,
}

pub struct Intake {
    seals: Arc<Seals>,
    counters: Arc<Counters>,
    peers: Vec<Peer>,
    reassembly: Reassembly,
    notices: Vec<(ValidatorId, Bytes)>,
    holdings: Vec<(ValidatorId, Holding)>,
    chores: Budget,
}

impl Intake {
    pub fn new(seals: Arc<Seals>, counters: Arc<Counters>, now: Instant) -> Self {
        let validators = seals.validators();
        let once = Budget::new(Duration::ZERO, now);
        let peer = |_| Peer {
            window: Window::new((WINDOW_WORDS / validators).clamp(128, 1_024)),
            quota: Quota::new(now),
            notices: once,
        };
        let (peers, reassembly) = ((0..validators).map(peer).collect(), Reassembly::new(validators));
        Self { seals, counters, peers, reassembly, notices: Vec::new(), holdings: Vec::new(), chores: once }
    }

    /// Says that `peer` was asked for something long, which then takes precedence in memory.
    pub fn invite(&mut self, peer: ValidatorId, now: Instant) {
        self.reassembly.invite(peer, now);
    }

    /// The memory that unfinished messages take.
    pub fn held_bytes(&self) -> usize {
        self.reassembly.held()
    }

    /// Frames to be sealed and sent. Take them after each batch of datagrams, and now and then if none come.
    pub fn take_notices(&mut self, now: Instant) -> Vec<(ValidatorId, Bytes)> {
        if self.held_bytes() > 0 && self.chores.try_spend(CHORES_GAP, now) {
            self.reassembly.expire(now);
            self.notices.extend(self.reassembly.reminders(now));
        }
        std::mem::take(&mut self.notices)
    }

    /// What peers have said that they hold of this node's answers.
    pub(super) fn take_holdings(&mut self) -> Vec<(ValidatorId, Holding)> {
        std::mem::take(&mut self.holdings)
    }

    pub fn receive(&mut self, datagram: &mut [u8], now: Instant) -> Option<Delivery> {
        self.counters.received_datagrams.add(1);
        self.counters.received_bytes.add(datagram.len());
        let opened = (datagram.len() <= MAX_DATAGRAM_BYTES).then(|| self.seals.open(datagram)).flatten();
        let Some((frame, opened)) = opened.and_then(|opened| Some((Frame::parse(opened.frame)?, opened)))
        else {
            self.counters.invalid_datagrams.add(1);
            return None;
        };
        let from = opened.from;
        let (priority, content) = match frame {
            // A notice is heeded however old it looks, since both clocks may have gone back.
            Frame::Stale(highest) => {
                self.seals.skip_past(from, highest);
                return None;
            }
            _ if !self.admit(from, opened.sequence, &frame, now) => return None,
            Frame::Holding(holding) => {
                self.holdings.push((from, holding));
                return None;
            }
            Frame::Whole(priority, message) => (priority, Content::Whole(Bytes::copy_from_slice(message))),
            Frame::Fragment(priority, fragment) => {
                (priority, Content::Long(self.reassemble(from, fragment, now)?))
            }
        };
        Some(Delivery { from, priority, content })
    }

    fn reassemble(&mut self, from: ValidatorId, fragment: Fragment, now: Instant) -> Option<Pieces> {
        let pieces = self.reassembly.add(from, fragment, now)?;
        self.peers[from.index()].quota.decode(now);
        Some(pieces)
    }

    fn admit(&mut self, from: ValidatorId, sequence: u64, frame: &Frame, now: Instant) -> bool {
        let peer = &mut self.peers[from.index()];
        let freshness = peer.window.record(sequence);
        if freshness == Freshness::Stale && peer.notices.try_spend(NOTICE_GAP, now) {
            self.notices.push((from, frame::stale(peer.window.highest())));
        }
        if freshness != Freshness::New {
            self.counters.replayed_datagrams.add(1);
            return false;
        }
        let paid = peer.quota.admit(matches!(frame, Frame::Fragment(..)), now);
        self.counters.excess_datagrams.add((!paid).into());
        paid
    }
}
