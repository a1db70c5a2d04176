//! Eight numbers modulo p = 2^255 - 19, each in ten limbs whose places are 26 and 25 bits apart by turns.
//!
//! A register has one limb of all eight. The multiplier reads only the even lanes, so a product takes two rounds.
//! Here it is products that carry, and sums that need not. As on other processors, only a [`Tight`] can be
//! multiplied, and only a [`Loose`] added. Bounds are in *units* of 2^26 for an even limb and 2^25 for an odd one.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::lanes::{Element, LANES, Mask};

/// The same limb of eight numbers, or of four when it is 64 bits wide.
pub type Limb = __m256i;
type Limbs = [Limb; 10];

/// Limbs are below 3.03 units, so that 19 times one fits the multiplier.
#[derive(Clone, Copy)]
pub struct Tight(pub Limbs);

/// Limbs are below 1.01 units.
#[derive(Clone, Copy)]
pub struct Loose(pub Limbs);

/// The thirty limbs of three [`Tight`] numbers of one lane.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Triple([__m256i; 4]);

/// Ten limbs, written out. `array::from_fn` is not built for these instructions, and may be left as a call.
macro_rules! limbs {
    (|$i:ident| $limb:expr) => { limbs!($i, $limb, 0 1 2 3 4 5 6 7 8 9) };
    ($i:ident, $limb:expr, $($place:literal)*) => { [$({ let $i: usize = $place; $limb }),*] };
}

const fn unit(i: usize) -> u32 {
    1 << (26 - i % 2)
}

/// Limb `i` of a number.
fn limb_of(number: &Element, i: usize) -> u32 {
    let both = number.0[i / 2];
    if i.is_multiple_of(2) { both as u32 % unit(0) } else { (both >> 26) as u32 }
}

vectorized! {
    #[inline]
    fn splat(word: u32) -> Limb {
        _mm256_set1_epi32(word as i32)
    }

    #[inline]
    fn add(a: Limb, b: Limb) -> Limb {
        _mm256_add_epi32(a, b)
    }

    /// What stays in limb `i`, and what is passed on.
    #[inline]
    fn split(limb: Limb, i: usize) -> (Limb, Limb) {
        (_mm256_and_si256(limb, splat(unit(i) - 1)), _mm256_srlv_epi32(limb, splat(unit(i).ilog2())))
    }

    /// Passes the top bits of each limb on, whatever they are.
    #[inline]
    fn carry(a: Limbs) -> Limbs {
        limbs!(|i| add(split(a[i], i).0, match i.checked_sub(1) {
            Some(below) => split(a[below], below).1,
            None => _mm256_mullo_epi32(split(a[9], 9).1, splat(19)),
        }))
    }

    #[inline]
    fn blend(a: &Limbs, mask: Mask, b: &Limbs) -> Limbs {
        let bits = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
        let mask = _mm256_cmpeq_epi32(_mm256_and_si256(splat(mask.into()), bits), bits);
        limbs!(|i| _mm256_blendv_epi8(a[i], b[i], mask))
    }

    /// The lanes whose top bit is set.
    #[inline]
    fn mask_of(limb: Limb) -> Mask {
        _mm256_movemask_ps(_mm256_castsi256_ps(limb)) as Mask
    }

    /// Exchanges the rows of 8 by 8 words with their columns.
    #[inline]
    fn transpose(rows: [__m256i; LANES]) -> [__m256i; LANES] {
        let (mut twos, mut fours, mut columns) = (rows, rows, rows);
        for i in [0, 2, 4, 6] {
            twos[i] = _mm256_unpacklo_epi32(rows[i], rows[i + 1]);
            twos[i + 1] = _mm256_unpackhi_epi32(rows[i], rows[i + 1]);
        }
        for (from, to) in [(0, 0), (1, 2), (4, 4), (5, 6)] {
            fours[to] = _mm256_unpacklo_epi64(twos[from], twos[from + 2]);
            fours[to + 1] = _mm256_unpackhi_epi64(twos[from], twos[from + 2]);
        }
        for i in 0..4 {
            columns[i] = _mm256_permute2x128_si256::<0x20>(fours[i], fours[i + 4]);
            columns[i + 4] = _mm256_permute2x128_si256::<0x31>(fours[i], fours[i + 4]);
        }
        columns
    }

    #[inline]
    fn odd_lanes(a: &Limbs) -> Limbs {
        limbs!(|i| _mm256_srli_epi64::<32>(a[i]))
    }

    #[inline]
    fn interleaved(even: Limbs, odd: Limbs) -> Limbs {
        limbs!(|i| _mm256_or_si256(even[i], _mm256_slli_epi64::<32>(odd[i])))
    }

    /// Of the even lanes. What goes beyond 2^255 counts 19 times, and two odd limbs meet a bit above their column.
    #[inline(never)]
    fn product(a: &Limbs, b: &Limbs) -> Limbs {
        let twice = limbs!(|i| add(a[i], a[i]));
        let beyond = limbs!(|j| _mm256_mul_epu32(b[j], splat(19)));
        let mut z = [splat(0); 10];
        limbs!(|i| limbs!(|j| {
            let left = if i % 2 == 1 && j % 2 == 1 { twice[i] } else { a[i] };
            let term = _mm256_mul_epu32(left, if i + j < 10 { b[j] } else { beyond[j] });
            z[(i + j) % 10] = _mm256_add_epi64(z[(i + j) % 10], term);
        }));
        reduce(z)
    }

    /// The same columns as [`product`] gives.
    #[inline(never)]
    fn square(a: &Limbs) -> Limbs {
        let twice = limbs!(|i| add(a[i], a[i]));
        let beyond = limbs!(|j| _mm256_mul_epu32(a[j], splat(19)));
        let mut z = [splat(0); 10];
        limbs!(|i| limbs!(|j| if i <= j {
            let left = match (i < j, i % 2 == 1 && j % 2 == 1) {
                (true, true) => add(twice[i], twice[i]),
                (false, false) => a[i],
                _ => twice[i],
            };
            let term = _mm256_mul_epu32(left, if i + j < 10 { a[j] } else { beyond[j] });
            z[(i + j) % 10] = _mm256_add_epi64(z[(i + j) % 10], term);
        }));
        reduce(z)
    }

    /// Carries columns that are below 125 * 3.03² * 2^52, in two chains that fill each other's waits.
    #[inline]
    fn reduce(mut z: Limbs) -> Limbs {
        macro_rules! carry {
            ($($i:literal)*) => {$(
                let high = _mm256_srli_epi64::<{ unit($i).ilog2() as i32 }>(z[$i]);
                let high = if $i < 9 { high } else { nineteen_times(high) };
                z[$i] = _mm256_and_si256(z[$i], _mm256_set1_epi64x((unit($i) - 1).into()));
                z[($i + 1) % 10] = _mm256_add_epi64(z[($i + 1) % 10], high);
            )*};
        }
        carry!(0 4 1 5 2 6 3 7 4 8 9 0);
        z
    }

    #[inline]
    fn nineteen_times(wide: Limb) -> Limb {
        _mm256_add_epi64(_mm256_add_epi64(wide, _mm256_slli_epi64::<1>(wide)), _mm256_slli_epi64::<4>(wide))
    }
}

impl Tight {
    vectorized! {
        /// One number in every lane.
        #[inline]
        pub fn splat(number: Element) -> Self {
            Self(limbs!(|i| splat(limb_of(&number, i))))
        }

        pub fn from_lanes(lanes: &[Element; LANES]) -> Self {
            Self(limbs!(|i| cast(lanes.each_ref().map(|lane| limb_of(lane, i)))))
        }

        #[inline]
        pub fn loose(self) -> Loose {
            Loose(carry(self.0))
        }

        /// Three numbers for each lane, from where they lie in memory.
        #[inline]
        pub fn gather(triples: [&Triple; LANES]) -> [Self; 3] {
            let mut squares = [[splat(0); LANES]; 4];
            for (part, square) in squares.iter_mut().enumerate() {
                *square = transpose(triples.map(|triple| triple.0[part]));
            }
            let all = squares.as_flattened();
            [Self(limbs!(|i| all[i])), Self(limbs!(|i| all[10 + i])), Self(limbs!(|i| all[20 + i]))]
        }

        /// The reverse of [`Self::gather`].
        pub fn scatter(numbers: [Self; 3]) -> impl Iterator<Item = Triple> {
            let mut squares = [[splat(0); LANES]; 4];
            squares.as_flattened_mut()[..30].copy_from_slice(numbers.map(|it| it.0).as_flattened());
            let squares = squares.map(|square| transpose(square));
            (0..LANES).map(move |lane| Triple(squares.each_ref().map(|square| square[lane])))
        }

        /// `other` in the lanes of `mask`, and this in the rest.
        #[inline]
        pub fn replaced(self, mask: Mask, other: Self) -> Self {
            Self(blend(&self.0, mask, &other.0))
        }

        #[inline]
        pub fn times(self, other: Self) -> Loose {
            Loose(interleaved(product(&self.0, &other.0), product(&odd_lanes(&self.0), &odd_lanes(&other.0))))
        }

        #[inline]
        pub fn squared(self) -> Loose {
            Loose(interleaved(square(&self.0), square(&odd_lanes(&self.0))))
        }

        /// The one spelling that is below p, with limbs below one unit.
        pub fn canonical(self) -> Self {
            // This is below 2p, so p is to be taken off once at most: if 19 more would reach 2^255.
            let mut limbs = carry(self.0);
            let is_over = (0..10).fold(splat(19), |carried, i| split(add(limbs[i], carried), i).1);
            let mut carried = _mm256_mullo_epi32(is_over, splat(19));
            for (i, limb) in limbs.iter_mut().enumerate() {
                (*limb, carried) = split(add(*limb, carried), i);
            }
            Self(limbs)
        }

        pub fn is_zero(self) -> Mask {
            let any = self.canonical().0.iter().fold(splat(0), |any, &limb| _mm256_or_si256(any, limb));
            mask_of(_mm256_cmpeq_epi32(any, splat(0)))
        }

        pub fn is_odd(self) -> Mask {
            mask_of(_mm256_slli_epi32::<31>(self.canonical().0[0]))
        }
    }
}

impl Loose {
    vectorized! {
        #[inline]
        pub fn replaced(self, mask: Mask, other: Self) -> Self {
            Self(blend(&self.0, mask, &other.0))
        }

        /// One lane's number in every lane.
        pub fn spread(self, lane: usize) -> Self {
            Self(limbs!(|i| _mm256_permutevar8x32_epi32(self.0[i], splat(lane as u32))))
        }

        #[inline]
        pub fn tight(self) -> Tight {
            Tight(self.0)
        }

        #[inline]
        pub fn plus(self, other: Self) -> Tight {
            Tight(limbs!(|i| add(self.0[i], other.0[i])))
        }

        #[inline]
        pub fn minus(self, other: Self) -> Tight {
            Tight(limbs!(|i| add(self.0[i], other.negated(i))))
        }

        #[inline]
        pub fn twice_plus(self, other: Self) -> Tight {
            Tight(limbs!(|i| add(add(self.0[i], self.0[i]), other.0[i])))
        }

        /// This alone would reach four units.
        #[inline]
        pub fn twice_minus(self, other: Self) -> Tight {
            Tight(carry(limbs!(|i| add(add(self.0[i], self.0[i]), other.negated(i)))))
        }

        /// A limb of 2p less this. Those of 2p are just under two units, so it is positive.
        #[inline]
        fn negated(&self, i: usize) -> Limb {
            _mm256_sub_epi32(splat(2 * (unit(i) - if i == 0 { 19 } else { 1 })), self.0[i])
        }
    }
}

/// The form of a number, for the tests that both kinds of arithmetic share.
#[cfg(test)]
pub mod form {
    use super::unit;

    pub type Word = u32;
    pub const BITS: [u32; 10] = limbs!(|i| unit(i).ilog2());
    pub const MOST_TIGHT: [u64; 10] = limbs!(|i| unit(i) as u64 * 303 / 100);
    pub const MOST_LOOSE: [u64; 10] = limbs!(|i| unit(i) as u64 * 101 / 100);
}
