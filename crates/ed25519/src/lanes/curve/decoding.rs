//! Reading points as ZIP 215 does: y need not be below p, and x = 0 may have either sign.
//!
//! An encoding is y and the parity of x, and x is a square root of u / v = (y² - 1) / (dy² + 1). That takes 251
//! squarings in a row, so two vectors go side by side, and each fills the other's waits.

use super::field::Tight;
use super::point::{Addend, D, TWICE_D};
use crate::lanes::{Element, LANES, Mask};

const ROOT_OF_MINUS_ONE: Element =
    Element([1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133]);

type Pair = [Tight; 2];

/// Eight encodings, as far as their square roots.
struct Pending {
    y: Tight,
    x_is_odd: Mask,
    u: Tight,
    /// Never zero, since -1 is a square and d is not.
    v: Tight,
}

vectorized! {
    /// `None` if any is not a point of the curve.
    pub fn decode(encodings: &[[u8; 32]]) -> Option<Vec<Addend>> {
        let mut points = Vec::with_capacity(encodings.len().next_multiple_of(2 * LANES));
        for group in encodings.chunks(2 * LANES) {
            let (first, second) = group.split_at(group.len().min(LANES));
            let (first, second) = (Pending::read(first), Pending::read(second));
            let powers = raise(&[first.u.times(first.v).tight(), second.u.times(second.v).tight()]);
            first.finish(powers[0], &mut points)?;
            second.finish(powers[1], &mut points)?;
        }
        points.truncate(encodings.len());
        Some(points)
    }
}

impl Pending {
    vectorized! {
        /// Lanes that are left over get y = 0, which is on the curve.
        fn read(encodings: &[[u8; 32]]) -> Self {
            let (mut lanes, mut x_is_odd) = ([Element::ZERO; LANES], 0);
            for (lane, bytes) in encodings.iter().enumerate() {
                lanes[lane] = Element::from_bytes(bytes);
                x_is_odd |= bytes[31] >> 7 << lane;
            }
            let (y, one) = (Tight::from_lanes(&lanes), Tight::splat(Element::ONE).loose());
            let yy = y.squared();
            Self { y, x_is_odd, u: yy.minus(one), v: yy.tight().times(Tight::splat(D)).plus(one) }
        }

        /// Appends all eight points. `power` is (uv)^((p - 5) / 8). If there is a root, it is u times that, or else that
        /// product times the root of -1.
        fn finish(&self, power: Tight, points: &mut Vec<Addend>) -> Option<()> {
            let Self { y, x_is_odd, u, v } = *self;
            let x = u.times(power).tight();
            let vxx = v.times(x.squared().tight());
            let (is_root, is_root_of_negation) = (vxx.minus(u.loose()).is_zero(), vxx.plus(u.loose()).is_zero());
            if is_root | is_root_of_negation != Mask::MAX {
                return None;
            }
            let x = x.replaced(!is_root, x.times(Tight::splat(ROOT_OF_MINUS_ONE)).tight());
            let x = x.replaced(x.is_odd() ^ x_is_odd, Tight::splat(Element::ZERO).loose().minus(x.loose()));
            let (sum, difference) = (y.loose().plus(x.loose()), y.loose().minus(x.loose()));
            let product = x.times(y).tight().times(Tight::splat(TWICE_D)).tight();
            points.extend(Tight::scatter([sum, difference, product]));
            Some(())
        }
    }
}

vectorized! {
    /// To the power of (p - 5) / 8, which in binary is 250 ones, a zero and a one.
    fn raise(base: &Pair) -> Pair {
        let ones_2 = append(base, 1, base);
        let ones_5 = append(&append(&ones_2, 2, &ones_2), 1, base);
        let ones_10 = append(&ones_5, 5, &ones_5);
        let ones_20 = append(&ones_10, 10, &ones_10);
        let ones_50 = append(&append(&ones_20, 20, &ones_20), 10, &ones_10);
        let ones_100 = append(&ones_50, 50, &ones_50);
        let ones_250 = append(&append(&ones_100, 100, &ones_100), 50, &ones_50);
        append(&ones_250, 2, base)
    }

    /// Of two powers of one base, the power whose exponent is that of `head`, followed by that of `tail` in so many bits.
    #[inline(never)]
    fn append(head: &Pair, bits: usize, tail: &Pair) -> Pair {
        let [mut first, mut second] = *head;
        for _ in 0..bits {
            (first, second) = (first.squared().tight(), second.squared().tight());
        }
        [first.times(tail[0]).tight(), second.times(tail[1]).tight()]
    }
}
