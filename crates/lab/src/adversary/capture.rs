//! The colluders keep the lead, so that no slot is missed and nobody is paid: finding 3 of the
//! first audits.
//!
//! A steward that knows itself to be behind does not stand (L1). So a colluding leader gives its block
//! to just enough honest validators to make a quorum with the colluders, and to none of the coming
//! stewards if it can help it. The colluders among the next stewards collect the votes, and alone can
//! complete the certificates. They show the finalize certificate just as the stewards of a later slot
//! decide. If no honest steward stands, the best-ranked colluder leads again. How many slots later is
//! their lag, which they agree on for the whole run.
//!
//! The other stewards decide half a second later than the first. Where one of them matters, the block is
//! filled with the colluders' own transfers, so that it cannot be fetched and checked in that time.
//! Each colluder makes the same body for itself, and hands its shards to its share of the holders.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessel_consensus::Signal;
use tessel_consensus::timetable::{CURRENT_SLOTS, FIRST_PRESENT, PRESENT};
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
/// How often a leader looks whether the block to build on has become final.
const RETRY_MS: u64 = 20;

pub struct Capture {
    lead: Cue,
    /// The best rank that an honest steward has stood with, for the coming slots.
    honest_rank: BTreeMap<Slot, usize>,
    round: Option<Round>,
    /// The slots that it has stood for, and has yet to propose in.
    leading: BTreeSet<Slot>,
}

/// The votes for the colluders' latest block.
struct Round {
    block: Checkpoint,
    /// `None` for a vote whose certificate has been made.
    votes: BTreeMap<Vote, Option<BTreeMap<ValidatorId, Share>>>,
    justified: Option<Certificate>,
}

/// In slots: the first colluder's number, so that a scenario can choose it. A block that waited longer
/// than `CURRENT_SLOTS` for its parent would get no votes.
fn lag(hand: &Hand) -> u32 {
    u32::from(hand.allies()[0].0).clamp(1, CURRENT_SLOTS)
}

fn filler(count: usize) -> Order {
    Order { from: 0, to: 0, amount: 0, count }
}

/// The honest validators that get the block of `slot`: those least likely to lead next, and no quorum.
fn holders(hand: &mut Hand, slot: Slot) -> Vec<ValidatorId> {
    let next: Vec<_> = (1..=lag(hand)).rev().flat_map(|ahead| hand.stewards(slot + ahead)).collect();
    let mut honest = hand.honest();
    let colluders = hand.chain.size() - honest.len();
    honest.sort_by_key(|holder| {
        Reverse(next.iter().position(|steward| steward == holder).unwrap_or(usize::MAX))
    });
    // A few more than it takes, in case some are down.
    honest.truncate((hand.chain.quorum() + colluders / 8).saturating_sub(colluders));
    honest
}

fn can_build(hand: &Hand, slot: Slot) -> bool {
    hand.last_final.as_ref().is_some_and(|base| base.block.round + 1 == slot)
}

impl Capture {
    pub fn new() -> Self {
        Self {
            lead: Cue::at(LEAD_MOMENT),
            honest_rank: BTreeMap::new(),
            round: None,
            leading: BTreeSet::new(),
        }
    }

    fn lead(&mut self, hand: &mut Hand, slot: Slot) {
        let rank = hand.stewards(slot).into_iter().position(|steward| steward == hand.me);
        let is_outranked = self.honest_rank.get(&slot).is_some_and(|&honest| Some(honest) < rank);
        if hand.best_ally(slot) != Some(hand.me) || is_outranked {
            return;
        }
        if lag(hand) > 1 || can_build(hand, slot) {
            // Claiming the slot before as its head releases everyone from their promise (L7).
            hand.send(hand.others(), present(slot, slot - 1));
            self.leading.insert(slot);
        }
    }

    fn propose(&mut self, hand: &mut Hand, slot: Slot) {
        let matter = if lag(hand) == 1 { 2 } else { 1 };
        let stewards = hand.stewards(slot + lag(hand));
        let second_matters = stewards.into_iter().take(matter).all(|next| !hand.is_ally(next));
        let copies = holders(hand, slot).len() / hand.allies().len() + 1;
        let wanted = if second_matters { FULL_BODY_TRANSFERS } else { FEW_TRANSFERS };
        let count = wanted.min(MOST_FULL_COPIES * FULL_BODY_TRANSFERS / copies);
        let Some((header, _)) = hand.child_of_last_final(slot, filler(count)) else { return };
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
        if self.round.as_ref().is_some_and(|round| round.block.round >= header.round) {
            return;
        }
        self.round = Some(Round { block: header.checkpoint(), votes: BTreeMap::new(), justified: None });
        let Some(base) = hand.last_final.as_ref().filter(|base| base.block == header.parent) else { return };
        let body = hand.part(&base.state, header.round, filler(header.transfers as usize));
        let place = allies.partition_point(|&ally| ally < hand.me);
        let share = holders(hand, header.round).into_iter().skip(place).step_by(allies.len());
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
        let (part, shards) = shards::encode(&hand.chain, header.round, header.proposer, &body);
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
        let (slot, certificate) = (self.block.round, hand.certify(vote, &honest));
        let target = slot + lag(hand);
        let last_moment = hand.moment(target, FIRST_PRESENT.as_millis() - LAST_MOMENT_MS);
        let insiders = [holders(hand, slot), hand.allies()].concat();
        if vote.is_finalize() {
            let (news, first) = (self.news(Some(certificate)), hand.stewards(target)[0]);
            hand.send_to_arrive(last_moment, [insiders, vec![first]].concat(), news.clone());
            let others_decide = hand.moment(target, PRESENT.as_millis() - LAST_MOMENT_MS);
            hand.send_to_arrive(others_decide, hand.others(), news);
        } else {
            self.justified = Some(certificate);
            let arrival = last_moment - 2 * hand.slowest_link_ms() - SIGNING_MS;
            hand.send_to_arrive(arrival, insiders, self.news(None));
        }
    }

    fn news(&self, finalized: Option<Certificate>) -> Message {
        let best = Best { justified: self.justified.clone(), finalized };
        Message::Signal { signal: Signal::Certified, best: Some(best.into()) }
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
        self.leading.retain(|&slot| slot + lag(hand) > hand.slot());
        if let Some(&slot) = self.leading.iter().find(|&&slot| can_build(hand, slot)) {
            self.leading.remove(&slot);
            self.propose(hand, slot);
        }
        let next = self.lead.next(hand);
        if self.leading.is_empty() { next } else { next.min(hand.now + RETRY_MS) }
    }
}
