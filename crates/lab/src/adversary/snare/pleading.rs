//! What anyone may say, and nobody can check: that it is in a hurry, that it has entered a round, and that it gives its round up.

use tessel_consensus::Signal;
use tessel_protocol::{Round, Slot, Time};
use tessel_replica::Message;

use super::{fewest, tactics};
use crate::adversary::{Hand, NEVER, Tactic};

/// A hurry is heeded for eight.
const RENEWED_SLOTS: u32 = 4;

#[derive(Default)]
pub struct Plead {
    entered: Round,
    hurry_due: Slot,
}

impl Tactic for Plead {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let round = hand.round();
        if std::mem::replace(&mut self.entered, round) == round {
            return NEVER;
        }
        let tactics = tactics(hand, round);
        if tactics.hurry && self.hurry_due <= hand.slot() {
            self.hurry_due = hand.slot() + RENEWED_SLOTS;
            hand.send(hand.honest(), Message::Signal { signal: Signal::Hurry, best: None });
        }
        // Their own round then needs no more entry votes than justify votes.
        if hand.colludes(hand.leader(round)) && hand.replica.status().best.skipped.is_some() {
            let to = if tactics.hurry { hand.others() } else { hand.collectors(round - 1) };
            hand.send(to, hand.entry(round));
        }
        if tactics.give_up && hand.leader(round) == hand.me {
            hand.send_to_arrive(hand.now + hand.slowest_honest_link_ms(), fewest(hand), hand.skip(round));
        }
        NEVER
    }
}
