//! All that lanes say to each other. Each message but a wider shard fits one datagram of a tunnel. Each means the same in every epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tessel_network::Priority;
use tessel_network::transport::{Mtu, Purpose};
use tessel_protocol::{Address, Signers, ValidatorId, bounded_list};

use crate::packers::MOST_LANES;
use crate::shard::{BatchId, MOST_MESSAGE_BYTES, Root, Shard};

pub(crate) const MOST_SERIALS: usize = 128;
pub(crate) const MOST_NAMES: usize = 44;
pub(crate) const MOST_PARCEL_BYTES: usize = MOST_MESSAGE_BYTES - 20;
const MOST_PACKERS: usize = 3 * MOST_LANES;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Hello(Hello),
    Welcome(Box<Welcome>),
    Parcel(Parcel),
    /// A packer's answer to parcels, by their serial numbers.
    Taken {
        answer: Answer,
        #[borsh(deserialize_with = "bounded_list::<MOST_SERIALS, _>")]
        serials: Vec<u32>,
        backlog_ms: u16,
    },
    /// From a packer to a relay, which is to pass it on.
    Deal(Shard),
    Shard(Shard),
    /// Answered by the [`Self::Repair`]s that complete these shards, which have a bit each.
    Want {
        id: BatchId,
        held: u32,
    },
    Repair(Shard),
    /// L18: the sender holds these, and the incumbent has yet to take them.
    Named(#[borsh(deserialize_with = "bounded_list::<MOST_NAMES, _>")] Vec<(BatchId, Root)>),
    /// The incumbent has this version of one of them.
    Rival(Shard),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// Whatever of them can still be paid is in a batch.
    Packed,
    /// They have come, and wait for room.
    Queued,
    /// Some of their transfers get no room until their wallets have paid more.
    Early,
}

/// From a validator to each packer, twice in a slot.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// Drawn at random, for the answer to repeat.
    pub token: u64,
    /// Its least round trip to each packer, in ms, which places it on the map.
    #[borsh(deserialize_with = "bounded_list::<MOST_PACKERS, _>")]
    pub round_trips: Vec<(ValidatorId, u16)>,
    /// For how long its own pauses hold a message up, on average.
    pub lag_ms: u16,
    /// Of this lane's shards, how many in 256 have lately not come in time.
    pub loss: u8,
    /// That of its paths to most of those to whom it relays.
    pub mtu: Mtu,
}

/// A packer's answer to that. It is also sent unasked when the receiver's group has changed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Welcome {
    pub hello: Option<u64>,
    pub run: u32,
    /// The lane's key. The link says whose it is, so nothing needs to vouch for it.
    pub key: Address,
    /// Those to whom the receiver passes on what it is dealt.
    pub group: Signers,
    /// How long a parcel would wait. `None` while the packer takes none.
    pub backlog_ms: Option<u16>,
    pub lag_ms: u16,
}

/// Clients' transfers, from the node that took them to a packer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub serial: u32,
    /// The fee that the sender believes of each. `None` if it does not expect them to run.
    pub bid: Option<u64>,
    /// They have been in a batch before, so another lane's having them is no reason to leave them out.
    pub is_again: bool,
    /// As a batch spells them. With none, it withdraws the sender's parcel of this serial number.
    pub entries: Bytes,
}

/// A packer takes a node's lowest serial numbers first. There are so many for replacements and transfers that go again,
/// then for fresh ones, and then for those that are not expected to run.
pub(crate) const SERIALS: u32 = 1 << 30;

impl Parcel {
    /// By its sender's word.
    pub(crate) fn has_replacements(&self) -> bool {
        self.serial < SERIALS && !self.is_again
    }

    pub(crate) fn withdrawal(&self) -> Self {
        Self { entries: Bytes::new(), ..*self }
    }

    pub fn is_withdrawal(&self) -> bool {
        self.entries.is_empty()
    }
}

impl Message {
    pub fn shard(&self) -> Option<&Shard> {
        if let Self::Deal(shard) | Self::Shard(shard) | Self::Repair(shard) | Self::Rival(shard) = self {
            Some(shard)
        } else {
            None
        }
    }

    /// The longest that it may be when encoded.
    pub fn most_bytes(&self) -> usize {
        self.shard().map_or(MOST_MESSAGE_BYTES, |shard| shard.label.mtu.message_bytes())
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Hello(_) | Self::Welcome(_) | Self::Taken { .. } | Self::Want { .. } => Priority::Urgent,
            Self::Named(_) | Self::Rival(_) => Priority::Block,
            Self::Parcel(_) | Self::Deal(_) | Self::Shard(_) | Self::Repair(_) => Priority::Block,
        }
    }

    pub fn purpose(&self) -> Purpose {
        match self {
            Self::Welcome(welcome) if welcome.hello.is_some() => Purpose::Answer,
            Self::Repair(_) | Self::Rival(_) => Purpose::Answer,
            Self::Parcel(_) => Purpose::Forward,
            Self::Shard(shard) => {
                Purpose::Relay { proposer: shard.label.id.packer, over: Default::default() }
            }
            _ => Purpose::Own,
        }
    }
}
