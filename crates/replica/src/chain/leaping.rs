//! Getting back to the head quickly after a start, however long nothing has been final.
//!
//! Only valid blocks are stored. So a start takes all but the newest for evicted, as they were before it, and has a worker
//! add them up from the root or from a *foothold,* a state that was saved on the way. The result is held to its header.
//! Nothing is reported from it: each block is still executed when it becomes final.

use std::sync::Arc;

use tessel_protocol::Checkpoint;

use super::advancing::trace_base;
use super::{Block, Blocks, Class, NEWEST_BLOCKS, Stage, Tip};
use crate::context::Context;
use crate::event::{Durable, Event};
use crate::work::{Landing, Leap, Leapt, Task};

/// A start executes this many, so that it has those that the rules are shown, and the parents of their rivals.
const EXECUTED_BLOCKS: usize = 2 * NEWEST_BLOCKS;
/// The job executes the first two of them itself, since the head's parent is always needed too.
const LANDING_BLOCKS: usize = 2;
const LEAST_PASSED_BLOCKS: usize = 8;
/// Between two footholds lie at least this many times the bodies that stay in memory, which makes 240 MB.
const FOOTHOLD_PREFETCHES: u64 = 20;
/// And ten times the size of a foothold, so that they add a tenth to the writes at most.
const FOOTHOLD_BYTES_PER_ACCOUNT: u64 = 480;

impl Blocks {
    /// Comes once, when the blocks on the disk have their places and none has been executed.
    pub(super) fn leap(&mut self, cx: &mut Context) {
        let is_stored = |block: &&Block| block.is_on_disk && self.is(Class::Whole, block);
        let stored = Vec::from_iter(self.of(Class::Placed).filter(is_stored).map(|block| block.checkpoint));
        let Some(&tip) = stored.last() else { return };
        let mut passed = Vec::from_iter(self.ancestry(tip).map(|block| Arc::clone(&block.header)));
        if passed.len() < EXECUTED_BLOCKS + LEAST_PASSED_BLOCKS {
            return;
        }
        passed.reverse();
        let mut executed = passed.split_off(passed.len() - EXECUTED_BLOCKS);
        let newest = Vec::from_iter(executed.iter().map(|header| header.checkpoint()));
        cx.emit(Event::Synced(Durable { blocks: stored.clone(), ..Durable::default() }));
        for checkpoint in stored {
            if !newest.contains(&checkpoint) {
                self.tree.update(checkpoint, |block| block.stage = Stage::Evicted);
            }
            self.stored.insert(checkpoint);
            self.note_kept(cx, checkpoint);
        }
        executed.truncate(LANDING_BLOCKS);
        newest[..LANDING_BLOCKS].iter().for_each(|&checkpoint| self.on_executing(checkpoint));
        cx.work(Task::Leap(Leap { store: self.store.clone(), state: self.state.clone(), passed, executed }));
    }

    pub fn on_leapt(&mut self, cx: &mut Context, Leapt { aims, landing }: Leapt) {
        // The root may have moved on, and bodies been pruned. If it is damage, executing each block will name it.
        let Some(Landing { base: (header, state), valid, read_bytes }) = landing else {
            let wait = |aim: Checkpoint| _ = self.tree.update(aim, |block| block.stage = Stage::Waiting);
            return aims.into_iter().for_each(wait);
        };
        let base = Tip::new(&cx.chain, Some(header));
        trace_base(cx, &base, &state);
        valid.into_iter().for_each(|valid| self.on_valid(cx, valid));
        self.unsaved_bytes += read_bytes;
    }

    /// Saves the state of the head's parent, once enough has been evicted. A quorum is locked on that block (S5).
    pub(super) fn save_foothold(&mut self, cx: &Context) {
        let least_bytes = FOOTHOLD_BYTES_PER_ACCOUNT * u64::from(self.state.summary().accounts);
        if self.unsaved_bytes >= least_bytes.max(FOOTHOLD_PREFETCHES * cx.limits.prefetch_bytes)
            && let Some(parent) = self.get(&self.head()).and_then(|head| self.get(&head.header.parent))
            && let Some(executed) = parent.executed()
        {
            let (height, state) = (parent.header.height, executed.state.clone());
            self.disk.batch().foothold(height, state);
            self.unsaved_bytes = 0;
        }
    }
}
