//! E1: the epoch that a message is of.
//!
//! An honest signature of one epoch is a bad one in any other, and two epochs may both have a round. So whatever holds a
//! signature or a round goes with a tag. That of epoch 0 is left out, so a chain that has had no handover pays nothing.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tessel_consensus::Signal;
use tessel_protocol::{Chain, EpochId, encode};

use crate::message::{Message, Piece, Request, Source, Tag};

/// Where a message's epoch lies, as a node sees it.
pub(crate) enum When {
    Present,
    /// It has closed, and is an ancestor of this node's.
    Earlier(Chain),
    /// It has a higher number, so nothing tells whether it is a descendant.
    Later(u32),
    /// This node's epoch of that number has another origin. If the sender is honest, the chain has forked.
    Rival(u32),
}

impl When {
    pub fn of(chain: &Chain, tag: Option<Tag>) -> Self {
        let (number, own) = (tag.map_or(0, |tag| tag.number), chain.epoch());
        if tag == Tag::of(own.id()) {
            return Self::Present;
        }
        match chain.in_epoch(number) {
            Some(earlier) if tag == Tag::of(earlier.epoch().id()) => Self::Earlier(earlier),
            Some(_) => Self::Rival(number),
            None => Self::Later(number),
        }
    }
}

impl Tag {
    pub fn of(EpochId { number, origin }: EpochId) -> Option<Self> {
        (number > 0).then(|| Self { number, origin: std::array::from_fn(|at| origin.0[at]) })
    }
}

impl Message {
    /// As it is sent in this epoch.
    pub fn tagged(self: Arc<Self>, epoch: EpochId) -> Arc<Self> {
        match Tag::of(epoch).filter(|_| self.is_of_an_epoch()) {
            Some(tag) => Arc::new(Self::InEpoch { tag, message: self }),
            None => self,
        }
    }

    pub fn tag(&self) -> Option<Tag> {
        if let Self::InEpoch { tag, .. } = self { Some(*tag) } else { None }
    }

    /// Without its tag.
    pub fn bare(&self) -> &Self {
        if let Self::InEpoch { message, .. } = self { message } else { self }
    }

    pub fn into_bare(self: Arc<Self>) -> Arc<Self> {
        if let Self::InEpoch { message, .. } = &*self { Arc::clone(message) } else { self }
    }

    /// Transfers, challenges, pings, and the bodies and states of blocks mean the same in every epoch.
    pub fn is_of_an_epoch(&self) -> bool {
        match self {
            Self::Signal {
                signal: Signal::Ping(_) | Signal::Pong { .. } | Signal::Ready { .. },
                best: None,
            } => false,
            Self::Trail(_) | Self::Seat(_) => false,
            Self::Lane(_) | Self::Lacking => false,
            Self::Ask(request) => request.is_of_an_epoch(),
            Self::Pieces(pieces) => {
                pieces.iter().any(|it| matches!(it, Piece::Best(_) | Piece::Block(_) | Piece::Terms(_)))
            }
            _ => true,
        }
    }
}

impl Request {
    pub(crate) fn is_of_an_epoch(&self) -> bool {
        match self {
            Self::Pieces { source, .. } => matches!(source, Source::Headers { .. } | Source::Bodies),
            Self::Challenges(_) | Self::Holding { .. } | Self::Handover { .. } => false,
            _ => true,
        }
    }
}

/// A follower's request. On the wire its tag follows it, if it has one.
pub struct Question {
    pub request: Request,
    pub tag: Option<Tag>,
}

impl Question {
    pub fn of(message: &Message) -> Option<Self> {
        let Message::Ask(request) = message.bare() else { return None };
        Some(Self { request: request.clone(), tag: message.tag() })
    }

    pub fn encode(&self) -> Vec<u8> {
        [encode(&self.request), self.tag.as_ref().map(encode).unwrap_or_default()].concat()
    }

    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let request = Request::deserialize(&mut bytes)?;
        Ok(Self { request, tag: (!bytes.is_empty()).then(|| borsh::from_slice(bytes)).transpose()? })
    }
}
