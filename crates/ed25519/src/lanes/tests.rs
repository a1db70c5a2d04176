//! Each layer against a reference, at the edges that whole signatures all but never reach: the field against big
//! integers, and points against `curve25519-dalek`.

use std::array::from_fn;
use std::io::{Write, stderr};

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::{Scalar, traits::VartimeMultiscalarMul};
use num_bigint::BigUint;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use sha2::{Digest, Sha512};

use super::field::{Element, Loose, Tight, from_words, word};
use super::point::Points;
use super::{Factor, LANES, challenges, decoding::decode, is_supported, sum};
use crate::Claim;

const MOST_TIGHT: u64 = (1 << 52) - 1;
const MOST_LOOSE: u64 = (267 << 52) - 1;

macro_rules! tests {
    ($($name:ident: $body:ident,)*) => {$(
        #[test]
        #[allow(unsafe_code, reason = "the processor has the features")]
        fn $name() {
            match is_supported() {
                true => unsafe { $body(&mut StdRng::seed_from_u64(0)) },
                // Written directly, since the test harness would hide it otherwise.
                false => writeln!(stderr(), "NOT RUN: {}, for want of AVX-512 IFMA", stringify!($name)).unwrap(),
            }
        }
    )*};
}

tests! {
    products_are_right_and_within_their_bound: products,
    sums_of_the_largest_limbs_are_right: sums,
    every_spelling_of_a_number_has_one_canonical_form: canonical_forms,
    points_decode_as_the_library_has_it_in_every_lane: decodings,
    sums_of_products_equal_the_librarys_for_extreme_digits_and_small_orders: sums_of_products,
    each_lane_hashes_its_claim_as_the_library_does: hashes,
}

fn p() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn value(limbs: [u64; 5]) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |sum, &limb| (sum << 51) + limb)
}

/// Limbs up to `most`, of which most are at some edge.
fn edgy(rng: &mut StdRng, most: u64) -> [[u64; 5]; LANES] {
    from_fn(|_| {
        let edges =
            [0, 1, 18, 19, (1 << 51) - 20, (1 << 51) - 19, (1 << 51) - 1, 1 << 51, most - 37, most - 1, most];
        let usual = *[0, (1 << 51) - 1, most - 1, most].choose(rng).unwrap();
        from_fn(|_| match rng.random_range(0..6) {
            0 => rng.random_range(0..=most),
            1 => *edges.choose(rng).unwrap(),
            _ => usual,
        })
    })
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn assert_lane(got: Loose, lane: usize, most: u64, wanted: BigUint) {
    let limbs = got.0.map(|limb| word(limb, lane));
    assert!(limbs.iter().all(|&limb| limb <= most), "{limbs:?}");
    assert_eq!(value(limbs) % p(), wanted % p());
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn products(rng: &mut StdRng) {
    for _ in 0..5_000 {
        let (a, b) = (edgy(rng, MOST_TIGHT), edgy(rng, MOST_TIGHT));
        let [left, right] = [a, b].map(|it| Tight::from_lanes(&it.map(Element)));
        for lane in 0..LANES {
            assert_lane(left.times(right), lane, MOST_LOOSE, value(a[lane]) * value(b[lane]));
            assert_lane(left.squared(), lane, MOST_LOOSE, value(a[lane]).pow(2));
        }
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn sums(rng: &mut StdRng) {
    for _ in 0..5_000 {
        let (a, b) = (edgy(rng, MOST_LOOSE), edgy(rng, MOST_LOOSE));
        let [left, right] = [a, b].map(|it| Loose(from_fn(|i| from_words(it.map(|limbs| limbs[i])))));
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
                assert_lane(got.loose(), lane, MOST_TIGHT, wanted);
            }
        }
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn canonical_forms(rng: &mut StdRng) {
    let mut multiples_of_p = [0; 3];
    for _ in 0..20_000 {
        let lanes = edgy(rng, MOST_TIGHT);
        let numbers = Tight::from_lanes(&lanes.map(Element));
        for (lane, limbs) in lanes.into_iter().enumerate() {
            let (got, wanted) = (numbers.canonical().lane(lane).0, value(limbs) % p());
            assert!(value(got) == wanted && got.iter().all(|limb| limb >> 51 == 0), "{limbs:?}");
            assert_eq!(numbers.is_odd() >> lane & 1 == 1, wanted.bit(0));
            assert_eq!(numbers.is_zero() >> lane & 1 == 1, wanted == BigUint::ZERO);
            multiples_of_p[usize::try_from(value(limbs) / p()).unwrap()] +=
                u32::from(wanted == BigUint::ZERO);
        }
    }
    assert!(!multiples_of_p.contains(&0), "0, p and 2p were not all tried: {multiples_of_p:?}");
}

/// One lane's point, in its canonical encoding.
#[target_feature(enable = "avx512f,avx512ifma")]
fn encode(points: &Points, lane: usize) -> CompressedEdwardsY {
    let [x, y, z, t] = [points.x, points.y, points.z, points.t].map(|it| value(it.tight().lane(lane).0));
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

#[target_feature(enable = "avx512f,avx512ifma")]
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
    let edges = (0..64).flat_map(|y| [0, 0x80].map(|sign| [spelled(y, 0, sign), spelled(!y, 0xff, !sign)]));
    let mut encodings: Vec<[u8; 32]> = edges.flatten().collect();
    encodings.extend(EIGHT_TORSION.map(|point| point.compress().0));
    encodings.extend((0..200).map(|_| rng.random::<[u8; 32]>()));
    for encoding in encodings {
        let wanted =
            CompressedEdwardsY(encoding).decompress().map(|point| [point, -point].map(|it| it.compress()));
        for place in 0..=2 * LANES {
            let mut group = vec![point(rng).compress().0; place + rng.random_range(1..4)];
            group[place] = encoding;
            let both = decode(&group).map(|all| Points::neutral().plus_or_minus([&all[place]; LANES], 0b10));
            assert_eq!(both.map(|both| [encode(&both, 0), encode(&both, 1)]), wanted, "{encoding:?}");
        }
    }
}

fn point(rng: &mut StdRng) -> EdwardsPoint {
    let multiple =
        if rng.random_ratio(1, 8) { Scalar::ZERO } else { Scalar::from_bytes_mod_order(rng.random()) };
    EdwardsPoint::mul_base(&multiple) + EIGHT_TORSION.choose(rng).unwrap()
}

/// Bytes in which digits are the largest or the least, and carries run far.
fn digits<const N: usize>(rng: &mut StdRng) -> [u8; N] {
    let edges = [0, 1, 0x08, 0x77, 0x78, 0x7f, 0x80, 0x81, 0x88, 0x89, 0xff];
    let (usual, odds) = (*edges.choose(rng).unwrap(), rng.random_range(1..40));
    from_fn(|_| match rng.random_range(0..odds) {
        0 => rng.random(),
        1 => *edges.choose(rng).unwrap(),
        _ => usual,
    })
}

#[target_feature(enable = "avx512f,avx512ifma")]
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

#[target_feature(enable = "avx512f,avx512ifma")]
fn hashes(rng: &mut StdRng) {
    for count in (0..=LANES).cycle().take(900) {
        let draw = |_| (digits::<128>(rng), *[32, 32, 32, 0, 31, 33, 64].choose(rng).unwrap());
        let drawn = Vec::from_iter((0..count).map(draw));
        let claims = Vec::from_iter(drawn.iter().map(|(bytes, length)| Claim {
            key: bytes.last_chunk().unwrap(),
            message: &bytes[40..][..*length],
            signature: bytes.first_chunk().unwrap(),
        }));
        for (Claim { key, message, signature }, got) in claims.iter().zip(challenges::of(&claims)) {
            assert_eq!(got, Sha512::digest([&signature[..32], &key[..], message].concat()).0);
        }
    }
}

#[test]
fn a_factor_is_the_librarys_sum_even_of_many_of_the_largest_products() {
    let rng = &mut StdRng::seed_from_u64(0);
    for count in (0..300).chain([70_000]) {
        let (mut factor, mut wanted) = (Factor::default(), Scalar::ZERO);
        for _ in 0..count {
            let (weight, long, short) = match count % 4 {
                0 => (u128::MAX, [0xff; 64], [0xff; 32]),
                _ => (u128::from_le_bytes(digits(rng)), digits(rng), digits(rng)),
            };
            factor.add(weight, &long);
            factor.add(weight, &short);
            wanted += Scalar::from(weight)
                * (Scalar::from_bytes_mod_order_wide(&long) + Scalar::from_bytes_mod_order(short));
        }
        assert_eq!(factor.reduced(), wanted, "{count} products");
    }
}
