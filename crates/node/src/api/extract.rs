//! Reads the parts of a request, within limits, and words its errors like all the others.

use std::time::Duration;

use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde::{Serialize, de::DeserializeOwned};

use super::Rejection;

/// Several times what a signed transfer takes as JSON, so that white space does no harm.
pub const MAX_TRANSFER_BYTES: usize = 2_000;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Rejection))]
pub struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Rejection))]
pub struct Query<T>(pub T);

impl From<PathRejection> for Rejection {
    fn from(error: PathRejection) -> Self {
        Self::Malformed(error.body_text())
    }
}

impl From<QueryRejection> for Rejection {
    fn from(error: QueryRejection) -> Self {
        Self::Malformed(error.body_text())
    }
}

pub async fn bytes(body: Body, limit: usize) -> Result<Bytes, Rejection> {
    let collected = tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, limit).collect()).await;
    match collected.map_err(|_| Rejection::TooSlow)? {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => Err(Rejection::TooLarge(limit, "bytes")),
        Err(error) => Err(Rejection::Malformed(format!("the body could not be read: {error}"))),
    }
}

pub async fn json<T: DeserializeOwned + Serialize>(body: Body, limit: usize) -> Result<T, Rejection> {
    parse(&bytes(body, limit).await?)
}

pub fn parse<T: DeserializeOwned + Serialize>(text: &[u8]) -> Result<T, Rejection> {
    // Serde quotes what it could not read, which may be long.
    let explain =
        |error: serde_json::Error| format!("this is not the JSON expected: {:.300}", error.to_string());
    tessel_protocol::json::read(text).map_err(|error| Rejection::Malformed(explain(error)))
}
