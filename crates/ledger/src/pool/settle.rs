//! What a final block does to the pool.

use tessel_protocol::{Slot, TransferId};

use super::rank::Means;
use super::{Key, Origin, Pool};
use crate::{Executed, Refusal, State};

/// A sender is idle once the chain has gone on for the time of this many slots, and not changed its account.
const IDLE_SLOTS: u64 = 4;

impl Pool {
    /// The next block is final. Drops what it paid and what it made impossible, and returns the
    /// clients' transfers that left unpaid. Several blocks may have one `slot`.
    pub fn settle(&mut self, slot: Slot, block: &Executed) -> Vec<(TransferId, Refusal)> {
        self.enter(slot);
        let before = self.client_len();
        for id in block.transfers.ids() {
            if let Some((key, _)) = self.find(id) {
                self.remove(key);
            }
        }
        self.allowance.paid(before - self.client_len());
        self.market.paid(&block.transfers);
        self.credits.paid(&block.transfers);
        self.move_to(block.state.clone(), Refusal::NonceUsed)
    }

    /// The same for a snapshot, which does not tell which transfer used a nonce.
    pub fn skip_to(&mut self, slot: Slot, state: State) -> Vec<(TransferId, Refusal)> {
        self.enter(slot);
        self.move_to(state, Refusal::HistoryUnavailable)
    }

    fn enter(&mut self, slot: Slot) {
        if slot > self.slot {
            self.progress_ms += self.slot_ms;
            self.allowance.next_slot();
            self.market.next_slot();
            self.credits.next_slot();
        }
        self.slot = slot;
    }

    fn move_to(&mut self, state: State, nonce_used: Refusal) -> Vec<(TransferId, Refusal)> {
        self.state = state;
        let mut dead = Vec::new();
        for (&number, sender) in &mut self.senders {
            let account = self.state.get(number).map_or(sender.account, Means::from);
            let slots = (self.progress_ms - sender.moved_ms) / self.slot_ms;
            let has_moved = account != sender.account;
            if has_moved {
                (sender.account, sender.moved_ms) = (account, self.progress_ms);
            }
            if has_moved || sender.credit > 0 {
                let credit = self.credits.of(number);
                sender.is_stale |= std::mem::replace(&mut sender.credit, credit) != credit;
            }
            let is_idle = !has_moved && slots >= IDLE_SLOTS;
            if has_moved || is_idle != sender.is_idle || sender.valid_until <= self.slot {
                (sender.is_idle, sender.is_stale) = (is_idle, true);
                dead.extend(self.entries.range(Key::all_of(number)).filter_map(|(&key, entry)| {
                    let expired = entry.signed.transfer.last_valid_slot <= self.slot;
                    let used = (key.nonce < account.nonce).then_some(nonce_used);
                    Some((key, used.or(expired.then_some(Refusal::Expired))?))
                }));
            }
        }
        let tell = |(key, refusal)| {
            self.remove(key).filter(|entry| entry.origin == Origin::Client).map(|entry| (entry.id, refusal))
        };
        let failed = dead.into_iter().filter_map(tell).collect();
        self.rank_again();
        failed
    }
}
