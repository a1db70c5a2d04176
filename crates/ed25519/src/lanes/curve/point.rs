//! Eight points of the curve -x² + y² = 1 + dx²y².
//!
//! The formulas are those of RFC 8032, section 5.1.4, and keep its letters. They are complete: they hold for any two
//! points of the curve, whether equal, opposite or of small order.

use super::field::{Loose, Tight, Triple};
use crate::lanes::{Element, LANES, Mask};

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
    vectorized! {
        #[inline]
        pub fn neutral() -> Self {
            let (zero, one) = (Tight::splat(Element::ZERO).loose(), Tight::splat(Element::ONE).loose());
            Self { x: zero, y: one, z: one, t: zero }
        }

        pub fn is_neutral(&self) -> Mask {
            // No point has z = 0. But all zeros would absorb every sum, so a mistake that made them must not pass.
            self.x.tight().is_zero() & self.y.minus(self.z).is_zero() & !self.z.tight().is_zero()
        }

        /// Subtracts each lane's point in the lanes of `negative`, and adds it in the rest.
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

        pub fn plus(&self, other: &Self) -> Self {
            let a = self.y.minus(self.x).times(other.y.minus(other.x));
            let b = self.y.plus(self.x).times(other.y.plus(other.x));
            let c = self.t.tight().times(other.t.tight()).tight().times(Tight::splat(TWICE_D));
            let half_d = self.z.tight().times(other.z.tight());
            Self::completed(b.minus(a), half_d.twice_minus(c), half_d.twice_plus(c), b.plus(a))
        }

        /// Takes one lane from `other`.
        #[inline]
        pub fn copy_lane(&mut self, lane: usize, other: &Self) {
            self.x = self.x.replaced(1 << lane, other.x);
            self.y = self.y.replaced(1 << lane, other.y);
            self.z = self.z.replaced(1 << lane, other.z);
            self.t = self.t.replaced(1 << lane, other.t);
        }

        /// One lane's point in every lane.
        pub fn spread(&self, lane: usize) -> Self {
            Self { x: self.x.spread(lane), y: self.y.spread(lane), z: self.z.spread(lane), t: self.t.spread(lane) }
        }

        /// These times 2^`times`.
        pub fn doubled(mut self, times: usize) -> Self {
            for _ in 0..times {
                let (a, b) = (self.x.tight().squared(), self.y.tight().squared());
                let (h, g) = (a.plus(b), a.minus(b));
                let e = h.loose().minus(self.x.plus(self.y).squared());
                self = Self::completed(e, self.z.tight().squared().twice_plus(g.loose()), g, h);
            }
            self
        }

        #[inline]
        fn completed(e: Tight, f: Tight, g: Tight, h: Tight) -> Self {
            Self { x: e.times(f), y: g.times(h), z: f.times(g), t: e.times(h) }
        }
    }
}
