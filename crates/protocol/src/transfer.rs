//! Payments, as wallets sign them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::verified_before::Claim;
use crate::{Address, Chain, ChainId, Hash, Scheme, Slot, TransferId, Verified, WalletSignature, decimal};

const ID_DOMAIN: &str = "tessel/transfer";
/// One bad signature has at most this many checked singly.
const GROUP_SIGNATURES: usize = 32;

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
        TransferId(Hash::of(ID_DOMAIN, self).0)
    }

    /// The [id](Self::id) of each. Together they take a fraction of the time.
    pub fn ids<'a>(transfers: impl IntoIterator<Item = &'a Self>) -> Vec<TransferId> {
        Hash::of_each(ID_DOMAIN, transfers).into_iter().map(|hash| TransferId(hash.0)).collect()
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

    /// Verifies each for a pool, in one batch if they are all good. The chain's scheme remembers the good ones, so
    /// that they cost next to nothing when their block comes.
    pub fn verify_all(transfers: &[Self], chain: &Chain) -> Vec<Result<Verified<Self>, TransferError>> {
        let forms: Vec<_> =
            transfers.iter().map(|signed| signed.check_form(chain).map(|()| signed)).collect();
        let claims: Vec<_> = forms.iter().flatten().map(|signed| signed.claim()).collect();
        let verdicts = verdicts(&claims, chain.scheme());
        let good = claims.into_iter().zip(&verdicts).filter_map(|(claim, is_good)| is_good.then_some(claim));
        chain.scheme().expect_again(Verified::new(good.collect()));
        let mut verdicts = verdicts.into_iter();
        let mut verify = |&signed: &Self| match verdicts.next() {
            Some(true) => Ok(Verified::new(signed)),
            _ => Err(TransferError::BadSignature),
        };
        forms.into_iter().map(|form| form.and_then(&mut verify)).collect()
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

    fn claim(&self) -> Claim {
        (self.transfer.from, self.transfer.id(), self.signature)
    }
}

/// Which claims hold. A batch that fails is tried in groups, and a group that fails one by one.
fn verdicts(claims: &[Claim], scheme: &dyn Scheme) -> Vec<bool> {
    let part = match claims.len() {
        count if scheme.verify_transfers(claims) => return vec![true; count],
        count @ (0 | 1) => return vec![false; count],
        ..=GROUP_SIGNATURES => 1,
        _ => GROUP_SIGNATURES,
    };
    claims.chunks(part).flat_map(|part| verdicts(part, scheme)).collect()
}
