//! Proposals that are well formed and well signed, and that never come to anything: findings 2 and 13 of the first audits.
//!
//! For each of its rounds that is near enough to be heard of, it sends a header with the largest body that there
//! is, all junk. The height is wrong, so the block never links, and is never executed and found invalid. A node that
//! gathers or fetches no body while too many bytes wait then loses honest blocks too.

use bytes::Bytes;
use tessel_network::shards::Body;
use tessel_protocol::{Header, MAX_BODY_BYTES, Round, Time};
use tessel_replica::Output;

use super::{Hand, NEVER, Tactic, sent};

/// How far ahead a node takes shards.
const AHEAD_ROUNDS: u32 = 2;

#[derive(Default)]
pub struct Junk {
    /// It goes to everyone in place of a real block, or else only to the victims.
    is_for_all: bool,
    /// Made when first needed, since naming it is slow.
    body: Option<Body>,
    fed: Round,
}

impl Junk {
    pub fn for_all() -> Self {
        Self { is_for_all: true, ..Self::default() }
    }
}

impl Tactic for Junk {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        (!(self.is_for_all && sent(&output).is_some_and(|message| hand.is_own_block(message))))
            .then_some(output)
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let coming = self.fed.0.max(hand.round().0.saturating_sub(1)) + 1..=hand.round().0 + AHEAD_ROUNDS;
        for round in coming.map(Round) {
            if hand.leader(round) == hand.me
                && let Some(model) = hand.empty_child(hand.replica.status().justified, round)
            {
                let body = self.body.get_or_insert_with(|| {
                    Body::new(hand.chain.rules(), Bytes::from(vec![0xff; MAX_BODY_BYTES]))
                });
                let header = Header { height: model.height + 1, body: body.name(), ..model };
                let to = if self.is_for_all { hand.honest() } else { hand.victims() };
                hand.send(to, hand.propose_with(header, body.bytes().clone()));
                self.fed = round;
            }
        }
        NEVER
    }
}
