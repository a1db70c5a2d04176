//! What the log and the packs hold. Each enum may gain variants at its end, and none may change.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_protocol::{
    Certificate, Checkpoint, Evidence, Handover, Header, Height, Round, SkipCertificate, Slot, Vote,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::snapshot::Shelf;

/// One change to a store. It was checked before it was written, so a start takes it without reading anything else.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// A final header or a certificate.
    Item(Key, Item),
    /// A block that may not become final. Its body is in the same frame.
    Block(Checkpoint, Arc<Header>, Body),
    /// The body of a final block, in the same frame.
    Recovered(Key, Body),
    /// A stored block is final, so its body is held under this key.
    Kept(Checkpoint, Key),
    /// Stored blocks that the applied tip has passed are dropped.
    Tips(Tips),
    Pruned(Range<Height>),
    Shelf(Shelf),
    Skipped(Arc<SkipCertificate>),
    Evidence(Arc<Evidence>),
    /// A stored block's body was damaged.
    Dropped(Checkpoint),
    /// All the heights whose bodies are now known to be damaged.
    Lost(Vec<Range<Height>>),
    Handover(Arc<Handover>),
    /// The store has [gone back](crate::lost_packs) into this epoch.
    Reopened(u32),
}

/// Items are kept in this order. That of certificates is the order of their target numbers (S5).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Key {
    /// The epoch in the high 32 bits, and the round in the low.
    pub position: u64,
    pub kind: Kind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    Header,
    Justify,
    Finalize,
    Body,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Header(Arc<Header>),
    Certificate(Arc<Certificate>),
    Body(Place),
}

impl Key {
    pub fn new(epoch: u32, round: Round, kind: Kind) -> Self {
        Self { position: u64::from(epoch) << u32::BITS | u64::from(round.0), kind }
    }

    pub fn epoch(&self) -> u32 {
        (self.position >> u32::BITS) as u32
    }

    pub fn of_target(epoch: u32, target: u64) -> Self {
        let kind = if target.is_multiple_of(2) { Kind::Justify } else { Kind::Finalize };
        Self::new(epoch, Round((target / 2).try_into().unwrap_or(u32::MAX)), kind)
    }

    pub fn of_vote(epoch: u32, vote: &Vote) -> Self {
        Self::of_target(epoch, vote.span().target)
    }
}

impl Item {
    pub fn header(&self) -> Option<&Arc<Header>> {
        if let Self::Header(header) = self { Some(header) } else { None }
    }

    pub fn certificate(&self) -> Option<&Arc<Certificate>> {
        if let Self::Certificate(certificate) = self { Some(certificate) } else { None }
    }

    pub fn place(&self) -> Option<&Place> {
        if let Self::Body(place) = self { Some(place) } else { None }
    }
}

/// Describes a block's body and the nonces that it leaves implicit, which are written one after the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Body {
    pub height: Height,
    pub slot: Slot,
    /// The length and checksum of each.
    pub parts: [(u32, u64); 2],
}

impl Body {
    pub fn new(height: Height, slot: Slot, parts: &[Bytes; 2]) -> Self {
        Self { height, slot, parts: parts.each_ref().map(|part| (part.len() as u32, xxh3_64(part))) }
    }

    pub fn size(&self) -> u64 {
        self.parts.iter().map(|&(length, _)| u64::from(length)).sum()
    }
}

/// Where a body is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub body: Body,
    /// The segment that it was written to, whose name the file in its era has too.
    pub segment: u64,
    pub is_in_era: bool,
    pub offset: u64,
}

/// How far each stage has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tips {
    /// The lowest anchored header. All from there to `anchored` are here.
    pub oldest: Tip,
    pub anchored: Tip,
    pub applied: Tip,
    /// The height of the last snapshot that a batch asked for, whether or not it was saved.
    pub snapshot_due: Height,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub height: Height,
    pub block: Checkpoint,
}

impl Tip {
    pub fn of(header: &Header) -> Self {
        Self { height: header.height, block: header.checkpoint() }
    }

    pub fn is_parent_of(&self, header: &Header) -> bool {
        header.parent == self.block && header.height == self.height + 1
    }
}

impl Record {
    pub fn body(&self) -> Option<&Body> {
        match self {
            Self::Block(_, _, body) | Self::Recovered(_, body) => Some(body),
            _ => None,
        }
    }
}
