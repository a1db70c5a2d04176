//! What followers catch up through: the validators' own requests and answers, carried over HTTP.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use tessel_protocol::encode;
use tessel_replica::{Errand, Message, Phase, Request, Source};

use super::{Called, Shared};
use crate::api::{Rejection, extract};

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
    let request: Request = borsh::from_slice(&extract::bytes(&caller, body, MAX_REQUEST_BYTES).await?)
        .map_err(|error| Rejection::Malformed(format!("this is not a follower's request: {error}")))?;
    if withholds_answer(api.node.status().phase, &request) {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    let (holder, mut found) = (Arc::clone(&caller), None);
    if matches!(request, Request::Holding { .. } | Request::Pieces { source: Source::Record { .. }, .. }) {
        let request = request.clone();
        let errand = api.read(&caller, move |api, _| Ok(Errand::for_request(api.node.store(), &request)?));
        if let Some(errand) = errand.await? {
            found = Some(api.run_errand(&caller, errand).await?);
        }
    }
    let answer = api.read(&caller, move |api, _| {
        let message = match &request {
            _ if let Some(found) = &found => found.answer(&request),
            Request::Challenges(challenges) => {
                api.node.challenge(holder.client(), challenges).map(Message::Trail)
            }
            _ => tessel_replica::serve(api.node.store(), api.node.chain(), &request)?,
        };
        message.map(|message| holder.hold(encode(&message).into_boxed_slice().into())).transpose()
    });
    let Some(answer) = answer.await? else { return Ok(StatusCode::NO_CONTENT.into_response()) };
    Ok(([(CONTENT_TYPE, "application/octet-stream")], answer).into_response())
}

/// A follower says `starting` until it has a status, which tells its operator that no upstream is serving.
pub fn withholds_answer(phase: Phase, request: &Request) -> bool {
    matches!(phase, Phase::Starting | Phase::CatchingUp) && matches!(request, Request::Status { .. })
}
