//! Packers that fill their lanes with what no block can pay. They tell each relay that its group is everyone.

use rand::seq::IndexedRandom;
use tessel_lanes::{BatchId, Bounds, Label, Message as Lane, Welcome};
use tessel_protocol::{Time, Wallet};
use tessel_replica::{Message, Output};

use super::{BATCH_BYTES, forged, junk, needed, own_shard, said};
use crate::adversary::{Hand, NEVER, Tactic, instead};

const VOLLEY_MS: u64 = 40;
/// A batch is dated so far ahead, to be kept for as long as can be.
const AHEAD_BLOCKS: u32 = 56;

#[derive(Clone, Copy, PartialEq)]
pub enum Stuffing {
    /// Transfers that are well signed and cannot run.
    Unpayable,
    /// Each batch has a false signature. That closes its lane, so it starts again as often as it is believed.
    Forged,
    /// One shard of each batch, which is too few to restore it.
    Hollow,
}

pub struct Stuff {
    stuffing: Stuffing,
    key: Wallet,
    row: Option<Vec<u8>>,
    /// The replica's last welcome, and when. It sends those only while it has a lane.
    welcome: Option<(Time, Welcome)>,
    run: u32,
    next_run_at: Time,
    number: u32,
    /// Bytes of the quota that no batch has used yet.
    saved: usize,
}

impl Stuff {
    pub fn new(stuffing: Stuffing) -> Self {
        let key = Wallet::from_seed(&[2; 32]);
        Self { stuffing, key, row: None, welcome: None, run: 0, next_run_at: Time(0), number: 0, saved: 0 }
    }

    fn welcome(&self, hand: &Hand, model: Welcome) -> Message {
        let group = hand.chain.members().set_of(hand.honest());
        let welcome = Welcome { run: self.run, key: self.key.address(), group, backlog_ms: None, ..model };
        Message::Lane(Lane::Welcome(welcome.into()))
    }

    fn deal(&mut self, hand: &mut Hand, row: &[u8]) {
        let (id, needed) =
            (BatchId { packer: hand.me, run: self.run, number: self.number }, needed(row.len()));
        let height = hand.replica.status().height + AHEAD_BLOCKS;
        let label =
            Label { id, height, bytes: row.len() as u16, shards: needed as u8 + 1, mtu: Default::default() };
        let (dealt, relays) = (if self.stuffing == Stuffing::Hollow { 1 } else { needed }, hand.honest());
        for shard in label.cut(row, &hand.chain, &self.key).into_iter().take(dealt) {
            let relay = Vec::from_iter(relays.choose(&mut hand.rng).copied());
            hand.send(relay, Message::Lane(Lane::Deal(shard)));
        }
        self.number += 1;
    }
}

impl Tactic for Stuff {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        if let Some(Lane::Welcome(welcome)) = said(&output).cloned() {
            self.welcome = Some((hand.now, *welcome.clone()));
            return instead(output, self.welcome(hand, *welcome));
        }
        own_shard(hand, &output).is_none().then_some(output)
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let bounds = Bounds::of(&hand.chain);
        let Some((_, model)) = self.welcome.clone().filter(|(at, _)| hand.now < *at + bounds.period) else {
            return NEVER;
        };
        if self.stuffing == Stuffing::Forged && self.next_run_at <= hand.now {
            (self.run, self.number, self.next_run_at) = (self.run + 1, 0, hand.now + bounds.period / 3);
            hand.send(hand.honest(), self.welcome(hand, Welcome { hello: None, ..model }));
        }
        let spoil = |row| if self.stuffing == Stuffing::Forged { forged(row) } else { row };
        if let Some(row) = self.row.take().or_else(|| junk(hand, BATCH_BYTES).map(spoil)) {
            self.saved += bounds.lane_bytes_s * VOLLEY_MS as usize / 1_000;
            (0..self.saved / row.len()).for_each(|_| self.deal(hand, &row));
            (self.saved, self.row) = (self.saved % row.len(), Some(row));
        }
        hand.now + VOLLEY_MS
    }
}
