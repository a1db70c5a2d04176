//! Eight points of the curve -x² + y² = 1 + dx²y².
//!
//! The formulas are those of RFC 8032, section 5.1.4, and keep its letters. They are complete: they hold for any two
//! points of the curve, whether equal, opposite or of small order.

use std::arch::x86_64::{_mm512_mask_blend_epi64, _mm512_permutexvar_epi64};

use super::LANES;
use super::field::{Element, Loose, Mask, Tight, Triple, splat};

pub const D: Element =
    Element([929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575]);
pub const TWICE_D: Element = Element([2 * D.0[0], 2 * D.0[1], 2 * D.0[2], 2 * D.0[3], 2 * D.0[4]]);

/// In extended coordinates: each is (x / z, y / z), and t is xy / z.
#[derive(Clone, Copy)]
pub struct Points {
    pub x: Loose,
    pub y: Loose,
    pub z: Loose,
    pub t: Loose,
}

/// One point, in the form that is cheapest to add: y + x, y - x and 2dxy.
pub type Addend = Triple;

impl Points {
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn neutral() -> Self {
        let (zero, one) = (Element::ZERO.splat().loose(), Element::ONE.splat().loose());
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn is_neutral(&self) -> Mask {
        // No point has z = 0. But all zeros would absorb every sum, so a mistake that made them must not pass.
        self.x.tight().is_zero() & self.y.minus(self.z).is_zero() & !self.z.tight().is_zero()
    }

    /// Subtracts each lane's point in the lanes of `negative`, and adds it in the rest.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn plus_or_minus(&self, points: [&Addend; LANES], negative: Mask) -> Self {
        // To negate x exchanges y + x with y - x, and negates c, which exchanges f with g.
        let [sum, difference, twice_dxy] = Tight::gather(points);
        let a = self.y.minus(self.x).times(difference.replaced(negative, sum));
        let b = self.y.plus(self.x).times(sum.replaced(negative, difference));
        let c = self.t.tight().times(twice_dxy);
        let (f, g) = (self.z.twice_minus(c), self.z.twice_plus(c));
        Self::completed(b.minus(a), f.replaced(negative, g), g.replaced(negative, f), b.plus(a))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn plus(&self, other: &Self) -> Self {
        let a = self.y.minus(self.x).times(other.y.minus(other.x));
        let b = self.y.plus(self.x).times(other.y.plus(other.x));
        let c = self.t.tight().times(other.t.tight()).tight().times(TWICE_D.splat());
        let half_d = self.z.tight().times(other.z.tight());
        Self::completed(b.minus(a), half_d.twice_minus(c), half_d.twice_plus(c), b.plus(a))
    }

    /// Takes one lane from `other`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    pub fn copy_lane(&mut self, lane: usize, other: &Self) {
        for (own, other) in [
            (&mut self.x, &other.x),
            (&mut self.y, &other.y),
            (&mut self.z, &other.z),
            (&mut self.t, &other.t),
        ] {
            for (own, &other) in own.0.iter_mut().zip(&other.0) {
                *own = _mm512_mask_blend_epi64(1 << lane, *own, other);
            }
        }
    }

    /// One lane's point in every lane.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn spread(mut self, lane: usize) -> Self {
        for limb in [&mut self.x, &mut self.y, &mut self.z, &mut self.t].into_iter().flat_map(|it| &mut it.0)
        {
            *limb = _mm512_permutexvar_epi64(splat(lane as u64), *limb);
        }
        self
    }

    /// These times 2^`times`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn doubled(mut self, times: usize) -> Self {
        for _ in 0..times {
            let (a, b) = (self.x.tight().squared(), self.y.tight().squared());
            let (h, g) = (a.plus(b), a.minus(b));
            let e = h.loose().minus(self.x.plus(self.y).squared());
            self = Self::completed(e, self.z.tight().squared().twice_plus(g.loose()), g, h);
        }
        self
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn completed(e: Tight, f: Tight, g: Tight, h: Tight) -> Self {
        Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
    }
}
