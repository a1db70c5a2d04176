//! Proposals that are well formed and well signed, and that never come to anything.

use bytes::Bytes;
use tessel_consensus::STEWARDS;
use tessel_network::shards;
use tessel_protocol::{Hash, Header, Height, MAX_BODY_BYTES, MAX_PARTS, BodyRef, Slot, ValidatorId};

use super::Hand;

/// When the worst-ranked steward's junk first arrives, which is before any honest steward stands.
const EARLY_MOMENT: i64 = -3_300;
/// When it arrives again, for nodes that hear a stand-in only just before honest ones stand.
const LATE_MOMENT: i64 = -2_240;
/// Better stewards follow in turn, since a proposal makes those of worse stewards unwelcome.
const TURN_MS: i64 = 10;
/// When to call [`Junk::feed`].
pub const FEED_MOMENT: i64 = EARLY_MOMENT - 100;

/// A body that names one part eight times, and so counts for eight times what it costs to send.
pub struct Junk {
    pub part: Bytes,
    name: BodyRef,
}

impl Junk {
    pub fn of_part_bytes(bytes: usize) -> Self {
        let part = Bytes::from(vec![0xff; bytes]);
        Self { name: shards::commit(&part), part }
    }

    pub fn full_block() -> Self {
        Self::of_part_bytes(MAX_BODY_BYTES / MAX_PARTS)
    }

    /// If this validator is a steward of `slot`, proposes a sibling of `model` whose height is wrong.
    /// It never links, so it is never executed and found invalid.
    pub fn feed(&self, hand: &mut Hand, model: &Header, slot: Slot, victims: &[ValidatorId]) {
        let Some(turn) = hand.stewards(slot).into_iter().rev().position(|steward| steward == hand.me) else {
            return;
        };
        let parts = vec![self.name; MAX_PARTS];
        let header = Header { slot, height: model.height + 1, proposer: hand.me, parts, ..model.clone() };
        let bare = hand.propose(header.clone());
        let filled = hand.propose_with(header, vec![self.part.clone()]);
        let send = |hand: &mut Hand, moment, message| {
            hand.send_to_arrive(hand.moment(slot, moment), victims.to_vec(), message);
        };
        send(hand, EARLY_MOMENT + TURN_MS * turn as i64, bare);
        if hand.worst_ally(slot) == Some(hand.me) {
            // Once all the headers are in, one copy of the part fills them all.
            send(hand, EARLY_MOMENT + 2 * TURN_MS * STEWARDS as i64, filled.clone());
        }
        send(hand, LATE_MOMENT + TURN_MS * turn as i64, filled);
    }

    /// A child of the genesis, whose state nobody has any more.
    pub fn on_genesis(&self, hand: &Hand, slot: Slot) -> Header {
        Header {
            slot,
            height: Height(1),
            proposer: hand.me,
            parent: hand.chain.origin(),
            parent_certificate: None,
            parts: vec![self.name; MAX_PARTS],
            transfers: 0,
            transfers_root: Hash::ZERO,
            state: hand.chain.genesis().state,
        }
    }
}
