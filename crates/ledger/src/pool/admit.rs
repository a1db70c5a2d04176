//! Taking a transfer in, and making room for it.

use tessel_protocol::{
    Account, AccountNumber, Address, Serial, SignedTransfer, Time, Transfer, TransferId, Verified,
};

use super::rank::{Gap, Means, Rank, Sender};
use super::rooms::Room;
use super::{Entry, Key, Origin, Pool};
use crate::Refusal;

/// How many different transfers with one nonce are held. A further one takes the place of the
/// cheapest if it pays a tenth more than any. One that can run, where none of them can, is taken all
/// the same: it is how a sender gets past its overdrafts.
const MAX_RIVALS: usize = 4;
/// Two reports of one transfer's age may differ by so much, or by this part of it, which is not worth ranking its sender again.
const AGE_TOLERANCE_MS: u64 = 50;
const AGE_TOLERANCE_PART: u64 = 8;

impl Pool {
    /// Makes it quicker to screen or admit these next.
    pub fn prefetch<'a>(&self, transfers: impl Iterator<Item = &'a SignedTransfer>) {
        self.state.prefetch(transfers.map(|signed| &signed.transfer));
    }

    /// Takes in a transfer that has only just been sent.
    pub fn admit(
        &mut self,
        signed: Verified<SignedTransfer>,
        origin: Origin,
        now: Time,
    ) -> Result<(), Refusal> {
        self.admit_since(signed, origin, now, now)
    }

    /// Takes in a transfer that has waited `since` then. Ask [`Self::take_evicted`] afterwards.
    pub fn admit_since(
        &mut self,
        signed: Verified<SignedTransfer>,
        origin: Origin,
        since: Time,
        now: Time,
    ) -> Result<(), Refusal> {
        let (id, transfer) = (signed.transfer.id(), signed.transfer);
        if let Some(outcome) = self.offer_again(&id, origin, since, now) {
            return outcome;
        }
        // It ranks by plain nonces, and forwards no signer.
        if signed.signer.is_some() || !matches!(transfer.serial(), Serial::Plain(_)) {
            return Err(Refusal::OldRules);
        }
        let (number, account) = self.screen(&transfer)?;
        if origin == Origin::Client {
            self.take_from_ration(number, transfer.nonce - account.nonce, &transfer, now)?;
        }
        let rivals = self.entries.range(Key::rivals(number, transfer.nonce));
        let least_rival = rivals.map(|(_, rival)| rival.signed.transfer.fee).min();
        let displaced = if least_rival.is_some() { self.displaced_rival(number, &transfer)? } else { None };
        self.rivals += u64::from(least_rival.is_some_and(|fee| fee < transfer.fee));
        let key = Key { sender: number, nonce: transfer.nonce, arrival: self.arrivals };
        self.arrivals += 1;
        let newcomer = || {
            self.numbers.insert(transfer.from, number);
            Sender::new(account.into(), self.progress_ms, self.credits.of(number))
        };
        let sender = self.senders.entry(number).or_insert_with(newcomer);
        *sender.held.of(origin) += 1;
        sender.valid_until = sender.valid_until.min(transfer.last_valid_slot);
        let since = sender.queue(transfer.nonce, since, self.spacing_us, self.slot_ms);
        // It may outbid one that runs.
        sender.is_stale |= transfer.nonce < sender.ahead.nonce;
        let rank = match sender.ahead.can_pay(&transfer) {
            true => Rank::Far { gap: Gap(0) },
            false => sender.rank_waiting(&transfer, since, true),
        };
        let (earned, came_ms, runs_from) = (sender.has_earned(transfer.nonce), self.progress_ms, self.slot);
        self.insert(
            key,
            Entry {
                id,
                signed,
                origin,
                rank,
                runnable: false,
                earned,
                since,
                offered: now,
                came_ms,
                runs_from,
            },
        );
        self.run_ahead(number);
        self.make_room(key, origin).inspect_err(|_| _ = self.give_up(key))?;
        if let Some(rival) = displaced {
            self.evict(rival, Refusal::Outbid { needed: replacing_fee(transfer.fee) });
        }
        if origin == Origin::Client {
            self.begin_forwarding(key);
        }
        Ok(())
    }

    /// [`Self::admit_since`] for a transfer that is held already, whose signature needs no second check.
    /// It keeps its rank, unless a peer knows it to be older. `None` if it is not held.
    pub fn offer_again(
        &mut self,
        id: &TransferId,
        origin: Origin,
        since: Time,
        now: Time,
    ) -> Option<Result<(), Refusal>> {
        let key = *self.keys.get(id)?;
        let entry = self.entries.get_mut(&key)?;
        let holder = entry.origin;
        if holder == Origin::Client {
            return Some(Ok(()));
        }
        if since + AGE_TOLERANCE_MS.max(now.since(since) / AGE_TOLERANCE_PART) < entry.since {
            self.senders.get_mut(&key.sender)?.is_stale = true;
        }
        (entry.since, entry.offered) = (entry.since.min(since), now);
        if origin == Origin::Client {
            entry.came_ms = self.progress_ms;
            self.senders.get_mut(&key.sender)?.is_stale |= matches!(entry.rank, Rank::Resting { .. });
            self.hand_over(key, origin);
            let outcome = self.make_room(key, origin).inspect_err(|_| self.hand_over(key, holder));
            return Some(outcome.map(|()| self.begin_forwarding(key)));
        }
        // Otherwise a flooding peer could claim another's transfer, and have it dropped with its own.
        if self.rooms.peers.load(origin) < self.rooms.peers.load(holder) {
            self.hand_over(key, origin);
        }
        Some(Ok(()))
    }

    /// The clients' transfers that have been dropped for better ones since this was last asked.
    pub fn take_evicted(&mut self) -> Vec<(TransferId, Refusal)> {
        let mut evicted = std::mem::take(&mut self.evicted);
        evicted.retain(|(id, _)| self.find(id).is_none_or(|(_, entry)| entry.origin != Origin::Client));
        evicted
    }

    /// All that the final state says against a transfer. It needs no signature, so a peer's
    /// transfer can be turned away before that is checked. Returns the sender's account.
    pub fn screen(&self, transfer: &Transfer) -> Result<(AccountNumber, Account), Refusal> {
        let cost = transfer.cost().ok_or(Refusal::Overflow)?;
        let sender = self.held_sender(transfer.from).or_else(|| self.state.find(&transfer.from));
        if sender.is_some_and(|(_, account)| transfer.nonce < account.nonce) {
            return Err(Refusal::NonceUsed);
        }
        if transfer.last_valid_slot <= self.slot {
            return Err(Refusal::Expired);
        }
        if transfer.fee < self.fees.least {
            return Err(Refusal::FeeTooLow { least: self.fees.least });
        }
        let sender =
            sender.filter(|(_, account)| cost <= account.balance).ok_or(Refusal::InsufficientFunds)?;
        // Accounts are never closed, so a fee that is enough in the final state is enough in every later
        // block. The pool therefore holds nothing that waits for its recipient's account.
        let needed = self.fees.with_opening();
        if transfer.fee < needed && self.state.find(&transfer.to).is_none() {
            return Err(Refusal::OpeningFeeMissing { needed });
        }
        Ok(sender)
    }

    fn held_sender(&self, address: Address) -> Option<(AccountNumber, Account)> {
        let number = *self.numbers.get(&address)?;
        let Means { nonce, balance } = self.senders.get(&number)?.account;
        Some((number, Account { address, balance, nonce }))
    }

    /// The rival that must go if `transfer` is to be held.
    fn displaced_rival(&self, number: AccountNumber, transfer: &Transfer) -> Result<Option<Key>, Refusal> {
        let rivals = || self.entries.range(Key::rivals(number, transfer.nonce));
        let Some((_, best)) = rivals().min_by_key(|(_, entry)| entry.bid()) else { return Ok(None) };
        let runs = self.senders.get(&number).is_some_and(|sender| sender.ahead.can_pay(transfer));
        if runs || rivals().count() < MAX_RIVALS {
            return Ok(None);
        }
        let needed = replacing_fee(best.signed.transfer.fee);
        if transfer.fee < needed {
            return Err(Refusal::Outbid { needed });
        }
        // The one that runs stays, since the newcomer may turn out to be an overdraft.
        Ok(rivals().max_by_key(|(_, entry)| (!entry.runnable, entry.bid())).map(|(&key, _)| key))
    }

    /// Drops a transfer if the one at `key` has overfilled its room. Fails if that one is the worst.
    fn make_room(&mut self, key: Key, origin: Origin) -> Result<(), Refusal> {
        let limit = if origin == Origin::Client { self.limits.clients } else { self.limits.peers };
        let room = self.rooms.of(origin);
        if room.len() <= limit {
            return Ok(());
        }
        let victim = room.victim(key, self.entries.get(&key).ok_or(Refusal::Busy)?, limit);
        let refusal = match self.entries.get(&victim).filter(|entry| entry.runnable) {
            // No fee would help it, until earlier nonces are paid.
            Some(entry) if !entry.earned && room.has_too_many_unearned(limit) => Refusal::Busy,
            Some(_) => {
                self.fee_to_stay(room, victim).map_or(Refusal::Busy, |needed| Refusal::Outbid { needed })
            }
            None if victim == key => Refusal::Busy,
            None => Refusal::Stalled,
        };
        if victim == key {
            return Err(refusal);
        }
        self.evict(victim, refusal);
        Ok(())
    }

    /// The fee with which the runnable transfer at `key` would go ahead of another in its room.
    /// There is none if an earlier nonce holds it down.
    fn fee_to_stay(&self, room: &Room, key: Key) -> Option<u64> {
        let Some((Rank::Due(worst), _)) = room.worst_runnable_but(key) else { return None };
        (self.floor_under(key) < worst).then(|| worst.fee.0.saturating_add(1).max(self.fee_now()))
    }

    /// Removes a transfer whose sender may sign another in its place.
    fn give_up(&mut self, key: Key) -> Option<Box<Entry>> {
        let entry = self.remove(key)?;
        self.lift_floor(key);
        Some(entry)
    }

    fn evict(&mut self, key: Key, refusal: Refusal) {
        let evicted = self.give_up(key).filter(|entry| entry.origin == Origin::Client);
        self.evicted.extend(evicted.map(|entry| (entry.id, refusal)));
    }

    fn hand_over(&mut self, key: Key, origin: Origin) {
        if let Some((entry, sender)) = self.entries.get_mut(&key).zip(self.senders.get_mut(&key.sender)) {
            *sender.held.of(entry.origin) -= 1;
            *sender.held.of(origin) += 1;
            self.rooms.remove(key, entry);
            entry.origin = origin;
            self.rooms.insert(key, entry);
        }
    }

    fn begin_forwarding(&mut self, key: Key) {
        if let Some(entry) = self.entries.get(&key) {
            self.release.iter_mut().for_each(|release| release.queue(key, entry, false));
            self.outbox.push(key, entry, self.backing(key, entry.rank, entry.runnable));
            self.allowance.admitted(std::mem::take(&mut self.rooms.newly_due));
        }
    }
}

/// A tenth more than `fee`, rounded up, and at least 1 more.
fn replacing_fee(fee: u64) -> u64 {
    fee.saturating_add(fee.div_ceil(10).max(1))
}
