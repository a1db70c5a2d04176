//! Proofs that a client checks offline, with nothing but the genesis and the handovers that they carry.
//!
//! They rest on one finalize certificate, and cannot carry the chain of certificates that S6 asks
//! of a node. So they assume that less than a quorum colludes, in their own epoch and in each before it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::kind::{BalanceKind, ReceiptKind};
use crate::{Account, AccountNumber, Certificate, CertificateError, Chain, Hash, Header, Transfer};
use crate::{Descendants, Handover, Height, Settings, TermsError, Verified, Vote, merkle};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("it is from epoch {0}, most of whose validators have left: ask a node that is up to date")]
    Retired(u32),
    #[error("the proof has version {0}, which is not that of the header in it")]
    Version(u32),
    #[error("the proof is for another chain")]
    WrongChain,
    #[error("a block of epoch {block} cannot be checked in epoch {known}: the handovers do not lead to it")]
    OtherEpoch { block: u32, known: u32 },
    #[error(
        "the handovers do not lead to it from the genesis: it needs a checkpoint of epoch {0} or later, \
         which `tessel checkpoint --out FILE` saves"
    )]
    Shortened(u32),
    #[error(
        "its way to epoch {0} is not the checkpoint's, so one of the two is from a fork or a forged past"
    )]
    OtherPast(u32),
    #[error("the block trails the one that closed its epoch, and is not part of the chain")]
    Trailing,
    #[error("the block closes its epoch, and no node can start from such a one")]
    Closing,
    #[error("the proof has handovers, which only a saved file may have")]
    Unfollowed,
    #[error("a handover is invalid: {0}")]
    Handover(#[from] TermsError),
    #[error("a header does not follow from the one before it")]
    BrokenChain,
    #[error("the certificate does not finalize the last header")]
    NotFinalized,
    #[error(
        "the certificate does not finalize the last header, since those up to it are left out: \
         fetch the proof with a client, or add them from /v1/headers"
    )]
    Abridged,
    #[error("a certificate is invalid: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the block does not commit to what the proof claims")]
    NotIncluded,
    #[error("a certificate does not justify the last header")]
    NotJustified,
    #[error("the transfers listed are not exactly those of the block")]
    Incomplete,
    #[error("what the proof shows does not rule the transfer out")]
    NotFailed,
    #[error("it holds no block")]
    NoBlock,
}

/// S4: a block is final, because it or a descendant has a finalize certificate.
#[derive(Debug, Clone, PartialEq, Eq)] //
#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalityProof {
    pub header: Header,
    /// The headers after it, up to the one that `certificate` names. Usually none. A node leaves out a long run of
    /// them, and the proof is false until they are put back from `/v1/headers`.
    #[schema(value_type = Vec<Header>)]
    pub descendants: Descendants,
    pub certificate: Certificate,
}

impl FinalityProof {
    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        std::iter::once(&self.header).chain(self.descendants.iter())
    }

    /// Those in the headers, which [`Self::verify`] does not check, and then the one that finalizes.
    pub fn certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.headers().filter_map(|header| header.parent_certificate.as_ref()).chain([&self.certificate])
    }

    /// The header that the certificate must name.
    pub fn last(&self) -> &Header {
        self.descendants.last().unwrap_or(&self.header)
    }

    /// The proof of one of its own headers, which shares the rest.
    pub fn at(&self, height: Height) -> Option<Self> {
        let at = height.0.checked_sub(self.header.height.0)? as usize;
        let (header, certificate) = (self.headers().nth(at)?.clone(), self.certificate.clone());
        Some(Self { header, descendants: self.descendants.ending(self.descendants.len() - at), certificate })
    }

    /// What a node sends in its place: with no descendants, if it has more than `most`. That of a closing block is in its
    /// handover too, and stays whole.
    pub fn abridged(mut self, most: usize) -> Self {
        if self.descendants.len() > most && self.descendants.first().is_some_and(|it| !it.is_trailing()) {
            self.descendants = Descendants::default();
        }
        self
    }

    pub fn is_abridged(&self) -> bool {
        self.descendants.is_empty() && self.certificate.vote.target().round > self.header.round
    }

    /// Checks it against the chain in its block's epoch.
    pub fn verify(self, chain: &Chain) -> Result<Verified<Self>, ProofError> {
        self.check_headers(chain)?;
        self.check_certificate(chain)?;
        Ok(Verified::new(self))
    }

    /// The same for many of one epoch. Their certificates are checked together, and once if neighbours share them.
    pub fn verify_all(proofs: Vec<Self>, chain: &Chain) -> Result<Vec<Verified<Self>>, ProofError> {
        proofs.iter().try_for_each(|proof| proof.check_headers(chain).and_then(|()| proof.check_vote()))?;
        let mut certificates = Vec::from_iter(proofs.iter().map(|proof| proof.certificate.clone()));
        certificates.dedup();
        match Certificate::verify_all(certificates, chain) {
            Some(_) => Ok(proofs.into_iter().map(Verified::new).collect()),
            None => proofs.into_iter().map(|proof| proof.verify(chain)).collect(),
        }
    }

    fn check_headers(&self, chain: &Chain) -> Result<(), ProofError> {
        self.header.check_provable(chain)?;
        let mut pairs = self.headers().zip(self.descendants.iter());
        pairs
            .all(|(parent, header)| header.extends(chain, Some(parent)))
            .then_some(())
            .ok_or(ProofError::BrokenChain)
    }

    pub(crate) fn check_certificate(&self, chain: &Chain) -> Result<(), ProofError> {
        self.check_vote()?;
        Ok(self.certificate.clone().verify(chain).map(drop)?)
    }

    fn check_vote(&self) -> Result<(), ProofError> {
        if self.certificate.vote != (Vote::Finalize { target: self.last().checkpoint() }) {
            return Err(if self.is_abridged() { ProofError::Abridged } else { ProofError::NotFinalized });
        }
        Ok(())
    }
}

impl Header {
    /// E3: whether a proof may be about this block. A trailing one could show a transfer expired that the next epoch pays.
    pub(crate) fn check_provable(&self, chain: &Chain) -> Result<(), ProofError> {
        let (block, known) = (self.epoch(), chain.epoch().number);
        if block != known {
            return Err(ProofError::OtherEpoch { block, known });
        }
        if self.is_trailing() {
            return Err(ProofError::Trailing);
        }
        self.fits_epoch(chain).then_some(()).ok_or(ProofError::BrokenChain)
    }

    /// A proof states the version of its header.
    pub(crate) fn check_version(&self, stated: u32) -> Result<(), ProofError> {
        (stated == self.version()).then_some(()).ok_or(ProofError::Version(stated))
    }
}

impl Verified<FinalityProof> {
    /// A proof proves each of its descendants too, but for those that trail.
    pub fn of_descendant(&self, height: Height) -> Option<Self> {
        self.at(height).filter(|proof| !proof.header.is_trailing()).map(Self::new)
    }
}

fn check_followed(handovers: &[Handover]) -> Result<(), ProofError> {
    handovers.is_empty().then_some(()).ok_or(ProofError::Unfollowed)
}

/// Proof that a transfer was paid. A block is valid only if all its transfers succeed, so being in
/// a final block is enough.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub kind: ReceiptKind,
    pub version: u32,
    pub transfer: Transfer,
    /// The transfer's position in its block.
    pub index: u32,
    pub path: Vec<Hash>,
    /// Shared among a block's receipts, since nothing bounds its length.
    #[schema(value_type = FinalityProof)]
    pub finality: Arc<FinalityProof>,
    /// Every handover from the genesis to the block's epoch. Only a saved file has them: see `Chain::following`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

impl Receipt {
    pub fn new(transfer: Transfer, index: u32, path: Vec<Hash>, finality: Arc<FinalityProof>) -> Self {
        let version = finality.header.version();
        Self { kind: ReceiptKind, version, transfer, index, path, finality, handovers: Vec::new() }
    }

    pub fn verify(&self, chain: &Chain) -> Result<(), ProofError> {
        self.verify_with(chain, &FinalityProof::clone(&self.finality).verify(chain)?)
    }

    /// Verifies one of many receipts from a block whose finality was checked once.
    pub fn verify_with(&self, chain: &Chain, block: &Verified<FinalityProof>) -> Result<(), ProofError> {
        check_followed(&self.handovers)?;
        self.finality.header.check_version(self.version)?;
        if self.transfer.chain != chain.id() {
            return Err(ProofError::WrongChain);
        }
        if self.finality != block.shared() {
            return Err(ProofError::NotFinalized);
        }
        let leaf = merkle::leaf(&[&self.transfer.id().0]);
        let root = merkle::climb(leaf, self.index, block.header.transfers, &self.path);
        (root == Some(block.header.transfers_root)).then_some(()).ok_or(ProofError::NotIncluded)
    }
}

/// Proof of an account's balance, nonce and settings after a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountProof {
    pub kind: BalanceKind,
    pub version: u32,
    pub account: Account,
    /// Present once the account has changed its settings.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<Settings>,
    #[schema(value_type = u32)]
    pub number: AccountNumber,
    pub path: Vec<Hash>,
    pub finality: FinalityProof,
    /// Every handover from the genesis to the block's epoch. Only a saved file has them: see `Chain::following`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

impl AccountProof {
    pub fn new(account: Account, number: AccountNumber, path: Vec<Hash>, finality: FinalityProof) -> Self {
        let version = finality.header.version();
        Self {
            kind: BalanceKind,
            version,
            account,
            settings: None,
            number,
            path,
            finality,
            handovers: Vec::new(),
        }
    }

    pub fn with_settings(self, settings: Option<Settings>) -> Self {
        Self { settings, ..self }
    }

    pub fn verify(&self, chain: &Chain) -> Result<(), ProofError> {
        check_followed(&self.handovers)?;
        self.finality.header.check_version(self.version)?;
        let state = self.finality.clone().verify(chain)?.header.state;
        let leaf = self.account.leaf_with(self.settings.as_ref());
        let root = merkle::climb(leaf, self.number, state.accounts, &self.path);
        (root == Some(state.root)).then_some(()).ok_or(ProofError::NotIncluded)
    }
}
