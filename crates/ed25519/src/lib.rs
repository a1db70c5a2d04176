//! Checks Ed25519 signatures under ZIP 215, by which single and batch checks always agree.
//!
//! The library `ed25519-zebra` defines what is valid. Batches are most of a validator's work, so on a processor with
//! AVX-512 IFMA or AVX2 they go to our own code for the same equation, which is faster. The choice is made when
//! the program runs. Nothing here is secret, so nothing takes constant time.

#[cfg(target_arch = "x86_64")]
mod lanes;

use ed25519_zebra::{Signature, VerificationKey, VerificationKeyBytes, batch};

/// Fewer signatures than this are checked sooner one by one.
const LEAST_BATCH: usize = 2;
/// The library is quicker than our code for AVX2 with fewer than this.
const LEAST_AVX2_BATCH: usize = 32;

/// That the holder of a key signed a message.
#[derive(Debug, Clone, Copy)]
pub struct Claim<'a> {
    pub key: &'a [u8; 32],
    pub message: &'a [u8],
    pub signature: &'a [u8; 64],
}

impl Claim<'_> {
    /// The library's verdict on this one alone.
    pub fn verify(&self) -> bool {
        let signature = Signature::from_bytes(self.signature);
        VerificationKey::try_from(*self.key).is_ok_and(|key| key.verify(&signature, self.message).is_ok())
    }
}

/// Whether every claim holds, by the quickest way. A false one passes with a chance of 2^-127.
pub fn verify_all(claims: &[Claim]) -> bool {
    if claims.len() < LEAST_BATCH {
        return claims.iter().all(Claim::verify);
    }
    let with_avx2 = || (claims.len() >= LEAST_AVX2_BATCH).then(|| in_lanes(Instructions::Avx2, claims))?;
    in_lanes(Instructions::Ifma, claims).or_else(with_avx2).unwrap_or_else(|| by_library(claims))
}

/// What our own code is written for.
#[derive(Debug, Clone, Copy)]
pub enum Instructions {
    Ifma,
    Avx2,
}

/// The verdict of our own code, or `None` if this processor cannot run it.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
#[allow(unsafe_code, reason = "they are safe functions, and the processor has the features that they need")]
pub fn in_lanes(instructions: Instructions, claims: &[Claim]) -> Option<bool> {
    match instructions {
        #[cfg(target_arch = "x86_64")]
        Instructions::Ifma if lanes::ifma::is_supported() => {
            Some(unsafe { lanes::ifma::verify(claims, &mut rand::rng()) })
        }
        #[cfg(target_arch = "x86_64")]
        Instructions::Avx2 if lanes::avx2::is_supported() => {
            Some(unsafe { lanes::avx2::verify(claims, &mut rand::rng()) })
        }
        _ => None,
    }
}

/// The library's verdict on a batch.
pub fn by_library(claims: &[Claim]) -> bool {
    let mut verifier = batch::Verifier::new();
    for &Claim { key, message, signature } in claims {
        verifier.queue((VerificationKeyBytes::from(*key), Signature::from_bytes(signature), message));
    }
    verifier.verify(rand::rng()).is_ok()
}
