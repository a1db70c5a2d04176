//! A steward that says that it is present, so that no other proposes, and then lets the slot go by.

use tessel_consensus::timetable::is_strong;
use tessel_consensus::{Call, Signal};
use tessel_protocol::Time;
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, sent};

const CALL_EVERY_MS: u64 = 1_000;

pub struct Stall {
    proposes: bool,
}

impl Stall {
    pub const ALWAYS: Self = Self { proposes: false };
    /// Leaves its block to another tactic.
    pub const OR_PROPOSE: Self = Self { proposes: true };
}

impl Tactic for Stall {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        (self.proposes || !sent(&output).is_some_and(|message| hand.is_own_block(message))).then_some(output)
    }

    /// L1: it answers each call. The head that it shows is high enough to count, and releases nobody (L7).
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let (slot, head) = (hand.slot(), hand.replica.status().finalized.round);
        let second = is_strong(slot).then_some((slot, Call::Second));
        for (slot, call) in second.into_iter().chain([(slot, Call::First), (slot + 1, Call::First)]) {
            if hand.stewards(slot).contains(&hand.me) {
                let signal = Signal::Present { slot, call, head };
                hand.send(hand.others(), Message::Signal { signal, best: None });
            }
        }
        hand.now + hand.chain.scaled(CALL_EVERY_MS)
    }
}
