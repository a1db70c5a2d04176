//! SHA-256 as FIPS 180-4 has it in section 6.2, with the same word of sixteen messages in each register.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::{Digest, LEAF_PREFIX, PARENT_PREFIX};

pub const LANES: usize = 16;
/// Fewer messages than this are hashed sooner one by one.
pub const FEWEST: usize = 6;

type Words = __m512i;
type Block = [Words; 16];
type State = [Words; 8];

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

macro_rules! sigma {
    ($x:expr, $first:literal, $second:literal, $third:expr) => {
        _mm512_ternarylogic_epi32::<XOR>(
            _mm512_ror_epi32::<$first>($x),
            _mm512_ror_epi32::<$second>($x),
            $third($x),
        )
    };
}

/// The state after one more block. The rounds are written out, so that the sixteen words of the schedule that are
/// still needed stay in registers.
macro_rules! compressed {
    ($state:expr, $block:expr) => {
        compressed!($state, $block, [0 1 2 3], [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15])
    };
    ($state:expr, $block:expr, [$($done:literal)*], $sixteen:tt) => {{
        let (mut w, mut state): (Block, State) = ($block, $state);
        $(compressed!(@rounds state, w, $done, $sixteen);)*
        for (words, before) in state.iter_mut().zip($state) {
            *words = add(*words, before);
        }
        state
    }};
    (@rounds $state:ident, $w:ident, $done:literal, [$($t:literal)*]) => {$(
        if $done > 0 {
            let s0 = sigma!($w[($t + 1) % 16], 7, 18, _mm512_srli_epi32::<3>);
            let s1 = sigma!($w[($t + 14) % 16], 17, 19, _mm512_srli_epi32::<10>);
            $w[$t] = add(add($w[$t], s0), add($w[($t + 9) % 16], s1));
        }
        let [a, b, c, d, e, f, g, h] = $state;
        let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
        let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
        let early = add(h, add($w[$t], splat(ROUND_CONSTANTS[16 * $done + $t])));
        let t1 = add(add(early, choice), sigma!(e, 6, 11, _mm512_ror_epi32::<25>));
        let t2 = add(majority, sigma!(a, 2, 13, _mm512_ror_epi32::<22>));
        $state = [add(t1, t2), a, b, c, add(d, t1), e, f, g];
    )*};
}

/// Appends the roots of up to sixteen trees of 2^`height` leaves each. Their inner nodes never leave the lanes.
#[target_feature(enable = "avx512f")]
pub fn roots<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]], hashes: &mut Vec<Digest>) {
    write(node(height, contents, 1 << height), contents.len() >> height, hashes);
}

/// Appends the parents of up to sixteen pairs.
#[target_feature(enable = "avx512f")]
pub fn parents(pairs: &[[u8; 64]], hashes: &mut Vec<Digest>) {
    write(parent(&read(pairs, 1)), pairs.len(), hashes);
}

/// Appends the hashes of up to sixteen messages of any lengths, each with `prefix` before it.
#[target_feature(enable = "avx512f")]
pub fn hash(prefix: &[u8], messages: &[&[u8]], hashes: &mut Vec<Digest>) {
    let blocks = |message: &[u8]| (prefix.len() + message.len() + 9).div_ceil(64);
    let (mut state, mut rows) = (initial(), [[0; 64]; LANES]);
    for block in 0..messages.iter().map(|it| blocks(it)).max().unwrap_or(0) {
        let mut unfinished = 0;
        for (lane, (row, message)) in rows.iter_mut().zip(messages).enumerate() {
            fill(row, 64 * block, prefix, message);
            if block + 1 == blocks(message) {
                row[56..].copy_from_slice(&(8 * (prefix.len() + message.len()) as u64).to_be_bytes());
            }
            unfinished |= u16::from(block < blocks(message)) << lane;
        }
        let next = compress(&state, &read(&rows, 1));
        for (words, next) in state.iter_mut().zip(next) {
            *words = _mm512_mask_blend_epi32(unfinished, *words, next);
        }
    }
    write(state, messages.len(), hashes);
}

/// The 64 bytes from `start` on of a prefix, a message, the byte 0x80 and zeros.
#[inline]
fn fill(row: &mut [u8; 64], start: usize, prefix: &[u8], message: &[u8]) {
    let rest = message.get(start.saturating_sub(prefix.len())..);
    let head = prefix.get(start..).unwrap_or_default();
    match rest.and_then(<[u8]>::first_chunk) {
        Some(whole) if head.is_empty() => *row = *whole,
        _ => {
            *row = [0; 64];
            let mut room = &mut row[..];
            for piece in rest.map_or([&[][..]; 3], |rest| [head, rest, &[0x80]]) {
                let (filled, after) = room.split_at_mut(piece.len().min(room.len()));
                filled.copy_from_slice(&piece[..filled.len()]);
                room = after;
            }
        }
    }
}

/// Each lane's leaves begin `step` after those of the lane before.
#[target_feature(enable = "avx512f")]
fn node<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]], step: usize) -> State {
    let Some(below) = height.checked_sub(1) else {
        let mut words = read(contents, step);
        words[BYTES / 4] = splat(0x8000_0000);
        let mut block = behind(LEAF_PREFIX, &words);
        block[15] = splat(8 * (BYTES as u32 + 1));
        return compress(&initial(), &block);
    };
    parent(&cast([node(below, contents, step), node(below, &contents[1 << below..], step)]))
}

/// With its prefix a pair has one byte too many for a block. The rest of the second block is known when this is
/// compiled, which saves a part of its schedule.
#[target_feature(enable = "avx512f")]
fn parent(pair: &Block) -> State {
    let mut last = [splat(0); 16];
    (last[0], last[15]) =
        (_mm512_or_si512(_mm512_slli_epi32::<24>(pair[15]), splat(0x80_0000)), splat(8 * 65));
    let state = compress(&initial(), &behind(PARENT_PREFIX, pair));
    compressed!(state, last)
}

/// A prefix moves every word on by a byte.
#[target_feature(enable = "avx512f")]
#[inline]
fn behind(prefix: u8, words: &Block) -> Block {
    let (mut block, mut before) = (*words, splat(prefix.into()));
    for word in &mut block {
        let shifted = _mm512_or_si512(_mm512_slli_epi32::<24>(before), _mm512_srli_epi32::<8>(*word));
        before = std::mem::replace(word, shifted);
    }
    block
}

/// The words of every `step`th piece, one piece in each lane, and then zeros.
#[target_feature(enable = "avx512f")]
#[inline]
fn read<const BYTES: usize>(pieces: &[[u8; BYTES]], step: usize) -> Block {
    let mut rows = [splat(0); LANES];
    for (lane, row) in rows.iter_mut().enumerate() {
        let mut bytes = [0; 64];
        bytes[..BYTES].copy_from_slice(pieces.get(lane * step).unwrap_or(&[0; BYTES]));
        *row = swap_bytes(cast(bytes));
    }
    transpose(rows)
}

#[target_feature(enable = "avx512f")]
fn write(state: State, count: usize, hashes: &mut Vec<Digest>) {
    let mut rows = [splat(0); LANES];
    for (row, words) in rows.iter_mut().zip(state) {
        *row = swap_bytes(words);
    }
    hashes.extend(transpose(rows)[..count].iter().map(|&row| cast::<_, [Digest; 2]>(row)[0]));
}

#[target_feature(enable = "avx512f")]
#[inline]
fn initial() -> State {
    INITIAL_STATE.map(|word| cast([word; LANES]))
}

/// Four perfect shuffles of 16 by 16 words exchange their rows with their columns.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose(mut rows: [Words; LANES]) -> [Words; LANES] {
    let first = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let second = add(first, splat(8));
    // Each takes words from the first eight rows and the last eight by turns.
    macro_rules! shuffle {
        ($($row:literal)*) => {
            rows = [$(
                _mm512_permutex2var_epi32(rows[$row], first, rows[$row + 8]),
                _mm512_permutex2var_epi32(rows[$row], second, rows[$row + 8]),
            )*]
        };
    }
    for _ in 0..4 {
        shuffle!(0 1 2 3 4 5 6 7);
    }
    rows
}

#[target_feature(enable = "avx512f")]
#[inline(never)]
fn compress(state: &State, block: &Block) -> State {
    compressed!(*state, *block)
}

#[target_feature(enable = "avx512f")]
#[inline]
fn add(a: Words, b: Words) -> Words {
    _mm512_add_epi32(a, b)
}

#[target_feature(enable = "avx512f")]
#[inline]
fn splat(word: u32) -> Words {
    _mm512_set1_epi32(word as i32)
}

#[target_feature(enable = "avx512f")]
#[inline]
fn swap_bytes(words: Words) -> Words {
    _mm512_ternarylogic_epi32::<CHOICE>(
        splat(0xff00_ff00),
        _mm512_ror_epi32::<8>(words),
        _mm512_rol_epi32::<8>(words),
    )
}
