//! How a validator knows that a vote is safe to forget: a quorum remembers its source, and its round.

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

/// S10: every validator in `signers` has entered `round` or a later one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EntryCertificate {
    pub round: Round,
    pub signers: Signers,
    pub signature: Signature,
}

impl KeepCertificate {
    pub fn is_valid(&self, chain: &Chain) -> bool {
        is_from_quorum(chain, &self.signers, Statement::Keep(self.round), &self.signature)
    }
}

impl EntryCertificate {
    pub fn is_valid(&self, chain: &Chain) -> bool {
        is_from_quorum(chain, &self.signers, Statement::Enter(self.round), &self.signature)
    }
}

/// S1.
fn is_from_quorum(chain: &Chain, signers: &Signers, statement: Statement, signature: &Signature) -> bool {
    signers.count() >= chain.quorum() && chain.is_signed_by(signers, &statement, signature)
}
