//! Validators' signatures: BLS12-381 in Ethereum's ciphersuite, with keys in G1.

mod single;

use std::collections::HashMap;
use std::sync::Arc;
use std::thread;

use blst::{BLST_ERROR::BLST_SUCCESS, MultiPoint, min_pk};
use once_cell::race::OnceBox;

use self::single::verify;
use crate::encoding::hex_bytes;
use crate::verified_before::{Claim, VerifiedBefore};
use crate::{Address, GenesisError, Hash, Scheme, Share, Signature, Signers, SigningKey};
use crate::{Terms, ValidatorEntry, ValidatorId, Verified};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// A forger can try weights offline, so the usual 64 bits would be too few.
const WEIGHT_BITS: usize = 128;
const LEAST_PROOFS_PER_THREAD: usize = 64;

hex_bytes!(
    /// The compressed public key that a validator votes with.
    PublicKey, 48
);

impl PublicKey {
    /// The key as a point, unless it is the identity or outside the group.
    fn point(&self) -> Option<min_pk::PublicKey> {
        min_pk::PublicKey::key_validate(&self.0).ok()
    }

    /// Checks one validator's signature, with no chain at hand.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        self.point().is_some_and(|key| verify(&key, SIGNATURE_DOMAIN, message, signature))
    }
}

fn add_up(keys: Vec<&min_pk::PublicKey>) -> Option<min_pk::AggregatePublicKey> {
    (!keys.is_empty()).then(|| Vec::from_iter(keys.into_iter().copied()).add())
}

/// Checks a random combination of signatures, each under its own key. The weights are hashes of all
/// the claims, so nobody can pick bad signatures that cancel out.
fn verify_together(domain: &[u8], claims: &[(&min_pk::PublicKey, &[u8], &Signature)]) -> bool {
    let points =
        claims.iter().map(|(.., signature)| min_pk::Signature::sig_validate(&signature.0, true).ok());
    let Some(signatures) = points.collect::<Option<Vec<_>>>() else { return false };
    let spelled = claims.iter().map(|(key, message, signature)| (key.compress(), message, signature));
    let seed = Hash::of("tessel/batch", &spelled.collect::<Vec<_>>());
    let weight = |i: usize| blst::blst_scalar { b: Hash::of("tessel/weight", &(seed, i)).0 };
    let outcome = min_pk::Signature::verify_multiple_aggregate_signatures(
        &claims.iter().map(|&(_, message, _)| message).collect::<Vec<_>>(),
        domain,
        &claims.iter().map(|&(key, ..)| key).collect::<Vec<_>>(),
        false,
        &signatures.iter().collect::<Vec<_>>(),
        false,
        &(0..claims.len()).map(weight).collect::<Vec<_>>(),
        WEIGHT_BITS,
    );
    outcome == BLST_SUCCESS
}

/// A validator's voting key. It has no `Debug` or `Display`, so it cannot reach a log.
#[derive(Clone)]
pub struct SecretKey(min_pk::SecretKey);

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(min_pk::SecretKey::key_gen(seed, &[]).expect("32 bytes of seed are enough"))
    }

    /// From a scalar of 32 bytes, big-endian. `None` if it is zero, or not under the group's order.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        min_pk::SecretKey::from_bytes(bytes).ok().map(Self)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The key that signs in one step what all of these would sign together.
    #[cfg(feature = "fixture")]
    pub fn sum(keys: impl IntoIterator<Item = Self>) -> Self {
        const ORDER: (u128, u128) = (0x73eda753299d7d483339d80809a1d805, 0x53bda402fffe5bfeffffffff00000001);
        let mut sum = (0u128, 0u128);
        for key in keys {
            let bytes = key.0.to_bytes();
            let [high, low] = [0, 1].map(|half| u128::from_be_bytes(bytes.as_chunks().0[half]));
            let (low, carry) = sum.1.overflowing_add(low);
            sum = (sum.0 + high + u128::from(carry), low);
            if sum >= ORDER {
                let (low, borrow) = sum.1.overflowing_sub(ORDER.1);
                sum = (sum.0 - ORDER.0 - u128::from(borrow), low);
            }
        }
        let bytes = [sum.0.to_be_bytes(), sum.1.to_be_bytes()].concat();
        Self(min_pk::SecretKey::from_bytes(&bytes).expect("it is below the order, and not zero"))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.sk_to_pk().compress())
    }

    pub fn proof_of_possession(&self) -> Signature {
        Signature(self.0.sign(&self.public_key().0, POSSESSION_DOMAIN, &[]).compress())
    }
}

impl SigningKey for SecretKey {
    fn sign(&self, message: &[u8]) -> Share {
        Share(single::sign(&self.0, SIGNATURE_DOMAIN, message))
    }
}

/// Every validator's public key by its number, each with its possession proved.
pub struct Keys {
    by_number: Vec<Option<min_pk::PublicKey>>,
    /// The sum of them all, once it has been needed.
    total: OnceBox<Option<min_pk::AggregatePublicKey>>,
    /// Shared by all epochs.
    transfers: Arc<VerifiedBefore>,
}

impl Keys {
    fn of(by_number: Vec<Option<min_pk::PublicKey>>) -> Self {
        Self { by_number, total: OnceBox::new(), transfers: Arc::default() }
    }

    pub(crate) fn new(entries: &[ValidatorEntry]) -> Result<Self, GenesisError> {
        Self::all_at_once(entries).map_or_else(|| Self::one_by_one(entries), Ok)
    }

    /// Only for the very entries that [`Self::new`] once accepted.
    pub(crate) fn proved_before(entries: &[ValidatorEntry]) -> Option<Self> {
        let keys =
            entries.iter().map(|entry| min_pk::PublicKey::uncompress(&entry.vote_key.0).ok().map(Some));
        keys.collect::<Option<_>>().map(Self::of)
    }

    /// Each core checks its share of the proofs together, which takes about 60% of the time.
    fn all_at_once(entries: &[ValidatorEntry]) -> Option<Self> {
        let proved = |entries: &[ValidatorEntry]| {
            let keys: Vec<_> = entries.iter().map(|entry| entry.vote_key.point()).collect::<Option<_>>()?;
            let claims = keys.iter().zip(entries);
            let claims = claims.map(|(key, entry)| (key, &entry.vote_key.0[..], &entry.proof_of_possession));
            verify_together(POSSESSION_DOMAIN, &claims.collect::<Vec<_>>()).then_some(keys)
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let mut shares = entries.chunks(entries.len().div_ceil(cores).max(LEAST_PROOFS_PER_THREAD));
        thread::scope(|scope| {
            let own = shares.next()?;
            let spawn = |share| thread::Builder::new().spawn_scoped(scope, move || proved(share));
            let others = Vec::from_iter(shares.map(spawn));
            let mut keys = proved(own)?;
            for other in others {
                keys.extend(other.ok()?.join().ok()??);
            }
            Some(Self::of(keys.into_iter().map(Some).collect()))
        })
    }

    /// The key under which the sum of these signers' shares verifies.
    fn sum(&self, signers: &Signers) -> Option<min_pk::PublicKey> {
        let (mut present, mut absent) = (Vec::new(), Vec::new());
        for (number, key) in (0..=u16::MAX).map(ValidatorId).zip(&self.by_number) {
            if signers.contains(number) { &mut present } else { &mut absent }.extend(key.as_ref());
        }
        // Then some signer has no key.
        if present.len() != signers.count() {
            return None;
        }
        if present.len() <= absent.len() {
            return add_up(present).map(|sum| sum.to_public_key());
        }
        // Half as many are absent from a quorum as are in it, or fewer.
        let mut sum =
            (*self.total.get_or_init(|| Box::new(add_up(self.by_number.iter().flatten().collect()))))?;
        add_up(absent).inspect(|absent| sum.sub_aggregate(absent));
        Some(sum.to_public_key())
    }

    /// Finds the entry at fault.
    fn one_by_one(entries: &[ValidatorEntry]) -> Result<Self, GenesisError> {
        let proved = |entry: &ValidatorEntry| {
            let possessed = |key: &min_pk::PublicKey| {
                verify(key, POSSESSION_DOMAIN, &entry.vote_key.0, &entry.proof_of_possession)
            };
            entry.vote_key.point().filter(possessed)
        };
        let keys = entries
            .iter()
            .enumerate()
            .map(|(i, entry)| proved(entry).map(Some).ok_or(GenesisError::Unproved(i)));
        keys.collect::<Result<_, _>>().map(Self::of)
    }
}

impl Scheme for Keys {
    fn aggregate(&self, shares: &[&Share]) -> Option<Signature> {
        // Shares are not checked for their subgroup one by one. The sum is, when it is verified.
        let points = shares.iter().map(|share| min_pk::Signature::deserialize(&share.0).ok());
        let points = points.collect::<Option<Vec<_>>>().filter(|points| !points.is_empty())?;
        Some(Signature(points.add().to_signature().compress()))
    }

    fn verify(&self, signers: &Signers, message: &[u8], signature: &Signature) -> bool {
        self.sum(signers).is_some_and(|key| verify(&key, SIGNATURE_DOMAIN, message, signature))
    }

    fn verify_all(&self, batch: &[(&Signers, Vec<u8>, &Signature)]) -> bool {
        // While a bare quorum is up, every certificate has the same signers.
        let mut sums = HashMap::new();
        batch.iter().for_each(|&(signers, ..)| _ = sums.entry(signers).or_insert_with(|| self.sum(signers)));
        let claims = batch
            .iter()
            .map(|(signers, message, signature)| Some((sums[signers].as_ref()?, &message[..], *signature)));
        claims
            .collect::<Option<Vec<_>>>()
            .is_some_and(|claims| claims.is_empty() || verify_together(SIGNATURE_DOMAIN, &claims))
    }

    fn reseated(&self, terms: &Terms) -> Option<Box<dyn Scheme>> {
        let mut keys = self.by_number.clone();
        terms.left.iter().for_each(|number| keys[number.index()] = None);
        for seat in &terms.seated {
            keys.resize(keys.len().max(seat.number.index() + 1), None);
            keys[seat.number.index()] =
                Self::one_by_one(std::slice::from_ref(&seat.validator)).ok()?.by_number[0];
        }
        Some(Box::new(Self { transfers: Arc::clone(&self.transfers), ..Self::of(keys) }))
    }

    fn verify_newcomer(&self, entry: &ValidatorEntry, message: &[u8], signature: &Signature) -> bool {
        entry.vote_key.verify(message, signature) && Self::one_by_one(std::slice::from_ref(entry)).is_ok()
    }

    fn verify_transfers(&self, batch: &[Claim]) -> bool {
        let unknown = self.transfers.sift(batch).into_iter();
        Address::verify_batch(unknown.map(|(from, id, signature)| (from, &id.0[..], signature)))
    }

    fn expect_again(&self, batch: Verified<Vec<Claim>>) {
        self.transfers.remember(&batch);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The library adds many points in pairs, with one inversion, and a Byzantine voter chooses its own.
    #[test]
    fn shares_that_repeat_cancel_or_are_the_identity_add_up_as_they_do_one_by_one() {
        let point = |first: u8, last: u8| {
            min_pk::Signature::uncompress(&std::array::from_fn::<_, 96, _>(|at| {
                [first, 0, last][at.min(1) + at / 95]
            }))
        };
        let both_signs = (0..9).flat_map(|x| [point(0x80, x), point(0xa0, x)]);
        let choice = Vec::from_iter(both_signs.chain([point(0xc0, 0)]).flatten());
        assert!(choice.len() > 4);
        for count in (1..80).chain([800, 1_200]) {
            let draw =
                |place: usize| &choice[usize::from(Hash::of("test", &(count, place)).0[0]) % choice.len()];
            let points = Vec::from_iter((0..count).map(draw));
            let wanted =
                min_pk::AggregateSignature::aggregate(&points, false).unwrap().to_signature().compress();
            let shares = Vec::from_iter(points.iter().map(|point| Share(point.serialize())));
            assert_eq!(Keys::of(Vec::new()).aggregate(&Vec::from_iter(&shares)), Some(Signature(wanted)));
        }
    }
}
