//! What anyone may say, and nobody can check: that it has no mirror, that it is in a hurry, and that it gives its round up.

use tessel_consensus::{LONGEST_RUN, Signal};
use tessel_protocol::{Round, Slot, Time, ValidatorId};
use tessel_replica::{Message, Request};

use super::{fewest, tactics};
use crate::adversary::{Hand, NEVER, Tactic};
use crate::scenario::tactics::Pleas;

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
        if speaker(hand, round) == hand.me {
            let question = Request::Status { nonce: 0, sits_out: true };
            hand.send(asked(hand, round, tactics.pleas), Message::Ask(question));
        }
        if tactics.give_up && hand.leader(round) == hand.me {
            hand.send_to_arrive(hand.now + hand.slowest_honest_link_ms(), fewest(hand), hand.skip(round));
        }
        NEVER
    }
}

/// They take turns, since each has an allowance of questions.
fn speaker(hand: &Hand, round: Round) -> ValidatorId {
    let allies = hand.allies();
    allies[round.0 as usize % allies.len()]
}

fn asked(hand: &Hand, round: Round, pleas: Pleas) -> Vec<ValidatorId> {
    let leads = |ahead: u32| hand.colludes(hand.leader(round + ahead));
    match pleas {
        Pleas::Always => hand.honest(),
        Pleas::Aimed if !leads(1) && leads(LONGEST_RUN + 1) => hand.honest(),
        Pleas::Fewest => fewest(hand),
        Pleas::Nobody | Pleas::Aimed => Vec::new(),
    }
}
