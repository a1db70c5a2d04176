//! L4: a steward turns votes into certificates, and passes them on.

use tessel_protocol::{Share, Slot, Time, ValidatorId, Vote};

use crate::rules::MEMORY;
use crate::tally::{Kind, Round};
use crate::timetable::is_strong;
use crate::{Action, Consensus, Signal};

impl Consensus {
    /// Takes in the vote of a verified certificate.
    pub fn certified(&mut self, now: Time, vote: Vote, out: &mut Vec<Action>) {
        let (slot, kind) = (vote.target().slot, Kind::of(&vote));
        if slot <= self.highest(kind) {
            return;
        }
        match kind {
            Kind::Justify => {
                (self.justified, self.justified_on, self.justified_at) = (slot, vote.source().slot, now)
            }
            Kind::Finalize if slot == self.justified => {
                (self.finalized, self.floor) = (slot, self.justified_on)
            }
            Kind::Finalize => self.finalized = slot,
        }
        // A steward passes on what it learns from others too: they may have told nobody else.
        let counted = self.rounds.remove(&(slot, kind)).is_some();
        if counted || (self.is_recent(now, slot) && self.serves(slot + 1)) {
            out.push(Action::Announce(Signal::Certified));
        }
    }

    /// L4, L8: count a vote, or answer one whose certificate this steward already has. Says whether
    /// the vote is the one that puts its block beyond rivalry.
    pub(crate) fn count_vote(
        &mut self,
        now: Time,
        from: ValidatorId,
        (vote, share): (Vote, Share),
        again: bool,
        out: &mut Vec<Action>,
    ) -> bool {
        let (slot, kind) = (vote.target().slot, Kind::of(&vote));
        if slot <= self.highest(kind) {
            out.extend(again.then_some(Action::Answer(from)));
            return false;
        }
        let was_unrivalled = self.is_unrivalled(&vote);
        if vote.is_well_formed() && self.counts(now, slot, kind) {
            let (chain, mut liars) = (&*self.chain, Vec::new());
            let round = self.rounds.entry((slot, kind)).or_insert_with(|| Round::new(chain));
            let certificate = round.add(chain, from, vote, share, &mut liars);
            out.extend(liars.into_iter().map(Action::Distrust).chain(certificate.map(Action::Certify)));
        }
        self.is_unrivalled(&vote) && !was_unrivalled
    }

    /// L3: so many have cast this justify vote that the others make no quorum for another block.
    pub(crate) fn is_unrivalled(&self, vote: &Vote) -> bool {
        let round = self.rounds.get(&(vote.target().slot, Kind::Justify));
        round.is_some_and(|round| round.count(vote) > self.chain.size() - self.chain.quorum())
    }

    fn counts(&mut self, now: Time, slot: Slot, kind: Kind) -> bool {
        let recent = self.is_recent(now, slot);
        match kind {
            Kind::Justify if slot == self.proposed => recent,
            Kind::Justify => recent && (self.serves(slot + 1) || (is_strong(slot) && self.serves(slot + 2))),
            Kind::Finalize => recent || (self.justified - MEMORY..=self.justified).contains(&slot),
        }
    }

    fn highest(&self, kind: Kind) -> Slot {
        if kind == Kind::Justify { self.justified } else { self.finalized }
    }

    fn serves(&mut self, slot: Slot) -> bool {
        self.roster.rank(slot, self.me).is_some()
    }
}
