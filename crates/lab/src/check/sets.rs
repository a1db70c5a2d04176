//! The checker's own reckoning of who validates in each epoch, from the terms of the handovers.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Evidence, Hash, Signers, ValidatorId};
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

    pub fn accused_by(&self, evidence: &Evidence) -> &Set {
        self.under(evidence.epoch.map_or(Hash::ZERO, |epoch| epoch.origin))
    }
}
