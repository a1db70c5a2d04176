//! How far each wallet's fees are believed.
//!
//! A wallet can void all its transfers with one rival that empties it, so only the fee of its next nonce
//! is sure. Its *credit* is how many nonces beyond that are taken at their word: twice as many as it
//! has lately paid for. A transfer within that is *earned*. Credit is read from final blocks, so a
//! node knows a busy wallet that it has never met, and all wallets together have no more than blocks can hold.

use std::sync::Arc;

use foldhash::HashMap;
use tessel_protocol::{AccountNumber, Transfer};

use super::{Key, Pool};
use crate::payers::Payers;

/// What a sender has lately paid in final blocks.
pub(super) type Credit = crate::payers::Paid;

impl Credit {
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
    latest: OfSlot,
    previous: OfSlot,
}

#[derive(Default)]
struct OfSlot {
    merged: HashMap<AccountNumber, Credit>,
    apart: Vec<Arc<Payers>>,
}

impl Credits {
    pub fn next_slot(&mut self) {
        std::mem::swap(&mut self.previous, &mut self.latest);
        self.latest.merged.clear();
        self.latest.apart.clear();
    }

    /// A pool with few `senders` looks for each in every block, which is less work than to merge the blocks.
    pub fn paid(&mut self, payers: &Arc<Payers>, senders: usize) {
        if payers.by_sender.is_empty() {
            return;
        }
        self.latest.apart.push(Arc::clone(payers));
        if senders * (self.latest.apart.len() + self.previous.apart.len()) > payers.by_sender.len() {
            for OfSlot { merged, apart } in [&mut self.latest, &mut self.previous] {
                for (&sender, &paid) in apart.iter().flat_map(|payers| &payers.by_sender) {
                    merged.entry(sender).and_modify(|credit| *credit = credit.and(paid)).or_insert(paid);
                }
                apart.clear();
            }
        }
    }

    pub fn of(&self, sender: AccountNumber) -> Credit {
        let tables = [&self.latest, &self.previous]
            .into_iter()
            .flat_map(|slot| slot.apart.iter().map(|payers| &payers.by_sender).chain([&slot.merged]));
        tables.filter_map(|paid| paid.get(&sender).copied()).fold(Credit::NONE, Credit::and)
    }
}

/// How many nonces a wallet has paid in about the time that one takes from the pool to a final block. Unlike its
/// credit, this follows the pace of the last second.
pub(super) struct Stride {
    /// Its account's nonce when so many blocks were final.
    nonce: u64,
    blocks: u32,
    paid: f32,
}

impl Stride {
    pub fn new(nonce: u64, blocks: u32) -> Self {
        Self { nonce, blocks, paid: 0.0 }
    }

    /// That time is `flight` blocks.
    pub fn at(&mut self, nonce: u64, blocks: u32, flight: f32) -> u64 {
        if blocks > self.blocks {
            let flights = (blocks - self.blocks) as f32 / flight;
            let (kept, lately) = ((-flights).exp(), nonce.saturating_sub(self.nonce) as f32 / flights);
            *self = Self { nonce, blocks, paid: kept * self.paid + (1.0 - kept) * lately };
        }
        self.paid as u64
    }
}

impl Pool {
    /// Whether a transfer that is not held yet is within its sender's credit, and no rival has used that.
    pub fn is_earned(&self, sender: AccountNumber, gap: u64, transfer: &Transfer) -> bool {
        (gap == 0 || gap <= self.credits.of(sender).nonces())
            && self.entries.range(Key::rivals(sender, transfer.nonce)).next().is_none()
    }
}
