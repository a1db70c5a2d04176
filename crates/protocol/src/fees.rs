//! What a transfer must burn. These are rules of block validity, so they bind proposers too.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::decimal;

/// The fees of an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fees {
    /// The least that any transfer burns. With none, a wallet could fill blocks for ever at no cost.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub least: u64,
    /// What a transfer burns on top of that if its recipient has no account yet.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub opening: u64,
}

impl Fees {
    /// An account takes 70 bytes of every validator's memory for ever, so it costs ten transfers' fees. That
    /// still lets a new wallet with 100 units pay another. Founders should price it by what their unit is worth.
    pub const DEFAULT: Self = Self { least: 1, opening: 10 };

    /// The least fee of a transfer that opens an account. It is enough for any transfer.
    pub fn with_opening(&self) -> u64 {
        // A chain's sum does not overflow: its genesis would be refused.
        self.least.saturating_add(self.opening)
    }
}
