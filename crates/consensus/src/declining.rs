//! L14, for a validator's own turns: upon being unfit to lead on a steady chain, decline the next few, so that deputies take them.
//!
//! One that is far from all others takes twice as long over its round, and often loses it. One that has only just become able
//! to lead is still missing to some, and would share its round with its deputy.
//!
//! Colluders can make the chain look quick, and leave pings unanswered. So distance is judged by the nearest third: a quick
//! quorum has that many who are honest, and those never decline.

use std::time::Duration;

use tessel_protocol::{Round, Time};

use crate::deputies::{ANSWER_HOPS, READY_ROUNDS};
use crate::{Action, Consensus, Signal};

/// In so many rounds everyone pings it once, and has the answer.
const NOTICE_ROUNDS: u32 = 4;

#[derive(Default)]
pub(crate) struct Declining {
    before: Round,
    /// How long the last justified block took to be held, which is a round trip between a collector and a quorum.
    held_after: Option<Duration>,
}

impl Consensus {
    /// It leads no earlier round. A chain in trouble may need any honest leader.
    pub(crate) fn declines_before(&self) -> Round {
        if self.is_steady() { self.declining.before } else { Round(0) }
    }

    /// The chain has gone on to this round.
    pub(crate) fn decline_while_unable(&mut self, round: Round) {
        if self.is_steady() && self.leads_from().is_none() {
            self.decline_before(round + NOTICE_ROUNDS);
        }
    }

    pub(crate) fn note_held(&mut self, round: Round) {
        if round == self.justified {
            self.declining.held_after = Some(self.now.duration_since(self.justified_at));
        }
    }

    /// A third have answered its word that it is ready. If that is taken back, it is by an answer that nobody asked for.
    pub(crate) fn decline_if_remote(&mut self, sent: Time) {
        let took = self.now.duration_since(sent);
        let is_remote = took > ANSWER_HOPS * self.least_hop()
            && self.declining.held_after.is_some_and(|it| took > 2 * it);
        let is_too_late = (0..2).any(|ahead| self.roster.leader(self.present.round + ahead) == self.me);
        if is_remote && self.is_steady() && !is_too_late {
            // It times no more answers for a slot.
            self.decline_before(self.present.round + READY_ROUNDS + self.chain.beats_per_slot());
            self.act(Action::Announce(Signal::Pong { sent, leads_from: self.leads_from() }));
        }
    }

    fn decline_before(&mut self, round: Round) {
        self.declining.before = self.declining.before.max(round);
    }
}
