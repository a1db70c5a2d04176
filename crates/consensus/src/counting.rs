//! L4: a steward turns votes into certificates, and passes them on.

use tessel_protocol::{Share, Slot, Time, ValidatorId, Vote};

use crate::rules::REMEMBERED_SLOTS;
use crate::tally::{Kind, Tally};
use crate::timetable::{CURRENT_SLOTS, is_strong};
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
                (self.finalized, self.finalized_on) = (slot, self.justified_on)
            }
            Kind::Finalize => self.finalized = slot,
        }
        // A steward passes on what it learns from others too: they may have told nobody else.
        let counted = self.tallies.remove(&(slot, kind)).is_some();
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
        if !vote.is_well_formed() || !self.collects(now, slot, kind) {
            return false;
        }
        let (chain, mut liars) = (&*self.chain, Vec::new());
        let tally = self.tallies.entry((slot, kind)).or_insert_with(|| Tally::new(chain));
        let before = tally.count(&vote);
        let certificate = tally.add(chain, from, vote, share, &mut liars);
        out.extend(liars.into_iter().map(Action::Distrust).chain(certificate.map(Action::Certify)));
        before <= chain.size() - chain.quorum() && self.is_unrivalled(&vote)
    }

    /// L3: those who have not cast this justify vote are too few to make a quorum for another block.
    pub(crate) fn is_unrivalled(&self, vote: &Vote) -> bool {
        let tally = self.tallies.get(&(vote.target().slot, Kind::Justify));
        tally.is_some_and(|tally| tally.count(vote) > self.chain.size() - self.chain.quorum())
    }

    /// Whether an honest voter could have sent this validator such a vote (see `collectors`). Whoever
    /// counts a vote tells everyone of its certificate, so the sender must not get to choose who does.
    fn collects(&self, now: Time, slot: Slot, kind: Kind) -> bool {
        let recent = self.is_recent(now, slot);
        match kind {
            Kind::Justify if slot == self.proposed => recent,
            Kind::Justify => recent && (self.serves(slot + 1) || (is_strong(slot) && self.serves(slot + 2))),
            Kind::Finalize => {
                let current = self.chain.slot_at(now);
                let repeated_in = slot.max(current - CURRENT_SLOTS).0..=current.0;
                (recent || (self.justified - REMEMBERED_SLOTS..=self.justified).contains(&slot))
                    && repeated_in.map(Slot).chain([slot]).any(|sent_in| self.serves(sent_in + 1))
            }
        }
    }

    fn highest(&self, kind: Kind) -> Slot {
        if kind == Kind::Justify { self.justified } else { self.finalized }
    }

    fn serves(&self, slot: Slot) -> bool {
        self.roster.rank(slot, self.me).is_some()
    }
}
