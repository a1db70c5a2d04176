//! Headers, bodies and proposals.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Certificate, Chain, Checkpoint, Hash, Height, Signature, Slot, StateSummary, Statement};
use crate::{ValidatorId, Verified, Vote, bounded_list};

/// The most that a block may take, header included.
pub const MAX_BLOCK_BYTES: usize = 2_000_000;
/// The most that a body may take. What is left is enough for any signed header.
pub const MAX_BODY_BYTES: usize = MAX_BLOCK_BYTES - 2_000;
/// The most parts that a body may have.
pub const MAX_PARTS: usize = 8;

/// A block's transfers in their compact form, in parts that are spread separately.
pub type Body = Vec<Bytes>;

/// A commitment to one part of a body.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PartRef {
    /// The root of the tree over the part's shards.
    pub root: Hash,
    pub bytes: u32,
}

impl PartRef {
    /// Whether a body could consist of these parts.
    pub fn fit_a_block(parts: &[Self]) -> bool {
        parts.len() <= MAX_PARTS
            && parts.iter().all(|part| part.bytes > 0)
            && parts.iter().map(|part| u64::from(part.bytes)).sum::<u64>() <= MAX_BODY_BYTES as u64
    }
}

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub slot: Slot,
    pub height: Height,
    pub proposer: ValidatorId,
    pub parent: Checkpoint,
    /// S2: the certificate that justified the parent. Only a child of the genesis has none.
    pub parent_certificate: Option<Certificate>,
    #[borsh(deserialize_with = "bounded_list::<MAX_PARTS, _>")]
    pub parts: Vec<PartRef>,
    /// How many transfers the body holds.
    pub transfers: u32,
    /// The root of the tree whose leaves hold the transfers' ids, in order.
    pub transfers_root: Hash,
    /// The state once those transfers are applied.
    pub state: StateSummary,
}

impl Header {
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { slot: self.slot, hash: Hash::of("tessel/header", self) }
    }

    /// S3: the vote that would justify this block.
    pub fn link(&self) -> Vote {
        Vote::Justify { source: self.parent, target: self.checkpoint() }
    }

    pub fn body_bytes(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.bytes)).sum()
    }

    /// S2: all that can be checked with neither the parent nor a signature.
    pub fn is_well_formed(&self, chain: &Chain) -> bool {
        let certifies_parent = match &self.parent_certificate {
            Some(Certificate { vote, signers, .. }) => {
                !vote.is_finalize() && vote.target() == self.parent && signers.fits(chain.size())
            }
            None => self.parent == chain.origin() && self.height == Height(1),
        };
        certifies_parent
            && self.parent.slot < self.slot
            && self.proposer.index() < chain.size()
            && PartRef::fit_a_block(&self.parts)
    }

    /// S2, S3: whether this header continues `parent` (`None` for the genesis), and carries a
    /// certificate for the very link that leads to it. The certificate's signature is not checked.
    pub fn extends(&self, parent: Option<&Header>) -> bool {
        match (parent, &self.parent_certificate) {
            (Some(parent), Some(certificate)) => {
                certificate.vote == parent.link()
                    && certificate.vote.target() == self.parent
                    && parent.height.0.checked_add(1) == Some(self.height.0)
            }
            (None, None) => self.height == Height(1),
            _ => false,
        }
    }
}

/// A header, signed by its proposer.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub header: Header,
    pub signature: Signature,
}

impl Proposal {
    pub fn is_signed(&self, chain: &Chain) -> bool {
        let statement = Statement::Proposal(self.header.checkpoint());
        chain.is_signed_by(&chain.only(self.header.proposer), &statement, &self.signature)
    }

    /// Checks the header's form and the proposer's signature, but not the parent's certificate.
    pub fn verify(self, chain: &Chain) -> Option<Verified<Self>> {
        (self.header.is_well_formed(chain) && self.is_signed(chain)).then(|| Verified::new(self))
    }
}
