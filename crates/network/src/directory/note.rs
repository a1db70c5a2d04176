//! What two directories say to each other.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Chain, Signature, SigningKey, Time, ValidatorId, encode};

use super::Takeover;
use crate::Release;

/// Every note is padded to this, so no answer is longer than its question. A later release may put more in the padding.
pub const NOTE_BYTES: usize = 224;

/// "I listen here", under a validator's vote key. It has no date and no number, since it only says where to look.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub address: SocketAddr,
    signature: Signature,
}

impl Announcement {
    /// It cannot be taken for a vote or a proposal, so it needs no signing record.
    pub fn sign(chain: &Chain, key: &dyn SigningKey, address: SocketAddr) -> Option<Self> {
        Some(Self { address, signature: chain.scheme().aggregate(&[&key.sign(&message(chain, address))])? })
    }

    pub fn is_signed_by(&self, chain: &Chain, validator: ValidatorId) -> bool {
        chain.members().contains(validator)
            && chain.scheme().verify(&chain.only(validator), &message(chain, self.address), &self.signature)
    }

    /// Whether one machine could be listening there.
    pub fn can_name(address: SocketAddr) -> bool {
        let ip = address.ip().to_canonical();
        !ip.is_unspecified() && !ip.is_multicast() && address.port() != 0
    }
}

fn message(chain: &Chain, address: SocketAddr) -> Vec<u8> {
    encode(&("tessel/address", chain.id(), address))
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Greeting {
    pub release: Release,
    /// `None` from a validator that is where the peers file says.
    pub announcement: Option<Announcement>,
    /// Where the sender's other datagrams for the receiver go.
    pub sends_to: Option<SocketAddr>,
    /// To be sent back.
    pub token: Option<u64>,
    pub echo: Option<u64>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Note {
    Greeting(Greeting),
    /// "Where is this validator? It does not answer me."
    Where(ValidatorId),
    There(ValidatorId, Announcement),
    /// A token to be sent back at once. A release that does not know this ignores it.
    Sounding(u64),
    Response(Response),
    Takeover(Takeover),
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Response {
    pub token: u64,
    /// The sender draws it anew at each start.
    pub run: u64,
    pub clock: Time,
}

impl Note {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.resize(NOTE_BYTES, 0);
        bytes
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let note = (bytes.len() == NOTE_BYTES).then(|| Self::deserialize(&mut bytes).ok())??;
        let is_sound = |it: &Announcement| Announcement::can_name(it.address);
        match &note {
            Self::Greeting(it) => it.release.is_printable() && it.announcement.iter().all(is_sound),
            Self::Where(_) | Self::Sounding(_) | Self::Response(_) | Self::Takeover(_) => true,
            Self::There(_, announcement) => is_sound(announcement),
        }
        .then_some(note)
    }
}
