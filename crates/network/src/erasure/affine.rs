//! The library's transforms, for processors with AVX-512 and GFNI. They give the same bytes.
//!
//! To multiply by a constant is linear in an element's sixteen bits, and GFNI applies a matrix of bits to every byte. A
//! chunk has the low bytes of 32 elements and then their high bytes, so two such instructions multiply all of it.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::sync::LazyLock;

use bytemuck::cast;
use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};

/// What a product's low byte gets from the low byte and its high byte from the high, and then each from the other.
type Matrices = [u64; 4];

/// Those of each low byte of a factor, and of each high byte. They are linear in the factor too.
static BY_BYTE: LazyLock<[[Matrices; 256]; 2]> =
    LazyLock::new(|| [0, 8].map(|shift| from_fn(|byte| matrices((byte as GfElement) << shift))));

fn matrices(factor: GfElement) -> Matrices {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    let columns: [_; 16] = from_fn(|bit| tables::mul(factor, log[1 << bit], exp, log));
    // The instruction takes the row for a result's highest bit first.
    let row =
        |out: usize, first: usize| (0..8).map(|bit| ((columns[first + bit] >> out) as u8 & 1) << bit).sum();
    [(0, 0), (8, 8), (0, 8), (8, 0)]
        .map(|(out, first)| u64::from_be_bytes(from_fn(|bit| row(out + bit, first))))
}

/// It exists only on a processor with the features.
pub struct Affine(());

impl Affine {
    pub fn new() -> Option<Self> {
        let has_avx512 = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
        (has_avx512 && is_x86_feature_detected!("gfni")).then_some(Self(()))
    }
}

#[expect(unsafe_code, reason = "they are safe functions, and the processor has the features that they need")]
impl Engine for Affine {
    fn fft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        unsafe { transform::<false>(data, pos, size, truncated, skew) }
    }

    fn ifft(&self, data: &mut ShardsRefMut, pos: usize, size: usize, truncated: usize, skew: usize) {
        unsafe { transform::<true>(data, pos, size, truncated, skew) }
    }

    fn mul(&self, chunks: &mut [[u8; 64]], log: GfElement) {
        unsafe { multiply(chunks, log) }
    }
}

/// Transforms `size` pieces from `first` on, of which only so many `matter`. Each half is finished before the other
/// is begun, so that most steps find their pieces in the processor's cache.
#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn transform<const IS_INVERSE: bool>(
    data: &mut ShardsRefMut,
    first: usize,
    size: usize,
    matter: usize,
    skew: usize,
) {
    let half = size / 2;
    if half == 0 || matter == 0 {
        return;
    }
    let halves = |data: &mut ShardsRefMut| {
        transform::<IS_INVERSE>(data, first, half, matter, skew);
        transform::<IS_INVERSE>(data, first + half, half, matter.saturating_sub(half), skew + half);
    };
    if IS_INVERSE {
        halves(data);
    }
    // In this table the modulus stands for the logarithm of zero.
    let log = tables::get_skew()[skew + half - 1];
    let factor = Factor::of(if log == GF_MODULUS { 0 } else { tables::get_exp_log().exp[usize::from(log)] });
    for place in first..first + half {
        let (left, right) = data.dist2_mut(place, half);
        for (left, right) in left.iter_mut().zip(right) {
            let (mut x, mut y): (__m512i, __m512i) = (cast(*left), cast(*right));
            if IS_INVERSE {
                y = _mm512_xor_si512(x, y);
                x = _mm512_xor_si512(x, factor.times(y));
            } else {
                x = _mm512_xor_si512(x, factor.times(y));
                y = _mm512_xor_si512(x, y);
            }
            (*left, *right) = (cast(x), cast(y));
        }
    }
    if !IS_INVERSE {
        halves(data);
    }
}

#[target_feature(enable = "avx512f,avx512bw,gfni")]
fn multiply(chunks: &mut [[u8; 64]], log: GfElement) {
    let factor = Factor::of(tables::get_exp_log().exp[usize::from(log)]);
    for chunk in chunks {
        *chunk = cast(factor.times(cast(*chunk)));
    }
}

struct Factor {
    straight: __m512i,
    crossed: __m512i,
}

impl Factor {
    #[inline]
    fn of(factor: GfElement) -> Self {
        let ([low, high], by_byte) = (factor.to_le_bytes().map(usize::from), &*BY_BYTE);
        let [a, b, c, d] = from_fn(|which| [by_byte[0][low][which] ^ by_byte[1][high][which]; 4]);
        Self { straight: cast([a, b]), crossed: cast([c, d]) }
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    #[inline]
    fn times(&self, chunk: __m512i) -> __m512i {
        let exchanged = _mm512_shuffle_i64x2::<0b01_00_11_10>(chunk, chunk);
        _mm512_xor_si512(
            _mm512_gf2p8affine_epi64_epi8::<0>(chunk, self.straight),
            _mm512_gf2p8affine_epi64_epi8::<0>(exchanged, self.crossed),
        )
    }
}
