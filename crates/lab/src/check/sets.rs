//! The checker's own reckoning of who validates in each epoch, from the terms of the handovers.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Evidence, Hash, Round, Signers, ValidatorId};
use tessel_replica::Tag;

use crate::record::Record;
use crate::scenario::{Scenario, seats::node_of};

/// The node in each seat.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Set(pub BTreeMap<ValidatorId, ValidatorId>);

pub(super) struct Sets {
    /// No two are equal, and the first is the founders'.
    distinct: Vec<Set>,
    /// Each epoch after the first, by its number.
    epochs: Vec<Known>,
}

struct Known {
    origin: Hash,
    /// The origin's round. Every block of the epoch has a later one.
    after: Round,
    tag: Option<Tag>,
    number: u32,
    place: usize,
}

impl Set {
    /// S1. It is not taken from the code under test.
    pub fn quorum(&self) -> usize {
        (2 * self.0.len()).div_ceil(3)
    }

    /// How many validators a fork must convict.
    pub fn overlap(&self) -> usize {
        2 * self.quorum() - self.0.len()
    }

    pub fn nodes(&self) -> BTreeSet<ValidatorId> {
        self.0.values().copied().collect()
    }

    pub fn count(&self, is_meant: impl Fn(ValidatorId) -> bool) -> usize {
        self.0.values().filter(|&&node| is_meant(node)).count()
    }

    /// Whether these are enough for a fork.
    pub fn has_a_third(&self, is_meant: impl Fn(ValidatorId) -> bool) -> bool {
        self.count(is_meant) >= self.overlap()
    }

    pub fn holders(&self, seats: &Signers) -> Vec<ValidatorId> {
        seats.iter().filter_map(|seat| self.0.get(&seat).copied()).collect()
    }
}

impl Sets {
    pub fn of(scenario: &Scenario, record: &Record) -> Self {
        let founders = Set(scenario.ids().take(scenario.validators).map(|node| (node, node)).collect());
        let mut sets = Self { distinct: vec![founders], epochs: Vec::new() };
        for handover in record.handovers() {
            let (begins, terms) = (handover.begins(), &handover.terms);
            let mut set = sets.under(terms.previous_origin).clone();
            set.0.retain(|seat, _| !terms.left.contains(seat));
            set.0.extend(terms.seated.iter().map(|it| (it.number, node_of(it.number, &it.validator))));
            let place = sets.distinct.iter().position(|known| *known == set).unwrap_or(sets.distinct.len());
            sets.distinct.extend((place == sets.distinct.len()).then_some(set));
            sets.epochs.push(Known {
                origin: begins.origin,
                after: handover.finality.header.round,
                tag: Tag::of(begins),
                number: begins.number,
                place,
            });
        }
        sets
    }

    pub fn all(&self) -> &[Set] {
        &self.distinct
    }

    fn find(&self, is_meant: impl Fn(&Known) -> bool) -> usize {
        self.epochs.iter().rfind(|known| is_meant(known)).map_or(0, |known| known.place)
    }

    /// Where in [`Self::all`] the set is that signs with this tag.
    pub fn place_of(&self, tag: Option<Tag>) -> usize {
        self.find(|known| known.tag == tag)
    }

    pub fn under(&self, origin: Hash) -> &Set {
        &self.distinct[self.find(|known| known.origin == origin)]
    }

    /// After a fork, that of any branch.
    pub fn numbered(&self, epoch: u32) -> &Set {
        &self.distinct[self.find(|known| known.number <= epoch)]
    }

    /// The places of the sets that have an epoch with this number, on any branch.
    pub fn places_in(&self, epoch: u32) -> impl Iterator<Item = usize> {
        let numbered = self.epochs.iter().filter(move |known| known.number == epoch);
        numbered.map(|known| known.place).chain([self.find(|known| known.number <= epoch)])
    }

    /// The places of the sets that can have signed for this round. One that has left can go on by itself (E13).
    pub fn places_before(&self, round: Round) -> impl Iterator<Item = usize> {
        self.epochs.iter().filter(move |known| known.after < round).map(|known| known.place).rev().chain([0])
    }

    /// The places of the sets that can have ended this round for one who signs with `tag`. Past its origin, only its own can.
    pub fn places_ending(&self, tag: Option<Tag>, round: Round) -> impl Iterator<Item = usize> {
        let is_inherited = self.epochs.iter().any(|known| known.tag == tag && round <= known.after);
        let earlier = is_inherited.then(|| self.places_before(round));
        earlier.into_iter().flatten().chain((!is_inherited).then(|| self.place_of(tag)))
    }

    /// Whether these nodes can fork the chain at a round or before it, having been a third of some set by then.
    pub fn can_fork<F: Fn(ValidatorId) -> bool>(&self, is_meant: F) -> impl Fn(Round) -> bool + use<F> {
        let thirds = Vec::from_iter(self.distinct.iter().map(|set| set.has_a_third(&is_meant)));
        let epochs = self.epochs.iter().map(|known| (known.after, known.place)).chain([(Round(0), 0)]);
        let first = epochs.filter(|&(_, place)| thirds[place]).map(|(after, _)| after).min();
        move |round| first.is_some_and(|after| after < round)
    }

    /// The set of the last epoch, up to this one, that all branches share.
    pub fn shared_up_to(&self, epoch: u32) -> &Set {
        let rivals = self.epochs.windows(2).find(|pair| pair[0].number == pair[1].number);
        self.numbered(rivals.map_or(epoch, |pair| epoch.min(pair[0].number - 1)))
    }

    pub fn accused_by(&self, evidence: &Evidence) -> &Set {
        self.under(evidence.epoch.map_or(Hash::ZERO, |epoch| epoch.origin))
    }
}
