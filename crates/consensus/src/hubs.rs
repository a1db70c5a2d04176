//! L15: upon the chain being steady, send votes to one drawn collector, and to two hubs: the recent leaders nearest to a quorum.
//!
//! A vote takes its collector's round trip to a quorum, which is three times as long from some places as from others.
//! Each leader times that, and says it in its call. Nobody can check the claim, but everyone sees whether it is kept:
//! upon a repeat, or two blocks that were slower than claimed, a validator sends to all the drawn collectors.
//! It then still sends to the hubs, so validators need not agree on when to do that. The one that is always drawn keeps hubs
//! from showing a certificate to a few, who would then see no reason for doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_protocol::{Round, Signers, Time, ValidatorId};

use crate::entering::Step;
use crate::{COLLECTORS, Consensus, LONGEST_RUN, View};

pub const HUBS: usize = 2;
/// A claim holds for so many rounds. Of that many leaders, none is from the best fifth in one round of 200.
pub const CLAIMED_ROUNDS: u32 = 25;
/// A claim counts only once everyone has had time to hear it.
const HEARD_ROUNDS: u32 = 2;
/// The next four leaders are all colluders in one round of 81, so hubs can hold votes up no more often than those.
const DOUBTED_ROUNDS: u32 = 96;
/// One slow block in so many rounds may be its leader's fault.
const FORGIVEN_ROUNDS: u32 = 32;
const VOTES_TO_FINALITY: u32 = 3;

#[derive(Default)]
pub(crate) struct Hubs {
    /// The leaders of the last rounds, each with the milliseconds that it has claimed.
    claims: BTreeMap<Round, (u16, ValidatorId)>,
    /// This validator's own last timing: when it began, who has answered, and when that was a quorum.
    timing: Option<(Time, Signers)>,
    pub quorum_ms: Option<u16>,
    /// When it voted to justify each of the last blocks, plus the time for the others to get its body.
    voted: BTreeMap<Round, Time>,
    /// Until the first round, a slow block is not forgiven. Until the second, the hubs are not relied on.
    warned_until: Round,
    doubted_until: Round,
}

impl Consensus {
    /// Who gets this validator's votes for a round, and tells everyone of their certificates.
    pub(crate) fn collectors(&self, round: Round) -> BTreeSet<ValidatorId> {
        let hubs = self.hubs(round).into_iter().map(|(_, hub)| hub);
        if self.relies_on_hubs(round) {
            // The last of the drawn, since the first two are busy with their blocks.
            hubs.chain([self.roster.leader(round + COLLECTORS)]).collect()
        } else {
            // L17: an incumbent needs each certificate first.
            let incumbent = self.term().map(|term| self.serving.incumbent(term));
            hubs.chain(self.roster.collectors(round)).chain(incumbent).collect()
        }
    }

    pub(crate) fn relies_on_hubs(&self, round: Round) -> bool {
        self.is_steady()
            && !self.present.follows_skip()
            && !matches!(self.present.step, Step::Skipping(_))
            && self.present.round >= self.hubs.doubted_until
            && self.hubs(round).len() == HUBS
    }

    /// The lowest claims of different validators, lowest first.
    fn hubs(&self, round: Round) -> Vec<(u16, ValidatorId)> {
        let counts = |made: Round| made + HEARD_ROUNDS <= round && round <= made + CLAIMED_ROUNDS;
        let claims = self.hubs.claims.iter().filter(|(made, _)| counts(**made)).map(|(_, &claim)| claim);
        let mut seen = BTreeSet::new();
        BTreeSet::from_iter(claims).into_iter().filter(|&(_, hub)| seen.insert(hub)).take(HUBS).collect()
    }

    pub(crate) fn note_claim(&mut self, from: ValidatorId, round: Round, quorum_ms: Option<u16>) {
        let present = self.present.round;
        if let Some(ms) = quorum_ms
            && ((present - HEARD_ROUNDS).max(Round(1))..=present).contains(&round)
            && from == if self.serving.has_terms() { self.roster.leader(round) } else { self.leader(round) }
        {
            self.hubs.claims.retain(|&made, _| made + CLAIMED_ROUNDS + LONGEST_RUN >= present);
            self.hubs.claims.entry(round).or_insert((ms, from));
        }
    }

    /// What it noted for itself in a round that it has led, which the others must note too.
    pub(crate) fn own_claim(&self, round: Round) -> Option<u16> {
        self.hubs.claims.get(&round).filter(|&&(_, by)| by == self.me).map(|&(ms, _)| ms)
    }

    /// Begins a timing, and returns the time that everyone is to send back, unless the last is under a slot old.
    pub(crate) fn time_a_quorum(&mut self) -> Option<Time> {
        if self.hubs.timing.as_ref().is_some_and(|(sent, _)| self.now < *sent + self.chain.slot_duration()) {
            return None;
        }
        self.hubs.timing = Some((self.now, self.chain.members().set_of([self.me])));
        Some(self.now)
    }

    pub(crate) fn note_answer(&mut self, from: ValidatorId, sent: Time) {
        if let Some((_, answered)) = self.hubs.timing.as_mut().filter(|(began, _)| *began == sent)
            && answered.insert(from)
            && answered.count() == self.chain.quorum()
        {
            self.hubs.quorum_ms = Some(self.now.since(sent).try_into().unwrap_or(u16::MAX));
        }
    }

    pub(crate) fn note_justify_vote(&mut self, view: &View) {
        let round = self.present.round;
        self.hubs.voted.retain(|&past, _| past + LONGEST_RUN >= round);
        self.hubs.voted.insert(round, self.now + self.time_for_the_body(view));
    }

    /// A block has become final. It is allowed a hop for the others to get it, and what overload may add: more votes would not help that.
    pub(crate) fn judge_hubs(&mut self, round: Round) {
        let (Some(&voted), Some(&(ms, _))) = (self.hubs.voted.get(&round), self.hubs(round).last()) else {
            return;
        };
        let claimed = VOTES_TO_FINALITY * Duration::from_millis(ms.into());
        if self.now > voted + claimed + self.least_hop() + self.strain() {
            if self.present.round < self.hubs.warned_until {
                self.doubt_hubs();
            }
            self.hubs.warned_until = self.present.round + FORGIVEN_ROUNDS;
        }
    }

    pub(crate) fn doubt_hubs(&mut self) {
        self.hubs.doubted_until = self.present.round + DOUBTED_ROUNDS;
    }
}
