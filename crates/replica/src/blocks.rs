//! The tree of blocks between the last applied one and the newest proposals.
//!
//! Two frontiers move through it. The *anchor* is the last header known to be final, which takes
//! only certificates. The *root* is the last final block that has been executed, which takes bodies
//! too. They differ only while a node is catching up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_ledger::{Executed, State};
use tessel_network::shards::Part;
use tessel_protocol::{Body, Chain, Checkpoint, Header, Height, PartRef, Slot, Vote};

use crate::work::{Execution, Valid};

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

pub struct Block {
    pub header: Arc<Header>,
    pub place: Place,
    pub stage: Stage,
    /// It came signed by its proposer and in time, so it may be voted for.
    pub proposed: bool,
    parts: Vec<Option<Part>>,
}

impl Block {
    pub fn link(&self, checkpoint: Checkpoint) -> Vote {
        Vote::Justify { source: self.header.parent, target: checkpoint }
    }

    pub fn is_whole(&self) -> bool {
        self.parts.iter().all(Option::is_some)
    }

    pub fn is_only_a_header(&self) -> bool {
        matches!(self.stage, Stage::Waiting) && self.parts.iter().all(Option::is_none)
    }

    pub fn parts(&self) -> Option<Vec<Part>> {
        self.parts.iter().cloned().collect()
    }

    pub fn body(&self) -> Option<Body> {
        self.parts.iter().map(|part| Some(part.as_ref()?.bytes().clone())).collect()
    }

    pub fn missing_parts(&self) -> Vec<PartRef> {
        let parts = self.header.parts.iter().zip(&self.parts);
        parts.filter(|(_, held)| held.is_none()).map(|(part, _)| *part).collect()
    }

    pub fn part(&self, name: &PartRef) -> Option<&Part> {
        self.parts.iter().flatten().find(|part| part.name() == *name)
    }

    /// Takes a part, if the header names it.
    pub fn fill(&mut self, part: &Part) {
        let places = self.header.parts.iter().zip(&mut self.parts);
        places.filter(|(name, _)| **name == part.name()).for_each(|(_, held)| *held = Some(part.clone()));
    }

    pub fn executed(&self) -> Option<&Executed> {
        match &self.stage {
            Stage::Valid(valid) => Some(valid.executed()),
            _ => None,
        }
    }
}

pub struct Blocks {
    pub anchor: Tip,
    pub root: Tip,
    /// The state at the root.
    pub state: State,
    /// Blocks of slots after the root's. A parent always sorts before its children.
    pub tree: BTreeMap<Checkpoint, Block>,
    /// Blocks from the root on that are synced.
    pub stored: BTreeSet<Checkpoint>,
    /// S7: those of them whose certificate is synced too.
    pub kept: BTreeSet<Checkpoint>,
}

impl Blocks {
    pub fn new(anchor: Tip, root: Tip, state: State) -> Self {
        let kept = BTreeSet::from([root.checkpoint]);
        Self { anchor, root, state, tree: BTreeMap::new(), stored: kept.clone(), kept }
    }

    /// Adds a well-formed header whose parent's certificate has been verified.
    pub fn insert(&mut self, checkpoint: Checkpoint, header: Arc<Header>) -> &mut Block {
        self.tree.entry(checkpoint).or_insert_with(|| Block {
            parts: vec![None; header.parts.len()],
            header,
            place: Place::Loose,
            stage: Stage::Waiting,
            proposed: false,
        })
    }

    /// S2: whether a header continues the anchor, or a linked header after it.
    pub fn links(&self, header: &Header) -> bool {
        if header.parent == self.anchor.checkpoint {
            return header.extends(self.anchor.header.as_deref());
        }
        self.tree.get(&header.parent).is_some_and(|parent| {
            matches!(parent.place, Place::Linked | Place::Justified) && header.extends(Some(&parent.header))
        })
    }

    /// The state after a block, if it has been executed.
    pub fn state_at(&self, checkpoint: Checkpoint) -> Option<&State> {
        if checkpoint == self.root.checkpoint {
            return Some(&self.state);
        }
        self.tree.get(&checkpoint)?.executed().map(|executed| &executed.state)
    }

    /// Starts executing a child of a block that has been executed.
    pub fn start_child(&self, chain: &Chain, parent: Checkpoint, slot: Slot) -> Option<Execution> {
        let header = match self.tree.get(&parent) {
            Some(block) => Some(&*block.header),
            None => self.root.header.as_deref(),
        };
        Execution::start(chain, header, self.state_at(parent)?, slot)
    }

    pub fn final_at(&self, height: Height) -> Option<&Block> {
        self.tree.values().find(|block| block.place == Place::Final && block.header.height == height)
    }

    /// The highest justified checkpoint whose block is held and valid.
    pub fn head(&self) -> Checkpoint {
        let held = |block: &Block| block.place >= Place::Justified && block.executed().is_some();
        self.tree.iter().rev().find(|(_, block)| held(block)).map_or(self.root.checkpoint, |(head, _)| *head)
    }

    /// A block and its ancestors, newest first, as far as the tree has them.
    pub fn ancestry(&self, tip: Checkpoint) -> impl Iterator<Item = (Checkpoint, &Block)> {
        let get = |checkpoint: Checkpoint| self.tree.get(&checkpoint).map(|block| (checkpoint, block));
        std::iter::successors(get(tip), move |(_, block)| get(block.header.parent))
    }

    pub fn of_slot(&mut self, slot: Slot) -> impl Iterator<Item = &mut Block> {
        self.tree.values_mut().filter(move |block| block.header.slot == slot)
    }

    /// The blocks that are whole, with all their ancestors back to the root, oldest first.
    pub fn whole(&self) -> BTreeMap<Checkpoint, &Block> {
        let mut whole = BTreeMap::new();
        for (&checkpoint, block) in &self.tree {
            let parent = block.header.parent;
            if block.is_whole() && (parent == self.root.checkpoint || whole.contains_key(&parent)) {
                whole.insert(checkpoint, block);
            }
        }
        whole
    }

    /// The size of the justified blocks that wait only for a worker. It shrinks whatever peers do,
    /// so it is safe to stop fetching while it is large. Anything else may wait for ever.
    pub fn backlog_bytes(&self) -> u64 {
        let justified = self.whole().into_values().filter(|block| block.place >= Place::Justified);
        justified.filter(|block| block.executed().is_none()).map(|block| block.header.body_bytes()).sum()
    }

    /// The tree's invariants.
    pub fn check(&self) -> Result<(), String> {
        let require = |holds: bool, what: &str| if holds { Ok(()) } else { Err(what.to_owned()) };
        let (root, anchor) = (self.root.checkpoint, self.anchor.checkpoint);
        require(root.slot <= anchor.slot, "the root is past the anchor")?;
        let committed = self.root.header.as_ref().map(|header| header.state);
        require(committed.is_none_or(|state| state == self.state.summary()), "the root has another state")?;
        let mut proposed = self.tree.values().filter(|block| block.proposed);
        let mut seats = BTreeSet::new();
        let is_one_each = proposed.all(|block| seats.insert((block.header.slot, block.header.proposer)));
        require(is_one_each, "a steward has two proposals held for one slot")?;
        self.tree.iter().try_for_each(|(checkpoint, block)| {
            let Header { slot, parent, .. } = *block.header;
            let parent_place = self.tree.get(&parent).map(|parent| parent.place);
            let is_rooted = parent == anchor || parent_place.is_some_and(|place| place == Place::Justified);
            let placed = match block.place {
                Place::Loose => true,
                Place::Linked | Place::Justified => slot > anchor.slot && is_rooted,
                Place::Final => slot <= anchor.slot,
            };
            require(slot == checkpoint.slot && slot > root.slot, "it is not after the root")
                .and(require(placed, "it has no way to the anchor"))
                .and(require(block.executed().is_none() || block.is_whole(), "it is valid without a body"))
                .and(require(
                    !self.kept.contains(checkpoint) || block.place >= Place::Justified,
                    "it is kept",
                ))
                .map_err(|what| format!("the block of slot {slot}, which is {:?}: {what}", block.place))
        })
    }

    pub fn move_root(&mut self, root: Tip, state: State) {
        let slot = root.checkpoint.slot;
        self.tree.retain(|checkpoint, _| checkpoint.slot > slot);
        self.stored.retain(|checkpoint| checkpoint.slot >= slot);
        self.kept.retain(|checkpoint| checkpoint.slot >= slot);
        (self.root, self.state) = (root, state);
    }
}
