//! Single points in memory, of which any eight can be taken into the lanes and put back.
//!
//! A point's twenty limbs lie together, in three vectors. Eight points are then three squares of 8 by 8 words, and to
//! transpose those is much cheaper than to gather and scatter each limb.

use std::arch::x86_64::*;

use super::LANES;
use super::field::{Limb, Loose, splat};
use super::point::Points;

type Square = [__m512i; LANES];

pub struct Buckets(Vec<[__m512i; 3]>);

impl Buckets {
    /// So many neutral points.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn new(count: usize) -> Self {
        let mut one = Self(vec![[splat(0); 3]]);
        one.put(&[0; LANES], &Points::neutral());
        Self(vec![one.0[0]; count])
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn get(&self, places: &[usize; LANES]) -> Points {
        let [x0, x1, x2, x3, x4, y0, y1, y2] = self.get_third(places, 0);
        let [y3, y4, z0, z1, z2, z3, z4, t0] = self.get_third(places, 1);
        let [t1, t2, t3, t4, ..] = self.get_third(places, 2);
        Points {
            x: Loose([x0, x1, x2, x3, x4]),
            y: Loose([y0, y1, y2, y3, y4]),
            z: Loose([z0, z1, z2, z3, z4]),
            t: Loose([t0, t1, t2, t3, t4]),
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn put(&mut self, places: &[usize; LANES], points: &Points) {
        let ([x0, x1, x2, x3, x4], [y0, y1, y2, y3, y4]) = (points.x.0, points.y.0);
        let ([z0, z1, z2, z3, z4], [t0, t1, t2, t3, t4]) = (points.z.0, points.t.0);
        self.put_third(places, 0, [x0, x1, x2, x3, x4, y0, y1, y2]);
        self.put_third(places, 1, [y3, y4, z0, z1, z2, z3, z4, t0]);
        self.put_third(places, 2, [t1, t2, t3, t4, t1, t2, t3, t4]);
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn get_third(&self, places: &[usize; LANES], third: usize) -> [Limb; LANES] {
        let mut rows = [splat(0); LANES];
        for (row, &place) in rows.iter_mut().zip(places) {
            *row = self.0[place][third];
        }
        transpose(rows)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn put_third(&mut self, places: &[usize; LANES], third: usize, limbs: [Limb; LANES]) {
        for (row, &place) in transpose(limbs).iter().zip(places) {
            self.0[place][third] = *row;
        }
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn transpose(rows: Square) -> Square {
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
