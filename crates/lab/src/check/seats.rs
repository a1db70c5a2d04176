//! Seats change only for a reason, and a few at a time. Only members sign, and only an offender's deposit is burned.
//! And while the chain goes on, a proved offence ends a seat.
//!
//! All of it is judged from the scenario and the handovers, with no look at the registry.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Chain, Handover, Hash, Time, ValidatorId, escrow};

use super::quorums::{Epoch, epochs};
use super::{Findings, Promise, Run};
use crate::record::Fact;
use crate::scenario::seats::{DEPOSIT, Wish, node_of};
use crate::wallets::Wallets;

const LEAST_MEMBERS: usize = 4;
/// Nobody is absent who was part of the quorum for this many of the last slots and epochs.
const PRESENT_SLOTS: u64 = 24;
const PRESENT_EPOCHS: u32 = 5;
/// An offence that a leader holds reaches a block within this many slots of a chain that is well.
const ACCUSING_SLOTS: u64 = 10;

pub(super) fn check(run: &Run, chain: &Chain, wallets: &Wallets, findings: &mut Findings) {
    let handovers = run.record.handovers();
    if handovers.is_empty() {
        return;
    }
    let judge = Judge { run, closed: closing_times(run), stretches: epochs(run) };
    let mut violate = |detail: String| findings.violate(Promise::Seats, || detail);
    handovers.iter().flat_map(|handover| judge.flaws(handover)).for_each(&mut violate);
    judge.unpunished(&handovers).into_iter().for_each(&mut violate);
    let members = Vec::from_iter(run.sets.all().iter().map(|set| set.nodes()));
    for (tag, entry) in run.tagged_entries().filter(|(_, entry)| run.is_honest(entry.validator)) {
        if matches!(entry.fact, Fact::Voted(_) | Fact::Proposed(_) | Fact::VotedToSkip(_))
            && !members[run.sets.place_of(tag)].contains(&entry.validator)
        {
            violate(format!("node {} signed at {} with no seat", entry.validator, run.when(entry.at)));
        }
    }
    let liars = BTreeSet::from_iter(run.scenario.ids().filter(|&node| !run.is_honest(node)));
    for number in burned(run, chain, wallets).difference(&liars) {
        violate(format!("the deposit of honest validator {number} was burned"));
    }
}

/// The scenario's numbers whose deposits a final block has burned.
pub(super) fn burned(run: &Run, chain: &Chain, wallets: &Wallets) -> BTreeSet<ValidatorId> {
    let owners = run.scenario.owners().into_iter();
    let escrows =
        BTreeMap::from_iter(owners.map(|(number, it)| (escrow(chain.id(), wallets.address(it)).0, number)));
    let paid = run.record.executions.iter().flat_map(|execution| execution.transfers.values());
    paid.filter(|it| 2 * it.fee > DEPOSIT).filter_map(|it| escrows.get(&it.from.0).copied()).collect()
}

/// When each epoch was first closed, by the number and the origin of the next. After a fork a number is not enough.
fn closing_times(run: &Run) -> BTreeMap<(u32, Hash), Time> {
    let mut times = BTreeMap::new();
    for entry in &run.record.entries {
        if let Fact::Closed(handover) = &entry.fact {
            times.entry(key(handover)).and_modify(|at| *at = entry.at.min(*at)).or_insert(entry.at);
        }
    }
    times
}

fn key(handover: &Handover) -> (u32, Hash) {
    (handover.terms.epoch, handover.begins().origin)
}

struct Judge<'a> {
    run: &'a Run<'a, 'a>,
    closed: BTreeMap<(u32, Hash), Time>,
    stretches: Vec<Epoch>,
}

impl Judge<'_> {
    fn flaws(&self, handover: &Handover) -> Vec<String> {
        let (run, terms, mut flaws) = (self.run, &handover.terms, Vec::new());
        let [old, new] =
            [terms.previous_origin, handover.begins().origin].map(|it| run.sets.under(it).nodes());
        let at = self.closed.get(&key(handover)).copied().unwrap_or(run.record.end);
        let wishes = || run.scenario.wishes().filter(|(fault, ..)| run.record.start + fault.at_ms() <= at);
        if terms.left.len().max(terms.seated.len()) > old.len().div_ceil(100) {
            flaws.push("changes over one seat in a hundred".into());
        }
        if !(old.len().min(LEAST_MEMBERS)..=run.scenario.validators + run.scenario.standby)
            .contains(&new.len())
        {
            flaws.push(format!("leaves {} validators", new.len()));
        }
        for &node in
            new.difference(&old).filter(|&&node| !wishes().any(|(.., wish)| wish == Wish::Seat(node)))
        {
            flaws.push(format!("seats node {node}, whose owner had not asked"));
        }
        for &node in old.difference(&new).filter(|&&node| run.is_honest(node)) {
            // What an owner wished before it brought a node in says nothing against that node.
            let is_asked = wishes()
                .skip_while(|&(.., wish)| !run.scenario.is_founder(node) && wish != Wish::Seat(node))
                .any(|(_, number, wish)| number == run.scenario.number_of(node) && wish != Wish::Seat(node));
            let closings = self.closed.iter().filter(|((epoch, _), _)| epoch + PRESENT_EPOCHS == terms.epoch);
            let long_ago = closings.map(|(_, &at)| at).min().unwrap_or_default();
            let from = long_ago.min(at - run.slots_ms(PRESENT_SLOTS)).max(self.settled_in(node, terms.epoch));
            if !is_asked && self.was_well(node, from, at) {
                flaws.push(format!("removes node {node}, which was honest, present and willing"));
            }
        }
        flaws
            .into_iter()
            .map(|flaw: String| format!("the handover to epoch {} {flaw}", terms.epoch))
            .collect()
    }

    /// A slot after the node last took a seat before this epoch. It was part of no quorum until it sat.
    fn settled_in(&self, node: ValidatorId, epoch: u32) -> Time {
        let seats_it =
            |it: &&Handover| it.terms.seated.iter().any(|it| node_of(it.number, &it.validator) == node);
        let seating =
            self.run.record.handovers().into_iter().filter(|it| it.terms.epoch < epoch).rfind(seats_it);
        seating.and_then(|it| self.closed.get(&key(it))).map_or(Time(0), |&at| at + self.run.slots_ms(1))
    }

    /// Whether a node was part of a timely quorum all that time.
    fn was_well(&self, node: ValidatorId, from: Time, to: Time) -> bool {
        let mut within = self.stretches.iter().filter(|stretch| stretch.to > from && stretch.from < to);
        within.all(|stretch| stretch.timely && stretch.quorum.contains(&node))
    }

    /// Members whom honest nodes had long held evidence against, at a handover that removed nobody though it could.
    fn unpunished(&self, handovers: &[&Handover]) -> BTreeSet<String> {
        let (run, mut flaws) = (self.run, BTreeSet::new());
        let Some(last) =
            handovers.last().filter(|it| it.terms.parameters.deposit > 0 && it.terms.left.is_empty())
        else {
            return flaws;
        };
        let (members, at) = (run.sets.under(last.terms.previous_origin).nodes(), self.closed.get(&key(last)));
        let Some(&at) =
            at.filter(|_| members.len() > LEAST_MEMBERS && run.scenario.changes().next().is_none())
        else {
            return flaws;
        };
        let from = at - run.slots_ms(ACCUSING_SLOTS);
        let are_well = members.iter().all(|&node| !run.is_honest(node) || self.was_well(node, from, at));
        for (holder, evidence) in run.record.evidence.iter().filter(|_| are_well) {
            let accused = |it: &&crate::record::Entry| {
                it.validator == *holder && matches!(it.fact, Fact::Accused { .. })
            };
            let is_old = run.honest_entries().filter(accused).last().is_some_and(|entry| entry.at < from);
            let (set, seats) =
                (run.sets.accused_by(evidence), evidence.charges.iter().flat_map(|it| &it.culprits));
            let culprits = seats.filter_map(|seat| set.0.get(seat)).filter(|node| members.contains(node));
            for node in culprits.filter(|_| is_old && members.contains(holder)) {
                flaws.insert(format!(
                    "node {node} keeps its seat in epoch {}, despite its offence",
                    last.terms.epoch
                ));
            }
        }
        flaws
    }
}
