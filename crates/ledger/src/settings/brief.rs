//! The numbers of an account's orders, as far as an old leaf needs them.
//!
//! A leaf has only their count and hash. So files about old states name a *large* set by those, and hold only small ones.

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Hash, Settings, bounded_list};

use super::{Piece, Record, Used};

/// Orders that count up seldom take more.
const FEW_PIECES: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Brief {
    Few(#[borsh(deserialize_with = "bounded_list::<FEW_PIECES, _>")] Vec<Piece>),
    Many(u64, Hash),
}

impl Brief {
    pub fn of(record: &Record) -> Self {
        match record.is_large() {
            true => Self::Many(record.used.count_pieces(), record.used.root()),
            false => Self::Few(record.used.pieces().collect()),
        }
    }

    pub fn into_used(self) -> Option<Used> {
        match self {
            Self::Few(pieces) => Used::of(&pieces),
            Self::Many(pieces, root) => Some(Used::sealed(pieces, root)),
        }
    }
}

impl Record {
    pub fn is_large(&self) -> bool {
        self.used.count_pieces() > FEW_PIECES as u64
    }

    /// One that has these settings and none of its numbers. It is good only for making an old leaf.
    pub fn sealed(settings: &Settings) -> Self {
        let Settings { policy, changes, orders, fees, pieces, used } = *settings;
        Self { policy, changes, orders, fees, used: Used::sealed(pieces, used) }
    }
}
