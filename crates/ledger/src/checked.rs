//! The signatures that a node has checked in batches, so that a body which it had to fetch costs it only the others.

use std::sync::Arc;

use foldhash::HashMap;
use tessel_protocol::{Address, TransferId, WalletSignature};

use crate::{Batch, Entry};

/// A key, a message and a signature.
pub(crate) type Claim = (Address, TransferId, WalletSignature);

/// Those of four full blocks. Lanes that are flooded hold far more, which would take longer to list than to check.
const MOST_ENTRIES: usize = 100_000;

/// By the first bytes of their signatures.
pub(crate) struct Checked<'a>(HashMap<u64, &'a Entry>);

fn start_of(signature: &WalletSignature) -> u64 {
    u64::from_le_bytes(signature.0.as_chunks().0[0])
}

impl<'a> Checked<'a> {
    pub fn in_batches(batches: &'a [Arc<Batch>]) -> Self {
        let entries = batches.iter().flat_map(|batch| batch.entries()).take(MOST_ENTRIES);
        Self(entries.map(|entry| (start_of(&entry.signed().signature), entry)).collect())
    }

    /// Has `verify` judge all but the claims that an entry makes too, to the byte.
    pub fn or(&self, claims: &[Claim], verify: impl Fn(&[Claim]) -> bool) -> bool {
        if self.0.is_empty() {
            return verify(claims);
        }
        let is_new = |claim: &Claim| self.0.get(&start_of(&claim.2)).is_none_or(|it| it.claim() != *claim);
        let new = Vec::from_iter(claims.iter().copied().filter(is_new));
        new.is_empty() || verify(&new)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tessel_protocol::{Account, Slot, Transfer, Wallet, fixture};

    use super::*;
    use crate::State;

    #[test]
    fn only_the_very_claims_of_a_batch_go_unchecked() {
        let (chain, wallet, other) = (fixture::credulous_chain(4), Wallet::dev(0), Wallet::dev(1).address());
        let state = State::new(vec![Account { address: wallet.address(), balance: 9, nonce: 0 }], 0).unwrap();
        let [held, unheld] = [0, 1].map(|nonce| {
            let (from, last_valid_slot) = (wallet.address(), Slot(9));
            let transfer = Transfer {
                chain: chain.id(),
                from,
                to: other,
                amount: 1,
                fee: 1,
                nonce,
                last_valid_slot,
                tag: None,
            };
            Entry::new(wallet.sign(transfer), &state, 1)
        });
        let batches = [Arc::new(Batch::check_all(vec![vec![held.clone()]], &chain).remove(0).unwrap())];
        let (key, message, signature) = held.claim();
        let mut altered = signature;
        altered.0[63] ^= 1;
        let others = [
            unheld.claim(),
            (other, message, signature),
            (key, unheld.id(), signature),
            (key, message, altered),
        ];

        let (checked, judged) = (Checked::in_batches(&batches), RefCell::new(Vec::new()));
        let refuse = |claims: &[Claim]| (judged.borrow_mut().extend_from_slice(claims), false).1;
        assert!(checked.or(&[held.claim()], refuse));
        assert!(!checked.or(&[&[held.claim()], &others[..]].concat(), refuse));
        assert_eq!(judged.into_inner(), others);
    }
}
