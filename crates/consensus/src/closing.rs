//! L6 and L7: giving up on a slot in a way that lets the next proposer know where everyone stands.
//!
//! A vote binds its signer to a source, and S5 then forbids it to vote for a block that skips that
//! source. An adversary who completes a certificate in secret can show it to a few validators just
//! after the next block was cut, and so take their votes away, slot after slot. Closing ends that:
//! after its timeout a validator binds itself to nothing that the next proposer has not heard of.

use tessel_protocol::{Share, Slot, Time, ValidatorId, Vote};

use crate::rules::Refrain;
use crate::tally::Timeouts;
use crate::timetable::{self, is_strong, pair};
use crate::{Action, Consensus, NodeState, STEWARDS, Signal};

impl Consensus {
    /// L6: each witness of a strong slot that is not final shows its certificate, or says that it has none.
    pub(crate) fn give_verdict(&mut self, now: Time, out: &mut Vec<Action>) {
        let slot = pair(self.chain.slot_at(now));
        if self.judged >= slot || now < self.at(slot, timetable::VERDICT) {
            return;
        }
        self.judged = slot;
        if self.finalized < slot && self.seats(slot, self.me) != 0 {
            let verdict = if self.justified < slot { Signal::Miss(slot) } else { Signal::Certified };
            self.receive(now, self.me, &verdict, out);
            out.push(Action::Announce(verdict));
        }
    }

    /// L6: counts a miss. Says whether the slot has now been missed.
    pub(crate) fn count_miss(&mut self, now: Time, from: ValidatorId, slot: Slot) -> bool {
        if !is_strong(slot) || slot != pair(self.chain.slot_at(now)) {
            return false;
        }
        let seats = self.seats(slot, from);
        self.rolls.entry(slot).or_default().misses |= seats;
        self.closed < slot && self.is_missed(slot)
    }

    /// L7: a pair closes when the next begins, and its strong slot as soon as it has been missed.
    pub(crate) fn close(&mut self, now: Time, node: &impl NodeState, out: &mut Vec<Action>) {
        let strong = pair(timetable::CLOSE.last_slot(&self.chain, now));
        let slot = if self.is_missed(strong) { strong } else { strong - 1 };
        // A slot that has not begun was closed by a wrong clock. That promise lapses, as at a restart.
        if (slot..=self.chain.slot_at(now)).contains(&self.closed) {
            return;
        }
        let head = node.head();
        (self.closed, self.closing_head, self.bound) = (slot, head, head.slot);
        out.push(Action::Closed { slot, head });
        self.timing_out = Some(Refrain { what: slot, next: now });
        if is_strong(slot + 1) {
            self.call_again(now, slot + 1, node);
        }
    }

    /// L7, L8: send a timeout to the next slot's stewards until they are due to propose. There is no need if
    /// the closed slot is final, or this validator has already voted in the next.
    pub(crate) fn send_timeout(&mut self, now: Time, out: &mut Vec<Action>) {
        if let Some(Refrain { what: slot, .. }) =
            self.timing_out.take_if(|refrain| refrain.is_due(&self.chain, now))
            && self.finalized < slot
            && self.justified <= slot
            && self.justifying.is_none_or(|cast| cast.what.vote.target().slot <= slot)
            && !self.is_late(now, slot + 1)
        {
            self.timing_out = self.said(now, slot);
            out.push(Action::Timeout {
                slot,
                head: self.closing_head,
                to: self.roster.stewards(slot + 1).to_vec(),
            });
        }
    }

    /// L7: counts a timeout. Says whether it completes the quorum.
    pub(crate) fn count_timeout(
        &mut self,
        now: Time,
        from: ValidatorId,
        slot: Slot,
        share: Share,
        out: &mut Vec<Action>,
    ) -> bool {
        if self.steward_of(now, slot + 1, self.me).is_none() {
            return false;
        }
        let timeouts = self
            .rolls
            .entry(slot + 1)
            .or_default()
            .timeouts
            .get_or_insert_with(|| Timeouts::new(&self.chain, slot));
        let mut liars = Vec::new();
        let reached = timeouts.add(&self.chain, now, from, share, &mut liars);
        let completes = reached.is_some();
        out.extend(liars.into_iter().map(Action::Distrust).chain(reached.map(Action::Reached)));
        completes
    }

    /// L7: the next proposer releases everyone as far as its own head, since it will build no lower.
    pub(crate) fn release(&mut self, now: Time, out: &mut Vec<Action>) {
        let slot = self.closed + 1;
        let shown = self.leader(now, slot).and_then(|rank| Some(self.rolls.get(&slot)?.shown[rank]));
        if let Some(bound) = shown.filter(|&shown| shown > self.bound) {
            self.bound = bound;
            out.push(Action::Released { bound });
        }
    }

    /// L7: the promise. A vote in a closed slot binds this validator no higher than the bound.
    pub(crate) fn keeps_promise(&self, vote: &Vote) -> bool {
        vote.target().slot > self.closed || vote.source().slot <= self.bound
    }

    /// The witnesses of a strong slot are the stewards of the two slots after it. One may hold two seats.
    fn seats(&self, slot: Slot, witness: ValidatorId) -> u32 {
        let seat = |slot| self.roster.rank(slot, witness).map_or(0, |rank| 1u32 << rank);
        seat(slot + 1) | seat(slot + 2) << STEWARDS
    }

    /// Whether more than half of the seats have missed the slot.
    fn is_missed(&self, slot: Slot) -> bool {
        let half = STEWARDS.min(self.chain.size());
        self.rolls.get(&slot).is_some_and(|roll| roll.misses.count_ones() as usize > half)
    }
}
