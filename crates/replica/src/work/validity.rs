//! Whether a block is valid, which depends on its parent's state, its header and its body's bytes.
//!
//! Bodies are executed piecemeal: ahead of their headers, on other threads, and while they are being
//! cut. None of that bookkeeping is trusted. An [`Execution`] records the [`Inputs`] that it really
//! consumed, nothing outside this file can change them, and [`Finished::validate`] is the only way
//! to a [`Valid`] block. Work that is mislaid or mixed up can therefore only be wasted.

use bytes::Bytes;
use tessel_ledger::{Draft, Executed, Pool, State};
use tessel_network::shards::{Part, Shard};
use tessel_protocol::{Body, Chain, Checkpoint, Header, PartRef, Slot, ValidatorId};

/// All that the result of an execution depends on. The parent's hash commits to its state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Inputs {
    pub parent: Checkpoint,
    pub slot: Slot,
    pub parts: Vec<PartRef>,
}

impl Inputs {
    pub fn of(header: &Header) -> Self {
        Self { parent: header.parent, slot: header.slot, parts: header.parts.clone() }
    }

    /// Whether more parts, or none, would turn these inputs into `later`.
    pub fn lead_to(&self, later: &Self) -> bool {
        (self.parent, self.slot) == (later.parent, later.slot) && later.parts.starts_with(&self.parts)
    }
}

/// The first parts of a body, executed.
#[derive(Clone)]
pub struct Execution {
    parent: Checkpoint,
    parts: Vec<Part>,
    draft: Box<Draft>,
}

impl Execution {
    /// Starts a child of `parent` (`None` for the genesis), unless that commits to another state.
    pub fn start(chain: &Chain, parent: Option<&Header>, state: &State, slot: Slot) -> Option<Self> {
        let (checkpoint, committed) = match parent {
            Some(header) => (header.checkpoint(), header.state),
            None => (chain.origin(), chain.genesis().state),
        };
        let draft = (state.summary() == committed).then(|| Draft::new(state, chain, slot))?;
        Some(Self { parent: checkpoint, parts: Vec::new(), draft: Box::new(draft) })
    }

    pub fn inputs(&self) -> Inputs {
        let parts = self.parts.iter().map(Part::name).collect();
        Inputs { parent: self.parent, slot: self.draft.slot(), parts }
    }

    pub fn transfers(&self) -> usize {
        self.draft.transfers()
    }

    /// Executes the next parts and checks their signatures. Nothing is left if one is invalid.
    pub fn apply(mut self, chain: &Chain, parts: Vec<Part>) -> Option<Self> {
        parts.iter().try_for_each(|part| self.draft.apply(part.bytes(), chain)).ok()?;
        self.parts.extend(parts);
        Some(self)
    }

    /// Executes up to `most_bytes` of the pool's transfers, whose signatures were checked on admission.
    pub fn cut(mut self, pool: &Pool, most_bytes: usize) -> Cut {
        let bytes = pool.fill(&mut self.draft, most_bytes);
        Cut { execution: self, bytes }
    }

    /// Hashes what has changed so far, which leaves [`Self::finish`] less to do.
    pub fn settle(&mut self) {
        self.draft.settle();
    }

    pub fn finish(self) -> Finished {
        Finished { inputs: self.inputs(), parts: self.parts, executed: self.draft.finish() }
    }
}

/// An execution whose newest part has no name yet.
pub struct Cut {
    execution: Execution,
    bytes: Bytes,
}

impl From<Execution> for Cut {
    fn from(execution: Execution) -> Self {
        Self { execution, bytes: Bytes::new() }
    }
}

impl Cut {
    /// The length of the new part, which may be empty.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Names a part that needs no shards.
    pub fn keep(self) -> Execution {
        let Self { mut execution, bytes } = self;
        execution.parts.extend((!bytes.is_empty()).then(|| Part::new(bytes)));
        execution
    }

    /// Names the part, and gives its shards with their relays.
    pub fn spread(self, chain: &Chain, proposer: ValidatorId) -> (Execution, Vec<(ValidatorId, Shard)>) {
        let Self { mut execution, bytes } = self;
        let (part, shards) = Part::with_shards(chain, execution.draft.slot(), proposer, bytes);
        execution.parts.push(part);
        (execution, shards)
    }
}

/// A whole body, executed.
pub struct Finished {
    inputs: Inputs,
    parts: Vec<Part>,
    executed: Executed,
}

impl Finished {
    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    pub fn executed(&self) -> &Executed {
        &self.executed
    }

    /// A block is valid if its header names exactly what was executed, and exactly what came of it.
    pub fn validate(self, header: &Header) -> Option<Valid> {
        let Self { inputs, parts, executed } = self;
        let is_valid = inputs == Inputs::of(header) && executed.matches(header);
        is_valid.then(|| Valid { checkpoint: header.checkpoint(), parts, executed })
    }
}

/// A valid block's body, and what it leads to.
#[derive(Clone)]
pub struct Valid {
    checkpoint: Checkpoint,
    parts: Vec<Part>,
    executed: Executed,
}

impl Valid {
    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    pub fn body(&self) -> Body {
        self.parts.iter().map(|part| part.bytes().clone()).collect()
    }

    pub fn executed(&self) -> &Executed {
        &self.executed
    }
}

#[cfg(test)]
mod tests;
