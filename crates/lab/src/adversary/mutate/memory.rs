//! What the adversary has lately seen or made, from which it fills the fields of its messages.
//! Every list is short, and newest first.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_consensus::Signal;
use tessel_lanes::Message as Lane;
use tessel_ledger::{Entry, State};
use tessel_network::shards::Body;
use tessel_protocol::{
    Certificate, Checkpoint, Hash, Header, Proposal, Round, Share, SignedTransfer, SkipCertificate,
};
use tessel_protocol::{StateSummary, ValidatorId, Vote};
use tessel_replica::{Best, Message};

use crate::adversary::Hand;
use crate::messages::Kind;

const REMEMBERED_OF_EACH_KIND: usize = 16;

/// A body, and the round that it was made for.
pub struct Made {
    pub round: Round,
    pub body: Body,
}

/// What a header says that its body leads to.
#[derive(Clone, Copy, PartialEq)]
pub struct Outcome {
    pub transfers: u32,
    pub transfers_root: Hash,
    pub state: StateSummary,
}

impl Outcome {
    pub fn of(header: &Header) -> Self {
        Self { transfers: header.transfers, transfers_root: header.transfers_root, state: header.state }
    }
}

#[derive(Default)]
pub struct Memory {
    pub messages: BTreeMap<Kind, VecDeque<Arc<Message>>>,
    pub proposals: VecDeque<Proposal>,
    /// A quorum's certificates, the latest target first.
    pub justified: VecDeque<Certificate>,
    pub finalized: VecDeque<Certificate>,
    pub skipped: VecDeque<SkipCertificate>,
    pub states: VecDeque<(Checkpoint, State)>,
    pub transfers: VecDeque<SignedTransfer>,
    /// The bodies that it has made, and what they led to on the states that they were made for.
    pub bodies: VecDeque<Made>,
    pub outcomes: VecDeque<Outcome>,
    headers: BTreeMap<Checkpoint, Header>,
    shares: BTreeMap<Vote, BTreeMap<ValidatorId, Share>>,
    pub skips: BTreeMap<Round, BTreeMap<ValidatorId, Share>>,
}

pub fn note<T>(list: &mut VecDeque<T>, newest: T) {
    list.truncate(REMEMBERED_OF_EACH_KIND - 1);
    list.push_front(newest);
}

impl Memory {
    pub fn read(&mut self, hand: &Hand, from: ValidatorId, message: &Arc<Message>) {
        note(self.messages.entry(Kind::of(message)).or_default(), Arc::clone(message));
        match &**message {
            Message::Signal { signal: Signal::Vote { vote, share, .. }, .. } if !hand.colludes(from) => {
                self.count(hand, *vote, from, *share)
            }
            Message::Signal { signal: Signal::Skip { round, share, .. }, .. } if !hand.colludes(from) => {
                let shares = self.skips.entry(*round).or_default();
                if shares.insert(from, *share).is_none() && hand.just_completes(shares.len()) {
                    note(&mut self.skipped, hand.certify_skip(*round, shares));
                }
            }
            Message::Proposal { proposal, .. } if !self.proposals.contains(proposal) => {
                note(&mut self.proposals, Proposal::clone(proposal));
                self.headers.insert(proposal.header.checkpoint(), proposal.header.clone());
            }
            Message::Lane(Lane::Parcel(parcel)) if !hand.colludes(from) => {
                let addresses = self.states.front().map(|(_, state)| state.as_ref());
                let entries =
                    addresses.and_then(|it| Entry::read_row(&parcel.entries, hand.chain.id(), it).ok());
                entries.iter().flatten().for_each(|entry| note(&mut self.transfers, *entry.signed()));
            }
            _ => {}
        }
    }

    /// Makes the certificate as soon as the colluders' keys complete it, which is before anyone else can.
    fn count(&mut self, hand: &Hand, vote: Vote, voter: ValidatorId, share: Share) {
        let shares = self.shares.entry(vote).or_default();
        if shares.insert(voter, share).is_none() && hand.just_completes(shares.len()) {
            let certificate = hand.certify(vote, shares);
            self.keep(&certificate);
        }
    }

    pub fn keep_best(&mut self, best: &Best) {
        best.justified.iter().chain(&best.finalized).for_each(|certificate| self.keep(certificate));
        if let Some(skipped) =
            best.skipped.as_ref().filter(|it| self.skipped.iter().all(|kept| kept.round < it.round))
        {
            note(&mut self.skipped, skipped.clone());
        }
    }

    fn keep(&mut self, certificate: &Certificate) {
        let list = if certificate.vote.is_finalize() { &mut self.finalized } else { &mut self.justified };
        if list.iter().all(|kept| kept.vote != certificate.vote) {
            let place = list.partition_point(|kept| kept.vote.target() > certificate.vote.target());
            list.insert(place, certificate.clone());
            list.truncate(REMEMBERED_OF_EACH_KIND);
        }
    }

    /// Forgets older votes, and older headers unless they were justified.
    pub fn forget_before(&mut self, round: Round) {
        self.shares.retain(|vote, _| vote.target().round >= round);
        self.skips.retain(|&skipped, _| skipped >= round);
        let is_justified = |block| self.justified.iter().any(|it| it.vote.target() == block);
        self.headers.retain(|&block, _| block.round >= round || is_justified(block));
    }

    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.bodies.iter().map(|made| &made.body)
    }

    pub fn header(&self, block: Checkpoint) -> Option<&Header> {
        self.headers.get(&block)
    }

    /// The state after a block, or failing that the last one known before it.
    pub fn state(&self, block: Checkpoint) -> Option<&State> {
        self.states.iter().find(|(known, _)| known.round <= block.round).map(|(_, state)| state)
    }
}
