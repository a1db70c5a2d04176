//! The feed of final blocks.

use serde::{Deserialize, Serialize};
use tessel_protocol::{FeedBlock, Handover, Header};
use utoipa::ToSchema;

use crate::Problem;

/// The header of a request whose client fetches long runs of descendants in pages, and keeps them.
pub const PREFER_BRIEF: (&str, &str) = ("prefer", "return=minimal");

/// Consecutive final headers, oldest first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HeaderPage {
    pub headers: Vec<Header>,
}

impl HeaderPage {
    /// How many a page holds, unless fewer are asked for.
    pub const HEADERS: u32 = 256;
}

/// Consecutive handovers, oldest first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandoverPage {
    pub handovers: Vec<Handover>,
}

impl HandoverPage {
    /// How many a page holds at most.
    pub const HANDOVERS: usize = 64;
}

/// One line of the stream of blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum FeedUpdate {
    Block {
        block: Box<FeedBlock>,
    },
    /// The node is alive, and has no new block.
    Heartbeat,
    /// The node ends the stream. Resume from the last block received, here or at another node.
    Closed {
        problem: Problem,
    },
}
