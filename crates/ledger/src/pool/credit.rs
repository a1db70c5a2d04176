//! How far each wallet's fees are believed.
//!
//! A wallet can void all its transfers with one rival that empties it, so only the fee of its next nonce
//! is sure. Its *credit* is how many nonces beyond that are taken at their word: twice as many as it
//! has lately paid for. A transfer within that is *earned*. Credit is read from final blocks, so a
//! leader knows a busy wallet that it has never met, and all wallets together have no more than blocks can hold.

use std::collections::HashMap;

use tessel_protocol::{AccountNumber, Transfer};

use super::{Key, Pool};
use crate::Transfers;

/// How many transfers each sender has in the final blocks of the latest slot, and of the one before.
#[derive(Default)]
pub(super) struct Credits {
    latest: HashMap<AccountNumber, u32>,
    previous: HashMap<AccountNumber, u32>,
}

impl Credits {
    pub fn next_slot(&mut self) {
        std::mem::swap(&mut self.previous, &mut self.latest);
        self.latest.clear();
    }

    pub fn paid(&mut self, transfers: &Transfers) {
        for run in transfers.senders.chunk_by(PartialEq::eq) {
            *self.latest.entry(run[0]).or_default() += run.len() as u32;
        }
    }

    /// The last nonce that is earned by a sender whose next is `nonce`.
    pub fn until(&self, sender: AccountNumber, nonce: u64) -> u64 {
        nonce.saturating_add(self.of(sender).into())
    }

    /// Twice, so that a wallet which starts, or speeds up, is believed in step with what it pays.
    pub fn of(&self, sender: AccountNumber) -> u32 {
        2 * [&self.latest, &self.previous].into_iter().filter_map(|paid| paid.get(&sender)).sum::<u32>()
    }
}

impl Pool {
    /// Whether a transfer that is not held yet is within its sender's credit, and no rival has used that.
    pub fn is_earned(&self, sender: AccountNumber, gap: u64, transfer: &Transfer) -> bool {
        (gap == 0 || gap <= self.credits.of(sender).into())
            && self.entries.range(Key::rivals(sender, transfer.nonce)).next().is_none()
    }
}
