//! A validator that finds its signing record to be an old copy waits for a live chain, as one with no
//! record does. Promise 5 does not count on it meanwhile, and nobody else has that excuse.

use tessel_protocol::{Time, ValidatorId};

use super::{Findings, Promise, Run};
use crate::record::{Entry, Fact};
use crate::scenario::Action;

/// From when a validator gave up a record that had been put back, until its next vote.
pub(super) struct Absence {
    pub validator: ValidatorId,
    pub from: Time,
    pub until: Time,
}

pub(super) fn absences(run: &Run) -> Vec<Absence> {
    let absence = |&Entry { validator, at: from, .. }: &Entry| {
        let mut later = run.honest_entries().filter(|entry| entry.validator == validator && entry.at > from);
        let next_vote = later.find(|entry| matches!(entry.fact, Fact::Voted(_)));
        Absence { validator, from, until: next_vote.map_or(run.record.end, |vote| vote.at) }
    };
    losses(run).filter(|loss| had_old_disk(run, loss)).map(absence).collect()
}

pub(super) fn check(run: &Run, findings: &mut Findings) {
    for loss in losses(run).filter(|loss| !had_old_disk(run, loss)) {
        let (who, when) = (loss.validator, run.when(loss.at));
        // Not `Recovery`, which `explore` forgives when Byzantine validators hold finality up.
        findings.violate(Promise::Storage, || format!("validator {who} gave up a good record at {when}"));
    }
}

fn losses<'r>(run: &Run<'_, 'r>) -> impl Iterator<Item = &'r Entry> {
    run.honest_entries().filter(|entry| entry.fact == Fact::LostRecord)
}

fn had_old_disk(run: &Run, loss: &Entry) -> bool {
    let latest = loss.at + run.record.clock_slack_ms;
    let mut earlier = run.scenario.faults.iter().filter(|fault| run.record.start + fault.at_ms() <= latest);
    earlier
        .any(|fault| matches!(fault.action, Action::RestoreDisk { .. }) && fault.action.names(loss.validator))
}
