//! S6: a final block from which a new node starts, on its operator's word.

use serde::{Deserialize, Serialize};

use crate::{Certificate, Chain, Finalization, Handover, Header, ProofError, Role, Verified, Vote};

/// All of this can be checked, except that the block's ancestors were justified. That is what is trusted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedCheckpoint {
    pub version: u32,
    pub header: Header,
    pub finalized_by: Finalization,
    /// Every handover from the genesis to the block's epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

impl TrustedCheckpoint {
    pub const VERSION: u32 = 1;

    pub fn new(header: Header, finalized_by: Finalization) -> Self {
        Self { version: Self::VERSION, header, finalized_by, handovers: Vec::new() }
    }

    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, ProofError> {
        let Self { version, header, finalized_by: Finalization { justify, finalize }, handovers } = &self;
        if *version != Self::VERSION {
            return Err(ProofError::Version(*version));
        }
        let chain = &chain.at_genesis().through(handovers)?;
        header.check_provable(chain)?;
        if header.role() != (Role::Plain {}) {
            return Err(ProofError::Closing);
        }
        let votes = [header.link(), Vote::Finalize { target: header.checkpoint() }];
        if !header.is_well_formed(chain) || [justify.vote, finalize.vote] != votes {
            return Err(ProofError::NotJustified);
        }
        for chain in (0..=header.epoch()).filter_map(|epoch| chain.in_epoch(epoch)) {
            self.unverified(chain.epoch().number)
                .into_iter()
                .try_for_each(|it| it.clone().verify(&chain).map(drop))?;
        }
        Ok(Verified::new(self))
    }

    fn unverified(&self, epoch: u32) -> Vec<&Certificate> {
        match self.handovers.get(epoch as usize) {
            Some(Handover { finality, .. }) => finality
                .headers()
                .flat_map(|it| &it.parent_certificate)
                .chain([&finality.certificate])
                .collect(),
            None => self.header.parent_certificate.iter().chain(self.finalized_by.certificates()).collect(),
        }
    }

    /// The chain in the last epoch that it shares with this block.
    pub fn shared_with(&self, chain: &Chain) -> Chain {
        let known =
            |it: &Handover| chain.in_epoch(it.terms.epoch).filter(|own| own.epoch().id() == it.begins());
        self.handovers.iter().rev().find_map(known).unwrap_or_else(|| chain.at_genesis().clone())
    }
}

impl Verified<TrustedCheckpoint> {
    /// In the block's own epoch, the parent's and its own two. In an earlier one, those of the handover.
    pub fn certificates_in(&self, epoch: u32) -> impl Iterator<Item = Verified<Certificate>> {
        self.unverified(epoch).into_iter().cloned().map(Verified::new)
    }
}
