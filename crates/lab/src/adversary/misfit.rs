//! A proposer of bad blocks: shards that each prove their place and yet do not fit together, a body
//! that is not transfers, or a header that claims the wrong state or the wrong transfers.

use bytes::Bytes;
use rand::RngExt;
use tessel_network::shards::{self, Shard};
use tessel_protocol::{BodyRef, Header, merkle};
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, instead};

/// Enough for several different sets of shards to rebuild it.
const BODY_BYTES: usize = 4_000;

#[derive(Default)]
pub struct Misfit {
    proposals: usize,
}

impl Tactic for Misfit {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let Some(mut header) = hand.own_header(&output) else { return Some(output) };
        self.proposals += 1;
        match (self.proposals + hand.me.index()) % 3 {
            0 => header.body = spread_noise(hand, &header, true),
            1 => header.body = spread_noise(hand, &header, false),
            _ if (self.proposals - 1) % 6 < 3 => header.state.burned += 1,
            _ => header.transfers_root.0[0] ^= 1,
        }
        instead(output, hand.propose(header))
    }
}

/// Sends everyone the shards of random bytes. Unless they `fit`, one is changed before they are committed to.
fn spread_noise(hand: &mut Hand, header: &Header, fit: bool) -> BodyRef {
    let noise: Vec<u8> = (0..BODY_BYTES).map(|_| hand.rng.random()).collect();
    let (mut body, mut shards) = shards::encode(&hand.chain, header.round, hand.me, &noise);
    if let Some(first) = shards.first_mut().filter(|_| !fit) {
        first.data = first.data.iter().map(|byte| !byte).collect();
    }
    let tree = merkle::Tree::new(shards.iter().map(|shard| merkle::leaf(&[&shard.data])).collect());
    body.root = tree.root();
    for shard in shards {
        let path: Bytes = tree.path(shard.index.into()).iter().flat_map(|hash| hash.0).collect();
        hand.send(hand.others(), Message::Shard(Shard { body, path, ..shard }));
    }
    body
}
