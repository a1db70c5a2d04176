//! How a round ends without a block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Chain, Round, Signature, Signers, Statement, Verified};

/// Every validator in `signers` has voted to skip `round`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SkipCertificate {
    pub round: Round,
    pub signers: Signers,
    pub signature: Signature,
}

impl SkipCertificate {
    /// S1: checks that a quorum signed.
    pub fn verify(self, chain: &Chain) -> Option<Verified<Self>> {
        self.has_votes(chain, chain.quorum()).then(|| Verified::new(self))
    }

    /// Whether at least so many signed.
    pub fn has_votes(&self, chain: &Chain, least: usize) -> bool {
        self.signers.count() >= least
            && chain.is_signed_by(&self.signers, &Statement::Skip(self.round), &self.signature)
    }
}
