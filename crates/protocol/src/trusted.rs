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
    /// For each handover that ends in trailing blocks, the certificate that justified the last. Feeds need it, and a peer
    /// that closed the epoch through other blocks never had it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub justifications: Vec<Certificate>,
}

impl TrustedCheckpoint {
    pub const VERSION: u32 = 1;

    pub fn new(header: Header, finalized_by: Finalization) -> Self {
        Self {
            version: Self::VERSION,
            header,
            finalized_by,
            handovers: Vec::new(),
            justifications: Vec::new(),
        }
    }

    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, ProofError> {
        let Self { version, header, finalized_by: Finalization { justify, finalize }, handovers, .. } = &self;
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
                .chain(self.justification(finality.last()))
                .chain([&finality.certificate])
                .collect(),
            None => self.header.parent_certificate.iter().chain(self.finalized_by.certificates()).collect(),
        }
    }

    fn justification(&self, last: &Header) -> Option<&Certificate> {
        let link = last.is_trailing().then(|| last.link())?;
        self.justifications.iter().find(|it| it.vote == link)
    }

    /// Whether this block descends from the origin of the chain's epoch of that number.
    pub fn is_after(&self, chain: &Chain, epoch: u32) -> bool {
        let Some(closed) = epoch.checked_sub(1) else { return true };
        let both = self.handovers.get(closed as usize).zip(chain.in_epoch(epoch));
        both.is_some_and(|(handover, own)| handover.begins() == own.epoch().id())
    }

    /// The chain in the last epoch that it shares with this block.
    pub fn shared_with(&self, chain: &Chain) -> Chain {
        let shared = (0..=self.handovers.len() as u32).rfind(|&epoch| self.is_after(chain, epoch));
        shared.and_then(|epoch| chain.in_epoch(epoch)).unwrap_or_else(|| chain.at_genesis().clone())
    }
}

impl Verified<TrustedCheckpoint> {
    /// Its `justifications` of the epochs before this one, each with its epoch.
    pub fn justifications_before(&self, epoch: u32) -> impl Iterator<Item = (u32, Verified<Certificate>)> {
        (0..epoch).zip(&self.handovers).filter_map(|(closed, handover)| {
            Some((closed, Verified::new(self.justification(handover.finality.last())?.clone())))
        })
    }

    /// In the block's own epoch, the parent's and its own two. In an earlier one, those of the handover.
    pub fn certificates_in(&self, epoch: u32) -> impl Iterator<Item = Verified<Certificate>> {
        self.unverified(epoch).into_iter().cloned().map(Verified::new)
    }
}
