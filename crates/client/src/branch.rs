//! Whether another node is on the branch that a feed reads. Honest nodes that never saw a private branch hold no evidence
//! of it, and show it only by having other blocks.

use std::collections::BTreeMap;

use tessel_protocol::{Chain, Checkpoint, Cursor, Finalization, Hash, Header, Height, SeenFork};

use crate::parting::{handover_after, lone_end, parting};
use crate::{Client, Error, HeaderPage};

/// A page of headers is asked for by its last round, which may have no block. These are tried in turn.
const ROUNDS_AHEAD: [u32; 7] = [255, 191, 127, 95, 79, 63, 0];
/// A node is not asked again within so many blocks for want of headers, or it could slow a feed by giving few.
const LEAST_COVERED: u32 = 32;

/// A block that a feed or a watch has come to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Mark {
    pub height: Height,
    pub checkpoint: Checkpoint,
    pub epoch: u32,
}

impl Mark {
    pub fn of(header: &Header) -> Self {
        Self { height: header.height, checkpoint: header.checkpoint(), epoch: header.epoch() }
    }
}

/// What a node says of its final blocks, from a mark on. If it is behind, that is its last. None of it is verified.
#[derive(Default)]
pub(crate) struct Branch {
    pub hashes: BTreeMap<Height, Hash>,
    /// It has later blocks than it was asked for, from this height on.
    pub unseen: Option<Height>,
    /// Its last block, if that is below the mark.
    pub behind: Option<(Height, Checkpoint)>,
}

impl Branch {
    pub async fn at(node: &Client, mark: Mark) -> Result<Self, Error> {
        let status = node.endpoint().status().await?;
        if status.chain != node.chain().id() {
            return Err(Error::OtherChain(status.chain));
        }
        if status.height <= mark.height {
            let behind =
                Some((status.height, status.finalized)).filter(|it| Height(0) < it.0 && it.0 < mark.height);
            return Ok(Self {
                hashes: [(status.height, status.finalized.hash)].into(),
                unseen: None,
                behind,
            });
        }
        // This stands if it has no block of the mark's round, or so many more that the page begins above the mark.
        let mut hashes = BTreeMap::from([(mark.height, Hash::ZERO)]);
        for round in ROUNDS_AHEAD.map(|ahead| status.finalized.round.min(mark.checkpoint.round + ahead)) {
            let path = format!("/v1/headers/{round}?after={}", mark.height - 1);
            if let Some(HeaderPage { headers }) = node.find(&path).await? {
                hashes.extend(headers.iter().map(|it| (it.height, it.checkpoint().hash)));
                break;
            }
        }
        let last = hashes.keys().copied().fold(mark.height + LEAST_COVERED, Height::max);
        Ok(Self { hashes, unseen: (last < status.height).then(|| last + 1), behind: None })
    }
}

/// What a node can prove, that says it has another block than the mark's. None of its handovers is adopted.
pub(crate) async fn rival(node: &Client, mark: Mark) -> Result<Option<SeenFork>, Error> {
    let path = format!("/v1/blocks/{}", mark.height);
    let Some(mut block) = node.find::<tessel_protocol::FeedBlock>(&path).await? else { return Ok(None) };
    let theirs = Mark::of(&block.finality.header);
    if theirs.height != mark.height || theirs.checkpoint == mark.checkpoint {
        return Ok(None);
    }
    if theirs.epoch <= mark.epoch
        && let Ok(chain) = node.fetch_rest(&mut block.finality).await
        && block.verify(&chain, &Cursor::before(&chain, &block.finality.header)).is_ok()
    {
        return Ok(Some(SeenFork { epoch: theirs.epoch, ends: vec![block.finalization()] }));
    }
    if let Some(end) = close_before(node, &node.verifier().chain_in(mark.epoch)?, mark.height).await {
        return Ok(Some(SeenFork { epoch: mark.epoch, ends: vec![end] }));
    }
    parting(node).await
}

async fn close_before(node: &Client, chain: &Chain, height: Height) -> Option<Finalization> {
    let handover = handover_after(node, chain).await.ok()??;
    let is_before = handover.finality.header.height < height && chain.after(&handover).is_ok();
    is_before.then(|| lone_end(handover.finality.certificate))
}
