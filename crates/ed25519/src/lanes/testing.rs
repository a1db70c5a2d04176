//! What the tests of several modules share.

use std::array::from_fn;
use std::io::{Write, stderr};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub fn if_supported(is_supported: bool, test: impl FnOnce(&mut StdRng)) {
    if is_supported {
        return test(&mut StdRng::seed_from_u64(0));
    }
    // Written directly, since the test harness would hide it otherwise.
    let name = std::thread::current().name().map(String::from).unwrap_or_default();
    writeln!(stderr(), "NOT RUN: {name}, for want of its instructions").unwrap();
}

/// Bytes in which digits are the largest or the least, and carries run far.
pub fn digits<const N: usize>(rng: &mut StdRng) -> [u8; N] {
    let edges = [0, 1, 0x08, 0x77, 0x78, 0x7f, 0x80, 0x81, 0x88, 0x89, 0xff];
    let (usual, odds) = (*edges.choose(rng).unwrap(), rng.random_range(1..40));
    from_fn(|_| match rng.random_range(0..odds) {
        0 => rng.random(),
        1 => *edges.choose(rng).unwrap(),
        _ => usual,
    })
}
