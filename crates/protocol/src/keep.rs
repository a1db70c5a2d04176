//! How a validator knows that a block is safe to lock on.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Chain, Round, Signature, Signers, Statement};

/// S9: every validator in `signers` keeps a justified block of `round` or a later one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeepCertificate {
    pub round: Round,
    pub signers: Signers,
    pub signature: Signature,
}

impl KeepCertificate {
    /// S1: whether a quorum signed.
    pub fn is_valid(&self, chain: &Chain) -> bool {
        self.signers.count() >= chain.quorum()
            && chain.is_signed_by(&self.signers, &Statement::Keep(self.round), &self.signature)
    }
}
