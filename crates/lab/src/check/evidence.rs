//! Promise 2: a fork convicts a third at every honest node, and nobody honest is ever accused.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use tessel_protocol::{Chain, Evidence, Time, ValidatorId, encode};

use super::{FAULT_SLACK_MS, Findings, History, Promise, Run, finality::disk_replaced, quorums};
use crate::epochs::Epochs;
use crate::record::Fact;

/// Returns everyone whom an honest node's evidence convicts. `informed` are the nodes that an exchange could
/// hand a fork's evidence to, and from when.
pub(super) fn check(
    run: &Run,
    chain: &Chain,
    epochs: &Epochs,
    history: &History,
    informed: &[(ValidatorId, Time)],
    findings: &mut Findings,
) -> Vec<ValidatorId> {
    let (mut culprits, mut convincing) = (BTreeSet::new(), BTreeSet::new());
    let held = || run.record.evidence.iter().filter(|(holder, _)| run.is_honest(*holder));
    // Against hundreds of lone offenders, one file takes a second to verify, and no two nodes' are alike.
    let distinct: BTreeMap<_, _> = held().map(|(_, evidence)| (encode(evidence), evidence)).collect();
    let verdicts: BTreeMap<_, _> =
        distinct.into_par_iter().map(|(bytes, evidence)| (bytes, epochs.verify(evidence))).collect();
    let convinces = |evidence: &Evidence| {
        let own = epochs.of_evidence(evidence).unwrap_or(chain);
        evidence.proves_fork(own) && evidence.culprits(own).count() >= run.sets.accused_by(evidence).overlap()
    };
    for (holder, evidence) in held() {
        match &verdicts[&encode(evidence)] {
            Ok(convicted) => culprits.extend(run.sets.accused_by(evidence).holders(convicted)),
            Err(error) => {
                findings.violate(Promise::Evidence, || {
                    format!("validator {holder}'s evidence is invalid: {error}")
                });
                continue;
            }
        }
        if convinces(evidence) {
            convincing.insert(*holder);
        }
    }
    for accused in culprits.iter().filter(|&&culprit| run.is_honest(culprit)) {
        findings.violate(Promise::NoFalseAccusation, || format!("honest validator {accused} is accused"));
    }
    let mut halts = BTreeMap::new();
    for entry in run.honest_entries().filter(|entry| matches!(entry.fact, Fact::Accused { fork: true, .. })) {
        halts.entry(entry.validator).or_insert(entry.at);
    }
    for entry in
        run.honest_entries().filter(|entry| halts.get(&entry.validator).is_some_and(|&halt| halt < entry.at))
    {
        let (who, carries_on) =
            (entry.validator, matches!(entry.fact, Fact::Voted(_) | Fact::Proposed(_) | Fact::Finalized(_)));
        if carries_on && disk_replaced(run, who) < halts[&who] {
            findings.violate(Promise::Evidence, || {
                format!("validator {who} knew of a fork, and went on: {:?}", entry.fact)
            });
        }
    }
    // No node can keep what was on a disk that the scenario took from it.
    let mut was_proved = false;
    for (holder, evidence) in run.record.discarded_evidence.iter().filter(|it| run.is_honest(it.0)) {
        let named = epochs.verify(evidence).map(|seats| run.sets.accused_by(evidence).holders(&seats));
        let is_just = named.is_ok_and(|named| !named.into_iter().any(|it| run.is_honest(it)));
        if !is_just {
            let detail = || format!("validator {holder}'s lost disk held false evidence");
            findings.violate(Promise::NoFalseAccusation, detail);
        }
        was_proved |= is_just && convinces(evidence);
    }
    if history.halted && convincing.is_empty() && !was_proved {
        findings.violate(Promise::Evidence, || "a node stopped for a fork that no evidence proves".into());
    }
    for (who, &halt) in halts.iter().filter(|(who, _)| !convincing.contains(who) && run.is_recorded(**who)) {
        if disk_replaced(run, *who) + FAULT_SLACK_MS < halt {
            let detail = || format!("validator {who} had proof of a fork at {}, and lost it", run.when(halt));
            findings.violate(Promise::Evidence, detail);
        }
    }
    if history.fork.is_some() || history.halted || !informed.is_empty() {
        check_spread(run, &convincing, &halts, informed, findings);
    }
    culprits.into_iter().collect()
}

/// Once the faults are over, nodes that can reach each other have five slots, from when they are on both
/// branches or one of them has the evidence, or can be handed it.
fn check_spread(
    run: &Run,
    convincing: &BTreeSet<ValidatorId>,
    halts: &BTreeMap<ValidatorId, Time>,
    informed: &[(ValidatorId, Time)],
    findings: &mut Findings,
) {
    let (conditions, settled) = quorums::at_the_end(run);
    let mut judged = false;
    let sides = (0..conditions.sides().max(1)).map(|side| quorums::members(run, &conditions, side, true));
    for members in sides.flat_map(|side| linked_groups(run, side)) {
        let proved = members.intersection(convincing).filter_map(|who| halts.get(who).copied());
        let told = informed.iter().filter(|(who, _)| members.contains(who)).map(|&(_, at)| at);
        let Some(forked) = proved.chain(told).chain(first_disagreement(run, &members)).min() else {
            continue;
        };
        let deadline = settled.max(forked) + run.slots_ms(5);
        if let Some(last) = members.iter().filter_map(|who| halts.get(who)).max() {
            let (count, ms) = (members.intersection(convincing).count(), last.since(settled.max(forked)));
            findings.notes.push(format!(
                "{count} honest nodes had evidence of the fork, all within {ms} ms of the last fault"
            ));
        }
        for who in members.iter().filter(|&&who| run.is_recorded(who) && deadline <= run.record.end) {
            judged = true;
            if !convincing.contains(who) {
                findings
                    .violate(Promise::Evidence, || format!("validator {who} has no evidence of the fork"));
            } else if let Some(&at) = halts.get(who).filter(|&&at| at > deadline) {
                let (when, due) = (run.when(at), run.when(deadline));
                findings.violate(Promise::Evidence, || {
                    format!("validator {who} had evidence at {when}, not by {due}")
                });
            }
        }
    }
    if !judged {
        findings.notes.push("the two branches never met for five slots, so no evidence was owed".into());
    }
}

/// Splits the nodes of a side by who can hear of whom. All that have a seat count as linked, even on different branches.
/// One with none is linked only to its upstreams, and to those whose upstream it is.
fn linked_groups(run: &Run, mut side: BTreeSet<ValidatorId>) -> Vec<BTreeSet<ValidatorId>> {
    let mut sets = vec![&run.sets.all()[0]; run.scenario.nodes()];
    for entry in run.honest_entries() {
        if let Fact::Entered { origin, .. } = entry.fact {
            sets[entry.validator.index()] = run.sets.under(origin.hash);
        }
    }
    let has_seat = |who: &ValidatorId| sets[who.index()].count(|it| it == *who) > 0;
    let follows = |a: ValidatorId, b: ValidatorId| run.scenario.upstreams(a).contains(&b);
    let (mut groups, mut group) = (Vec::new(), BTreeSet::from_iter(side.extract_if(.., has_seat)));
    loop {
        let is_linked = |a: &ValidatorId| group.iter().any(|&b| follows(*a, b) || follows(b, *a));
        let linked = Vec::from_iter(side.extract_if(.., is_linked));
        if linked.is_empty() {
            groups.push(std::mem::take(&mut group));
            let Some(next) = side.pop_first() else { return groups };
            group.insert(next);
        }
        group.extend(linked);
    }
}

/// When two of `members` had first reported different blocks for one height.
fn first_disagreement(run: &Run, members: &BTreeSet<ValidatorId>) -> Option<Time> {
    let remembers: BTreeMap<_, _> = members.iter().map(|&who| (who, disk_replaced(run, who))).collect();
    let mut reports: Vec<_> = (run.honest_entries())
        .filter(|entry| remembers.get(&entry.validator).is_some_and(|&since| entry.at > since))
        .filter_map(|entry| match &entry.fact {
            Fact::Finalized(block) => Some((entry.at, block)),
            _ => None,
        })
        .collect();
    reports.sort_by_key(|&(at, _)| at);
    let mut first = BTreeMap::new();
    let disagrees = reports
        .into_iter()
        .find(|(_, block)| *first.entry(block.height).or_insert(block.checkpoint) != block.checkpoint);
    disagrees.map(|(at, _)| at)
}
