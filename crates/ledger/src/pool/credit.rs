//! How far each wallet's fees are believed.
//!
//! A wallet can void all its transfers with one rival that empties it, so only the fee of its next nonce
//! is sure. Its *credit* is how many nonces beyond that are taken at their word: twice as many as it
//! has lately paid for. A transfer within that is *earned*. Credit is read from final blocks, so a
//! leader knows a busy wallet that it has never met, and all wallets together have no more than blocks can hold.

use std::sync::Arc;

use tessel_protocol::{AccountNumber, Transfer};

use super::{Key, Pool};
use crate::Transfers;

/// The senders of the final blocks of the latest slot, and of the one before.
#[derive(Default)]
pub(super) struct Credits {
    latest: Vec<Arc<[AccountNumber]>>,
    previous: Vec<Arc<[AccountNumber]>>,
}

impl Credits {
    pub fn next_slot(&mut self) {
        self.previous = std::mem::take(&mut self.latest);
    }

    pub fn paid(&mut self, transfers: &Transfers) {
        self.latest.extend((!transfers.is_empty()).then(|| Arc::clone(&transfers.senders)));
    }

    /// Twice, so that a wallet which starts, or speeds up, is believed in step with what it pays.
    pub fn of(&self, sender: AccountNumber) -> u32 {
        let count = |senders: &[AccountNumber]| {
            senders.partition_point(|&it| it <= sender) - senders.partition_point(|&it| it < sender)
        };
        2 * self.latest.iter().chain(&self.previous).map(|senders| count(senders) as u32).sum::<u32>()
    }
}

impl Pool {
    /// Whether a transfer that is not held yet is within its sender's credit, and no rival has used that.
    pub fn is_earned(&self, sender: AccountNumber, gap: u64, transfer: &Transfer) -> bool {
        (gap == 0 || gap <= self.credits.of(sender).into())
            && self.entries.range(Key::rivals(sender, transfer.nonce)).next().is_none()
    }
}
