//! Signs rows in a tenth of the time that a wallet takes.
//!
//! Most of an Ed25519 signature's cost is the multiplication that makes its nonce's point. Here a nonce is a sum of a few
//! from a table, so its point is a sum too. That gives the key away, which only a development wallet can afford. To a
//! validator such a signature is like any other, and costs as much to check.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tessel_protocol::{Address, SignedTransfer, Transfer, Wallet, WalletSignature};

/// So many bytes of a transfer's id each choose one of a table's 256 nonces.
const TABLES: u8 = 4;

pub(super) struct Signer(Vec<[(Scalar, EdwardsPoint); 256]>);

impl Signer {
    pub fn new() -> Self {
        let nonce = |table, place: usize| {
            let scalar = scalar_of(&[&[table, place as u8]]);
            (scalar, EdwardsPoint::mul_base(&scalar))
        };
        Self((0..TABLES).map(|table| std::array::from_fn(|place| nonce(table, place))).collect())
    }

    /// Signs each transfer with the development wallet of that number, as the spending key with that address if one is given.
    pub fn sign(&self, transfers: &[(u32, Option<Address>, Transfer)]) -> Vec<SignedTransfer> {
        let ids: Vec<_> = transfers.iter().map(|(.., transfer)| transfer.message().0).collect();
        let points: Vec<_> = ids.iter().map(|id| self.nonces(id).map(|it| it.1).sum()).collect();
        let points = EdwardsPoint::compress_batch_alloc(&points);
        let signed =
            transfers.iter().zip(ids).zip(points).map(|((&(wallet, signer, transfer), id), point)| {
                let expanded = Sha512::digest(Wallet::dev_seed(wallet));
                let key = Scalar::from_bytes_mod_order(clamp_integer(std::array::from_fn(|at| expanded[at])));
                let challenge = scalar_of(&[&point.0, &signer.unwrap_or(transfer.from).0, &id]);
                let proof = self.nonces(&id).fold(challenge * key, |sum, it| sum + it.0);
                let halves = [point.0, proof.to_bytes()];
                let signature = WalletSignature(std::array::from_fn(|at| halves[at / 32][at % 32]));
                SignedTransfer { transfer, signature, signer }
            });
        signed.collect()
    }

    fn nonces(&self, id: &[u8]) -> impl Iterator<Item = &(Scalar, EdwardsPoint)> {
        self.0.iter().zip(id).map(|(table, &byte)| &table[usize::from(byte)])
    }
}

fn scalar_of(parts: &[&[u8]]) -> Scalar {
    let hash = parts.iter().fold(Sha512::new(), Sha512::chain_update).finalize();
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

#[cfg(test)]
mod tests {
    use tessel_protocol::{Slot, ValidatorId, fixture};

    use super::*;
    use crate::{wallets::Wallets, workload::Row};

    #[test]
    fn the_library_accepts_a_signature_only_if_the_payer_made_it() {
        let (chain, wallets) = (fixture::credulous_chain(4), Wallets::derive(4));
        let row = |nonce| Row::new(0, 1, 2, 5, nonce, ValidatorId(0));
        let transfers: Vec<_> = (0..60)
            .map(|nonce| (nonce % 3, None, wallets.transfer(&row(nonce.into()), &chain, Slot(9))))
            .collect();
        let is_good = |it: &SignedTransfer| it.transfer.from.verify(&it.transfer.id().0, &it.signature);
        let verdicts: Vec<_> = Signer::new().sign(&transfers).iter().map(is_good).collect();
        assert_eq!(verdicts, [false, true, false].repeat(20));
    }
}
