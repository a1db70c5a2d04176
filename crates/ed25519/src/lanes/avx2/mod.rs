//! With AVX2, which multiplies four pairs of 32 bits.

macro_rules! vectorized {
    ($($function:item)*) => { $(#[target_feature(enable = "avx2")] $function)* };
}

#[path = "../curve/mod.rs"]
#[allow(clippy::duplicate_mod, reason = "it is built for each set of instructions")]
mod curve;
mod field;

use rand::CryptoRng;

use super::{Equation, challenge};
use crate::Claim;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

/// Whoever made the signatures must not be able to foresee `rng`.
#[target_feature(enable = "avx2")]
pub fn verify(claims: &[Claim], rng: &mut impl CryptoRng) -> bool {
    let hashes = claims.iter().map(challenge);
    Equation::of(claims, hashes, rng).is_some_and(|equation| curve::holds(equation))
}
