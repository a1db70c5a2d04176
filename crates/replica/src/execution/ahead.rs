//! Executing a body's parts as they come, so that little is left once it is whole.

use std::collections::BTreeMap;

use tessel_protocol::{Round, Time};

use crate::chain::{Block, Blocks};
use crate::context::Context;
use crate::message::Ahead;
use crate::work::{Begun, Execution, Prefix, Task};

/// For the rounds near the present one.
#[derive(Default)]
pub struct HeadStarts {
    rounds: BTreeMap<Round, HeadStart>,
    /// The one round that a worker has, and since when.
    running: Option<(Round, Time)>,
}

#[derive(Default)]
struct HeadStart {
    /// The parts that are here, if no worker has had them all.
    due: Option<Prefix>,
    begun: Option<Begun>,
    spent_ms: u64,
    /// Of all the parts that have gone to a worker, whether or not the leader has given them up since.
    spent_bytes: usize,
    /// The whole body has gone to a worker, or a part was invalid.
    is_over: bool,
}

impl HeadStarts {
    pub fn on_prefix(&mut self, prefix: Prefix) {
        let round = prefix.round;
        self.rounds.entry(round).or_default().due = Some(prefix);
    }

    pub fn on_begun(&mut self, cx: &Context, begun: Option<Begun>) {
        if let Some((round, since)) = self.running.take()
            && let Some(start) = self.rounds.get_mut(&round)
        {
            start.is_over |= begun.is_none();
            start.spent_ms += cx.now.since(since);
            start.begun = begun;
        }
    }

    /// How long workers have had those parts of a round that its body begins with.
    pub fn spent_ms(&self, round: Round) -> u64 {
        self.rounds.get(&round).map_or(0, |start| start.spent_ms)
    }

    pub(super) fn running(&self) -> Option<Round> {
        self.running.map(|(round, _)| round)
    }

    /// Adds the work so far, for the round's whole body. Parts that its leader gave up say nothing of this node's speed.
    pub(super) fn hand_over(&mut self, execution: Execution, block: &Block) -> Execution {
        let Some(start) = self.rounds.get_mut(&block.header.round) else { return execution };
        let execution = execution.after(start.begun.take());
        start.is_over = true;
        if block.body.as_ref().is_none_or(|body| execution.bytes_done(body) == 0) {
            start.spent_ms = 0;
        }
        execution
    }

    /// Only the newest executed block's child is begun, so the parts of a coming round never hold up the present one's block.
    pub(super) fn begin_next(&mut self, cx: &mut Context, blocks: &Blocks) {
        let parent = blocks.newest_executed();
        let round = blocks.round().max(parent.round + 1);
        if let Some(start) = self.rounds.get_mut(&round).filter(|it| !it.is_over)
            && let Some(mut prefix) = start.due.take_if(|it| it.parent == parent)
            && let Some(execution) = blocks.start_child(&cx.chain, parent, prefix.beat)
        {
            let execution = execution.after(start.begun.clone());
            let done = execution.parts_done(&prefix.parts);
            // Only the join shows whether parts are the body's, so any beyond what a leader may send ahead wait for that.
            let affordable = prefix.parts[done..].iter().take_while(|part| {
                start.spent_bytes += part.name().size();
                start.spent_bytes <= Ahead::MOST_BYTES
            });
            prefix.parts.truncate(done + affordable.count());
            if done < prefix.parts.len() {
                start.spent_ms *= u64::from(done > 0);
                (start.begun, self.running) = (None, Some((round, cx.now)));
                cx.work(Task::Begin { execution, prefix });
            }
        }
    }

    /// A round has begun. The block of the last may still be on its way.
    pub fn enter(&mut self, round: Round) {
        self.rounds.retain(|kept, _| *kept + 1 >= round);
    }
}
