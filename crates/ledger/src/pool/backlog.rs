//! Refusing clients' transfers while the chain pays this node's more slowly than they come.
//!
//! `pending` is a promise, so a node must not take what would wait for long. It sees neither how much the others accept
//! nor what the leaders can do, and short blocks say nothing, since slow leaders cut those too. So it goes by its own
//! transfers. Once one that could run has been left out of a whole slot's blocks, the node holds only as many as the chain
//! has paid for it in the last few slots. Slots in which nothing was paid do not count, so a stall refuses nobody.
//!
//! A long payroll is not left out, but gives way to other payers. So it refuses only its own wallet's further transfers.
//!
//! A higher fee than the one that was left out still gets in, and nothing that was accepted is dropped.

use std::collections::VecDeque;

use tessel_protocol::{AccountNumber, Chain, Slot, Time, Transfer};

use super::rank::{Bid, Rank};
use super::{Key, Pool, is_numbered};
use crate::{Refusal, compact};

/// The node holds what was paid for it in so many slots, which is about how long a transfer then waits.
const HELD_SLOTS: usize = 3;
/// A transfer is overdue once so many slots with final blocks have begun and ended since it could first run.
const OVERDUE_SLOTS: usize = 1;
/// All nodes together may always hold what the slowest leaders pay in those slots, and each a few.
const LEAST_HELD_BYTES: usize = 150_000;
const LEAST_HELD_TRANSFERS: usize = 16;

/// A slot in which blocks became final.
struct Paying {
    /// The last slot that was closed when it began, and the time at which that one ended.
    after: Slot,
    began: Time,
    /// Of this node's clients' transfers that were paid in it.
    fees: Vec<u64>,
    /// Whether anybody's were.
    has_paid: bool,
}

/// It applies to transfers that offer no more than `fee`.
#[derive(Clone, Copy)]
struct Ration {
    fee: u64,
    /// How many more are taken before the next final block.
    left: usize,
    /// [`Pool::progress_ms`] when a backlog last called for it.
    needed_ms: u64,
}

pub(super) struct Backlog {
    start: Time,
    least_held: usize,
    /// Newest first.
    slots: VecDeque<Paying>,
    /// When a client last sent a transfer.
    now: Time,
    ration: Option<Ration>,
    /// Whether the node has a way to get a transfer into a block in time.
    is_open: bool,
}

impl Backlog {
    pub fn new(chain: &Chain) -> Self {
        let least_held = LEAST_HELD_TRANSFERS.max(LEAST_HELD_BYTES / compact::MIN_BYTES / chain.size());
        Self {
            start: chain.start_of(Slot(0)),
            least_held,
            slots: VecDeque::new(),
            now: Time(0),
            ration: None,
            is_open: true,
        }
    }

    /// A final block has closed the slot `after`, and perhaps some before it.
    pub fn next_slot(&mut self, after: Slot, slot_ms: u64) {
        let began = self.start + (u64::from(after.0) + 1) * slot_ms;
        self.slots.pop_front_if(|slot| !slot.has_paid);
        self.slots.truncate(HELD_SLOTS);
        self.slots.push_front(Paying { after, began, fees: Vec::new(), has_paid: false });
    }

    /// A final block paid `all` transfers, among them this node's clients' with these fees.
    pub fn paid(&mut self, own_fees: &[u64], all: usize) {
        if let Some(slot) = self.slots.front_mut() {
            slot.fees.extend(own_fees);
            slot.has_paid |= all > 0;
        }
    }

    /// The highest fee that is rationed, if any is.
    pub fn rationed_fee(&self) -> Option<u64> {
        self.ration.map(|ration| ration.fee)
    }

    /// How many transfers with at most this fee may wait. The newest slot is not over, so it counts only if it is the better.
    fn most_held(&self, fee: u64) -> usize {
        let paid = |slot: &Paying| slot.fees.iter().filter(|&&paid| paid <= fee).count();
        let paid = Vec::from_iter(self.slots.iter().map(paid));
        let from = |newest| paid.iter().skip(newest).take(HELD_SLOTS).sum::<usize>();
        self.least_held.max(from(0)).max(from(1))
    }
}

impl Pool {
    /// A pool that is not open takes only replacements, and what its accepted transfers wait for.
    pub fn set_open(&mut self, is_open: bool) {
        self.backlog.is_open = is_open;
    }

    /// Sets the ration until the next final block.
    pub(super) fn measure_backlog(&mut self) {
        let now = self.progress_ms;
        // A few that were left out may only have met bad leaders or slow links. It takes half as many to keep a ration going.
        let part = |fee| if self.backlog.rationed_fee() >= Some(fee) { 2 } else { 1 };
        let renewed =
            self.overdue_fee().filter(|&fee| self.waiting(fee) > self.backlog.most_held(fee) / part(fee));
        // It outlasts the backlog, since all who were refused are about to try again.
        let lasting =
            self.backlog.ration.filter(|it| now <= it.needed_ms + HELD_SLOTS as u64 * self.chain.slot_ms());
        let cause = renewed.map(|fee| (fee, now)).or(lasting.map(|it| (it.fee, it.needed_ms)));
        self.backlog.ration = cause.map(|(fee, needed_ms)| Ration {
            fee,
            needed_ms,
            left: self.backlog.most_held(fee).saturating_sub(self.waiting(fee)),
        });
    }

    /// How many clients' transfers are due at no more than this fee. The far end of a payroll holds nobody up, and does not count.
    fn waiting(&self, fee: u64) -> usize {
        let waits = |bid: Bid| bid.fee.0 <= fee && self.backlog.now >= { bid.since };
        let places = self.room.runnable.iter().chain(&self.room.near);
        places.filter(|&&(rank, _)| matches!(rank, Rank::Due(bid) if waits(bid))).count()
    }

    /// The fee of the best transfer of a client that could run all through a slot, and is still unpaid. But a few high
    /// fees that were unlucky must not set the price, so it is no more than the best that many others offer.
    fn overdue_fee(&self) -> Option<u64> {
        let slot = self.backlog.slots.get(OVERDUE_SLOTS)?;
        let bids = || {
            self.room.runnable.iter().filter_map(|&(rank, key)| match rank {
                Rank::Due(bid) => Some((bid, key)),
                _ => None,
            })
        };
        let could_run = |key| self.entries.get(&key).is_some_and(|entry| entry.runs_from < slot.after);
        let (overdue, _) = bids().find(|&(bid, key)| slot.began > { bid.since } && could_run(key))?;
        let (common, _) = bids().take(self.backlog.least_held).last()?;
        Some(overdue.fee.0.min(common.fee.0))
    }

    /// Whether its sender has as many waiting as the blocks of [`HELD_SLOTS`] hold, and the first of them is overdue.
    fn is_behind_long_run(&self, sender: AccountNumber, transfer: &Transfer) -> bool {
        let run_ms = self.senders.get(&sender).map_or(0, |it| it.run_ms(self.spacing_us));
        let first = || self.entries.range(Key::all_of(sender)).find(|(_, entry)| entry.runnable);
        run_ms >= HELD_SLOTS as u64 * self.chain.slot_ms()
            && first().zip(self.backlog.slots.get(OVERDUE_SLOTS)).is_some_and(|((_, first), slot)| {
                first.runs_from < slot.after && transfer.fee <= first.signed.transfer.fee
            })
    }

    /// Takes a client's new transfer out of the ration, if one applies to it. Its sender's next nonce in the final state is given.
    pub(super) fn take_from_ration(
        &mut self,
        sender: AccountNumber,
        final_nonce: u64,
        transfer: &Transfer,
        now: Time,
    ) -> Result<(), Refusal> {
        self.backlog.now = now;
        // It replaces a transfer that was accepted, or one of those waits for it.
        let is_owed = || {
            let next = self.entries.range(Key::span(sender, transfer.nonce, u64::MAX)).next();
            next.is_some_and(|(key, _)| key.nonce == transfer.nonce || !is_numbered(key.nonce))
        };
        let after =
            |nonce| if is_numbered(transfer.nonce) { 0 } else { transfer.nonce.saturating_sub(nonce) };
        if (!self.backlog.is_open || self.is_behind_long_run(sender, transfer)) && !is_owed() {
            return Err(Refusal::Busy);
        }
        let is_earned = self.backlog.ration.is_some() && self.is_earned(sender, after(final_nonce), transfer);
        let Some(ration) = self.backlog.ration.as_mut().filter(|it| transfer.fee <= it.fee) else {
            return Ok(());
        };
        // To take one behind a gap is to promise all the nonces in that gap.
        let missing = after(self.senders.get(&sender).map_or(final_nonce, |it| it.ahead.nonce));
        let has_room = missing < ration.left as u64 && (missing == 0 || is_earned);
        if !has_room && !is_owed() {
            return Err(Refusal::Busy);
        }
        ration.left = ration.left.saturating_sub(1);
        Ok(())
    }
}
