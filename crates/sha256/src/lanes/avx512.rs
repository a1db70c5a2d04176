//! Sixteen words in a register. Functions of three inputs are named by their truth tables.

macro_rules! vectorized {
    ($($function:item)*) => { $(#[target_feature(enable = "avx512f")] $function)* };
}

#[path = "hashing.rs"]
#[allow(clippy::duplicate_mod, reason = "it is built for each set of instructions")]
mod hashing;

use std::arch::x86_64::*;

use bytemuck::cast;

pub use self::hashing::{hash, parents, roots};
use crate::Digest;

pub const LANES: usize = 16;
/// Fewer messages than this are hashed sooner in other ways.
pub const FEWEST: usize = 10;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
}

type Words = __m512i;

vectorized! {
    #[inline]
    fn add(a: Words, b: Words) -> Words {
        _mm512_add_epi32(a, b)
    }

    #[inline]
    fn splat(word: u32) -> Words {
        _mm512_set1_epi32(word as i32)
    }

    #[inline]
    fn shift_left(x: Words, bits: u32) -> Words {
        _mm512_sllv_epi32(x, splat(bits))
    }

    #[inline]
    fn shift_right(x: Words, bits: u32) -> Words {
        _mm512_srlv_epi32(x, splat(bits))
    }

    /// To the right.
    #[inline]
    fn rotate(x: Words, bits: u32) -> Words {
        _mm512_rorv_epi32(x, splat(bits))
    }

    #[inline]
    fn xor(a: Words, b: Words, c: Words) -> Words {
        _mm512_ternarylogic_epi32::<0x96>(a, b, c)
    }

    #[inline]
    fn choice(a: Words, b: Words, c: Words) -> Words {
        _mm512_ternarylogic_epi32::<0xca>(a, b, c)
    }

    #[inline]
    fn majority(a: Words, b: Words, c: Words) -> Words {
        _mm512_ternarylogic_epi32::<0xe8>(a, b, c)
    }

    /// `b` in the lanes of `mask`, and `a` in the rest.
    #[inline]
    fn blend(mask: u16, a: Words, b: Words) -> Words {
        _mm512_mask_blend_epi32(mask, a, b)
    }

    /// The big-endian words of one row in each lane.
    #[inline]
    fn columns_of(rows: [[u8; 64]; LANES]) -> [Words; 16] {
        let mut rows: [Words; LANES] = cast(rows);
        for row in &mut rows {
            *row = swap_bytes(*row);
        }
        transpose(rows)
    }

    #[inline]
    fn rows_of(state: [Words; 8]) -> [Digest; LANES] {
        let mut rows = [splat(0); LANES];
        for (row, words) in rows.iter_mut().zip(state) {
            *row = swap_bytes(words);
        }
        cast::<_, [[Digest; 2]; LANES]>(transpose(rows)).map(|row| row[0])
    }

    #[inline]
    fn swap_bytes(words: Words) -> Words {
        choice(splat(0xff00_ff00), rotate(words, 8), rotate(words, 24))
    }

    /// Four perfect shuffles of 16 by 16 words exchange their rows with their columns.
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
}
