//! The batch equation of ZIP 215, with eight field elements in each AVX-512 register.
//!
//! A signature `(R, s)` of key `A` is valid if both points decode, `s` is below the group's order, and
//! `8 (R + kA - sB)` is neutral, where `k` is the SHA-512 of `R`, `A` and the message. A batch adds those up, each
//! times a random weight. Hashes and scalars are the libraries'. Only the field and the points are ours.
//!
//! All of it is safe Rust. The one unsafe step is to call in from code that was built for any processor.

mod buckets;
mod decoding;
mod field;
mod point;
mod sum;

use std::collections::HashMap;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand::{CryptoRng, RngExt};
use sha2::{Digest, Sha512};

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
    fn of(claims: &[Claim], rng: &mut impl CryptoRng) -> Option<Self> {
        let (mut points, mut factors) = (vec![ED25519_BASEPOINT_COMPRESSED.0], vec![Scalar::ZERO]);
        let (mut places, mut commitments) = (HashMap::with_capacity(claims.len()), Vec::new());
        let weights: Vec<_> = claims.iter().map(|_| rng.random::<u128>() >> 1).collect();
        for (&Claim { key, message, signature }, &weight) in claims.iter().zip(&weights) {
            let (r, s) = (signature.first_chunk::<32>()?, signature.last_chunk()?);
            let s = Scalar::from_canonical_bytes(*s).into_option()?;
            let hash = Sha512::new().chain_update(r).chain_update(key).chain_update(message).finalize();
            let place = *places.entry(key).or_insert_with(|| {
                points.push(*key);
                factors.push(Scalar::ZERO);
                factors.len() - 1
            });
            factors[place] += Scalar::from(weight) * Scalar::from_bytes_mod_order_wide(&hash.into());
            factors[0] -= Scalar::from(weight) * s;
            commitments.push(*r);
        }
        points.append(&mut commitments);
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
