//! Which body to execute next.
//!
//! Invariant: at most one job at a time works on a full block, or a preview, that no certificate vouches
//! for. Any steward can make up one that takes half a second to check, and an honest leader's block
//! waits for that one job at most. Certified blocks, and small ones, go to a worker at once.
//!
//! Nothing here decides whether a block is valid. That is `work::validity`.

use std::sync::Arc;

use tessel_consensus::Size;
use tessel_network::shards::Part;
use tessel_protocol::{Checkpoint, Header};

use crate::chain::{Block, Blocks, Place};
use crate::context::Context;
use crate::message::size_of;
use crate::notice::Notice;
use crate::work::{Execution, Inputs, Task};

#[derive(Default)]
pub struct Executor {
    /// Some preview's first parts, executed.
    resting: Option<Execution>,
    /// The last preview that had an invalid part.
    spoiled: Option<Inputs>,
    uncertified: Option<Running>,
}

#[derive(PartialEq)]
enum Running {
    Preview(Inputs),
    Block(Checkpoint),
}

impl Executor {
    /// Starts on the blocks that are ready: all that are sure to be needed, and the newest of the others.
    pub fn execute_blocks(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        could_vote_for: impl Fn(&Context, &Header) -> bool,
    ) {
        let is_sure =
            |block: &&Block| block.place >= Place::Justified || size_of(&block.header) == Size::Small;
        let (sure, doubtful): (Vec<_>, Vec<_>) = blocks.ready().partition(is_sure);
        sure.into_iter().for_each(|block| _ = self.start(cx, blocks, block));
        if self.uncertified.is_none()
            && let Some(block) = doubtful.into_iter().rfind(|block| could_vote_for(cx, &block.header))
        {
            self.uncertified = self.start(cx, blocks, block).map(Running::Block);
        }
    }

    fn start(&mut self, cx: &mut Context, blocks: &Blocks, block: &Block) -> Option<Checkpoint> {
        let (header, whole) = (Arc::clone(&block.header), Inputs::of(&block.header));
        if matches!(&self.uncertified, Some(Running::Preview(inputs)) if inputs.lead_to(&whole)) {
            return None;
        }
        let previewed = self.resting.take_if(|execution| execution.inputs().lead_to(&whole));
        let execution = previewed.or_else(|| blocks.start_child(&cx.chain, header.parent, header.slot))?;
        let parts = block.parts()?.split_off(execution.inputs().parts.len());
        cx.notify(Notice::Executing { checkpoint: block.checkpoint, proposer: header.proposer });
        cx.work(Task::Execute { execution, parts, header });
        Some(block.checkpoint)
    }

    /// A block's job is back.
    pub fn executed(&mut self, checkpoint: Checkpoint) {
        self.uncertified.take_if(|running| *running == Running::Block(checkpoint));
    }

    /// Goes on with the previewed `parts` of the head's child in the very next slot.
    pub fn execute_preview(&mut self, cx: &mut Context, blocks: &Blocks, mut parts: Vec<Part>) {
        let (parent, names) = (blocks.head(), parts.iter().map(Part::name).collect());
        let reached = Inputs { parent, slot: parent.slot + 1, parts: names };
        let is_spoiled = self.spoiled.as_ref().is_some_and(|spoiled| spoiled.lead_to(&reached));
        if parts.is_empty() || self.uncertified.is_some() || is_spoiled || !blocks.may_execute() {
            return;
        }
        self.resting.take_if(|execution| !execution.inputs().lead_to(&reached));
        let parts = parts.split_off(self.resting.as_ref().map_or(0, |done| done.inputs().parts.len()));
        if !parts.is_empty()
            && let Some(execution) =
                self.resting.take().or_else(|| blocks.start_child(&cx.chain, parent, reached.slot))
        {
            self.uncertified = Some(Running::Preview(reached));
            cx.work(Task::Apply { execution, parts });
        }
    }

    /// A preview's job is back, with nothing if one of its parts was invalid.
    pub fn previewed(&mut self, execution: Option<Execution>) {
        if let (Some(Running::Preview(inputs)), None) = (self.uncertified.take(), &execution) {
            self.spoiled = Some(inputs);
        }
        self.resting = execution;
    }

    /// Lets go of a preview whose header is more than a slot late.
    pub fn enter(&mut self, cx: &Context) {
        self.resting.take_if(|execution| execution.inputs().slot + 1 < cx.slot());
    }
}

#[cfg(test)]
mod tests;
