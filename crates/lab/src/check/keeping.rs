//! No final block is lost: S6 and S7 put its body on honest disks, and pruning leaves it with its keepers.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Height, ValidatorId, Vote};
use tessel_replica::{Era, Settings};

use super::{Findings, History, Promise, Run, finality::disk_replaced, keepers};
use crate::record::{Bodies, Entry, Fact};
use crate::seating::keepers_in;

pub(super) fn check(run: &Run, history: &History, findings: &mut Findings) {
    let last_pruned = keepers::check(run, &history.epochs, findings);
    let mut entries: BTreeMap<ValidatorId, Vec<&Entry>> = BTreeMap::new();
    run.honest_entries().for_each(|entry| entries.entry(entry.validator).or_default().push(entry));
    let (mut stores, mut lifelong) = (Vec::new(), BTreeSet::new());
    for (who, entries) in entries {
        let Some(bodies) = entries.iter().find_map(|entry| held(entry)) else {
            if run.is_recorded(who) {
                findings.violate(Promise::BlocksKept, || format!("validator {who}'s store was not read"));
            }
            continue;
        };
        let replaced = disk_replaced(run, who);
        // The process that a wipe ends may still be heard from just after the wipe was due.
        let on_this_disk =
            entries.iter().skip_while(|entry| entry.at < replaced || entry.fact != Fact::Started);
        let facts = on_this_disk.map(|entry| &entry.fact);
        if let Some(height) = reported_again(facts.clone()) {
            findings.violate(Promise::BlocksKept, || format!("validator {who} went back to height {height}"));
        }
        let lost = lost_by_one(run, history, who, facts, bodies);
        if let Some(lost) = describe(&lost) {
            findings
                .violate(Promise::BlocksKept, || format!("validator {who} had, and no longer holds, {lost}"));
        }
        stores.push(bodies);
        lifelong.extend((replaced < run.record.start).then_some(who));
    }
    // Every quorum that voted to finalize a block had stored it. So only if the others make one can it be gone.
    let is_excused = |height: &Height| {
        // If nobody reported the block, its epoch lies between those of its neighbours.
        let before =
            history.blocks.iter().rfind(|(it, _)| it.height <= *height).map_or(0, |(it, _)| it.epoch);
        let after =
            history.blocks.iter().find(|(it, _)| it.height >= *height).map_or(before, |(it, _)| it.epoch);
        let mut sets = (before..=after).flat_map(|it| run.sets.places_in(it)).map(|it| &run.sets.all()[it]);
        sets.any(|set| set.count(|it| !lifelong.contains(&it)) >= set.quorum())
    };
    let mut tell = |loss: String, is_excused: bool| match is_excused {
        true => findings
            .notes
            .push(format!("{loss}, but a quorum was Byzantine, lost its disks or left no record")),
        false => findings.violate(Promise::BlocksKept, || loss),
    };
    let (excused, owed): (Vec<_>, Vec<_>) =
        lost_by_all(run, &last_pruned, history, &stores, &lifelong).into_iter().partition(is_excused);
    for (lost, is_excused) in [(excused, true), (owed, false)] {
        describe(&lost)
            .into_iter()
            .for_each(|lost| tell(format!("no honest store holds {lost}"), is_excused));
    }
    if let Some(height) = never_seen(run, history, &stores) {
        tell(format!("no honest store was seen to hold height {height}"), is_excused(&height));
    }
}

fn held(entry: &Entry) -> Option<&Bodies> {
    if let Fact::Holds(bodies) = &entry.fact { Some(bodies) } else { None }
}

/// How many of the last bodies every node keeps, unless that is all.
fn window(run: &Run) -> Option<u32> {
    run.scenario.keep_bodies.or(Settings::default().keep_bodies)
}

/// The lowest height that a node must keep once it has reported `tip`.
fn oldest_kept(run: &Run, tip: Height) -> Height {
    window(run).map_or(Height(1), |keep| (tip + 1 - keep).max(Height(1)))
}

/// A node that lost what it had synced would fetch it again, and its store would then show nothing.
fn reported_again<'a>(facts: impl Iterator<Item = &'a Fact>) -> Option<Height> {
    let heights =
        facts.filter_map(|it| if let Fact::Finalized(block) = it { Some(block.height) } else { None });
    heights.collect::<Vec<_>>().windows(2).find(|pair| pair[1] <= pair[0]).map(|pair| pair[1])
}

/// The final blocks that a node reported or voted to finalize, other than by a snapshot, and has dropped too soon.
fn lost_by_one<'a>(
    run: &Run,
    history: &History,
    who: ValidatorId,
    facts: impl Iterator<Item = &'a Fact>,
    bodies: &Bodies,
) -> Vec<Height> {
    let (mut had, mut skipped, mut tip) = (BTreeMap::new(), BTreeSet::new(), Height(0));
    let (mut has_reported, mut epochs) = (false, BTreeMap::new());
    for fact in facts {
        let block = match fact {
            Fact::Started => {
                has_reported = false;
                None
            }
            Fact::Skipped(height) => {
                skipped.insert(*height);
                None
            }
            Fact::Finalized(block) => {
                (tip, has_reported) = (tip.max(block.height), true);
                epochs.insert(block.height, block.epoch);
                Some(block)
            }
            // After a fork, a node rightly drops what the other side finalized.
            Fact::Voted(Vote::Finalize { target }) if history.fork.is_none() => history.block(*target),
            _ => None,
        };
        had.extend(block.filter(|it| !skipped.contains(&it.height)).map(|it| (it.height, it.checkpoint)));
    }
    // A crash can come between a write and its reports. The next start counts its window from the store's tip.
    if let Some(newest) = bodies.finals.last().filter(|_| !has_reported) {
        tip = tip.max(newest.end - 1);
    }
    let owed = had.iter().filter(|&(&height, _)| {
        // It could prune the body in no epoch before that in which the body left its window.
        let left =
            epochs.range(..=height + window(run).unwrap_or(0)).next_back().map_or(0, |(_, &epoch)| epoch);
        height >= oldest_kept(run, tip) || keepers::keeps(run, &history.epochs, who, height, left)
    });
    owed.filter(|&(&height, &block)| !bodies.has(height, Some(block))).map(|(&height, _)| height).collect()
}

/// The heights whose final block is in none of `stores`. An old one is excused if most of its keepers lied or lost their disks.
/// Those are the keepers on whose word it was last pruned, and the founders' if no pruning is recorded.
fn lost_by_all(
    run: &Run,
    last_pruned: &keepers::LastPruned,
    history: &History,
    stores: &[&Bodies],
    lifelong: &BTreeSet<ValidatorId>,
) -> Vec<Height> {
    let tip = history.blocks.last().map_or(Height(0), |(block, _)| block.height);
    let reported = history.blocks.iter().map(|(block, _)| (block.height, block.checkpoint));
    let reported: BTreeMap<_, _> = reported.collect();
    let is_held = |height| stores.iter().any(|bodies| bodies.has(height, reported.get(&height).copied()));
    let is_owed = |height: Height| {
        let era = Era::of(&run.scenario.shared_limits(), height);
        let keepers = keepers_in(era, last_pruned.get(&era).unwrap_or(&history.epochs.first()));
        height >= oldest_kept(run, tip)
            || 2 * keepers.iter().filter(|it| lifelong.contains(it)).count() >= keepers.len()
    };
    (1..=tip.0).map(Height).filter(|&height| !is_held(height) && is_owed(height)).collect()
}

/// The height at which executing the chain again stopped for want of a body, if that is too old to be
/// missed at the end. Each of many hosts executes only what its own nodes stored, so there it shows nothing.
fn never_seen(run: &Run, history: &History, stores: &[&Bodies]) -> Option<Height> {
    let (executions, tip) = (&run.record.executions, history.blocks.last()?.0.height);
    let next = executions.iter().map(|it| it.block.height).max().unwrap_or(Height(0)) + 1;
    let is_explained = run.record.is_of_many_hosts()
        || executions.iter().any(|it| it.flaw.is_some())
        || stores.iter().any(|bodies| bodies.has(next, None));
    (next < oldest_kept(run, tip) && !is_explained).then_some(next)
}

fn describe(heights: &[Height]) -> Option<String> {
    let (count, first, last) = (heights.len(), heights.first()?, heights.last()?);
    Some(format!("{count} final blocks of heights {first} to {last}"))
}
