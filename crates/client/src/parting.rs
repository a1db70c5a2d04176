//! Evidence of a fork in which one branch has handed over since, or both have.
//!
//! Votes under two origins never conflict, and the other branch's later blocks look forged. So the culprits are
//! sought in the last epoch that both share, where a branch that has left it ends with its closing block.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use tessel_protocol::{Certificate, Doubt, Offence, Place};
use tessel_protocol::{Chain, Cursor, Evidence, FeedBlock, Finalization, Handover, Header, Height, SeenFork};
use tokio::time::timeout;

use crate::doubts::settle;
use crate::{Client, Error, FeedReader, HandoverPage, Utc, Verdict, Verifier};

/// The forks that a feed knows of, one for each epoch. Only a quorum can add one.
pub(crate) struct Partings {
    verifier: Verifier,
    forks: BTreeMap<u32, SeenFork>,
    /// One for which a branch is only the word of the first cursor.
    doubt: Option<Doubt>,
}

impl Partings {
    /// Takes them out of the cursor.
    pub fn new(verifier: Verifier, cursor: &mut Cursor) -> Self {
        let forks = cursor.forks.drain(..).map(|fork| (fork.epoch, fork)).collect();
        let doubt = cursor.doubt.take().map(|it| *it);
        let doubt = doubt.filter(|it| (it.chain, it.place) == (verifier.chain().id(), cursor.place()));
        Self { verifier, forks, doubt }
    }

    /// Puts those that are not spent back into it.
    pub fn record_in(&self, cursor: Cursor) -> Cursor {
        let forks = Vec::from_iter(self.proved().cloned());
        let doubt = self.live_doubt().filter(|_| forks.is_empty()).cloned().map(Box::new);
        Cursor { forks, doubt, ..cursor }
    }

    pub fn suspect(&mut self, fork: SeenFork, place: Place) {
        self.verifier.remember(&fork, Some(place));
        if self.live_doubt().is_none() {
            self.doubt = Some(Doubt { chain: self.verifier.chain().id(), place, fork });
        }
    }

    /// Fails if the doubt only came of a mistake in the cursor.
    pub async fn settle(&mut self, nodes: &[Client]) -> Result<(), Error> {
        let Some(Doubt { place, fork, .. }) = self.live_doubt().cloned() else { return Ok(()) };
        let Some(is_true) = settle(nodes, &fork, place).await else { return Ok(()) };
        self.doubt = None;
        is_true.then(|| self.note(fork)).ok_or(Error::WrongCursor)
    }

    /// The first live one of each epoch is kept, so that no node can swell a cursor.
    pub fn note(&mut self, fork: SeenFork) {
        if !self.proved().any(|it| it.epoch == fork.epoch) {
            self.replace(fork);
        }
    }

    pub fn replace(&mut self, fork: SeenFork) {
        self.verifier.remember(&fork, None);
        self.forks.insert(fork.epoch, fork);
    }

    /// Those that are not spent, earliest first. While there is one, no block is credited.
    pub fn live(&self) -> Vec<SeenFork> {
        let mut live = Vec::from_iter(self.proved().chain(self.live_doubt().map(|it| &it.fork)).cloned());
        live.sort_by_key(|fork| fork.epoch);
        live
    }

    fn proved(&self) -> impl Iterator<Item = &SeenFork> {
        self.forks.values().filter(|it| !is_spent(&self.verifier.latest(), it))
    }

    fn live_doubt(&self) -> Option<&Doubt> {
        self.doubt.as_ref().filter(|it| !is_spent(&self.verifier.latest(), &it.fork))
    }

    /// For a feed whose `witness` has shown a block that does not verify, or does not follow. A node has `wait` for each step.
    pub async fn inquire(
        &mut self,
        nodes: &[Client],
        witness: &Client,
        cursor: &Cursor,
        wait: Duration,
    ) -> Option<Evidence> {
        let parted = nodes.iter().map(|node| timeout(wait, parting(node)));
        let parted = join_all(Vec::from_iter(parted)).await;
        parted.into_iter().flatten().flatten().flatten().for_each(|fork| self.note(fork));
        let first = || self.live().into_iter().next();
        first()?;
        // Only later handovers can show that it is spent.
        join_all(nodes.iter().map(|node| timeout(wait, node.follow()))).await;
        convict(nodes, witness, first()?, cursor, wait).await
    }
}

/// E13. Those who signed both ends stand for the culprits. Handovers that are dated after the clock do not count.
pub(crate) fn is_spent(latest: &Chain, SeenFork { epoch, ends }: &SeenFork) -> bool {
    let present = latest.as_of(latest.slot_at(Utc::now().0));
    let Some(then) = present.in_epoch(*epoch) else { return false };
    // An earlier release saved no signers, and judged by the epoch alone.
    if ends.is_empty() {
        return present.is_retired(*epoch);
    }
    let culprits = then.validators().filter(|&it| ends.iter().all(|end| end.finalize.signers.contains(it)));
    present.is_spent(*epoch, &then.members().set_of(culprits))
}

/// Evidence of one fork, as a cursor holds it.
pub(crate) fn seen_in(fork: &Evidence) -> SeenFork {
    let ends = fork.offences().flat_map(Offence::certificates).cloned().map(lone_end).collect();
    SeenFork { epoch: fork.epoch_number(), ends }
}

/// A branch of which only one certificate is known.
pub(crate) fn lone_end(certificate: Certificate) -> Finalization {
    Finalization { justify: certificate.clone(), finalize: certificate }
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
    others.extend(closed.map(lone_end));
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

/// The fork, if a node closes an epoch with another final block than the client knows.
pub(crate) async fn parting(node: &Client) -> Result<Option<SeenFork>, Error> {
    let epochs = node.verifier().epochs();
    // The last epoch that the node begins as the client does, and has closed, is among these. Mostly it is the last.
    let mut among = 0..epochs.latest().epoch().number;
    let mut at = among.end.saturating_sub(1);
    while let Some(ours) = epochs.closing(at).filter(|_| !among.is_empty()) {
        let chain = epochs.chain_in(at)?;
        match handover_after(node, &chain).await?.filter(|it| it.terms.previous_origin == chain.origin().hash)
        {
            None => among.end = at,
            Some(theirs) if theirs.begins() == ours.begins() => among.start = at + 1,
            Some(theirs) => {
                chain.after(&theirs)?;
                let ends = [ours, theirs].map(|it| lone_end(it.finality.certificate)).into();
                let fork = SeenFork { epoch: at, ends };
                node.verifier().remember(&fork, None);
                return Ok(Some(fork));
            }
        }
        at = among.start.midpoint(among.end);
    }
    Ok(None)
}

/// The block with which a node closes this epoch, or else the one at `height`, verified.
async fn end_of(node: &Client, chain: &Chain, height: Height) -> Option<FeedBlock> {
    let height =
        handover_after(node, chain).await.ok().flatten().map_or(height, |it| it.finality.header.height);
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
    node.fetch_rest(&mut block.finality).await.ok()?;
    Some(block)
}

async fn block_at(node: &Client, height: Height) -> Option<FeedBlock> {
    node.find(&format!("/v1/blocks/{height}")).await.ok()?
}

pub(crate) async fn handover_after(node: &Client, chain: &Chain) -> Result<Option<Handover>, Error> {
    let page: HandoverPage =
        node.endpoint().get(&format!("/v1/handovers?after={}", chain.epoch().number)).await?;
    Ok(page.handovers.into_iter().next())
}
