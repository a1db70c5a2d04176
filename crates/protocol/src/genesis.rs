//! The file that founds a chain.

use std::collections::HashSet;

use borsh::BorshSerialize;
use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ChainId, Fees, Hash, MAX_SLOT_BYTES, NetworkKey, Parameters, Signature, StateSummary, Time, bls, decimal,
};

/// With more, a signed header would no longer fit one datagram.
pub const MAX_VALIDATORS: usize = 2_048;
/// Also the default. Around the world, a round takes too long for more.
pub const MAX_BLOCKS_PER_SLOT: u8 = 4;

/// What a validator publishes in order to be included in a genesis.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    pub name: String,
    pub vote_key: bls::PublicKey,
    pub proof_of_possession: Signature,
    pub network_key: NetworkKey,
}

/// A genesis as read from a file. [`Chain::new`](crate::Chain::new) checks it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u32,
    pub name: String,
    /// When slot 0 starts.
    pub start: Time,
    pub slot_ms: u32,
    /// How many blocks a slot may hold, and so how many beats it has.
    pub blocks_per_slot: u8,
    pub fees: Fees,
    /// The sum of the first balances.
    #[serde(with = "decimal")]
    #[schema(value_type = decimal::Decimal)]
    pub supply: u64,
    /// The first accounts. Their list is a separate file, which a verifier does not need.
    pub state: StateSummary,
    pub validators: Vec<ValidatorEntry>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the genesis has version {0}, and this program reads version {known}", known = Genesis::VERSION)]
    Version(u32),
    #[error("the genesis lists {0} validators, and must list 1 to {MAX_VALIDATORS}")]
    Size(usize),
    #[error("the genesis starts 2^53 ms or more after 1970, which JSON readers would round")]
    Start,
    #[error("the genesis has slots of {0} ms, and they must last from 50 ms to an hour")]
    SlotLength(u32),
    #[error("the genesis allows {0} blocks in a slot, and must allow 1 to {MAX_BLOCKS_PER_SLOT}")]
    BlocksPerSlot(u8),
    #[error("the least fee and the opening fee add up to 2^64 or more")]
    Fees,
    #[error("validator {0} repeats a key of an earlier validator")]
    RepeatedKey(usize),
    #[error("validator {0} has the name of an earlier validator; evidence must tell them apart")]
    RepeatedName(usize),
    #[error("validator {0} has a network key that no secret gives; make its entry with `tessel keys`")]
    NetworkKey(usize),
    #[error("validator {0} has an invalid key, or has not proved that it holds it")]
    Unproved(usize),
}

impl Genesis {
    pub const VERSION: u32 = 3;

    pub fn id(&self) -> ChainId {
        ChainId(Hash::of("tessel/genesis", self).0)
    }

    /// Those of epoch 0.
    pub fn parameters(&self) -> Parameters {
        Parameters {
            blocks_per_slot: self.blocks_per_slot,
            slot_bytes: MAX_SLOT_BYTES as u32,
            fees: self.fees,
        }
    }

    /// Everything that takes no signature arithmetic.
    pub(crate) fn check_shape(&self) -> Result<(), GenesisError> {
        if self.version != Self::VERSION {
            return Err(GenesisError::Version(self.version));
        }
        if !(1..=MAX_VALIDATORS).contains(&self.validators.len()) {
            return Err(GenesisError::Size(self.validators.len()));
        }
        if self.start >= Time(1 << 53) {
            return Err(GenesisError::Start);
        }
        if !(50..=3_600_000).contains(&self.slot_ms) {
            return Err(GenesisError::SlotLength(self.slot_ms));
        }
        if !(1..=MAX_BLOCKS_PER_SLOT).contains(&self.blocks_per_slot) {
            return Err(GenesisError::BlocksPerSlot(self.blocks_per_slot));
        }
        self.fees.least.checked_add(self.fees.opening).ok_or(GenesisError::Fees)?;
        let (mut vote_keys, mut network_keys) = (HashSet::new(), HashSet::new());
        let repeats = |entry: &ValidatorEntry| {
            !vote_keys.insert(entry.vote_key) || !network_keys.insert(entry.network_key)
        };
        self.validators.iter().position(repeats).map_or(Ok(()), |i| Err(GenesisError::RepeatedKey(i)))
    }

    /// What matters only among real validators, who chose their own names and keys.
    pub(crate) fn check_identities(&self) -> Result<(), GenesisError> {
        let mut names = HashSet::new();
        for (number, entry) in self.validators.iter().enumerate() {
            if !names.insert(&entry.name) {
                return Err(GenesisError::RepeatedName(number));
            }
            if !is_proper(entry.network_key) {
                return Err(GenesisError::NetworkKey(number));
            }
        }
        Ok(())
    }
}

/// Whether this is the canonical spelling of a point of prime order, as every honest key is.
///
/// A key of low order shares its secrets with everyone. X25519 also ignores the top bit, reduces modulo
/// p and clears any component of low order, so other bytes can stand for another validator's key.
fn is_proper(key: NetworkKey) -> bool {
    let point = MontgomeryPoint(key.0).to_edwards(0);
    point.is_some_and(|point| point.is_torsion_free() && point.to_montgomery().0 == key.0)
}
