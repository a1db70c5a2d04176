//! Making and checking one signature, from the library's own steps.
//!
//! A validator checks a certificate for nearly every message that it signs. So the point that a message hashes to is kept
//! from the one to the other, and both of a check's pairings share one loop. The verdicts are the library's.

use std::collections::VecDeque;
use std::ptr::{null, null_mut};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use blst::{blst_fp12, blst_hash_to_g2, blst_p1_affine, blst_p2, blst_scalar, blst_sign_pk2_in_g1, min_pk};

use crate::Signature;

/// A few rounds' votes.
const KEPT_MESSAGES: usize = 16;
/// The bit of a compressed point that says which of two opposites it is.
const SIGN_BIT: u8 = 0x20;

/// A domain, a message, and the point that they hash to.
type Hashed = (&'static [u8], Vec<u8>, blst_p2);

/// The latest first. Only signing adds to them, so no peer can push one out.
static SIGNED: Mutex<VecDeque<Hashed>> = Mutex::new(VecDeque::new());

static MINUS_GENERATOR: LazyLock<blst_p1_affine> = LazyLock::new(|| {
    let one = min_pk::SecretKey::from_bytes(&std::array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
    let mut bytes = one.expect("1 is below the order").sk_to_pk().compress();
    bytes[0] ^= SIGN_BIT;
    min_pk::PublicKey::uncompress(&bytes).expect("the opposite of a point is a point").into()
});

fn signed() -> MutexGuard<'static, VecDeque<Hashed>> {
    SIGNED.lock().unwrap_or_else(PoisonError::into_inner)
}

fn hash(domain: &[u8], message: &[u8]) -> blst_p2 {
    let kept = signed().iter().find(|it| it.0 == domain && it.1 == message).map(|it| it.2);
    kept.unwrap_or_else(|| {
        let mut point = blst_p2::default();
        // SAFETY: each pointer comes with its slice's length, and a null one with 0.
        #[expect(unsafe_code, reason = "the library has no safe call for this step alone")]
        unsafe {
            blst_hash_to_g2(
                &mut point,
                message.as_ptr(),
                message.len(),
                domain.as_ptr(),
                domain.len(),
                null(),
                0,
            )
        };
        point
    })
}

/// The signature, uncompressed.
pub fn sign(key: &min_pk::SecretKey, domain: &'static [u8], message: &[u8]) -> [u8; 192] {
    let (point, mut signature) = (hash(domain, message), blst::blst_p2_affine::default());
    // SAFETY: it writes no bytes if their pointer is null, and the rest are references.
    #[expect(unsafe_code, reason = "the library has no safe call for this step alone")]
    unsafe {
        blst_sign_pk2_in_g1(null_mut(), &mut signature, &point, <&blst_scalar>::from(key))
    };
    let mut signed = signed();
    signed.truncate(KEPT_MESSAGES - 1);
    signed.push_front((domain, message.to_vec(), point));
    min_pk::Signature::from(signature).serialize()
}

/// `key` must be in the group. It may be the identity, as a sum of keys can be, and then nothing verifies.
pub fn verify(key: &min_pk::PublicKey, domain: &[u8], message: &[u8], signature: &Signature) -> bool {
    let Some(signature) = decode(key, signature) else { return false };
    let hashed = min_pk::AggregateSignature::from(hash(domain, message)).to_signature();
    let product =
        blst_fp12::miller_loop_n(&[hashed.into(), signature.into()], &[(*key).into(), *MINUS_GENERATOR]);
    // The library's default is 1.
    product.final_exp() == blst_fp12::default()
}

/// The signature's point, if it is in the group and neither is the identity, for which the shared loop is wrong.
/// Under no other key is the identity a signature.
fn decode(key: &min_pk::PublicKey, signature: &Signature) -> Option<min_pk::Signature> {
    let point = min_pk::Signature::uncompress(&signature.0).ok()?;
    (point.validate(true).is_ok() && *key != min_pk::PublicKey::default()).then_some(point)
}

#[cfg(test)]
mod tests {
    use blst::BLST_ERROR::BLST_SUCCESS;

    use super::*;

    #[test]
    fn signatures_and_verdicts_are_the_librarys() {
        const DOMAINS: [&[u8]; 2] = [b"one", b"other"];
        let secrets = [1, 2].map(|seed| min_pk::SecretKey::key_gen(&[seed; 32], &[]).unwrap());
        let mut cancelled = min_pk::AggregatePublicKey::from_public_key(&secrets[0].sk_to_pk());
        cancelled.sub_aggregate(&cancelled.clone());
        let keys = [secrets[0].sk_to_pk(), secrets[1].sk_to_pk(), cancelled.to_public_key()];
        let spelled = |first, last| std::array::from_fn(|at| [first, 0, last][at.min(1) + at / 95]);
        // The identity, and then points outside the group among bytes that are no points.
        let mut signatures =
            Vec::from_iter([spelled(0xc0, 0)].into_iter().chain((0..6).map(|x| spelled(0x80, x))));
        assert!(signatures[1..].iter().any(|it| min_pk::Signature::uncompress(it).is_ok()));
        assert!(signatures.iter().all(|it| decode(&keys[0], &Signature(*it)).is_none()));
        for (domain, message) in
            DOMAINS.into_iter().flat_map(|domain| [(domain, &b""[..]), (domain, b"kept")])
        {
            let wanted = secrets[0].sign(message, domain, &[]);
            assert_eq!(sign(&secrets[0], domain, message), wanted.serialize());
            let mut opposite = wanted.compress();
            opposite[0] ^= SIGN_BIT;
            signatures.extend([wanted.compress(), opposite, secrets[1].sign(b"new", domain, &[]).compress()]);
        }
        let sound = Signature(signatures[signatures.len() - 1]);
        assert_eq!(keys.map(|key| decode(&key, &sound).is_some()), [true, true, false]);
        let mut passed = 0;
        for (key, domain) in keys.iter().flat_map(|key| DOMAINS.map(|domain| (key, domain))) {
            for (message, bytes) in
                signatures.iter().flat_map(|it| [&b""[..], b"kept", b"new"].map(|m| (m, it)))
            {
                let wanted = min_pk::Signature::uncompress(bytes)
                    .is_ok_and(|it| it.verify(true, message, domain, &[], key, false) == BLST_SUCCESS);
                assert_eq!(verify(key, domain, message, &Signature(*bytes)), wanted);
                passed += usize::from(wanted);
            }
        }
        assert_eq!(passed, 8);
    }
}
