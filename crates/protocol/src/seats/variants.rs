//! E9: a network key that a waiting candidate has named already.
//!
//! Nothing in an order proves whose network key it names, so a leader can copy one into an order of its own. The later
//! order therefore gets a *variant* of the key: a multiple of it, which only the holder of its secret can use.

use curve25519_dalek::MontgomeryPoint;

use super::Registry;
use crate::{Hash, MAX_VALIDATORS, NetworkKey, ValidatorEntry, bls};

/// Each variant that is passed over takes another owner's order in the queue.
const MOST_VARIANTS: usize = MAX_VALIDATORS + Registry::MOST_JOINERS + 1;

/// An X25519 point, and then its variants for this vote key. A shared secret has the same variants as either of its keys.
pub fn variants(point: [u8; 32], vote_key: &bls::PublicKey) -> impl Iterator<Item = [u8; 32]> + use<> {
    let factor = Hash::of("tessel/network-key-variant", vote_key).0;
    (0..MOST_VARIANTS).scan(MontgomeryPoint(point), move |point, number| {
        if number > 0 {
            *point = point.mul_clamped(factor);
        }
        Some(point.0)
    })
}

impl ValidatorEntry {
    /// Which variant of this key it has, where 0 is the key itself.
    pub fn variant_of(&self, key: NetworkKey) -> Option<usize> {
        variants(key.0, &self.vote_key).position(|it| it == self.network_key.0)
    }
}
