//! L12: when a quorum that is connected cannot tell a power cut from old disks, and so must wait.
//!
//! That breaks promise 5, and is [reported](Promise::Witnesses) apart from any other breach of it.

use std::collections::BTreeSet;

use tessel_protocol::{Marks, Time, ValidatorId};

use super::{Findings, History, Promise, Run, liveness::PROMISED_SLOTS, quorums::Epoch, sets::Set};
use crate::record::Fact;
use crate::scenario::{Action, Group};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Rebooted,
    Resumed,
    Sure,
}

/// For each validator, when it came to another stage. A founder begins as sure.
pub(super) struct Stages(Vec<Vec<(Time, Stage)>>);

impl Stages {
    pub fn of(run: &Run) -> Self {
        let mut steps = Vec::new();
        for fault in run.scenario.faults.iter().filter(|fault| fault.action.reboots()) {
            let may_vouch = run.scenario.vouches && matches!(fault.action, Action::PowerLoss { .. });
            let named = fault.action.groups().iter().flat_map(Group::iter);
            steps
                .extend(named.map(|who| (run.record.start + fault.at_ms(), who, Stage::Rebooted, may_vouch)));
        }
        for entry in run.honest_entries() {
            let stage = match entry.fact {
                // E5.
                Fact::Resumed { marks, from_record: false } if marks == Marks::default() => Stage::Sure,
                Fact::Resumed { .. } => Stage::Resumed,
                Fact::Sure => Stage::Sure,
                // What a start has made sure of ends with its epoch, unless the validator is sure.
                Fact::Entered { .. } => Stage::Rebooted,
                _ => continue,
            };
            steps.push((entry.at, entry.validator, stage, true));
        }
        steps.sort_by_key(|&(at, .., stays_sure)| (at, !stays_sure));
        let first = |who: ValidatorId| {
            if who.index() < run.scenario.validators { Stage::Sure } else { Stage::Rebooted }
        };
        let mut stages = Vec::from_iter(run.scenario.ids().map(|who| vec![(Time(0), first(who))]));
        for (at, who, stage, stays_sure) in steps {
            let own = &mut stages[who.index()];
            if own.last().is_some_and(|&(_, last)| last != stage && !(stays_sure && last == Stage::Sure)) {
                own.push((at, stage));
            }
        }
        Self(stages)
    }

    /// When a wait may begin.
    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.0.iter().flat_map(|own| &own[1..]).filter(|it| it.1 == Stage::Rebooted).map(|&(at, _)| at)
    }

    /// Whether too few of these validators can sign, for want of witnesses.
    pub fn must_wait(&self, at: Time, present: &BTreeSet<ValidatorId>, set: &Set) -> bool {
        let stage = |who: &ValidatorId| self.0[who.index()].iter().rfind(|it| it.0 <= at).map(|it| it.1);
        let count = |least| present.iter().filter(|who| stage(who) >= Some(least)).count();
        let (size, quorum) = (set.nodes().len(), set.quorum());
        present.len() < size
            && count(Stage::Resumed) < quorum
            && count(Stage::Sure) <= size - quorum + size / 12
    }
}

pub(super) fn check(run: &Run, history: &History, epochs: &[Epoch], findings: &mut Findings) {
    for wait in epochs.chunk_by(|a, b| a.must_wait == b.must_wait).filter(|it| it[0].must_wait) {
        let (from, to) = (wait[0].from, wait[wait.len() - 1].to);
        let last = history.blocks.iter().map(|&(_, at)| at).filter(|&at| at < to).fold(from, Time::max);
        if to.since(last) > run.slots_ms(PROMISED_SLOTS) {
            let (from, to) = (run.when(last), run.when(to));
            findings.violate(Promise::Witnesses, || {
                format!("an honest quorum waited for witnesses from {from} to {to}")
            });
        }
    }
}
