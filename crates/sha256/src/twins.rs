//! SHA-256 by the processor's own instructions, for two messages at once. Each instruction takes twice as long to give
//! its result as to make room for the next, so one message alone leaves the unit idle for half of the time.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::standard::{INITIAL_STATE, ROUND_CONSTANTS, count_blocks, fill};
use crate::{Digest, LEAF_PREFIX, PARENT_PREFIX};

pub const LANES: usize = 2;
pub const FEWEST: usize = LANES;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")
}

type Twins<T> = [T; LANES];
/// These two hold bytes, in a message's order.
type Block = [__m128i; 4];
type Hash = [__m128i; 2];
/// The words F, E, B and A, and then H, G, D and C.
type State = [__m128i; 2];

/// Appends the roots of two trees of 2^`height` leaves each.
#[target_feature(enable = "sha,ssse3")]
pub fn roots<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]], hashes: &mut Vec<Digest>) {
    hashes.extend(cast::<_, Twins<Digest>>(node(height, contents, 1 << height)));
}

/// Appends the parents of two pairs.
#[target_feature(enable = "sha,ssse3")]
pub fn parents(pairs: &[[u8; 64]], hashes: &mut Vec<Digest>) {
    hashes.extend(cast::<_, Twins<Digest>>(parent([cast(pairs[0]), cast(pairs[1])])));
}

/// Appends the hashes of two messages of any lengths, each with `prefix` before it.
#[target_feature(enable = "sha,ssse3")]
pub fn hash(prefix: &[u8], messages: &[&[u8]], hashes: &mut Vec<Digest>) {
    let blocks = [0, 1].map(|twin| count_blocks(prefix, messages[twin]));
    let (mut states, mut rows) = (initial(), [[0; 64]; LANES]);
    for block in 0..blocks[0].max(blocks[1]) {
        for (row, message) in rows.iter_mut().zip(messages) {
            fill(row, block, prefix, message);
        }
        let next = compress(states, cast(rows));
        states = [0, 1].map(|twin| if block < blocks[twin] { next[twin] } else { states[twin] });
    }
    hashes.extend(cast::<_, Twins<Digest>>(spelled(states)));
}

/// The second tree's leaves begin `step` after the first's.
#[target_feature(enable = "sha,ssse3")]
fn node<const BYTES: usize>(height: u32, contents: &[[u8; BYTES]], step: usize) -> Twins<Hash> {
    let Some(below) = height.checked_sub(1) else {
        // The prefix will move these on by a byte.
        let mut rows = [[0; 64]; LANES];
        for (row, content) in rows.iter_mut().zip([&contents[0], &contents[step]]) {
            row[..BYTES].copy_from_slice(content);
            row[BYTES] = 0x80;
            row[61..63].copy_from_slice(&(8 * (BYTES as u16 + 1)).to_be_bytes());
        }
        return spelled(compress(initial(), behind(LEAF_PREFIX, cast(rows))));
    };
    let (left, right) = (node(below, contents, step), node(below, &contents[1 << below..], step));
    parent([cast([left[0], right[0]]), cast([left[1], right[1]])])
}

/// With its prefix a pair has one byte too many for a block.
#[target_feature(enable = "sha,ssse3")]
#[inline]
fn parent(pairs: Twins<Block>) -> Twins<Hash> {
    let mut padding = [0u8; 64];
    padding[1] = 0x80;
    padding[62..].copy_from_slice(&(8 * 65u16).to_be_bytes());
    let mut last: Twins<Block> = [cast(padding); LANES];
    for (last, pair) in last.iter_mut().zip(pairs) {
        last[0] = _mm_or_si128(last[0], _mm_srli_si128::<15>(pair[3]));
    }
    spelled(compress(compress(initial(), behind(PARENT_PREFIX, pairs)), last))
}

#[target_feature(enable = "sha,ssse3")]
#[inline]
fn behind(prefix: u8, mut blocks: Twins<Block>) -> Twins<Block> {
    for block in &mut blocks {
        let mut before = _mm_set1_epi8(prefix as i8);
        for bytes in block {
            before = std::mem::replace(bytes, _mm_alignr_epi8::<15>(*bytes, before));
        }
    }
    blocks
}

#[inline]
fn initial() -> Twins<State> {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    [cast([f, e, b, a, h, g, d, c]); LANES]
}

#[target_feature(enable = "sha,ssse3")]
#[inline]
fn spelled(mut states: Twins<State>) -> Twins<Hash> {
    let reversed = _mm_set_epi64x(0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
    for state in &mut states {
        let [feba, hgdc] = *state;
        let (dcba, hgfe) = (_mm_unpackhi_epi64(hgdc, feba), _mm_unpacklo_epi64(hgdc, feba));
        *state = [_mm_shuffle_epi8(dcba, reversed), _mm_shuffle_epi8(hgfe, reversed)];
    }
    states
}

/// The states after one more block each. The rounds are written out, so that the schedules stay in registers.
#[target_feature(enable = "sha,ssse3")]
#[inline]
fn compress(before: Twins<State>, blocks: Twins<Block>) -> Twins<State> {
    let (mut states, mut words) = (before, blocks);
    let constants: [__m128i; 16] = cast(ROUND_CONSTANTS);
    let big_endian = _mm_set_epi64x(0x0c0d_0e0f_0809_0a0b, 0x0405_0607_0001_0203);
    macro_rules! four_rounds {
        ($($step:literal)*) => {$(
            for ([feba, hgdc], w) in states.iter_mut().zip(&mut words) {
                let (oldest, older) = (w[$step % 4], w[($step + 1) % 4]);
                let (newer, newest) = (w[($step + 2) % 4], w[($step + 3) % 4]);
                w[$step % 4] = if $step < 4 {
                    _mm_shuffle_epi8(oldest, big_endian)
                } else {
                    let sum = _mm_add_epi32(_mm_sha256msg1_epu32(oldest, older), _mm_alignr_epi8::<4>(newest, newer));
                    _mm_sha256msg2_epu32(sum, newest)
                };
                let sums = _mm_add_epi32(w[$step % 4], constants[$step]);
                *hgdc = _mm_sha256rnds2_epu32(*hgdc, *feba, sums);
                *feba = _mm_sha256rnds2_epu32(*feba, *hgdc, _mm_shuffle_epi32::<0x0e>(sums));
            }
        )*};
    }
    four_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (words, before) in states.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
        *words = _mm_add_epi32(*words, *before);
    }
    states
}
