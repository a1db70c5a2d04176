//! What followers hand back old blocks through, since a node knows no address of theirs.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tessel_protocol::encode;
use tessel_replica::MAX_ANSWER_BYTES;

use super::{Called, Shared};
use crate::api::readers::Kind;
use crate::api::{Rejection, extract};
use crate::salvage;

/// For followers: hand back old headers and blocks that this node cannot get from its peers.
///
/// The body is empty at first, and then the answer to one of the node's requests. Both bodies are in the nodes' own Borsh
/// encoding. The node takes only what it seeks, and checks that against its own final headers.
#[utoipa::path(post, path = "/v1/sync/offers", tag = "followers",
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream", description = "The node's next requests.")))]
pub async fn offer(State(api): Shared, Extension(caller): Called, body: Body) -> Result<Response, Rejection> {
    let answer = extract::bytes(&caller, body, MAX_ANSWER_BYTES).await?;
    let questions = if answer.is_empty() {
        api.read(Kind::Followers, &caller, |api, _| Ok(salvage::questions(&api.node)?)).await?
    } else {
        let unread = |error| Rejection::Malformed(format!("this is not a follower's answer: {error}"));
        let encoded = answer.clone();
        let read = api.read(Kind::Followers, &caller, move |api, _| {
            Ok(salvage::read(&api.node, &borsh::from_slice(&encoded).map_err(unread)?)?)
        });
        read.await?.finish(&api.node).await
    };
    let questions = encode(&Vec::from_iter(questions.into_iter().map(|it| (it.request, it.tag))));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], caller.hold(questions.into())?).into_response())
}
