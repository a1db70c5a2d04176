//! Payments, as wallets sign them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::verified_before::Claim;
use crate::{Address, Chain, ChainId, Choice, Hash, Scheme, Serial, Slot, TransferId, Verified};
use crate::{WalletSignature, decimal, encoding::next};

const ID_DOMAIN: &str = "tessel/transfer";
/// One bad signature has at most this many checked singly.
const GROUP_SIGNATURES: usize = 32;
/// Begins the Borsh of a signed transfer that names its signer. Any other begins with its chain's id, which is a hash.
const WITH_SIGNER: ChainId = ChainId([0; 32]);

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
    /// How many plain transfers the sender has made before this one. For an order, 2^63 plus its number. For a change
    /// of settings, 2^62 plus the number of earlier changes.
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

    #[inline]
    pub fn serial(&self) -> Serial {
        Serial::of(self.nonce)
    }

    /// What is signed for it.
    pub fn message(&self) -> TransferId {
        self.serial().message(self.id())
    }

    /// Whether it is `sent`, or the same order on the same terms. Another worker may have signed that with another fee
    /// or last valid slot.
    pub fn pays_as(&self, sent: &Self) -> bool {
        let is_order = matches!(sent.serial(), Serial::Order(_));
        self == sent
            || (is_order && Self { fee: sent.fee, last_valid_slot: sent.last_valid_slot, ..*self } == *sent)
    }

    /// What leaves the sender's account, unless that overflows.
    pub fn cost(&self) -> Option<u64> {
        self.amount.checked_add(self.fee)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)] //
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: WalletSignature,
    /// The sender's spending key, if that has signed. The id does not cover it, and anyone can name a key of their own
    /// here: only the state says whether it may spend.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signer: Option<Address>,
}

impl BorshSerialize for SignedTransfer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // One for the chain with that id could not be read back otherwise.
        if self.signer.is_some() || self.transfer.chain == WITH_SIGNER {
            BorshSerialize::serialize(&(WITH_SIGNER, self.signer), writer)?;
        }
        BorshSerialize::serialize(&(self.transfer, self.signature), writer)
    }
}

impl BorshDeserialize for SignedTransfer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first: ChainId = next(reader)?;
        if first != WITH_SIGNER {
            let transfer = next(&mut io::Read::chain(&first.0[..], &mut *reader))?;
            return Ok(Self::new(transfer, next(reader)?));
        }
        let (signer, transfer, signature): (Option<_>, Transfer, _) = next(reader)?;
        let is_needed = signer.is_some() || transfer.chain == WITH_SIGNER;
        is_needed.then_some(Self { transfer, signature, signer }).ok_or(io::ErrorKind::InvalidData.into())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("the transfer was signed for another chain")]
    WrongChain,
    #[error("the signature is not the sender's")]
    BadSignature,
    #[error("the sender or the recipient is a key of low order, for which anyone can sign")]
    WeakAddress,
    #[error(
        "a change of settings has the amount 0 and a tag from 0 to 3, and is signed by the account's own key"
    )]
    MalformedChange,
}

impl SignedTransfer {
    /// One that the sender's own key has signed.
    pub fn new(transfer: Transfer, signature: WalletSignature) -> Self {
        Self { transfer, signature, signer: None }
    }

    /// Checks all that takes no state. If it names a signer, that may still be one who cannot spend.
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
        let Self { transfer, signer, .. } = self;
        let is_change = matches!(transfer.serial(), Serial::Settings(_));
        if transfer.chain != chain.id() {
            Err(TransferError::WrongChain)
        } else if transfer.from.is_weak() || transfer.to.is_weak() {
            Err(TransferError::WeakAddress)
        } else if signer.is_some_and(|key| key.is_weak() || key == transfer.from) {
            Err(TransferError::BadSignature)
        } else if is_change && (signer.is_some() || Choice::of(transfer).is_none()) {
            Err(TransferError::MalformedChange)
        } else {
            Ok(())
        }
    }

    fn claim(&self) -> Claim {
        (self.signer.unwrap_or(self.transfer.from), self.transfer.message(), self.signature)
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
