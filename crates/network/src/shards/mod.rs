//! Spreading a block so that no link carries it more than about twice. Nothing here does IO.
//!
//! The proposer erasure-codes each part of a body, and sends each shard to one relay, which sends
//! it to everyone. The proposer serves as a relay like anyone else. Any half of a part's
//! shards rebuilds it, and fewer will do for a small part.
//!
//! A part is named by the root of a Merkle tree over its shards, and each shard carries its path,
//! so a relay cannot spoil one. A proposer could still commit to shards that do not fit together,
//! so that different halves give different bytes. A rebuilt part is therefore encoded again and
//! compared with the root: whichever shards they hold, validators all get the same part or all
//! find a [`Misfit`].

mod assembler;
mod layout;
mod part;
mod relays;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{Chain, Hash, Interval, MAX_BODY_BYTES, MAX_PARTS, PartRef, Slot, ValidatorId, merkle};

pub use assembler::{Assembler, Received};
pub use part::Part;
use relays::Relays;

/// The rate at which a large part reaches each validator.
const PART_MBIT_S: u64 = 25;
const PACKET_KBITS: u64 = 12;
/// The largest part that is not held back: about 55 kB. The vote usually waits for it.
const PROMPT_SHARDS: u64 = 128;
/// Parts of over 1 MB go faster. They are mostly whole blocks, cut late and with little time left.
const LONGEST_SPREAD_MS: u64 = 1_000;

/// One piece of a part. With one more byte, it fits a datagram.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub slot: Slot,
    pub proposer: ValidatorId,
    pub part: PartRef,
    pub index: u16,
    /// The hashes that lead from this shard to the part's root, joined.
    pub path: Bytes,
    pub data: Bytes,
}

impl Shard {
    /// Whether this is the shard that `part` commits to at `index`.
    pub fn is_committed(&self) -> bool {
        let (hashes, rest) = self.path.as_chunks();
        if !PartRef::fit_a_block(&[self.part]) || !rest.is_empty() {
            return false;
        }
        let code = layout::code(self.part.bytes as usize);
        let path: Vec<_> = hashes.iter().copied().map(Hash).collect();
        let root = || merkle::climb(merkle::leaf(&[&self.data]), self.index.into(), code.total as u32, &path);
        self.data.len() == code.piece_bytes() && root() == Some(self.part.root)
    }
}

/// How many shards rebuild this part.
pub fn needed(part: &PartRef) -> usize {
    layout::code(part.bytes as usize).needed
}

/// The most shards of one block that fall to one relay.
pub fn share_of_block(chain: &Chain) -> usize {
    layout::code(MAX_BODY_BYTES).total.div_ceil(chain.size()) + MAX_PARTS
}

/// Over how many milliseconds a relay spreads its broadcast of one of this part's shards, with slots of 4 s.
///
/// Relays all start at the same moment. At their own pace, those of a large part would together
/// overflow any link that they share. So the time grows with the number of shards: every validator
/// then receives, and on average sends, 25 Mbit/s, or twice that for a full block in one part.
pub fn spread_interval(part: &PartRef) -> Interval {
    let total = layout::code(part.bytes as usize).total as u64;
    let ms =
        if total <= PROMPT_SHARDS { 0 } else { (total * PACKET_KBITS / PART_MBIT_S).min(LONGEST_SPREAD_MS) };
    Interval::from_millis(ms)
}

/// What a header says of this part.
pub fn commit(part: &[u8]) -> PartRef {
    PartRef { root: cut(part).1.root(), bytes: part.len() as u32 }
}

/// Cuts a part into shards, each with the validator who is to send it to everyone.
pub fn encode(
    chain: &Chain,
    slot: Slot,
    proposer: ValidatorId,
    part: &[u8],
) -> (PartRef, Vec<(ValidatorId, Shard)>) {
    let (pieces, tree) = cut(part);
    let part = PartRef { root: tree.root(), bytes: part.len() as u32 };
    let relays = Relays::new(chain, slot, proposer, &part);
    let shard = |(index, data): (u16, Bytes)| {
        let path = tree.path(index.into()).iter().flat_map(|hash| hash.0).collect();
        (relays.of(index), Shard { slot, proposer, part, index, path, data })
    };
    (part, (0..).zip(pieces).map(shard).collect())
}

fn cut(part: &[u8]) -> (Vec<Bytes>, merkle::Tree) {
    let code = layout::code(part.len());
    let pieces = code.encode(part);
    let leaves = match code.needed {
        1 => vec![merkle::leaf(&[&pieces[0]]); code.total],
        _ => pieces.iter().map(|piece| merkle::leaf(&[piece])).collect(),
    };
    (pieces, merkle::Tree::new(leaves))
}

/// Enough shards of one part to rebuild it.
#[derive(Debug, Clone)]
pub struct Gathered {
    part: PartRef,
    pieces: BTreeMap<u16, Bytes>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the proposer committed to shards that do not fit together")]
pub struct Misfit;

impl Gathered {
    pub fn part(&self) -> PartRef {
        self.part
    }

    /// Decodes the part and checks it against its root. For a large one this takes milliseconds.
    pub fn rebuild(self) -> Result<Part, Misfit> {
        let part = Part::new(layout::code(self.part.bytes as usize).decode(&self.pieces).ok_or(Misfit)?);
        (part.name() == self.part).then_some(part).ok_or(Misfit)
    }
}
