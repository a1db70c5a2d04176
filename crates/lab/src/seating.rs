//! Which node holds which seat, as one epoch has it.

use tessel_consensus::Roster;
use tessel_protocol::{Chain, ValidatorId};
use tessel_replica::Era;

use crate::scenario::{Scenario, seats::node_of};

pub struct Seating {
    pub chain: Chain,
    pub roster: Roster,
    /// By seat, of its last holder.
    pub is_honest: Vec<bool>,
    holders: Vec<Option<ValidatorId>>,
    /// By node.
    seats: Vec<Option<ValidatorId>>,
}

impl Seating {
    pub fn new(chain: &Chain, scenario: &Scenario) -> Self {
        let (mut holders, mut seats) = (vec![None; chain.peers().width()], vec![None; scenario.nodes()]);
        for (seat, entry) in chain.peers().iter() {
            let node = node_of(seat, entry);
            (holders[seat.index()], seats[node.index()]) = (Some(node), Some(seat));
        }
        let is_honest = holders.iter().map(|it| it.is_none_or(|node| scenario.is_honest(node))).collect();
        Self { chain: chain.clone(), roster: Roster::new(chain), is_honest, holders, seats }
    }

    /// The last holder of a seat.
    pub fn node(&self, seat: ValidatorId) -> Option<ValidatorId> {
        *self.holders.get(seat.index())?
    }

    /// The number by which peers know a node, even if it has left.
    pub fn number(&self, node: ValidatorId) -> Option<ValidatorId> {
        *self.seats.get(node.index())?
    }

    /// The same, only while it is a member.
    pub fn seat(&self, node: ValidatorId) -> Option<ValidatorId> {
        self.number(node).filter(|&seat| self.chain.members().contains(seat))
    }
}

/// The nodes that keep an era in this epoch, and those of the one before. A write may have waited since then.
pub fn recent_keepers(era: Era, chain: &Chain) -> impl Iterator<Item = Vec<ValidatorId>> {
    let earlier = chain.epoch().number.checked_sub(1).and_then(|number| chain.in_epoch(number));
    [chain.clone()].into_iter().chain(earlier).map(move |chain| keepers_in(era, &chain))
}

pub fn keepers_in(era: Era, chain: &Chain) -> Vec<ValidatorId> {
    let holder = |seat| Some(node_of(seat, chain.members().get(seat)?));
    era.keepers(chain).into_iter().filter_map(holder).collect()
}
