//! L1, L2 and L9: which steward proposes, when, and how much.

use tessel_protocol::{Marks, Slot, Time};

use crate::rules::{Candidacy, Refrain};
use crate::timetable::{self, is_strong};
use crate::{Action, Call, Consensus, Moment, NodeState, Signal, Size};

impl Consensus {
    /// L1: a steward decides once whether it stands, since too few would hear of a later decision.
    pub(crate) fn stand(&mut self, now: Time, node: &impl NodeState) {
        let slot = self.chain.slot_at(now) + 1;
        let Some(rank) = self.roster.rank(slot, self.me) else { return };
        let due = self.at(slot, if rank == 0 { timetable::FIRST_PRESENT } else { timetable::PRESENT });
        if self.considered < slot && now >= due {
            self.considered = slot;
            let in_time = now <= due + self.chain.duration_of(timetable::REPEAT_INTERVAL);
            if in_time && self.is_ready(slot, node) {
                self.candidacy = Candidacy { slot, head: node.head().slot };
                self.calling = Some(Refrain { what: (slot, Call::First), next: now });
            }
        }
    }

    /// L1: a steward needs the last final block and no more, or anyone could put it out of the running
    /// by showing it a hidden certificate. Not even that, if it has only just heard of the block: the last
    /// leaders can keep theirs from it until now, and there is still time to fetch them.
    fn is_ready(&self, slot: Slot, node: &impl NodeState) -> bool {
        node.head().slot >= self.required.slot().min(slot - 2)
            && node.marks().is_some_and(|marks| marks.proposal < slot)
    }

    /// L1: the roll of a strong slot is called again, unless all is going well. The first steward may
    /// have crashed since, or have been cut off when it spoke.
    pub(crate) fn call_again(&mut self, now: Time, slot: Slot, node: &impl NodeState) {
        // If nobody at all has stood, a steward that was not ready in time displaces no one.
        let vacant =
            self.rolls.get(&slot).and_then(|roll| roll.best(Call::First, self.floor.slot())).is_none();
        if vacant && self.candidacy.slot < slot && self.is_ready(slot, node) {
            self.candidacy = Candidacy { slot, head: node.head().slot };
        }
        let proposed = self.rolls.get(&slot).is_some_and(|roll| roll.is_under_way(self.floor.slot()));
        if self.candidacy.slot == slot && !(proposed && self.finalized + 1 >= slot) {
            self.calling = Some(Refrain { what: (slot, Call::Second), next: now });
        }
    }

    /// L1: a standing steward says that it is present until it hears of a better one, or the call ends.
    pub(crate) fn call(&mut self, now: Time, node: &impl NodeState, out: &mut Vec<Action>) {
        let Some(Refrain { what: (slot, call), .. }) =
            self.calling.take_if(|refrain| refrain.is_due(&self.chain, now))
        else {
            return;
        };
        let ends = self.at(slot, if call == Call::First { Moment::START } else { timetable::STRONG_LATE });
        let (head, floor) = (node.head().slot, self.floor.slot());
        let unused = now < ends && self.proposed.max(self.justified) < slot;
        // One that turns out to have been behind stays out: news of its return would come too late.
        let passed_over = self.candidacy.head < floor;
        let Some((rank, roll)) = self.steward_of(now, slot, self.me) else { return };
        if unused && !passed_over && roll.best(call, floor).is_none_or(|best| rank <= best) {
            roll.note_present(rank, call, head);
            out.push(Action::Announce(Signal::Present { slot, call, head }));
            self.calling = self.said(now, (slot, call));
        }
    }

    /// L2: the leader proposes on its head. A strong slot's may still do so during the quick slot.
    pub(crate) fn propose(&mut self, now: Time, marks: Marks, node: &impl NodeState, out: &mut Vec<Action>) {
        let (current, parent) = (self.chain.slot_at(now), node.head());
        for slot in [timetable::pair(current), current] {
            let unused = self.proposed.max(marks.proposal).max(self.justified) < slot
                && marks.target < 2 * u64::from(slot.0);
            let leader = self.leader(now, slot);
            if !unused
                || parent.slot < self.finalized
                || leader.is_none()
                || leader != self.roster.rank(slot, self.me)
            {
                continue;
            }
            let size = match (self.is_late(now, slot), is_strong(slot)) {
                (false, _) => self.may_propose_early(now, slot, parent.slot).then_some(Size::Full),
                (true, _) if node.is_fetching() && self.can_wait(now, slot) => None,
                (true, true) => self.late_strong_block(slot, parent.slot),
                (true, false) => self.late_quick_block(now, slot, parent.slot),
            };
            if let Some(size) = size {
                let size = if self.is_stalled(slot) { Size::Small } else { size };
                (self.proposed, self.reminding) = (slot, self.said(now, slot));
                out.push(Action::Propose { slot, parent, size });
            }
        }
    }

    /// L2: nobody can be bound above the slot just before, so a block on it needs no timeouts.
    ///
    /// On slow links only strong slots are justified. The next one does not wait either, if that has
    /// only just happened and no block of the quick slot is in the way. On a fast network an empty quick
    /// slot means that its leader failed, and the timeouts show soon that nothing of it is hidden.
    fn may_propose_early(&self, now: Time, slot: Slot, head: Slot) -> bool {
        if head + 1 == slot {
            // A quick slot's block that is cut any later would only get in the next slot's way.
            return is_strong(slot) || now <= self.at(slot, timetable::PROMPT);
        }
        let slow = self.closed < head && self.justified_at >= self.chain.start_of(slot - 1);
        let soon = self.at(slot, timetable::STRONG_SOON);
        let timed_out_at = self.rolls.get(&slot).and_then(|roll| roll.timed_out_at());
        let fast = now >= soon && self.justified == head && timed_out_at.is_some_and(|at| at <= soon);
        is_strong(slot)
            && head + 2 == slot
            && (slow || fast)
            && !self.rolls.get(&(slot - 1)).is_some_and(|quick| quick.has_block_on(head))
    }

    /// L2: a full block that this leader lacks may be what binds its voters, and is worth a round trip.
    fn can_wait(&self, now: Time, slot: Slot) -> bool {
        now < timetable::last_wait(&self.chain, slot)
            && now.duration_since(self.justified_at) < self.chain.duration_of(timetable::FETCH_WAIT)
    }

    /// L2, L9: once a quorum has timed out, their delay says whether to propose, and how much.
    fn late_strong_block(&self, slot: Slot, head: Slot) -> Option<Size> {
        let Some(timed_out_at) = self.rolls.get(&slot)?.timed_out_at() else {
            return (head + 1 == slot).then_some(Size::Small);
        };
        let hop = timed_out_at.duration_since(self.at(slot, timetable::CLOSE));
        match timetable::stride(&self.chain, hop) {
            2 if hop > self.chain.duration_of(timetable::FAST_HOP) => Some(Size::Small),
            stride => slot.0.is_multiple_of(stride).then_some(Size::Full),
        }
    }

    /// L2: a quick slot replaces a strong one that a quorum has closed already. It also builds on one
    /// that was justified in spite of misses, which may have kept it from being finalized.
    fn late_quick_block(&self, now: Time, slot: Slot, head: Slot) -> Option<Size> {
        if now > timetable::last_wait(&self.chain, slot) {
            return None;
        }
        let disputed = head + 1 == slot && self.rolls.get(&head).is_some_and(|strong| strong.misses != 0);
        let timed_out = self.rolls.get(&slot)?.timed_out_at().is_some();
        timed_out.then_some(Size::Full).or(disputed.then_some(Size::Small))
    }

    /// L8: a lost header may be all there is of a block, so the proposer repeats it.
    pub(crate) fn remind(&mut self, now: Time, out: &mut Vec<Action>) {
        if let Some(Refrain { what: slot, .. }) =
            self.reminding.take_if(|refrain| refrain.is_due(&self.chain, now))
            && self.justified < slot
            && self.chain.slot_at(now) <= slot + 1
        {
            self.reminding = self.said(now, slot);
            out.push(Action::Remind(slot));
        }
    }
}
