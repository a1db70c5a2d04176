//! Filling a block while its parent's votes are under way, so that the cut has only the latest transfers left to add.
//!
//! That takes transfers as they come, and not by fee. So it is used only if the block turns out to have room for all.

use tessel_ledger::Pool;
use tessel_protocol::{Round, Time};

use super::Validator;
use crate::chain::Blocks;
use crate::context::Context;
use crate::work::Execution;

const PAUSE_MS: u64 = 15;
/// What is added in one step.
const PART_BYTES: usize = 100_000;

#[derive(Default)]
pub(super) struct Drafting {
    execution: Option<Execution>,
    added: Time,
    /// The last round for which a block was cut.
    cut: Round,
}

impl Drafting {
    /// Hands over the work so far, for this round's cut.
    pub fn take(&mut self, round: Round) -> Option<Execution> {
        self.cut = round;
        self.execution.take()
    }
}

impl Validator {
    /// Begins a block if this validator leads the round after the newest executed one. Its slot is a guess.
    pub(super) fn begin_draft(&mut self, cx: &Context, blocks: &Blocks, pool: &Pool) {
        let parent = blocks.newest_executed();
        let round = parent.round + 1;
        let is_next =
            round >= blocks.round() && round > self.drafting.cut && self.rules.leader(round) == self.id();
        let header = blocks.header(parent).filter(|_| is_next && !pool.is_crowded());
        let beat = header.map(|it| cx.chain.beat_at(cx.now).max(cx.chain.beat_of(Some(it)) + 1));
        let fresh = beat.and_then(|beat| blocks.start_child(&cx.chain, parent, beat));
        let begun = self.drafting.execution.take();
        self.drafting.execution = fresh.map(|fresh| begun.filter(|it| it.is_like(&fresh)).unwrap_or(fresh));
    }

    /// Adds what has come to the pool meanwhile.
    pub fn add_to_draft(&mut self, cx: &Context, pool: &Pool) {
        if let Drafting { execution: Some(execution), added, .. } = &mut self.drafting
            && cx.now.distance_to(*added).as_millis() >= PAUSE_MS.into()
        {
            execution.fill_ahead(pool, PART_BYTES);
            *added = cx.now;
        }
    }
}
