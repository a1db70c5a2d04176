//! Promise 4, and who really signed what.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Checkpoint, Round, Time, ValidatorId, Vote};
use tessel_replica::Tag;

use super::{Findings, Promise, Run};
use crate::record::Fact;

/// A vote, with its epoch and when it first left.
type Cast<'a> = (Option<Tag>, &'a Vote, Time);

pub(super) struct Signatures {
    /// Those who signed conflicting votes.
    offenders: Vec<ValidatorId>,
    /// One for each set of validators.
    quorums: Vec<Quorums>,
    clock_slack_ms: u64,
}

struct Quorums {
    /// For each checkpoint that a quorum voted to finalize: when that quorum was complete, and the
    /// earliest such time of any checkpoint that sorts after it.
    finalized: BTreeMap<Checkpoint, (Time, Time)>,
    /// For each round that a quorum voted to end: when one had first ended it or a later one.
    ended: BTreeMap<Round, Time>,
    /// The validators whose signatures are unknown are enough to certify anything.
    blind: bool,
}

impl Signatures {
    pub fn check(run: &Run, findings: &mut Findings) -> Self {
        let mut votes = vec![Vec::new(); run.scenario.nodes()];
        let mut proposals = BTreeMap::new();
        for (epoch, entry) in run.tagged_entries() {
            match (&entry.fact, votes.get_mut(entry.validator.index())) {
                (Fact::Voted(vote), Some(votes)) => votes.push((epoch, vote, entry.at)),
                (Fact::Proposed(block), _) if run.is_honest(entry.validator) => {
                    let (who, round) = (entry.validator, block.round);
                    if proposals.insert((who, epoch, round), block).is_some_and(|other| other != block) {
                        let detail = || format!("validator {who} proposed two blocks for round {round}");
                        findings.violate(Promise::HonestSigning, detail);
                    }
                }
                _ => {}
            }
        }
        let mut offenders = Vec::new();
        for (validator, votes) in run.scenario.ids().zip(&mut votes) {
            votes.sort_by_key(|&(epoch, vote, at)| (epoch, vote.span().target, vote, at));
            votes.dedup_by_key(|&mut (epoch, vote, _)| (epoch, vote));
            // E1: only votes under one origin conflict.
            let Some((first, second)) = votes.chunk_by(|a, b| a.0 == b.0).find_map(conflict) else {
                continue;
            };
            offenders.push(validator);
            if run.is_honest(validator) {
                let detail = || format!("validator {validator} signed both {first:?} and {second:?}");
                findings.violate(Promise::HonestSigning, detail);
            }
        }
        let quorums = (0..run.sets.all().len()).map(|place| Quorums::new(run, place, &votes)).collect();
        Self { offenders, quorums, clock_slack_ms: run.record.clock_slack_ms }
    }

    pub fn offenders(&self) -> impl Iterator<Item = ValidatorId> {
        self.offenders.iter().copied()
    }

    /// S8: whether, by `at`, a certificate of this round or a later one could exist, from a set at one of these `places`.
    pub fn could_have_ended(&self, mut places: impl Iterator<Item = usize>, round: Round, at: Time) -> bool {
        places.any(|it| self.quorums[it].have_ended(round, at + self.clock_slack_ms))
    }

    /// S4: whether, by `at`, a quorum of such a set had voted to finalize this block or one of a later round.
    pub fn could_be_final(
        &self,
        mut places: impl Iterator<Item = usize>,
        block: Checkpoint,
        at: Time,
    ) -> bool {
        places.any(|it| self.quorums[it].have_finalized(block, at + self.clock_slack_ms))
    }
}

impl Quorums {
    /// Those of the set at `place`. Colluders can pass signatures around unseen, and a power cut can eat the end of a
    /// record, so those validators are taken to have signed everything.
    fn new(run: &Run, place: usize, votes: &[Vec<Cast>]) -> Self {
        let set = &run.sets.all()[place];
        let cut = |id| {
            run.scenario.faults.iter().any(|f| f.outside && f.action.ends_process() && f.action.names(id))
        };
        let mut seen = set.nodes();
        seen.retain(|&id| run.is_honest(id) && run.is_recorded(id) && !cut(id));
        let needed = set.quorum().saturating_sub(set.0.len() - seen.len());
        let by_epoch = seen.iter().flat_map(|id| votes[id.index()].chunk_by(|a, b| a.0 == b.0));
        let votes = by_epoch.filter(|cast| run.sets.place_of(cast[0].0) == place).flatten();
        let votes = Vec::from_iter(votes.map(|&(_, vote, at)| (vote, at)));
        let mut times: BTreeMap<Checkpoint, Vec<Time>> = BTreeMap::new();
        for (vote, at) in votes.iter().filter(|(vote, _)| vote.is_finalize()) {
            times.entry(vote.target()).or_default().push(*at);
        }
        let (mut finalized, mut later) = (BTreeMap::new(), Time(u64::MAX));
        for (checkpoint, mut times) in times.into_iter().rev() {
            times.sort();
            if let Some(&complete) = times.get(needed.saturating_sub(1)) {
                finalized.insert(checkpoint, (complete, later));
                later = later.min(complete);
            }
        }
        Self { finalized, ended: endings(run, place, &seen, &votes, needed), blind: needed == 0 }
    }

    fn have_ended(&self, round: Round, at: Time) -> bool {
        self.blind || self.ended.range(round..).next().is_some_and(|(_, &ended)| ended <= at)
    }

    fn have_finalized(&self, block: Checkpoint, at: Time) -> bool {
        let own = self.finalized.get(&block).map(|&(complete, _)| complete);
        let later = self.finalized.range(block..).find(|(other, _)| other.round > block.round);
        let later = later.map(|(_, &(complete, later))| complete.min(later));
        self.blind || own.into_iter().chain(later).any(|complete| complete <= at)
    }
}

/// When `needed` of the `seen` had first cast one vote in each round, or in a later one. `None` stands for a skip.
fn endings(
    run: &Run,
    place: usize,
    seen: &BTreeSet<ValidatorId>,
    votes: &[(&Vote, Time)],
    needed: usize,
) -> BTreeMap<Round, Time> {
    let mut skips = BTreeMap::new();
    for (tag, entry) in run.tagged_entries() {
        if let Fact::VotedToSkip(round) = &entry.fact
            && seen.contains(&entry.validator)
            && run.sets.place_of(tag) == place
        {
            skips.entry((*round, entry.validator)).or_insert(entry.at);
        }
    }
    let mut times: BTreeMap<(Round, Option<&Vote>), Vec<Time>> = BTreeMap::new();
    skips.into_iter().for_each(|((round, _), at)| times.entry((round, None)).or_default().push(at));
    for &(vote, at) in votes {
        times.entry((vote.target().round, Some(vote))).or_default().push(at);
    }
    let (mut ended, mut earliest) = (BTreeMap::new(), Time(u64::MAX));
    for ((round, _), mut times) in times.into_iter().rev() {
        times.sort();
        earliest = times.get(needed.saturating_sub(1)).map_or(earliest, |&complete| complete.min(earliest));
        ended.insert(round, earliest);
    }
    ended
}

/// S5, among different votes in order of their target numbers. If any two conflict, then some vote
/// shares its target with the one before it, or has a lower source.
fn conflict<'a>(votes: &[Cast<'a>]) -> Option<(&'a Vote, &'a Vote)> {
    votes.windows(2).map(|pair| (pair[0].1, pair[1].1)).find(|(first, second)| {
        let (first, second) = (first.span(), second.span());
        first.target == second.target || second.source < first.source
    })
}
