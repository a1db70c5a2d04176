//! A signer on another machine than its nodes, with no IO: what they say, and what each side makes of it.
//!
//! Safety rests on the [`Service`] alone, which believes no node. Its `roster` gives one node at a time a *session*. That
//! decides who is served, and never what may be signed. The host carries [`Call`]s and [`Reply`]s over a link that is
//! authenticated and in order.

mod client;
mod freshness;
mod roster;
mod service;

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{
    Certificate, EpochId, FinalityProof, Handover, Hash, Offence, Round, SkipCertificate, Verified,
};

pub(crate) use self::client::Client;
pub use self::client::Line;
pub use self::freshness::IsStamped;
pub use self::roster::{Cause, PULSE_GAP};
pub use self::service::Service;
use crate::{Answer, RecordView, Request};

/// One node's unbroken time on duty, within one run of the signer.
pub type Session = NonZeroU64;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// In place of a report, if either end is of release 0.4.0.
    Pulse(Pulse),
    /// A signer starts at the genesis. It is shown the handovers before it gives a session, so that no vote waits for them.
    Follow(Box<Handover>),
    Prove(Box<Proof>),
    Errand(Box<Errand>),
    /// Each node sends one after every [`PULSE_GAP`], and learns whether it has the session.
    Report(Box<Report>),
}

#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub pulse: Pulse,
    /// The round of the highest justified block that it has executed and synced (S7).
    pub kept: Round,
    /// Whether it could not vote if it had the session: it has halted, or its disk or its core is stuck.
    pub is_unable: bool,
    /// The one that it has halted on.
    pub fork: Option<Fork>,
}

/// The signer passes it from one node to the others, and each verifies it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    pub epoch: u32,
    pub offence: Offence,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    pub epoch: u32,
    pub round: Round,
    /// Whether its peers have stopped answering it.
    pub is_unheard: bool,
    /// Whether it had the session when it last knew, so that peers send to it.
    pub was_active: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Errand {
    pub session: Session,
    /// The node's. The other node may have taken the signer further, where the same rounds are counted again.
    pub epoch: EpochId,
    /// S8: the highest certificate, if the signer has yet to be shown it.
    pub ending: Option<Ending>,
    pub order: Order,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    /// Only asks for the view.
    Look,
    Ask(Request),
    /// The handover that closes the signer's epoch.
    Follow(Box<Handover>),
    /// The record's witness is an ancestor of this epoch's origin.
    Carry,
    /// This has the key's signature, on a vote that the record lacks.
    GiveUp(Certificate),
}

/// That a block was made after the signer drew its challenge.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    pub block: FinalityProof,
    /// What shows that the block depends on the challenge. See [`IsStamped`].
    pub stamping: Vec<u8>,
    /// Finalizes a block [`Service::REACH`] rounds later. It is needed only for a seat in that block's epoch.
    pub later: Option<Certificate>,
}

/// What ends a round.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Certified(Certificate),
    Skipped(SkipCertificate),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// To all but a report, and an errand of the present session.
    Notice(Notice),
    Served(Box<Served>),
    Briefing(Box<Briefing>),
}

impl Reply {
    pub fn notice(&self) -> Option<Notice> {
        match self {
            Self::Notice(notice) => Some(*notice),
            Self::Briefing(briefing) => Some(briefing.notice),
            Self::Served(_) => None,
        }
    }
}

/// The reply to a report. It has what the seat knows by another node.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Briefing {
    pub notice: Notice,
    /// How many different votes the signer has signed in this run. By this a standby sees that the seat votes.
    pub votes: u64,
    /// For an active node whose epoch the signer has left: the certificate that closed it. The signer can no longer help to
    /// make another, and the node that made this one may be dead.
    pub closing: Option<Certificate>,
    pub fork: Option<Fork>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    /// The caller's.
    pub session: Option<Session>,
    /// How many nodes wait for it, and could vote.
    pub standbys: u16,
    /// The signer's.
    pub epoch: u32,
    /// While the signer is not sure of its record: what a [`Proof`] must meet.
    pub challenge: Option<Hash>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Served {
    /// Or why it was refused.
    pub answer: Result<Answer, String>,
    /// The signer's, and its record as seen from there, after the errand.
    pub epoch: EpochId,
    pub view: RecordView,
}

impl Ending {
    fn round(&self) -> Round {
        match self {
            Self::Certified(certificate) => certificate.vote.target().round,
            Self::Skipped(certificate) => certificate.round,
        }
    }
}

impl From<&Verified<Certificate>> for Ending {
    fn from(certificate: &Verified<Certificate>) -> Self {
        Self::Certified(Certificate::clone(certificate))
    }
}

impl From<&Verified<SkipCertificate>> for Ending {
    fn from(certificate: &Verified<SkipCertificate>) -> Self {
        Self::Skipped(SkipCertificate::clone(certificate))
    }
}
