//! One validator undoes a final payment and spends it again: finding 1 of the first audits.
//!
//! It attacks each slot of which it is the first steward, if an honest validator leads the one before.
//!
//! 1. It pays an exchange, in that honest leader's block.
//! 2. Before that block is final, it stands with an old head. It previews a body on the old state:
//!    a payment to an accomplice with the same nonce, and filler that takes half a second to check.
//!    The filler is one shard short.
//! 3. The deposit becomes final, its old head is passed over, and an honest steward stands in. It
//!    sends the last shard just before that steward's first preview, so everyone's job is running
//!    when that preview replaces its own.
//! 4. It shows the new head, which makes it the leader again, and previews no parts on the new parent.
//! 5. It proposes a header with no body, which commits to the old state and the second payment.
//!
//! A node that takes the old job's result for the new preview's finds that header valid. In half of
//! the slots only a bare quorum gets the last shard. The rest would then reject a final block, and
//! the chain would halt, since this validator's own replica is one of them.

use bytes::Bytes;
use tessel_consensus::Signal;
use tessel_ledger::Executed;
use tessel_network::shards;
use tessel_protocol::{Slot, Time, ValidatorId, Vote};
use tessel_replica::{Message, Output};

use super::hand::{Base, present};
use super::purse::{self, FULL_BODY_TRANSFERS, Order};
use super::{Hand, Tactic, cue::Cue, sent};

const DEPOSIT: Order = Order { from: 0, to: 1, amount: 1_000_000, count: 1 };
const SECOND_SPEND: Order = Order { to: 2, ..DEPOSIT };
const FILLER: Order = Order { from: 2, to: 2, amount: 0, count: FULL_BODY_TRANSFERS };
/// Enough for the stand-in to find an early part worth cutting as soon as it stands.
const BAIT: Order = Order { from: 3, to: 3, amount: 0, count: 70 };
const BAIT_PER_MESSAGE: usize = 7;
/// Shards beyond the one that is lacking, in case some are lost.
const SPARE_SHARDS: usize = 8;
/// When the last shard arrives. A stand-in stands and previews at -2,000.
const TRIGGER_MOMENT: i64 = -2_060;
/// How long after the stand-in's preview the new head arrives.
const RETURN_MS: u64 = 20;

type Step = fn(&mut Attempt, &mut Hand);

/// What follows the deposit, and at which moments of the attacked slot.
const STEPS: [(i64, Step); 4] = [
    (-4_250, Attempt::preview_on_the_old_state),
    (-3_850, Attempt::spread_the_filler),
    (-3_000, Attempt::bait_the_stand_in),
    (-200, Attempt::propose_no_body),
];

pub struct Ghost {
    deposit: Cue,
    attempt: Option<Attempt>,
}

struct Attempt {
    slot: Slot,
    stand_in: ValidatorId,
    /// The last final block before the deposit.
    old: Base,
    second_spend: Bytes,
    filler: Bytes,
    /// What those two parts lead to from the old state.
    executed: Executed,
    steps_done: usize,
    has_returned: bool,
}

impl Ghost {
    pub fn new() -> Self {
        Self { deposit: Cue::at(-6_500), attempt: None }
    }
}

impl Tactic for Ghost {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        if let (Some(attempt), Message::Preview { slot, .. }) = (&mut self.attempt, message)
            && (*slot, from) == (attempt.slot, attempt.stand_in)
            && !std::mem::replace(&mut attempt.has_returned, true)
        {
            attempt.show_the_new_head(hand);
        }
    }

    /// The honest replica inside neither stands nor proposes, nor votes in a slot that it leads.
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let is_muted = match sent(&output) {
            Some(Message::Signal { signal: Signal::Present { .. }, .. }) => true,
            Some(Message::Signal { signal: Signal::Vote { vote, .. }, .. }) => {
                hand.stewards(vote.target().round)[0] == hand.me
            }
            other => other.is_some_and(|message| hand.is_own_block(message)),
        };
        (!is_muted).then_some(output)
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(slot) = self.deposit.take(hand).filter(|_| self.attempt.is_none()) {
            self.attempt = Attempt::deposit(hand, slot);
        }
        while let Some(attempt) = &mut self.attempt {
            let Some(&(moment, step)) = STEPS.get(attempt.steps_done) else { break };
            let due = hand.moment(attempt.slot, moment);
            if hand.now < due {
                return due;
            }
            step(attempt, hand);
            attempt.steps_done += 1;
        }
        self.attempt = None;
        self.deposit.next(hand)
    }
}

impl Attempt {
    fn deposit(hand: &mut Hand, slot: Slot) -> Option<Self> {
        let (stewards, leader_before) = (hand.stewards(slot), hand.stewards(slot - 1)[0]);
        if stewards[0] != hand.me || hand.colludes(leader_before) {
            return None;
        }
        let stand_in = stewards.into_iter().find(|&steward| !hand.colludes(steward))?;
        let old = hand.last_final.clone()?;
        let transfers = hand.pay(&old.state, slot, DEPOSIT);
        hand.send(vec![leader_before], Message::Transfers { batch: 0, transfers, waited_cs: Vec::new() });
        let body = [SECOND_SPEND, FILLER].map(|order| hand.part(&old.state, slot, order));
        let executed = purse::execute(&hand.chain, &old.state, slot, &body)?;
        let has_money = body.iter().all(|part| !part.is_empty());
        let ([second_spend, filler], steps_done, has_returned) = (body, 0, false);
        has_money.then_some(Self {
            slot,
            stand_in,
            old,
            second_spend,
            filler,
            executed,
            steps_done,
            has_returned,
        })
    }

    /// It arrives as the slot before starts, which is the first moment that it is welcome.
    fn preview_on_the_old_state(&mut self, hand: &mut Hand) {
        let (slot, opens) = (self.slot, hand.moment(self.slot - 1, 2));
        let (first, shards) = shards::encode(&hand.chain, slot, hand.me, &self.second_spend);
        let parts = vec![first, shards::commit(&self.filler)];
        // A head that still counts, and is passed over half a second later (L1).
        hand.send_to_arrive(opens, hand.others(), present(slot, slot - 4));
        hand.send_to_arrive(
            opens + 1,
            hand.others(),
            Message::Preview { slot, parent: self.old.block, parts },
        );
        for (_, shard) in shards.into_iter().take(shards::needed(&first)) {
            hand.send_to_arrive(opens + 1, hand.others(), Message::Shard(shard));
        }
    }

    fn spread_the_filler(&mut self, hand: &mut Hand) {
        let (part, shards) = shards::encode(&hand.chain, self.slot, hand.me, &self.filler);
        let mut shards = shards.into_iter();
        for (relay, shard) in shards.by_ref().take(shards::needed(&part) - 1) {
            hand.send(if relay == hand.me { hand.others() } else { vec![relay] }, Message::Shard(shard));
        }
        let mut tricked = hand.others();
        tricked.retain(|&other| other != self.stand_in);
        if self.tricks_a_bare_quorum(hand) {
            tricked.truncate(hand.chain.quorum() - 1);
        }
        for (relay, shard) in shards.take(1 + SPARE_SHARDS) {
            // Its relay would pass it on to everyone.
            let to = tricked.iter().copied().filter(|&other| other != relay).collect();
            hand.send_to_arrive(hand.moment(self.slot, TRIGGER_MOMENT), to, Message::Shard(shard));
        }
    }

    fn tricks_a_bare_quorum(&self, hand: &Hand) -> bool {
        hand.agree("bare quorum", self.slot, 2) == 0
    }

    fn bait_the_stand_in(&mut self, hand: &mut Hand) {
        let Some(new) = hand.last_final.clone() else { return };
        for (batch, transfers) in (1..).zip(hand.pay(&new.state, self.slot, BAIT).chunks(BAIT_PER_MESSAGE)) {
            hand.send(
                vec![self.stand_in],
                Message::Transfers { batch, transfers: transfers.to_vec(), waited_cs: Vec::new() },
            );
        }
    }

    fn show_the_new_head(&self, hand: &mut Hand) {
        let (slot, parent) = (self.slot, hand.replica.status().finalized);
        for to in hand.others() {
            let arrival = hand.now + hand.link_ms(to) + RETURN_MS;
            hand.send_to_arrive(arrival, vec![to], present(slot, parent.round));
            hand.send_to_arrive(arrival + 3, vec![to], Message::Preview { slot, parent, parts: Vec::new() });
        }
    }

    fn propose_no_body(&mut self, hand: &mut Hand) {
        let Some(empty) = hand.empty_child(hand.replica.status().finalized, self.slot) else { return };
        let header = purse::commit(empty, &[], &self.executed);
        // It votes only where it must, since its own replica's later votes may then convict it.
        if self.tricks_a_bare_quorum(hand) {
            let collectors = hand.stewards(self.slot + 1);
            for vote in [header.link(), Vote::Finalize { target: header.checkpoint() }] {
                hand.send_to_arrive(hand.moment(self.slot, 100), collectors.clone(), hand.vote(vote, false));
            }
        }
        hand.send_to_arrive(hand.moment(self.slot, 0), hand.others(), hand.propose(header));
    }
}
