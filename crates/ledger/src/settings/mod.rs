//! Accounts' settings, and the numbers of their orders.
//!
//! Few accounts have any, so they are kept in a sparse [`Records`] table beside the tree, whose leaves cover them.
//! `rules` says what they allow, `used` holds the numbers, `runs` proves a part of those to a peer, a `bundle` carries
//! many, `undo` goes back, and `brief` names them in files about old states.

mod brief;
mod bundle;
mod records;
mod rules;
mod runs;
mod undo;
mod used;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tessel_protocol::{Policy, Settings};

pub(crate) use self::brief::Brief;
pub use self::bundle::Bundle;
pub use self::records::Records;
pub(crate) use self::rules::{check_sender, check_tag};
pub use self::runs::Run;
pub(crate) use self::undo::Undo;
pub use self::used::{Piece, Used};
use crate::compact::{Compact, Kind, Recipient};

/// All that the state holds for an account beyond its balance and nonce.
#[derive(Debug, Clone, Default)]
pub struct Record {
    pub policy: Policy,
    /// With 0, the account has no settings.
    pub changes: u64,
    orders: u64,
    fees: u64,
    pub used: Used,
}

impl Record {
    /// What the account's leaf holds of it.
    pub fn settings(&self) -> Settings {
        let Self { policy, changes, orders, fees, .. } = *self;
        Settings { policy, changes, orders, fees, pieces: self.used.count_pieces(), used: self.used.root() }
    }

    /// `None` unless these are the very pieces that the settings name.
    pub fn of(settings: &Settings, pieces: &[Piece]) -> Option<Self> {
        Self { used: Used::of(pieces)?, ..Self::default() }.under(settings)
    }

    /// The record of these settings, if they name the same numbers as this one.
    pub fn under(&self, settings: &Settings) -> Option<Self> {
        let Settings { policy, changes, orders, fees, .. } = *settings;
        Some(Self { policy, changes, orders, fees, used: self.used.clone() })
            .filter(|record| changes > 0 && record.settings() == *settings)
    }
}

impl BorshSerialize for Record {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.settings(), Vec::from_iter(self.used.pieces())).serialize(writer)
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (settings, pieces): (_, Vec<_>) = BorshDeserialize::deserialize_reader(reader)?;
        Self::of(&settings, &pieces).ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// What a transfer adds to its sender's `fees`. One that opens an account has bought that state already.
fn credit(compact: &Compact) -> u64 {
    if matches!(compact.to, Recipient::Known(_)) { compact.fee } else { 0 }
}

impl Records {
    /// Notes what a transfer does to its sender's record. No rule is applied.
    #[inline]
    pub(crate) fn post(&mut self, compact: &Compact) {
        match &compact.kind {
            Kind::Plain { .. } | Kind::Wage { .. } => {}
            &Kind::Order { number, .. } => self.edit(compact.from, |record| {
                record.used.set(number, true);
                (record.orders, record.fees) =
                    (record.orders.wrapping_add(1), record.fees.wrapping_add(credit(compact)));
            }),
            Kind::Settings(step) => self.edit(compact.from, |record| {
                (record.policy, record.changes) = (step.after, step.number + 1);
                record.fees = record.fees.wrapping_add(credit(compact));
            }),
        }
    }
}
