//! With AVX-512 IFMA, which multiplies eight pairs of 52 bits.

macro_rules! vectorized {
    ($($function:item)*) => { $(#[target_feature(enable = "avx512f,avx512ifma")] $function)* };
}

mod challenges;
#[path = "../curve/mod.rs"]
#[allow(clippy::duplicate_mod, reason = "it is built for each set of instructions")]
mod curve;
mod field;

use rand::CryptoRng;

use super::{Equation, LANES};
use crate::Claim;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

/// Whoever made the signatures must not be able to foresee `rng`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn verify(claims: &[Claim], rng: &mut impl CryptoRng) -> bool {
    let hashes = claims.chunks(LANES).flat_map(|claims| challenges::of(claims));
    Equation::of(claims, hashes, rng).is_some_and(|equation| curve::holds(equation))
}
