//! Who joins, leaves and changes keys.
//!
//! The lab numbers *nodes*, each with one key for life: first the founders, then the standbys, and then a *successor*
//! for each time that a number of the scenario needs a new key. On the chain a node goes by its name, and has whichever
//! seat it is given.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tessel_protocol::{MAX_VALIDATORS, Parameters, Rules, ValidatorEntry, ValidatorId};

use super::{Action, Fault, Group, Scenario};
use crate::workload::Row;

pub const DEPOSIT: u64 = 1_000_000;
/// For a scenario with seats that names no `epoch_slots`.
const EPOCH_SLOTS: u32 = 5;

/// What the owner of a number wants.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wish {
    /// A seat with a deposit, for this node.
    Seat(ValidatorId),
    NoSeat,
}

pub fn name_of(node: ValidatorId) -> String {
    format!("validator-{node}")
}

/// The node that holds a seat. Simulated chains whose seats never change have no names.
pub fn node_of(seat: ValidatorId, holder: &ValidatorEntry) -> ValidatorId {
    holder.name.strip_prefix("validator-").and_then(|number| number.parse().ok()).map_or(seat, ValidatorId)
}

impl Scenario {
    pub fn nodes(&self) -> usize {
        self.validators + self.standby + self.successors.len()
    }

    pub fn is_founder(&self, node: ValidatorId) -> bool {
        node.index() < self.validators
    }

    /// The number by which the scenario's file knows a node.
    pub fn number_of(&self, node: ValidatorId) -> ValidatorId {
        let place = node.index().checked_sub(self.validators + self.standby);
        place.and_then(|place| self.successors.get(place)).copied().unwrap_or(node)
    }

    /// Whether seats can change, from the genesis or after a `change`.
    pub fn has_seats(&self) -> bool {
        self.is_founded_with_seats() || self.votes_for_seats()
    }

    /// Also on a chain with no seats to take, once a `change` has given it epochs: a convicted validator then leaves.
    pub fn can_lose_members(&self) -> bool {
        let brings_epochs = |it: &Fault| matches!(it.action, Action::Change(to) if to.epoch_slots > Some(0));
        self.has_seats() || (self.parameters().rules >= Rules::V6 && self.faults.iter().any(brings_epochs))
    }

    fn votes_for_seats(&self) -> bool {
        self.faults.iter().any(|it| matches!(it.action, Action::Change(to) if to.rules >= Some(Rules::V6)))
    }

    /// If the scenario names no rules, epochs bring seats.
    pub(super) fn is_founded_with_seats(&self) -> bool {
        let wants = self.epoch_slots > 0 || self.standby > 0 || self.wishes().next().is_some();
        self.rules.map_or(wants, |rules| rules >= Rules::V6)
    }

    pub(super) fn with_seats(&self, parameters: Parameters) -> Parameters {
        let epoch_slots = Some(parameters.epoch_slots).filter(|&slots| slots > 0).unwrap_or(EPOCH_SLOTS);
        let seated = parameters.with_seats(epoch_slots, DEPOSIT, (self.validators + self.standby) as u16);
        Parameters { rules: parameters.rules.max(seated.rules), ..seated }
    }

    /// Each wish in order of time, with its number.
    pub fn wishes(&self) -> impl Iterator<Item = (&Fault, ValidatorId, Wish)> {
        let asks = |it: &&Fault| it.action.is_of_seats();
        self.faults.iter().filter(asks).flat_map(move |fault| {
            fault.action.groups().iter().flat_map(Group::iter).map(move |node| {
                let leaves = matches!(fault.action, Action::Leave { .. });
                (fault, self.number_of(node), if leaves { Wish::NoSeat } else { Wish::Seat(node) })
            })
        })
    }

    /// The wallet of each number that has a wish.
    pub fn owners(&self) -> BTreeMap<ValidatorId, u32> {
        let numbers = BTreeSet::from_iter(self.wishes().map(|(_, number, _)| number));
        if numbers.is_empty() {
            return BTreeMap::new();
        }
        numbers.into_iter().zip(self.unused_wallets().skip(self.adversary_wallets().len())).collect()
    }

    /// Gives a number a successor for each `rotate`, and for a `join` if its key has had its turn. Faults of links and
    /// clocks then strike that node too. Later faults strike both, but for those of disks, which count toward a third.
    pub fn with_successors(mut self) -> Self {
        if !self.successors.is_empty() {
            return self;
        }
        let (mut holders, mut faults) = (BTreeMap::<_, Vec<_>>::new(), Vec::<Fault>::new());
        let mut joined = BTreeSet::from_iter(self.ids().take(self.validators));
        let (numbers, planned) = (self.nodes(), std::mem::take(&mut self.faults));
        for mut fault in planned {
            let (rotates, joins) =
                (matches!(fault.action, Action::Rotate { .. }), matches!(fault.action, Action::Join { .. }));
            let named = Vec::from_iter(fault.action.groups().iter().flat_map(Group::iter));
            for number in named.into_iter().filter(|number| number.index() < numbers) {
                if rotates || (joins && !joined.insert(number)) {
                    let successor = ValidatorId(self.nodes() as u16);
                    self.successors.push(number);
                    holders.entry(number).or_default().push(successor);
                    let lasting = faults.iter_mut().filter(|earlier| earlier.action.outlasts_a_node());
                    lasting.flat_map(|it| it.action.groups_mut()).for_each(|it| it.add_if(number, successor));
                    let validators = Group::from_iter([successor]);
                    faults.push(Fault::new(fault.at_s, Action::Restart { validators }));
                }
            }
            let is_for_one = fault.action.is_of_seats()
                || matches!(fault.action, Action::Wipe { .. } | Action::SnapshotDisk { .. });
            let restores = matches!(fault.action, Action::RestoreDisk { .. });
            let nodes = |number| {
                let mut all = Vec::from_iter(
                    [number].into_iter().chain(holders.get(&number).into_iter().flatten().copied()),
                );
                let copies = |it: &Fault, node| {
                    matches!(it.action, Action::SnapshotDisk { .. }) && it.action.names(node)
                };
                all.retain(|&node| !restores || node == number || faults.iter().any(|it| copies(it, node)));
                all.split_off(if is_for_one || restores { all.len() - 1 } else { 0 })
            };
            fault.action.groups_mut().iter_mut().for_each(|it| *it = it.iter().flat_map(nodes).collect());
            faults.push(fault);
        }
        Self { faults, ..self }
    }

    /// The nodes that one follows while it has no seat: some that have one at the start, and some at the end.
    pub fn upstreams(&self, node: ValidatorId) -> Vec<ValidatorId> {
        const OF_EACH_KIND: usize = 4;
        if !self.has_seats() {
            return Vec::new();
        }
        let last = BTreeMap::from_iter(self.wishes().map(|(_, number, wish)| (number, wish)));
        let stays = |it: &ValidatorId| {
            last.get(&self.number_of(*it)).map_or(self.is_founder(*it), |&wish| wish == Wish::Seat(*it))
        };
        let first = self.number_of(node).index() % self.validators;
        let others = || self.ids().skip(first).chain(self.ids().take(first)).filter(|&other| other != node);
        let early = others().filter(|&other| self.is_founder(other)).take(OF_EACH_KIND);
        Vec::from_iter(BTreeSet::from_iter(early.chain(others().filter(stays).take(OF_EACH_KIND))))
    }

    /// Clients turn to a successor once it has had two epochs to take its seat.
    pub(super) fn redirection(&self) -> impl Fn(Row) -> Row + Send + use<> {
        let wait_ms = 2 * u64::from(self.with_seats(self.parameters()).epoch_slots) * u64::from(self.slot_ms);
        let moves = self.wishes().filter_map(|(fault, number, wish)| match wish {
            Wish::Seat(node) if node != number => Some(((number, fault.at_ms() + wait_ms), node)),
            _ => None,
        });
        let moves = BTreeMap::from_iter(moves);
        move |row| {
            let last = moves.range((row.node, 0)..=(row.node, row.at_ms.into())).next_back();
            Row { node: last.map_or(row.node, |(_, &node)| node), ..row }
        }
    }

    pub(super) fn validate_seats(&self) -> Result<()> {
        ensure!(
            self.nodes() <= MAX_VALIDATORS,
            "with `standby` and `rotate` there are over {MAX_VALIDATORS} nodes"
        );
        let owners = self.owners();
        ensure!(
            self.has_seats() || (self.standby == 0 && self.wishes().next().is_none()),
            "`standby`, `join`, `leave` and `rotate` need rules 6, in the genesis or by a `change`"
        );
        ensure!(
            self.wishes().all(|(_, number, _)| owners.contains_key(&number)),
            "each owner needs a funded wallet that no transfer names; raise the scenario's `wallets`"
        );
        Ok(())
    }
}
