//! What an account's owner has chosen, and what the chain counts for such an account.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, ChainId, Fees, Hash, Serial, Slot, Transfer, decimal};

const TAKES_ORDERS: u64 = 1;
const REQUIRES_TAGS: u64 = 2;
/// Transfers that were taken into batches before the requirement was final are still paid. Otherwise one fee could void
/// those of any number of senders, and their room in the lanes would have been free.
const TAG_NOTICE_SLOTS: u32 = 3;

/// A genesis that lists this address says that the account had paid orders on the chain whose balances it took over. No
/// rule reads that, and nobody has its key.
pub fn mark_of_old_orders(account: Address) -> Address {
    Address(Hash::of("tessel/old-orders", &account).0)
}

/// What an owner asks for. A change replaces all of it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Choice {
    pub takes_orders: bool,
    pub requires_tags: bool,
    pub spending_key: Option<Address>,
}

/// A choice, as the state holds it. An account with no settings has the default.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    pub takes_orders: bool,
    /// From this slot on, no other account can pay it without a tag.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tags_from: Option<Slot>,
    /// It may sign for the account, as the account's own key still may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spending_key: Option<Address>,
}

/// What an account's leaf also holds, for good, from its first change of settings on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub policy: Policy,
    /// How many changes it has made, which is the number of its next.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub changes: u64,
    /// How many orders it has paid.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub orders: u64,
    /// The sum of the fees of those changes and orders that opened no account. It pays for the pieces.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub fees: u64,
    /// In how many pieces the chain keeps the numbers of its orders.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub pieces: u64,
    /// The hash of those pieces.
    pub used: Hash,
}

impl Settings {
    /// Appends the content of an account's leaf. It is longer than without them, so no proof can leave them out.
    pub fn write_leaf(&self, account: &[u8; 48], out: &mut Vec<u8>) {
        BorshSerialize::serialize(&(account, self), out).expect("a vector takes any write");
    }
}

impl Choice {
    /// The one that a transfer spells, whatever its nonce.
    pub fn of(transfer: &Transfer) -> Option<Self> {
        let flags =
            transfer.tag.filter(|&tag| tag <= TAKES_ORDERS | REQUIRES_TAGS && transfer.amount == 0)?;
        Some(Self {
            takes_orders: flags & TAKES_ORDERS != 0,
            requires_tags: flags & REQUIRES_TAGS != 0,
            spending_key: Some(transfer.to).filter(|&key| key != transfer.from),
        })
    }

    /// The account's change of this number, for its own key to sign. `None` if no change has so high a number.
    pub fn transfer(
        &self,
        chain: ChainId,
        account: Address,
        number: u64,
        fee: u64,
        last_valid_slot: Slot,
    ) -> Option<Transfer> {
        let flags =
            u64::from(self.takes_orders) * TAKES_ORDERS + u64::from(self.requires_tags) * REQUIRES_TAGS;
        let (to, nonce) = (self.spending_key.unwrap_or(account), Serial::Settings(number).nonce()?);
        Some(Transfer { chain, from: account, to, amount: 0, fee, nonce, last_valid_slot, tag: Some(flags) })
    }
}

impl Policy {
    /// What it becomes by a change in a block of this slot.
    pub fn after(&self, choice: Choice, slot: Slot) -> Self {
        let tags_from = choice.requires_tags.then(|| self.tags_from.unwrap_or(slot + TAG_NOTICE_SLOTS));
        Self { takes_orders: choice.takes_orders, tags_from, spending_key: choice.spending_key }
    }

    /// The choice that would keep it.
    pub fn choice(&self) -> Choice {
        let Self { takes_orders, tags_from, spending_key } = *self;
        Choice { takes_orders, requires_tags: tags_from.is_some(), spending_key }
    }
}

impl Fees {
    /// The price of an account's settings, and of a piece of its orders' numbers. Each takes three accounts' memory.
    pub fn record(&self) -> u64 {
        self.opening.saturating_mul(3)
    }

    /// How many pieces an account's earlier fees have paid for, besides its settings.
    pub fn pieces_paid_by(&self, fees: u64) -> u64 {
        fees.checked_div(self.record()).map_or(u64::MAX, |records| records.saturating_sub(1))
    }

    /// What a spending key must leave in its account. It is enough to name another, so no thief can prevent that.
    pub fn reserve(&self) -> u64 {
        self.with_opening()
    }
}
