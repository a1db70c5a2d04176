//! Payments, as wallets sign them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Address, Chain, ChainId, Hash, Slot, TransferId, Verified, WalletSignature, decimal};

#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    pub chain: ChainId,
    pub from: Address,
    pub to: Address,
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub amount: u64,
    /// Burned, on top of the amount.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub fee: u64,
    /// How many transfers the sender has made before this one.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub nonce: u64,
    /// No block of a later slot may hold this transfer.
    pub last_valid_slot: Slot,
    /// A number for the recipient, by which an exchange routes a deposit.
    #[serde(default, with = "decimal::optional", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<decimal::Decimal>)]
    pub tag: Option<u64>,
}

impl Transfer {
    pub fn id(&self) -> TransferId {
        TransferId(Hash::of("tessel/transfer", self).0)
    }

    /// What leaves the sender's account, unless that overflows.
    pub fn cost(&self) -> Option<u64> {
        self.amount.checked_add(self.fee)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: WalletSignature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("the transfer was signed for another chain")]
    WrongChain,
    #[error("the signature is not the sender's")]
    BadSignature,
    #[error("the sender or the recipient is a key of low order, for which anyone can sign")]
    WeakAddress,
}

impl SignedTransfer {
    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, TransferError> {
        self.check_form(chain)?;
        let signed = chain.scheme().verify_transfers(&[self.claim()]);
        signed.then(|| Verified::new(self)).ok_or(TransferError::BadSignature)
    }

    /// Verifies each, in one batch if they are all good.
    pub fn verify_all(transfers: &[Self], chain: &Chain) -> Vec<Result<Verified<Self>, TransferError>> {
        let all_good = transfers.len() > 1
            && transfers.iter().all(|signed| signed.check_form(chain).is_ok())
            && chain.scheme().verify_transfers(&transfers.iter().map(Self::claim).collect::<Vec<_>>());
        let verify = |&signed: &Self| if all_good { Ok(Verified::new(signed)) } else { signed.verify(chain) };
        transfers.iter().map(verify).collect()
    }

    fn check_form(&self, chain: &Chain) -> Result<(), TransferError> {
        if self.transfer.chain != chain.id() {
            Err(TransferError::WrongChain)
        } else if self.transfer.from.is_weak() || self.transfer.to.is_weak() {
            Err(TransferError::WeakAddress)
        } else {
            Ok(())
        }
    }

    fn claim(&self) -> (Address, TransferId, WalletSignature) {
        (self.transfer.from, self.transfer.id(), self.signature)
    }
}
