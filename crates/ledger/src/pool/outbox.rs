//! P2: which of one wallet's transfers are held back.
//!
//! A transfer's *place* is how many of its wallet's must be paid, or are on their way, before it. It may go if that is within
//! the wallet's *allowance,* which is never less than 0. So a wallet that can pay anything has something queued or sent.
//!
//! Whatever waits and can run is in the outbox, and every final block looks there again. Nothing else has to wake it.

use std::collections::BTreeSet;

use tessel_protocol::Chain;

use super::credit::Stride;
use super::rank::{Bid, Sender};
use super::{Entry, Key, is_numbered};

/// A wallet's nonces go only as far ahead as the chain pays in this and a beat, which is what all lanes may hold (P5).
pub(super) const FLIGHT_MS: u64 = 1_000;
/// However short its stride, a wallet's nonces may be so far ahead of its account's.
const LEAST_AHEAD: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// It goes when the node's pace allows.
    Queued,
    /// It goes again unless it is paid in time.
    Sent,
    Waiting,
}

/// Plain transfers come first, by nonce. Numbered ones wait for no other, so they go by their bids.
type Turn = (Option<Bid>, Key);

fn turn(key: Key, entry: &Entry) -> Turn {
    (is_numbered(key.nonce).then(|| entry.bid()), key)
}

/// What is the same for all wallets.
#[derive(Clone, Copy)]
pub(super) struct Limits<'a> {
    pub chain: &'a Chain,
    /// How many blocks have become final.
    pub blocks: u32,
    /// The largest allowance.
    pub reach: u64,
}

#[derive(Default)]
pub(super) struct Outbox {
    /// A numbered transfer that cannot run is not here, since nothing but that would let it go.
    waiting: BTreeSet<Turn>,
    /// How many numbered transfers that can run are sent.
    sent: u32,
    /// The first nonce that is neither paid nor sent, unless that is the account's.
    pub front: u64,
    /// The account's nonce after the last final block.
    reviewed_nonce: u64,
    stride: Option<Stride>,
    /// A packer has found one of its transfers early. Until so many blocks are final, its allowance is its credit.
    pub rationed_until: u32,
}

impl Outbox {
    pub fn new(nonce: u64) -> Self {
        Self { reviewed_nonce: nonce, ..Self::default() }
    }

    /// Call this before a transfer leaves or changes, and [`Self::add`] after a change.
    pub fn remove(&mut self, key: Key, entry: &Entry) {
        match entry.stage {
            Stage::Waiting => _ = self.waiting.remove(&turn(key, entry)),
            Stage::Sent => self.sent -= u32::from(entry.runnable && is_numbered(key.nonce)),
            Stage::Queued => {}
        }
    }

    pub fn add(&mut self, key: Key, entry: &Entry) {
        match entry.stage {
            Stage::Waiting if entry.runnable || !is_numbered(key.nonce) => {
                self.waiting.insert(turn(key, entry));
            }
            Stage::Sent => self.sent += u32::from(entry.runnable && is_numbered(key.nonce)),
            Stage::Waiting | Stage::Queued => {}
        }
    }

    pub fn move_to(&mut self, key: Key, entry: &mut Entry, stage: Stage) {
        self.remove(key, entry);
        entry.stage = stage;
        self.add(key, entry);
    }

    pub fn holds(&self, key: Key, entry: &Entry) -> bool {
        self.waiting.contains(&turn(key, entry))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_sent_a_numbered(&self) -> bool {
        self.sent > 0
    }

    /// The plain transfers that wait among these.
    pub fn waiting(&self, span: std::ops::RangeInclusive<Key>) -> impl Iterator<Item = Key> {
        self.waiting.range((None, *span.start())..=(None, *span.end())).map(|&(_, key)| key)
    }
}

impl Sender {
    pub fn is_rationed(&self, limits: Limits) -> bool {
        limits.blocks < self.outbox.rationed_until
    }

    fn allowance(&self, limits: Limits) -> u64 {
        if self.is_rationed(limits) { self.credit.nonces().min(limits.reach) } else { limits.reach }
    }

    pub fn allows(&self, key: Key, entry: &Entry, limits: Limits) -> bool {
        match is_numbered(key.nonce) {
            false => !self.account.is_beyond(key.nonce, self.allowance(limits)),
            true if entry.runnable => u64::from(self.outbox.sent) <= self.allowance(limits),
            true => entry.is_due() || !self.is_rationed(limits),
        }
    }

    /// How far ahead a nonce behind a gap may be. One that is further would lie in a lane for long before it can run.
    pub fn stride(&mut self, Limits { chain, blocks, .. }: Limits) -> u64 {
        let nonce = self.account.nonce;
        let flight = 1.0 + FLIGHT_MS as f32 / chain.beat_duration().as_millis() as f32;
        LEAST_AHEAD
            .max(2 * self.outbox.stride.get_or_insert(Stride::new(nonce, blocks)).at(nonce, blocks, flight))
    }

    /// Those that wait and may go, now that a block is final. One that cannot run may only if the account's nonce has moved,
    /// so a transfer behind a gap that is never filled is spread once.
    pub fn resumed(&mut self, limits: Limits, can_run: impl Fn(Key) -> bool) -> Vec<Key> {
        let has_moved =
            std::mem::replace(&mut self.outbox.reviewed_nonce, self.account.nonce) < self.account.nonce;
        if self.outbox.is_empty() {
            return Vec::new();
        }
        let (allowance, stride) = (self.allowance(limits), has_moved.then(|| self.stride(limits)));
        let is_near = |key: Key| stride.is_some_and(|it| !self.account.is_beyond(key.nonce, it));
        let plain = self.outbox.waiting.iter().map_while(|&(bid, key)| bid.is_none().then_some(key));
        let plain = plain
            .take_while(|key| !self.account.is_beyond(key.nonce, allowance))
            .take_while(|&key| key.nonce < self.ahead.nonce || is_near(key))
            .filter(|&key| is_near(key) || can_run(key));
        let first = Key { sender: 0, nonce: 0, arrival: 0 };
        let numbered = self.outbox.waiting.range((Some(Bid::BEST), first)..).map(|&(_, key)| key);
        let room = allowance.saturating_add(1).saturating_sub(self.outbox.sent.into());
        plain.chain(numbered.take(room.try_into().unwrap_or(usize::MAX))).collect()
    }
}
