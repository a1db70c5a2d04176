//! The one excuse for a final transfer whose client never gets a receipt.
//!
//! With shrunk limits, nodes prune a block seconds after it is final. The lab's chain has no archive,
//! so a client that comes later can only be told `history_unavailable`.

use tessel_protocol::{Round, Time, ValidatorId};
use tessel_replica::Limits;

use super::{Fate, History, Run};
use crate::record::{Answer, Entry, Fact, Reason, Reply};

/// Whether the node that last refused a transfer, which is in the block of `round`, truly said that it
/// lacks that block. If a node held the transfer and stayed up, it must never have had the block either.
pub(super) fn took_the_receipt(run: &Run, history: &History, fate: &Fate, round: Round) -> bool {
    let is_true = |refusal: &Answer| {
        refusal.reply == Reply::Refused(Reason::NoHistory)
            && (has_pruned(run, history, refusal, round) || skipped_at(run, refusal.node, round).is_some())
    };
    let is_blameless = |accepted: &Answer| run.forgets(accepted).is_some() || gave_up(run, accepted, round);
    run.scenario.limits != Limits::default()
        && fate.refusal.is_some_and(is_true)
        && fate.pending.is_none_or(is_blameless)
}

/// Whether the node had reported as many later blocks as it keeps, by the time of its answer.
fn has_pruned(run: &Run, history: &History, answer: &Answer, round: Round) -> bool {
    let tip = run.reports(answer.node).take_while(|&(at, _)| at <= answer.at).last();
    let later = round + 1..=tip.map_or(Round(0), |(_, block)| block.checkpoint.round);
    let count = history.blocks.iter().filter(|(block, _)| later.contains(&block.checkpoint.round)).count();
    run.scenario.keep_bodies.is_some_and(|keep| count >= keep as usize)
}

/// Whether the node passed the block by a snapshot, and told the waiting client so then.
fn gave_up(run: &Run, accepted: &Answer, round: Round) -> bool {
    skipped_at(run, accepted.node, round).is_some_and(|skipped| {
        run.record.answers.iter().any(|answer| {
            (answer.row, answer.node) == (accepted.row, accepted.node)
                && answer.reply == Reply::Refused(Reason::NoHistory)
                && answer.at <= skipped + run.slots_ms(1)
        })
    })
}

/// When the node first got to the block of `round` or past it, if that was by a snapshot.
fn skipped_at(run: &Run, node: ValidatorId, round: Round) -> Option<Time> {
    let (at, block) = run.reports(node).find(|(_, block)| block.checkpoint.round >= round)?;
    let skip = Entry { at, validator: node, fact: Fact::Skipped(block.height) };
    run.record.entries.contains(&skip).then_some(at)
}
