//! A sum of many points, each times a number, by Pippenger's bucket method.
//!
//! Numbers are written in signed digits, and a pass does eight places at once, one in each lane. A lane sorts the
//! points by the size of their digit at its place, and adds them up from the largest down. It notes that running sum
//! after each size. A point is then in as many of the notes as its digit says, so their sum is the lane's.

use std::array::from_fn;

use curve25519_dalek::Scalar;

use super::point::{Addend, Points};
use crate::lanes::LANES;

/// From this many points on, digits of eight bits save more additions than their 128 notes cost.
pub const MANY_POINTS: usize = 180;

/// One number's digits for one pass, the lowest first.
type Digits = [i16; LANES];

vectorized! {
    /// The sum, in every lane. `points` has one for each of `factors`, and then one for each of `weights`, which must be
    /// below 2^127.
    pub fn of_products(points: &[Addend], factors: &[Scalar], weights: &[u128]) -> Points {
        assert_eq!(points.len(), factors.len() + weights.len());
        let bits = if points.len() < MANY_POINTS { 4 } else { 8 };
        let factors =
            Vec::from_iter(factors.iter().map(|factor| biased(factor.as_bytes().as_chunks().0, bits)));
        let weights = Vec::from_iter(weights.iter().map(|weight| biased(&[weight.to_le_bytes()], bits)));

        let (mut by_lane, mut notes) = (Points::neutral(), vec![Points::neutral(); 1 << (bits - 1)]);
        for (done, first) in (0..256).step_by(LANES * bits).rev().enumerate() {
            // Weights are half as long, so the upper passes end after the factors.
            let numbers = factors.iter().chain(&weights[..if first < 128 { weights.len() } else { 0 }]);
            let digits =
                Vec::from_iter(numbers.map(|number| digits(number[first / 128] >> (first % 128), bits)));
            let shift = if done > 0 { LANES * bits } else { 0 };
            by_lane = by_lane.doubled(shift).plus(&pass(points, &digits, &mut notes));
        }
        (0..LANES).rev().fold(Points::neutral(), |sum, lane| sum.doubled(bits).plus(&by_lane.spread(lane)))
    }
}

/// A little-endian number with 2^(`bits` - 1) - 1 added at each place. If that is taken off each digit again, they spell
/// the number, and none is larger than 2^(`bits` - 1) either way. The top bit must be clear, so that nothing is carried out.
fn biased(halves: &[[u8; 16]], bits: usize) -> [u128; 2] {
    let bias = u128::from_le_bytes([if bits == 4 { 0x77 } else { 0x7f }; 16]);
    let (mut sum, mut carry) = ([0; 2], false);
    for (sum, half) in sum.iter_mut().zip(halves) {
        (*sum, carry) = u128::from_le_bytes(*half).carrying_add(bias, carry);
    }
    assert!(!carry, "the number's top bit is set");
    sum
}

/// The lowest digits of a biased number.
#[inline]
fn digits(biased: u128, bits: usize) -> Digits {
    from_fn(|lane| (biased as u64 >> (lane * bits) & ((1 << bits) - 1)) as i16 - ((1 << (bits - 1)) - 1))
}

vectorized! {
    /// In each lane, the sum of the points times their digits for that lane. There is a note for each size of digit but 0.
    fn pass(points: &[Addend], digits: &[Digits], notes: &mut [Points]) -> Points {
        let largest = notes.len();
        // A counting sort. Each of these is first a count, then where its size begins, and at last where it ends.
        let mut ends = vec![[0u32; LANES]; largest + 1];
        let rank = |digit: i16| largest - usize::from(digit.unsigned_abs());
        for digits in digits {
            (0..LANES).for_each(|lane| ends[rank(digits[lane])][lane] += 1);
        }
        ends.iter_mut().fold([0; LANES], |begins, counts| {
            let counts = std::mem::replace(counts, begins);
            from_fn(|lane| begins[lane] + counts[lane])
        });
        // Twice a point's place, plus one if it is subtracted.
        let mut steps = vec![[0; LANES]; digits.len()];
        for (place, digits) in (0u32..).zip(digits) {
            for (lane, &digit) in digits.iter().enumerate() {
                let end = &mut ends[rank(digit)][lane];
                steps[*end as usize][lane] = 2 * place + u32::from(digit < 0);
                *end += 1;
            }
        }

        // Points with the digit 0 come last, and are in no note.
        let mut noting = vec![0u8; steps.len() + 1];
        for ends in &ends[..largest] {
            (0..LANES).for_each(|lane| noting[ends[lane] as usize] |= 1 << lane);
        }
        let (mut running, mut noted) = (Points::neutral(), [0; LANES]);
        for (done, mut lanes) in noting.into_iter().enumerate() {
            while lanes != 0 {
                let lane = lanes.trailing_zeros() as usize;
                notes[noted[lane]].copy_lane(lane, &running);
                noted[lane] += 1;
                lanes ^= u8::from(noted[lane] == largest || ends[noted[lane]][lane] as usize > done) << lane;
            }
            let Some(step) = steps.get(done) else { break };
            let (mut addends, mut negative) = ([&points[0]; LANES], 0);
            for (lane, &entry) in step.iter().enumerate() {
                addends[lane] = &points[entry as usize / 2];
                negative |= (entry as u8 % 2) << lane;
            }
            running = running.plus_or_minus(addends, negative);
        }
        notes[1..].iter().fold(notes[0], |sum, note| sum.plus(note))
    }
}
