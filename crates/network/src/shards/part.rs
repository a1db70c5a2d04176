//! A part of a body, together with its name.

use bytes::Bytes;
use tessel_protocol::{Chain, PartRef, Slot, ValidatorId};

use super::{Shard, commit, encode};

/// Bytes, and the commitment that was computed from them. The two cannot be paired in any other way.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Part {
    name: PartRef,
    bytes: Bytes,
}

impl Part {
    /// For a large part this takes milliseconds.
    pub fn new(bytes: Bytes) -> Self {
        Self { name: commit(&bytes), bytes }
    }

    /// The part, and its shards as [`encode`] gives them.
    pub fn with_shards(
        chain: &Chain,
        slot: Slot,
        proposer: ValidatorId,
        bytes: Bytes,
    ) -> (Self, Vec<(ValidatorId, Shard)>) {
        let (name, shards) = encode(chain, slot, proposer, &bytes);
        (Self { name, bytes }, shards)
    }

    pub fn name(&self) -> PartRef {
        self.name
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
