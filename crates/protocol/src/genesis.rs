//! The file that founds a chain.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::if_present;
use crate::{ChainId, Fees, Hash, NetworkKey, ParameterError, Parameters, Rules, Signature, StateSummary};
use crate::{Time, bls, decimal};

/// With more, a signed header would no longer fit one datagram.
pub const MAX_VALIDATORS: usize = 2_048;

/// What a validator publishes in order to be included in a genesis.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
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
    /// The version of the rules. This field and those after it are in version 4, and not in version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present")]
    pub rules: Option<Rules>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present")]
    pub slot_bytes: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present")]
    pub epoch_slots: Option<u32>,
    #[serde(default, with = "decimal::optional", skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present")]
    #[schema(value_type = Option<decimal::Decimal>)]
    pub deposit: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "if_present")]
    pub seats: Option<u16>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the genesis has version {0}, and this program reads versions 3 and 4")]
    Version(u32),
    #[error(
        "a genesis of version 4 has `rules`, `slot_bytes`, `epoch_slots`, `deposit` and `seats`, and one of 3 has none"
    )]
    Fields,
    #[error("the genesis asks for version {0} of the rules, and this program has versions 4 to {newest}", newest = Rules::NEWEST)]
    Rules(Rules),
    #[error("the genesis lists {0} validators, and must list 1 to {MAX_VALIDATORS}")]
    Size(usize),
    #[error("the genesis starts 2^53 ms or more after 1970, which JSON readers would round")]
    Start,
    #[error("the genesis has slots of {0} ms, and they must last from 50 ms to an hour")]
    SlotLength(u32),
    #[error("by the genesis {0}")]
    Parameters(#[from] ParameterError),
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
    /// In the version of the formats that its rules use.
    pub fn new(
        name: String,
        start: Time,
        slot_ms: u32,
        parameters: Parameters,
        supply: u64,
        state: StateSummary,
        validators: Vec<ValidatorEntry>,
    ) -> Self {
        let Parameters { rules, blocks_per_slot, fees, .. } = parameters;
        let added = (rules != Rules::V3).then_some(parameters);
        Self {
            version: rules.format(),
            name,
            start,
            slot_ms,
            blocks_per_slot,
            fees,
            supply,
            state,
            validators,
            rules: added.map(|it| it.rules),
            slot_bytes: added.map(|it| it.slot_bytes),
            epoch_slots: added.map(|it| it.epoch_slots),
            deposit: added.map(|it| it.deposit),
            seats: added.map(|it| it.seats),
        }
    }

    pub fn id(&self) -> ChainId {
        ChainId(Hash::of("tessel/genesis", self).0)
    }

    /// Those of epoch 0.
    fn parameters(&self) -> Result<Parameters, GenesisError> {
        let Self { blocks_per_slot, fees, .. } = *self;
        match (self.version, self.rules, self.slot_bytes, self.epoch_slots, self.deposit, self.seats) {
            (3, None, None, None, None, None) => Ok(Parameters { blocks_per_slot, fees, ..Parameters::V3 }),
            (4, Some(rules), ..) if !(Rules::V4..=Rules::NEWEST).contains(&rules) => {
                Err(GenesisError::Rules(rules))
            }
            (4, Some(rules), Some(slot_bytes), Some(epoch_slots), Some(deposit), Some(seats)) => {
                Ok(Parameters { rules, blocks_per_slot, slot_bytes, fees, epoch_slots, deposit, seats })
            }
            (3 | 4, ..) => Err(GenesisError::Fields),
            (version, ..) => Err(GenesisError::Version(version)),
        }
    }

    /// Everything that takes no signature arithmetic. Returns the parameters.
    pub(crate) fn check_shape(&self) -> Result<Parameters, GenesisError> {
        let parameters = self.parameters()?;
        if !(1..=MAX_VALIDATORS).contains(&self.validators.len()) {
            return Err(GenesisError::Size(self.validators.len()));
        }
        if self.start >= Time(1 << 53) {
            return Err(GenesisError::Start);
        }
        if !(50..=3_600_000).contains(&self.slot_ms) {
            return Err(GenesisError::SlotLength(self.slot_ms));
        }
        parameters.check()?;
        check_keys(self.validators.iter())?;
        Ok(parameters)
    }

    /// What matters only among real validators, who chose their own names and keys.
    pub(crate) fn check_identities(&self) -> Result<(), GenesisError> {
        check_names(self.validators.iter())?;
        let improper = self.validators.iter().position(|entry| !is_proper(entry.network_key));
        improper.map_or(Ok(()), |at| Err(GenesisError::NetworkKey(at)))
    }
}

pub(crate) fn check_keys<'a>(
    mut entries: impl Iterator<Item = &'a ValidatorEntry>,
) -> Result<(), GenesisError> {
    let (mut vote_keys, mut network_keys) = (HashSet::new(), HashSet::new());
    let repeats =
        |entry: &ValidatorEntry| !vote_keys.insert(entry.vote_key) || !network_keys.insert(entry.network_key);
    entries.position(repeats).map_or(Ok(()), |at| Err(GenesisError::RepeatedKey(at)))
}

pub(crate) fn check_names<'a>(
    mut entries: impl Iterator<Item = &'a ValidatorEntry>,
) -> Result<(), GenesisError> {
    let mut names = HashSet::new();
    entries
        .position(|entry| !names.insert(&entry.name))
        .map_or(Ok(()), |at| Err(GenesisError::RepeatedName(at)))
}

/// Whether this is the canonical spelling of a point of prime order, as every honest key is.
///
/// A key of low order shares its secrets with everyone. X25519 also ignores the top bit, reduces modulo
/// p and clears any component of low order, so other bytes can stand for another validator's key.
pub(crate) fn is_proper(key: NetworkKey) -> bool {
    let point = MontgomeryPoint(key.0).to_edwards(0);
    point.is_some_and(|point| point.is_torsion_free() && point.to_montgomery().0 == key.0)
}
