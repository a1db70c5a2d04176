//! S4: the proof that goes with each block that is reported final.
//!
//! Any number of blocks can become final by one certificate, and each one's proof holds the headers of
//! all the later ones. So they share one copy, which is read once.

use std::sync::Arc;

use tessel_protocol::{Certificate, FinalityProof, Header};
use tessel_store::{Store, StoreError};

/// A [`FinalityProof`] that may be the end of a longer one.
#[derive(Clone)]
pub struct SharedProof {
    pub header: Header,
    longest: Arc<FinalityProof>,
}

impl SharedProof {
    pub fn descendants(&self) -> &[Header] {
        &self.longest.descendants[(self.header.height.0 - self.longest.header.height.0) as usize..]
    }

    pub fn certificate(&self) -> &Certificate {
        &self.longest.certificate
    }

    pub fn to_proof(&self) -> FinalityProof {
        let (descendants, certificate) = (self.descendants().to_vec(), self.certificate().clone());
        FinalityProof { header: self.header.clone(), descendants, certificate }
    }
}

impl From<FinalityProof> for SharedProof {
    fn from(proof: FinalityProof) -> Self {
        Self { header: proof.header.clone(), longest: Arc::new(proof) }
    }
}

#[derive(Default)]
pub struct Prover {
    last: Option<SharedProof>,
}

impl Prover {
    /// A header is anchored only after the certificate that covers it is stored, so it has a proof.
    pub fn prove(&mut self, store: &Store, header: &Header) -> Result<SharedProof, StoreError> {
        let proof = match self.last.take().filter(|last| last.descendants().first() == Some(header)) {
            Some(last) => SharedProof { header: header.clone(), ..last },
            None => {
                let missing = || format!("no certificate finalizes height {}", header.height);
                store.finality_proof(header.height)?.ok_or_else(|| StoreError::damaged(missing()))?.into()
            }
        };
        Ok(self.last.insert(proof).clone())
    }
}
