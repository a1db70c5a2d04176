//! Whole batches, odd and forged, against the library's verdict on each signature alone.
//!
//! `TESSEL_BATCHES=FIRST..END` tries other seeds than the usual few.

use std::array::from_fn;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sha2::{Digest, Sha512};
use tessel_ed25519::{Claim, Instructions, by_library, in_lanes, verify_all};

#[derive(Clone)]
struct Signed {
    key: [u8; 32],
    message: Vec<u8>,
    signature: [u8; 64],
}

/// An encoded point, and the logarithm of its part of large order.
type Known = ([u8; 32], Scalar);

/// An ordinary point, one of mixed order, or one of small order in any of its spellings.
fn known(rng: &mut StdRng) -> Known {
    let (secret, torsion) = (Scalar::from_bytes_mod_order(rng.random()), EIGHT_TORSION.choose(rng).unwrap());
    let mut small = match rng.random_range(0..8) {
        0 => torsion.compress().0,
        // p and p + 1 are 0 and 1 again.
        1 => from_fn(|i| if i == 0 { rng.random_range(0xed..=0xee) } else { 0xff }),
        2 | 3 => return ((EdwardsPoint::mul_base(&secret) + torsion).compress().0, secret),
        _ => return (EdwardsPoint::mul_base(&secret).compress().0, secret),
    };
    small[31] ^= rng.random::<u8>() & 0x80;
    (small, Scalar::ZERO)
}

impl Signed {
    fn new(&(key, secret): &Known, rng: &mut StdRng) -> Self {
        let ((r, nonce), length) = (known(rng), *[32, 32, 32, 0, 47, 48, 200].choose(rng).unwrap());
        let message: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        let hash = Sha512::digest([&r[..], &key, &message].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        Self { key, message, signature: [r, s.to_bytes()].concat().try_into().unwrap() }
    }

    fn claim(&self) -> Claim<'_> {
        Claim { key: &self.key, message: &self.message, signature: &self.signature }
    }

    fn add_to_s(&mut self, more: Scalar) {
        let s = self.signature.last_chunk_mut().unwrap();
        *s = (Scalar::from_bytes_mod_order(*s) + more).to_bytes();
    }

    /// Most of these make it invalid, but not all do for a key of small order.
    fn spoil(&mut self, rng: &mut StdRng) {
        let bit = 1 << rng.random_range(0..8);
        match rng.random_range(0..8) {
            0 => self.key[rng.random_range(0..32)] ^= bit,
            1 | 2 => self.signature[rng.random_range(0..64)] ^= bit,
            3 => self.message.push(0),
            4 => self.key[31] ^= 0x80,
            5 => self.signature[31] ^= 0x80,
            6 => self.add_to_s(Scalar::ONE),
            // The same s modulo the group's order, which is -1 and a carry.
            _ => {
                let mut carry = 1;
                for (byte, more) in self.signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
                    carry += u16::from(*byte) + u16::from(more);
                    (*byte, carry) = (carry as u8, carry >> 8);
                }
            }
        }
    }
}

fn good_batch(count: usize, rng: &mut StdRng) -> Vec<Signed> {
    let keys: Vec<_> = (0..rng.random_range(1..=2 * count + 1)).map(|_| known(rng)).collect();
    (0..count).map(|_| Signed::new(keys.choose(rng).unwrap(), rng)).collect()
}

#[track_caller]
fn assert_verdict(batch: &[Signed], wanted: bool, case: u64) {
    let claims: Vec<_> = batch.iter().map(Signed::claim).collect();
    assert_eq!(verify_all(&claims), wanted, "case {case}");
    for instructions in [Instructions::Ifma, Instructions::Avx2] {
        assert_ne!(in_lanes(instructions, &claims), Some(!wanted), "case {case} with {instructions:?}");
    }
}

#[test]
fn a_batch_passes_just_if_the_library_passes_each_signature() {
    let seeds = std::env::var("TESSEL_BATCHES").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("TESSEL_BATCHES is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let rng = &mut StdRng::seed_from_u64(seed);
        let most = if seed % 100 == 0 {
            2_100
        } else if seed % 10 == 0 {
            400
        } else {
            40
        };
        let mut batch = good_batch(rng.random_range(1..=most), rng);
        assert!(batch.iter().all(|signed| signed.claim().verify()), "seed {seed}");
        assert_verdict(&batch, true, seed);
        for round in 0..8 {
            let place = rng.random_range(0..batch.len());
            let good = batch[place].clone();
            batch[place].spoil(rng);
            let wanted = batch[place].claim().verify();
            assert_verdict(&batch, wanted, seed);
            assert!(round > 0 || by_library(&Vec::from_iter(batch.iter().map(Signed::claim))) == wanted);
            batch[place] = good;
        }
    }
}

#[test]
fn one_forgery_is_found_at_every_place_of_a_batch() {
    let rng = &mut StdRng::seed_from_u64(0);
    for count in (0..=34).chain([400]) {
        let batch = good_batch(count, rng);
        assert_verdict(&batch, true, count as u64);
        for place in 0..count {
            let mut forged = batch.clone();
            forged[place].add_to_s(Scalar::ONE);
            assert_verdict(&forged, false, place as u64);
        }
    }
}

#[test]
fn forgeries_that_would_cancel_under_equal_weights_are_found() {
    let rng = &mut StdRng::seed_from_u64(0);
    let signed = Signed::new(&known(rng), rng);
    for other in 1..40 {
        let mut batch = vec![signed.clone(); 40];
        batch[0].add_to_s(Scalar::ONE);
        batch[other].add_to_s(-Scalar::ONE);
        assert_verdict(&batch, false, other as u64);
    }
}
