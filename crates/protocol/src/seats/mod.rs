//! E9 to E13: who owns each seat, who waits for one, and how a closing block's terms follow from that.
//!
//! `request` is what owners and candidates sign. `registry` is what the chain remembers, and every header has its hash.
//! `ordering` and `convicting` change it by a block's operations, and `closing` at the end of an epoch.
//! `halting` says for how long a fork halts once its culprits have left, and `places` whose turns a newcomer gets.
//!
//! A deposit lies in an ordinary account that has no key, and leaves it only by ordinary transfers that these rules
//! call for. So nothing that reads balances, receipts or statements needs to know of seats.

mod closing;
mod convicting;
mod error;
mod halting;
mod ordering;
mod places;
mod registry;
mod request;
mod variants;

pub use closing::LEAST_MEMBERS;
pub use error::SeatError;
pub use places::Places;
pub use registry::{Candidate, Departure, Exit, Pending, Registry, Tenure};
pub use request::{Newcomer, SeatAction, SeatOrder, SeatRequest, escrow};
pub use variants::variants;

/// A key that has left answers for its offences for so many epochs, and for as long as so many take.
const FROZEN_EPOCHS: u32 = 31;
