//! The feed of final blocks, for a client that must see every deposit.
//!
//! Each block lists all its transfers, so a node cannot hide one, and names the block before it, so
//! a node cannot skip one. A client that follows the feed checks every justifying certificate on the
//! way, as S6 asks of a node. So whatever it accepts can be reverted only by a fork that convicts a
//! third, however many validators collude.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::kind::{BlockKind, FeedKind};
use crate::{Certificate, Chain, Checkpoint, FinalityProof, Header, Height, ProofError, Transfer, merkle};
use crate::{ChainId, Descendants, EpochId, Handover, Hash, Role};

/// The last block that a client has taken from the feed. It is all that the client must remember.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    pub height: Height,
    pub checkpoint: Checkpoint,
    /// The epoch of the next block, unless that is 0. Its origin vouches for the handovers that lead to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<EpochId>,
    /// What made the block final. If the chain forked, the client may hold the only honest copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalized_by: Option<Finalization>,
    /// What made earlier blocks final, if that is later still. It may be on another branch, which a later link will show.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ahead: Vec<Finalization>,
    /// A feed credits nothing while it holds one of these whose signers are not retired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forks: Vec<SeenFork>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Box<Doubt>>,
}

/// What a cursor says of its block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub height: Height,
    pub checkpoint: Checkpoint,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<EpochId>,
}

/// A fork of `chain`, if a block of that chain is at `place`. It stops only a feed that starts there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Doubt {
    pub chain: ChainId,
    pub place: Place,
    pub fork: SeenFork,
}

/// A client has verified that two quorums of this epoch contradict each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeenFork {
    pub epoch: u32,
    /// What it holds of the branches, with which it can go on searching for the culprits.
    pub ends: Vec<Finalization>,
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
        let chain = chain.at_genesis();
        Self::at(chain, Height(0), chain.origin())
    }

    /// The cursor that a header of this chain's epoch claims to follow. Starting from it means trusting that claim.
    pub fn before(chain: &Chain, header: &Header) -> Self {
        Self::at(chain, header.height - 1, header.parent)
    }

    pub fn place(&self) -> Place {
        Place { height: self.height, checkpoint: self.checkpoint, epoch: self.epoch }
    }

    fn at(chain: &Chain, height: Height, checkpoint: Checkpoint) -> Self {
        let epoch = Self::epoch_of(chain);
        Self {
            height,
            checkpoint,
            epoch,
            finalized_by: None,
            ahead: Vec::new(),
            forks: Vec::new(),
            doubt: None,
        }
    }

    fn epoch_of(chain: &Chain) -> Option<EpochId> {
        Some(chain.epoch().id()).filter(|epoch| epoch.number > 0)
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
    pub fn new(finality: FinalityProof, justification: Certificate, transfers: Vec<Transfer>) -> Self {
        Self { kind: BlockKind, version: finality.header.version(), finality, justification, transfers }
    }

    /// The links from the block's grandparent to the last header, and the certificate that finalizes that.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.finality.certificates().chain([&self.justification])
    }

    pub fn finalization(&self) -> Finalization {
        Finalization { justify: self.justification.clone(), finalize: self.finality.certificate.clone() }
    }

    /// Checks that this is the whole of the final block that follows `cursor`, and returns the next cursor.
    pub fn verify(&self, chain: &Chain, cursor: &Cursor) -> Result<Cursor, ProofError> {
        self.verify_with(chain, cursor, &mut CheckedHeaders::default())
    }

    /// The same for one of many blocks of one chain, whose proofs may repeat each other.
    pub fn verify_with(
        &self,
        chain: &Chain,
        cursor: &Cursor,
        checked: &mut CheckedHeaders,
    ) -> Result<Cursor, ProofError> {
        let header = &self.finality.header;
        header.check_version(self.version)?;
        header.check_provable(chain)?;
        if cursor.epoch != Cursor::epoch_of(chain)
            || header.parent != cursor.checkpoint
            || cursor.height.0.checked_add(1) != Some(header.height.0)
        {
            return Err(ProofError::BrokenChain);
        }
        checked.check(chain, &self.finality)?;
        if self.justification.vote != self.finality.last().link() {
            return Err(ProofError::NotJustified);
        }
        self.justification.clone().verify(chain)?;
        let leaves = self.transfers.iter().map(|transfer| merkle::leaf(&[&transfer.id().0])).collect();
        if self.transfers.len() != header.transfers as usize
            || merkle::Tree::new(leaves).root() != header.transfers_root
        {
            return Err(ProofError::Incomplete);
        }
        let (height, checkpoint) = (header.height, header.checkpoint());
        let (epoch, finalized_by) = match header.role() {
            // Votes under two origins never conflict, so the old epoch's are of no use against the new one's.
            Role::Closing { .. } => {
                (Some(EpochId { number: header.epoch().saturating_add(1), origin: checkpoint.hash }), None)
            }
            _ => (cursor.epoch, Some(self.finalization())),
        };
        Ok(Cursor {
            height,
            checkpoint,
            epoch,
            finalized_by,
            ahead: Vec::new(),
            forks: Vec::new(),
            doubt: None,
        })
    }
}

/// The later headers that have passed already, since each may be in the proof of every block before it.
#[derive(Default)]
pub struct CheckedHeaders {
    /// The end of the last proof: each of these is certified, and extends the one before.
    ending: Descendants,
    /// Final headers that are certified. Another node's proof may hold them too, and end elsewhere.
    certified: HashSet<Hash>,
}

impl CheckedHeaders {
    /// Checks up to `most` more of a proof's descendants, and says whether any are left. It goes backwards from the
    /// certificate, so the first header that is made up ends the work.
    pub fn advance(&mut self, chain: &Chain, proof: &FinalityProof, most: usize) -> Result<bool, ProofError> {
        if self.left(&proof.descendants) == 0 {
            return Ok(false);
        }
        self.check_ending(chain, proof, most)
    }

    /// How many at the start of these are still to be checked.
    fn left(&self, all: &Descendants) -> usize {
        let is_shared = self.ending.ending(all.len()) == all.ending(self.ending.len());
        if is_shared { all.len().saturating_sub(self.ending.len()) } else { all.len() }
    }

    fn check_ending(
        &mut self,
        chain: &Chain,
        proof: &FinalityProof,
        most: usize,
    ) -> Result<bool, ProofError> {
        proof.check_certificate(chain)?;
        let (all, left) = (&proof.descendants, self.left(&proof.descendants));
        let next = left.saturating_sub(most);
        for at in (next..left).rev() {
            self.certify(chain, &all[at], all.get(at + 1))?;
        }
        self.ending = all.ending(all.len() - next);
        Ok(next > 0)
    }

    fn check(&mut self, chain: &Chain, proof: &FinalityProof) -> Result<(), ProofError> {
        self.check_ending(chain, proof, usize::MAX)?;
        let hash = self.certify(chain, &proof.header, proof.descendants.first())?;
        self.certified.remove(&hash);
        Ok(())
    }

    fn certify(
        &mut self,
        chain: &Chain,
        header: &Header,
        child: Option<&Header>,
    ) -> Result<Hash, ProofError> {
        if !header.is_well_formed(chain) || child.is_some_and(|child| !child.extends(chain, Some(header))) {
            return Err(ProofError::BrokenChain);
        }
        let hash = header.checkpoint().hash;
        if !self.certified.contains(&hash) {
            header.parent_certificate.clone().map(|certificate| certificate.verify(chain)).transpose()?;
            self.certified.insert(hash);
        }
        Ok(hash)
    }
}

/// Consecutive blocks. The API gives an empty page if there are none yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockPage {
    pub kind: FeedKind,
    pub blocks: Vec<FeedBlock>,
    /// Every handover from the genesis to the last block's epoch. Only a saved file has them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

impl BlockPage {
    pub fn of(blocks: Vec<FeedBlock>) -> Self {
        Self { kind: FeedKind, blocks, handovers: Vec::new() }
    }

    /// Checks a page that comes with no cursor, as a file does. Returns the cursors before and after it.
    /// Unless the first is the genesis, it is only what the first block claims.
    pub fn verify(&self, chain: &Chain) -> Result<(Cursor, Cursor), ProofError> {
        let first = &self.blocks.first().ok_or(ProofError::NoBlock)?.finality.header;
        let (mut chain, mut later) = match self.handovers.split_at_checked(first.epoch() as usize) {
            Some((earlier, later)) if !self.handovers.is_empty() => {
                (chain.at_genesis().through(earlier)?, later.iter())
            }
            _ => (chain.through(&self.handovers)?, [].iter()),
        };
        let start =
            if first.height > Height(1) { Cursor::before(&chain, first) } else { Cursor::genesis(&chain) };
        let (mut cursor, mut checked) = (start.clone(), CheckedHeaders::default());
        for block in &self.blocks {
            if block.finality.header.epoch() > chain.epoch().number
                && let Some(handover) = later.next()
            {
                (chain, checked) = (chain.after(handover)?, CheckedHeaders::default());
            }
            cursor = block.verify_with(&chain, &cursor, &mut checked)?;
        }
        let (block, unused) = (chain.epoch().number, later.len() as u32);
        if unused > 0 {
            return Err(ProofError::OtherEpoch { block, known: block + unused });
        }
        Ok((start, cursor))
    }
}
