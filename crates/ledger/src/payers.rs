//! Who paid in a block, and what fees: all that a pool needs of the transfers that are not its own.

use foldhash::{HashMap, HashMapExt};
use tessel_protocol::AccountNumber;

/// What a sender has paid in some blocks.
#[derive(Clone, Copy)]
pub(crate) struct Paid {
    pub transfers: u32,
    pub least_fee: u64,
}

impl Paid {
    pub const NONE: Self = Self { transfers: 0, least_fee: u64::MAX };

    pub fn and(self, other: Self) -> Self {
        Self { transfers: self.transfers + other.transfers, least_fee: self.least_fee.min(other.least_fee) }
    }
}

pub(crate) struct Payers {
    pub by_sender: HashMap<AccountNumber, Paid>,
    /// Each fee and how often it was paid, the lowest first.
    pub fees: Vec<(u64, usize)>,
}

impl Payers {
    /// Of each transfer's sender and fee.
    pub fn new(transfers: impl ExactSizeIterator<Item = (AccountNumber, u64)>) -> Self {
        let (mut by_sender, mut fees) = (HashMap::with_capacity(transfers.len() / 2), Vec::new());
        for (sender, fee) in transfers {
            let paid = by_sender.entry(sender).or_insert(Paid::NONE);
            *paid = paid.and(Paid { transfers: 1, least_fee: fee });
            fees.push(fee);
        }
        fees.sort_unstable();
        Self { by_sender, fees: fees.chunk_by(u64::eq).map(|same| (same[0], same.len())).collect() }
    }
}
