//! What fee would get a transfer in now.
//!
//! A node sees few of the transfers that wait, but all that are paid. So it goes by the final blocks,
//! and by its own pool only when that is full or rationed. This is advice, and binds nobody.

use tessel_protocol::Chain;

use super::Pool;
use super::rank::Rank;
use crate::Transfers;

/// The fees that were paid in the latest slot.
pub(super) struct Market {
    /// A slot whose bodies take this much is crowded. It is under three quarters, so that one lost beat of four hides nothing.
    crowded_bytes: usize,
    /// Fees, each with how often it was paid. Each block's are sorted.
    fees: Vec<(u64, usize)>,
    /// The length of that slot's bodies.
    bytes: usize,
    /// What it took to get into that slot, and the one before, if they were crowded.
    latest: Option<u64>,
    previous: Option<u64>,
}

impl Market {
    pub fn new(chain: &Chain) -> Self {
        let crowded_bytes = chain.slot_body_bytes() * 7 / 10;
        Self { crowded_bytes, fees: Vec::new(), bytes: 0, latest: None, previous: None }
    }

    pub fn is_crowded(&self) -> bool {
        self.latest.or(self.previous).is_some()
    }

    pub fn next_slot(&mut self) {
        self.fees.clear();
        self.bytes = 0;
        self.previous = self.latest.take();
    }

    /// Outbids the cheapest tenth, so that a few which a proposer favoured do not set the price.
    pub fn paid(&mut self, transfers: &Transfers) {
        self.fees.extend(&transfers.payers().fees);
        self.bytes += transfers.bytes;
        if self.bytes >= self.crowded_bytes {
            // This sort only merges runs.
            self.fees.sort_by_key(|&(fee, _)| fee);
            let (count, mut cheaper) = (self.fees.iter().map(|(_, times)| times).sum::<usize>(), 0);
            let tenth = self.fees.iter().find(|(_, times)| (cheaper += times, cheaper > count / 10).1);
            self.latest = tenth.map(|(fee, _)| fee.saturating_add(1));
        }
    }
}

impl Pool {
    /// The fee with which a transfer would go ahead of those that are waiting. It is the chain's
    /// least unless blocks are full, or this pool is full or rationed. A fee for opening an account counts towards it.
    pub fn fee_now(&self) -> u64 {
        let for_blocks = self.market.latest.max(self.market.previous).unwrap_or(0);
        let for_room = match self.room.runnable.last().filter(|_| self.room.is_full_of_runnable(self.limit)) {
            Some((Rank::Due(bid), _)) => bid.fee.0.saturating_add(1),
            _ => 0,
        };
        let for_ration = self.backlog.rationed_fee().map_or(0, |fee| fee.saturating_add(1));
        self.chain.fees().least.max(for_blocks).max(for_room).max(for_ration)
    }

    /// Whether the final blocks of late were nearly full.
    pub fn is_crowded(&self) -> bool {
        self.market.is_crowded()
    }
}
