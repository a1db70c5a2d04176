//! Hidden and late certificates: Casper's bouncing attack.
//!
//! As a steward it collects honest justify votes. If they make a quorum only with the colluders'
//! own, it keeps the certificate to itself, and shows it to a few just before the slot closes. Those
//! vote to finalize, and are then bound to a block that the next leader has to hear of and to get.
//! Or it shows the next leader alone, at the last moment, as bait to wait for a block.

use std::collections::BTreeMap;

use tessel_consensus::Signal;
use tessel_consensus::timetable::{CLOSE, VERDICT, is_strong, late, pair};
use tessel_protocol::{Share, Slot, Time, ValidatorId, Vote};
use tessel_replica::{Best, Message};

use super::{Hand, Tactic};

/// How long before it is too late the certificate arrives, which leaves time to sync it (S7).
const MARGIN_MS: u64 = 30;
/// One voter in eight is shown it.
const VOTERS_PER_VICTIM: usize = 8;

#[derive(Default)]
pub struct Hide {
    /// It shows only a full block's certificate. A small block travels with its victims' timeouts, so
    /// showing that would only get something finalized sooner.
    choosy: bool,
    votes: BTreeMap<Vote, BTreeMap<ValidatorId, Share>>,
    /// The slot whose certificate is shown next.
    next: Slot,
}

/// L7: when a failed slot closes, and which slot is tried after it.
fn closing(hand: &Hand, slot: Slot) -> (Time, Slot) {
    if is_strong(slot) && hand.honest_links_are_fast() {
        (VERDICT.of(&hand.chain, slot), slot + 1)
    } else {
        (CLOSE.of(&hand.chain, pair(slot) + 2), pair(slot) + 2)
    }
}

impl Hide {
    pub fn choosy() -> Self {
        Self { choosy: true, ..Self::default() }
    }

    fn reveal(&mut self, hand: &mut Hand, slot: Slot) {
        let is_secret = |vote: &Vote, honest: &mut BTreeMap<_, _>| {
            vote.target().slot == slot
                && hand.completes_a_quorum(honest.len())
                && honest.len() < hand.chain.quorum()
        };
        let Some((vote, honest)) = self.votes.extract_if(.., is_secret).next() else { return };
        let ((closes, next), small) = (closing(hand, slot), hand.is_small(vote.target()));
        if small && self.choosy {
            return;
        }
        let (arrival, victims) = if small && hand.agree("bait", slot, 2) == 0 {
            (late(&hand.chain, next), hand.stewards(next)[..1].to_vec())
        } else {
            // The coming stewards would pass it on to everyone. A small chain has hardly anyone else.
            let stewards = [hand.stewards(slot + 1), hand.stewards(slot + 2)].concat();
            let voters =
                honest.keys().copied().filter(|voter| hand.chain.size() < 64 || !stewards.contains(voter));
            (closes, voters.step_by(VOTERS_PER_VICTIM).collect())
        };
        let best = Best { justified: Some(hand.certify(vote, &honest)), ..Best::default() };
        let message = Message::Signal { signal: Signal::Certified, best: Some(best.into()) };
        hand.send_to_arrive(arrival - MARGIN_MS, victims, message);
    }
}

impl Tactic for Hide {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        if let Message::Signal { signal: Signal::Vote { vote, share, .. }, .. } = *message
            && !vote.is_finalize()
            && !hand.colludes(from)
        {
            self.votes.entry(vote).or_default().insert(from, share);
        }
    }

    /// Decides as late as still lets the certificate arrive in time.
    fn tick(&mut self, hand: &mut Hand) -> Time {
        self.next = self.next.max(hand.slot() - 2);
        let decision = |hand: &Hand, slot| closing(hand, slot).0 - MARGIN_MS - hand.slowest_link_ms();
        while decision(hand, self.next) <= hand.now {
            self.reveal(hand, self.next);
            self.next = self.next + 1;
        }
        self.votes.retain(|vote, _| vote.target().slot >= self.next);
        decision(hand, self.next)
    }
}
