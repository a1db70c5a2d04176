//! Evidence of a fork in which one branch has handed over since, or both have.
//!
//! Votes under two origins never conflict, and the other branch's later blocks look forged. So the culprits are
//! sought in the last epoch that both share, where a branch that has left it ends with its closing block.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tessel_protocol::{Chain, Cursor, Evidence, FeedBlock, Finalization, Handover, Header, Height, SeenFork};
use tokio::time::timeout;

use crate::{Client, FeedReader, HandoverPage, Verdict};

/// The epochs in which a feed has seen two final branches, and what it holds of those. Only a quorum can add one.
#[derive(Clone)]
pub(crate) struct Partings {
    ends: BTreeMap<u32, Vec<Finalization>>,
    /// Those for which one branch is only the cursor's word.
    unproved: BTreeSet<u32>,
}

impl Partings {
    pub fn new(forks: Vec<SeenFork>) -> Self {
        let ends = forks.into_iter().map(|SeenFork { epoch, ends }| (epoch, ends)).collect();
        Self { ends, unproved: BTreeSet::new() }
    }

    pub fn suspect(&mut self, epoch: u32, ends: &[Finalization]) {
        let was_proved = self.is_proved(epoch);
        self.note(epoch, ends);
        self.unproved.extend((!was_proved).then_some(epoch));
    }

    pub fn is_proved(&self, epoch: u32) -> bool {
        self.ends.contains_key(&epoch) && !self.unproved.contains(&epoch)
    }

    /// The first ends of each epoch are kept, so that no node can swell a cursor.
    pub fn note(&mut self, epoch: u32, ends: &[Finalization]) {
        self.unproved.remove(&epoch);
        let held = self.ends.entry(epoch).or_default();
        if held.is_empty() {
            held.extend_from_slice(ends);
        }
    }

    /// Those whose keys are not retired (E13), earliest first. While there is one, no block is credited.
    pub fn live(&self, latest: &Chain) -> Vec<SeenFork> {
        let live = self.ends.iter().filter(|&(&epoch, _)| !latest.is_retired(epoch));
        live.map(|(&epoch, ends)| SeenFork { epoch, ends: ends.clone() }).collect()
    }

    /// For a feed whose `witness` has shown a block that does not verify, or does not follow. A node has `wait` for each step.
    pub async fn inquire(
        &mut self,
        nodes: &[Client],
        witness: &Client,
        cursor: &Cursor,
        wait: Duration,
    ) -> Option<Evidence> {
        let parted = join_all(nodes.iter().map(|node| within(wait, parting(node)))).await;
        parted.into_iter().flatten().for_each(|epoch| self.note(epoch, &[]));
        let first = || self.live(&witness.verifier().latest()).into_iter().next();
        first()?;
        // Only later handovers can show that those keys are retired.
        join_all(nodes.iter().map(|node| timeout(wait, node.follow()))).await;
        convict(nodes, witness, first()?, cursor, wait).await
    }
}

/// Whether a handover that is known leaves no room for this header in its epoch.
pub(crate) fn is_past_the_close(latest: &Chain, header: &Header) -> bool {
    let next = header.epoch().checked_add(1).and_then(|next| latest.in_epoch(next));
    next.is_some_and(|next| header.height >= next.epoch().height && header.checkpoint() != next.origin())
}

/// The fork's epoch is the last that both branches share.
async fn convict(
    nodes: &[Client],
    witness: &Client,
    fork: SeenFork,
    cursor: &Cursor,
    wait: Duration,
) -> Option<Evidence> {
    let (ours, shared) = (cursor.epoch.map_or(0, |epoch| epoch.number), fork.epoch);
    let (chain, next) = (&witness.verifier().latest().in_epoch(shared)?, cursor.height + 1);
    let shown = within(wait, end_of(witness, chain, next)).await.map(|block| block.finalization());
    let their_end = shown.or_else(|| fork.ends.last().cloned())?;
    let ends = join_all(nodes.iter().map(|node| within(wait, end_of(node, chain, next)))).await;
    let held = cursor.finalized_by.clone().filter(|_| ours == shared);
    let mut others = Vec::from_iter(held.into_iter().chain(fork.ends));
    others.extend(ends.iter().flatten().map(FeedBlock::finalization));
    // The branch whose handover the client holds may no longer be on show. A link that passes it conflicts with this alone.
    let closed = witness.verifier().epochs().closing(shared).map(|it| it.finality.certificate);
    others.extend(closed.map(|finalize| Finalization { justify: finalize.clone(), finalize }));
    others.retain(|end| end.target() != their_end.target());
    others.dedup_by_key(|end| end.target());
    for other in others {
        let searches = nodes.iter().zip(&ends).map(|(node, end)| {
            let near = end.as_ref().map_or(cursor.height, |end| end.finality.header.height);
            within(
                wait,
                search(node, shared, FeedReader::searching(cursor, [other.clone(), their_end.clone()], near)),
            )
        });
        if let Some(evidence) = join_all(searches).await.into_iter().flatten().next() {
            return Some(witness.with_handovers(evidence));
        }
    }
    None
}

async fn within<T>(wait: Duration, step: impl Future<Output = Option<T>>) -> Option<T> {
    timeout(wait, step).await.ok()?
}

/// The epoch that a node closes with another final block than the client knows.
pub(crate) async fn parting(node: &Client) -> Option<u32> {
    let mut ours = node.verifier().latest();
    loop {
        let before = ours.in_epoch(ours.epoch().number.checked_sub(1)?)?;
        let theirs = handover_after(node, &before).await;
        if let Some(theirs) = theirs.filter(|it| it.terms.previous_origin == before.origin().hash) {
            let differs = theirs.finality.header.checkpoint() != ours.origin();
            return (differs && before.after(&theirs).is_ok()).then_some(before.epoch().number);
        }
        ours = before;
    }
}

/// The block with which a node closes this epoch, or else the one at `height`, verified.
async fn end_of(node: &Client, chain: &Chain, height: Height) -> Option<FeedBlock> {
    let height = handover_after(node, chain).await.map_or(height, |it| it.finality.header.height);
    let block = whole_block(node, height, chain.epoch().number).await?;
    block.verify(chain, &Cursor::before(chain, &block.finality.header)).ok()?;
    Some(block)
}

async fn search(node: &Client, epoch: u32, mut reader: FeedReader) -> Option<Evidence> {
    loop {
        let block = whole_block(node, reader.wanted(), epoch).await;
        let chain =
            node.verifier().chain_in(block.as_ref().map_or(0, |it| it.finality.header.epoch())).ok()?;
        match reader.offer(&chain, block.as_ref()).ok()? {
            Verdict::Forked(evidence) => return Some(evidence),
            Verdict::Ask => {}
            Verdict::Next | Verdict::AskAnother => return None,
        }
    }
}

/// One that is of a later epoch than this counts as none.
async fn whole_block(node: &Client, height: Height, epoch: u32) -> Option<FeedBlock> {
    let mut block = block_at(node, height).await.filter(|it| it.finality.header.epoch() <= epoch)?;
    node.complete(&mut block.finality).await.ok()?;
    Some(block)
}

async fn block_at(node: &Client, height: Height) -> Option<FeedBlock> {
    node.find(&format!("/v1/blocks/{height}")).await.ok()?
}

pub(crate) async fn handover_after(node: &Client, chain: &Chain) -> Option<Handover> {
    let page: HandoverPage =
        node.find(&format!("/v1/handovers?after={}", chain.epoch().number)).await.ok()??;
    page.handovers.into_iter().next()
}
