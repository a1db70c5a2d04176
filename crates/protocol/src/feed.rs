//! The feed of final blocks, for a client that must see every deposit.
//!
//! Each block lists all its transfers, so a node cannot hide one, and names the block before it, so
//! a node cannot skip one. A client that follows the feed checks every justifying certificate on the
//! way, as S6 asks of a node. So whatever it accepts can be reverted only by a fork that convicts a
//! third, however many validators collude.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::kind::{BlockKind, FeedKind};
use crate::{Certificate, Chain, Checkpoint, FinalityProof, Header, Height, ProofError, Transfer, merkle};

/// The last block that a client has taken from the feed. It is all that the client must remember.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    pub height: Height,
    pub checkpoint: Checkpoint,
    /// What made the block final. If the chain forked, the client may hold the only honest copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalized_by: Option<Finalization>,
}

/// The two certificates of a directly finalized block. Any branch that passes that block without
/// holding it has a link that conflicts with one of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finalization {
    pub justify: Certificate,
    pub finalize: Certificate,
}

impl Finalization {
    pub fn target(&self) -> Checkpoint {
        self.finalize.vote.target()
    }

    pub fn certificates(&self) -> [&Certificate; 2] {
        [&self.justify, &self.finalize]
    }
}

impl Cursor {
    pub fn genesis(chain: &Chain) -> Self {
        Self { height: Height(0), checkpoint: chain.origin(), finalized_by: None }
    }

    /// The cursor that a header claims to follow. Starting from it means trusting that claim.
    pub fn before(header: &Header) -> Self {
        Self { height: header.height - 1, checkpoint: header.parent, finalized_by: None }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedBlock {
    pub kind: BlockKind,
    pub version: u32,
    pub finality: FinalityProof,
    /// S3: the certificate for the link to the last header of `finality`. Each earlier header's is in its child.
    pub justification: Certificate,
    /// Every transfer of the block, in order.
    pub transfers: Vec<Transfer>,
}

impl FeedBlock {
    pub const KIND: BlockKind = BlockKind;
    pub const VERSION: u32 = 3;

    /// The links from the block's grandparent to the last header, and the certificate that finalizes that.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.finality.certificates().chain([&self.justification])
    }

    pub fn finalization(&self) -> Finalization {
        Finalization { justify: self.justification.clone(), finalize: self.finality.certificate.clone() }
    }

    /// Checks that this is the whole of the final block that follows `cursor`, and returns the next cursor.
    pub fn verify(&self, chain: &Chain, cursor: &Cursor) -> Result<Cursor, ProofError> {
        if self.version != Self::VERSION {
            return Err(ProofError::Version(self.version));
        }
        let FinalityProof { header, descendants, .. } = &self.finality;
        if header.parent != cursor.checkpoint || cursor.height.0.checked_add(1) != Some(header.height.0) {
            return Err(ProofError::BrokenChain);
        }
        self.finality.clone().verify(chain)?;
        for header in std::iter::once(header).chain(descendants) {
            if !header.is_well_formed(chain) {
                return Err(ProofError::BrokenChain);
            }
            header.parent_certificate.clone().map(|certificate| certificate.verify(chain)).transpose()?;
        }
        if self.justification.vote != descendants.last().unwrap_or(header).link() {
            return Err(ProofError::NotJustified);
        }
        self.justification.clone().verify(chain)?;
        let leaves = self.transfers.iter().map(|transfer| merkle::leaf(&[&transfer.id().0])).collect();
        if self.transfers.len() != header.transfers as usize
            || merkle::Tree::new(leaves).root() != header.transfers_root
        {
            return Err(ProofError::Incomplete);
        }
        Ok(Cursor {
            height: header.height,
            checkpoint: header.checkpoint(),
            finalized_by: Some(self.finalization()),
        })
    }
}

/// Consecutive blocks. The API gives an empty page if there are none yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockPage {
    pub kind: FeedKind,
    pub blocks: Vec<FeedBlock>,
}

impl BlockPage {
    pub fn of(blocks: Vec<FeedBlock>) -> Self {
        Self { kind: FeedKind, blocks }
    }

    /// Checks a page that comes with no cursor, as a file does. Returns the cursors before and after it.
    /// Unless the first is the genesis, it is only what the first block claims.
    pub fn verify(&self, chain: &Chain) -> Result<(Cursor, Cursor), ProofError> {
        let first = &self.blocks.first().ok_or(ProofError::NoBlock)?.finality.header;
        let start = if first.height > Height(1) { Cursor::before(first) } else { Cursor::genesis(chain) };
        let end = self.blocks.iter().try_fold(start.clone(), |cursor, block| block.verify(chain, &cursor))?;
        Ok((start, end))
    }
}
