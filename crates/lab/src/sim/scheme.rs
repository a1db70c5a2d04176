//! A stand-in for the signature arithmetic, which would otherwise take nearly all of a run's time.
//!
//! A key is an odd number, and a share is the key times a hash of the message, modulo 2^64. Like
//! BLS, shares add up, and a sum verifies only for its exact signers and message. Unlike BLS, it is
//! easy to forge, so the simulated adversaries are trusted to sign only with the keys they are given.

use std::cell::RefCell;

use anyhow::Result;
use curve25519_dalek::MontgomeryPoint;
use tessel_protocol::{
    Address, Chain, Genesis, NetworkKey, Parameters, Scheme, Share, Signature, Signers, SigningKey,
};
use tessel_protocol::{Hash, Terms, ValidatorId, Wallet, WalletSignature, bls};
use tessel_protocol::{SignedTransfer, StateSummary, Time, Transfer, TransferId, ValidatorEntry};
use xxhash_rust::xxh3::xxh3_64;

use crate::scenario::seats::name_of;

thread_local! {
    /// A run stays on one thread.
    static DONE: RefCell<Arithmetic> = const { RefCell::new(Arithmetic::NONE) };
}

/// What would have been done with validators' real keys.
#[derive(Clone, Copy)]
pub struct Arithmetic {
    pub checks: u64,
    pub failed_checks: u64,
    /// Signers' keys that were added up for the checks, and shares that were added up.
    pub keys: u64,
    pub shares: u64,
    pub signings: u64,
}

impl Arithmetic {
    const NONE: Self = Self { checks: 0, failed_checks: 0, keys: 0, shares: 0, signings: 0 };

    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        DONE.set(Self::NONE);
        (work(), DONE.with_borrow(|done| *done))
    }
}

/// One validator's key.
#[derive(Clone, Copy)]
pub struct Key(u64);

impl Key {
    pub fn of(validator: ValidatorId) -> Self {
        Self(xxh3_64(&validator.0.to_le_bytes()) | 1)
    }

    pub fn public(self) -> bls::PublicKey {
        bls::PublicKey(padded(self.0))
    }

    fn named_by(entry: &ValidatorEntry) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|i| entry.vote_key.0[i])))
    }

    fn signs(self, message: &[u8], signature: &Signature) -> bool {
        signature.0 == padded(self.0.wrapping_mul(xxh3_64(message) | 1))
    }
}

/// That of a node on a chain whose seats can change.
pub fn entry(node: ValidatorId) -> ValidatorEntry {
    let network_key = NetworkKey(MontgomeryPoint::mul_base(&Key::of(node).0.into()).0);
    ValidatorEntry { name: name_of(node), network_key, ..nameless_entry(node) }
}

fn nameless_entry(node: ValidatorId) -> ValidatorEntry {
    ValidatorEntry {
        name: String::new(),
        vote_key: Key::of(node).public(),
        proof_of_possession: Signature([0; 96]),
        network_key: NetworkKey(padded(Key::of(node).0)),
    }
}

impl SigningKey for Key {
    fn sign(&self, message: &[u8]) -> Share {
        DONE.with_borrow_mut(|done| done.signings += 1);
        Share(padded(self.0.wrapping_mul(xxh3_64(message) | 1)))
    }
}

/// By seat.
struct Keys(Vec<Option<Key>>);

impl Scheme for Keys {
    fn aggregate(&self, shares: &[&Share]) -> Option<Signature> {
        DONE.with_borrow_mut(|done| done.shares += shares.len() as u64);
        let numbers = shares.iter().map(|share| u64::from_le_bytes(std::array::from_fn(|i| share.0[i])));
        numbers.reduce(u64::wrapping_add).map(|sum| Signature(padded(sum)))
    }

    fn verify(&self, signers: &Signers, message: &[u8], signature: &Signature) -> bool {
        let add =
            |sum: u64, signer: ValidatorId| Some(sum.wrapping_add(self.0.get(signer.index()).copied()??.0));
        let key = signers.iter().try_fold(0, add);
        let is_good = key.is_some_and(|key| Key(key).signs(message, signature));
        DONE.with_borrow_mut(|done| {
            done.checks += 1;
            done.failed_checks += u64::from(!is_good);
            done.keys += signers.count() as u64;
        });
        is_good
    }

    fn reseated(&self, terms: &Terms) -> Option<Box<dyn Scheme>> {
        let mut keys = self.0.clone();
        terms.left.iter().for_each(|seat| keys[seat.index()] = None);
        for seat in &terms.seated {
            keys.resize(keys.len().max(seat.number.index() + 1), None);
            keys[seat.number.index()] = Some(Key::named_by(&seat.validator));
        }
        Some(Box::new(Self(keys)))
    }

    fn verify_newcomer(&self, entry: &ValidatorEntry, message: &[u8], signature: &Signature) -> bool {
        DONE.with_borrow_mut(|done| done.checks += 2);
        Key::named_by(entry).signs(message, signature)
    }

    fn verify_transfers(&self, batch: &[(Address, TransferId, WalletSignature)]) -> bool {
        batch.iter().all(|(from, id, signature)| *signature == wallet_signature(from, id))
    }

    fn sign_batch(&self, key: &Wallet, hash: Hash) -> WalletSignature {
        wallet_signature(&key.address(), &TransferId(hash.0))
    }
}

fn padded<const N: usize>(number: u64) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    bytes
}

fn wallet_signature(signer: &Address, id: &TransferId) -> WalletSignature {
    WalletSignature(std::array::from_fn(|i| if i < 32 { signer.0[i] } else { id.0[i - 32] }))
}

/// Signs a transfer as `signer`, who need not be its sender.
pub fn sign(transfer: Transfer, signer: &Address) -> SignedTransfer {
    SignedTransfer::new(transfer, wallet_signature(signer, &transfer.message()))
}

/// What a simulated chain is founded on.
pub struct Founding {
    /// Goes into the chain's id, and so draws the leaders.
    pub seed: u64,
    pub validators: usize,
    pub start: Time,
    pub slot_ms: u32,
    pub parameters: Parameters,
    pub supply: u64,
    pub state: StateSummary,
}

impl Founding {
    /// Names change the id, and so the leaders that each seed draws. Only a chain whose members can change needs them.
    pub fn chain(self, is_named: bool) -> Result<Chain> {
        let Self { seed, validators, start, slot_ms, parameters, supply, state } = self;
        let founders = || (0..=u16::MAX).take(validators).map(ValidatorId);
        let (name, keys) = (format!("simulation {seed}"), founders().map(Key::of).map(Some).collect());
        let entries = founders().map(if is_named { entry } else { nameless_entry }).collect();
        let genesis = Genesis::new(name, start, slot_ms, parameters, supply, state, entries);
        Ok(Chain::with_scheme(genesis, Box::new(Keys(keys)))?)
    }
}
