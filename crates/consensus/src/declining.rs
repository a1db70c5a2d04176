//! L14, for a validator's own turns: upon being unable to lead on a steady chain, or slow, decline them, so that deputies take them.
//!
//! One that has only just become able to lead is still missing to some, and would share its round with its deputy.
//! A slow leader holds up every transfer for its round, so a tenth of such machines would set the slowest hundredth's wait.
//! Each turn that an honest validator declines may go to a colluder, so only a few are declined by choice.

use tessel_protocol::Round;

use crate::{Action, Consensus, LONGEST_RUN, Signal, View};

/// In so many rounds everyone pings it once, and has the answer.
const NOTICE_ROUNDS: u32 = 4;
/// It chooses to decline only while fewer than so many of the next run's turns are declined. So one is left to stand in,
/// though all that may still choose do so at once.
const MOST_DECLINED: usize = NOTICE_ROUNDS as usize;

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
            self.declining.before = self.declining.before.max(round + NOTICE_ROUNDS);
        }
    }

    /// Declines its next turn, unless that is too near for all to hear of it. It tells them unasked, which saves it their pings.
    pub(crate) fn decline_if_slow(&mut self, view: &View) {
        let round = self.present.round;
        let coming = (0..LONGEST_RUN).map(|ahead| round + ahead);
        let declined = coming.clone().filter(|&turn| self.has_declined(turn)).count();
        let turn = coming.clone().find(|&turn| self.roster.leader(turn) == self.me && self.can_lead(turn));
        if let Some(turn) = turn
            && view.is_slow
            && turn >= round + NOTICE_ROUNDS
            && declined < MOST_DECLINED
        {
            self.declining.before = turn + 1;
            self.act(Action::Announce(Signal::Pong { sent: self.now, leads_from: self.leads_from() }));
        }
    }
}
