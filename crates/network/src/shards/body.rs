//! A block's transfers in their compact form, together with their name.

use bytes::Bytes;
use tessel_protocol::{BodyRef, Chain, INLINE_BODY_BYTES, Round, Rules, ValidatorId};

use super::{Shard, commit, encode};

/// Bytes, and the commitment that was computed from them. The two cannot be paired in any other way.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Body {
    name: BodyRef,
    bytes: Bytes,
}

impl Body {
    pub const EMPTY: Self = Self { name: BodyRef::EMPTY, bytes: Bytes::new() };

    /// Names it by the rules of its epoch. For a large body this takes milliseconds.
    pub fn new(rules: Rules, bytes: Bytes) -> Self {
        Self { name: commit(rules, &bytes), bytes }
    }

    /// The body, and its shards as [`encode`] gives them. One that travels with its header needs none.
    pub fn with_shards(
        chain: &Chain,
        round: Round,
        proposer: ValidatorId,
        bytes: Bytes,
    ) -> (Self, Vec<Shard>) {
        if bytes.len() <= INLINE_BODY_BYTES {
            return (Self::new(chain.rules(), bytes), Vec::new());
        }
        let (name, shards) = encode(chain, round, proposer, &bytes);
        (Self { name, bytes }, shards)
    }

    pub fn name(&self) -> BodyRef {
        self.name
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
