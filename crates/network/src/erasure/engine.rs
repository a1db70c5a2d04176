//! The quickest arithmetic that this processor has, less the library's fixed cost for each decoding.
//!
//! That evaluates the polynomial that locates the missing pieces at all 65,536 points of the field, which takes longer
//! than all the rest for a part of a body. The decoder reads only the points of the code's own pieces.

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};

/// Evaluating point by point takes quadratic time, so with more points the library is quicker.
const MOST_POINTS: usize = 512;

pub(super) struct SmallCodes(Box<dyn Engine>);

impl Default for SmallCodes {
    fn default() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = super::affine::Affine::new() {
            return Self(Box::new(engine));
        }
        Self(Box::new(DefaultEngine::new()))
    }
}

impl Engine for SmallCodes {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        self.0.fft(data, pos, size, truncated, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        self.0.ifft(data, pos, size, truncated, skew);
    }

    fn mul(&self, x: &mut [[u8; 64]], log_m: GfElement) {
        self.0.mul(x, log_m);
    }

    /// Gives each point the logarithm of the product of its differences from the missing ones, which are marked 1.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        // The product over all points is 1. So where nearly all count as missing, the others give its inverse.
        let is_inverse = erasures[GF_ORDER - 1] == 1;
        let points = match is_inverse {
            true => erasures.iter().rposition(|&mark| mark == 0).map_or(0, |last| last + 1),
            false => truncated_size,
        };
        if points > MOST_POINTS {
            return DefaultEngine::eval_poly(erasures, truncated_size);
        }
        let roots = Vec::from_iter((0..points).filter(|&point| (erasures[point] == 0) == is_inverse));
        let (logs, modulus) = (&tables::get_exp_log().log, u32::from(GF_MODULUS));
        for (point, value) in erasures[..points].iter_mut().enumerate() {
            // The table has the modulus for the logarithm of zero, so a root adds nothing at its own point.
            let sum =
                roots.iter().map(|root| u32::from(logs[(point ^ root) % GF_ORDER])).sum::<u32>() % modulus;
            *value = if is_inverse { modulus - sum } else { sum } as GfElement;
        }
    }
}
