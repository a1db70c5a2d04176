//! A quorum's word that a slot has come, for when no recent certificate shows it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Chain, Signature, Signers, Slot, Statement, Verified};

/// S8: every validator in `signers` has said that its clock has reached `slot`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reached {
    pub slot: Slot,
    pub signers: Signers,
    pub signature: Signature,
}

impl Reached {
    /// Checks that a quorum signed.
    pub fn verify(self, chain: &Chain) -> Option<Verified<Self>> {
        let signed = self.signers.count() >= chain.quorum()
            && chain.is_signed_by(&self.signers, &Statement::Reached(self.slot), &self.signature);
        signed.then(|| Verified::new(self))
    }
}
