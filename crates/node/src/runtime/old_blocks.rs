//! Getting from a validator's upstreams the old bodies that no other validator gives.
//!
//! Its replica talks only to those who have seats, and the last copies may be at nodes that have left, or at an archive.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use tessel_client::Upstream;
use tessel_protocol::Height;
use tessel_replica::{Era, Limits, Message, OldBlock, Piece, Request, Source};
use tessel_store::Heights;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::upstreams::exchange;
use crate::handle::Handle;

/// So many are fetched together, and stored before the next are asked for.
const AT_ONCE: usize = 8;
const LONGEST_REST_SLOTS: u32 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) async fn fetch(node: Handle, limits: Limits, upstreams: Vec<Upstream>) {
    let mut rest_slots = 1;
    loop {
        sleep(rest_slots * node.chain().slot_duration()).await;
        let before = sought(&node);
        for upstream in &upstreams {
            if let Err(error) = fetch_from(&node, &limits, upstream).await {
                tracing::debug!(upstream = upstream.url(), %error, "cannot get old blocks");
            }
        }
        let is_in_vain = !before.is_empty() && sought(&node) == before;
        rest_slots = if is_in_vain { LONGEST_REST_SLOTS.min(2 * rest_slots) } else { 1 };
    }
}

/// A node that follows asks its upstreams by itself.
fn sought(node: &Handle) -> Heights {
    let (status, held) = (node.status(), node.store().inventory().held);
    let sought = status.history.sought.iter().filter(|_| status.validator.is_some());
    sought.flat_map(|run| held.gaps(run)).collect()
}

/// It ends at the first failure, so an upstream that lies or is down costs the others little.
async fn fetch_from(node: &Handle, limits: &Limits, upstream: &Upstream) -> Result<()> {
    let mut next = Height(1);
    while let Some(start) = sought(node).iter().find(|run| run.end > next).map(|run| run.start.max(next)) {
        let end = Era::of(limits, start).heights().end;
        let offered = offered(node, upstream, start..end).await?;
        let wanted = (&offered & &sought(node)).into_iter().flat_map(|run| run.start.0..run.end.0);
        for heights in Vec::from_iter(wanted.map(Height)).chunks(AT_ONCE) {
            try_join_all(heights.iter().map(|&height| fetch_one(node, upstream, height))).await?;
        }
        // An answer names only so many runs.
        next = offered.last().map_or(end, |last| last.end);
    }
    Ok(())
}

async fn offered(node: &Handle, upstream: &Upstream, Range { start, end }: Range<Height>) -> Result<Heights> {
    match ask(node, upstream, Request::Holding { start, end }).await? {
        Piece::Holding(holding) => Ok(&holding.heights() & &Heights::from([start..end])),
        _ => bail!("it does not say what it holds"),
    }
}

async fn fetch_one(node: &Handle, upstream: &Upstream, height: Height) -> Result<()> {
    let store = node.store().clone();
    let header =
        spawn_blocking(move || store.final_header(height)).await??.context("the header is missing")?;
    let source = Source::Record { height, block: header.checkpoint() };
    let Piece::Record(page) = ask(node, upstream, Request::Pieces { source, indices: vec![0] }).await? else {
        bail!("it sends no block");
    };
    let (chain, tip) = (node.chain(), node.tip());
    let checked = spawn_blocking(move || OldBlock::check(&chain, header.into(), page.bytes, &tip.state));
    let block = Arc::new(checked.await?.context("it sends a false block, or none")?);
    // The core takes one only while its next write has room.
    let store = async {
        while sought(node).contains(&height) {
            node.hand_in_old(block.clone());
            sleep(POLL_INTERVAL).await;
        }
    };
    Ok(timeout(LONGEST_REST_SLOTS * node.chain().slot_duration(), store).await?)
}

async fn ask(node: &Handle, upstream: &Upstream, request: Request) -> Result<Piece> {
    let answer = exchange(upstream, &node.chain(), &Message::Ask(request)).await?;
    match answer.map(|answer| borsh::from_slice(&answer)).transpose()? {
        Some(Message::Pieces(mut pieces)) => pieces.pop().context("its answer is empty"),
        _ => bail!("it has no answer"),
    }
}
