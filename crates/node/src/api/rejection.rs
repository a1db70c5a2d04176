//! Every way in which the API says no, with its code and its HTTP status.

use axum::Json;
use axum::http::header::{CONNECTION, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use tessel_client::Problem;
use tessel_ledger::Refusal;
use tessel_protocol::{Height, SeatError, Transfer};
use tessel_store::StoreError;

use super::quota::Resource;
use crate::seat::Absence;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Seat(#[from] SeatError),
    #[error(
        "this order's number is used for good, by a payment of {} to {}{}; another payment needs another number",
        .0.amount, .0.to, .0.tag.map(|tag| format!(" with the tag {tag}")).unwrap_or_default()
    )]
    OrderUsed(Box<Transfer>),
    #[error("{0}")]
    Malformed(String),
    #[error("{0}")]
    NotFound(&'static str),
    #[error(
        "there is no such route; a node's URL has no path such as /v1, and /openapi.json lists the routes"
    )]
    UnknownRoute,
    #[error(
        "this node lacks some of the blocks before height {before}; begin there or later, or ask an archive"
    )]
    Lacking { before: Height },
    #[error(
        "this node keeps no statements; ask a follower or an archive, or set statements = true in its config.toml"
    )]
    NoStatements,
    #[error("this route does not take that method; see /openapi.json")]
    Method,
    #[error("the request holds more than {0} {1}; send less at a time")]
    TooLarge(usize, &'static str),
    #[error("{0}")]
    TooSlow(&'static str),
    #[error("this address has asked for more than its rate allows; try again in {seconds} s, and slow down")]
    RateLimited { seconds: u64 },
    #[error("the node is busy, as {0}, and this address has its share; {advice}, or use another node", advice = .0.advice())]
    ShareUsed(Resource),
    #[error(
        "the node closed this connection, as {0} and this address held the largest share; ask again for \
         what was unanswered, {advice}, or use another node", advice = .0.advice()
    )]
    Evicted(Resource),
    #[error("the node is busy, as {0}; try again shortly, or at another node")]
    Busy(&'static str),
    #[error(
        "this node has finalized nothing lately, or its clock is too far off to tell; it may be cut off, or the chain \
         stalled, so try another node"
    )]
    NotFinalizing,
    #[error(
        "this node is behind the chain, and has not taken the transfer; send it to another, or again without unless_behind"
    )]
    Behind,
    #[error(
        "this validator answers clients, but does not yet vote, or is not yet sure of its disk; that takes about nine rounds \
         after a start, so wait before you restart another"
    )]
    Rejoining,
    #[error("this node answers clients, but wait before you restart another validator: {0}")]
    Absent(Absence),
    #[error("{0}; ask again once another block is final")]
    Undecided(&'static str),
    #[error("{0}")]
    Unprovable(&'static str),
    #[error("the transfer has not failed: it is final, so do not pay again, and look it up for its receipt")]
    Paid,
    #[error("the node failed, and its log says why; try another node")]
    Internal,
    #[error("the node failed, as its store is damaged, and its log says where; try another node")]
    Damaged,
    /// A read failed, and the next may work.
    #[error("{}", Self::Damaged)]
    Unreadable,
    #[error("a write to this node's store has not returned for {0} s; check its disk, and use another node")]
    WriteOverdue(u64),
}

impl Rejection {
    /// Logs the cause, which is for the operator and not for the public.
    pub fn internal(cause: &dyn std::error::Error) -> Self {
        tracing::error!(%cause, "the API could not answer a request");
        Self::Internal
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::Refused(Refusal::Busy | Refusal::Outbid { .. } | Refusal::CatchingUp | Refusal::Halted)
            | Self::Busy(_)
            | Self::ShareUsed(_)
            | Self::Evicted(_)
            | Self::WriteOverdue(_)
            | Self::Rejoining
            | Self::Absent(_)
            | Self::Behind
            | Self::NotFinalizing => StatusCode::SERVICE_UNAVAILABLE,
            Self::Refused(Refusal::HistoryUnavailable) | Self::Lacking { .. } | Self::NoStatements => {
                StatusCode::GONE
            }
            Self::Refused(_) | Self::Undecided(_) | Self::Unprovable(_) | Self::Paid => StatusCode::CONFLICT,
            Self::Seat(_) | Self::OrderUsed(_) => StatusCode::CONFLICT,
            Self::Malformed(_) => StatusCode::BAD_REQUEST,
            Self::NotFound(_) | Self::UnknownRoute => StatusCode::NOT_FOUND,
            Self::Method => StatusCode::METHOD_NOT_ALLOWED,
            Self::TooLarge(..) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::TooSlow(_) => StatusCode::REQUEST_TIMEOUT,
            Self::RateLimited { .. } => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal | Self::Damaged | Self::Unreadable => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    /// The stable code, and whether trying again can help.
    pub fn code(&self) -> (&'static str, bool) {
        match self {
            Self::Refused(refusal) => (refusal.code(), refusal.retry()),
            Self::Seat(_) => ("seat_refused", false),
            Self::OrderUsed(_) => Self::Refused(Refusal::NonceUsed).code(),
            Self::Malformed(_) => ("malformed", false),
            Self::NotFound(_) => ("not_found", true),
            Self::Lacking { .. } => Self::Refused(Refusal::HistoryUnavailable).code(),
            Self::NoStatements => ("no_statements", true),
            Self::UnknownRoute => ("unknown_route", false),
            Self::Method => ("method_not_allowed", false),
            Self::TooLarge(..) => ("too_large", false),
            Self::TooSlow(_) => ("too_slow", true),
            Self::RateLimited { .. } => ("rate_limited", true),
            Self::Busy(_) | Self::ShareUsed(_) | Self::Evicted(_) => ("busy", true),
            Self::NotFinalizing => ("not_finalizing", true),
            Self::Behind => (tessel_client::BEHIND, true),
            Self::Rejoining | Self::Absent(_) => ("rejoining", true),
            Self::WriteOverdue(_) => ("write_overdue", true),
            Self::Undecided(_) => ("undecided", true),
            Self::Unprovable(_) => ("unprovable", false),
            Self::Paid => ("paid", false),
            Self::Internal | Self::Damaged | Self::Unreadable => ("internal", true),
        }
    }

    pub fn problem(&self) -> Problem {
        let (code, retry) = self.code();
        let paid = if let Self::OrderUsed(paid) = self { Some(paid.clone()) } else { None };
        Problem { paid, ..Problem::new(code, self, retry) }
    }
}

impl From<StoreError> for Rejection {
    fn from(error: StoreError) -> Self {
        if matches!(error, StoreError::Indexing) {
            return Self::Busy("it is building its index of transfers");
        }
        if matches!(error, StoreError::Hung(_)) {
            return Self::Busy("its disk of old blocks does not answer");
        }
        let internal = Self::internal(&error);
        match error {
            StoreError::Damaged(_) => Self::Damaged,
            error if error.is_damage() => Self::Unreadable,
            _ => internal,
        }
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let mut response = (self.status(), Json(self.problem())).into_response();
        if matches!(self.status(), StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS) {
            let seconds = if let Self::RateLimited { seconds } = self { seconds } else { 1 };
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(seconds));
        }
        if matches!(self, Self::Evicted(_) | Self::ShareUsed(Resource::Connections)) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
