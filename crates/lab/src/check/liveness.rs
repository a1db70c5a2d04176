//! Promise 5: while an honest quorum is connected with delays under half a slot, finality resumes
//! within five slots, and does not stop for longer.

use std::collections::BTreeSet;

use tessel_protocol::{Time, ValidatorId};

use super::quorums::{Epoch, epochs};
use super::{Findings, History, Promise, Run};
use crate::record::{Fact, Record};
use crate::scenario::Scenario;

pub(super) const PROMISED_SLOTS: u64 = 5;
/// How long a validator that rejoins a live chain may take to catch up.
const CATCH_UP_SLOTS: u64 = 15;

/// How long from `at_ms` until every member of the honest quorum connected then had finalized a new
/// block. `None` if there was no such quorum, or the run ended first.
pub fn recovery_after(scenario: &Scenario, record: &Record, at_ms: u64) -> Option<u64> {
    let (run, from) = (Run::new(scenario, record), record.start + at_ms);
    let epoch =
        epochs(&run).into_iter().find(|epoch| from < epoch.to).filter(|epoch| !epoch.quorum.is_empty())?;
    all_advance(&run, &epoch.quorum, from).map(|at| at.since(from))
}

/// Returns how long each recovery took.
pub(super) fn check(run: &Run, history: &History, findings: &mut Findings) -> Vec<u64> {
    if history.fork.is_some() || history.halted {
        findings.notes.push("nodes stop after a fork, so recovery was not judged".into());
        return Vec::new();
    }
    let epochs = epochs(run);
    super::witnesses::check(run, history, &epochs, findings);
    let mut recoveries = Vec::new();
    for stretch in epochs.chunk_by(|a, b| !b.quorum.is_empty() && !revives(run, history, a, b)) {
        let from = stretch[0].from;
        if stretch[0].quorum.is_empty() {
            continue;
        }
        if from > run.record.start {
            recoveries.extend(check_recovery(run, stretch, findings));
        }
        for timely in stretch.chunk_by(|a, b| a.timely == b.timely).filter(|epochs| epochs[0].timely) {
            let judged = from > run.record.start && timely[0].from == from;
            check_gaps(run, history, timely, judged, findings);
        }
    }
    check_stragglers(run, history, &epochs, findings);
    recoveries
}

/// Whether a chain that was stalled, or depended on others, gets its quorum as `next` begins.
fn revives(run: &Run, history: &History, last: &Epoch, next: &Epoch) -> bool {
    let just_finalized = |&(_, at): &(_, Time)| at <= next.from && next.from.since(at) < run.slots_ms(2);
    !last.shares_a_quorum_with(next)
        || (next.timely && !last.timely && !history.blocks.iter().any(just_finalized))
}

fn check_recovery(run: &Run, stretch: &[Epoch], findings: &mut Findings) -> Option<u64> {
    let (from, to) = (stretch.first()?.from, stretch.last()?.to);
    let deadline = from + run.slots_ms(PROMISED_SLOTS);
    // Whoever is restarted at that very moment misses only its first millisecond, and must recover too.
    let is_early = |epoch: &&Epoch| from + 1 < epoch.to && epoch.from < deadline;
    let early: Vec<_> = stretch.iter().filter(is_early).collect();
    let mut members = early.first()?.quorum.clone();
    members.retain(|who| early.iter().all(|epoch| epoch.quorum.contains(who)));
    let recovered = all_advance(run, &members, from).filter(|&at| at <= to);
    let (when, took) = (run.when(from), recovered.unwrap_or(to).since(from));
    let what = if recovered.is_some() { "resumed only" } else { "had not resumed everywhere" };
    let detail = format!("the quorum was back at {when}, and finality {what} after {took} ms");
    let late = from + took > deadline;
    if late && early.iter().all(|epoch| epoch.timely && members.len() >= epoch.needed) {
        findings.violate(Promise::Recovery, || detail);
    } else if late || recovered.is_none() {
        findings
            .notes
            .push(format!("{detail}; the faults did not leave the five good slots that the promise needs"));
    }
    (late || recovered.is_some()).then_some(took)
}

/// When the last of `members` had finalized a block higher than any that was final at `from`.
fn all_advance(run: &Run, members: &BTreeSet<ValidatorId>, from: Time) -> Option<Time> {
    let reports = || {
        run.honest_entries().filter_map(|entry| match &entry.fact {
            Fact::Finalized(block) => Some((entry, block.height)),
            _ => None,
        })
    };
    let before = reports().filter(|(entry, _)| entry.at <= from).map(|(_, height)| height).max();
    let mut waiting: BTreeSet<_> = members.iter().filter(|&&who| run.is_recorded(who)).collect();
    let firsts =
        reports().filter(|(entry, height)| Some(*height) > before && waiting.remove(&entry.validator));
    let last = firsts.map(|(entry, _)| entry.at).max();
    last.filter(|_| waiting.is_empty())
}

fn check_gaps(run: &Run, history: &History, epochs: &[Epoch], first_judged: bool, findings: &mut Findings) {
    let (from, to) = (epochs[0].from, epochs[epochs.len() - 1].to);
    let mut times: Vec<_> =
        history.blocks.iter().map(|&(_, at)| at).filter(|&at| from < at && at < to).collect();
    times.extend([from, to]);
    times.sort();
    for gap in times.windows(2).skip(first_judged.into()) {
        if gap[1].since(gap[0]) > run.slots_ms(PROMISED_SLOTS) {
            let (from, to) = (run.when(gap[0]), run.when(gap[1]));
            let detail =
                || format!("nothing was finalized from {from} to {to}, with an honest quorum connected");
            findings.violate(Promise::Recovery, detail);
        }
    }
}

/// A validator that has long been part of the quorum must have kept up with it.
fn check_stragglers(run: &Run, history: &History, epochs: &[Epoch], findings: &mut Findings) {
    let since = run.record.end - run.slots_ms(CATCH_UP_SLOTS);
    let restarted = |who| {
        let recent = run.scenario.faults.iter().filter(|fault| run.record.start + fault.at_ms() > since);
        recent.into_iter().any(|fault| fault.action.ends_process() && fault.action.names(who))
    };
    let old = history.blocks.iter().rfind(|(_, at)| *at + run.slots_ms(PROMISED_SLOTS) < run.record.end);
    let Some((old, _)) = old else { return };
    for (who, height) in run.scenario.ids().zip(run.last_heights()).filter(|&(_, height)| height < old.height)
    {
        let mut recent = epochs.iter().filter(|epoch| epoch.to > since);
        if recent.all(|epoch| epoch.timely && epoch.quorum.contains(&who))
            && run.is_recorded(who)
            && !restarted(who)
        {
            let due = old.height;
            findings.violate(Promise::Recovery, || {
                format!("validator {who} is stuck at height {height}, below {due}")
            });
        }
    }
}
