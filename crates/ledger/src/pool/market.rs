//! What fee would get a transfer in now.
//!
//! A node sees few of the transfers that wait, but all that are paid. So it goes by the final blocks,
//! and by its own pool only when that is full, or holds a transfer that those blocks left out. This is advice, and binds nobody.

use tessel_protocol::Chain;

use super::rank::Rank;
use super::rooms::Room;
use super::{Key, Origin, Pool};
use crate::Transfers;

/// The fees that were paid in the latest slot.
pub(super) struct Market {
    /// A slot whose bodies take this much is crowded. It is under three quarters, so that one lost beat of four hides nothing.
    crowded_bytes: usize,
    fees: Vec<u64>,
    /// The length of that slot's bodies.
    bytes: usize,
    /// What it took to get into that slot, and the one before, if they were crowded.
    latest: Option<u64>,
    previous: Option<u64>,
    /// What it took to get into the slot before, if that left a transfer out. Slow leaders cut blocks that look roomy.
    despite_room: Option<u64>,
}

impl Market {
    pub fn new(chain: &Chain) -> Self {
        let crowded_bytes = chain.slot_body_bytes() * 7 / 10;
        Self { crowded_bytes, fees: Vec::new(), bytes: 0, latest: None, previous: None, despite_room: None }
    }

    pub fn is_crowded(&self) -> bool {
        self.latest.or(self.previous).is_some()
    }

    /// The slot that ends has `left_out` a transfer with this fee. If it took cheaper ones, the fee was not the reason.
    pub fn next_slot(&mut self, left_out: Option<u64>) {
        self.despite_room = left_out.and_then(|fee| self.price().filter(|&price| price > fee));
        self.fees.clear();
        self.bytes = 0;
        self.previous = self.latest.take();
    }

    pub fn paid(&mut self, transfers: &Transfers) {
        self.fees.extend(transfers.list().iter().map(|transfer| transfer.fee));
        self.bytes += transfers.bytes;
        if self.bytes >= self.crowded_bytes {
            self.latest = self.price();
        }
    }

    /// Outbids the cheapest tenth, so that a few which a proposer favoured do not set the price.
    fn price(&mut self) -> Option<u64> {
        let count = self.fees.len();
        (count > 0).then(|| self.fees.select_nth_unstable(count / 10).1.saturating_add(1))
    }
}

impl Pool {
    /// The fee with which a transfer would go ahead of those that are waiting. It is the chain's
    /// least unless blocks or this pool are full. A fee for opening an account counts towards it.
    pub fn fee_now(&self) -> u64 {
        let for_blocks =
            self.market.latest.max(self.market.previous).max(self.market.despite_room).unwrap_or(0);
        let is_full = self.rooms.clients.is_full_of_runnable(self.limits.clients);
        let for_room = if is_full { self.fee_for_room(&self.rooms.clients) } else { 0 };
        self.fees.least.max(for_blocks).max(for_room)
    }

    /// Of the clients' transfers that could have been paid all through the slot that has just ended. A peer's does not count,
    /// since it may have been shown to no leader.
    pub(super) fn least_fee_left_out(&self) -> Option<u64> {
        let is_old = |ms: u64| self.progress_ms - ms >= 2 * self.slot_ms;
        let unmoved = self.senders.iter().filter(|(_, it)| is_old(it.moved_ms) && it.held.of_clients > 0);
        let next =
            unmoved.flat_map(|(&number, it)| self.entries.range(Key::rivals(number, it.account.nonce)));
        let left_out =
            next.filter(|(_, it)| it.runnable && it.origin == Origin::Client && is_old(it.came_ms));
        left_out.map(|(_, it)| it.signed.transfer.fee).min()
    }

    /// Whether the final blocks of late were nearly full.
    pub fn is_crowded(&self) -> bool {
        self.market.is_crowded()
    }

    /// Whether a fee is above what the crowd pays.
    pub fn is_dear(&self, fee: u64) -> bool {
        fee > self.fees.least && Some(fee) >= self.market.latest.max(self.market.previous)
    }

    pub(super) fn fee_for_room(&self, room: &Room) -> u64 {
        match room.worst_runnable() {
            Some((Rank::Due(bid), _)) => bid.fee.0.saturating_add(1),
            _ => self.fees.least,
        }
    }
}
