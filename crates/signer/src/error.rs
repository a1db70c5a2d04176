//! Why a signer did not sign.

use std::{io, path::PathBuf};

use tessel_protocol::{ChainId, Marks, Round, Span, ValidatorId};

#[derive(Debug, thiserror::Error)]
pub enum SignerError {
    #[error(
        "there is no signing record to trust: wait for the node to rejoin a live chain, or import a history"
    )]
    NoRecord,
    #[error(
        "a vote from {} to {} could conflict with an earlier one (S5): the marks are {} and {}",
        vote.source, vote.target, marks.source, marks.target
    )]
    UnsafeVote { vote: Span, marks: Marks },
    #[error("a proposal for round {round} could be a second one: the mark is round {mark}")]
    UnsafeProposal { round: Round, mark: Round },
    #[error("this needs a certificate of round {round} (S8), and the highest is of round {ended}")]
    TooEarly { round: Round, ended: Round },
    #[error(
        "the signing record has been in epoch {record}, and the store is in epoch {store} or on another branch: \
         let the node catch up first"
    )]
    OtherEpoch { record: u32, store: u32 },
    #[error("the signing record cannot be read or written ({0}): repair the disk, then start again")]
    Disk(io::Error),
    #[error("an earlier write to the signing record failed: repair the disk, then start again")]
    Poisoned,
    #[error("another process holds the signing record {0}: stop it first, and never run one key twice")]
    Locked(PathBuf),
    #[error(
        "the signing record belongs to validator {validator} of chain {chain}: \
         give this validator a data folder of its own"
    )]
    Foreign { chain: ChainId, validator: ValidatorId },
    #[error("the signing record has version {0}, which this program does not read: use a newer release")]
    Version(u32),
    #[error("the key is not the one that the genesis lists for validator {0}: check the key file")]
    WrongKey(ValidatorId),
    #[error("the remote signer has not answered this node")]
    NoAnswer,
    #[error("{0}")]
    Refused(String),
}

// Not derived: that would make the cause a source too, and a report would quote it twice.
impl From<io::Error> for SignerError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

impl SignerError {
    /// Whether the signer is of no further use, as against having refused one request by its rules.
    pub fn is_fatal(&self) -> bool {
        !matches!(
            self,
            Self::NoRecord
                | Self::OtherEpoch { .. }
                | Self::UnsafeVote { .. }
                | Self::UnsafeProposal { .. }
                | Self::TooEarly { .. }
                | Self::NoAnswer
                | Self::Refused(_)
        )
    }
}
