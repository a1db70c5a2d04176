//! A signer on another machine than its nodes, with no IO: what they say, and what each side makes of it.
//!
//! Safety rests on the [`Service`] alone, which believes no node. Its `roster` gives one node at a time a *session*. That
//! decides who is served, and never what may be signed. The host carries [`Call`]s and [`Reply`]s over a link that is
//! authenticated and in order.

mod client;
mod roster;
mod service;

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Certificate, EpochId, Handover, Round, SkipCertificate, Verified};

pub(crate) use self::client::Client;
pub use self::client::Line;
pub use self::service::Service;
use crate::{Answer, RecordView, Request};

/// One node's unbroken time on duty, within one run of the signer.
pub type Session = NonZeroU64;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// Asks which run of the signer this is.
    Hello,
    /// Each node sends one ten times a second, and learns whether it has the session.
    Pulse(Pulse),
    Errand(Box<Errand>),
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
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

/// What ends a round.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Certified(Certificate),
    Skipped(SkipCertificate),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// A number that the signer draws at each start.
    Hello(u64),
    /// To a pulse, and to an errand of a session that is over.
    Session(Option<Session>),
    Served(Box<Served>),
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
