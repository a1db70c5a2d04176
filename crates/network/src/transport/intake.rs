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

use super::frame::{Frame, Notice};
use super::reassembly::Reassembly;
use super::replay::{Freshness, Window};
use super::{Budget, Counters, MAX_DATAGRAM_BYTES, Priority, Quota, Seals};

const NOTICE_GAP: Duration = Duration::from_millis(250);
/// Shared out among the peers' replay windows. With few peers, each sends more that can be reordered.
const WINDOW_WORDS: usize = 1 << 14;

/// A message from an authenticated peer.
#[derive(Debug)]
pub struct Delivery {
    pub from: ValidatorId,
    /// What the sender claims.
    pub priority: Priority,
    pub message: Bytes,
}

struct Peer {
    window: Window,
    quota: Quota,
    notices: Budget,
    reassembly: Reassembly,
}

pub struct Intake {
    seals: Arc<Seals>,
    counters: Arc<Counters>,
    peers: Vec<Peer>,
    notices: Vec<(ValidatorId, Bytes)>,
    echoes: Vec<(ValidatorId, u64)>,
}

impl Intake {
    pub fn new(seals: Arc<Seals>, counters: Arc<Counters>, now: Instant) -> Self {
        let validators = seals.validators();
        let peer = |_| Peer {
            window: Window::new((WINDOW_WORDS / validators).clamp(128, 1_024)),
            quota: Quota::new(now),
            notices: Budget::new(Duration::ZERO, now),
            reassembly: Reassembly::default(),
        };
        let peers = (0..validators).map(peer).collect();
        Self { seals, counters, peers, notices: Vec::new(), echoes: Vec::new() }
    }

    /// Frames to be sealed and sent. Take them after each batch of datagrams.
    pub fn take_notices(&mut self) -> Vec<(ValidatorId, Bytes)> {
        std::mem::take(&mut self.notices)
    }

    /// The tokens that peers have sent back.
    pub(super) fn take_echoes(&mut self) -> Vec<(ValidatorId, u64)> {
        std::mem::take(&mut self.echoes)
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
        let (from, priority) = (opened.from, frame.priority());
        let message = match frame {
            // This is heeded however old it looks, since both clocks may have gone back.
            Frame::Notice(Notice::Stale(highest)) => {
                self.seals.skip_past(from, highest);
                return None;
            }
            _ if !self.admit(from, opened.sequence, priority, now) => return None,
            Frame::Notice(Notice::Probe(token)) => {
                self.notices.push((from, Notice::Echo(token).frame()));
                return None;
            }
            Frame::Notice(Notice::Echo(token)) => {
                self.echoes.push((from, token));
                return None;
            }
            Frame::Whole(_, message) => Bytes::copy_from_slice(message),
            Frame::Fragment(_, fragment) => self.peers[from.index()].reassembly.add(fragment)?,
        };
        Some(Delivery { from, priority, message })
    }

    fn admit(&mut self, from: ValidatorId, sequence: u64, priority: Priority, now: Instant) -> bool {
        let peer = &mut self.peers[from.index()];
        let freshness = peer.window.record(sequence);
        if freshness == Freshness::Stale && peer.notices.try_spend(NOTICE_GAP, now) {
            self.notices.push((from, Notice::Stale(peer.window.highest()).frame()));
        }
        if freshness != Freshness::New {
            self.counters.replayed_datagrams.add(1);
            return false;
        }
        let paid = peer.quota.admit(priority, now);
        self.counters.excess_datagrams.add((!paid).into());
        paid
    }
}
