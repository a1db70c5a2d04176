//! What a final block does to the pool.

use tessel_protocol::{Slot, TransferId};

use super::{Entry, Key, Means, Origin, Pool};
use crate::{Executed, Refusal, State};

impl Pool {
    /// The next block is final. Drops what it paid and what it made impossible, and returns the
    /// clients' transfers that left unpaid.
    pub fn settle(&mut self, slot: Slot, block: &Executed) -> Vec<(TransferId, Refusal)> {
        let before = self.client_len();
        for id in block.transfers.ids() {
            if let Some(&key) = self.keys.get(id) {
                self.remove(key);
            }
        }
        self.allowance.paid(before - self.client_len());
        self.move_to(slot, block.state.clone(), Refusal::NonceUsed)
    }

    /// The same for a snapshot, which does not tell which transfer used a nonce.
    pub fn skip_to(&mut self, slot: Slot, state: State) -> Vec<(TransferId, Refusal)> {
        self.move_to(slot, state, Refusal::HistoryUnavailable)
    }

    fn move_to(&mut self, slot: Slot, state: State, nonce_used: Refusal) -> Vec<(TransferId, Refusal)> {
        (self.slot, self.state, self.blocks) = (slot, state, self.blocks.saturating_add(1));
        for (&number, sender) in &mut self.senders {
            if let Some(account) =
                self.state.get(number).map(Means::from).filter(|account| *account != sender.account)
            {
                (sender.account, sender.moved_at_block) = (account, self.blocks);
            }
        }
        let mut failed = self.drop_where(|pool, key, entry| {
            if key.nonce < pool.senders.get(&key.sender)?.account.nonce {
                Some(nonce_used)
            } else {
                (entry.signed.transfer.last_valid_slot <= slot).then_some(Refusal::Expired)
            }
        });
        self.rank_again();
        // A transfer can be valid for ever and wait for a nonce that never comes. It may stay as
        // long as it is in nobody's way.
        if !self.has_client_room(false) {
            failed.extend(self.drop_where(|pool, _, entry| {
                let overdue = pool.blocks - entry.offered_at_block >= pool.limits.patience;
                (overdue && !entry.runnable).then_some(Refusal::Stalled)
            }));
        }
        if self.keys.capacity() > 4 * self.keys.len() {
            self.keys.shrink_to(2 * self.keys.len());
        }
        failed
    }

    fn drop_where(
        &mut self,
        verdict: impl Fn(&Self, Key, &Entry) -> Option<Refusal>,
    ) -> Vec<(TransferId, Refusal)> {
        let (mut keys, mut failed) = (Vec::new(), Vec::new());
        for (&key, entry) in &self.entries {
            if let Some(refusal) = verdict(self, key, entry) {
                keys.push(key);
                failed.extend((entry.origin == Origin::Client).then_some((entry.id, refusal)));
            }
        }
        keys.into_iter().for_each(|key| self.remove(key));
        failed
    }
}
