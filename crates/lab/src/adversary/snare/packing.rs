//! The colluders' lanes, if they do more there than swallow parcels.

use tessel_lanes::{BatchId, Label, Message as Lane};
use tessel_ledger::Entry;
use tessel_protocol::{AccountNumber, Time};
use tessel_replica::{Message, Output};

use super::tactics;
use crate::adversary::lanes::SplitBatches;
use crate::adversary::purse::Order;
use crate::adversary::{Hand, NEVER, Tactic};
use crate::scenario::tactics::Names;

/// A chain has its first incumbent by then.
const FIRST_NAME_MS: u64 = 6_000;
const FLOOD_MS: u64 = 20;
/// As many as a message holds.
const FLOOD_NAMES: u32 = 44;
/// By then the leader has given up asking.
const EARLY_MS: u64 = 2_000;
/// By then the batch is paid, or overdue.
const REST_MS: u64 = 4_000;

#[derive(Default)]
pub struct Pack {
    lane: Option<SplitBatches>,
    due: Time,
    names: u32,
    /// It has named this batch, and has yet to spread it.
    promised: Option<BatchId>,
}

impl Pack {
    /// Returns the last of them.
    fn name(&mut self, hand: &mut Hand, count: u32) -> Option<BatchId> {
        let (packer, run) = (hand.me, self.lane.as_ref()?.run?);
        let (first, root) = (Names::FIRST_NUMBER + self.names, borsh::from_slice(&[7; 16]).ok()?);
        self.names += count;
        let ids = (first..first + count).map(|number| BatchId { packer, run, number });
        let named = Lane::Named(ids.clone().map(|id| (id, root)).collect());
        hand.send(vec![hand.leader(hand.round())], Message::Lane(named));
        ids.max()
    }

    fn spread_to_voters(&self, hand: &mut Hand, id: BatchId) -> Option<()> {
        let (state, mut row) = (hand.last_final.as_ref()?.state.clone(), Vec::new());
        for signed in hand.pay(&state, hand.slot(), Order { from: 0, to: 1, amount: 1, count: 1 }) {
            Entry::new(signed, &state, AccountNumber::MAX).write(&mut row);
        }
        let (height, leader) = (hand.replica.status().height + 1, hand.leader(hand.round()));
        let label = Label { id, height, bytes: 0, shards: 0, mtu: Default::default() };
        let voters = hand.honest().into_iter().filter(|&it| it != leader).collect();
        self.lane.as_ref().map(|lane| lane.send(hand, voters, label, &row))
    }
}

impl Tactic for Pack {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        match tactics(hand, hand.round()).batches {
            Some(show) => self.lane.get_or_insert_with(|| SplitBatches::new(show)).alter(hand, output),
            None => Some(output),
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let Some(names) = self.lane.as_ref().and_then(|_| tactics(hand, hand.round()).names) else {
            return NEVER;
        };
        if self.due <= hand.now && hand.is_past(FIRST_NAME_MS) {
            let wait_ms = match (names, self.promised.take()) {
                (Names::Flood, _) => {
                    self.name(hand, FLOOD_NAMES);
                    FLOOD_MS
                }
                (Names::Early, None) => {
                    self.promised = self.name(hand, 1);
                    EARLY_MS
                }
                (Names::Early, Some(id)) => {
                    self.spread_to_voters(hand, id);
                    REST_MS
                }
            };
            self.due = hand.now + wait_ms;
        }
        self.due.max(hand.now + FLOOD_MS)
    }
}
