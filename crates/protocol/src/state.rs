//! What a header commits to about the accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, Hash, Settings, decimal, merkle};

/// An account's position in the state tree. Numbers are given out in order, on first payment.
pub type AccountNumber = u32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub address: Address,
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub balance: u64,
    /// The nonce that this account's next plain transfer must have.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub nonce: u64,
}

impl Account {
    /// An account with no settings as a leaf of the state tree, where its position is its number.
    pub fn leaf(&self) -> Hash {
        merkle::leaf(&[&self.leaf_content()])
    }

    /// The same for any.
    pub fn leaf_with(&self, settings: Option<&Settings>) -> Hash {
        let Some(settings) = settings else { return self.leaf() };
        let mut content = Vec::new();
        settings.write_leaf(&self.leaf_content(), &mut content);
        merkle::leaf(&[&content])
    }

    #[inline]
    pub fn leaf_content(&self) -> [u8; 48] {
        let mut content = [0; 48];
        content[..32].copy_from_slice(&self.address.0);
        content[32..].copy_from_slice([self.balance, self.nonce].map(u64::to_le_bytes).as_flattened());
        content
    }
}

/// A commitment to the whole state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StateSummary {
    /// The root of the tree over every account's leaf.
    pub root: Hash,
    /// How many accounts there are.
    pub accounts: u32,
    /// All the fees so far, less the wages. With the balances, they add up to the genesis supply.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub burned: u64,
}
