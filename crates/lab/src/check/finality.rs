//! Promise 1: what honest nodes reported final is one chain, and a quorum made it so.

use std::collections::{BTreeMap, BTreeSet};

use tessel_protocol::{Chain, Checkpoint, Height, Time, ValidatorId};

use super::{Findings, Promise, Run, Signatures, validity::Room};
use crate::epochs::Epochs;
use crate::record::{Block, Fact};
use crate::scenario::Action;

/// The blocks that honest nodes reported final.
pub struct History {
    /// In order, each with when it was first reported. After a fork, the longest branch.
    pub blocks: Vec<(Block, Time)>,
    pub epochs: Epochs,
    /// Two blocks that cannot both be ancestors of anything.
    pub fork: Option<[Checkpoint; 2]>,
    /// Whether some honest node has said that it stopped because of a fork.
    pub(super) halted: bool,
    reported: BTreeSet<Checkpoint>,
    /// The earlier epoch of the two blocks of `fork`.
    forked_by: u32,
}

impl History {
    pub(super) fn new(run: &Run, chain: &Chain) -> Self {
        let mut first_reports = BTreeMap::new();
        let mut halted = false;
        for entry in run.honest_entries() {
            match entry.fact {
                Fact::Finalized(block) => {
                    let key = (block.height, block.checkpoint);
                    let (_, at) = first_reports.entry(key).or_insert((block, entry.at));
                    *at = entry.at.min(*at);
                }
                Fact::Accused { fork, .. } => halted |= fork,
                _ => {}
            }
        }
        let reported = first_reports.keys().map(|&(_, checkpoint)| checkpoint).collect();
        let (mut blocks, mut fork, mut forked_by) = (Vec::<(Block, Time)>::new(), None, 0);
        for (block, at) in first_reports.into_values().rev() {
            match blocks.last() {
                Some((later, _)) if !precedes(&block, later) => {
                    (fork, forked_by) =
                        (Some([block.checkpoint, later.checkpoint]), block.epoch.min(later.epoch))
                }
                _ if block.height == Height(1) && block.parent != chain.origin() => {
                    (fork, forked_by) = (Some([chain.origin(), block.checkpoint]), 0);
                }
                _ => blocks.push((block, at)),
            }
        }
        blocks.reverse();
        Self { blocks, epochs: Epochs::of(chain, run.record), fork, halted, reported, forked_by }
    }

    /// The block with this checkpoint, if it is one of [`Self::blocks`].
    pub(super) fn block(&self, checkpoint: Checkpoint) -> Option<&Block> {
        let place = self.blocks.binary_search_by_key(&checkpoint, |(block, _)| block.checkpoint).ok()?;
        Some(&self.blocks[place].0)
    }

    /// Whether a block's body took three quarters of the room that its leader would fill. If its parent was
    /// never reported, it is taken to have had all that its beat allows.
    pub(super) fn is_full(&self, block: &Block) -> bool {
        let (chain, parent) = (self.epochs.of_block(block), self.block(block.parent));
        let parent = parent.filter(|it| it.epoch == block.epoch).map_or(chain.epoch().beat, |it| it.beat);
        let room = Room::after(chain, Some(parent));
        4 * block.body_bytes as usize >= 3 * room.usual(block.beat)
    }

    /// Whether a block with a finalize certificate is at odds with all that honest nodes reported.
    pub(super) fn contradicts(&self, block: Checkpoint) -> bool {
        let next = self.blocks.partition_point(|(known, _)| known.checkpoint.round < block.round);
        // Only a block at or before the next one's parent could be hidden by a gap in the reports.
        let passed_over = |(known, _): &(Block, Time)| {
            known.parent.round < block.round || self.reported.contains(&known.parent)
        };
        !self.reported.contains(&block) && self.blocks.get(next).is_some_and(passed_over)
    }

    pub(super) fn check(
        &self,
        run: &Run,
        signatures: &Signatures,
        offenders: &BTreeSet<ValidatorId>,
        findings: &mut Findings,
    ) {
        let set = run.sets.shared_up_to(self.forked_by);
        let count = set.count(|node| offenders.contains(&node));
        if let Some([a, b]) = self.fork.filter(|_| count < set.overlap()) {
            let detail =
                || format!("{a:?} and {b:?} are both final, yet only {count} signed conflicting votes");
            findings.violate(Promise::Finality, detail);
        }
        let mut own_reports = BTreeMap::new();
        for entry in run.honest_entries() {
            let Fact::Finalized(block) = &entry.fact else { continue };
            let (who, round, height) = (entry.validator, block.checkpoint.round, block.height);
            if !signatures.could_be_final(run.sets.places_in(block.epoch), block.checkpoint, entry.at) {
                let when = run.when(entry.at);
                let detail = || {
                    format!("validator {who} called round {round} final at {when}, with no quorum for that")
                };
                findings.violate(Promise::Finality, detail);
            }
            // Without a fork, no node can have reported two blocks of one height.
            if self.fork.is_some()
                && let Some((earlier, at)) = own_reports.insert((who, height), (block.checkpoint, entry.at))
                && earlier != block.checkpoint
                && at > disk_replaced(run, who)
            {
                findings.violate(Promise::Finality, || {
                    format!("validator {who} switched sides at height {height}")
                });
            }
        }
    }
}

/// Whether `block` could be an ancestor of `later`.
pub(super) fn precedes(block: &Block, later: &Block) -> bool {
    match later.height.0 - block.height.0 {
        0 => false,
        1 => later.parent == block.checkpoint,
        _ => block.checkpoint.round < later.parent.round,
    }
}

/// The last time that the scenario made a validator forget what it had reported.
pub(super) fn disk_replaced(run: &Run, validator: ValidatorId) -> Time {
    disks_replaced(run, validator).last().unwrap_or(Time(0))
}

pub(super) fn disk_replaced_between(run: &Run, validator: ValidatorId, from: Time, to: Time) -> bool {
    disks_replaced(run, validator).any(|at| from <= at + super::FAULT_SLACK_MS && at <= to)
}

pub(super) fn disks_replaced(run: &Run, validator: ValidatorId) -> impl Iterator<Item = Time> {
    let replaces = move |action: &Action| {
        matches!(action, Action::Wipe { .. } | Action::RestoreDisk { .. }) && action.names(validator)
    };
    let faults = run.scenario.faults.iter().filter(move |fault| replaces(&fault.action));
    faults.map(|fault| run.record.start + fault.at_ms())
}
