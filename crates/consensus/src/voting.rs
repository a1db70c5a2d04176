//! L3, L5 and L8: which votes to sign, and repeating them until they are answered.

use tessel_protocol::{Marks, Slot, Time, ValidatorId, Vote};

use crate::timetable::{self, CURRENT_SLOTS, is_strong};
use crate::{Action, Candidate, Consensus, NodeState, Size};

/// L8: the first repeat goes to only a few stewards, since a busy round is likelier than a loss.
const FIRST_REPEAT_STEWARDS: usize = 4;

/// A vote of this validator's, and how often it has been sent again.
#[derive(Clone, Copy)]
pub(crate) struct Cast {
    pub vote: Vote,
    repeats: u8,
}

impl Consensus {
    /// Signs every vote that is due, lowest first, since under S5 a vote forfeits all that are lower.
    pub(crate) fn vote(&mut self, now: Time, mut marks: Marks, node: &impl NodeState, out: &mut Vec<Action>) {
        // L5: finalize whatever is justified. Its justify vote is cast too, even now: the certificate
        // may be one that the stewards have not seen, and they need every honest vote for theirs.
        let both = node.justified().flat_map(|link| [link, Vote::Finalize { target: link.target() }]);
        let mut due: Vec<_> = both.filter(|vote| self.keeps_promise(vote)).collect();
        for candidate in node.candidates() {
            let justify = candidate.link();
            if marks.permit(&justify) && self.supports(now, &candidate) && self.keeps_promise(&justify) {
                // L5: this vote binds to the parent anyway, so finalizing the parent costs nothing.
                due.extend([Vote::Finalize { target: candidate.parent }, justify]);
            }
        }
        due.sort_by_key(|vote| vote.span().target);
        for vote in due {
            if vote.target().slot <= self.finalized || !marks.permit(&vote) {
                continue;
            }
            if !node.is_kept(vote.source()) {
                return; // S7. The disk is at work, and a later vote must not overtake this one.
            }
            marks = marks.after(&vote);
            if vote.target().slot < self.candidacy.slot {
                // L1: a steward that votes while it stands has not been left behind.
                self.candidacy.head = self.candidacy.head.max(vote.source().slot);
            }
            self.cast(now, Cast { vote, repeats: 0 }, out);
        }
    }

    /// L3: the leader's block, on the slot just before or once that slot is closed.
    fn supports(&self, now: Time, block: &Candidate) -> bool {
        let (slot, parent) = (block.checkpoint.slot, block.parent.slot);
        let Some(rank) = self.leader(now, slot) else { return false };
        self.roster.rank(slot, block.proposer) == Some(rank)
            && now >= self.at(slot, timetable::VOTE_FROM)
            && (slot >= self.justified && parent >= self.finalized)
            && (parent + 1 == slot || self.closed + 1 >= slot)
            // Everyone must be able to get a hidden block within a hop, or it would spoil the next pair.
            && (block.size == Size::Small || !self.is_stalled(slot))
            && (rank == 0 || self.trusts_the_roll(now, slot, block.proposer) || self.is_unrivalled(&block.link()))
    }

    /// L3: a strong slot must not be split between a stand-in and a better steward whose call was lost.
    /// So a stand-in's block waits for the second call, except with those who heard all of the first
    /// on a fast network.
    /// The stand-in is never among them, since its block reaches it before any word of a rival could.
    /// It waits for their votes instead.
    fn trusts_the_roll(&self, now: Time, slot: Slot, stand_in: ValidatorId) -> bool {
        let listened =
            self.justified + 1 == slot && self.justified_at <= self.at(slot, timetable::FIRST_PRESENT);
        let prompt = now <= self.at(slot, timetable::PROMPT);
        !is_strong(slot) || self.is_late(now, slot) || (listened && prompt && stand_in != self.me)
    }

    /// L8: repeat votes until they are answered. A finalize vote is never given up.
    pub(crate) fn repeat_votes(&mut self, now: Time, out: &mut Vec<Action>) {
        let settled = self.justified.max(self.chain.slot_at(now) - CURRENT_SLOTS);
        self.justifying.take_if(|cast| cast.what.vote.target().slot <= settled);
        self.finalizing.take_if(|cast| cast.what.vote.target().slot <= self.finalized);
        for cast in [self.justifying, self.finalizing].into_iter().flatten() {
            if cast.is_due(&self.chain, now) {
                self.cast(now, Cast { repeats: cast.what.repeats.saturating_add(1), ..cast.what }, out);
            }
        }
    }

    fn cast(&mut self, now: Time, cast: Cast, out: &mut Vec<Action>) {
        let refrain = self.said(now, cast);
        *(if cast.vote.is_finalize() { &mut self.finalizing } else { &mut self.justifying }) = refrain;
        out.push(Action::Vote { vote: cast.vote, to: self.collectors(now, cast), again: cast.repeats > 0 });
    }

    /// L4: the next slot's stewards. In a strong slot a slow justify vote goes to all the witnesses, and a
    /// prompt one also to a stand-in. A finalize vote that keeps being repeated goes to whoever is
    /// collecting by then.
    fn collectors(&self, now: Time, Cast { vote, repeats }: Cast) -> Vec<ValidatorId> {
        let slot = vote.target().slot;
        let collecting =
            if repeats > 1 && vote.is_finalize() { slot.max(self.chain.slot_at(now)) } else { slot };
        let mut collectors = self.roster.stewards(collecting + 1).to_vec();
        if repeats == 1 {
            collectors.truncate(FIRST_REPEAT_STEWARDS);
        } else if !vote.is_finalize() && is_strong(slot) && now >= self.at(slot, timetable::WITNESSED) {
            collectors.extend(self.roster.stewards(slot + 2).iter());
        } else if !vote.is_finalize() && is_strong(slot) {
            let stand_in = self.leader(now, slot).filter(|&rank| rank > 0);
            collectors.extend(stand_in.map(|rank| self.roster.stewards(slot)[rank]));
        }
        collectors.sort();
        collectors.dedup();
        collectors
    }
}
