//! E14: validators' wages.
//!
//! Every fee is burned when it is paid. The block that ends an epoch's time takes a share of that epoch's back, and pays
//! it out by transfers from [`Address::MINT`]. So no other block does anything for it, and a wage has a receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, Chain, ChainId, MAX_VALIDATORS, Registry, Serial, Slot, Transfer, decimal};

#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pay {
    /// So many percent of the fees are divided by the number of members. The rest stay burned.
    pub share: u8,
    /// So much of the state's `burned` is burned for good. What is beyond it has yet to be shared.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub settled: u64,
}

impl Pay {
    pub const FIRST_SHARE: u8 = 50;
    /// Junk then loses money even for somebody who holds every seat.
    pub const MOST_SHARE: u8 = 90;

    /// No wage takes more of a body.
    pub(crate) const WAGE_BYTES: usize = 64;

    /// As it stands when the first epoch that has it begins.
    pub(crate) fn first(chain: &Chain) -> Self {
        Self { share: Self::FIRST_SHARE, settled: chain.epoch().state.burned }
    }
}

impl Address {
    /// Wages come from here. It is weak, so it has no account, and no signed transfer can name it.
    pub const MINT: Self = Self([0; 32]);
}

impl Transfer {
    /// The mint's order of this number. It never expires, so no verifier takes a proof that it did.
    pub fn wage(chain: ChainId, to: Address, amount: u64, number: u64) -> Option<Self> {
        let (nonce, last_valid_slot) = (Serial::Order(number).nonce()?, Slot(u32::MAX));
        Some(Self { chain, from: Address::MINT, to, amount, fee: 0, nonce, last_valid_slot, tag: None })
    }
}

impl Registry {
    /// What each member that answers the roll call would get if the epoch ended with so much `burned`. The divisor
    /// counts the others too, so nobody gains by leaving one out.
    pub fn wage(&self, chain: &Chain, burned: u64) -> u64 {
        let shared = |pay: Pay| u128::from(burned.saturating_sub(pay.settled)) * u128::from(pay.share) / 100;
        (self.pay.map_or(0, shared) / chain.size() as u128) as u64
    }

    /// Settles the fees up to `burned`, and returns the wages. `None` if the fees are left for the next epoch.
    pub(crate) fn settle(&mut self, chain: &Chain, burned: u64) -> Option<Vec<Transfer>> {
        let (share, wage) = (self.pay?.share, self.wage(chain, burned));
        let first = u64::from(chain.epoch().number) * MAX_VALIDATORS as u64;
        let earners =
            self.seats.iter().filter(|it| wage > 0 && !it.convicted && self.present.contains(&it.number));
        let wages =
            Vec::from_iter(earners.filter_map(|it| {
                Transfer::wage(chain.id(), it.owner?, wage, first + u64::from(it.number.0))
            }));
        let beat_bytes = (chain.parameters().slot_bytes / chain.beats_per_slot()) as usize;
        let is_due = self.present.len() >= chain.quorum()
            && (wage > 0 || share == 0)
            && wages.len() * Pay::WAGE_BYTES <= beat_bytes / 2;
        is_due.then(|| {
            self.pay = Some(Pay { share, settled: burned - wage * wages.len() as u64 });
            wages
        })
    }
}
