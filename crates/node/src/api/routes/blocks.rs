//! The feed of final blocks: one, a page, or a stream. Its cursor is a height, the same at every node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tessel_client::{BlockPage, FeedUpdate, HeaderPage};
use tessel_protocol::{FeedBlock, Height, Round};
use utoipa::IntoParams;

use super::{
    Called, HEARTBEAT_INTERVAL, JSON, JSON_LINES, Shared, Wait, body_of, to_json, to_line, unless_evicted,
};
use crate::api::callers::Caller;
use crate::api::extract::{Path, Query};
use crate::api::history::descendants;
use crate::api::readers::Kind;
use crate::api::{Api, Rejection};

const MAX_PAGE_BLOCKS: u8 = 100;
/// A page takes no further block once it is this large.
const PAGE_BYTES: usize = 2_000_000;
/// Nor after this long, which it takes only if its blocks have to be fetched from peers.
const PAGE_TIME: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Cursor {
    /// The height of the last block that you have, or 0 to start from the genesis.
    pub after: Height,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageSize {
    /// The most blocks wanted. A page holds at most 100, and fewer if they are large.
    #[param(minimum = 1, maximum = 255)]
    #[param(value_type = Option<u8>)]
    limit: Option<std::num::NonZeroU8>,
}

/// A final block, with every transfer in it.
///
/// A node that has pruned it fetches it from a peer. If that takes over a few seconds the answer is `busy`: ask again.
#[utoipa::path(get, path = "/v1/blocks/{height}", tag = "blocks", params(("height" = Height, Path)),
    responses((status = OK, body = FeedBlock, description = "The block.")))]
pub async fn block(
    State(api): Shared,
    Extension(caller): Called,
    Path(height): Path<Height>,
) -> Result<Response, Rejection> {
    if height > api.node.tip().height {
        api.check_serving()?;
    }
    Ok(([(CONTENT_TYPE, JSON)], read(&api, &caller, height).await?).into_response())
}

/// A page of the descendants that were left out of a proof.
///
/// It ends with the final header of `round`, and goes back for 256 headers, or to the one that follows `after`. Start
/// with the round that the proof's certificate names, and go on with that of the first header's parent. Each page
/// can then be checked as it comes. If a block of `round` trails the epoch that goes on after `after`, it ends with that one.
#[utoipa::path(get, path = "/v1/headers/{round}", tag = "blocks", params(("round" = Round, Path), Cursor),
    responses((status = OK, body = HeaderPage, description = "The headers, oldest first.")))]
pub async fn headers(
    State(api): Shared,
    Extension(caller): Called,
    Path(round): Path<Round>,
    Query(Cursor { after }): Query<Cursor>,
) -> Result<Response, Rejection> {
    let holder = Arc::clone(&caller);
    let read = move |api: &Api, _: &_| {
        let headers = descendants(api.node.store(), after, round, HeaderPage::HEADERS)?;
        if headers.is_empty() {
            return Err(Rejection::NotFound("this node has no final header of that round above that height"));
        }
        holder.hold(to_json(&HeaderPage { headers }).into())
    };
    Ok(([(CONTENT_TYPE, JSON)], api.prove(Kind::Blocks, &caller, read).await?).into_response())
}

/// The final blocks after a cursor.
///
/// With `wait_ms`, this waits for a block if there is none yet.
#[utoipa::path(get, path = "/v1/feed", tag = "blocks", params(Cursor, PageSize, Wait),
    responses((status = OK, body = BlockPage, description = "The next blocks, with no gap.")))]
pub async fn feed(
    State(api): Shared,
    Extension(caller): Called,
    Query(Cursor { after }): Query<Cursor>,
    Query(PageSize { limit }): Query<PageSize>,
    Query(wait): Query<Wait>,
) -> Result<Response, Rejection> {
    let limit = limit.map_or(MAX_PAGE_BLOCKS, |limit| limit.get().min(MAX_PAGE_BLOCKS));
    let last = wait_beyond(&api, after, wait.or(Duration::ZERO)).await?.min(after + limit.into());
    let (mut pieces, mut bytes) = (vec![Bytes::from_static(br#"{"kind":"feed","blocks":["#)], 0);
    let began = Instant::now();
    for height in (after.0..last.0).map(|previous| Height(previous + 1)) {
        let block = match read(&api, &caller, height).await {
            Ok(block) => block,
            Err(rejection) if bytes == 0 => return Err(rejection),
            Err(_) => break,
        };
        pieces.extend((bytes > 0).then_some(Bytes::from_static(b",")));
        bytes += block.len();
        pieces.push(block);
        if bytes >= PAGE_BYTES || began.elapsed() >= PAGE_TIME {
            break;
        }
    }
    pieces.push(Bytes::from_static(b"]}"));
    Ok(([(CONTENT_TYPE, JSON)], body_of(stream::iter(pieces))).into_response())
}

/// Every final block after a cursor, and each new one as it becomes final.
///
/// One update is written on each line. After a disconnect, resume with the last height received. The
/// stream has no end, unless `wait_ms` is given and no block comes for that long.
#[utoipa::path(get, path = "/v1/feed/stream", tag = "blocks", params(Cursor, Wait),
    responses((status = OK, body = FeedUpdate, content_type = "application/x-ndjson",
        description = "The feed.")))]
pub async fn feed_stream(
    State(api): Shared,
    Extension(caller): Called,
    Query(Cursor { after }): Query<Cursor>,
    Query(wait): Query<Wait>,
) -> Result<Response, Rejection> {
    api.check_branch()?;
    let follower =
        Follower { api, caller, after, patience: wait.or(Duration::MAX), last_block: Instant::now() };
    let lines = stream::unfold(Some(follower), |follower| async {
        let mut follower = follower?;
        Some(match unless_evicted(&Arc::clone(&follower.caller), follower.next_line()).await {
            Ok(pieces) => (pieces?, Some(follower)),
            Err(rejection) => {
                (vec![to_line(&FeedUpdate::Closed { problem: rejection.problem() }).into()], None)
            }
        })
    });
    let body = body_of(lines.flat_map(stream::iter));
    Ok(([(CONTENT_TYPE, JSON_LINES)], body).into_response())
}

struct Follower {
    api: Arc<Api>,
    caller: Arc<Caller>,
    after: Height,
    patience: Duration,
    last_block: Instant,
}

impl Follower {
    /// A [`FeedUpdate`] in pieces, so that a block's JSON is shared and not copied. `None` at the end.
    async fn next_line(&mut self) -> Result<Option<Vec<Bytes>>, Rejection> {
        let heartbeat = || vec![to_line(&FeedUpdate::Heartbeat).into()];
        if !self.caller.pause(HEARTBEAT_INTERVAL).await {
            return Ok(Some(heartbeat()));
        }
        let left = self.patience.saturating_sub(self.last_block.elapsed());
        if wait_beyond(&self.api, self.after, left.min(HEARTBEAT_INTERVAL)).await? <= self.after {
            return Ok((left > HEARTBEAT_INTERVAL).then(heartbeat));
        }
        let block = match read(&self.api, &self.caller, self.after + 1).await {
            Err(Rejection::RateLimited { .. }) => return Ok(Some(heartbeat())),
            block => block?,
        };
        (self.after, self.last_block) = (self.after + 1, Instant::now());
        Ok(Some(vec![Bytes::from_static(br#"{"event":"block","block":"#), block, Bytes::from_static(b"}\n")]))
    }
}

/// The tip's height, once it is beyond `after` or the wait is over. A node that is behind does not
/// get to say that there is nothing new.
pub(super) async fn wait_beyond(api: &Api, after: Height, wait: Duration) -> Result<Height, Rejection> {
    let mut blocks = api.desk.blocks();
    let news = blocks.wait_for(|_| api.node.tip().height > after || api.node.is_halted());
    drop(tokio::time::timeout(wait, news).await);
    let tip = api.node.tip();
    if tip.height <= after {
        api.check_current(&tip)?;
    }
    Ok(tip.height)
}

async fn read(api: &Arc<Api>, caller: &Arc<Caller>, height: Height) -> Result<Bytes, Rejection> {
    let (holder, most) = (Arc::clone(caller), caller.most_descendants());
    let read = move |api: &Api, tip: &_, fetched| {
        holder.hold(api.history.block_of(tip, height, fetched)?.json(api.node.store(), most)?)
    };
    api.prove_from(Kind::Blocks, caller, height, read).await
}
