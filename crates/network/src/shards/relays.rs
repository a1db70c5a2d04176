//! Who relays which shard.
//!
//! The validators are shuffled afresh for each body, and shards are dealt round that order, so no
//! relay gets two more than another. A fixed stride would be simpler, but failures come in runs (a
//! region, a host), and some strides put all of a small body's relays in one run.

use tessel_protocol::{BodyRef, Chain, Hash, Round, ValidatorId};

/// A shuffle that is read one position at a time, since a relay only asks about its own shard: a
/// Feistel network, applied again until its output is a validator's number.
pub(super) struct Relays {
    seed: Hash,
    validators: u32,
}

impl Relays {
    pub fn new(chain: &Chain, round: Round, proposer: ValidatorId, body: &BodyRef) -> Self {
        let seed = Hash::of("tessel/relays", &(chain.id(), round, proposer, body));
        Self { seed, validators: chain.size() as u32 }
    }

    pub fn of(&self, index: u16) -> ValidatorId {
        let mut position = self.permute(u32::from(index) % self.validators);
        while position >= self.validators {
            position = self.permute(position);
        }
        ValidatorId(position as u16)
    }

    fn permute(&self, position: u32) -> u32 {
        let half = self.validators.next_power_of_two().ilog2().div_ceil(2).max(2);
        let mask = (1 << half) - 1;
        let round = |(left, right): (u32, u32), key: &[u8; 4]| {
            (right, left ^ (mix(right ^ u32::from_le_bytes(*key)) & mask))
        };
        let (left, right) = self.seed.0.as_chunks().0.iter().fold((position >> half, position & mask), round);
        left << half | right
    }
}

/// The finalizer of MurmurHash3. The shuffle need only be even, not secret.
fn mix(mut x: u32) -> u32 {
    x = (x ^ x >> 16).wrapping_mul(0x85eb_ca6b);
    x = (x ^ x >> 13).wrapping_mul(0xc2b2_ae35);
    x ^ x >> 16
}
