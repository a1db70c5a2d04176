//! Eight words in a register, for processors that lack the instructions for SHA.

macro_rules! vectorized {
    ($($function:item)*) => { $(#[target_feature(enable = "avx2")] $function)* };
}

#[path = "hashing.rs"]
#[allow(clippy::duplicate_mod, reason = "it is built for each set of instructions")]
mod hashing;

use std::arch::x86_64::*;

use bytemuck::cast;

pub use self::hashing::{hash, parents, roots};
use crate::Digest;

pub const LANES: usize = 8;
/// Fewer messages than this are hashed sooner in other ways.
pub const FEWEST: usize = 3;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

type Words = __m256i;

vectorized! {
    #[inline]
    fn add(a: Words, b: Words) -> Words {
        _mm256_add_epi32(a, b)
    }

    #[inline]
    fn splat(word: u32) -> Words {
        _mm256_set1_epi32(word as i32)
    }

    #[inline]
    fn shift_left(x: Words, bits: u32) -> Words {
        _mm256_sllv_epi32(x, splat(bits))
    }

    #[inline]
    fn shift_right(x: Words, bits: u32) -> Words {
        _mm256_srlv_epi32(x, splat(bits))
    }

    /// To the right.
    #[inline]
    fn rotate(x: Words, bits: u32) -> Words {
        _mm256_xor_si256(shift_right(x, bits), shift_left(x, 32 - bits))
    }

    #[inline]
    fn xor(a: Words, b: Words, c: Words) -> Words {
        _mm256_xor_si256(_mm256_xor_si256(a, b), c)
    }

    #[inline]
    fn choice(a: Words, b: Words, c: Words) -> Words {
        _mm256_xor_si256(_mm256_and_si256(a, _mm256_xor_si256(b, c)), c)
    }

    #[inline]
    fn majority(a: Words, b: Words, c: Words) -> Words {
        _mm256_xor_si256(_mm256_and_si256(_mm256_xor_si256(a, b), _mm256_xor_si256(b, c)), b)
    }

    /// `b` in the lanes of `mask`, and `a` in the rest.
    #[inline]
    fn blend(mask: u16, a: Words, b: Words) -> Words {
        let bits = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
        _mm256_blendv_epi8(a, b, _mm256_cmpeq_epi32(_mm256_and_si256(splat(mask.into()), bits), bits))
    }

    /// The big-endian words of one row in each lane.
    #[inline]
    fn columns_of(rows: [[u8; 64]; LANES]) -> [Words; 16] {
        let rows: [[Words; 2]; LANES] = cast(rows);
        cast([turn(rows.map(|row| row[0])), turn(rows.map(|row| row[1]))])
    }

    #[inline]
    fn rows_of(state: [Words; 8]) -> [Digest; LANES] {
        cast(turn(state))
    }

    /// Exchanges rows with columns by three perfect shuffles, and reverses each word's bytes.
    #[inline]
    fn turn(mut rows: [Words; LANES]) -> [Words; LANES] {
        let order = cast([[3u8, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12]; 2]);
        for _ in 0..3 {
            let before = rows;
            for row in 0..4 {
                let (low, high) = (
                    _mm256_unpacklo_epi32(before[row], before[row + 4]),
                    _mm256_unpackhi_epi32(before[row], before[row + 4]),
                );
                rows[2 * row] = _mm256_permute2x128_si256::<0x20>(low, high);
                rows[2 * row + 1] = _mm256_permute2x128_si256::<0x31>(low, high);
            }
        }
        for row in &mut rows {
            *row = _mm256_shuffle_epi8(*row, order);
        }
        rows
    }
}
