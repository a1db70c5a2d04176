//! Promises 1 and 2 for followers and clients of the feed. Each credits one chain of final blocks, keeps up,
//! and proves a fork once it has seen both sides.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Chain, Checkpoint, Height, Round, Time, ValidatorId};

use super::finality::{disk_replaced, precedes};
use super::{Findings, Promise, Run, Signatures, quorums};
use crate::epochs::Epochs;
use crate::record::{Block, Bodies, Fact, Witness};
use crate::scenario::{Exchange, ExchangeKind, ms};

/// As for validators, and three more for each node, since a feed waits that long before it tries the next.
const PROMISED_SLOTS: u64 = 5;
const SLOTS_PER_NODE: u64 = 3;
const CATCH_UP_SLOTS: u64 = 15;

/// Returns the nodes of each exchange that proved a fork, with the time from which it could tell them.
pub(super) fn check(
    run: &Run,
    chain: &Chain,
    epochs: &Epochs,
    signatures: &Signatures,
    findings: &mut Findings,
) -> Vec<(ValidatorId, Time)> {
    let mut informed = Vec::new();
    for (number, (plan, witness)) in run.scenario.exchanges.iter().zip(&run.record.witnesses).enumerate() {
        let judge = Judge::new(run, plan, witness);
        let flaws = [
            (Promise::NoCrash, witness.died.as_ref().map(|words| format!("died: {words}"))),
            (Promise::Finality, judge.bad_credit(signatures)),
            (Promise::Halting, judge.credit_after_proof()),
            (Promise::Evidence, judge.bad_proof(chain, epochs)),
            (Promise::Evidence, judge.late_proof()),
            (Promise::Recovery, judge.lag()),
        ];
        for (promise, flaw) in flaws.into_iter().filter_map(|(promise, flaw)| Some((promise, flaw?))) {
            findings.violate(promise, || format!("exchange {number} {flaw}"));
        }
        if let Some((at, _)) = witness.proof {
            informed.extend(plan.nodes.iter().map(|&node| (node, at.max(judge.in_touch))));
        }
    }
    informed
}

struct Judge<'a> {
    run: &'a Run<'a, 'a>,
    plan: &'a Exchange,
    witness: &'a Witness,
    /// From when it ran undisturbed and could reach honest nodes, and from when the faults were over too.
    in_touch: Time,
    settled: Time,
    /// Those of its nodes that are honest and running at the end.
    sources: Vec<ValidatorId>,
}

impl<'a> Judge<'a> {
    fn new(run: &'a Run<'a, 'a>, plan: &'a Exchange, witness: &'a Witness) -> Self {
        let (conditions, settled) = quorums::at_the_end(run);
        let in_touch =
            run.record.start + ms(plan.restarts_s.iter().fold(plan.eclipsed_until_s, |a, &b| a.max(b)));
        let sides = 0..conditions.sides().max(1);
        let running: BTreeSet<_> =
            sides.flat_map(|side| quorums::members(run, &conditions, side, true)).collect();
        let sources = plan.nodes.iter().copied().filter(|node| running.contains(node)).collect();
        Self { run, plan, witness, in_touch, settled: settled.max(in_touch), sources }
    }

    fn bad_credit(&self, signatures: &Signatures) -> Option<String> {
        let (run, credited) = (self.run, &self.witness.credited);
        let is_follower = self.plan.kind == ExchangeKind::Follower;
        let follows = |last: &Block, next: &Block| {
            last.height < next.height
                && precedes(last, next)
                && (is_follower || last.height + 1 == next.height)
        };
        if let Some(pair) = credited.windows(2).find(|pair| !follows(&pair[0].1, &pair[1].1)) {
            return Some(format!("credited height {} out of turn", pair[1].1.height));
        }
        if let Some((_, block)) = credited
            .iter()
            .find(|(at, it)| !signatures.could_be_final(run.sets.places_in(it.epoch), it.checkpoint, *at))
        {
            return Some(format!("credited height {} with no quorum for that", block.height));
        }
        let liars = run.scenario.ids().filter(|&id| !run.is_honest(id)).count();
        let can_fork = run.sets.can_fork(|id| !run.is_honest(id));
        let safe_reports = |node| run.reports(node).filter(|(_, block)| !can_fork(block.checkpoint.round));
        let mut honest = run.scenario.ids().filter(|&id| run.is_honest(id));
        let other = honest.find(|&node| self.first_conflict(safe_reports(node)).is_some())?;
        Some(format!("and validator {other} are on two branches, with only {liars} Byzantine"))
    }

    fn credit_after_proof(&self) -> Option<String> {
        let (halted, (at, block)) = (self.witness.proof.as_ref()?.0, self.witness.credited.last()?);
        (*at > halted).then(|| format!("had proof of a fork, and then credited height {}", block.height))
    }

    fn bad_proof(&self, chain: &Chain, epochs: &Epochs) -> Option<String> {
        let (_, evidence) = self.witness.proof.as_ref()?;
        let set = self.run.sets.accused_by(evidence);
        match epochs.verify(evidence) {
            Err(error) => Some(format!("holds invalid evidence: {error}")),
            Ok(culprits) if set.holders(&culprits).into_iter().any(|it| self.run.is_honest(it)) => {
                Some("accuses an honest validator".into())
            }
            Ok(culprits) if culprits.count() < set.overlap() || !evidence.proves_fork(chain) => {
                Some("stopped on evidence of no fork".into())
            }
            Ok(_) => None,
        }
    }

    /// A follower asks all its nodes all the time. A feed stays with one that serves it, so it has seen
    /// the other side only once it was shown a block of it, or has had time to ask around.
    fn late_proof(&self) -> Option<String> {
        let (run, witness) = (self.run, self.witness);
        let conflicts = self.sources.iter().filter_map(|&node| {
            let replaced = disk_replaced(run, node);
            let conflict = self.first_conflict(run.reports(node).filter(|&(at, _)| at > replaced))?;
            Some(conflict.max(self.can_prove_from(node)?))
        });
        let mut from = conflicts.min()?.max(self.settled);
        if self.plan.kind == ExchangeKind::Feed {
            let credited: BTreeSet<_> = witness.credited.iter().map(|(_, it)| it.checkpoint).collect();
            let refused = witness.shown.iter().find(|(_, block)| !credited.contains(&block.checkpoint));
            from = from.max(refused.or(witness.credited.last())?.0);
        }
        let due = from + run.slots_ms(PROMISED_SLOTS + SLOTS_PER_NODE * self.plan.nodes.len() as u64);
        let proved = witness.proof.as_ref().map_or(run.record.end, |&(at, _)| at);
        (proved > due).then(|| format!("saw both sides of a fork, and had no evidence by {}", run.when(due)))
    }

    /// A feed learns of certificates only with their blocks, and of forks that a node has found itself.
    fn can_prove_from(&self, node: ValidatorId) -> Option<Time> {
        if self.plan.kind == ExchangeKind::Follower || self.is_archive(node) {
            return Some(Time(0));
        }
        let has_evidence = self.run.record.evidence.iter().any(|(holder, _)| *holder == node);
        let mut own = self.run.record.entries.iter().filter(|entry| entry.validator == node);
        let halt = own.find(|entry| matches!(entry.fact, Fact::Accused { fork: true, .. }));
        has_evidence.then(|| halt.map_or(Time(0), |entry| entry.at))
    }

    fn is_archive(&self, node: ValidatorId) -> bool {
        let is_whole =
            |Bodies { finals, .. }: &Bodies| matches!(&finals[..], [run] if run.start == Height(1));
        let mut own = self.run.record.entries.iter().filter(|entry| entry.validator == node);
        own.any(|entry| matches!(&entry.fact, Fact::Holds(bodies) if is_whole(bodies)))
    }

    /// When a node had first reported, for some height, another block than the exchange had credited.
    fn first_conflict<'b>(&self, reports: impl Iterator<Item = (Time, &'b Block)>) -> Option<Time> {
        let credited: BTreeMap<Height, (Time, Checkpoint)> =
            self.witness.credited.iter().map(|(at, it)| (it.height, (*at, it.checkpoint))).collect();
        let conflict = |(at, block): (Time, &Block)| {
            credited
                .get(&block.height)
                .filter(|(_, own)| *own != block.checkpoint)
                .map(|&(own, _)| at.max(own))
        };
        reports.filter_map(conflict).min()
    }

    /// With no fork, it has what an honest node with all the bodies had some time before the end.
    fn lag(&self) -> Option<String> {
        let run = self.run;
        let last = self.witness.credited.last().map_or(Round(0), |(_, block)| block.checkpoint.round);
        let can_fork = run.sets.can_fork(|id| !run.is_honest(id))(last + 1);
        let since = run.record.end - run.slots_ms(CATCH_UP_SLOTS);
        let archives =
            self.sources.iter().filter(|&&node| !can_fork && self.settled <= since && self.is_archive(node));
        let old = archives.flat_map(|&node| run.reports(node)).filter(|&(at, _)| at <= since);
        let due = old.map(|(_, block)| block.height).max()?;
        let height = self.witness.credited.last().map_or(Height(0), |(_, block)| block.height);
        (height < due).then(|| format!("is stuck at height {height}, below {due}"))
    }
}
