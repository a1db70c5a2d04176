//! The traffic and the stopwatch that benchmarks share.

use std::time::Instant;

use tessel_protocol::Hash;

pub const WALLETS: u32 = 400_000;

/// A wallet whose rank is Zipf-distributed, scattered over the account numbers.
pub fn wallet(purpose: &str, draw: (u32, u32)) -> u32 {
    wallet_among(WALLETS, purpose, draw)
}

pub fn wallet_among(wallets: u32, purpose: &str, draw: (u32, u32)) -> u32 {
    let hash = Hash::of(purpose, &draw).0;
    let uniform = f64::from(u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]])) / f64::from(u32::MAX);
    (f64::from(wallets).powf(uniform) as u64 * 104_729 % u64::from(wallets)) as u32
}

pub fn timed<T>(times: &mut Vec<f64>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    times.push(start.elapsed().as_secs_f64() * 1_000.0);
    result
}
