//! Where keys, salts, nonces and tokens come from.

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng};

/// A value that nobody can foresee, from 256 bits that the operating system gives for this one call.
///
/// Use `rand::random` only for what anyone may know. Its generator lives in the process, so each forked child, and each copy
/// of a virtual machine that is restored with its memory, draws the same again.
pub fn new_secret<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    StdRng::try_from_rng(&mut SysRng).expect("the operating system gives random bytes").random()
}
