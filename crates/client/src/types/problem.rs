//! The one shape in which a node says no.

use serde::{Deserialize, Serialize};
use tessel_protocol::Transfer;
use utoipa::ToSchema;

use crate::error::one_line;

/// Why a request or a transfer was turned down.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{} ({})", one_line(.message), one_line(.code))]
pub struct Problem {
    /// A stable word for programs, such as `bad_signature`, `insufficient_funds` or `busy`.
    pub code: String,
    /// What happened and what to do, for people.
    pub message: String,
    /// Whether the same request can succeed later, or at another node.
    pub retry: bool,
    /// With `nonce_used` for an order: what was paid under its number. It is the node's word until you have that receipt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paid: Option<Box<Transfer>>,
}

impl Problem {
    pub fn new(code: &str, message: impl ToString, retry: bool) -> Self {
        Self { code: code.to_owned(), message: message.to_string(), retry, paid: None }
    }
}
