//! Carrying [`salvage`] to and from a node's upstreams: it asks them for what it seeks, and gives them what they seek.

use anyhow::Result;
use futures_util::future::join_all;
use tessel_client::Upstream;
use tessel_protocol::encode;
use tessel_replica::{MAX_ANSWER_BYTES, Question, Request, Salvage, serve_follower};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::handle::Handle;
use crate::salvage;

const AT_ONCE: usize = 4;
/// A talk ends at this cost, which bounds what an upstream that lies can have a node do in a slot.
const TALK_BYTES: usize = 32_000_000;
const CALL_BYTES: usize = 32_000;
const IDLE_SLOTS: u32 = 4;
const LONGEST_REST_SLOTS: u32 = 16;

/// What came of one question.
#[derive(Default)]
struct Turn {
    next: Vec<Question>,
    bytes: usize,
    has_carried_any: bool,
}

/// A node that follows asks its upstreams by itself, so this is for the times when it validates.
pub(super) async fn fetch(node: Handle, upstream: Upstream) {
    let mut rest_slots = 1;
    loop {
        sleep(rest_slots * node.chain().slot_duration()).await;
        let first = match node.status().validator {
            Some(_) => blocking(&node, salvage::questions).await,
            None => Ok(Vec::new()),
        };
        rest_slots = talk(first, rest_slots, |question| ask(&node, &upstream, question)).await;
    }
}

pub(super) async fn offer(node: Handle, upstream: Upstream) {
    let mut rest_slots = 1;
    loop {
        sleep(rest_slots * node.chain().slot_duration()).await;
        let first = tell(&upstream, Vec::new()).await;
        rest_slots = talk(first, rest_slots, |question| answer(&node, &upstream, question)).await;
    }
}

/// Takes up these questions, and those that they lead to. Returns for how many slots to rest.
async fn talk<F: Future<Output = Result<Turn>>>(
    first: Result<Vec<Question>>,
    last_rest_slots: u32,
    take_up: impl Fn(Question) -> F,
) -> u32 {
    let (mut rest_slots, mut bytes) = (LONGEST_REST_SLOTS.min(2 * last_rest_slots), 0);
    let Some(mut open) = logged(first) else { return rest_slots };
    if open.is_empty() {
        return IDLE_SLOTS;
    }
    while !open.is_empty() && bytes < TALK_BYTES {
        let turns = join_all(open.drain(..open.len().min(AT_ONCE)).map(&take_up)).await;
        let turns = Vec::from_iter(turns.into_iter().filter_map(logged));
        if turns.is_empty() {
            break;
        }
        for turn in turns {
            bytes += CALL_BYTES + turn.bytes;
            rest_slots = if turn.has_carried_any { 1 } else { rest_slots };
            open.splice(..0, turn.next);
        }
    }
    rest_slots
}

async fn ask(node: &Handle, upstream: &Upstream, question: Question) -> Result<Turn> {
    let Some(answer) = upstream.sync(question.encode(), MAX_ANSWER_BYTES).await? else {
        return Ok(Turn::default());
    };
    let message = borsh::from_slice(&answer)?;
    let reading = blocking(node, move |node| salvage::read(node, &message)).await?;
    Ok(Turn {
        bytes: answer.len(),
        has_carried_any: reading.has_brought_any(),
        next: reading.finish(node).await,
    })
}

async fn answer(node: &Handle, upstream: &Upstream, question: Question) -> Result<Turn> {
    if let Request::Holding { start, end } = question.request {
        node.hand_in_old(Salvage::Wanted(start..end));
    }
    let has_carried_any = matches!(question.request, Request::Pieces { .. });
    let served = blocking(node, move |node| serve_follower(node.store(), &node.chain(), &question));
    let Some(answer) = served.await?.map(|answer| encode(&answer)) else { return Ok(Turn::default()) };
    Ok(Turn { bytes: answer.len(), has_carried_any, next: tell(upstream, answer).await? })
}

async fn tell(upstream: &Upstream, answer: Vec<u8>) -> Result<Vec<Question>> {
    let questions: Vec<_> = borsh::from_slice(&upstream.offer(answer, CALL_BYTES).await?)?;
    Ok(questions.into_iter().map(|(request, tag)| Question { request, tag }).collect())
}

async fn blocking<T: Send + 'static>(
    node: &Handle,
    work: impl FnOnce(&Handle) -> Result<T, tessel_store::StoreError> + Send + 'static,
) -> Result<T> {
    let node = node.clone();
    Ok(spawn_blocking(move || work(&node)).await??)
}

fn logged<T>(result: Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "cannot exchange old blocks with an upstream")).ok()
}
