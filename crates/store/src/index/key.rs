//! What the index is searched by.

use tessel_ledger::Transfers;
use tessel_protocol::{Address, Hash, TransferId};

const NONCE_DOMAIN: &str = "tessel/store-nonce";
const PARTY_DOMAIN: &str = "tessel/store-party";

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
    pub(super) fn of_nonce(from: Address, nonce: u64) -> Self {
        Self::of_hash(Hash::of(NONCE_DOMAIN, &(from, nonce)).0)
    }

    pub(super) fn all(transfers: &Transfers) -> Vec<Self> {
        let nonces = Hash::of_each(NONCE_DOMAIN, transfers.list().iter().map(|it| (&it.from, it.nonce)));
        transfers
            .ids()
            .iter()
            .map(Self::of_id)
            .chain(nonces.iter().map(|hash| Self::of_hash(hash.0)))
            .collect()
    }

    pub fn of_address(address: &Address) -> Self {
        Self::of_hash(Hash::of(PARTY_DOMAIN, address).0)
    }

    /// Each sender and recipient, once.
    pub(super) fn of_parties(transfers: &Transfers) -> Vec<Self> {
        let parties = transfers.list().iter().flat_map(|transfer| [&transfer.from, &transfer.to]);
        let mut keys =
            Vec::from_iter(Hash::of_each(PARTY_DOMAIN, parties).iter().map(|hash| Self::of_hash(hash.0)));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    fn of_hash([a, b, c, d, e, f, ..]: [u8; 32]) -> Self {
        Self(u64::from_be_bytes([0, 0, a, b, c, d, e, f]))
    }
}
