//! Checking bodies that no certificate vouches for yet.
//!
//! A proposer that already knows its parent spreads most of its body early, and names the parts in
//! previews. They are executed here as they come, so that only the last, small part stands between
//! the header and the vote. A preview promises nothing: if the header turns out different, the
//! block is executed from the start.
//!
//! Any steward can make up a full block that takes half a second to check. So only one job at a time
//! works on what is uncertified, and an honest leader's block waits for that one at most.

use std::collections::BTreeMap;

use tessel_network::shards::Part;
use tessel_protocol::{Checkpoint, Header, PartRef, Slot, ValidatorId};

use crate::work::{Execution, Inputs};

#[derive(Default)]
pub struct Ahead {
    /// One for each slot: that of the best steward known to be present.
    previews: BTreeMap<Slot, Preview>,
    /// Some preview's first parts, executed.
    resting: Option<Execution>,
    running: Option<Running>,
    /// The last preview that had an invalid part.
    spoiled: Option<Inputs>,
}

struct Preview {
    proposer: ValidatorId,
    /// Its list of parts only grows.
    named: Inputs,
    held: BTreeMap<PartRef, Part>,
}

#[derive(PartialEq)]
enum Running {
    Preview(Inputs),
    Block(Checkpoint),
}

impl Ahead {
    /// Takes a preview from the steward who is expected to propose. Says whether it is followed.
    pub fn follow(&mut self, proposer: ValidatorId, named: Inputs) -> bool {
        match self.previews.get_mut(&named.slot).filter(|preview| preview.proposer == proposer) {
            Some(preview) if preview.named.lead_to(&named) => preview.named = named,
            Some(_) => return false,
            None => {
                let slot = named.slot;
                let mut held = self.previews.remove(&slot).map(|earlier| earlier.held).unwrap_or_default();
                held.retain(|name, _| named.parts.contains(name));
                self.previews.insert(slot, Preview { proposer, named, held });
            }
        }
        true
    }

    pub fn fill(&mut self, slot: Slot, part: &Part) {
        if let Some(preview) = self.previews.get_mut(&slot)
            && preview.named.parts.contains(&part.name())
        {
            preview.held.insert(part.name(), part.clone());
        }
    }

    pub fn part(&self, slot: Slot, name: &PartRef) -> Option<&Part> {
        self.previews.get(&slot)?.held.get(name)
    }

    pub fn proposer(&self, slot: Slot) -> Option<ValidatorId> {
        self.previews.get(&slot).map(|preview| preview.proposer)
    }

    pub fn named(&self, slot: Slot) -> &[PartRef] {
        self.previews.get(&slot).map_or(&[], |preview| &preview.named.parts)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.previews.remove(&slot);
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.previews.retain(|previewed, _| *previewed >= slot);
        self.resting.take_if(|execution| execution.inputs().slot < slot);
    }

    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    /// Whether a block's first parts are being executed right now.
    pub fn is_working_on(&self, header: &Header) -> bool {
        matches!(&self.running, Some(Running::Preview(inputs)) if inputs.lead_to(&Inputs::of(header)))
    }

    /// Hands over whatever has been executed of a block, whose preview is then of no more use.
    pub fn hand_over(&mut self, header: &Header) -> Option<Execution> {
        if self.proposer(header.slot) == Some(header.proposer) {
            self.forget(header.slot);
        }
        self.resting.take_if(|execution| execution.inputs().lead_to(&Inputs::of(header)))
    }

    /// An uncertified block has gone to a worker. [`Self::block_checked`] must follow.
    pub fn checking_block(&mut self, checkpoint: Checkpoint) {
        self.running = Some(Running::Block(checkpoint));
    }

    pub fn block_checked(&mut self, checkpoint: Checkpoint) {
        self.running.take_if(|running| *running == Running::Block(checkpoint));
    }

    /// The next parts of the preview that builds on `head`, with the execution to apply them to.
    /// [`Self::applied`] must follow.
    pub fn next_parts(
        &mut self,
        head: Checkpoint,
        start: impl FnOnce(Slot) -> Option<Execution>,
    ) -> Option<(Execution, Vec<Part>)> {
        let Preview { named, held, .. } = self.previews.get(&(head.slot + 1))?;
        let here = named.parts.iter().copied().take_while(|name| held.contains_key(name)).collect();
        let named = &Inputs { parts: here, ..*named };
        let is_spoiled = self.spoiled.as_ref().is_some_and(|it| it.lead_to(named));
        if self.running.is_some() || is_spoiled || named.parent != head || named.parts.is_empty() {
            return None;
        }
        self.resting.take_if(|execution| !execution.inputs().lead_to(named));
        let done = self.resting.as_ref().map_or(0, |execution| execution.inputs().parts.len());
        let parts: Vec<_> = named.parts[done..].iter().map_while(|name| held.get(name).cloned()).collect();
        if parts.is_empty() {
            return None;
        }
        let execution = self.resting.take().or_else(|| start(named.slot))?;
        let reached = Inputs { parts: named.parts[..done + parts.len()].to_vec(), ..*named };
        self.running = Some(Running::Preview(reached));
        Some((execution, parts))
    }

    /// Takes back an execution, or `None` if one of its new parts was invalid.
    pub fn applied(&mut self, execution: Option<Execution>) {
        if let (Some(Running::Preview(inputs)), None) = (self.running.take(), &execution) {
            self.spoiled = Some(inputs);
        }
        self.resting = execution;
    }
}

#[cfg(test)]
mod tests;
