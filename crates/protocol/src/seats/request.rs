//! E9: what owners and candidates sign.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::genesis::is_proper;
use crate::{Address, Chain, ChainId, Hash, Registry, SeatError, Signature, SigningKey, Slot, Statement};
use crate::{Transfer, ValidatorEntry, ValidatorId, Verified, WalletSignature, bls, decimal};

/// The account that holds an owner's deposit. It is a hash, so nobody has its key.
pub fn escrow(chain: ChainId, owner: Address) -> Address {
    Address(Hash::of("tessel/escrow", &(chain, owner)).0)
}

/// What an owner's wallet key signs.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SeatOrder {
    pub chain: ChainId,
    pub owner: Address,
    /// Burned from the owner's escrow.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub fee: u64,
    /// The escrow's.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub nonce: u64,
    pub last_valid_slot: Slot,
    pub action: SeatAction,
}

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum SeatAction {
    /// Queues a key for a seat. The escrow must hold the chain's deposit.
    Join { newcomer: Newcomer },
    /// Queues a key to take the place of the owner's present one.
    Rotate { newcomer: Newcomer },
    /// Gives a founder an owner.
    Claim { validator: ValidatorId, consent: Signature },
    /// Queues an exit, or takes a join back.
    Leave {},
    /// Pays the owner from an escrow that answers for no key.
    Withdraw {
        #[serde(with = "decimal")]
        #[schema(value_type = decimal::Decimal)]
        amount: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Newcomer {
    pub validator: ValidatorEntry,
    /// Where it takes datagrams, as IP:PORT.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// The vote key's agreement to its owner.
    pub consent: Signature,
}

impl Newcomer {
    /// With this, the terms of the largest change of the largest set fit one message.
    pub const MOST_NAME_BYTES: usize = 64;

    pub fn verify(&self, chain: &Chain, owner: Address) -> Result<(), SeatError> {
        let ValidatorEntry { name, network_key, .. } = &self.validator;
        if !(1..=Self::MOST_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
            return Err(SeatError::Name);
        }
        if !is_proper(*network_key) {
            return Err(SeatError::NetworkKey);
        }
        chain.check_consent(&self.validator, owner, &self.consent)
    }
}

/// What anyone may hand to a node, for a block.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[expect(clippy::large_enum_variant, reason = "a node holds few")]
pub enum SeatRequest {
    Order {
        order: SeatOrder,
        signature: WalletSignature,
    },
    /// E10: a candidate's node is with the chain in this epoch, and could sign in the next.
    Ready {
        vote_key: bls::PublicKey,
        epoch: u32,
        signature: Signature,
    },
}

impl SeatOrder {
    pub fn id(&self) -> Hash {
        Hash::of("tessel/seat-order", self)
    }

    /// The one transfer that it makes. That pays the fee and uses the nonce up, and its receipt is the order's.
    pub fn transfer(&self) -> Transfer {
        let Self { chain, owner, fee, nonce, last_valid_slot, .. } = *self;
        let (from, tag) = (escrow(chain, owner), Some(u64::from_le_bytes(self.id().0.as_chunks().0[0])));
        let (to, amount) = match self.action {
            SeatAction::Withdraw { amount } => (owner, amount),
            _ => (from, 0),
        };
        Transfer { chain, from, to, amount, fee, nonce, last_valid_slot, tag }
    }

    fn verify(&self, chain: &Chain, signature: &WalletSignature) -> Result<(), SeatError> {
        if self.chain != chain.id() {
            return Err(SeatError::WrongChain);
        }
        if self.owner.is_weak() || !self.owner.verify(&self.id().0, signature) {
            return Err(SeatError::BadSignature);
        }
        match &self.action {
            SeatAction::Join { newcomer } | SeatAction::Rotate { newcomer } => {
                newcomer.verify(chain, self.owner)
            }
            // Any later holder of the number has an owner, so this verdict holds in every epoch.
            SeatAction::Claim { validator, consent } => {
                let founder = chain.at_genesis().members().get(*validator).ok_or(SeatError::Owned)?;
                chain.check_consent(founder, self.owner, consent)
            }
            SeatAction::Leave {} | SeatAction::Withdraw { .. } => Ok(()),
        }
    }
}

impl SeatRequest {
    /// Checks its form and its signatures. Whether a block may hold it is for [`Enactment`](crate::Enactment).
    pub fn verify(self, chain: &Chain, registry: &Registry) -> Result<Verified<Self>, SeatError> {
        match &self {
            Self::Order { order, signature } => order.verify(chain, signature)?,
            Self::Ready { vote_key, epoch, signature } => {
                let candidate = registry.candidate(vote_key).ok_or(SeatError::NoCandidate)?;
                let message =
                    chain.in_epoch(*epoch).ok_or(SeatError::NotCalled)?.message(&Statement::Present);
                if !chain.scheme().verify_newcomer(&candidate.validator, &message, signature) {
                    return Err(SeatError::BadSignature);
                }
            }
        }
        Ok(Verified::new(self))
    }
}

impl Chain {
    /// A vote key's agreement to an owner. It is signed over the chain's id, so it holds in every epoch.
    pub fn consent(&self, key: &dyn SigningKey, owner: Address) -> Option<Signature> {
        self.scheme().aggregate(&[&key.sign(&self.consent_message(owner))])
    }

    fn consent_message(&self, owner: Address) -> Vec<u8> {
        self.at_genesis().message(&Statement::Consent(owner))
    }

    fn check_consent(
        &self,
        entry: &ValidatorEntry,
        owner: Address,
        consent: &Signature,
    ) -> Result<(), SeatError> {
        let is_given = self.scheme().verify_newcomer(entry, &self.consent_message(owner), consent);
        is_given.then_some(()).ok_or(SeatError::NoConsent)
    }
}
