//! What a scenario is meant to bring about. A fork drill in which nothing forks keeps every promise,
//! and shows nothing.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Chain, Height, Offence, Time, ValidatorId};

use super::{Findings, Promise, Run, seats};
use crate::record::{Block, Fact};
use crate::scenario::{Action, Fault, Group, seats::Wish};
use crate::wallets::Wallets;

/// The end of a run, in which a validator must have voted to count as rejoined.
const LAST_SLOTS: u64 = 5;

pub(super) fn check(run: &Run, chain: &Chain, wallets: &Wallets, findings: &mut Findings) {
    let expect = &run.scenario.expect;
    let mut miss = |detail: String| findings.violate(Promise::Expectation, || detail);
    let (heights, rounds) =
        (disputes(run, |block| block.height.0), disputes(run, |block| block.checkpoint.round.0));
    let extent = format!("different blocks were final at {heights} heights, and in {rounds} rounds");
    if Some(heights) < expect.forked_blocks || Some(rounds) < expect.contested_slots {
        miss(format!("the fork is too short: {extent}"));
    }
    if let Some(wanted) = expect.fork_by {
        let shows = |offence: &Offence| offence.is_fork(chain) && offence.conflict() == Some(wanted);
        let mut held = run.record.evidence.iter().filter(|(holder, _)| run.is_honest(*holder));
        if !held.any(|(_, evidence)| evidence.charges.iter().any(|charge| shows(&charge.offence))) {
            miss(format!("nobody has evidence of a fork by {wanted:?}"));
        }
    }
    for who in expect.snapshot_taken.iter().filter(|&who| !took_snapshot(run, who)) {
        miss(format!("validator {who} never caught up by a snapshot"));
    }
    let late = run.honest_entries().filter(|entry| entry.at + run.slots_ms(LAST_SLOTS) >= run.record.end);
    let voting: BTreeSet<_> = late
        .filter(|entry| matches!(entry.fact, Fact::Voted(_)))
        .map(|entry| run.scenario.number_of(entry.validator))
        .collect();
    let members = run.sets.numbered(u32::MAX).nodes();
    let has_resigned = |who: ValidatorId| {
        members.iter().all(|&node| run.scenario.number_of(node) != who)
            && run.scenario.wishes().any(|(_, number, wish)| number == who && wish == Wish::NoSeat)
    };
    // Nothing is expected of the end of a run that is then waiting for witnesses. That wait is reported by itself.
    let epochs = super::quorums::epochs(run);
    let waits =
        epochs.iter().filter(|it| it.to + run.slots_ms(LAST_SLOTS) >= run.record.end).all(|it| it.must_wait);
    for who in
        expect.voting_at_end.iter().filter(|&who| !waits && !has_resigned(who) && !voting.contains(&who))
    {
        miss(format!("validator {who} did not vote in the last {LAST_SLOTS} slots"));
    }
    if let Some(wanted) = expect.members_at_end.as_ref().filter(|_| !waits) {
        let holder =
            |number| run.scenario.ids().filter(|&node| run.scenario.number_of(node) == number).last();
        if members != wanted.iter().filter_map(holder).collect() {
            miss(format!("the last epoch has the nodes {:?}", Vec::from_iter(members.iter().map(|it| it.0))));
        }
    }
    if let Some(wanted) = &expect.burned {
        let burned = Group::from_iter(seats::burned(run, chain, wallets));
        if burned != *wanted {
            miss(format!("the deposits of {:?} were burned", Vec::from_iter(burned.iter().map(|it| it.0))));
        }
    }
    if let Some(wanted) = expect.signers_killed {
        let killed = signers_killed(run);
        if killed < wanted {
            miss(format!("only {killed} processes were killed after they had signed, not {wanted}"));
        }
        findings.notes.push(format!("{killed} processes were killed after they had signed"));
    }
    findings.notes.extend((heights > 0).then_some(extent));
}

/// In how many places honest nodes reported different blocks final.
fn disputes(run: &Run, place: impl Fn(&Block) -> u32) -> usize {
    let mut reports: BTreeMap<u32, BTreeSet<_>> = BTreeMap::new();
    for entry in run.honest_entries() {
        if let Fact::Finalized(block) = &entry.fact {
            reports.entry(place(block)).or_default().insert(block.checkpoint);
        }
    }
    reports.values().filter(|blocks| blocks.len() > 1).count()
}

/// Whether a validator's reports, since it was last wiped, leap over a long stretch of heights, or it
/// took up a snapshot. That leap may be shorter than an interval, if its first answers brought a few blocks.
fn took_snapshot(run: &Run, who: ValidatorId) -> bool {
    let wipes = |fault: &&Fault| matches!(fault.action, Action::Wipe { .. }) && fault.action.names(who);
    let wiped =
        run.scenario.faults.iter().rfind(wipes).map_or(Time(0), |fault| run.record.start + fault.at_ms());
    // The process that a wipe ends may still report a block just after the wipe was due.
    let own = run.honest_entries().filter(|entry| entry.validator == who);
    let mut last = Height(0);
    own.skip_while(|entry| entry.at < wiped || entry.fact != Fact::Started).any(|entry| match entry.fact {
        Fact::Finalized(block) => {
            block.height
                >= std::mem::replace(&mut last, block.height)
                    + run.scenario.shared_limits().snapshot_interval_blocks
        }
        Fact::Skipped(_) => true,
        _ => false,
    })
}

/// How many processes voted, and were followed by another of the same validator.
fn signers_killed(run: &Run) -> usize {
    let mut voted = BTreeSet::new();
    let ends_a_signer = run.honest_entries().filter(|entry| {
        if let Fact::Voted(_) = entry.fact {
            voted.insert(entry.validator);
        }
        entry.fact == Fact::Started && voted.remove(&entry.validator)
    });
    ends_a_signer.count()
}
