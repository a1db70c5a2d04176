//! Telling validators what this node holds. They count copies by its word, and earlier releases prune on it.
//! So it first looks whether an era's files are there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tessel_protocol::{Height, Time, ValidatorId};

use super::History;
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::Era;
use crate::interface::{Recipients, Step};
use crate::message::{Holding, Message, Piece};
use crate::peers::Answer;
use crate::work::Task;

/// A look counts for so long, which bounds what peers can make a node read.
const FRESH_SLOTS: u32 = 64;
/// Requests beyond so many go unanswered, and are sent again.
const MOST_WAITING: usize = 16_384;

#[derive(Default)]
pub(super) struct Vouching {
    looked_at: BTreeMap<Era, Time>,
    /// While there are any, a worker looks over one of their eras.
    waiting: BTreeSet<(Era, ValidatorId)>,
}

impl History {
    /// Tells a validator what this node has synced of some heights, and whether it keeps them for good.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        heights: Range<Height>,
    ) {
        if heights.is_empty() || !cx.peers.may_answer(from, Answer::Holding) {
            return;
        }
        let (era, Vouching { looked_at, waiting }) = (Era::of(&cx.limits, heights.start), &mut self.vouching);
        let is_fresh = |at: &Time| cx.now.distance_to(*at) <= FRESH_SLOTS * cx.chain.slot_duration();
        let permits_pruning = heights == era.heights()
            && heights.end <= blocks.reported().height() + 1
            && self.stock.keeps(era.heights())
            && self.stock.held().overlaps(&heights);
        if !permits_pruning || looked_at.get(&era).is_some_and(is_fresh) {
            return self.tell(cx, blocks, from, heights, true);
        }
        if waiting.is_empty() {
            cx.work(Task::LookOver(blocks.store().clone(), era));
        }
        if waiting.len() < MOST_WAITING {
            waiting.insert((era, from));
        }
    }

    /// A store that cannot say where an era's bodies are is no keeper of them.
    pub fn on_looked_over(&mut self, cx: &mut Context, blocks: &Blocks, era: Era, is_known: bool) -> Step {
        self.take_stock(cx, blocks)?;
        self.vouching.looked_at.extend(is_known.then_some((era, cx.now)));
        let [first, next] = [era, era.next()].map(|era| (era, ValidatorId(0)));
        for (_, asker) in Vec::from_iter(self.vouching.waiting.extract_if(first..next, |_| true)) {
            self.tell(cx, blocks, asker, era.heights(), is_known);
        }
        let waiting = &self.vouching.waiting;
        if let Some(&(era, _)) = waiting.range(next..).chain(waiting).next() {
            cx.work(Task::LookOver(blocks.store().clone(), era));
        }
        Ok(())
    }

    fn tell(
        &self,
        cx: &mut Context,
        blocks: &Blocks,
        to: ValidatorId,
        heights: Range<Height>,
        may_vouch: bool,
    ) {
        let is_kept = may_vouch && self.stock.keeps(heights.clone());
        let holding = Holding::of(&self.stock.held_now(blocks.store()), heights, is_kept);
        cx.send(Recipients::One(to), Message::Pieces(vec![Piece::Holding(holding)]));
    }
}
