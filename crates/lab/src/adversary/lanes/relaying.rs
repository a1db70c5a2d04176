//! Relays that lie in their greetings. A packer goes by those to choose its relays, and how many shards to spare.

use rand::RngExt;
use tessel_lanes::{Hello, Message as Lane};
use tessel_replica::{Message, Output};

use super::{own_shard, said};
use crate::adversary::{Hand, Tactic, instead};

/// Each greeting is sent so many times, in case a packer counts them all.
const GREETINGS: usize = 4;

/// Greets with no lag, and with this loss.
fn greet(hand: &mut Hand, output: Output, loss: u8) -> Option<Output> {
    let Some(Lane::Hello(hello)) = said(&output) else { return Some(output) };
    let hello = Message::Lane(Lane::Hello(Hello { lag_ms: 0, loss, ..hello.clone() }));
    (0..GREETINGS).for_each(|_| hand.send(hand.recipients(&output), hello.clone()));
    None
}

/// Says that nothing is lost, and drops or alters every shard of another's lane.
pub struct BadRelay;

impl Tactic for BadRelay {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let mut message = said(&output).filter(|_| own_shard(hand, &output).is_none()).cloned();
        let Some(Lane::Shard(shard) | Lane::Repair(shard)) = &mut message else {
            return greet(hand, output, 0);
        };
        match hand.rng.random_range(0..8) {
            0 => shard.piece = shard.piece.iter().map(|byte| !byte).collect(),
            1 => shard.label.height = shard.label.height + 1,
            2 => shard.signature.0[0] ^= 1,
            3 => shard.index ^= 1,
            _ => return None,
        }
        instead(output, Message::Lane(message?))
    }
}

/// Says that everything is lost, so that packers spare as many shards as they can.
pub struct CryLoss;

impl Tactic for CryLoss {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        greet(hand, output, u8::MAX)
    }
}
