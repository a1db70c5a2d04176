//! The batch equation of ZIP 215, with eight field elements in each AVX-512 register.
//!
//! A signature `(R, s)` of key `A` is valid if both points decode, `s` is below the group's order, and
//! `8 (R + kA - sB)` is neutral, where `k` is the SHA-512 of `R`, `A` and the message. A batch adds those up, each
//! times a random weight.
//!
//! All of it is safe Rust. The one unsafe step is to call in from code that was built for any processor.

mod challenges;
mod decoding;
mod factor;
mod field;
mod point;
mod sum;

use std::collections::HashMap;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::{CryptoRng, RngExt};

use self::factor::Factor;
use crate::Claim;

const LANES: usize = 8;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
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
    /// `None` if some `s` is not below the group's order.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn of(claims: &[Claim], rng: &mut impl CryptoRng) -> Option<Self> {
        let (mut points, mut factors) = (vec![ED25519_BASEPOINT_COMPRESSED.0], vec![Factor::default()]);
        let (mut places, mut commitments) =
            (HashMap::with_capacity(claims.len()), Vec::with_capacity(claims.len()));
        let weights: Vec<_> = claims.iter().map(|_| rng.random::<u128>() >> 1).collect();
        let hashes = claims.chunks(LANES).flat_map(|claims| challenges::of(claims));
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

/// Whoever made the signatures must not be able to foresee `rng`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn verify(claims: &[Claim], rng: &mut impl CryptoRng) -> bool {
    let Some(Equation { points, factors, weights }) = Equation::of(claims, rng) else { return false };
    let Some(points) = decoding::decode(&points) else { return false };
    sum::of_products(&points, &factors, &weights).doubled(3).is_neutral() == u8::MAX
}

#[cfg(test)]
mod tests;
