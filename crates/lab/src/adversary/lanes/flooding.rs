//! Nodes that ask more of honest packers and peers than they can use.

use std::collections::VecDeque;

use tessel_lanes::{BatchId, Bounds, Message as Lane, Parcel, packers};
use tessel_protocol::{Time, ValidatorId};
use tessel_replica::Message;

use super::{PARCEL_BYTES, junk, needed, shard_in};
use crate::adversary::{Hand, NEVER, Tactic};

const VOLLEY_MS: u64 = 20;
/// So many of the batches that were last heard of are asked for in each volley.
const WANTED: usize = 8;
/// So many honest validators are asked, from among the victims.
const ASKED: usize = 2;

/// Together the allies offer each honest packer half of its quota, in transfers that cannot run and at the highest bid.
#[derive(Default)]
pub struct FloodParcels {
    serial: u32,
    saved: usize,
}

impl Tactic for FloodParcels {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let bytes_s = Bounds::of(&hand.chain).lane_bytes_s / 2 / hand.allies().len().max(1);
        self.saved += bytes_s * VOLLEY_MS as usize / 1_000;
        for _ in 0..self.saved / PARCEL_BYTES {
            let Some(row) = junk(hand, PARCEL_BYTES) else { break };
            let to = packers(&hand.chain, hand.slot()).into_iter().filter(|&packer| !hand.colludes(packer));
            // From the top, so that they name none of its replica's parcels.
            self.serial = self.serial.wrapping_sub(1);
            let parcel =
                Parcel { serial: self.serial, bid: Some(u64::MAX), is_again: true, entries: row.into() };
            hand.send(to.collect(), Message::Lane(Lane::Parcel(parcel)));
        }
        self.saved %= PARCEL_BYTES;
        hand.now + VOLLEY_MS
    }
}

/// Asks the same few validators, again and again, for all of the batches that it already has.
#[derive(Default)]
pub struct FloodRepairs {
    /// Each with how many shards it takes.
    heard: VecDeque<(usize, BatchId)>,
}

impl Tactic for FloodRepairs {
    fn hear(&mut self, _hand: &mut Hand, _from: ValidatorId, message: &Message) {
        if let Message::Lane(message @ (Lane::Deal(_) | Lane::Shard(_))) = message
            && let Some(shard) = shard_in(message).filter(|shard| shard.index == 0)
        {
            self.heard.truncate(8 * WANTED);
            self.heard.push_front((needed(shard.label.bytes.into()), shard.label.id));
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let (mut largest, mut asked) = (Vec::from(self.heard.clone()), hand.victims());
        largest.sort_unstable();
        asked.truncate(ASKED);
        for &(_, id) in largest.iter().rev().take(WANTED) {
            hand.send(asked.clone(), Message::Lane(Lane::Want { id, held: 0 }));
        }
        if largest.is_empty() { NEVER } else { hand.now + VOLLEY_MS }
    }
}
