//! A stretch of the chain with fixed validators and parameters.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Beat, Checkpoint, Hash, Height, Members, Parameters, StateSummary, ValidatorId};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Epoch {
    /// The genesis begins epoch 0.
    pub number: u32,
    /// The block that this epoch builds on, which is justified and final from its start. Validators sign over its hash.
    pub origin: Checkpoint,
    /// The origin's height.
    pub height: Height,
    /// The last of this epoch's beats that begins before the origin's ends. Its blocks come after that.
    pub beat: Beat,
    /// The state after the origin.
    pub state: StateSummary,
    pub members: Members,
    /// The members, and the last holder of each vacant number.
    pub peers: Members,
    /// The members who were none in the epoch before.
    pub newcomers: Vec<ValidatorId>,
    pub parameters: Parameters,
}

/// Names an epoch. After a fork, two with one number may have different origins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EpochId {
    pub number: u32,
    /// The origin's hash.
    pub origin: Hash,
}

impl Epoch {
    pub fn id(&self) -> EpochId {
        EpochId { number: self.number, origin: self.origin.hash }
    }
}
