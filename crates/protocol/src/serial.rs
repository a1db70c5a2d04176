//! What a transfer is, by the range of its nonce.
//!
//! Rules 9 gave transfers no new field, so earlier verifiers read the receipts of all kinds, and a feed that holds them.

use crate::{Hash, TransferId};

/// A transfer's place in one of its sender's three series. Each place is taken at most once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Serial {
    /// The sender has made so many plain transfers before.
    Plain(u64),
    /// It changes the sender's settings, which have been changed so often before.
    Settings(u64),
    /// It pays the sender's order of this number. Orders wait for nothing.
    Order(u64),
}

impl Serial {
    const FIRST_SETTINGS: u64 = 1 << 62;
    const FIRST_ORDER: u64 = 1 << 63;
    /// No order has a higher number.
    pub const LAST_ORDER: u64 = u64::MAX - Self::FIRST_ORDER;

    #[inline]
    pub fn of(nonce: u64) -> Self {
        match nonce {
            ..Self::FIRST_SETTINGS => Self::Plain(nonce),
            Self::FIRST_SETTINGS..Self::FIRST_ORDER => Self::Settings(nonce - Self::FIRST_SETTINGS),
            Self::FIRST_ORDER.. => Self::Order(nonce - Self::FIRST_ORDER),
        }
    }

    /// `None` if its number is beyond its series.
    #[inline]
    pub fn nonce(self) -> Option<u64> {
        let nonce = match self {
            Self::Plain(number) => Some(number),
            Self::Settings(number) => number.checked_add(Self::FIRST_SETTINGS),
            Self::Order(number) => number.checked_add(Self::FIRST_ORDER),
        };
        nonce.filter(|&nonce| Self::of(nonce) == self)
    }

    /// The 32 bytes that are signed for the transfer of this id. Only a plain transfer's are the id itself, so a node that
    /// lies about a nonce cannot make a wallet that knows no other kind sign one.
    #[inline]
    pub fn message(self, id: TransferId) -> TransferId {
        if matches!(self, Self::Plain(_)) { id } else { TransferId(Hash::of("tessel/numbered", &id).0) }
    }
}
