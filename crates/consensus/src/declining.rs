//! L14, for a validator's own turns: upon being unable to lead on a steady chain, decline the next few, so that deputies take them.
//!
//! One that has only just become able to lead is still missing to some, and would share its round with its deputy.

use tessel_protocol::Round;

use crate::Consensus;

/// In so many rounds everyone pings it once, and has the answer.
const NOTICE_ROUNDS: u32 = 4;

#[derive(Default)]
pub(crate) struct Declining {
    before: Round,
}

impl Consensus {
    /// It leads no earlier round. A chain in trouble may need any honest leader.
    pub(crate) fn declines_before(&self) -> Round {
        if self.is_steady() { self.declining.before } else { Round(0) }
    }

    /// The chain has gone on to this round.
    pub(crate) fn decline_while_unable(&mut self, round: Round) {
        if self.is_steady() && self.leads_from().is_none() {
            self.declining.before = round + NOTICE_ROUNDS;
        }
    }
}
