//! Packers that show leaders what voters lack, so that honest leaders outline blocks which voters cannot make.
//!
//! The replica packs as usual. Its lane's key is out of reach, so the tactic names another in each welcome, reads each
//! batch back from the first shards that are dealt, and signs and sends it anew.

use tessel_lanes::{Label, Message as Lane, Welcome};
use tessel_protocol::{ValidatorId, Wallet};
use tessel_replica::{Message, Output};

use super::{JUNK_BYTES, forged, junk, needed, own_shard, said};
use crate::adversary::{Hand, Tactic, instead};
use crate::scenario::tactics::Show;

/// The leaders of so many rounds count as coming.
const COMING_ROUNDS: u32 = 3;

pub struct SplitBatches {
    show: Show,
    key: Wallet,
    /// That of its last welcome.
    pub run: Option<u32>,
    /// The batch that the replica deals, and its first pieces.
    label: Option<Label>,
    pieces: Vec<bytes::Bytes>,
}

impl SplitBatches {
    pub fn new(show: Show) -> Self {
        Self { show, key: Wallet::from_seed(&[1; 32]), run: None, label: None, pieces: Vec::new() }
    }

    fn spread(&self, hand: &mut Hand, label: Label, row: Vec<u8>) {
        let leaders = Vec::from_iter((0..COMING_ROUNDS).map(|ahead| hand.leader(hand.round() + ahead)));
        let is_favoured = |(place, peer): &(usize, ValidatorId)| match self.show {
            Show::Halves => place % 2 == 0,
            Show::Leaders | Show::ForgedToVoters => leaders.contains(peer),
            Show::Voters | Show::RivalToLeaders => !leaders.contains(peer),
        };
        let (favoured, others) = hand.honest().into_iter().enumerate().partition::<Vec<_>, _>(is_favoured);
        let [favoured, others] = [favoured, others].map(|all| all.into_iter().map(|(_, peer)| peer));
        let rival = match self.show {
            Show::Halves | Show::RivalToLeaders => junk(hand, JUNK_BYTES),
            Show::Leaders | Show::Voters => None,
            Show::ForgedToVoters => Some(forged(row.clone())),
        };
        self.send(hand, favoured.chain(hand.allies()).collect(), label, &row);
        if let Some(rival) = rival {
            self.send(hand, others.collect(), label, &rival);
        }
    }

    pub fn send(&self, hand: &mut Hand, to: Vec<ValidatorId>, label: Label, row: &[u8]) {
        let label = Label {
            bytes: row.len() as u16,
            shards: needed(row.len()) as u8 + 1,
            mtu: Default::default(),
            ..label
        };
        for shard in label.cut(row, &hand.chain, &self.key) {
            hand.send(to.clone(), Message::Lane(Lane::Shard(shard)));
        }
    }
}

impl Tactic for SplitBatches {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        if let Some(Lane::Welcome(welcome)) = said(&output) {
            self.run = Some(welcome.run);
            let welcome = Welcome { key: self.key.address(), ..*welcome.clone() };
            return instead(output, Message::Lane(Lane::Welcome(welcome.into())));
        }
        let Some(shard) = own_shard(hand, &output) else { return Some(output) };
        if matches!(said(&output), Some(Lane::Repair(_))) {
            return None;
        }
        if self.label.replace(shard.label) != Some(shard.label) {
            self.pieces.clear();
        }
        let bytes = usize::from(shard.label.bytes);
        if usize::from(shard.index) == self.pieces.len() && self.pieces.len() < needed(bytes) {
            self.pieces.push(shard.piece.clone());
            if self.pieces.len() == needed(bytes) {
                self.spread(hand, shard.label, self.pieces.concat()[..bytes].to_vec());
            }
        }
        None
    }
}
