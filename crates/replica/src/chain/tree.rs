//! The blocks after the root, sorted into the classes that other parts ask for.
//!
//! Hours of blocks can be justified and not final, and each input is followed by a review. So nothing that a review
//! asks may walk them all. Every change goes through [`Tree::update`], which keeps the classes true.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;

use tessel_protocol::{Checkpoint, Hash, Header, Height, Round};

use super::{Block, Place, Stage};

#[derive(Debug, Clone, Copy)]
pub enum Class {
    /// Not justified.
    Open,
    /// Justified or final.
    Placed,
    /// Placed, with no child that is.
    Leaf,
    /// Without its body.
    Lacking,
    Executing,
    /// Placed, with its result in memory.
    Executed,
    /// Final, and not known to be valid.
    Unchecked,
    /// The first of a run of blocks that all wait, or are all evicted.
    Front,
    /// Whole, as are all its ancestors back to the root.
    Whole,
    /// Placed and whole like that, and not known to be valid.
    Backlog,
}

const CLASSES: [Class; 10] = {
    use Class::*;
    [Open, Placed, Leaf, Lacking, Executing, Executed, Unchecked, Front, Whole, Backlog]
};
const FIRST: Checkpoint = Checkpoint { round: Round(0), hash: Hash::ZERO };

#[derive(Default)]
struct Members {
    by_round: BTreeSet<Checkpoint>,
    by_height: BTreeSet<(Height, Checkpoint)>,
    body_bytes: u64,
}

pub struct Tree {
    root: Checkpoint,
    /// A parent always sorts before its children.
    blocks: BTreeMap<Checkpoint, Block>,
    /// Each block after its parent, which may be missing.
    links: BTreeSet<(Checkpoint, Checkpoint)>,
    classes: [Members; CLASSES.len()],
    visits: Cell<u64>,
}

impl Tree {
    pub fn new(root: Checkpoint) -> Self {
        Self {
            root,
            blocks: BTreeMap::new(),
            links: BTreeSet::new(),
            classes: Default::default(),
            visits: Cell::new(0),
        }
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    /// How often a block has been looked at.
    pub fn visits(&self) -> u64 {
        self.visits.get()
    }

    fn visit<'a>(&self, block: &'a Block) -> &'a Block {
        self.visits.set(self.visits.get() + 1);
        block
    }

    pub fn get(&self, checkpoint: &Checkpoint) -> Option<&Block> {
        self.blocks.get(checkpoint).map(|block| self.visit(block))
    }

    pub fn contains(&self, checkpoint: &Checkpoint) -> bool {
        self.blocks.contains_key(checkpoint)
    }

    /// In order of round, as is all that follows.
    pub fn range(&self, range: impl RangeBounds<Checkpoint>) -> impl DoubleEndedIterator<Item = &Block> {
        self.blocks.range(range).map(|(_, block)| self.visit(block))
    }

    pub fn of(&self, class: Class) -> impl DoubleEndedIterator<Item = &Block> {
        self.classes[class as usize].by_round.iter().filter_map(|checkpoint| self.get(checkpoint))
    }

    /// The last round before this one that has a block of the class.
    pub fn last_before(&self, class: Class, round: Round) -> Option<Round> {
        self.classes[class as usize]
            .by_round
            .range(..Checkpoint { round, ..FIRST })
            .next_back()
            .map(|it| it.round)
    }

    /// In order of height.
    pub fn at(&self, class: Class, heights: RangeInclusive<Height>) -> impl Iterator<Item = &Block> {
        let from = self.classes[class as usize].by_height.range((*heights.start(), FIRST)..);
        from.take_while(move |(height, _)| height <= heights.end()).filter_map(|(_, it)| self.get(it))
    }

    pub fn children(&self, parent: Checkpoint) -> impl Iterator<Item = &Block> {
        let from = self.links.range((parent, FIRST)..);
        from.take_while(move |(other, _)| *other == parent).filter_map(|(_, child)| self.get(child))
    }

    pub fn is(&self, class: Class, checkpoint: &Checkpoint) -> bool {
        self.classes[class as usize].by_round.contains(checkpoint)
    }

    pub fn count(&self, class: Class) -> usize {
        self.classes[class as usize].by_round.len()
    }

    pub fn body_bytes(&self, class: Class) -> u64 {
        self.classes[class as usize].body_bytes
    }

    /// Adds a header, unless it is here.
    pub fn insert(&mut self, header: Arc<Header>) -> Checkpoint {
        let (checkpoint, parent) = (header.checkpoint(), header.parent);
        if self.links.insert((parent, checkpoint)) {
            self.blocks.insert(checkpoint, Block::new(checkpoint, header));
            self.sort_around(checkpoint, parent);
        }
        checkpoint
    }

    /// Changes a block, if it is here.
    pub fn update<T>(&mut self, checkpoint: Checkpoint, change: impl FnOnce(&mut Block) -> T) -> Option<T> {
        let block = self.blocks.get_mut(&checkpoint)?;
        let (result, parent) = (change(block), block.header.parent);
        self.sort_around(checkpoint, parent);
        Some(result)
    }

    pub fn remove(&mut self, checkpoint: Checkpoint) {
        if let Some(block) = self.blocks.remove(&checkpoint) {
            self.links.remove(&(block.header.parent, checkpoint));
            self.classes.iter_mut().for_each(|members| _ = members.set(&block, false));
            self.sort_around(checkpoint, block.header.parent);
        }
    }

    /// Drops the blocks up to the new root's round.
    pub fn move_root(&mut self, root: Checkpoint) {
        let old = std::mem::replace(&mut self.root, root);
        let passed = self.range(..).take_while(|block| block.header.round <= root.round);
        // From the newest back, so that the root's descendants stay whole throughout.
        for checkpoint in passed.map(|block| block.checkpoint).collect::<Vec<_>>().into_iter().rev() {
            self.remove(checkpoint);
        }
        [old, root].into_iter().for_each(|end| self.sort_around(end, end));
    }

    /// Whether a block is in just the classes that it belongs to.
    pub fn is_sorted(&self, block: &Block) -> bool {
        self.classes_of(block) == CLASSES.map(|class| self.is(class, &block.checkpoint))
    }

    fn classes_of(&self, block: &Block) -> [bool; CLASSES.len()] {
        let (parent, is_placed) = (block.header.parent, block.place >= Place::Justified);
        let is_whole = block.is_whole() && (parent == self.root || self.is(Class::Whole, &parent));
        CLASSES.map(|class| match class {
            Class::Open => !is_placed,
            Class::Placed => is_placed,
            Class::Leaf => is_placed && self.children(block.checkpoint).all(|it| it.place < Place::Justified),
            Class::Lacking => !block.is_whole(),
            Class::Executing => matches!(block.stage, Stage::Executing),
            Class::Executed => is_placed && block.state().is_some(),
            Class::Unchecked => block.place == Place::Final && !block.is_valid(),
            Class::Front => {
                matches!(block.stage, Stage::Waiting | Stage::Evicted)
                    && self
                        .get(&parent)
                        .is_none_or(|it| discriminant(&it.stage) != discriminant(&block.stage))
            }
            Class::Whole => is_whole,
            Class::Backlog => is_placed && is_whole && !block.is_valid(),
        })
    }

    /// A block's classes depend on its parent and children. Only being whole passes further down.
    fn sort_around(&mut self, checkpoint: Checkpoint, parent: Checkpoint) {
        self.sort(parent);
        self.sort(checkpoint);
        let mut changed = vec![checkpoint];
        while let Some(parent) = changed.pop() {
            let children: Vec<_> = self.children(parent).map(|child| child.checkpoint).collect();
            changed.extend(children.into_iter().filter(|&child| self.sort(child)));
        }
    }

    /// Says whether it has become whole, or ceased to be.
    fn sort(&mut self, checkpoint: Checkpoint) -> bool {
        let Some(block) = self.blocks.get(&checkpoint) else { return false };
        let classes = self.classes_of(block);
        CLASSES.map(|class| self.classes[class as usize].set(block, classes[class as usize]))
            [Class::Whole as usize]
    }
}

impl Members {
    /// Says whether that was a change.
    fn set(&mut self, block: &Block, is_member: bool) -> bool {
        let (key, bytes) = ((block.header.height, block.checkpoint), u64::from(block.header.body.bytes));
        if is_member && self.by_round.insert(block.checkpoint) {
            self.body_bytes += bytes;
            self.by_height.insert(key)
        } else if !is_member && self.by_round.remove(&block.checkpoint) {
            self.body_bytes -= bytes;
            self.by_height.remove(&key)
        } else {
            false
        }
    }
}
