//! The feed of final blocks.

use serde::{Deserialize, Serialize};
use tessel_protocol::FeedBlock;
use utoipa::ToSchema;

use crate::Problem;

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
