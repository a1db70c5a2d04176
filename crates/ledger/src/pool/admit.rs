//! Taking a transfer in, and making room for it.

use std::cmp::Reverse;

use tessel_protocol::{
    Account, AccountNumber, Address, SignedTransfer, Time, Transfer, TransferId, Verified,
};

use super::outbox::Stage;
use super::rank::{Bid, Gap, Means, Rank, Sender};
use super::{Entry, Key, Pool, is_numbered};
use crate::Refusal;

/// How many different transfers with one nonce are held. A further one takes the place of the
/// cheapest if it pays a tenth more than any, or at any fee that of one which the final state would refuse. One that can
/// run, where none of them can, is taken all the same: it is how a sender gets past its overdrafts.
const MAX_RIVALS: usize = 4;

impl Pool {
    /// Makes it quicker to screen or admit these next.
    pub fn prefetch<'a>(&self, transfers: impl Iterator<Item = &'a SignedTransfer> + Clone) {
        self.state.prefetch(transfers.map(|signed| &signed.transfer));
    }

    /// Takes a transfer in. Ask [`Self::take_evicted`] afterwards.
    pub fn admit(&mut self, signed: Verified<SignedTransfer>, now: Time) -> Result<(), Refusal> {
        let (id, transfer) = (signed.transfer.id(), signed.transfer);
        if let Some(&key) = self.keys.get(&id) {
            return self.admit_again(key, signed);
        }
        let (number, account) = self.screen(&signed)?;
        self.take_from_ration(number, account.nonce, &transfer, now)?;
        let rivals = || self.entries.range(Key::rivals(number, transfer.nonce));
        let running = rivals().find(|(_, it)| it.runnable).map(|(_, it)| it.signed.transfer);
        let outbid = || rivals().map(|(_, it)| it).filter(|it| it.signed.transfer.fee < transfer.fee);
        let is_replacement = outbid().next().is_some();
        let is_chasing = outbid().any(|it| it.stage == Stage::Sent || it.is_again);
        let displaced =
            if rivals().count() < MAX_RIVALS { None } else { self.displaced_rival(number, &transfer)? };
        let key = Key { sender: number, nonce: transfer.nonce, arrival: self.arrivals };
        let (does_rival_run, floor) = (running.is_some(), running.map(|_| self.floor_under(key)));
        self.arrivals += 1;
        let newcomer = || {
            self.numbers.insert(transfer.from, number);
            Sender::new(account.into(), self.progress_ms, self.credits.of(number))
        };
        let sender = self.senders.entry(number).or_insert_with(newcomer);
        let is_numbered = is_numbered(transfer.nonce);
        sender.held += 1;
        sender.valid_until = sender.valid_until.min(transfer.last_valid_slot);
        let since = sender.queue(transfer.nonce, now, self.spacing_us, self.chain.slot_ms());
        // It may outbid one that runs.
        sender.is_stale |= if is_numbered { does_rival_run } else { transfer.nonce < sender.ahead.nonce };
        let rank = match running.zip(floor) {
            // It runs once the sender is ranked again, and must not wait for that while the other is on its way.
            Some((rival, floor)) if sender.prefers(&transfer, &rival) => {
                Rank::Due(floor.max(Bid { fee: Reverse(transfer.fee), since }))
            }
            None if sender.ahead.can_pay(&transfer) => Rank::Far { gap: Gap(0) },
            _ => sender.rank_waiting(&transfer, since, true),
        };
        let earned = sender.has_earned(transfer.nonce, sender.numbered + 1);
        let (came_ms, runs_from, stage, is_again) = (self.progress_ms, self.slot, Stage::Queued, false);
        let mut entry = Entry {
            id,
            signed,
            rank,
            runnable: false,
            stage,
            is_again,
            is_replacement,
            earned,
            since,
            came_ms,
            runs_from,
        };
        if is_numbered && !does_rival_run && sender.ahead.spend(&transfer).is_some() {
            sender.numbered += 1;
            (entry.rank, entry.runnable) = (Rank::Due(entry.bid()), true);
        }
        self.room.insert(key, &entry);
        self.keys.insert(id, key);
        self.entries.insert(key, entry.into());
        self.run_ahead(number);
        self.make_room(key).inspect_err(|_| _ = self.give_up(key))?;
        displaced.into_iter().for_each(|(rival, refusal)| self.evict(rival, refusal));
        if let Some((entry, sender)) = self.entries.get_mut(&key).zip(self.senders.get_mut(&number)) {
            self.release.queue(key, entry, &mut sender.outbox);
            self.release.chasing.extend(is_chasing.then_some(key));
        }
        Ok(())
    }

    /// A signing by another key is judged by itself. It takes the place of a spending key's, which has been replaced or
    /// may be about to be.
    fn admit_again(&mut self, key: Key, signed: Verified<SignedTransfer>) -> Result<(), Refusal> {
        if self.entries.get(&key).is_some_and(|held| held.signed.signer != signed.signer) {
            self.bar(&signed).map_or(Ok(()), Err)?;
            if let Some(entry) = self.entries.get_mut(&key).filter(|held| held.signed.signer.is_some())
                && let Some(sender) = self.senders.get_mut(&{ key.sender })
            {
                entry.signed = signed;
                // A lane may hold it under the other signature.
                self.release.repeat(key, entry, &mut sender.outbox);
            }
        }
        Ok(())
    }

    /// The transfers that have been dropped for better ones since this was last asked.
    pub fn take_evicted(&mut self) -> Vec<(TransferId, Refusal)> {
        let mut evicted = std::mem::take(&mut self.evicted);
        evicted.retain(|(id, _)| !self.contains(id));
        evicted
    }

    /// All that the final state says against a transfer. Returns the sender's account.
    fn screen(&self, signed: &SignedTransfer) -> Result<(AccountNumber, Account), Refusal> {
        let (transfer, fees) = (&signed.transfer, self.chain.fees());
        let cost = transfer.cost().ok_or(Refusal::Overflow)?;
        let sender = self.held_sender(transfer.from).or_else(|| self.state.find(&transfer.from));
        let settings = self.state.check_settings(&self.chain, signed);
        if settings == Err(Refusal::NonceUsed) || sender.is_some_and(|(_, it)| transfer.nonce < it.nonce) {
            return Err(Refusal::NonceUsed);
        }
        if transfer.last_valid_slot <= self.slot {
            return Err(Refusal::Expired);
        }
        if transfer.fee < fees.least {
            return Err(Refusal::FeeTooLow { least: fees.least });
        }
        settings?;
        let sender =
            sender.filter(|(_, account)| cost <= account.balance).ok_or(Refusal::InsufficientFunds)?;
        // Accounts are never closed, so a fee that is enough in the final state is enough in every later
        // block. The pool therefore holds nothing that waits for its recipient's account.
        let needed = fees.with_opening();
        if transfer.fee < needed && self.state.number_of(&transfer.to).is_none() {
            return Err(Refusal::OpeningFeeMissing { needed });
        }
        Ok(sender)
    }

    /// Why a transfer that is held must be given back. It may wait for funds.
    pub(super) fn bar(&self, signed: &SignedTransfer) -> Option<Refusal> {
        self.screen(signed).err().filter(|&refusal| refusal != Refusal::InsufficientFunds)
    }

    fn held_sender(&self, address: Address) -> Option<(AccountNumber, Account)> {
        let number = *self.numbers.get(&address)?;
        let Means { nonce, balance } = self.senders.get(&number)?.account;
        Some((number, Account { address, balance, nonce }))
    }

    /// Which of [`MAX_RIVALS`] or more must go if `transfer` is to be held, and what it is told.
    fn displaced_rival(
        &self,
        number: AccountNumber,
        transfer: &Transfer,
    ) -> Result<Option<(Key, Refusal)>, Refusal> {
        let rivals = || self.entries.range(Key::rivals(number, transfer.nonce));
        if self.senders.get(&number).is_some_and(|sender| sender.ahead.can_pay(transfer))
            && !rivals().any(|(_, entry)| entry.runnable)
        {
            return Ok(None);
        }
        match rivals().find_map(|(&key, entry)| Some((key, self.screen(&entry.signed).err()?))) {
            Some((key, Refusal::InsufficientFunds)) => return Ok(Some((key, Refusal::Stalled))),
            Some(barred) => return Ok(Some(barred)),
            None => {}
        }
        let needed = replacing_fee(rivals().map(|(_, entry)| entry.signed.transfer.fee).max().unwrap_or(0));
        if transfer.fee < needed {
            return Err(Refusal::Outbid { needed });
        }
        // The one that runs stays, since the newcomer may turn out to be an overdraft.
        let worst = rivals().max_by_key(|(_, entry)| (!entry.runnable, entry.bid()));
        Ok(worst.map(|(&key, _)| (key, Refusal::Outbid { needed: replacing_fee(transfer.fee) })))
    }

    /// Drops a transfer if the one at `key` has overfilled its room. Fails if that one is the worst.
    fn make_room(&mut self, key: Key) -> Result<(), Refusal> {
        let (room, limit) = (&self.room, self.limit);
        if room.len() <= limit {
            return Ok(());
        }
        let victim = room.victim(key, self.entries.get(&key).ok_or(Refusal::Busy)?, limit);
        let refusal = match self.entries.get(&victim).filter(|entry| entry.runnable) {
            // No fee would help it, until earlier nonces are paid.
            Some(entry) if !entry.earned && room.has_too_many_unearned(limit) => Refusal::Busy,
            Some(_) => self.fee_to_stay(victim).map_or(Refusal::Busy, |needed| Refusal::Outbid { needed }),
            None if victim == key => Refusal::Busy,
            None => Refusal::Stalled,
        };
        if victim == key {
            return Err(refusal);
        }
        self.evict(victim, refusal);
        Ok(())
    }

    /// The fee with which the runnable transfer at `key` would go ahead of another.
    /// There is none if an earlier nonce holds it down.
    fn fee_to_stay(&self, key: Key) -> Option<u64> {
        let Some((Rank::Due(worst), _)) = self.room.worst_runnable_but(key) else { return None };
        (self.floor_under(key) < worst).then(|| worst.fee.0.saturating_add(1).max(self.fee_now()))
    }

    /// Removes a transfer whose sender may sign another in its place.
    fn give_up(&mut self, key: Key) -> Option<Box<Entry>> {
        let entry = self.remove(key)?;
        self.lift_floor(key);
        Some(entry)
    }

    fn evict(&mut self, key: Key, refusal: Refusal) {
        let evicted = self.give_up(key);
        self.evicted.extend(evicted.map(|entry| (entry.id, refusal)));
    }
}

/// A tenth more than `fee`, rounded up, and at least 1 more.
fn replacing_fee(fee: u64) -> u64 {
    fee.saturating_add(fee.div_ceil(10).max(1))
}
