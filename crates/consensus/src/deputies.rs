//! L14: upon its turn coming near, say that it is ready. Ping the coming leaders that have not, and let the next one stand in for
//! any that stays silent.
//!
//! A dead leader costs a skip and an entry vote, which doubles the wait. Nobody is asked who is alive: each validator goes by
//! its own pings, so colluders cannot take the turn of a leader that answers, and nothing need be agreed or stored.
//! Validators that differ lose that round. After a skip nobody stands in, so the argument for progress needs none of this.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Round, Time, ValidatorId};

use crate::entering::Lead;
use crate::{Action, Consensus, LONGEST_RUN, Signal, View};

/// A leader says that it is ready this many rounds ahead, so that its word is there before anyone would ping it.
const READY_ROUNDS: u32 = LONGEST_RUN + 3;
/// One that is late with that word, and takes longer than this to answer, would lose its round by the timer.
const ANSWER_HOPS: u32 = 4;

#[derive(Default)]
pub(crate) struct Deputies {
    /// The coming rounds whose leaders are ready, and since when the others' have been pinged.
    ready: BTreeSet<Round>,
    pinged: BTreeMap<Round, Time>,
    /// Who has stood in, in the last few rounds and the present one.
    appointed: BTreeMap<Round, ValidatorId>,
}

impl Deputies {
    /// For the next epoch, in which the last rounds come again.
    pub fn unappointed(self) -> Self {
        Self { appointed: BTreeMap::new(), ..self }
    }
}

impl Consensus {
    /// Whose block this validator takes in a round. For a coming round that is a forecast.
    pub fn leader(&self, round: Round) -> ValidatorId {
        let appointed = || self.deputies.appointed.get(&round).copied();
        let deputy = if round > self.present.round {
            self.incumbent(round).or_else(|| self.deputy(round))
        } else {
            appointed()
        };
        deputy.unwrap_or_else(|| self.roster.leader(round))
    }

    pub fn leader_after_a_skip(&self, round: Round) -> ValidatorId {
        self.roster.leader(round)
    }

    /// A deputy's block is not taken ahead of its round, since the leader may yet answer. Nor is any where an incumbent may yet lead.
    pub fn may_propose(&self, round: Round, proposer: ValidatorId) -> bool {
        let is_settled =
            || !self.has_deputy(round) && (!self.chain.has_incumbents() || self.links_are_slow());
        proposer == self.leader(round) && (round <= self.present.round || is_settled())
    }

    pub(crate) fn has_deputy(&self, round: Round) -> bool {
        self.leader(round) != self.roster.leader(round)
    }

    /// The first leader of the run from this round on that is not missing.
    fn deputy(&self, round: Round) -> Option<ValidatorId> {
        let applies = self.is_steady() && !(round == self.present.round && self.present.follows_skip());
        let mut run = (0..LONGEST_RUN).map(|ahead| round + ahead).filter(|_| applies);
        run.find(|&round| !self.is_missing(round)).map(|round| self.roster.leader(round))
    }

    fn is_missing(&self, round: Round) -> bool {
        let is_silent = |&since: &Time| since + 2 * self.hop() <= self.now;
        self.has_declined(round) || self.deputies.pinged.get(&round).is_some_and(is_silent)
    }

    /// Settles who leads the present round.
    pub(crate) fn appoint(&mut self) {
        let (round, deputy) =
            (self.present.round, self.seat_incumbent().or_else(|| self.deputy(self.present.round)));
        self.begin_term();
        let Deputies { ready, pinged, appointed } = &mut self.deputies;
        appointed.retain(|&past, _| past != round && past + LONGEST_RUN >= round);
        appointed.extend(deputy.map(|deputy| (round, deputy)));
        (*ready, *pinged) = (ready.split_off(&round), pinged.split_off(&round));
    }

    /// A round has been skipped, so others may have died since they said that they were ready. Its probe has asked only the nearer ones.
    pub(crate) fn doubt_old_words(&mut self) {
        self.deputies.ready.split_off(&(self.present.round + LONGEST_RUN));
    }

    /// One that was taken for missing has its turn after all, unless its deputy has begun. So it has once the chain is no longer steady.
    pub(crate) fn reconsider(&mut self, claimant: ValidatorId) {
        let is_open = self.present.lead == Lead::Silent && self.present.seen_at.is_none();
        let round = self.present.round;
        let due = || {
            self.incumbent(round).or_else(|| self.deputy(round)).unwrap_or_else(|| self.roster.leader(round))
        };
        if is_open && due() == claimant {
            self.appoint();
        }
    }

    /// The sender may be a round ahead. Once it has been pinged, only a prompt word counts.
    pub(crate) fn note_ready(&mut self, from: ValidatorId, is_prompt: bool) {
        let coming = (0..=READY_ROUNDS + 1).map(|ahead| self.present.round + ahead);
        for round in coming.filter(|&round| self.roster.leader(round) == from) {
            if is_prompt || !self.deputies.pinged.contains_key(&round) {
                self.deputies.ready.insert(round);
                self.deputies.pinged.remove(&round);
            }
        }
    }

    pub(crate) fn is_prompt(&self, pinged: Time) -> bool {
        (self.now - ANSWER_HOPS * self.hop()..=self.now).contains(&pinged)
    }

    pub(crate) fn on_ready(&mut self, from: ValidatorId, sent: Option<Time>) {
        self.note_ready(from, false);
        sent.into_iter().for_each(|sent| self.on_ping(from, sent));
    }

    /// Once in a round. A silent leader is pinged in each, so that a lost message does not cost it its turn.
    pub(crate) fn call_the_roll(&mut self, view: &View) {
        if !self.is_steady() || std::mem::replace(&mut self.present.has_called_the_roll, true) {
            return;
        }
        self.decline_if_slow(view);
        let round = self.present.round;
        let is_unsaid = |turn: Round| {
            self.roster.leader(turn) == self.me && self.can_lead(turn) && !self.deputies.ready.contains(&turn)
        };
        if (1..=READY_ROUNDS).any(|ahead| is_unsaid(round + ahead)) {
            self.note_ready(self.me, true);
            let sent = self.time_a_quorum();
            self.act(Action::Announce(Signal::Ready { sent }));
        }
        let is_in_doubt = |&turn: &Round| {
            self.roster.leader(turn) != self.me
                && !self.has_declined(turn)
                && (!self.deputies.ready.contains(&turn) || self.is_away(turn))
        };
        let turns: Vec<_> = (1..=LONGEST_RUN).map(|ahead| round + ahead).filter(is_in_doubt).collect();
        let to = BTreeSet::from_iter(turns.iter().map(|&turn| self.roster.leader(turn)));
        turns.into_iter().for_each(|turn| _ = self.deputies.pinged.entry(turn).or_insert(self.now));
        if !to.is_empty() {
            self.act(Action::Tell { to: to.into_iter().collect(), signal: Signal::Ping(self.now) });
        }
    }
}
