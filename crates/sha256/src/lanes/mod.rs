//! One message in each lane of a vector.

pub mod avx2;
pub mod avx512;
