//! Eight numbers modulo p = 2^255 - 19, each in five limbs whose places are 51 bits apart.
//!
//! The multiplier reads only 52 bits of a limb, and sums wrap at 64 without a sign. The two types keep both from
//! mattering: only a [`Tight`] can be multiplied, and a [`Loose`] is added to at most once before it is carried.

use std::arch::x86_64::*;

use crate::lanes::{Element, LANES, Mask};

/// The same limb of eight numbers.
pub type Limb = __m512i;

const LOW_BITS: u64 = (1 << 51) - 1;
const P: [u64; 5] = [LOW_BITS - 18, LOW_BITS, LOW_BITS, LOW_BITS, LOW_BITS];

/// Limbs are below 2^52.
#[derive(Clone, Copy)]
pub struct Tight(pub [Limb; 5]);

/// Limbs are below 267 * 2^52, as those of a product are.
#[derive(Clone, Copy)]
pub struct Loose(pub [Limb; 5]);

/// The fifteen limbs of three [`Tight`] numbers of one lane. To transpose eight is much cheaper than to gather each limb.
#[derive(Clone, Copy)]
pub struct Triple([__m512i; 2]);

/// Five limbs, written out. `array::from_fn` is not built for these instructions, and may be left as a call.
macro_rules! limbs {
    (|$i:ident| $limb:expr) => { limbs!($i, $limb, 0 1 2 3 4) };
    ($i:ident, $limb:expr, $($place:literal)*) => { [$({ let $i: usize = $place; $limb }),*] };
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn splat(word: u64) -> Limb {
    _mm512_set1_epi64(word as i64)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn from_words(words: [u64; LANES]) -> Limb {
    let [a, b, c, d, e, f, g, h] = words.map(|word| word as i64);
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

/// Exchanges the rows of 8 by 8 words with their columns.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn transpose(rows: [__m512i; LANES]) -> [__m512i; LANES] {
    let (mut twos, mut fours, mut columns) = (rows, rows, rows);
    for i in [0, 2, 4, 6] {
        twos[i] = _mm512_unpacklo_epi64(rows[i], rows[i + 1]);
        twos[i + 1] = _mm512_unpackhi_epi64(rows[i], rows[i + 1]);
    }
    for i in [0, 1, 4, 5] {
        (fours[i], fours[i + 2]) = deal(twos[i], twos[i + 2]);
    }
    for i in 0..4 {
        (columns[i], columns[i + 4]) = deal(fours[i], fours[i + 4]);
    }
    columns
}

/// The even quarters of both, and the odd ones.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn deal(a: __m512i, b: __m512i) -> (__m512i, __m512i) {
    (_mm512_shuffle_i64x2::<0b10_00_10_00>(a, b), _mm512_shuffle_i64x2::<0b11_01_11_01>(a, b))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn add(a: Limb, b: Limb) -> Limb {
    _mm512_add_epi64(a, b)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn low(limb: Limb) -> Limb {
    _mm512_and_si512(limb, splat(LOW_BITS))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn high(limb: Limb) -> Limb {
    _mm512_srli_epi64::<51>(limb)
}

/// Passes the top 13 bits of each limb on, whatever they are. Limbs are then below 2^51 + 19 * 2^13.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn carry(a: [Limb; 5]) -> Tight {
    Tight(limbs!(|i| match i.checked_sub(1) {
        Some(below) => add(low(a[i]), high(a[below])),
        None => _mm512_madd52lo_epu64(low(a[0]), high(a[4]), splat(19)),
    }))
}

/// Reduces a product's ten columns, since 2^255 is 19. In units of 2^52 they are below 1, 4, 7, 10, 13, 14, 11, 8, 5
/// and 2, so the largest limb is the first, below 1 + 19 * 14.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn fold(columns: [Limb; 10]) -> Loose {
    Loose(limbs!(|i| {
        let top = columns[i + 5];
        // The bits that go round are zeros. With a shift, the compiler would make a slower multiplication of this.
        add(add(columns[i], top), add(_mm512_rol_epi64::<1>(top), _mm512_rol_epi64::<4>(top)))
    }))
}

impl Tight {
    /// One number in every lane.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn splat(number: Element) -> Self {
        Self(limbs!(|i| splat(number.0[i])))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn from_lanes(lanes: &[Element; LANES]) -> Self {
        Self(limbs!(|i| from_words(lanes.map(|lane| lane.0[i]))))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn loose(self) -> Loose {
        Loose(self.0)
    }

    /// Three numbers for each lane, from where they lie in memory.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn gather(triples: [&Triple; LANES]) -> [Self; 3] {
        let mut squares = [[splat(0); LANES]; 2];
        for (lane, triple) in triples.into_iter().enumerate() {
            [squares[0][lane], squares[1][lane]] = triple.0;
        }
        let [a0, a1, a2, a3, a4, b0, b1, b2] = transpose(squares[0]);
        let [b3, b4, c0, c1, c2, c3, c4, _] = transpose(squares[1]);
        [Self([a0, a1, a2, a3, a4]), Self([b0, b1, b2, b3, b4]), Self([c0, c1, c2, c3, c4])]
    }

    /// The reverse of [`Self::gather`].
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn scatter([a, b, c]: [Self; 3]) -> impl Iterator<Item = Triple> {
        let ([a0, a1, a2, a3, a4], [b0, b1, b2, b3, b4], [c0, c1, c2, c3, c4]) = (a.0, b.0, c.0);
        let (first, second) =
            (transpose([a0, a1, a2, a3, a4, b0, b1, b2]), transpose([b3, b4, c0, c1, c2, c3, c4, c4]));
        first.into_iter().zip(second).map(|(first, second)| Triple([first, second]))
    }

    /// `other` in the lanes of `mask`, and this in the rest.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn replaced(self, mask: Mask, other: Self) -> Self {
        Self(self.loose().replaced(mask, other.loose()).0)
    }

    /// The multiplier splits each product of limbs at bit 52. So the high half counts twice in the next column.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn times(self, other: Self) -> Loose {
        let (a, b, mut z) = (self.0, other.0, [splat(0); 10]);
        limbs!(|i| limbs!(|j| z[i + j + 1] = _mm512_madd52hi_epu64(z[i + j + 1], a[i], b[j])));
        double(&mut z);
        limbs!(|i| limbs!(|j| z[i + j] = _mm512_madd52lo_epu64(z[i + j], a[i], b[j])));
        fold(z)
    }

    /// The same columns as [`Self::times`] gives: what counts four times, then twice, and then once.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn squared(self) -> Loose {
        let (a, mut z) = (self.0, [splat(0); 10]);
        limbs!(|i| limbs!(|j| if i < j {
            z[i + j + 1] = _mm512_madd52hi_epu64(z[i + j + 1], a[i], a[j]);
        }));
        double(&mut z);
        limbs!(|i| limbs!(|j| if i < j {
            z[i + j] = _mm512_madd52lo_epu64(z[i + j], a[i], a[j]);
        }));
        limbs!(|i| z[2 * i + 1] = _mm512_madd52hi_epu64(z[2 * i + 1], a[i], a[i]));
        double(&mut z);
        limbs!(|i| z[2 * i] = _mm512_madd52lo_epu64(z[2 * i], a[i], a[i]));
        fold(z)
    }

    /// The one spelling that is below p, with limbs below 2^51.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn canonical(self) -> Self {
        // This is below 2p, so p is to be taken off once at most: if 19 more would reach 2^255.
        let mut limbs = carry(self.0).0;
        let is_over = limbs.iter().fold(splat(19), |carried, &limb| high(add(limb, carried)));
        let mut carried = _mm512_madd52lo_epu64(splat(0), is_over, splat(19));
        for limb in &mut limbs {
            let sum = add(*limb, carried);
            (*limb, carried) = (low(sum), high(sum));
        }
        Self(limbs)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_zero(self) -> Mask {
        self.canonical().0.iter().fold(Mask::MAX, |zero, &limb| zero & _mm512_testn_epi64_mask(limb, limb))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_odd(self) -> Mask {
        _mm512_test_epi64_mask(self.canonical().0[0], splat(1))
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn double(columns: &mut [Limb; 10]) {
    for column in columns {
        *column = add(*column, *column);
    }
}

impl Loose {
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn replaced(self, mask: Mask, other: Self) -> Self {
        Self(limbs!(|i| _mm512_mask_blend_epi64(mask, self.0[i], other.0[i])))
    }

    /// One lane's number in every lane.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn spread(self, lane: usize) -> Self {
        Self(limbs!(|i| _mm512_permutexvar_epi64(splat(lane as u64), self.0[i])))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn tight(self) -> Tight {
        carry(self.0)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn plus(self, other: Self) -> Tight {
        carry(limbs!(|i| add(self.0[i], other.0[i])))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn minus(self, other: Self) -> Tight {
        carry(limbs!(|i| add(self.0[i], other.negated(i))))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn twice_plus(self, other: Self) -> Tight {
        carry(limbs!(|i| add(add(self.0[i], self.0[i]), other.0[i])))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn twice_minus(self, other: Self) -> Tight {
        carry(limbs!(|i| add(add(self.0[i], self.0[i]), other.negated(i))))
    }

    /// A limb of 1,024 p less this. Those of 1,024 p are just under 512 * 2^52, so it is positive, and no sum above
    /// reaches 2^63.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn negated(&self, i: usize) -> Limb {
        _mm512_sub_epi64(splat(P[i] << 10), self.0[i])
    }
}

/// The form of a number, for the tests that both kinds of arithmetic share.
#[cfg(test)]
pub mod form {
    pub type Word = u64;
    pub const BITS: [u32; 5] = [51; 5];
    pub const MOST_TIGHT: [u64; 5] = [(1 << 52) - 1; 5];
    pub const MOST_LOOSE: [u64; 5] = [(267 << 52) - 1; 5];
}
