//! SHA-256 as FIPS 180-4 has it in section 6.2, with the same word of sixteen messages in each register.

use std::arch::x86_64::*;

pub const LANES: usize = 16;
/// Fewer messages than this are hashed sooner one by one.
pub const FEWEST: usize = 6;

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
    let mut messages = [[0; 128]; LANES];
    for (message, piece) in messages.iter_mut().zip(pieces.chunks(length)) {
        (message[0], message[length + 1]) = (prefix, 0x80);
        message[1..=length].copy_from_slice(piece);
    }
    let mut columns = [[0; LANES]; 32];
    for (lane, message) in messages.iter().enumerate() {
        for (column, word) in columns.iter_mut().zip(&message.as_chunks().0[..(length + 2).div_ceil(4)]) {
            column[lane] = u32::from_be_bytes(*word);
        }
    }
    let blocks = (length + 10).div_ceil(64);
    columns[16 * blocks - 1] = [8 * (length as u32 + 1); LANES];

    let mut state = [splat(0); 8];
    for (words, initial) in state.iter_mut().zip(INITIAL_STATE) {
        *words = splat(initial);
    }
    for block in &columns.as_chunks().0[..blocks] {
        compress(&mut state, block);
    }
    let mut done = [[0; 32]; LANES];
    for (place, words) in state.into_iter().enumerate() {
        for (hash, word) in done.iter_mut().zip(unpack(words)) {
            hash.as_chunks_mut().0[place] = word.to_be_bytes();
        }
    }
    hashes.extend_from_slice(&done[..pieces.len() / length]);
}

#[target_feature(enable = "avx512f")]
fn compress(state: &mut [Words; 8], block: &[[u32; LANES]; 16]) {
    macro_rules! sigma {
        ($x:expr, $first:literal, $second:literal, $third:expr) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($x),
                _mm512_ror_epi32::<$second>($x),
                $third($x),
            )
        };
    }
    let mut w = [splat(0); 64];
    for (words, column) in w.iter_mut().zip(block) {
        *words = pack(column);
    }
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = *state;
    for t in 0..64 {
        // The schedule runs ahead, in the gaps that the rounds leave.
        if t < 48 {
            let s0 = sigma!(w[t + 1], 7, 18, _mm512_srli_epi32::<3>);
            let s1 = sigma!(w[t + 14], 17, 19, _mm512_srli_epi32::<10>);
            w[t + 16] = add(add(w[t], s0), add(w[t + 9], s1));
        }
        let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
        let t1 = add(
            add(h, add(w[t], splat(ROUND_CONSTANTS[t]))),
            add(choice, sigma!(e, 6, 11, _mm512_ror_epi32::<25>)),
        );
        let t2 =
            add(sigma!(a, 2, 13, _mm512_ror_epi32::<22>), _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c));
        (h, g, f, e, d, c, b, a) = (g, f, e, add(d, t1), c, b, a, add(t1, t2));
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
fn pack(words: &[u32; LANES]) -> Words {
    let [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p] = words.map(|word| word as i32);
    _mm512_setr_epi32(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
}

#[target_feature(enable = "avx512f")]
fn unpack(words: Words) -> [u32; LANES] {
    let mut unpacked = [0; LANES];
    for (lane, word) in (0..).zip(&mut unpacked) {
        *word = _mm512_cvtsi512_si32(_mm512_permutexvar_epi32(splat(lane), words)) as u32;
    }
    unpacked
}
