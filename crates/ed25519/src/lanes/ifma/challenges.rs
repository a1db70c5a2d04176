//! The SHA-512 of `R`, the key and the message, as FIPS 180-4 has it in section 6.4, for eight claims at once.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::field::{splat, transpose};
use crate::Claim;
use crate::lanes::{LANES, challenge};

/// A transfer's id. The library hashes messages of other lengths.
const MESSAGE_BYTES: usize = 32;
#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc, 0x3956c25bf348b538,
    0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118, 0xd807aa98a3030242, 0x12835b0145706fbe,
    0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2, 0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235,
    0xc19bf174cf692694, 0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5, 0x983e5152ee66dfab,
    0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4, 0xc6e00bf33da88fc2, 0xd5a79147930aa725,
    0x06ca6351e003826f, 0x142929670a0e6e70, 0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df, 0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30, 0xd192e819d6ef5218,
    0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8, 0x19a4c116b8d2d0c8, 0x1e376c085141ab53,
    0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8, 0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3, 0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b, 0xca273eceea26619c,
    0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178, 0x06f067aa72176fba, 0x0a637dc5a2c898a6,
    0x113f9804bef90dae, 0x1b710b35131c471b, 0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c, 0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];
/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// For up to eight claims. The hashes of lanes with no claim mean nothing.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn of(claims: &[Claim]) -> [[u8; 64]; LANES] {
    let mut rows = [[[0; 32]; 2]; 2 * LANES];
    for (lane, Claim { key, message, signature }) in claims.iter().enumerate() {
        rows[lane] = [signature.as_chunks().0[0], **key];
        rows[LANES + lane][0] = (*message).try_into().unwrap_or([0; MESSAGE_BYTES]);
    }
    let [first, second]: [[__m512i; LANES]; 2] = cast(rows);
    let mut block: [__m512i; 16] = cast([transpose(first), transpose(second)]);
    swap_bytes(&mut block[..12]);
    (block[12], block[15]) = (splat(1 << 63), splat(8 * (64 + MESSAGE_BYTES as u64)));
    let mut state = compress(block);
    swap_bytes(&mut state);
    let mut hashes: [[u8; 64]; LANES] = cast(transpose(state));
    for (hash, claim) in hashes.iter_mut().zip(claims).filter(|(_, it)| it.message.len() != MESSAGE_BYTES) {
        *hash = challenge(claim);
    }
    hashes
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn compress(mut w: [__m512i; 16]) -> [__m512i; 8] {
    macro_rules! sigma {
        ($x:expr, $first:literal, $second:literal, $third:expr) => {
            _mm512_ternarylogic_epi64::<XOR>(
                _mm512_ror_epi64::<$first>($x),
                _mm512_ror_epi64::<$second>($x),
                $third($x),
            )
        };
    }
    let (add, initial) = (|a, b| _mm512_add_epi64(a, b), INITIAL_STATE.map(|word| cast([word; LANES])));
    let mut state = initial;
    for (done, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Written out, so that the schedule stays in registers.
        macro_rules! rounds {
            ($($t:literal)*) => {$(
                if done > 0 {
                    let s0 = sigma!(w[($t + 1) % 16], 1, 8, _mm512_srli_epi64::<7>);
                    let s1 = sigma!(w[($t + 14) % 16], 19, 61, _mm512_srli_epi64::<6>);
                    w[$t] = add(add(w[$t], s0), add(w[($t + 9) % 16], s1));
                }
                let [a, b, c, d, e, f, g, h] = state;
                let early = add(add(h, add(w[$t], splat(constants[$t]))), _mm512_ternarylogic_epi64::<CHOICE>(e, f, g));
                let t1 = add(early, sigma!(e, 14, 18, _mm512_ror_epi64::<41>));
                let t2 = add(_mm512_ternarylogic_epi64::<MAJORITY>(a, b, c), sigma!(a, 28, 34, _mm512_ror_epi64::<39>));
                state = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
            )*};
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (words, before) in state.iter_mut().zip(initial) {
        *words = add(*words, before);
    }
    state
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn swap_bytes(vectors: &mut [__m512i]) {
    for words in vectors {
        *words = cast(cast::<_, [u64; LANES]>(*words).map(u64::swap_bytes));
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;

    use super::*;
    use crate::lanes::testing::{digits, if_supported};

    #[test]
    #[allow(unsafe_code, reason = "the processor has the features")]
    fn each_lane_hashes_its_claim_as_the_library_does() {
        if_supported(super::super::is_supported(), |rng| {
            for count in (0..=LANES).cycle().take(900) {
                let draw = |_| (digits::<128>(rng), *[32, 32, 32, 0, 31, 33, 64].choose(rng).unwrap());
                let drawn = Vec::from_iter((0..count).map(draw));
                let claims = Vec::from_iter(drawn.iter().map(|(bytes, length)| Claim {
                    key: bytes.last_chunk().unwrap(),
                    message: &bytes[40..][..*length],
                    signature: bytes.first_chunk().unwrap(),
                }));
                for (claim, got) in claims.iter().zip(unsafe { of(&claims) }) {
                    assert_eq!(got, challenge(claim));
                }
            }
        });
    }
}
