//! What a node measures of its own speed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Means over the last half minute, or the last minute for the link. One is null if the node cannot measure it, or not yet.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Readings {
    /// From reading a proposal until its vote has left. With `round_trip_ms`, this is how late its votes are.
    pub vote_ms: Option<u32>,
    /// A sync of the signing record, which comes before each vote.
    pub sync_ms: Option<u32>,
    /// A write to the store, with its sync.
    pub write_ms: Option<u32>,
    /// The share of the time for which its main thread ran.
    pub busy_percent: Option<u32>,
    /// The share for which that thread waited for a core.
    pub waiting_percent: Option<u32>,
    /// The share for which a processor quota held the node still.
    pub throttled_percent: Option<u32>,
    /// The share of its cores' working time that the hypervisor gave to others.
    pub stolen_percent: Option<u32>,
    /// To the median of up to six validators. This is distance, and no fault.
    pub round_trip_ms: Option<u32>,
    /// By how much one round trip differs from the next.
    pub jitter_ms: Option<u32>,
    /// The share of round trips that are lost.
    pub loss_percent: Option<u32>,
    /// The least by which its clock is ahead of those validators', or behind if it is negative.
    pub clock_ahead_ms: Option<i64>,
}

/// The worst cause of a node's slowness.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Slowness {
    /// `sync`, `store`, `stolen`, `throttled`, `crowded`, `overloaded`, `clock`, `loss` or `congestion`. A later release may add more.
    pub cause: String,
    /// What is wrong, and what to do.
    pub advice: String,
}
