//! Aggregate signatures that say who signed.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::{as_text, bounded_list, is_lower_case};
use crate::{Chain, MAX_VALIDATORS, ParseError, Signature, Statement, ValidatorId, Verified, Vote};

/// No longer bitmap fits any chain, so none decodes.
const MAX_BITMAP_BYTES: usize = MAX_VALIDATORS / 8;

/// A set of validators. Validator `i` is bit `i % 8` of byte `i / 8`, lowest bit first.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signers(#[borsh(deserialize_with = "bounded_list::<MAX_BITMAP_BYTES, _>")] Vec<u8>);

impl Signers {
    /// The empty set, with room for the numbers below `width`.
    pub fn none(width: usize) -> Self {
        Self(vec![0; width.div_ceil(8)])
    }

    pub fn of(width: usize, members: impl IntoIterator<Item = ValidatorId>) -> Self {
        let mut signers = Self::none(width);
        for member in members {
            signers.insert(member);
        }
        signers
    }

    /// Adds a validator, and says whether the set grew.
    pub fn insert(&mut self, validator: ValidatorId) -> bool {
        let absent = !self.contains(validator);
        let Some(byte) = self.0.get_mut(validator.index() / 8) else { return false };
        *byte |= 1 << (validator.0 % 8);
        absent
    }

    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.get(validator.index() / 8).is_some_and(|byte| byte >> (validator.0 % 8) & 1 == 1)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        (0..=u16::MAX).take(8 * self.0.len()).map(ValidatorId).filter(|&member| self.contains(member))
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(a, b)| a & b).collect())
    }

    /// Whether this is a subset of `all`, in a bitmap of the same length.
    pub(crate) fn is_within(&self, all: &Self) -> bool {
        self.0.len() == all.0.len() && self.0.iter().zip(&all.0).all(|(ours, all)| ours & !all == 0)
    }
}

impl fmt::Display for Signers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0))
    }
}

impl FromStr for Signers {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let bytes =
            hex::decode(text).ok().filter(|bytes| is_lower_case(text) && bytes.len() <= MAX_BITMAP_BYTES);
        bytes.map(Self).ok_or(ParseError("a bitmap of at most 256 bytes, in lower-case hex"))
    }
}

as_text!(Signers, &format!("^([0-9a-f]{{2}}){{0,{MAX_BITMAP_BYTES}}}$"));

/// One vote, signed by every validator in `signers`.
///
/// A [`Verified`] certificate is always a quorum's. Evidence also holds smaller ones, down to a
/// single signer.
#[derive(Debug, Clone, PartialEq, Eq, Hash)] //
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub vote: Vote,
    pub signers: Signers,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("the vote's target is not later than its source")]
    Backward,
    #[error("{signers} validators signed, and a quorum is {quorum}")]
    NoQuorum { signers: usize, quorum: usize },
    #[error("the signature is not that of the listed validators on this chain")]
    BadSignature,
}

impl Certificate {
    /// Checks that every listed validator signed the vote, however few they are.
    pub fn check_signature(&self, chain: &Chain) -> Result<(), CertificateError> {
        if !self.vote.is_well_formed() {
            return Err(CertificateError::Backward);
        }
        let signed = chain.is_signed_by(&self.signers, &Statement::Vote(self.vote), &self.signature);
        signed.then_some(()).ok_or(CertificateError::BadSignature)
    }

    /// S1: checks that a quorum signed the vote.
    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, CertificateError> {
        let (signers, quorum) = (self.signers.count(), chain.quorum());
        if signers < quorum {
            return Err(CertificateError::NoQuorum { signers, quorum });
        }
        self.check_signature(chain)?;
        Ok(Verified::new(self))
    }

    /// [`Self::verify`] for many at once, which is cheaper. `None` if any of them fails.
    pub fn verify_all(certificates: Vec<Self>, chain: &Chain) -> Option<Vec<Verified<Self>>> {
        let in_form =
            |Self { vote, signers, .. }: &Self| vote.is_well_formed() && chain.members().is_quorum(signers);
        let claims = certificates.iter().map(|Self { vote, signers, signature }| {
            (signers, chain.message(&Statement::Vote(*vote)), signature)
        });
        let good = certificates.iter().all(in_form) && chain.scheme().verify_all(&claims.collect::<Vec<_>>());
        good.then(|| certificates.into_iter().map(Verified::new).collect())
    }
}
