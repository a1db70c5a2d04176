//! Reads the parts of a request, within limits, and words its errors like all the others.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use bytes::Bytes;
use futures_util::StreamExt;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tessel_client::{Batch, read_compact_line};
use tessel_protocol::{SignedTransfer, json};
use tokio::time::{Instant, timeout_at};

use super::Rejection;
use super::callers::{Caller, with_claim};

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

/// Reads a body. Its memory is charged as it arrives, and not as it is announced, and until it is dropped.
pub async fn bytes(caller: &Caller, body: Body, limit: usize) -> Result<Bytes, Rejection> {
    // What it announces only keeps it from being given room that it will not use.
    let most = body.size_hint().upper().map_or(limit, |bytes| bytes.min(limit as u64) as usize);
    let (mut chunks, mut text, mut room) = (body.into_data_stream(), Vec::new(), caller.reserve(0)?);
    let deadline = Instant::now() + BODY_TIMEOUT;
    let too_slow =
        |_| Rejection::TooSlow("the request's body did not arrive within 10 s; send less at a time");
    while let Some(chunk) = timeout_at(deadline, chunks.next()).await.map_err(too_slow)? {
        let chunk =
            chunk.map_err(|error| Rejection::Malformed(format!("the body could not be read: {error}")))?;
        caller.charge_chunk(&chunk);
        let length = text.len() + chunk.len();
        if length > limit {
            return Err(Rejection::TooLarge(limit, "bytes"));
        }
        if length > text.capacity() {
            let capacity = (2 * text.len()).min(most).max(length);
            room.grow(capacity - text.capacity())?;
            text.reserve_exact(capacity - text.len());
        }
        text.extend_from_slice(&chunk);
    }
    Ok(with_claim(text, room))
}

pub async fn json<T: DeserializeOwned + Serialize>(
    caller: &Caller,
    body: Body,
    limit: usize,
) -> Result<T, Rejection> {
    parse(&bytes(caller, body, limit).await?)
}

pub fn parse<T: DeserializeOwned + Serialize>(text: &[u8]) -> Result<T, Rejection> {
    json::read(text).map_err(explain)
}

pub fn transfer(text: &[u8]) -> Result<SignedTransfer, Rejection> {
    json::read_plain(text, 0).map_err(explain)
}

/// A line of a stream, in either form.
pub fn line(text: &[u8]) -> Result<SignedTransfer, Rejection> {
    let unread = || Rejection::Malformed("this string is not a signed transfer's Borsh in base64".into());
    match text.trim_ascii() {
        line @ [b'"', ..] => read_compact_line(line).ok_or_else(unread),
        _ => transfer(text),
    }
}

pub fn batch(text: &[u8]) -> Result<Batch, Rejection> {
    #[derive(Deserialize)]
    struct Texts<'a> {
        #[serde(borrow)]
        transfers: Vec<&'a RawValue>,
    }
    let batch = json::read_plain(text, 1).map_err(explain)?;
    let Texts { transfers } = serde_json::from_slice(text).map_err(explain)?;
    match transfers.iter().all(|text| text.get().len() <= MAX_TRANSFER_BYTES) {
        true => Ok(batch),
        false => Err(Rejection::TooLarge(MAX_TRANSFER_BYTES, "bytes in one transfer")),
    }
}

/// Serde quotes what it could not read, which may be long.
fn explain(error: serde_json::Error) -> Rejection {
    Rejection::Malformed(format!("this is not the JSON expected: {:.300}", error.to_string()))
}
