//! A colluder's own round: it calls, so that nobody takes it for absent, and gives its block to whom and when it likes.
//!
//! A body goes through its allies and never through the relays, who would pass it on to everyone.

use bytes::Bytes;
use tessel_consensus::Signal;
use tessel_ledger::State;
use tessel_network::shards;
use tessel_protocol::{BodyRef, Checkpoint, Hash, Header, Round, Time, ValidatorId};
use tessel_replica::{Message, Output};

use super::reigning::is_served;
use super::{MARGIN_MS, helping, holders, tactics};
use crate::adversary::hand::unrelayed;
use crate::adversary::purse::{self, Order};
use crate::adversary::{Hand, NEVER, Tactic, sent};
use crate::scenario::tactics::{Block, Tactics};

/// How often it looks at the honest timers.
const LOOK_MS: u64 = 10;
/// How long before its beat a block can get votes (L4).
const EARLY_MS: u64 = 500;
/// How long a round lasts on quick links (L8), and how long the largest body takes to rebuild from its shards.
const LEAN_ROUND_MS: u64 = 1_300;
const REBUILD_MS: u64 = 120;
/// The most that a transfer of no amount takes in a body.
const TRANSFER_BYTES: usize = 74;
const SMALL_BYTES: usize = 10 * TRANSFER_BYTES;
/// Honest timers allow no more time for a larger body, unless a slot has one block.
const FULL_BYTES: usize = 1_000_000;
/// One shard more than it takes is sent for every ten, in case some are lost.
const SHARDS_PER_SPARE: usize = 10;

#[derive(Default)]
pub struct Lead {
    round: Round,
    /// The last round in which its replica would have called, as the leader or as a deputy.
    called: Round,
    /// When the first honest validator was seen in the round.
    entered: Option<Time>,
    follows_skip: bool,
    tactics: Tactics,
    /// Those who have yet to get the call, and the header.
    uncalled: Vec<ValidatorId>,
    waiting: Vec<ValidatorId>,
    proposal: Option<Message>,
    /// Those who go without the body and have yet to be put off, and a shard to do it with.
    starved: Vec<ValidatorId>,
    crumb: Option<Message>,
}

impl Tactic for Lead {
    fn alter(&mut self, _hand: &mut Hand, output: Output) -> Option<Output> {
        if let Some(&Message::Signal { signal: Signal::Call { round, .. }, .. }) = sent(&output) {
            self.called = round;
        }
        Some(output)
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let round = hand.round();
        let stands_in = self.called == round && tactics(hand, round).stand_in;
        if (hand.leader(round) == hand.me || stands_in) && self.round != round && !is_served(hand, round) {
            let mut tactics = tactics(hand, round);
            let follows_skip = hand.replica.status().justified.round + 1 < round;
            if tactics.lull && follows_skip && hand.colludes(hand.leader(round + 1)) {
                tactics = Tactics { block: Block::Empty, prepare: false, ahead: true, ..tactics };
            }
            let waiting = match tactics.block {
                Block::None => Vec::new(),
                Block::Small | Block::Full | Block::Largest if tactics.tease => hand.honest(),
                _ => holders(hand, round),
            };
            let starved =
                hand.honest().into_iter().filter(|it| tactics.trickle && !waiting.contains(it)).collect();
            *self = Self {
                round,
                called: round,
                entered: None,
                follows_skip,
                tactics,
                uncalled: hand.honest(),
                waiting,
                proposal: None,
                starved,
                crumb: None,
            };
        }
        if self.round + 1 < round
            || (self.uncalled.is_empty() && self.waiting.is_empty() && self.starved.is_empty())
        {
            return NEVER;
        }
        // The call carries no certificate, which would only help the slowest into the round.
        let entered = self
            .uncalled
            .extract_if(.., |&mut it| hand.timers_of(it).is_some_and(|it| it.round >= self.round));
        let entered: Vec<_> = entered.collect();
        self.entered = self.entered.or(entered.first().map(|_| hand.now));
        hand.send(
            entered,
            Message::Signal { signal: Signal::Call { round: self.round, quorum_ms: Some(0) }, best: None },
        );
        self.propose(hand);
        self.trickle(hand);
        hand.now + LOOK_MS
    }
}

impl Lead {
    fn trickle(&mut self, hand: &mut Hand) {
        let Some((proposal, crumb)) = self.proposal.as_ref().zip(self.crumb.as_ref()) else { return };
        self.starved.retain(|&to| {
            let Some(timers) = hand.timers_of(to).filter(|it| it.round > self.round) else { return true };
            let is_bait = self.tactics.reveal == crate::scenario::tactics::Reveal::Bait;
            let arrival = hand.now + if is_bait { timers.wait.as_millis() as u64 - 2 * MARGIN_MS } else { 0 };
            hand.send_to_arrive(arrival, vec![to], proposal.clone());
            for ms in [250, 500, 750, 950] {
                hand.send_to_arrive(arrival + timers.hop + ms, vec![to], crumb.clone());
            }
            false
        });
    }

    fn propose(&mut self, hand: &mut Hand) {
        let margin_ms = MARGIN_MS + if self.tactics.prepare { REBUILD_MS } else { 0 };
        let is_last_moment = |&to: &ValidatorId| {
            let arrival = hand.now + hand.link_ms(to) + hand.estimate_error_ms() + margin_ms;
            hand.timers_of(to).is_some_and(|timers| timers.round == self.round && timers.end <= arrival)
        };
        let is_ready = !self.tactics.drag && (self.proposal.is_some() || self.is_ready(hand));
        let (due, later): (Vec<_>, _) =
            self.waiting.iter().copied().partition(|to| is_ready || is_last_moment(to));
        let can_prepare = self.tactics.prepare && self.state_after(hand, self.parent(hand)).is_some();
        if (can_prepare || !due.is_empty()) && self.proposal.is_none() {
            self.proposal = self.make(hand).map(|(header, body)| {
                if self.tactics.trickle && !body.is_empty() {
                    let shards = shards::encode(&hand.chain, self.round, hand.me, &body).1;
                    self.crumb = shards.into_iter().next().map(unrelayed);
                }
                spread(hand, header, body)
            });
        }
        if let Some(proposal) = &self.proposal {
            hand.send(due, proposal.clone());
            self.waiting = later;
        }
    }

    fn parent(&self, hand: &Hand) -> Checkpoint {
        let status = hand.replica.status();
        if self.tactics.sidetrack { status.finalized } else { status.justified }
    }

    fn lead_ms(&self, hand: &Hand) -> u64 {
        if self.tactics.ahead { hand.chain.scaled(EARLY_MS) } else { 0 }
    }

    /// Whether the parent's beat is over, and the state after it is known if that matters.
    fn is_ready(&self, hand: &Hand) -> bool {
        let parent = self.parent(hand);
        hand.header(parent).is_some_and(|it| hand.chain.time_of(it.beat + 1) <= hand.now + self.lead_ms(hand))
            && (self.state_after(hand, parent).is_some()
                || matches!(self.tactics.block, Block::Phantom | Block::Empty))
    }

    /// Without the parent's state, it can make only an empty block.
    fn make(&self, hand: &Hand) -> Option<(Header, Bytes)> {
        let parent = self.parent(hand);
        let mut header = hand.empty_child(parent, self.round)?;
        let end = hand.replica.timers().filter(|_| self.tactics.prepare).map_or(hand.now, |it| it.end);
        let mut time = end.clamp(hand.now, hand.now + hand.chain.scaled(LEAN_ROUND_MS)) + self.lead_ms(hand);
        if parent.round + 1 == self.round && !(self.follows_skip && self.tactics.flaunt) {
            // The latest date that still gets every honest vote (L4).
            let hops = hand.honest().into_iter().filter_map(|it| Some(hand.timers_of(it)?.hop));
            let latest = self.entered.unwrap_or(hand.now) + hops.min().unwrap_or_default();
            time = time.min(latest + hand.chain.scaled(EARLY_MS - MARGIN_MS));
        }
        header.beat = hand.chain.beat_at(time).max(hand.header(parent)?.beat + 1);
        let (room, slot) =
            (hand.chain.room(hand.header(parent)?.beat, header.beat), hand.chain.slot_of(header.beat));
        let bytes = match self.tactics.block {
            Block::Phantom => {
                header.body = BodyRef { root: Hash::ZERO, bytes: room as u32 };
                0
            }
            Block::None | Block::Empty => 0,
            Block::Small => SMALL_BYTES,
            Block::Medium => 8 * SMALL_BYTES,
            Block::Full if hand.chain.beats_per_slot() == 1 => room,
            Block::Full => room.min(FULL_BYTES),
            Block::Largest => room,
        };
        let Some(state) = self.state_after(hand, parent).filter(|_| bytes > 0) else {
            return Some((header, Bytes::new()));
        };
        let body = hand.body(state, slot, Order { from: 0, to: 1, amount: 0, count: bytes / TRANSFER_BYTES });
        let executed = purse::execute(&hand.chain, state, slot, &body)?;
        Some((purse::commit(&hand.chain, header, &body, &executed), body))
    }

    /// An empty block leaves the state as it was.
    fn state_after<'a>(&self, hand: &'a Hand, block: Checkpoint) -> Option<&'a State> {
        let executed = hand.replica.state_after(block).filter(|_| self.tactics.prepare);
        let state = executed.or(hand.last_final.as_ref().map(|it| &it.state))?;
        (hand.header(block)?.state == state.summary()).then_some(state)
    }
}

/// Gives the allies the header, and each its share of the shards to pass on. Returns the proposal.
fn spread(hand: &mut Hand, header: Header, body: Bytes) -> Message {
    let (round, mut allies) = (header.round, hand.allies());
    helping::vote(hand, &header);
    let proposal = hand.propose(header);
    hand.send(allies.clone(), proposal.clone());
    if body.is_empty() {
        return proposal;
    }
    allies.retain(|&ally| ally != hand.me);
    let (name, shards) = shards::encode(&hand.chain, round, hand.me, &body);
    let (needed, holders) = (shards::needed(hand.chain.rules(), &name), holders(hand, round));
    let count = if allies.is_empty() { shards.len() } else { needed + needed.div_ceil(SHARDS_PER_SPARE) };
    for (place, shard) in shards.into_iter().take(count).enumerate() {
        let to = match place.checked_rem(allies.len()) {
            Some(turn) => vec![allies[turn]],
            None => holders.clone(),
        };
        hand.send(to, unrelayed(shard));
    }
    proposal
}
