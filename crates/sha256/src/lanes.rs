//! SHA-256 as FIPS 180-4 has it in section 6.2, with the same word of sixteen messages in each register.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::standard::{INITIAL_STATE, ROUND_CONSTANTS, count_blocks, fill};
use crate::{Digest, LEAF_PREFIX, PARENT_PREFIX};

pub const LANES: usize = 16;
/// Fewer messages than this are hashed sooner in other ways.
pub const FEWEST: usize = 10;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
}

type Words = __m512i;
type Block = [Words; 16];
type State = [Words; 8];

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
    let blocks = |message: &[u8]| count_blocks(prefix, message);
    let (mut state, mut rows) = (initial(), [[0; 64]; LANES]);
    for block in 0..messages.iter().map(|it| blocks(it)).max().unwrap_or(0) {
        let mut unfinished = 0;
        for (lane, (row, message)) in rows.iter_mut().zip(messages).enumerate() {
            fill(row, block, prefix, message);
            unfinished |= u16::from(block < blocks(message)) << lane;
        }
        let next = compress(&state, &read(&rows, 1));
        for (words, next) in state.iter_mut().zip(next) {
            *words = _mm512_mask_blend_epi32(unfinished, *words, next);
        }
    }
    write(state, messages.len(), hashes);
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
