//! One block in the tree: how far its header has come, and how far its body.

use std::sync::Arc;

use tessel_ledger::Executed;
use tessel_network::shards::Part;
use tessel_protocol::{Body, Chain, Checkpoint, Header, Height, PartRef, Vote};

use crate::work::Valid;

/// A place on the final chain. The genesis has no header.
#[derive(Clone)]
pub struct Tip {
    pub checkpoint: Checkpoint,
    pub header: Option<Arc<Header>>,
}

impl Tip {
    pub fn new(chain: &Chain, header: Option<Arc<Header>>) -> Self {
        Self { checkpoint: header.as_ref().map_or(chain.origin(), |header| header.checkpoint()), header }
    }

    pub fn height(&self) -> Height {
        self.header.as_ref().map_or(Height(0), |header| header.height)
    }
}

/// How much is known about a header's place in the chain. Each step includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// Its parent's certificate is verified, but an ancestor's header is missing.
    Loose,
    /// Certified links lead from the anchor to its parent.
    Linked,
    Justified,
    Final,
}

pub enum Stage {
    Waiting,
    Executing,
    Valid(Valid),
    Invalid,
}

/// Other parts only ever see one through a shared reference.
pub struct Block {
    pub checkpoint: Checkpoint,
    pub header: Arc<Header>,
    pub place: Place,
    pub stage: Stage,
    /// It came signed by its proposer and in time, so it may be voted for.
    pub proposed: bool,
    parts: Vec<Option<Part>>,
}

impl Block {
    pub(super) fn new(checkpoint: Checkpoint, header: Arc<Header>) -> Self {
        let parts = vec![None; header.parts.len()];
        Self { checkpoint, header, place: Place::Loose, stage: Stage::Waiting, proposed: false, parts }
    }

    /// S3: the vote that would justify it.
    pub fn link(&self) -> Vote {
        Vote::Justify { source: self.header.parent, target: self.checkpoint }
    }

    pub fn is_whole(&self) -> bool {
        self.parts.iter().all(Option::is_some)
    }

    pub fn parts(&self) -> Option<Vec<Part>> {
        self.parts.iter().cloned().collect()
    }

    pub fn missing_parts(&self) -> Vec<PartRef> {
        let parts = self.header.parts.iter().zip(&self.parts);
        parts.filter(|(_, held)| held.is_none()).map(|(name, _)| *name).collect()
    }

    pub fn part(&self, name: &PartRef) -> Option<&Part> {
        self.parts.iter().flatten().find(|part| part.name() == *name)
    }

    pub fn executed(&self) -> Option<&Executed> {
        match &self.stage {
            Stage::Valid(valid) => Some(valid.executed()),
            _ => None,
        }
    }

    pub(super) fn tip(&self) -> Tip {
        Tip { checkpoint: self.checkpoint, header: Some(Arc::clone(&self.header)) }
    }

    pub(super) fn is_only_a_header(&self) -> bool {
        matches!(self.stage, Stage::Waiting) && self.parts.iter().all(Option::is_none)
    }

    pub(super) fn body(&self) -> Option<Body> {
        self.parts.iter().map(|part| Some(part.as_ref()?.bytes().clone())).collect()
    }

    /// Takes a part, if the header names it.
    pub(super) fn fill(&mut self, part: &Part) {
        let places = self.header.parts.iter().zip(&mut self.parts);
        places.filter(|(name, _)| **name == part.name()).for_each(|(_, held)| *held = Some(part.clone()));
    }
}
