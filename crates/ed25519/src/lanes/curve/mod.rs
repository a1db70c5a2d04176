//! Points in eight lanes, over the `field` of whichever module includes this one.
//!
//! That module also defines `vectorized!`, which builds functions for its instructions.

mod decoding;
mod point;
mod sum;

use super::field;
use crate::lanes::Equation;

vectorized! {
    pub fn holds(Equation { points, factors, weights }: Equation) -> bool {
        let Some(points) = decoding::decode(&points) else { return false };
        sum::of_products(&points, &factors, &weights).doubled(3).is_neutral() == u8::MAX
    }
}

#[cfg(test)]
mod tests;
