//! A sum of many points, each times a number, by Pippenger's bucket method.
//!
//! Numbers are written in signed digits. For each digit's place, a point goes into the bucket of its digit there, and the
//! buckets are then added up by their values. A pass does eight places at once, one in each lane. Each lane has
//! buckets of its own, so two lanes never meet in one.

use std::array::from_fn;

use curve25519_dalek::Scalar;

use super::LANES;
use super::buckets::Buckets;
use super::point::{Addend, Points};

/// From this many points on, digits of eight bits save more additions than their 128 buckets cost.
pub const MANY_POINTS: usize = 600;

/// One number's digits for one pass, the lowest first.
type Digits = [i16; LANES];

/// The sum, in every lane. `points` has one for each of `factors`, and then one for each of `weights`, which must be
/// below 2^127.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn of_products(points: &[Addend], factors: &[Scalar], weights: &[u128]) -> Points {
    assert_eq!(points.len(), factors.len() + weights.len());
    let bits = if points.len() < MANY_POINTS { 4 } else { 8 };
    // Weights are half as long, so the upper passes end after the factors.
    let mut passes = vec![Vec::new(); 256 / (LANES * bits)];
    factors.iter().for_each(|factor| write_digits(factor.as_bytes(), bits, &mut passes));
    weights.iter().for_each(|weight| write_digits(&weight.to_le_bytes(), bits, &mut passes));

    let mut by_lane = Points::neutral();
    for (done, digits) in passes.iter().rev().enumerate() {
        let shift = if done > 0 { LANES * bits } else { 0 };
        by_lane = by_lane.doubled(shift).plus(&pass(points, digits, bits));
    }
    let mut lanes = Buckets::new(LANES);
    lanes.put(&from_fn(|lane| lane), &by_lane);
    (0..LANES).rev().fold(Points::neutral(), |sum, lane| sum.doubled(bits).plus(&lanes.get(&[lane; LANES])))
}

/// Appends a little-endian number to as many passes as it reaches. Digits are above -2^(`bits` - 1), and at most
/// 2^(`bits` - 1). The number's top bit must be clear, so that the last digit carries nothing.
fn write_digits(number: &[u8], bits: usize, passes: &mut [Vec<Digits>]) {
    let mut carry = 0;
    // Eight digits of so many bits are so many bytes.
    for (bytes, pass) in number.chunks(bits).zip(passes) {
        let word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        pass.push(from_fn(|lane| {
            let digit = (word >> (lane * bits) & ((1 << bits) - 1)) as i16 + carry;
            carry = i16::from(digit > 1 << (bits - 1));
            digit - (carry << bits)
        }));
    }
    assert_eq!(carry, 0, "the number's top bit is set");
}

/// In each lane, the sum of the points times their digits for that lane.
#[target_feature(enable = "avx512f,avx512ifma")]
fn pass(points: &[Addend], digits: &[Digits], bits: usize) -> Points {
    let (largest, place) = (1 << (bits - 1), |digit: usize, lane: usize| LANES * digit + lane);
    // Those for the digit 0 are filled like the others, and never read.
    let mut buckets = Buckets::new(LANES * (largest + 1));
    for (point, digits) in points.iter().zip(digits) {
        let (mut places, mut negative) = ([0; LANES], 0);
        for (lane, digit) in digits.iter().enumerate() {
            places[lane] = place(digit.unsigned_abs().into(), lane);
            negative |= u8::from(digit.is_negative()) << lane;
        }
        buckets.put(&places, &buckets.get(&places).plus_or_minus(point, negative));
    }
    // A bucket stays in `running` from its own digit down, so it is counted that many times.
    let (mut running, mut sum) = (Points::neutral(), Points::neutral());
    for digit in (1..=largest).rev() {
        running = running.plus(&buckets.get(&from_fn(|lane| place(digit, lane))));
        sum = sum.plus(&running);
    }
    sum
}
