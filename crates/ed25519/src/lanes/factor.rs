//! A sum of products modulo the group's order, which is reduced only once.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

/// A sum is cut at this word, and what is above comes down by one multiplication.
const LOW_WORDS: usize = 7;

/// 2^448 modulo the order.
static AT_THE_CUT: LazyLock<[u8; 32]> = LazyLock::new(|| {
    Scalar::from_bytes_mod_order_wide(&std::array::from_fn(|at| u8::from(at == 8 * LOW_WORDS))).to_bytes()
});

/// Little-endian. A product is below 2^640, so there is room for 2^64 of them.
#[derive(Clone, Default)]
pub struct Factor([u64; LOW_WORDS + 4]);

impl Factor {
    /// Adds `weight` times a little-endian number of up to 64 bytes.
    #[inline]
    pub fn add<const BYTES: usize>(&mut self, weight: u128, number: &[u8; BYTES]) {
        const { assert!(BYTES <= 64 && BYTES.is_multiple_of(8)) };
        add_product(&mut self.0, weight as u64, number);
        add_product(&mut self.0[1..], (weight >> 64) as u64, number);
    }

    pub fn reduced(&self) -> Scalar {
        // This stays below 2^448 + 2^256 * 2^253.
        let (mut sum, at_the_cut) = ([0; 8], &*AT_THE_CUT);
        sum[..LOW_WORDS].copy_from_slice(&self.0[..LOW_WORDS]);
        for (place, &word) in self.0[LOW_WORDS..].iter().enumerate() {
            add_product(&mut sum[place..], word, at_the_cut);
        }
        Scalar::from_bytes_mod_order_wide(&bytemuck::cast(sum.map(u64::to_le_bytes)))
    }
}

#[inline(always)]
fn add_product(sum: &mut [u64], times: u64, number: &[u8]) {
    let mut carry = 0;
    for (place, word) in sum.iter_mut().enumerate() {
        let other = number.as_chunks().0.get(place).copied().map_or(0, u64::from_le_bytes);
        (*word, carry) = times.carrying_mul_add(other, *word, carry);
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::lanes::testing::digits;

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
}
