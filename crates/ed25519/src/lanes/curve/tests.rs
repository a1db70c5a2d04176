//! Each layer against a reference, at the edges that whole signatures all but never reach: the field against big
//! integers, and points against `curve25519-dalek`.

use std::array::from_fn;

use bytemuck::cast;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::{Scalar, traits::VartimeMultiscalarMul};
use num_bigint::BigUint;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

use super::field::form::{BITS, MOST_LOOSE, MOST_TIGHT, Word};
use super::field::{Limb, Loose, Tight};
use super::point::Points;
use super::{decoding::decode, sum};
use crate::lanes::LANES;
use crate::lanes::testing::{digits, if_supported};

type Number = [u64; BITS.len()];
type Numbers = [Limb; BITS.len()];

macro_rules! tests {
    ($($name:ident: $body:ident,)*) => {$(
        #[test]
        #[allow(unsafe_code, reason = "the processor has the features")]
        fn $name() {
            if_supported(super::super::is_supported(), |rng| unsafe { $body(rng) });
        }
    )*};
}

tests! {
    products_are_right_and_within_their_bound: products,
    sums_of_the_largest_limbs_are_right: sums,
    every_spelling_of_a_number_has_one_canonical_form: canonical_forms,
    points_decode_as_the_library_has_it_in_every_lane: decodings,
    sums_of_products_equal_the_librarys_for_extreme_digits_and_small_orders: sums_of_products,
}

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn value(limbs: Number) -> BigUint {
    limbs.iter().zip(BITS).rev().fold(BigUint::ZERO, |sum, (&limb, bits)| (sum << bits) + limb)
}

fn in_lanes(numbers: [Number; LANES]) -> Numbers {
    from_fn(|i| cast(numbers.map(|limbs| limbs[i] as Word)))
}

#[allow(clippy::useless_conversion, reason = "the other field has narrower words")]
fn of_lane(numbers: Numbers, lane: usize) -> Number {
    numbers.map(|limb| u64::from(cast::<_, [Word; LANES]>(limb)[lane]))
}

/// Limbs up to `most`, of which most are at some edge.
fn edgy(rng: &mut StdRng, most: Number) -> [Number; LANES] {
    from_fn(|_| {
        let usual = rng.random_range(0..5);
        from_fn(|i| {
            let (most, full) = (most[i], (1 << BITS[i]) - 1);
            let twice = most.min(2 * full);
            let edges =
                [0, full, twice, most - 1, most, 1, 18, 19, full - 19, full - 18, full + 1, twice - 36];
            match rng.random_range(0..=BITS.len()) {
                0 => rng.random_range(0..=most),
                1 => *edges.choose(rng).unwrap(),
                _ => edges[usual],
            }
        })
    })
}

fn assert_lane(got: Numbers, lane: usize, most: Number, wanted: BigUint) {
    let limbs = of_lane(got, lane);
    assert!(limbs.iter().zip(most).all(|(&limb, most)| limb <= most), "{limbs:?}");
    assert_eq!(value(limbs) % p(), wanted % p());
}

vectorized! {
    fn products(rng: &mut StdRng) {
        for _ in 0..5_000 {
            let (a, b) = (edgy(rng, MOST_TIGHT), edgy(rng, MOST_TIGHT));
            let [left, right] = [a, b].map(|it| Tight(in_lanes(it)));
            for lane in 0..LANES {
                assert_lane(left.times(right).0, lane, MOST_LOOSE, value(a[lane]) * value(b[lane]));
                assert_lane(left.squared().0, lane, MOST_LOOSE, value(a[lane]).pow(2));
                assert_lane(left.loose().0, lane, MOST_LOOSE, value(a[lane]));
            }
        }
    }

    fn sums(rng: &mut StdRng) {
        for _ in 0..5_000 {
            let (a, b) = (edgy(rng, MOST_LOOSE), edgy(rng, MOST_LOOSE));
            let [left, right] = [a, b].map(|it| Loose(in_lanes(it)));
            for lane in 0..LANES {
                let (a, b) = (value(a[lane]), value(b[lane]));
                let minus_b = p() - &b % p();
                for (got, wanted) in [
                    (left.tight(), a.clone()),
                    (left.plus(right), &a + &b),
                    (left.minus(right), &a + &minus_b),
                    (left.twice_plus(right), &a + &a + &b),
                    (left.twice_minus(right), &a + &a + &minus_b),
                ] {
                    assert_lane(got.0, lane, MOST_TIGHT, wanted);
                }
            }
        }
    }

    fn canonical_forms(rng: &mut StdRng) {
        let mut multiples_of_p = [0; 4];
        for _ in 0..20_000 {
            let lanes = edgy(rng, MOST_TIGHT);
            let numbers = Tight(in_lanes(lanes));
            for (lane, limbs) in lanes.into_iter().enumerate() {
                let (got, wanted) = (of_lane(numbers.canonical().0, lane), value(limbs) % p());
                assert!(
                    value(got) == wanted && got.iter().zip(BITS).all(|(it, bits)| it >> bits == 0),
                    "{limbs:?}"
                );
                assert_eq!(numbers.is_odd() >> lane & 1 == 1, wanted.bit(0));
                assert_eq!(numbers.is_zero() >> lane & 1 == 1, wanted == BigUint::ZERO);
                multiples_of_p[usize::try_from(value(limbs) / p()).unwrap()] +=
                    u32::from(wanted == BigUint::ZERO);
            }
        }
        assert!(!multiples_of_p[..3].contains(&0), "0, p and 2p were not all tried: {multiples_of_p:?}");
    }

    /// One lane's point, in its canonical encoding.
    fn encode(points: &Points, lane: usize) -> CompressedEdwardsY {
        let [x, y, z, t] = [points.x, points.y, points.z, points.t].map(|it| value(of_lane(it.0, lane)));
        assert_eq!(&x * &y % p(), t * &z % p());
        let inverse = z.modpow(&(p() - 2u8), &p());
        let (x, mut y) = (x * &inverse % p(), y * inverse % p());
        let (xx, yy) = (&x * &x, &y * &y);
        let (left, right) = (&yy * 121_666u32 + &xx * yy * 121_665u32, (xx + 1u8) * 121_666u32);
        assert_eq!(left % p(), right % p(), "it is not on the curve");
        y.set_bit(255, x.bit(0));
        let bytes = y.to_bytes_le();
        CompressedEdwardsY(from_fn(|i| bytes.get(i).copied().unwrap_or(0)))
    }

    fn decodings(rng: &mut StdRng) {
        // Every y below 64, and from 2^255 - 64 on, which includes all from p on. Each has either sign.
        let spelled = |first, rest, last| {
            from_fn(|i| {
                if i == 0 {
                    first
                } else if i < 31 {
                    rest
                } else {
                    last
                }
            })
        };
        let edges =
            (0..64).flat_map(|y| [0, 0x80].map(|sign| [spelled(y, 0, sign), spelled(!y, 0xff, !sign)]));
        let mut encodings: Vec<[u8; 32]> = edges.flatten().collect();
        encodings.extend(EIGHT_TORSION.map(|point| point.compress().0));
        encodings.extend((0..200).map(|_| rng.random::<[u8; 32]>()));
        for encoding in encodings {
            let wanted = CompressedEdwardsY(encoding)
                .decompress()
                .map(|point| [point, -point].map(|it| it.compress()));
            for place in 0..=2 * LANES {
                let mut group = vec![point(rng).compress().0; place + rng.random_range(1..4)];
                group[place] = encoding;
                let both =
                    decode(&group).map(|all| Points::neutral().plus_or_minus([&all[place]; LANES], 0b10));
                assert_eq!(both.map(|both| [encode(&both, 0), encode(&both, 1)]), wanted, "{encoding:?}");
            }
        }
    }
}

fn point(rng: &mut StdRng) -> EdwardsPoint {
    let multiple =
        if rng.random_ratio(1, 8) { Scalar::ZERO } else { Scalar::from_bytes_mod_order(rng.random()) };
    EdwardsPoint::mul_base(&multiple) + EIGHT_TORSION.choose(rng).unwrap()
}

vectorized! {
    fn sums_of_products(rng: &mut StdRng) {
        for count in (0..40)
            .chain(sum::MANY_POINTS - 10..sum::MANY_POINTS + 20)
            .chain([1_000, 4_097])
            .flat_map(|count| [count; 4])
        {
            // With few different points, a bucket often meets its own point, or the opposite.
            let choice: Vec<_> =
                (0..rng.random_range(1..40)).map(|_| point(rng)).flat_map(|it| [it, -it]).collect();
            let points: Vec<_> = (0..count).map(|_| *choice.choose(rng).unwrap()).collect();
            let factor = |rng: &mut StdRng| {
                let mut bytes = digits(rng);
                bytes[31] &= 0x0f;
                if rng.random_ratio(1, 20) { -Scalar::ONE } else { Scalar::from_bytes_mod_order(bytes) }
            };
            let factors: Vec<_> = (0..rng.random_range(0..=count)).map(|_| factor(rng)).collect();
            let weights: Vec<_> =
                (factors.len()..count).map(|_| u128::from_le_bytes(digits(rng)) & u128::MAX >> 1).collect();

            let scalars = factors.iter().copied().chain(weights.iter().map(|&weight| Scalar::from(weight)));
            let wanted = EdwardsPoint::vartime_multiscalar_mul(scalars, &points);
            let addends = decode(&points.iter().map(|point| point.compress().0).collect::<Vec<_>>()).unwrap();
            let got = sum::of_products(&addends, &factors, &weights);
            assert!((0..LANES).all(|lane| encode(&got, lane) == wanted.compress()), "{count} points");
        }
        for (order, point) in EIGHT_TORSION.iter().enumerate() {
            let got = Points::neutral().plus_or_minus([&decode(&[point.compress().0]).unwrap()[0]; LANES], 0);
            assert_eq!((got.is_neutral() != 0, got.doubled(3).is_neutral()), (order == 0, u8::MAX));
        }
    }
}
