//! Who relays which shard, and to whom. The proposer decides, within a bound that each relay enforces.
//!
//! The code is dealt evenly among the validators that are up, but at first only the quorum nearest to the
//! proposer gets its part. Shards that go by the farthest third come too late to be of use, unless others are lost.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;
use tessel_protocol::{BodyRef, Chain, ValidatorId};

use super::layout;

/// Shards of small bodies are cheap, and with more to spare a validator waits for fewer slow relays.
const LEAST_SPARE_SHARDS: usize = 48;
/// To send a shard to so many takes a relay 12 ms. Smaller parts would gain little.
const LEAST_PART_VALIDATORS: usize = 200;

/// Those to whom a relay sends a shard: the validators whose number leaves the remainder `part` when divided by `parts`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Audience {
    pub part: u8,
    pub parts: u8,
}

impl Audience {
    pub const EVERYONE: Self = Self { part: 0, parts: 1 };
    /// The shard is only for whoever gets it.
    pub const NOBODY: Self = Self { part: 0, parts: 0 };
    const MOST_PARTS: u8 = 4;

    pub fn includes(self, validator: ValidatorId) -> bool {
        validator.0.checked_rem(self.parts.into()) == Some(self.part.into())
    }

    pub(super) fn is_proper(self, chain: &Chain) -> bool {
        self.part < self.parts && self.parts <= most_parts(chain)
    }
}

fn most_parts(chain: &Chain) -> u8 {
    (chain.size() / LEAST_PART_VALIDATORS).clamp(1, Audience::MOST_PARTS.into()) as u8
}

/// A quorum, less the proposer, which has enough to send and relays nothing.
pub fn least_relays(chain: &Chain) -> usize {
    (chain.quorum() - 1).max(1)
}

/// The most shards of a body of this length that one relay sends to everyone. To a part, it sends that many times more.
pub(super) fn share(chain: &Chain, bytes: usize) -> usize {
    layout::code(chain.rules(), bytes).total.div_ceil(least_relays(chain))
}

/// One shard for one relay.
#[derive(Debug, Clone, Copy)]
pub struct Duty {
    pub relay: ValidatorId,
    pub index: u16,
    pub audience: Audience,
}

/// A body's duties, in the order in which they should leave.
#[derive(Debug)]
pub struct Deal {
    pub first: Vec<Duty>,
    /// For all other validators. With these too, the body survives the silence of any third.
    pub reserve: Vec<Duty>,
}

impl Deal {
    /// `present` are peers known to be up, nearest first. If they make no quorum with the proposer, everyone is dealt to at once.
    pub fn new(
        chain: &Chain,
        proposer: ValidatorId,
        body: &BodyRef,
        present: &[ValidatorId],
        rng: &mut impl Rng,
    ) -> Self {
        let peers: Vec<_> = chain.validators().filter(|&peer| peer != proposer).collect();
        let (near, up) = match present.get(..least_relays(chain)) {
            Some(near) => (near, present.len()),
            None => (&peers[..], peers.len().max(1)),
        };
        let is_near = chain.members().set_of(near.iter().copied());
        let others: Vec<_> = peers.iter().copied().filter(|&peer| !is_near.contains(peer)).collect();

        let code = layout::code(chain.rules(), body.size());
        let share_of = |relays: &[ValidatorId]| (code.total * relays.len()).div_ceil(up);
        let count = share_of(near).max(code.needed + LEAST_SPARE_SHARDS).min(code.total);
        // The proposer sends each shard once for each part, and then a relay sends it to its part.
        let datagrams = |&parts: &u8| count * usize::from(parts) + chain.size() / usize::from(parts);
        let parts = (1..=most_parts(chain)).min_by_key(datagrams).unwrap_or(1);

        let mut indices = (0..code.total as u16).cycle();
        let first = deal(indices.by_ref().take(count), parts, near, rng);
        Self { first, reserve: deal(indices.take(share_of(&others)), parts, &others, rng) }
    }
}

/// Deals round a shuffle, since failures come in runs: a region, or a host. The farthest relays are served first.
fn deal(
    indices: impl Iterator<Item = u16>,
    parts: u8,
    relays: &[ValidatorId],
    rng: &mut impl Rng,
) -> Vec<Duty> {
    let shuffled = rand::seq::index::sample(rng, relays.len(), relays.len()).into_vec();
    let shards = indices.flat_map(|index| (0..parts).map(move |part| (index, Audience { part, parts })));
    let mut dealt: Vec<_> = shuffled.into_iter().cycle().zip(shards).collect();
    dealt.sort_by_key(|&(rank, _)| std::cmp::Reverse(rank));
    dealt.into_iter().map(|(rank, (index, audience))| Duty { relay: relays[rank], index, audience }).collect()
}
