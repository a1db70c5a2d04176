//! What followers catch up through: the validators' own requests and answers, carried over HTTP.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use tessel_protocol::{Height, Role, Round, encode};
use tessel_replica::{Errand, Found, Limits, Message, OldBlock, Phase, Piece, Question, Request, Source};
use tessel_store::StoreError;

use super::{Called, Shared};
use crate::api::history::final_in;
use crate::api::readers::Kind;
use crate::api::{Api, Rejection, extract};

const MAX_REQUEST_BYTES: usize = 8_192;

/// For followers: one request for certificates, headers, a block, a piece of a snapshot, or a challenge's trail.
///
/// Both bodies are in the nodes' own Borsh encoding. It changes no account, and a halted node answers too,
/// so that its followers learn of the fork.
#[utoipa::path(post, path = "/v1/sync", tag = "followers",
    request_body(content_type = "application/octet-stream"),
    responses(
        (status = OK, content_type = "application/octet-stream", description = "The answer."),
        (status = NO_CONTENT, description = "This node does not have what was asked for.")))]
pub async fn sync(State(api): Shared, Extension(caller): Called, body: Body) -> Result<Response, Rejection> {
    let question = Question::decode(&extract::bytes(&caller, body, MAX_REQUEST_BYTES).await?)
        .map_err(|error| Rejection::Malformed(format!("this is not a follower's request: {error}")))?;
    if withholds_answer(api.node.status().phase, &question.request) {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    await_news(&api, &question.request).await;
    let (holder, mut found) = (Arc::clone(&caller), None);
    if matches!(
        question.request,
        Request::Holding { .. } | Request::Pieces { source: Source::Record { .. } | Source::Bodies, .. }
    ) {
        let request = question.request.clone();
        let errand =
            api.read(Kind::Followers, &caller, move |api, tip| Ok(errand_for(api, tip.height, &request)?));
        if let Some(errand) = errand.await? {
            found = Some(api.run_errand(&caller, errand).await?);
        }
    }
    let answer = api.read(Kind::Followers, &caller, move |api, _| {
        let (chain, Question { request, tag }) = (api.node.chain(), question);
        let serve =
            |request| tessel_replica::serve_follower(api.node.store(), &chain, &Question { request, tag });
        let message = match (&request, found) {
            (Request::Pieces { source: Source::Bodies, .. }, Some(Found::Block(old))) => {
                let (source, indices) =
                    (Source::Headers { with_bodies: false, is_sparse: false }, vec![old.header.round.0]);
                serve(Request::Pieces { source, indices })?.map(|header| with_body(header, &old))
            }
            (Request::Pieces { source: Source::Bodies, .. }, _) => serve(request)?,
            (_, Some(found)) => found.answer(&request).map(Arc::new),
            (Request::Challenges(challenges), None) => {
                api.node.challenge(holder.client(), challenges).map(|trail| Message::Trail(trail).into())
            }
            (_, None) => serve(request)?,
        };
        message.map(|message| holder.hold(encode(&message).into_boxed_slice().into())).transpose()
    });
    let Some(answer) = answer.await? else { return Ok(StatusCode::NO_CONTENT.into_response()) };
    Ok(([(CONTENT_TYPE, "application/octet-stream")], answer).into_response())
}

/// Holds a request that the next final block would answer, for up to a quarter of a slot. A block then passes down a
/// tree of followers without waiting for their timers.
async fn await_news(api: &Api, request: &Request) {
    let (status, tip) = (api.node.status(), api.node.tip());
    let known = status.best.finalized.as_ref().map_or(Round(0), |it| it.vote.target().round);
    // What follows the end of an epoch is no final block.
    let goes_on = tip.block.as_ref().is_some_and(|it| it.proof.header.role() == Role::Plain {});
    let awaited = match *request {
        Request::Poll { after, .. } if goes_on && after >= status.finalized.round => after + 1,
        // A node passes a header on as soon as it is final, and its body only once that is checked.
        Request::Pieces { source: Source::Bodies, ref indices }
            if let [round] = indices[..]
                && round <= known.0 =>
        {
            Round(round)
        }
        _ => return,
    };
    let mut blocks = api.desk.blocks();
    let news = blocks.wait_for(|_| api.node.status().finalized.round >= awaited || api.node.is_halted());
    drop(tokio::time::timeout(status.chain.slot_duration() / 4, news).await);
}

/// A follower that is denied a body takes the newest saved state. A node that has passed over that state, or over bodies
/// after it, would leave the follower with no way on. So it fetches those bodies instead of denying them.
fn errand_for(api: &Api, tip: Height, request: &Request) -> Result<Option<Errand>, StoreError> {
    let store = api.node.store();
    let Request::Pieces { source: Source::Bodies, indices } = request else {
        return Errand::for_request(store, request);
    };
    let header = indices.first().map(|&round| final_in(store, Round(round))).transpose()?.flatten();
    let Some(height) = header.map(|it| it.height).filter(|&height| height <= tip) else { return Ok(None) };
    let saved = Limits::snapshot_on(&api.node.chain(), tip, Limits::of);
    let is_covered = || Ok::<_, StoreError>(height <= saved && store.snapshot_heights()?.contains(&saved));
    Ok((!store.held()?.contains(&height) && !is_covered()?).then_some(Errand::Block(height)))
}

fn with_body(mut answer: Arc<Message>, old: &OldBlock) -> Arc<Message> {
    match Arc::make_mut(&mut answer) {
        Message::InEpoch { message, .. } => *message = with_body(Arc::clone(message), old),
        Message::Pieces(pieces) => {
            // In an earlier epoch a trailing block may have that round.
            if let [Piece::Block(block)] = &mut pieces[..]
                && block.header.checkpoint() == old.header.checkpoint()
            {
                block.body = Some(old.body.clone());
            }
        }
        _ => {}
    }
    answer
}

/// A follower says `starting` until it has a status, which tells its operator that no upstream is serving.
pub fn withholds_answer(phase: Phase, request: &Request) -> bool {
    matches!(phase, Phase::Starting | Phase::CatchingUp) && matches!(request, Request::Status { .. })
}
