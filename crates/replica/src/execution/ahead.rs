//! Executing a body's parts as they come, so that little is left once it is whole.

use std::collections::BTreeMap;

use tessel_protocol::{Round, Time};

use crate::chain::Blocks;
use crate::context::Context;
use crate::work::{Begun, Prefix, Task};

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

    /// How long workers have had a round's parts.
    pub fn spent_ms(&self, round: Round) -> u64 {
        self.rounds.get(&round).map_or(0, |start| start.spent_ms)
    }

    pub(super) fn running(&self) -> Option<Round> {
        self.running.map(|(round, _)| round)
    }

    /// The work so far, for the round's whole body.
    pub(super) fn take(&mut self, round: Round) -> Option<Begun> {
        let start = self.rounds.get_mut(&round)?;
        start.is_over = true;
        start.begun.take()
    }

    /// Only the newest executed block's child is begun, so the parts of a coming round never hold up the present one's block.
    pub(super) fn begin_next(&mut self, cx: &mut Context, blocks: &Blocks) {
        let parent = blocks.newest_executed();
        let round = blocks.round().max(parent.round + 1);
        if let Some(start) = self.rounds.get_mut(&round).filter(|it| !it.is_over)
            && let Some(prefix) = start.due.take_if(|it| it.parent == parent)
            && let Some(execution) = blocks.start_child(&cx.chain, parent, prefix.beat)
        {
            let execution = execution.after(start.begun.clone());
            if execution.parts_done(&prefix.parts) < prefix.parts.len() {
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
