//! An account's pieces in runs, each of which can be checked alone against its settings, for snapshots.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Hash, Settings, bounded_list};

use super::used::{Node, fork_hash};
use super::{Piece, Used};

/// With the longest proof, a run then fits one message.
pub(super) const RUN_PIECES: usize = 16;
/// At each end of a run, one for each bit of a page's number.
const MOST_FORKS: usize = 2 * 55;

/// Consecutive pieces, and what the tree holds on either side of them.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    #[borsh(deserialize_with = "bounded_list::<RUN_PIECES, _>")]
    pub pieces: Vec<Piece>,
    pub(super) proof: Proof,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Proof {
    /// For each fork that is partly in the run, from the top and the left, how many pieces its left half has.
    #[borsh(deserialize_with = "bounded_list::<MOST_FORKS, _>")]
    lefts: Vec<u64>,
    /// Those of their halves that are outside it, from the left.
    #[borsh(deserialize_with = "bounded_list::<MOST_FORKS, _>")]
    hashes: Vec<Hash>,
}

/// How a subtree's pieces lie to a run's.
enum Overlap {
    None,
    Part,
    All,
}

fn overlap(subtree: &Range<u64>, run: &Range<u64>) -> Overlap {
    match () {
        () if subtree.end <= run.start || run.end <= subtree.start => Overlap::None,
        () if run.start <= subtree.start && subtree.end <= run.end => Overlap::All,
        () => Overlap::Part,
    }
}

/// The places of the pieces of `count` runs, among so many.
pub(super) fn places(index: u32, count: u32, pieces: u64) -> Option<Range<u64>> {
    let first = Some(u64::from(index) * RUN_PIECES as u64).filter(|&first| first < pieces && count > 0)?;
    Some(first..pieces.min(first + u64::from(count) * RUN_PIECES as u64))
}

impl Used {
    pub fn run(&self, index: u32) -> Option<Run> {
        self.runs(index, 1)
    }

    /// So many of them under one proof.
    pub(super) fn runs(&self, index: u32, count: u32) -> Option<Run> {
        let mut run = Run::default();
        run.gather(self.top()?, 0, &places(index, count, self.count_pieces())?);
        Some(run)
    }
}

impl Run {
    pub const PIECES: usize = RUN_PIECES;

    /// No memory holds 2^32 of them.
    pub fn count(settings: &Settings) -> u32 {
        settings.pieces.div_ceil(RUN_PIECES as u64).try_into().unwrap_or(u32::MAX)
    }

    fn gather(&mut self, node: &Node, first: u64, places: &Range<u64>) {
        match (overlap(&(first..first + node.count_pieces()), places), node.halves()) {
            (Overlap::None, _) => self.proof.hashes.push(node.hash()),
            (Overlap::Part, Some([left, right])) => {
                self.proof.lefts.push(left.count_pieces());
                self.gather(left, first, places);
                self.gather(right, first + left.count_pieces(), places);
            }
            _ => self.pieces.extend(node.pieces()),
        }
    }

    /// Whether it is the run of this index, of the account that has these settings.
    pub fn verify(&self, index: u32, settings: &Settings) -> bool {
        places(index, 1, settings.pieces)
            .is_some_and(|places| self.proof.proves(places, &self.pieces, settings))
    }
}

impl Proof {
    pub fn proves(&self, places: Range<u64>, pieces: &[Piece], settings: &Settings) -> bool {
        let mut rest = Rest { places, pieces, lefts: &self.lefts, hashes: &self.hashes };
        rest.hash(0..settings.pieces) == Some(settings.used)
            && rest.pieces.len() + rest.lefts.len() + rest.hashes.len() == 0
    }
}

/// What a check has yet to use of a run.
struct Rest<'a> {
    places: Range<u64>,
    pieces: &'a [Piece],
    lefts: &'a [u64],
    hashes: &'a [Hash],
}

impl Rest<'_> {
    fn hash(&mut self, subtree: Range<u64>) -> Option<Hash> {
        let count = subtree.end - subtree.start;
        match overlap(&subtree, &self.places) {
            Overlap::None => self.hashes.split_off_first().copied(),
            Overlap::All => Some(Used::of(self.pieces.split_off(..count as usize)?)?.root()),
            Overlap::Part => {
                let left = *self.lefts.split_off_first().filter(|left| (1..count).contains(left))?;
                let middle = subtree.start + left;
                Some(fork_hash(left, self.hash(subtree.start..middle)?, self.hash(middle..subtree.end)?))
            }
        }
    }
}
