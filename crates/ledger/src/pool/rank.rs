//! The one order by which transfers are released and room is made.
//!
//! The higher fee comes first, and then the longer wait. But a fee is only a claim until it is paid.
//! So a transfer ranks no higher than the nonces before it, and one that cannot run is taken at its
//! word only within its sender's credit, and up to the least fee that its sender has lately paid.

use std::cmp::Reverse;

use tessel_protocol::{Account, AccountNumber, Chain, Slot, Time, Transfer};

use super::credit::Credit;
use super::outbox::Outbox;
use super::settle::IDLE_SLOTS;
use super::{Entries, Entry, Key, Pool, is_numbered};
use crate::compact;

/// Among equal fees, one sender's transfers keep their places as long as they take no more than this part of the blocks.
pub(super) const SENDERS_PART: usize = 4;
/// By so much of a slot it may be ahead of that rate. And it is put back by so many slots at most, unless its
/// earlier nonces that still wait need longer at that rate.
const BURST_PART: u64 = 8;
const MOST_DEFERRED_SLOTS: u64 = 4;

/// The time from one transfer to the next at that rate.
pub(super) fn spacing_us(chain: &Chain) -> u64 {
    1_000 * chain.slot_ms() * (SENDERS_PART * compact::MIN_BYTES) as u64 / chain.slot_body_bytes() as u64
}

/// What a transfer offers. The lesser comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub(super) struct Bid {
    pub fee: Reverse<u64>,
    pub since: Time,
}

impl Bid {
    pub const BEST: Self = Self { fee: Reverse(u64::MAX), since: Time(0) };
}

/// How many of the sender's nonces must be paid before this one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub(super) struct Gap(pub u64);

impl Gap {
    /// Keeps the three leading bits. Otherwise each nonce that is paid would change the rank of every later one.
    fn about(nonces: u64) -> Self {
        let dropped = nonces.checked_ilog2().unwrap_or(0).saturating_sub(2);
        Self(nonces >> dropped << dropped)
    }
}

/// The lesser comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// It can run, or is earned and so soon will.
    Due(Bid),
    Far {
        gap: Gap,
    },
    /// It cannot run, it has been here for long, and its sender's account has not changed meanwhile. It is the first to go.
    Resting {
        gap: Gap,
    },
}

/// An account without its key, which would be two thirds of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Means {
    pub nonce: u64,
    pub balance: u64,
}

impl From<Account> for Means {
    fn from(Account { nonce, balance, .. }: Account) -> Self {
        Self { nonce, balance }
    }
}

impl Means {
    pub fn can_pay(&self, transfer: &Transfer) -> bool {
        (transfer.nonce == self.nonce || is_numbered(transfer.nonce)) && self.covers(transfer)
    }

    /// Whether more than `reach` transfers must be paid before one with this nonce.
    pub fn is_beyond(&self, nonce: u64, reach: u64) -> bool {
        !is_numbered(nonce) && nonce.saturating_sub(self.nonce) > reach
    }

    /// Counts a transfer as paid, if it can be.
    pub fn spend(&mut self, transfer: &Transfer) -> Option<()> {
        self.can_pay(transfer).then(|| {
            self.nonce += u64::from(!is_numbered(transfer.nonce));
            self.balance -= transfer.amount + transfer.fee;
        })
    }

    fn covers(&self, transfer: &Transfer) -> bool {
        transfer.cost().is_some_and(|cost| cost <= self.balance)
    }
}

/// A sender that has transfers in the pool.
pub(super) struct Sender {
    /// How many it has here, and how many of those are numbered and runnable.
    pub held: u32,
    pub numbered: u32,
    pub outbox: Outbox,
    /// Its account in the final state.
    pub account: Means,
    /// Its account once its runnable transfers are paid, and the worst bid among those.
    pub ahead: Means,
    floor: Bid,
    /// [`Pool::progress_ms`] when its account last changed, or it joined the pool.
    pub moved_ms: u64,
    /// The last nonce at which its transfers are earned.
    pub earned_until: u64,
    pub credit: Credit,
    /// The block that is being settled has paid some of them.
    pub was_paid: bool,
    /// None of its transfers has an earlier last valid slot.
    pub valid_until: Slot,
    /// When its transfers so far would have come at one sender's rate.
    queued_us: u64,
    pub is_idle: bool,
    /// It may have a transfer that cannot run, and is not resting.
    pub is_waiting: bool,
    /// Its ranks are out of date. Working them out at once would let one cheap rival cost a walk
    /// over 80,000 later nonces, so they wait for the next final block.
    pub is_stale: bool,
}

impl Sender {
    pub fn new(account: Means, moved_ms: u64, credit: Credit) -> Self {
        Self {
            held: 0,
            numbered: 0,
            outbox: Outbox::new(account.nonce),
            account,
            ahead: account,
            floor: Bid::BEST,
            moved_ms,
            earned_until: credit.until(account.nonce),
            credit,
            was_paid: false,
            valid_until: Slot(u32::MAX),
            queued_us: 0,
            is_idle: false,
            is_waiting: false,
            is_stale: false,
        }
    }

    /// Since when its newest transfer counts as waiting. A payroll's count as if they had come one by one, so other payers do
    /// not wait for all of it. It still gets all the room that they leave.
    pub fn queue(&mut self, nonce: u64, since: Time, spacing_us: u64, slot_ms: u64) -> Time {
        let held = u64::from(self.held);
        let earlier = nonce.saturating_sub(self.account.nonce).min(held);
        let most_ms = (MOST_DEFERRED_SLOTS * slot_ms).max(earlier * spacing_us / 1_000);
        let [earliest, latest] = [since, since + most_ms].map(|it| it.0.saturating_mul(1_000));
        self.queued_us = self.queued_us.saturating_add(spacing_us).clamp(earliest, latest);
        since.max(Time(self.queued_us / 1_000) - slot_ms / BURST_PART)
    }

    /// How long whole blocks would take to pay its runnable transfers.
    pub fn run_ms(&self, spacing_us: u64) -> u64 {
        (self.ahead.nonce.saturating_sub(self.account.nonce) + u64::from(self.numbered)) * spacing_us
            / SENDERS_PART as u64
            / 1_000
    }

    /// A numbered transfer goes by its `place` among the runnable ones.
    pub fn has_earned(&self, nonce: u64, place: u32) -> bool {
        if is_numbered(nonce) {
            u64::from(place) <= 1 + self.credit.nonces()
        } else {
            nonce <= self.earned_until
        }
    }

    /// Whether a transfer outbids a runnable rival, and can be paid in its place.
    pub fn prefers(&self, transfer: &Transfer, rival: &Transfer) -> bool {
        let balance = self.ahead.balance.saturating_add(rival.amount + rival.fee);
        transfer.fee > rival.fee && Means { balance, ..self.ahead }.covers(transfer)
    }

    /// The rank of a transfer that is not runnable. One that `is_new` does not rest, since it may replace one that others hold.
    pub fn rank_waiting(&mut self, transfer: &Transfer, since: Time, is_new: bool) -> Rank {
        let gap = Gap::about(transfer.nonce.saturating_sub(self.account.nonce));
        if self.is_idle && !is_new && !self.account.can_pay(transfer) {
            return Rank::Resting { gap };
        }
        self.is_waiting = true;
        let bid = Bid { fee: Reverse(transfer.fee.min(self.credit.least_fee)), since };
        let is_near = transfer.nonce > self.ahead.nonce && transfer.nonce <= self.earned_until;
        if is_near && self.ahead.covers(transfer) { Rank::Due(bid) } else { Rank::Far { gap } }
    }

    /// Counts as paid the best of each row of rivals among these that can come next, and returns their ranks. Plain
    /// transfers end at the first that cannot.
    fn run<'a>(&mut self, entries: impl Iterator<Item = (&'a Key, &'a Box<Entry>)>) -> Vec<(Key, Rank)> {
        let (mut later, mut runnable) = (entries.peekable(), Vec::new());
        while let Some(nonce) = later.peek().map(|(key, _)| key.nonce) {
            let rivals = std::iter::from_fn(|| later.next_if(|(key, _)| key.nonce == nonce));
            let payable = rivals.filter(|(_, entry)| self.ahead.can_pay(&entry.signed.transfer));
            match payable.min_by_key(|(_, entry)| entry.bid()) {
                Some((&key, entry)) => {
                    self.ahead.spend(&entry.signed.transfer);
                    self.floor = if is_numbered(nonce) { self.floor } else { self.floor.max(entry.bid()) };
                    runnable
                        .push((key, Rank::Due(if is_numbered(nonce) { entry.bid() } else { self.floor })));
                }
                None if is_numbered(nonce) => {}
                None => break,
            }
        }
        runnable
    }

    fn run_plain(&mut self, number: AccountNumber, entries: &Entries) -> Vec<(Key, Rank)> {
        let later = entries.range(Key::span(number, self.ahead.nonce, u64::MAX));
        self.run(later.take_while(|(key, _)| !is_numbered(key.nonce)))
    }

    /// One of its runnable transfers is final. If it was the first, the others run as before.
    pub fn pay(&mut self, transfer: &Transfer) {
        match !self.is_stale && self.account.spend(transfer).is_some() {
            true => self.was_paid = true,
            false => self.lose(transfer),
        }
    }

    /// One of its runnable transfers has left the pool.
    pub fn lose(&mut self, transfer: &Transfer) {
        self.is_stale = true;
        if is_numbered(transfer.nonce) || transfer.nonce + 1 == self.ahead.nonce {
            self.ahead.nonce = self.ahead.nonce.min(transfer.nonce);
            self.ahead.balance += transfer.amount + transfer.fee;
        }
    }
}

impl Pool {
    /// Marks the transfers that a new arrival has made runnable.
    pub(super) fn run_ahead(&mut self, number: AccountNumber) {
        let Some(sender) = self.senders.get_mut(&number) else { return };
        for (key, rank) in sender.run_plain(number, &self.entries) {
            if let Some(entry) = self.entries.get_mut(&key) {
                entry.begin_to_run(self.slot);
                self.room.refile(key, entry, rank, true, sender.has_earned(key.nonce, 0));
                self.release.wake(key, entry, &mut sender.outbox);
            }
        }
    }

    /// The worst bid among the runnable transfers that must be paid before the one at `key`.
    pub(super) fn floor_under(&self, key: Key) -> Bid {
        let Some(nonce) = key.nonce.checked_sub(1).filter(|_| !is_numbered(key.nonce)) else {
            return Bid::BEST;
        };
        let previous = self.entries.range(Key::rivals(key.sender, nonce)).find(|(_, entry)| entry.runnable);
        match previous.map(|(_, entry)| entry.rank) {
            Some(Rank::Due(bid)) => bid,
            _ => Bid::BEST,
        }
    }

    /// Keeps the bid of a transfer that has left from holding down the next one with its nonce.
    pub(super) fn lift_floor(&mut self, left: Key) {
        let floor = self.floor_under(left);
        if let Some(sender) = self.senders.get_mut(&left.sender)
            && sender.ahead.nonce == left.nonce
        {
            sender.floor = floor;
        }
    }

    /// Works out afresh the ranks of each stale sender's transfers.
    pub(super) fn rank_again(&mut self) {
        self.release.is_reviewed = false;
        for (&number, sender) in self.senders.iter_mut().filter(|(_, sender)| sender.is_stale) {
            let Sender { held, account, moved_ms, credit, is_idle, queued_us, .. } = *sender;
            let outbox = std::mem::take(&mut sender.outbox);
            *sender = Sender { held, outbox, is_idle, queued_us, ..Sender::new(account, moved_ms, credit) };
            let mut runnable = sender.run_plain(number, &self.entries);
            runnable.extend(sender.run(self.entries.range(Key::numbered(number))));
            let mut runnable = runnable.into_iter().peekable();
            for (&key, entry) in self.entries.range_mut(Key::all_of(number)) {
                let (transfer, runs) = (&entry.signed.transfer, runnable.next_if(|&(next, _)| next == key));
                let is_new = self.progress_ms - entry.came_ms < IDLE_SLOTS * self.chain.slot_ms();
                let rank =
                    runs.map_or_else(|| sender.rank_waiting(transfer, entry.since, is_new), |(_, rank)| rank);
                sender.valid_until = sender.valid_until.min(transfer.last_valid_slot);
                let could_run = entry.runnable;
                entry.begin_to_run(self.slot);
                sender.numbered += u32::from(runs.is_some() && is_numbered(key.nonce));
                let has_turned = runs.is_some() != could_run;
                if has_turned {
                    sender.outbox.remove(key, entry);
                }
                self.room.refile(
                    key,
                    entry,
                    rank,
                    runs.is_some(),
                    sender.has_earned(key.nonce, sender.numbered),
                );
                if has_turned {
                    sender.outbox.add(key, entry);
                }
                if has_turned && entry.runnable {
                    self.release.wake(key, entry, &mut sender.outbox);
                }
            }
        }
    }
}
