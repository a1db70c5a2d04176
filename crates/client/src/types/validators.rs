//! Which validators are alive, as one node sees them.

use serde::{Deserialize, Serialize};
use tessel_protocol::{Height, Round, ValidatorId};
use utoipa::ToSchema;

/// What a node last learnt of a validator, from that validator's own messages and signatures.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// It voted, or said that it can.
    Voting,
    /// It is heard, and is not known to vote. It may be starting, far behind, or without a signing record.
    Up,
    /// It has left two questions unanswered. It is down, or cut off from this node.
    Silent,
    /// It has not been asked yet. A follower cannot ask, and knows only who signed the latest certificates.
    #[default]
    Unknown,
}

impl Presence {
    pub const ALL: [Self; 4] = [Self::Voting, Self::Up, Self::Silent, Self::Unknown];

    pub fn name(self) -> &'static str {
        match self {
            Self::Voting => "voting",
            Self::Up => "up",
            Self::Silent => "silent",
            Self::Unknown => "unknown",
        }
    }
}

/// Whether a validator's own votes count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OwnVotes {
    /// One is in a certificate of the last ten slots.
    Counted,
    /// Peers answer it, and certificates are complete without it. That is usual for a distant validator.
    Late,
    /// Peers answer it, and nothing becomes final.
    NoQuorum,
    /// No peer has answered it for ten slots.
    Unheard,
    /// It does not vote. Its phase says why.
    NotSigning,
}

impl OwnVotes {
    pub const ALL: [Self; 5] = [Self::Counted, Self::Late, Self::NoQuorum, Self::Unheard, Self::NotSigning];

    pub fn name(self) -> &'static str {
        match self {
            Self::Counted => "counted",
            Self::Late => "late",
            Self::NoQuorum => "no_quorum",
            Self::Unheard => "unheard",
            Self::NotSigning => "not_signing",
        }
    }
}

/// One validator. All of it is since the node started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorStatus {
    pub validator: ValidatorId,
    pub presence: Presence,
    /// How long ago it last sent this node a message, or signed a new certificate.
    pub seen_ms: Option<u64>,
    /// How many of the latest certificates it signed. Each holds only the first quorum of votes.
    pub signed: u32,
    /// The round of the last certificate that it signed.
    pub signed_round: Option<Round>,
    /// The last final block that it proposed.
    pub last_block: Option<Height>,
    /// What it last said that it runs. Null until it has, and always at a follower.
    pub release: Option<Release>,
    /// The address that it has announced, if that has taken the place of the one in this node's peers file.
    pub moved_to: Option<String>,
}

/// A release of Tessel, and the versions of the wire between validators that it speaks.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Release {
    pub name: String,
    /// The version that it writes.
    pub writes: u8,
    /// The oldest version that it reads.
    pub oldest: u8,
    /// The newest version that it reads.
    pub newest: u8,
    /// Whether it and this node each read what the other writes.
    pub compatible: bool,
}

/// Every validator, in the order of the genesis. It is the node's word, and up to a quarter of a slot old.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Validators {
    /// Null for a follower.
    pub own_votes: Option<OwnVotes>,
    /// How many certificates `signed` is counted over: the last 64, of both kinds.
    pub certificates: u32,
    /// Where a third or more of the peers send this validator's messages, if that is not its own address.
    pub peers_send_to: Option<String>,
    pub validators: Vec<ValidatorStatus>,
}

impl Validators {
    pub fn incompatible(&self) -> impl Iterator<Item = ValidatorId> {
        let is_incompatible = |it: &&ValidatorStatus| it.release.as_ref().is_some_and(|it| !it.compatible);
        self.validators.iter().filter(is_incompatible).map(|it| it.validator)
    }

    pub fn with(&self, presence: Presence) -> impl Iterator<Item = ValidatorId> {
        self.validators.iter().filter(move |it| it.presence == presence).map(|it| it.validator)
    }
}
