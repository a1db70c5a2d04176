//! S4: the proof that goes with each block that is reported final.
//!
//! Any number of blocks can become final by one certificate, and each one's proof holds the headers of
//! all the later ones. So they share one copy, which is read once.

use tessel_protocol::{FinalityProof, Header, Round};
use tessel_store::{Store, StoreError};

/// A block whose proof needs more descendants than this is in a gap.
pub const TOLERATED_DESCENDANTS: u32 = 16;

/// Whether a block's finalize certificate can be left out without making a gap, among blocks that all have one. The others
/// are those that an old pack keeps.
pub fn is_between_proofs(header: &Header) -> bool {
    header.round.0 % TOLERATED_DESCENDANTS != TOLERATED_DESCENDANTS - 1
}

/// The same among the blocks of this store, where rounds may have been skipped and certificates dropped.
pub fn is_covered_nearby(store: &Store, header: &Header) -> Result<bool, StoreError> {
    let last = Round(header.round.0 | (TOLERATED_DESCENDANTS - 1));
    for ahead in (1..=last.0 - header.round.0).rev() {
        if let Some(later) = store
            .final_header(header.height + ahead)?
            .filter(|it| it.round <= last && it.epoch() == header.epoch())
            && store.finalization(&later)?.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

#[derive(Default)]
pub struct Prover {
    last: Option<FinalityProof>,
}

impl Prover {
    /// A header is anchored only after the certificate that covers it is stored, so it has a proof.
    pub fn prove(&mut self, store: &Store, header: &Header) -> Result<FinalityProof, StoreError> {
        let proof = match self.last.take().and_then(|last| last.at(header.height)) {
            Some(proof) if proof.header == *header => proof,
            _ => {
                let missing = || format!("no certificate finalizes height {}", header.height);
                store.finality_proof(header.height)?.ok_or_else(|| StoreError::damaged(missing()))?
            }
        };
        Ok(self.last.insert(proof).clone())
    }
}
