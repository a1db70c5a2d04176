//! How a round ends without a block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Chain, Round, Signature, Signers, Statement, Verified};

/// Every validator in `signers` has voted to skip `round`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SkipCertificate {
    pub round: Round,
    pub signers: Signers,
    pub signature: Signature,
}

impl SkipCertificate {
    /// S1: checks that a quorum signed.
    pub fn verify(self, chain: &Chain) -> Option<Verified<Self>> {
        let signed = self.signers.count() >= chain.quorum()
            && chain.is_signed_by(&self.signers, &Statement::Skip(self.round), &self.signature);
        signed.then(|| Verified::new(self))
    }
}
