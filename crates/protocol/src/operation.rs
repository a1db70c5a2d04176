//! What a body may hold besides its stamp and transfers. No verifier reads it, so later rules can add kinds.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Chain, ChangeCertificate, ChangeError, Slot, Terms};

/// A new kind goes last, and is valid only under the rules that bring it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// E8. It is valid under all rules, since it is the way out of them.
    Change(ChangeCertificate),
}

impl Operation {
    pub const MOST_PER_BODY: usize = 16;
}

impl Chain {
    /// Whether a block of this epoch and slot may hold these.
    pub fn check_operations(&self, operations: &[Operation], slot: Slot) -> Result<(), ChangeError> {
        match operations {
            [] => Ok(()),
            [Operation::Change(certificate)] => certificate.verify(self, slot),
            [Operation::Change(_), ..] => Err(ChangeError::Second),
        }
    }

    /// The terms on which these operations close the epoch, if they do.
    pub fn terms_by(&self, operations: &[Operation]) -> Option<Terms> {
        let Operation::Change(certificate) = operations.first()?;
        Some(Terms { parameters: certificate.approval.change.to, ..self.next_terms() })
    }
}
