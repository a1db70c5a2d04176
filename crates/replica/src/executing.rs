//! Which body to execute next. Certified blocks go at once, and the others through `ahead`.

use std::sync::Arc;

use tessel_consensus::{Size, timetable};
use tessel_protocol::{Checkpoint, Header};

use crate::Replica;
use crate::chain::Place;
use crate::message::size_of;
use crate::work::Task;
use crate::work::Valid;

impl Replica {
    /// Starts on each whole block whose parent's state is at hand, and then on the next preview.
    pub(crate) fn execute(&mut self) {
        if !self.blocks.may_execute() {
            return;
        }
        let ready = self.blocks.ready();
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
        let block = self.blocks.get(&checkpoint)?;
        let parts = block.parts()?.split_off(execution.inputs().parts.len());
        self.blocks.on_executing(checkpoint);
        self.cx.work(Task::Execute { execution, parts, header });
        Some(checkpoint)
    }

    pub(crate) fn on_invalid(&mut self, checkpoint: Checkpoint) {
        self.ahead.block_checked(checkpoint);
        self.blocks.on_invalid(&mut self.cx, checkpoint);
    }

    pub(crate) fn on_valid(&mut self, valid: Valid) {
        self.ahead.block_checked(valid.checkpoint());
        self.blocks.on_valid(&mut self.cx, valid);
    }
}
