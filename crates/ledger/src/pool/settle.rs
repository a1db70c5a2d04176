//! What a final block does to the pool.

use tessel_protocol::{AccountNumber, Serial, Slot, TransferId};

use super::rank::{Means, Rank, Sender};
use super::{Entries, Key, Pool, is_numbered};
use crate::{Executed, Refusal, State, Transfers};

/// A sender is idle once the chain has gone on for the time of this many slots, and not changed its account.
pub(super) const IDLE_SLOTS: u64 = 4;

/// A pool that a block outnumbers by so much looks for its own transfers in the block. Any other goes through the block.
const FEW_PART: usize = 4;

impl Pool {
    /// The next block is final. Drops what it paid and what it made impossible, and returns the
    /// transfers that left unpaid. Several blocks may have one `slot`.
    pub fn settle(&mut self, slot: Slot, block: &Executed) -> Vec<(TransferId, Refusal)> {
        let is_new_slot = self.enter(slot);
        let is_few = FEW_PART * self.len() < block.transfers.len();
        let mut own_fees = Vec::new();
        for key in self.paid_in(&block.transfers, is_few) {
            own_fees.extend(self.take_out(key, Sender::pay).map(|entry| entry.signed.transfer.fee));
        }
        self.backlog.paid(&own_fees, block.transfers.len());
        self.market.paid(&block.transfers);
        self.credits.paid(block.transfers.payers(), self.senders.len());
        let (touched, rivals) = match is_few {
            true => (Vec::from_iter(self.senders.keys().copied()), self.numbers_used_in(&block.state)),
            false => self.touched_by(&block.transfers),
        };
        let mut dead = Vec::from_iter(rivals.into_iter().map(|key| (key, Refusal::NonceUsed)));
        dead.extend(self.move_to(block.state.clone(), is_new_slot, &touched, Refusal::NonceUsed));
        self.fail_all(dead)
    }

    /// Those that it holds, in the block's order.
    fn paid_in(&self, block: &Transfers, is_few: bool) -> Vec<Key> {
        let held = |id| self.keys.get(id).copied();
        if !is_few {
            return block.ids().iter().filter_map(held).collect();
        }
        let mut places = Vec::from_iter(self.entries.values().filter_map(|entry| block.position(&entry.id)));
        places.sort_unstable();
        places.into_iter().filter_map(|place| held(&block.ids()[place as usize])).collect()
    }

    /// The senders whose accounts a block has changed, in order, and the numbered transfers whose numbers it has used.
    fn touched_by(&self, block: &Transfers) -> (Vec<AccountNumber>, Vec<Key>) {
        let recipients = block.list().iter().filter_map(|it| self.numbers.get(&it.to));
        let mut touched = Vec::from_iter(block.payers().by_sender.keys().chain(recipients).copied());
        touched.sort_unstable();
        touched.dedup();
        let numbered = block.senders.iter().zip(block.list()).filter(|(_, it)| is_numbered(it.nonce));
        let rivals = numbered.flat_map(|(&sender, it)| self.entries.range(Key::rivals(sender, it.nonce)));
        (touched, rivals.map(|(&key, _)| key).collect())
    }

    fn numbers_used_in(&self, state: &State) -> Vec<Key> {
        let is_used = |key: &Key| state.records().has_used(key.sender, Serial::of(key.nonce));
        self.entries.keys().copied().filter(|key| is_numbered(key.nonce) && is_used(key)).collect()
    }

    /// The same as [`Self::settle`] for a snapshot, which does not tell which transfer used a nonce.
    pub fn skip_to(&mut self, slot: Slot, state: State) -> Vec<(TransferId, Refusal)> {
        self.enter(slot);
        let unknown = Refusal::HistoryUnavailable;
        let mut dead = Vec::from_iter(self.numbers_used_in(&state).into_iter().map(|key| (key, unknown)));
        dead.extend(self.move_to(state, true, &Vec::from_iter(self.senders.keys().copied()), unknown));
        self.fail_all(dead)
    }

    /// Says whether it is another slot.
    fn enter(&mut self, slot: Slot) -> bool {
        if slot > self.slot {
            self.progress_ms += self.chain.slot_ms();
            self.market.next_slot();
            self.credits.next_slot();
            self.backlog.next_slot(slot, self.chain.slot_ms());
        }
        std::mem::replace(&mut self.slot, slot) != slot
    }

    /// Only the `touched` accounts, which are sorted, may have changed. The other senders change only with the slot.
    /// Returns the transfers that have expired, the plain ones whose nonces are used, and those that new settings forbid.
    fn move_to(
        &mut self,
        state: State,
        is_new_slot: bool,
        mut touched: &[AccountNumber],
        nonce_used: Refusal,
    ) -> Vec<(Key, Refusal)> {
        let before = std::mem::replace(&mut self.state, state);
        self.state.tree.prefetch(touched.iter().copied().filter(|it| self.senders.contains_key(it)));
        let (mut dead, mut reset) = (Vec::new(), Vec::new());
        for (&number, sender) in &mut self.senders {
            touched = &touched[touched.iter().take_while(|&&it| it < number).count()..];
            let account = match touched.first() == Some(&number) {
                true => {
                    let changes = |state: &State| state.records().get(number).map(|it| it.changes);
                    reset.extend((changes(&before) != changes(&self.state)).then_some(number));
                    self.state.get(number).map_or(sender.account, Means::from)
                }
                false if is_new_slot => sender.account,
                false => continue,
            };
            let slots = (self.progress_ms - sender.moved_ms) / self.chain.slot_ms();
            let has_moved = std::mem::take(&mut sender.was_paid) || account != sender.account;
            let expected = std::mem::replace(&mut sender.account, account);
            let was_earned_until = sender.earned_until;
            if has_moved {
                sender.moved_ms = self.progress_ms;
            }
            if has_moved || sender.earned_until > account.nonce {
                sender.credit = self.credits.of(number);
                sender.earned_until = sender.credit.until(account.nonce);
            }
            let is_idle = !has_moved && slots >= IDLE_SLOTS;
            let may_rest = is_idle && sender.is_waiting && is_new_slot;
            let is_due = is_idle != sender.is_idle || may_rest || sender.valid_until <= self.slot;
            if !has_moved && !is_due && sender.earned_until == was_earned_until {
                continue;
            }
            // Other nodes may be paying the same wallet's orders.
            let left = sender.ahead.balance.saturating_add(account.balance).checked_sub(expected.balance);
            let all_run = !(sender.is_stale || sender.is_waiting || sender.is_idle);
            if let Some(left) = left.filter(|_| account.nonce == expected.nonce)
                && all_run
                && !is_due
                && !was_held_down(&self.entries, number)
            {
                sender.ahead.balance = left;
                let (low, high) =
                    (was_earned_until.min(sender.earned_until), was_earned_until.max(sender.earned_until));
                for (&key, entry) in self.entries.range_mut(Key::span(number, low, high)) {
                    self.room.refile(key, entry, entry.rank, entry.runnable, sender.has_earned(key.nonce, 0));
                }
            } else {
                (sender.is_idle, sender.is_stale) = (is_idle, true);
                let last = if sender.valid_until <= self.slot { u64::MAX } else { account.nonce };
                dead.extend(self.entries.range(Key::span(number, 0, last)).filter_map(|(&key, entry)| {
                    let expired = entry.signed.transfer.last_valid_slot <= self.slot;
                    let used = (key.nonce < account.nonce).then_some(nonce_used);
                    Some((key, used.or(expired.then_some(Refusal::Expired))?))
                }));
            }
        }
        for (&key, entry) in reset.into_iter().flat_map(|number| self.entries.range(Key::all_of(number))) {
            if let Some(refusal @ (Refusal::NotSpendingKey | Refusal::NoOrders)) = self.bar(&entry.signed) {
                dead.push((key, refusal));
            }
        }
        dead
    }

    /// Removes these. One that is named twice gets its first refusal.
    pub(super) fn fail_all(&mut self, dead: Vec<(Key, Refusal)>) -> Vec<(TransferId, Refusal)> {
        let tell = |(key, refusal)| self.remove(key).map(|entry| (entry.id, refusal));
        let failed = dead.into_iter().filter_map(tell).collect();
        self.rank_again();
        self.measure_backlog();
        failed
    }
}

/// Whether a sender's first transfer ranks by the lower fee of one that has been paid.
fn was_held_down(entries: &Entries, sender: AccountNumber) -> bool {
    let first = entries.range(Key::all_of(sender)).next();
    first
        .is_some_and(|(_, entry)| !matches!(entry.rank, Rank::Due(bid) if { bid.fee } == { entry.bid().fee }))
}
