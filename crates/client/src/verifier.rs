//! Checks receipts, paying for each certificate once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use tessel_protocol::{Chain, FinalityProof, ProofError, Receipt, Verified};

/// Each of a slot's 16 stewards makes a certificate of its own, so this covers a few slots.
const REMEMBERED_CERTIFICATES: usize = 64;

/// A chain, and the latest proofs of finality checked against it. Clones share their memory, so one
/// verifier should serve all of a program's clients.
#[derive(Clone)]
pub struct Verifier {
    chain: Arc<Chain>,
    checked: Arc<Mutex<VecDeque<Verified<FinalityProof>>>>,
}

impl Verifier {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, checked: Arc::default() }
    }

    pub fn chain(&self) -> &Arc<Chain> {
        &self.chain
    }

    pub fn finality(&self, proof: &FinalityProof) -> Result<Verified<FinalityProof>, ProofError> {
        // The lock is held while checking, since those who wait for it mostly bring the same proof.
        let mut checked = self.checked.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = checked.iter().find(|known| ***known == *proof) {
            return Ok(known.clone());
        }
        let verified = proof.clone().verify(&self.chain)?;
        checked.push_front(verified.clone());
        checked.truncate(REMEMBERED_CERTIFICATES);
        Ok(verified)
    }

    pub fn receipt(&self, receipt: &Receipt) -> Result<(), ProofError> {
        receipt.verify_with(&self.chain, &self.finality(&receipt.finality)?)
    }
}
