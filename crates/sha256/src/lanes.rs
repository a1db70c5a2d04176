//! SHA-256 as FIPS 180-4 has it in section 6.2, with the same word of sixteen messages in each register.

use std::arch::x86_64::*;

use bytemuck::cast;

pub const LANES: usize = 16;
/// Fewer messages than this are hashed sooner one by one.
pub const FEWEST: usize = 4;

type Words = __m512i;

const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];
/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Appends the hashes of up to sixteen pieces.
#[target_feature(enable = "avx512f")]
pub fn hash(prefix: u8, length: usize, pieces: &[u8], hashes: &mut Vec<[u8; 32]>) {
    let mut rows = [splat(0); LANES];
    for (row, piece) in rows.iter_mut().zip(pieces.chunks(length)) {
        let (quarters, _) = piece.as_chunks::<16>();
        *row = swap_bytes(cast([0, 1, 2, 3].map(|which| quarters.get(which).copied().unwrap_or_default())));
    }
    // The prefix moves every word on by a byte, and the padding begins right after the piece.
    let (mut words, mut before) = ([splat(0); 32], splat(prefix.into()));
    words[..LANES].copy_from_slice(&transpose(rows));
    words[length / 4] = splat(0x8000_0000);
    for word in &mut words[..=LANES] {
        let shifted = _mm512_or_si512(_mm512_slli_epi32::<24>(before), _mm512_srli_epi32::<8>(*word));
        before = std::mem::replace(word, shifted);
    }
    let blocks = (length + 10).div_ceil(64);
    words[16 * blocks - 1] = splat(8 * (length as u32 + 1));

    let mut state = INITIAL_STATE.map(|word| cast([word; LANES]));
    for block in &words.as_chunks().0[..blocks] {
        compress(&mut state, block);
    }
    for (row, words) in rows.iter_mut().zip(state) {
        *row = swap_bytes(words);
    }
    hashes
        .extend(transpose(rows)[..pieces.len() / length].iter().map(|&row| cast::<_, [[u8; 32]; 2]>(row)[0]));
}

/// Four perfect shuffles of 16 by 16 words exchange their rows with their columns.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose(rows: [Words; LANES]) -> [Words; LANES] {
    shuffle(shuffle(shuffle(shuffle(rows))))
}

/// Takes words from the first eight rows and the last eight by turns.
#[target_feature(enable = "avx512f")]
#[inline]
fn shuffle(rows: [Words; LANES]) -> [Words; LANES] {
    let first = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let mut shuffled = rows;
    for row in 0..8 {
        shuffled[2 * row] = _mm512_permutex2var_epi32(rows[row], first, rows[row + 8]);
        shuffled[2 * row + 1] = _mm512_permutex2var_epi32(rows[row], add(first, splat(8)), rows[row + 8]);
    }
    shuffled
}

#[target_feature(enable = "avx512f")]
fn compress(state: &mut [Words; 8], block: &[Words; 16]) {
    macro_rules! sigma {
        ($x:expr, $first:literal, $second:literal, $third:expr) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($x),
                _mm512_ror_epi32::<$second>($x),
                $third($x),
            )
        };
    }
    // The sixteen words of the schedule that are still needed. Rounds are written out, so these stay in registers.
    let mut w = *block;
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = *state;
    for (done, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        macro_rules! rounds {
            ($($t:literal)*) => {$(
                if done > 0 {
                    let s0 = sigma!(w[($t + 1) % 16], 7, 18, _mm512_srli_epi32::<3>);
                    let s1 = sigma!(w[($t + 14) % 16], 17, 19, _mm512_srli_epi32::<10>);
                    w[$t] = add(add(w[$t], s0), add(w[($t + 9) % 16], s1));
                }
                let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let early = add(h, add(w[$t], splat(constants[$t])));
                let t1 = add(add(early, choice), sigma!(e, 6, 11, _mm512_ror_epi32::<25>));
                let t2 = add(majority, sigma!(a, 2, 13, _mm512_ror_epi32::<22>));
                (h, g, f, e, d, c, b, a) = (g, f, e, add(d, t1), c, b, a, add(t1, t2));
            )*};
        }
        rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    for (words, more) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
        *words = add(*words, more);
    }
}

#[target_feature(enable = "avx512f")]
fn add(a: Words, b: Words) -> Words {
    _mm512_add_epi32(a, b)
}

#[target_feature(enable = "avx512f")]
fn splat(word: u32) -> Words {
    _mm512_set1_epi32(word as i32)
}

#[target_feature(enable = "avx512f")]
fn swap_bytes(words: Words) -> Words {
    _mm512_ternarylogic_epi32::<CHOICE>(
        splat(0xff00_ff00),
        _mm512_ror_epi32::<8>(words),
        _mm512_rol_epi32::<8>(words),
    )
}
