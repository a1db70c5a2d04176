//! A signing history in the interchange format of EIP-3076, version 5.
//!
//! An attestation's epochs are the source and target numbers of S5, a block's `slot` is its round,
//! and `genesis_validators_root` is the chain's id. An export is the EIP's minimal form, which
//! holds only the marks. An import takes either form, and keeps the highest of each number.
//! Two fields are Tessel's own: `skipped_round` and `kept_round`, the highest skip vote and keep vote that the record has noted.
//! An entry vote is noted as the furthest skip vote that its round allows. On a chain with epochs there are two more: `epoch`,
//! in which alone the marks hold, and the record's `witness` (E6).

use serde::{Deserialize, Serialize};
use tessel_protocol::{Chain, Checkpoint, EpochId, Marks, Round, bls, decimal};

use crate::history::{History, Loss};
use crate::{Signer, SignerError};

const FORMAT_VERSION: &str = "5";

#[derive(Debug, thiserror::Error)]
pub enum InterchangeError {
    #[error("the file is not an EIP-3076 history")]
    Malformed(#[from] serde_json::Error),
    #[error("the history has format version {0}, and only version {FORMAT_VERSION} is read")]
    Version(String),
    #[error("the history is for chain {0}, not for this one")]
    WrongChain(String),
    #[error("the history says nothing of this validator's key: export it from the machine that held the key")]
    NotListed,
    #[error("the history holds the number {0}, which no round has: is it numbered as S5 says?")]
    OutOfRange(u64),
    #[error(
        "the history is too old: it lacks a vote from {} to {} that this key has signed. \
         Import one that was exported after the last vote, or start the node and let it rejoin a live chain",
        lacks.source, lacks.target
    )]
    TooOld { lacks: Marks },
    #[error(
        "the history is of epoch {history}, and this key has since been in epoch {record} or on another branch"
    )]
    OtherEpoch { history: u32, record: u32 },
    #[error(transparent)]
    Signer(#[from] SignerError),
}

/// The histories of any number of keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct Interchange {
    metadata: Metadata,
    data: Vec<KeyHistory>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Metadata {
    interchange_format_version: String,
    genesis_validators_root: String,
}

#[derive(Debug, Serialize, Deserialize)]
struct KeyHistory {
    pubkey: String,
    signed_blocks: Vec<SignedBlock>,
    signed_attestations: Vec<SignedAttestation>,
    #[serde(default, with = "decimal", skip_serializing_if = "is_zero")]
    skipped_round: u64,
    #[serde(default, with = "decimal", skip_serializing_if = "is_zero")]
    kept_round: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    epoch: Option<EpochId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    witness: Option<Checkpoint>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SignedBlock {
    #[serde(with = "decimal")]
    slot: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct SignedAttestation {
    #[serde(with = "decimal")]
    source_epoch: u64,
    #[serde(with = "decimal")]
    target_epoch: u64,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn round_of(number: u64) -> Result<Round, InterchangeError> {
    number.try_into().map(Round).map_err(|_| InterchangeError::OutOfRange(number))
}

fn root_of(chain: &Chain) -> String {
    format!("0x{}", chain.id())
}

fn pubkey_of(vote_key: bls::PublicKey) -> String {
    format!("0x{vote_key}")
}

impl Interchange {
    pub fn from_json(text: &str) -> Result<Self, InterchangeError> {
        Ok(serde_json::from_str(text)?)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("strings and lists are always JSON")
    }

    fn history_of(
        &self,
        chain: &Chain,
        vote_key: bls::PublicKey,
    ) -> Result<(History, Option<Checkpoint>), InterchangeError> {
        let Metadata { interchange_format_version: version, genesis_validators_root: root } = &self.metadata;
        if version != FORMAT_VERSION {
            return Err(InterchangeError::Version(version.clone()));
        }
        if !root.eq_ignore_ascii_case(&root_of(chain)) {
            return Err(InterchangeError::WrongChain(root.clone()));
        }
        let pubkey = pubkey_of(vote_key);
        let (mut joined, mut witness) = (None, None);
        for history in self.data.iter().filter(|history| history.pubkey.eq_ignore_ascii_case(&pubkey)) {
            joined = Some(history.read()?.join(joined.unwrap_or_default()));
            witness = witness.or(history.witness);
        }
        Ok((joined.ok_or(InterchangeError::NotListed)?, witness))
    }
}

impl KeyHistory {
    fn read(&self) -> Result<History, InterchangeError> {
        let votes = &self.signed_attestations;
        let source = votes.iter().map(|vote| vote.source_epoch).max().unwrap_or(0);
        let target = votes.iter().map(|vote| vote.target_epoch).max().unwrap_or(0);
        let round = self.signed_blocks.iter().map(|signed| signed.slot).max().unwrap_or(0);
        let highest = source.max(target);
        u32::try_from(highest / 2).map_err(|_| InterchangeError::OutOfRange(highest))?;
        let marks = Marks { source, target, proposal: round_of(round)? };
        let (skipped, kept) = (round_of(self.skipped_round)?, round_of(self.kept_round)?);
        Ok(History {
            marks,
            skipped,
            kept,
            epoch: self.epoch.filter(|it| it.number > 0),
            ..History::default()
        })
    }
}

impl Signer {
    /// Gives the record up, since it is old as soon as another machine signs. It can still be exported.
    pub fn hand_over(&mut self) -> Result<(), SignerError> {
        let history = self.exported()?;
        self.record.save(history.given_up(Loss::Exported, history.marks))
    }

    /// An export may be repeated, since its file may not have been written.
    fn exported(&self) -> Result<History, SignerError> {
        match self.record.history() {
            Err(SignerError::NoRecord) if self.loss() == Some(Loss::Exported) => Ok(self.record.salvaged()),
            history => history.copied(),
        }
    }

    /// The marks, for another machine. Call [`Self::hand_over`] before they leave the process.
    pub fn export(&self) -> Result<Interchange, SignerError> {
        let History { marks: Marks { source, target, proposal }, skipped, kept, epoch, .. } =
            self.exported()?;
        let block = SignedBlock { slot: proposal.0.into() };
        // A raised source mark can be above the target mark, which other tools would reject.
        let vote = SignedAttestation { source_epoch: source, target_epoch: target.max(source) };
        let history = KeyHistory {
            pubkey: pubkey_of(self.vote_key),
            signed_blocks: Vec::from_iter((block.slot > 0).then_some(block)),
            signed_attestations: Vec::from_iter((vote.target_epoch > 0).then_some(vote)),
            skipped_round: skipped.0.into(),
            kept_round: kept.0.into(),
            epoch,
            witness: self.witness(),
        };
        let metadata = Metadata {
            interchange_format_version: FORMAT_VERSION.into(),
            genesis_validators_root: root_of(self.chain()),
        };
        Ok(Interchange { metadata, data: vec![history] })
    }

    /// Raises the marks over all that `history` lists for this key, and returns them. It never lowers one.
    /// What the history forbids is not repeated either, since its first signature may never have left this machine.
    pub fn import(&mut self, history: &Interchange) -> Result<Marks, InterchangeError> {
        let (history @ History { marks, .. }, witness) = history.history_of(self.chain(), self.vote_key)?;
        let own = self.record.salvaged().moved_to(history.epoch);
        if own.epoch != history.epoch {
            return Err(InterchangeError::OtherEpoch {
                history: history.epoch_number(),
                record: own.epoch_number(),
            });
        }
        if let Some(lacks) = own.lacks.filter(|&lacks| marks.join(lacks) != marks) {
            return Err(InterchangeError::TooOld { lacks });
        }
        let raised = own.without_repeats_under(marks).vouched_for(marks).raised_to(history);
        // An exported record's witness says nothing of what the key has done elsewhere since.
        let own_witness = self.record.history().ok().and(self.witness());
        // The key has run elsewhere, and this need not be its last history.
        self.record.mirror.doubt();
        self.record.save_with(raised, witness.or(own_witness))?;
        Ok(self.record_marks().ok_or(SignerError::NoRecord)?)
    }
}
