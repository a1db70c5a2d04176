//! Making and checking one signature, from the library's own steps.
//!
//! A validator checks a certificate for nearly every message that it signs. So the point that a message hashes to is kept
//! from the one to the other, and both of a check's pairings share one loop. The verdicts are the library's.

use std::collections::VecDeque;
use std::ptr::{null, null_mut};
use std::sync::Mutex;

use blst::{blst_fp12, blst_hash_to_g2, blst_p1_affine, blst_p2, blst_scalar, blst_sign_pk2_in_g1, min_pk};
use once_cell::race::OnceBox;

use crate::Signature;

/// A few rounds' votes.
const KEPT_MESSAGES: usize = 16;
/// The bit of a compressed point that says which of two opposites it is.
const SIGN_BIT: u8 = 0x20;

/// A domain, a message, and the point that they hash to.
type Hashed = (&'static [u8], Vec<u8>, blst_p2);

/// The latest first. Only signing adds to them, so no peer can push one out. Whoever finds the lock taken does without.
static SIGNED: Mutex<VecDeque<Hashed>> = Mutex::new(VecDeque::new());

fn minus_generator() -> blst_p1_affine {
    static POINT: OnceBox<blst_p1_affine> = OnceBox::new();
    *POINT.get_or_init(|| {
        let one = min_pk::SecretKey::from_bytes(&std::array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
        let mut bytes = one.expect("1 is below the order").sk_to_pk().compress();
        bytes[0] ^= SIGN_BIT;
        Box::new(min_pk::PublicKey::uncompress(&bytes).expect("the opposite of a point is a point").into())
    })
}

fn hash(domain: &[u8], message: &[u8]) -> blst_p2 {
    let is_it = |it: &&Hashed| it.0 == domain && it.1 == message;
    let kept = SIGNED.try_lock().ok().and_then(|signed| signed.iter().find(is_it).map(|it| it.2));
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
    if let Ok(mut signed) = SIGNED.try_lock() {
        signed.truncate(KEPT_MESSAGES - 1);
        signed.push_front((domain, message.to_vec(), point));
    }
    min_pk::Signature::from(signature).serialize()
}

/// `key` must be in the group. It may be the identity, as a sum of keys can be, and then nothing verifies.
pub fn verify(key: &min_pk::PublicKey, domain: &[u8], message: &[u8], signature: &Signature) -> bool {
    let Some(signature) = decode(key, signature) else { return false };
    let hashed = min_pk::AggregateSignature::from(hash(domain, message)).to_signature();
    let product =
        blst_fp12::miller_loop_n(&[hashed.into(), signature.into()], &[(*key).into(), minus_generator()]);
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

    /// A forked child finds it so if another thread of its parent was verifying.
    #[test]
    fn b2000_a_lock_that_is_never_given_back_holds_up_no_signature() {
        let (_taken, (done, verdict)) = (SIGNED.lock().unwrap(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            let key = min_pk::SecretKey::key_gen(&[1; 32], &[]).unwrap();
            let signature = min_pk::Signature::deserialize(&sign(&key, b"domain", b"message")).unwrap();
            done.send(verify(&key.sk_to_pk(), b"domain", b"message", &Signature(signature.compress())))
        });
        assert_eq!(verdict.recv_timeout(std::time::Duration::from_secs(60)), Ok(true));
    }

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
