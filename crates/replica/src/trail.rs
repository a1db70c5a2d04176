//! How a challenge is shown to be in a block.
//!
//! A **challenge** is a random hash. Each node on its way to a leader makes a [`Batch`] of those that it has, and passes the
//! root on as a challenge of its own. The last root is the block's **stamp**. A [`Trail`] is the way there. Nobody can find
//! one to a hash that was fixed before the challenge was drawn, so it does not matter who sends it, or what shape its trees have.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Hash, MAX_VALIDATORS, bounded_list, merkle};

/// The most challenges of others that a node puts in one batch.
pub const MAX_CHALLENGES: usize = MAX_VALIDATORS;
/// Enough for so many and the node's own.
const MAX_SIBLINGS: usize = MAX_CHALLENGES.ilog2() as usize + 1;
/// The leader's batch, a validator's, and those of 14 followers in a row.
const MAX_LEGS: usize = 16;
/// A trail with more may have been padded by a liar further up, so that it has no room for the legs of followers further down.
const SHORT_LEGS: usize = MAX_LEGS / 2;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    pub challenge: Hash,
    #[borsh(deserialize_with = "bounded_list::<MAX_LEGS, _>")]
    pub legs: Vec<Leg>,
}

/// The way from a leaf of one batch to its root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leg {
    pub index: u32,
    pub count: u32,
    #[borsh(deserialize_with = "bounded_list::<MAX_SIBLINGS, _>")]
    pub siblings: Vec<Hash>,
}

impl Trail {
    pub fn is_long(&self) -> bool {
        self.legs.len() > SHORT_LEGS
    }

    /// The stamp that it leads to, if it is well formed.
    pub fn stamp(&self) -> Option<Hash> {
        let climb = |leaf, leg: &Leg| merkle::climb(leaf, leg.index, leg.count, &leg.siblings);
        self.legs.iter().try_fold(self.challenge, climb)
    }
}

pub struct Batch {
    /// Sorted.
    leaves: Vec<Hash>,
    tree: merkle::Tree,
}

impl Batch {
    pub fn new(challenges: impl IntoIterator<Item = Hash>) -> Self {
        let mut leaves = Vec::from_iter(challenges);
        leaves.sort_unstable();
        Self { tree: merkle::Tree::new(leaves.clone()), leaves }
    }

    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// The trail of one of its challenges, given the legs from its root on.
    pub fn trail(&self, challenge: Hash, onward: &[Leg]) -> Option<Trail> {
        let index = self.leaves.binary_search(&challenge).ok()? as u32;
        let first = Leg { index, count: self.leaves.len() as u32, siblings: self.tree.path(index) };
        (onward.len() < MAX_LEGS).then(|| Trail { challenge, legs: [&[first], onward].concat() })
    }
}

/// A node's latest batches that are in final blocks, newest first, each with the legs to its stamp.
#[derive(Default)]
pub struct Trails(pub(crate) Vec<(Arc<Batch>, Vec<Leg>)>);

impl Trails {
    /// The answer to [`crate::Request::Challenges`]: the trail of the first of these that has a short one, or else any.
    pub fn first_of(&self, challenges: &[Hash]) -> Option<Trail> {
        let trail_of = |&challenge| {
            let trails = self.0.iter().filter_map(|(batch, onward)| batch.trail(challenge, onward));
            trails.min_by_key(|trail| trail.legs.len())
        };
        challenges.iter().filter_map(trail_of).min_by_key(Trail::is_long)
    }
}

impl fmt::Debug for Trails {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the trails of {} batches", self.0.len())
    }
}
