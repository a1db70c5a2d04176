//! S6: a final block from which a new node starts, on its operator's word.

use serde::{Deserialize, Serialize};

use crate::{Certificate, Chain, Finalization, Header, ProofError, Verified, Vote};

/// All of this can be checked, except that the block's ancestors were justified. That is what is trusted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedCheckpoint {
    pub version: u32,
    pub header: Header,
    pub finalized_by: Finalization,
}

impl TrustedCheckpoint {
    pub const VERSION: u32 = 1;

    pub fn new(header: Header, finalized_by: Finalization) -> Self {
        Self { version: Self::VERSION, header, finalized_by }
    }

    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, ProofError> {
        let Self { version, header, finalized_by: Finalization { justify, finalize } } = &self;
        if *version != Self::VERSION {
            return Err(ProofError::Version(*version));
        }
        header.check_provable(chain)?;
        let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
        if !header.is_well_formed(chain) || [justify.vote, finalize.vote] != votes {
            return Err(ProofError::NotJustified);
        }
        self.unverified().try_for_each(|certificate| certificate.clone().verify(chain).map(drop))?;
        Ok(Verified::new(self))
    }

    fn unverified(&self) -> impl Iterator<Item = &Certificate> {
        self.header.parent_certificate.iter().chain(self.finalized_by.certificates())
    }
}

impl Verified<TrustedCheckpoint> {
    /// The parent's, and the block's own two.
    pub fn certificates(&self) -> impl Iterator<Item = Verified<Certificate>> {
        self.unverified().cloned().map(Verified::new)
    }
}
