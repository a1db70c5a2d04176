//! Wallets' signatures that this node has verified for its pool, so that it need not do so again for their block.
//!
//! Whether a signature is valid depends on its bytes, its key and its message alone, and all three are compared. So
//! this changes how long a check takes, and never its verdict.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::{Address, Hash, TransferId, WalletSignature};

/// The most in one table, which then takes 2.7 MB. That is over a second's worth at 50,000 a second.
const GENERATION_CLAIMS: usize = 57_000;

pub(crate) type Claim = (Address, TransferId, WalletSignature);
/// Each claim's hash, by the start of its transfer's id, so that a claim that is not here is not even hashed.
type Generation = HashMap<[u8; 8], Hash>;

/// The newer generation, and the older, which is dropped when the newer is full.
#[derive(Default)]
pub(crate) struct VerifiedBefore(Mutex<[Generation; 2]>);

impl VerifiedBefore {
    pub fn remember(&self, claims: &[Claim]) {
        let entries: Vec<_> = claims.iter().map(|claim| (key(claim), hash(claim))).collect();
        let [newer, older] = &mut *self.lock();
        for (key, hash) in entries {
            if newer.len() == GENERATION_CLAIMS {
                *older = std::mem::take(newer);
            }
            newer.insert(key, hash);
        }
    }

    /// Those that are not remembered. The others are forgotten, since a transfer is seldom in two blocks.
    pub fn sift<'a>(&self, claims: &'a [Claim]) -> Vec<&'a Claim> {
        let mut generations = self.lock();
        let mut take = |claim| generations.iter_mut().find_map(|generation| generation.remove(&key(claim)));
        let found: Vec<_> = claims.iter().map(|claim| (claim, take(claim))).collect();
        drop(generations);
        let unknown =
            found.into_iter().filter(|(claim, found)| found.is_none_or(|found| found != hash(claim)));
        unknown.map(|(claim, _)| claim).collect()
    }

    fn lock(&self) -> MutexGuard<'_, [Generation; 2]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn key((_, id, _): &Claim) -> [u8; 8] {
    id.0.as_chunks().0[0]
}

fn hash(claim: &Claim) -> Hash {
    Hash::of("tessel/claim", claim)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(number: usize) -> Claim {
        (Address([1; 32]), TransferId(Hash::of("test", &number).0), WalletSignature([2; 64]))
    }

    #[test]
    fn only_the_very_same_claim_is_known() {
        let before = VerifiedBefore::default();
        let mut others = [claim(0); 3];
        (others[0].0.0[31], others[1].1.0[31], others[2].2.0[63]) = (0, !claim(0).1.0[31], 0);
        for other in others {
            before.remember(&[claim(0)]);
            assert_eq!(before.sift(&[other]), [&other]);
        }
        before.remember(&[claim(0)]);
        assert_eq!(before.sift(&[claim(1), claim(0)]), [&claim(1)]);
    }

    #[test]
    fn the_oldest_are_forgotten() {
        let (before, claims) =
            (VerifiedBefore::default(), Vec::from_iter((0..=2 * GENERATION_CLAIMS).map(claim)));
        before.remember(&claims);
        assert!(before.sift(&claims).into_iter().eq(&claims[..GENERATION_CLAIMS]));
    }
}
