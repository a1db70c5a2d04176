//! How far each wallet's fees are believed.
//!
//! A wallet can void all its transfers with one rival that empties it, so only the fee of its next nonce
//! is sure. Its *credit* is how many nonces beyond that are taken at their word: twice as many as it
//! has lately paid for. A transfer within that is *earned*. Credit is read from final blocks, so a
//! node knows a busy wallet that it has never met, and all wallets together have no more than blocks can hold.

use foldhash::HashMap;
use tessel_protocol::{AccountNumber, Transfer};

use super::{Key, Pool};
use crate::Transfers;

/// What a sender has lately paid in final blocks.
#[derive(Clone, Copy)]
pub(super) struct Credit {
    transfers: u32,
    pub least_fee: u64,
}

impl Credit {
    const NONE: Self = Self { transfers: 0, least_fee: u64::MAX };

    fn and(self, other: Self) -> Self {
        Self { transfers: self.transfers + other.transfers, least_fee: self.least_fee.min(other.least_fee) }
    }

    /// Twice, so that a wallet which starts, or speeds up, is believed in step with what it pays.
    pub fn nonces(self) -> u64 {
        2 * u64::from(self.transfers)
    }

    /// The last nonce that is earned by a sender whose next is `nonce`.
    pub fn until(self, nonce: u64) -> u64 {
        nonce.saturating_add(self.nonces())
    }
}

/// The senders of the latest slot's final blocks, and of the one before.
#[derive(Default)]
pub(super) struct Credits {
    latest: HashMap<AccountNumber, Credit>,
    previous: HashMap<AccountNumber, Credit>,
}

impl Credits {
    pub fn next_slot(&mut self) {
        std::mem::swap(&mut self.previous, &mut self.latest);
        self.latest.clear();
    }

    pub fn paid(&mut self, transfers: &Transfers) {
        for (&sender, &Transfer { fee, .. }) in transfers.senders.iter().zip(transfers.list()) {
            let credit = self.latest.entry(sender).or_insert(Credit::NONE);
            *credit = credit.and(Credit { transfers: 1, least_fee: fee });
        }
    }

    pub fn of(&self, sender: AccountNumber) -> Credit {
        let slots = [&self.latest, &self.previous].into_iter().filter_map(|paid| paid.get(&sender).copied());
        slots.fold(Credit::NONE, Credit::and)
    }
}

impl Pool {
    /// Whether a transfer that is not held yet is within its sender's credit, and no rival has used that.
    pub fn is_earned(&self, sender: AccountNumber, gap: u64, transfer: &Transfer) -> bool {
        (gap == 0 || gap <= self.credits.of(sender).nonces())
            && self.entries.range(Key::rivals(sender, transfer.nonce)).next().is_none()
    }
}
