//! The colluders keep the lead, so that no slot is missed and nobody is paid: finding 3 of the
//! first audits.
//!
//! A steward stands only if it holds the last final block (L1). So a colluding leader gives its block
//! to just enough honest validators to make a quorum with the colluders, and to none of the next
//! slot's stewards if it can help it. The colluders among those stewards collect the votes, and alone
//! can complete the certificates. They show the finalize certificate just before the first steward
//! decides. No honest steward stands, and the best-ranked colluder leads again.
//!
//! The other stewards decide half a second later than the first. Where one of them matters, the block is
//! filled with the colluders' own transfers, so that it cannot be fetched and checked in that time.
//! Each colluder makes the same body for itself, and hands its shards to its share of the holders.

use std::collections::BTreeMap;

use tessel_consensus::{Signal, timetable::FIRST_PRESENT};
use tessel_network::shards;
use tessel_protocol::{Certificate, Checkpoint, Proposal, Share, Slot, Time, ValidatorId, Vote};
use tessel_replica::{Best, Message};

use super::hand::present;
use super::purse::{FULL_BODY_TRANSFERS, Order};
use super::{Hand, Tactic, cue::Cue};

/// Too many for the first steward to fetch and check before it decides, even from a neighbour.
const FEW_TRANSFERS: usize = 2_000;
/// The most copies of a full body that can leave one colluder before the votes are needed.
const MOST_FULL_COPIES: usize = 20;
/// One shard more than it takes is sent for every ten, in case some are lost.
const SHARDS_PER_SPARE: usize = 10;
/// By now it has heard every honest steward that stands, on a fast network.
const LEAD_MOMENT: i64 = -1_750;
/// How long before the first steward's decision the finalize certificate arrives.
const LAST_MOMENT_MS: i64 = 20;
/// What the holders need to sync the justify certificate and to sign, besides the links' delays.
const SIGNING_MS: u64 = 80;

pub struct Capture {
    lead: Cue,
    /// The best rank that an honest steward has stood with, for the coming slots.
    honest_rank: BTreeMap<Slot, usize>,
    round: Option<Round>,
}

/// The votes for the colluders' latest block.
struct Round {
    block: Checkpoint,
    /// `None` for a vote whose certificate has been made.
    votes: BTreeMap<Vote, Option<BTreeMap<ValidatorId, Share>>>,
    justified: Option<Certificate>,
}

fn filler(count: usize) -> Order {
    Order { from: 0, to: 0, amount: 0, count }
}

/// The honest validators that get the block of `slot`: those least likely to lead next, and no quorum.
fn holders(hand: &mut Hand, slot: Slot) -> Vec<ValidatorId> {
    let (next, mut honest) = (hand.stewards(slot + 1), hand.honest());
    let colluders = hand.chain.size() - honest.len();
    honest.sort_by_key(|holder| next.iter().rev().position(|steward| steward == holder));
    // A few more than it takes, in case some are down.
    honest.truncate((hand.chain.quorum() + colluders / 8).saturating_sub(colluders));
    honest
}

impl Capture {
    pub fn new() -> Self {
        Self { lead: Cue::at(LEAD_MOMENT), honest_rank: BTreeMap::new(), round: None }
    }

    fn lead(&mut self, hand: &mut Hand, slot: Slot) {
        let rank = hand.stewards(slot).into_iter().position(|steward| steward == hand.me);
        let is_outranked = self.honest_rank.get(&slot).is_some_and(|&honest| Some(honest) < rank);
        if hand.best_ally(slot) != Some(hand.me) || is_outranked {
            return;
        }
        let second_matters = hand.stewards(slot + 1).into_iter().take(2).all(|next| !hand.is_ally(next));
        let copies = holders(hand, slot).len() / hand.allies().len() + 1;
        let wanted = if second_matters { FULL_BODY_TRANSFERS } else { FEW_TRANSFERS };
        let count = wanted.min(MOST_FULL_COPIES * FULL_BODY_TRANSFERS / copies);
        let Some((header, _)) = hand.child_of_last_final(slot, filler(count)) else { return };
        hand.send(hand.others(), present(slot, header.parent.slot));
        let proposal = hand.sign_header(header);
        self.hand_out(hand, &proposal);
        hand.send(
            hand.allies(),
            Message::Proposal { proposal: proposal.into(), parts: Vec::new(), reached: None },
        );
    }

    /// The next colluder gets the body too, since its replica has to follow the chain.
    fn hand_out(&mut self, hand: &mut Hand, proposal: &Proposal) {
        let (header, allies) = (&proposal.header, hand.allies());
        if self.round.as_ref().is_some_and(|round| round.block.slot >= header.slot) {
            return;
        }
        self.round = Some(Round { block: header.checkpoint(), votes: BTreeMap::new(), justified: None });
        let Some(base) = hand.last_final.as_ref().filter(|base| base.block == header.parent) else { return };
        let body = hand.part(&base.state, header.slot, filler(header.transfers as usize));
        let place = allies.partition_point(|&ally| ally < hand.me);
        let share = holders(hand, header.slot).into_iter().skip(place).step_by(allies.len());
        let to: Vec<_> = share.chain([allies[(place + 1) % allies.len()]]).collect();
        hand.send(
            to.clone(),
            Message::Proposal { proposal: proposal.clone().into(), parts: Vec::new(), reached: None },
        );
        if body.is_empty() {
            return;
        }
        // A whole part is taken only from its proposer, and a shard from anyone. But a relay that got
        // its own shard from the proposer would pass it on to everyone.
        let (part, shards) = shards::encode(&hand.chain, header.slot, header.proposer, &body);
        let unrelayed =
            shards.into_iter().filter(|(relay, _)| hand.me != header.proposer || !to.contains(relay));
        let needed = shards::needed(&part);
        for (_, shard) in unrelayed.take(needed + needed.div_ceil(SHARDS_PER_SPARE)).collect::<Vec<_>>() {
            hand.send(to.clone(), Message::Shard(shard));
        }
    }
}

impl Round {
    fn count(&mut self, hand: &mut Hand, from: ValidatorId, vote: Vote, share: Share) {
        let tally = self.votes.entry(vote).or_insert_with(|| Some(BTreeMap::new()));
        tally.iter_mut().for_each(|honest| _ = honest.insert(from, share));
        let Some(honest) = tally.take_if(|honest| hand.completes_a_quorum(honest.len())) else { return };
        let (slot, certificate) = (self.block.slot, hand.certify(vote, &honest));
        let last_moment = hand.moment(slot + 1, FIRST_PRESENT.as_millis() - LAST_MOMENT_MS);
        let (arrival, to, finalized) = if vote.is_finalize() {
            (last_moment, hand.others(), Some(certificate))
        } else {
            self.justified = Some(certificate);
            let to = [holders(hand, slot), hand.allies()].concat();
            (last_moment - 2 * hand.slowest_link_ms() - SIGNING_MS, to, None)
        };
        let best = Best { justified: self.justified.clone(), finalized };
        hand.send_to_arrive(
            arrival,
            to,
            Message::Signal { signal: Signal::Certified, best: Some(best.into()) },
        );
    }
}

impl Tactic for Capture {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        match message {
            Message::Proposal { proposal, .. } if hand.is_ally(from) => self.hand_out(hand, proposal),
            _ if hand.colludes(from) => {}
            Message::Signal { signal: Signal::Present { slot, .. }, .. } => {
                if let Some(rank) = hand.stewards(*slot).into_iter().position(|steward| steward == from) {
                    let best = self.honest_rank.entry(*slot).or_insert(rank);
                    *best = rank.min(*best);
                }
            }
            Message::Signal { signal: Signal::Vote { vote, share, .. }, .. } => {
                if let Some(round) = self.round.as_mut().filter(|round| round.block == vote.target()) {
                    round.count(hand, from, *vote, *share);
                }
            }
            _ => {}
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(slot) = self.lead.take(hand) {
            self.lead(hand, slot);
            self.honest_rank.retain(|&coming, _| coming > slot);
        }
        self.lead.next(hand)
    }
}
