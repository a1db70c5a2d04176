//! The batch equation of ZIP 215, on eight field elements at once.
//!
//! A signature `(R, s)` of key `A` is valid if both points decode, `s` is below the group's order, and
//! `8 (R + kA - sB)` is neutral, where `k` is the SHA-512 of `R`, `A` and the message. A batch adds those up, each
//! times a random weight.
//!
//! `ifma` and `avx2` are the field on two kinds of processor. Each of them compiles the folder `curve` for itself.
//! All of it is safe Rust. The one unsafe step is to call in from code that was built for any processor.

pub mod avx2;
mod factor;
pub mod ifma;
#[cfg(test)]
mod testing;

use std::collections::HashMap;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};

use self::factor::Factor;
use crate::Claim;

const LANES: usize = 8;

/// One bit for each lane, the lowest for lane 0.
type Mask = u8;

/// A number modulo p = 2^255 - 19, in limbs below 2^52 whose places are 51 bits apart.
#[derive(Clone, Copy)]
struct Element([u64; 5]);

impl Element {
    const ZERO: Self = Self([0; 5]);
    const ONE: Self = Self([1, 0, 0, 0, 0]);

    /// The low 255 bits, little-endian. They may spell p or more.
    fn from_bytes(bytes: &[u8; 32]) -> Self {
        let [a, b, c, d] = [0, 1, 2, 3].map(|i| u64::from_le_bytes(bytes.as_chunks().0[i]));
        Self(
            [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12]
                .map(|limb| limb % (1 << 51)),
        )
    }
}

/// A claim's `k`, before it is reduced.
fn challenge(Claim { key, message, signature }: &Claim) -> [u8; 64] {
    Sha512::new_with_prefix(&signature[..32]).chain_update(key).chain_update(message).finalize().0
}

/// Encoded points, and what to multiply them by.
struct Equation {
    /// The base point, each key once, and then each signature's `R`.
    points: Vec<[u8; 32]>,
    /// For the base point and the keys.
    factors: Vec<Scalar>,
    /// For each `R`. They are below 2^127.
    weights: Vec<u128>,
}

impl Equation {
    /// Each claim has its [`challenge`] in `hashes`. `None` if some `s` is not below the group's order.
    fn of(
        claims: &[Claim],
        hashes: impl Iterator<Item = [u8; 64]>,
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let (mut points, mut factors) = (vec![ED25519_BASEPOINT_COMPRESSED.0], vec![Factor::default()]);
        let (mut places, mut commitments) =
            (HashMap::with_capacity(claims.len()), Vec::with_capacity(claims.len()));
        let weights: Vec<_> = claims.iter().map(|_| rng.random::<u128>() >> 1).collect();
        for ((&Claim { key, signature, .. }, &weight), hash) in claims.iter().zip(&weights).zip(hashes) {
            let (r, s) = (signature.first_chunk::<32>()?, signature.last_chunk::<32>()?);
            // The order is just above 2^252.
            if s[31] >= 0x10 {
                Scalar::from_canonical_bytes(*s).into_option()?;
            }
            let place = *places.entry(key).or_insert_with(|| {
                points.push(*key);
                factors.push(Factor::default());
                factors.len() - 1
            });
            factors[place].add(weight, &hash);
            factors[0].add(weight, s);
            commitments.push(*r);
        }
        points.append(&mut commitments);
        let mut factors = Vec::from_iter(factors.iter().map(Factor::reduced));
        factors[0] = -factors[0];
        Some(Self { points, factors, weights })
    }
}
