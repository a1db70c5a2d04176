//! Which body to execute next. Certified blocks go at once, and the others through `ahead`.

use std::sync::Arc;

use tessel_consensus::{Size, timetable};
use tessel_protocol::{Checkpoint, Header};

use crate::advancing::PATIENCE;
use crate::blocks::{Block, Place, Stage};
use crate::disk::Synced;
use crate::message::size_of;
use crate::work::Task;
use crate::work::Valid;
use crate::{Event, Replica};

impl Replica {
    /// Starts on each whole block whose parent's state is at hand, and then on the next preview.
    pub(crate) fn execute(&mut self) {
        // Each executed block holds its state until it is reported, so a slow disk must slow this too.
        if self.blocks.root.height() > self.reported.height() + PATIENCE {
            return;
        }
        let is_ready = |block: &Block| {
            block.place > Place::Loose
                && matches!(block.stage, Stage::Waiting)
                && block.is_whole()
                && self.blocks.state_at(block.header.parent).is_some()
        };
        let ready = self.blocks.tree.values().filter(|block| is_ready(block));
        let (sure, doubtful): (Vec<_>, Vec<_>) = ready
            .map(|block| (block.place, Arc::clone(&block.header)))
            .partition(|(place, header)| *place >= Place::Justified || size_of(header) == Size::Small);
        for (_, header) in sure {
            self.start_executing(header);
        }
        if !self.ahead.is_busy()
            && let Some((_, header)) = doubtful.into_iter().rfind(|(_, header)| self.could_vote_for(header))
            && let Some(checkpoint) = self.start_executing(header)
        {
            self.ahead.checking_block(checkpoint);
        }
        let head = self.blocks.head();
        let start = |slot| self.blocks.start_child(&self.cx.chain, head, slot);
        if let Some((execution, parts)) = self.ahead.next_parts(head, start) {
            self.cx.work(Task::Apply { execution, parts });
        }
    }

    fn could_vote_for(&mut self, header: &Header) -> bool {
        self.cx.now >= timetable::at(&self.cx.chain, header.slot, timetable::VOTE_FROM) && self.wants(header)
    }

    fn start_executing(&mut self, header: Arc<Header>) -> Option<Checkpoint> {
        if self.ahead.is_working_on(&header) {
            return None;
        }
        let start = || self.blocks.start_child(&self.cx.chain, header.parent, header.slot);
        let (execution, checkpoint) = (self.ahead.hand_over(&header).or_else(start)?, header.checkpoint());
        let block = self.blocks.tree.get_mut(&checkpoint)?;
        let parts = block.parts()?.split_off(execution.inputs().parts.len());
        block.stage = Stage::Executing;
        self.cx.work(Task::Execute { execution, parts, header });
        Some(checkpoint)
    }

    pub(crate) fn on_invalid(&mut self, checkpoint: Checkpoint) {
        self.ahead.block_checked(checkpoint);
        if let Some(block) = self.blocks.tree.get_mut(&checkpoint) {
            block.stage = Stage::Invalid;
            self.cx.emit(Event::Invalid { checkpoint });
        }
    }

    /// S7: a valid block goes to the disk at once, so that the sync overlaps the justify round.
    pub(crate) fn on_valid(&mut self, valid: Valid) {
        let checkpoint = valid.checkpoint();
        self.ahead.block_checked(checkpoint);
        let Some(block) = self.blocks.tree.get_mut(&checkpoint) else { return };
        let (header, transfers) = (Arc::clone(&block.header), Arc::clone(&valid.executed().transfers));
        self.disk.batch_then(Synced::Block(checkpoint)).block(Arc::clone(&header), valid.body(), transfers);
        valid.parts().iter().for_each(|part| block.fill(part));
        block.stage = Stage::Valid(valid);
        self.cx.emit(Event::Block { checkpoint, parent: header.parent });
    }
}
