//! Putting long messages together, in bounded memory.
//!
//! A third of the validators may each start messages that they never finish. So when the memory is
//! full the oldest is dropped, first among the peers that were not asked for anything. Some hostile
//! peers are asked too, but what they already hold then goes before an answer that has just begun.
//! Any peer keeps a small message.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessel_protocol::ValidatorId;

use super::frame::{Fragment, Holding, Label};
use crate::erasure::Code;

const MAX_HELD_BYTES: usize = 48 << 20;
/// Shared out evenly, as what each peer may hold whatever the others do.
const RESERVED_BYTES: usize = 16 << 20;
const MAX_PEER_BYTES: usize = 16 << 20;
const MAX_PEER_MESSAGES: usize = 64;
/// Roughly what the allocator and the map add to a piece.
const PIECE_OVERHEAD_BYTES: usize = 96;
/// How long a message may go without a fragment, and how long an invitation lasts.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long an answer may pause before its sender is asked for the rest, and then asked again.
const PAUSE: Duration = Duration::from_millis(250);
const REMINDER_GAP: Duration = Duration::from_secs(1);

/// The fragments of one message.
#[derive(Debug)]
pub(super) struct Pieces {
    pub code: Code,
    pub by_index: BTreeMap<u16, Bytes>,
}

struct Partial {
    label: Label,
    /// How many messages were begun before it.
    number: u64,
    pieces: Pieces,
    grew: Instant,
    /// When to ask for the rest. Never, unless the message began as an answer.
    remind: Option<Instant>,
}

impl Partial {
    fn bytes(&self) -> usize {
        self.pieces.by_index.len() * (self.pieces.code.piece_bytes() + PIECE_OVERHEAD_BYTES)
    }
}

#[derive(Default)]
struct Peer {
    /// Oldest first.
    partials: VecDeque<Partial>,
    held: usize,
    /// Lately finished messages, whose spare fragments are still coming.
    finished: VecDeque<Label>,
    invited: Option<Instant>,
}

impl Peer {
    fn is_invited(&self, now: Instant) -> bool {
        self.invited.is_some_and(|at| now.saturating_duration_since(at) < PATIENCE)
    }
}

pub(super) struct Reassembly {
    peers: Vec<Peer>,
    held: usize,
    begun: u64,
}

impl Reassembly {
    pub fn new(validators: usize) -> Self {
        Self { peers: std::iter::repeat_with(Peer::default).take(validators).collect(), held: 0, begun: 0 }
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn invite(&mut self, peer: ValidatorId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(peer.index()) {
            peer.invited = Some(now);
        }
    }

    /// Takes a fragment, and returns its message's pieces once they are enough.
    pub fn add(&mut self, from: ValidatorId, fragment: Fragment, now: Instant) -> Option<Pieces> {
        let Fragment { label, code, index, piece } = fragment;
        let peer = self.peers.get_mut(from.index()).filter(|peer| !peer.finished.contains(&label))?;
        let position = peer.partials.iter().position(|partial| partial.label == label).unwrap_or_else(|| {
            peer.partials.push_back(Partial {
                label,
                number: self.begun,
                pieces: Pieces { code, by_index: BTreeMap::new() },
                grew: now,
                remind: peer.is_invited(now).then_some(now),
            });
            self.begun += 1;
            peer.partials.len() - 1
        });
        let partial = &mut peer.partials[position];
        let before = partial.bytes();
        partial.pieces.by_index.insert(index, Bytes::copy_from_slice(piece));
        (partial.grew, partial.remind) = (now, partial.remind.map(|_| now + PAUSE));
        peer.held += partial.bytes() - before;
        self.held += partial.bytes() - before;
        if partial.pieces.by_index.len() < code.needed {
            self.make_room(from.index(), now);
            return None;
        }
        peer.finished.truncate(MAX_PEER_MESSAGES - 1);
        peer.finished.push_front(label);
        self.remove(from.index(), position)
    }

    /// For each answer that has paused, a frame that asks its sender for the rest.
    pub fn reminders(&mut self, now: Instant) -> Vec<(ValidatorId, Bytes)> {
        let mut frames = Vec::new();
        for (id, peer) in (0..).map(ValidatorId).zip(&mut self.peers) {
            for Partial { label, pieces, remind, .. } in &mut peer.partials {
                if remind.is_some_and(|due| due <= now) {
                    *remind = Some(now + REMINDER_GAP);
                    frames.push((id, Holding::frame(*label, &pieces.code, pieces.by_index.keys().copied())));
                }
            }
        }
        frames
    }

    /// Forgets the messages that have stopped growing.
    pub fn expire(&mut self, now: Instant) {
        let stalled = |partial: &Partial| now.saturating_duration_since(partial.grew) > PATIENCE;
        for peer in 0..self.peers.len() {
            while let Some(position) = self.peers[peer].partials.iter().position(stalled) {
                self.remove(peer, position);
            }
        }
    }

    fn make_room(&mut self, sender: usize, now: Instant) {
        while self.peers[sender].held > MAX_PEER_BYTES
            || self.peers[sender].partials.len() > MAX_PEER_MESSAGES
        {
            self.remove(sender, 0);
        }
        while self.held > MAX_HELD_BYTES
            && let Some(victim) = self.most_expendable(now)
        {
            self.remove(victim, 0);
        }
    }

    /// The peer that loses its oldest message when the memory is full.
    fn most_expendable(&self, now: Instant) -> Option<usize> {
        let reserved = RESERVED_BYTES / self.peers.len();
        let holders = self.peers.iter().enumerate().filter(|(_, peer)| peer.held > reserved);
        let (index, _) = holders.min_by_key(|(_, peer)| (peer.is_invited(now), peer.partials[0].number))?;
        Some(index)
    }

    fn remove(&mut self, peer: usize, position: usize) -> Option<Pieces> {
        let partial = self.peers[peer].partials.remove(position)?;
        self.peers[peer].held -= partial.bytes();
        self.held -= partial.bytes();
        Some(partial.pieces)
    }
}
