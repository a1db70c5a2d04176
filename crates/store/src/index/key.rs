//! What the index is searched by.

use tessel_ledger::Transfers;
use tessel_protocol::{Address, Hash, Transfer, TransferId};

/// The start of a hash. After a year at 3,000 transfers a second, one search in 1,500 meets a stranger, which costs only
/// the reading of a block.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub(super) u64);

impl Key {
    pub(super) const BITS: u32 = 48;

    pub fn of_id(id: &TransferId) -> Self {
        Self::of_hash(id.0)
    }

    /// Senders choose both the address and the nonce, so only a hash makes it as dear to crowd one key as it is with ids.
    pub(super) fn of_nonce(transfer: &Transfer) -> Self {
        Self::of_hash(Hash::of("tessel/store-nonce", &(transfer.from, transfer.nonce)).0)
    }

    pub(super) fn all(transfers: &Transfers) -> Vec<Self> {
        transfers.ids().iter().map(Self::of_id).chain(transfers.list().iter().map(Self::of_nonce)).collect()
    }

    pub fn of_address(address: &Address) -> Self {
        Self::of_hash(Hash::of("tessel/store-party", address).0)
    }

    /// Each sender and recipient, once.
    pub(super) fn of_parties(transfers: &Transfers) -> Vec<Self> {
        let parties = transfers.list().iter().flat_map(|transfer| [&transfer.from, &transfer.to]);
        let mut keys = Vec::from_iter(parties.map(Self::of_address));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    fn of_hash([a, b, c, d, e, f, ..]: [u8; 32]) -> Self {
        Self(u64::from_be_bytes([0, 0, a, b, c, d, e, f]))
    }
}
