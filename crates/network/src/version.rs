//! Which wire a build speaks.
//!
//! One number covers frames and messages, and every datagram bears it. A build writes one version, and may read several.
//! So a change takes two releases: the first reads the new version, and the second writes it. Neither has to agree on
//! anything with a peer, and a broadcast is encoded once. The seal, notices and greetings are the same in all versions.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Versions {
    pub writes: u8,
    /// The oldest and the newest that it reads.
    pub oldest: u8,
    pub newest: u8,
}

impl Versions {
    /// This build's. Once there has been a release, any change to how a frame or a message is encoded needs a new number.
    /// A new kind of request or answer needs none, if its sender can do without it: a build drops what it cannot decode.
    pub const OWN: Self = Self { writes: 5, oldest: 5, newest: 5 };

    pub fn reads(self, version: u8) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Whether each reads what the other writes.
    pub fn suits(self, other: Self) -> bool {
        self.reads(other.writes) && other.reads(self.writes)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "writes wire version {}, and reads {} to {}", self.writes, self.oldest, self.newest)
    }
}

/// What a validator says that it runs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// Such as `0.1.0`.
    pub name: String,
    pub wire: Versions,
}

impl Release {
    const MAX_NAME_BYTES: usize = 32;

    /// A peer chooses the name, and it is shown in logs, terminals and pages.
    pub(crate) fn is_printable(&self) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-+".contains(&byte);
        self.name.len() <= Self::MAX_NAME_BYTES && self.name.bytes().all(is_plain)
    }
}
