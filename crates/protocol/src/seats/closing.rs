//! E10, E12: the roll call, and who leaves and who sits when an epoch's time is up.

use std::collections::BTreeSet;

use super::{Candidate, Departure, Exit, FROZEN_EPOCHS, Pending, Registry, Tenure};
use crate::{Address, Chain, MAX_VALIDATORS, Parameters, Rules, Seat, Slot, Terms, ValidatorId, bls};

/// A roll call takes the last quarter of its epoch, and at least so many slots.
const LEAST_CALL_SLOTS: u32 = 8;
/// Whoever misses so many roll calls in a row, in epochs of so many slots together, is absent.
const ABSENT_EPOCHS: u32 = 7;
const ABSENT_SLOTS: u32 = 32;
/// One in so many may leave at a handover, rounded up, and as many sit.
const MEMBERS_PER_CHANGE: usize = 100;
/// The smallest set that bears a fault.
pub const LEAST_MEMBERS: usize = 4;

impl Chain {
    /// E10: whether a block of this slot takes answers to the epoch's roll call.
    pub fn is_calling(&self, slot: Slot) -> bool {
        let slots = (self.parameters().epoch_slots / 4).max(LEAST_CALL_SLOTS);
        self.rules() >= Rules::V6 && self.closing_slot().is_some_and(|last| last - slots <= slot)
    }

    fn is_absence(&self, missed: u32) -> bool {
        missed >= ABSENT_EPOCHS && missed.saturating_mul(self.parameters().epoch_slots) >= ABSENT_SLOTS
    }
}

impl Registry {
    pub(crate) fn note_ready(&mut self, key: &bls::PublicKey) {
        self.candidates_mut().filter(|it| it.validator.vote_key == *key).for_each(|it| it.ready = true);
    }

    /// Ends the epoch with a block of this slot. A `change` may come at any time, so it moves no seat.
    pub fn close(&mut self, chain: &Chain, slot: Slot, change: Option<Parameters>) -> Terms {
        let mut terms = chain.next_terms();
        self.departed
            .retain(|it| it.is_frozen_in(change.map_or(chain.rules(), |to| to.rules), terms.epoch, slot));
        self.queue.retain(|it| !it.is_cancelled());
        match change {
            Some(parameters) => terms.parameters = parameters,
            None => {
                self.count_absences(chain);
                (terms.left, terms.seated) = Reseating::new(self, chain, slot).run();
            }
        }
        // Where no epoch closes by time, a join could never be seated or dropped, and would hold its deposit for ever.
        self.queue.retain(|it| it.leaves.is_some() || terms.parameters.epoch_slots > 0);
        self.present.clear();
        self.candidates_mut().for_each(|it| it.ready = false);
        self.seats.retain(|it| *it != Tenure { number: it.number, ..Tenure::default() });
        self.terms = (!terms.keeps_the_set()).then(|| terms.clone());
        terms
    }

    /// A roll call that fewer than a quorum have answered says more of the chain than of them, and counts for nothing.
    fn count_absences(&mut self, chain: &Chain) {
        let step = u32::from(self.present.len() >= chain.quorum());
        let count =
            |missed: &mut u32, is_here| *missed = if is_here { 0 } else { missed.saturating_add(step) };
        for number in chain.validators() {
            let is_here = self.present.contains(&number);
            count(&mut self.tenure_mut(number).missed, is_here);
        }
        self.candidates_mut().for_each(|it| count(&mut it.missed, it.ready));
        self.queue.retain(|it| it.candidate.as_ref().is_none_or(|it| !chain.is_absence(it.missed)));
    }
}

/// The next set, as far as it is chosen.
struct Reseating<'a> {
    registry: &'a mut Registry,
    chain: &'a Chain,
    slot: Slot,
    left: BTreeSet<ValidatorId>,
    /// Ascending, since each gets the lowest number that is free.
    seated: Vec<Seat>,
}

impl<'a> Reseating<'a> {
    fn new(registry: &'a mut Registry, chain: &'a Chain, slot: Slot) -> Self {
        Self { registry, chain, slot, left: BTreeSet::new(), seated: Vec::new() }
    }

    fn run(mut self) -> (Vec<ValidatorId>, Vec<Seat>) {
        let due = self.registry.seats.iter().filter(|it| it.convicted || self.chain.is_absence(it.missed));
        for (is_absent, number) in BTreeSet::from_iter(due.map(|it| (!it.convicted, it.number))) {
            self.unseat(number, Some(if is_absent { Exit::Absent } else { Exit::Convicted }));
        }
        let orders = self.registry.queue.iter().map(|it| (it.owner, it.leaves, it.candidate.is_none()));
        for (owner, leaves, is_exit) in Vec::from_iter(orders) {
            match leaves {
                Some(number) => self.unseat(number, is_exit.then_some(Exit::Left)),
                None if self.next_joiner(0) == Some(owner) => _ = self.change(None, Some(owner)),
                None => {}
            }
        }
        (Vec::from_iter(self.left), self.seated)
    }

    /// Gives a seat to its owner's new key if that is ready. Otherwise, given a reason, to the next joiner or to nobody.
    fn unseat(&mut self, number: ValidatorId, reason: Option<Exit>) {
        if let Some(heir) = self.first_ready(Some(number)) {
            self.change(Some((number, Exit::Rotated)), Some(heir));
        } else if let Some(reason) = reason.filter(|_| !self.left.contains(&number)) {
            let exit = Some((number, reason));
            _ = self.change(exit, self.next_joiner(1)) || self.change(exit, None);
        }
    }

    fn first_ready(&self, leaves: Option<ValidatorId>) -> Option<Address> {
        let is_ready =
            |it: &&Pending| it.leaves == leaves && it.candidate.as_ref().is_some_and(|it| it.ready);
        self.registry.queue.iter().find(is_ready).map(|it| it.owner)
    }

    /// Whose turn it is, if there is a seat once so many more have left.
    fn next_joiner(&self, leaving: usize) -> Option<Address> {
        let Parameters { deposit, seats, .. } = *self.chain.parameters();
        self.first_ready(None).filter(|_| deposit > 0 && self.size() - leaving < seats.into())
    }

    fn size(&self) -> usize {
        self.chain.size() - self.left.len() + self.seated.len()
    }

    /// Peers go on hearing a key that has left by its number, so that is not given out again while the key is remembered.
    fn free_number(&self) -> Option<ValidatorId> {
        let taken =
            self.registry.departed.iter().map(|it| it.number).chain(self.seated.iter().map(|it| it.number));
        let taken = BTreeSet::from_iter(taken);
        (0..MAX_VALIDATORS as u16)
            .map(ValidatorId)
            .find(|it| !self.chain.members().contains(*it) && !taken.contains(it))
    }

    /// Unseats one, seats one owner's candidate, or both, if the limits allow it. Says whether they do.
    fn change(&mut self, exit: Option<(ValidatorId, Exit)>, entrant: Option<Address>) -> bool {
        let (leaving, entering) = (usize::from(exit.is_some()), usize::from(entrant.is_some()));
        let (size, most) = (self.size() - leaving + entering, self.chain.size().div_ceil(MEMBERS_PER_CHANGE));
        let lost = usize::from(exit.is_some_and(|(number, _)| self.registry.present.contains(&number)));
        let is_allowed = self.left.len() + leaving <= most
            && self.seated.len() + entering <= most
            && size >= LEAST_MEMBERS.min(self.chain.size())
            && 3 * (self.registry.present.len() - lost + entering) >= 2 * size;
        match entrant {
            _ if !is_allowed => return false,
            Some(owner) if let Some(number) = self.free_number() => self.seat(number, owner),
            Some(_) => return false,
            None => {}
        }
        exit.into_iter().for_each(|(number, reason)| self.depart(number, reason));
        true
    }

    fn seat(&mut self, number: ValidatorId, owner: Address) {
        let order = self.registry.queue.extract_if(.., |it| it.owner == owner).last();
        if let Some(Candidate { validator, address, .. }) = order.and_then(|it| it.candidate) {
            let tenure = self.registry.tenure_mut(number);
            (tenure.owner, tenure.address) = (Some(owner), Some(address));
            self.registry.present.insert(number);
            self.seated.push(Seat { number, validator });
        }
    }

    fn depart(&mut self, number: ValidatorId, reason: Exit) {
        let Self { registry, chain, .. } = self;
        let tenure = registry.seats.extract_if(.., |it| it.number == number).last().unwrap_or_default();
        registry.queue.retain(|it| it.leaves != Some(number));
        registry.present.remove(&number);
        registry.departed.extend(chain.members().get(number).map(|entry| Departure {
            number,
            name: entry.name[..entry.name.floor_char_boundary(super::Newcomer::MOST_NAME_BYTES)].into(),
            vote_key: entry.vote_key,
            owner: tenure.owner,
            reason,
            convicted: tenure.convicted,
            epoch: chain.epoch().number + 1,
            thaws: self.slot + chain.parameters().epoch_slots.saturating_mul(FROZEN_EPOCHS),
        }));
        self.left.insert(number);
    }
}
