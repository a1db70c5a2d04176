//! The state of one validator's rules, and the ways into them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_protocol::{Chain, Checkpoint, Slot, Time, ValidatorId};

use crate::old_news::OldNews;
use crate::roll::Roll;
use crate::tally::Tallies;
use crate::timetable::{self, CURRENT_SLOTS, is_strong};
use crate::voting::Cast;
use crate::{Action, Call, Moment, NodeState, Roster, Signal};

/// Signals about slots further back than this are of no use.
pub(crate) const REMEMBERED_SLOTS: u32 = timetable::LONGEST_STRIDE_SLOTS;

/// L8: something that is said every half second for as long as it matters.
#[derive(Clone, Copy)]
pub(crate) struct Refrain<T> {
    pub what: T,
    pub next: Time,
}

impl<T> Refrain<T> {
    /// It is also due if the clock has been set back since it was said.
    pub fn is_due(&self, chain: &Chain, now: Time) -> bool {
        now >= self.next || self.next > now + chain.slot_duration()
    }
}

/// L1: a steward's offer to lead a slot.
#[derive(Default)]
pub(crate) struct Candidacy {
    pub slot: Slot,
    /// Its head when it stood, or the source of a vote that it has cast since.
    pub head: Slot,
}

/// One validator's progress through the slots.
pub struct Consensus {
    pub(crate) chain: Arc<Chain>,
    pub(crate) me: ValidatorId,
    pub(crate) roster: Roster,
    pub(crate) rolls: BTreeMap<Slot, Roll>,
    pub(crate) tallies: Tallies,

    /// The highest slots with a justify and with a finalize certificate, and when the former came.
    pub(crate) justified: Slot,
    pub(crate) finalized: Slot,
    pub(crate) justified_at: Time,
    /// The slot of the highest justified block's parent.
    pub(crate) justified_on: Slot,
    /// The slot of the last final block's parent.
    pub(crate) finalized_on: Slot,
    /// L1: `finalized` and `finalized_on`, as far as they can be held against a steward.
    pub(crate) required: OldNews,
    pub(crate) floor: OldNews,
    pub(crate) stalls_after: Slot,

    /// L1: the last slot for which this node decided whether to stand, and the last time that it did stand.
    pub(crate) considered: Slot,
    pub(crate) candidacy: Candidacy,
    /// L2, L6: the last slots that it proposed in, and gave its verdict on.
    pub(crate) proposed: Slot,
    pub(crate) judged: Slot,
    /// L7: the last closed slot, and this node's head when it closed.
    pub(crate) closed: Slot,
    pub(crate) closing_head: Checkpoint,
    /// L7: how high a vote in a closed slot may bind it.
    pub(crate) bound: Slot,

    pub(crate) calling: Option<Refrain<(Slot, Call)>>,
    pub(crate) reminding: Option<Refrain<Slot>>,
    pub(crate) timing_out: Option<Refrain<Slot>>,
    pub(crate) justifying: Option<Refrain<Cast>>,
    pub(crate) finalizing: Option<Refrain<Cast>>,
}

impl Consensus {
    pub fn new(chain: Arc<Chain>, me: ValidatorId) -> Self {
        Self {
            me,
            roster: Roster::new(&chain),
            rolls: BTreeMap::new(),
            tallies: Tallies::new(),
            justified: Slot(0),
            finalized: Slot(0),
            justified_at: Time(0),
            justified_on: Slot(0),
            finalized_on: Slot(0),
            required: OldNews::default(),
            floor: OldNews::default(),
            stalls_after: Slot(0),
            considered: Slot(0),
            candidacy: Candidacy::default(),
            proposed: Slot(0),
            judged: Slot(0),
            closed: Slot(0),
            closing_head: chain.origin(),
            bound: Slot(0),
            calling: None,
            reminding: None,
            timing_out: None,
            justifying: None,
            finalizing: None,
            chain,
        }
    }

    /// The slot's stewards, best-ranked first.
    pub fn stewards(&self, slot: Slot) -> Arc<[ValidatorId]> {
        self.roster.stewards(slot)
    }

    /// The best-ranked steward that has said that it is present for `slot`.
    pub fn expected_proposer(&self, slot: Slot) -> Option<ValidatorId> {
        let rank = self.rolls.get(&slot)?.best(Call::First, self.floor.slot())?;
        Some(self.roster.stewards(slot)[rank])
    }

    /// Whether a block by `proposer` for `slot` could still get this validator's vote.
    pub fn welcomes(&self, now: Time, slot: Slot, proposer: ValidatorId) -> bool {
        let current = self.chain.slot_at(now);
        if !(current - CURRENT_SLOTS..=current + 1).contains(&slot) {
            return false;
        }
        let Some(rank) = self.roster.rank(slot, proposer) else { return false };
        let Some(roll) = self.rolls.get(&slot) else { return true };
        let leads = |best: Option<usize>| best.is_none_or(|best| rank <= best);
        let called_again = is_strong(slot) && now >= self.at(slot, timetable::CLOSE);
        leads(roll.best(Call::First, self.floor.slot()))
            || (called_again && leads(roll.best(Call::Second, self.floor.slot())))
            || (self.is_overdue(now, slot) && leads(roll.best_on(self.justified)))
    }

    /// Takes in a header whose proposer's signature has been checked.
    pub fn proposed(&mut self, now: Time, proposer: ValidatorId, slot: Slot, parent: Slot) {
        if let Some((rank, roll)) = self.steward_of(now, slot, proposer) {
            roll.note_proposal(rank, parent);
        }
    }

    /// Takes in a signal, after the certificates that came with it. Says whether to poll.
    pub fn receive(&mut self, now: Time, from: ValidatorId, signal: &Signal, out: &mut Vec<Action>) -> bool {
        match *signal {
            Signal::Present { slot, call, head } => {
                let near = call == Call::Second && now <= self.at(slot, timetable::STRONG_SOON);
                let Some((rank, roll)) = self.steward_of(now, slot, from) else { return false };
                roll.note_present(rank, call, head);
                if near {
                    roll.note_near(rank);
                }
                true
            }
            Signal::Vote { vote, share, again } => self.count_vote(now, from, (vote, share), again, out),
            Signal::Certified => false,
            Signal::Miss(slot) => self.count_miss(now, from, slot),
            Signal::Timeout { slot, share } => self.count_timeout(now, from, slot, share, out),
        }
    }

    /// Applies every rule whose time has come.
    pub fn poll(&mut self, now: Time, node: &impl NodeState, out: &mut Vec<Action>) {
        self.forget(now);
        self.forget_the_future(now);
        let (parent, last_final) = node.last_final_link();
        (self.finalized_on, self.stalls_after) =
            (self.finalized_on.max(parent), timetable::stalls_after(parent, last_final));
        self.required.update(&self.chain, now, self.finalized);
        self.floor.update(&self.chain, now, self.finalized_on);
        // A node that must not sign may have a wrong clock, so it promises nothing either.
        if let Some(marks) = node.marks() {
            self.give_verdict(now, out);
            self.close(now, node, out);
            self.release(now, out);
            self.stand(now, node);
            self.propose(now, marks, node, out);
            self.vote(now, marks, node, out);
        }
        self.call(now, node, out);
        self.send_timeout(now, out);
        self.remind(now, out);
        self.repeat_votes(now, out);
    }

    /// When to poll next, if nothing arrives before.
    pub fn deadline(&self, now: Time) -> Time {
        let slots = [self.reminding, self.timing_out].into_iter().flatten().map(|refrain| refrain.next);
        let votes = [self.justifying, self.finalizing].into_iter().flatten().map(|refrain| refrain.next);
        let refrains = slots.chain(votes).chain(self.calling.map(|refrain| refrain.next));
        let fetched = Some(self.justified_at + self.chain.duration_of(timetable::FETCH_WAIT))
            .filter(|&time| time > now);
        refrains.chain(fetched).fold(timetable::next_moment(&self.chain, now), Time::min)
    }

    /// L1: the rank of the steward whose block this validator would vote for now. While the chain is
    /// stalled nobody counts before the late time, since the first call may have been lost.
    pub(crate) fn leader(&self, now: Time, slot: Slot) -> Option<usize> {
        let roll = self.rolls.get(&slot)?;
        match self.is_late(now, slot) {
            false if self.is_stalled(slot) => None,
            true if is_strong(slot) => {
                let instead = roll.best_on(self.justified).filter(|_| self.is_overdue(now, slot));
                instead.or(roll.best(Call::Second, self.floor.slot()))
            }
            _ => roll.best(Call::First, self.floor.slot()),
        }
    }

    /// L1: whether a strong slot's leader should have proposed by now, and has not. It may be heard by
    /// few and have no quorum of timeouts, while the rest follow another. So until the verdict, the best
    /// steward whose block skips nothing takes its place. A distant leader is waited for: on links at
    /// the limit several stewards may propose, and whose block comes first is chance.
    pub fn is_overdue(&self, now: Time, slot: Slot) -> bool {
        is_strong(slot)
            && (self.at(slot, timetable::OVERDUE)..self.at(slot, timetable::VERDICT)).contains(&now)
            && self.rolls.get(&slot).is_some_and(|roll| roll.is_kept_waiting(self.floor.slot()))
    }

    pub(crate) fn is_stalled(&self, slot: Slot) -> bool {
        slot > self.stalls_after
    }

    pub(crate) fn is_late(&self, now: Time, slot: Slot) -> bool {
        now >= timetable::late(&self.chain, slot)
    }

    pub(crate) fn is_recent(&self, now: Time, slot: Slot) -> bool {
        let current = self.chain.slot_at(now);
        (current - REMEMBERED_SLOTS..=current + 1).contains(&slot)
    }

    pub(crate) fn at(&self, slot: Slot, moment: Moment) -> Time {
        moment.of(&self.chain, slot)
    }

    /// A refrain that has just been said.
    pub(crate) fn said<T>(&self, now: Time, what: T) -> Option<Refrain<T>> {
        Some(Refrain { what, next: now + self.chain.duration_of(timetable::REPEAT_INTERVAL) })
    }

    /// The rank of a steward of a recent slot, and that slot's roll.
    pub(crate) fn steward_of(
        &mut self,
        now: Time,
        slot: Slot,
        who: ValidatorId,
    ) -> Option<(usize, &mut Roll)> {
        let rank = self.is_recent(now, slot).then(|| self.roster.rank(slot, who))??;
        Some((rank, self.rolls.entry(slot).or_default()))
    }

    /// What was done under a clock that ran ahead must not stand in the way of the slots before it.
    /// The signer's marks still rule out a second proposal. For `closed`, see `close`.
    fn forget_the_future(&mut self, now: Time) {
        let next = self.chain.slot_at(now) + 1;
        for slot in [&mut self.considered, &mut self.candidacy.slot, &mut self.proposed, &mut self.judged] {
            if *slot > next {
                *slot = Slot(0);
            }
        }
        self.justified_at = self.justified_at.min(now);
    }

    fn forget(&mut self, now: Time) {
        let (oldest, justified) = (self.chain.slot_at(now) - REMEMBERED_SLOTS, self.justified);
        self.rolls.retain(|slot, _| (oldest..=oldest + REMEMBERED_SLOTS + 1).contains(slot));
        self.tallies.retain(|&(slot, _), _| {
            slot >= oldest || (justified - REMEMBERED_SLOTS..=justified).contains(&slot)
        });
    }
}
