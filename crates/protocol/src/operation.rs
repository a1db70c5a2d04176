//! What a body may hold besides its stamp and transfers. No verifier reads it, so later rules can add kinds.
//!
//! Rules 3 to 5 allow one operation at most, a change. Later rules allow a change alone, or operations on seats.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Chain, ChangeCertificate, ChangeError, Offence, Registry, SeatError, SeatRequest, Signature};
use crate::{Signers, Slot, Statement, Terms, ValidatorId};

/// A new kind goes last, and is valid only under the rules that bring it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// E8. It is valid under all rules, since it is the way out of them.
    Change(ChangeCertificate),
    /// E9, E10.
    Request(Arc<SeatRequest>),
    /// E10: these members answer the roll call.
    Present { signers: Signers, signature: Signature },
    /// E11. It names one culprit, so that it burns one deposit at most.
    Accuse { epoch: u32, culprit: ValidatorId, offence: Offence },
}

impl Operation {
    pub const MOST_PER_BODY: usize = 16;

    /// Checks the signatures of an operation on seats. Those of a change depend on the slot, and go with its rules.
    pub fn verify(&self, chain: &Chain, registry: &Registry) -> Result<(), SeatError> {
        match self {
            Self::Change(_) => Ok(()),
            Self::Request(request) => SeatRequest::clone(request).verify(chain, registry).map(drop),
            Self::Present { signers, signature } => {
                let is_signed = chain.is_signed_by(signers, &Statement::Present, signature);
                is_signed.then_some(()).ok_or(SeatError::BadSignature)
            }
            Self::Accuse { epoch, culprit, offence } => {
                let then = chain.in_epoch(*epoch).filter(|then| offence.culprits(then).contains(*culprit));
                Ok(offence.clone().verify(&then.ok_or(SeatError::NoCulprit)?).map(drop)?)
            }
        }
    }
}

impl Chain {
    /// E8: whether a block of this epoch and slot may make the change that is among these, if any is.
    pub fn check_operations(&self, operations: &[Operation], slot: Slot) -> Result<(), ChangeError> {
        match operations {
            [Operation::Change(certificate)] => certificate.verify(self, slot),
            _ if operations.iter().any(|it| matches!(it, Operation::Change(_))) => Err(ChangeError::Second),
            _ => Ok(()),
        }
    }

    /// The terms on which these operations close the epoch, if they do.
    pub fn terms_by(&self, operations: &[Operation]) -> Option<Terms> {
        let [Operation::Change(certificate)] = operations else { return None };
        Some(Terms { parameters: certificate.approval.change.to, ..self.next_terms() })
    }
}
