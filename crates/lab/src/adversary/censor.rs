//! Takes transfers from clients and peers, and neither forwards, spreads nor proposes any. Its blocks are
//! valid and on time, so no rule objects.

use tessel_lanes::Message as Lane;
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, instead, sent};

pub struct Censor;

impl Tactic for Censor {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        if let Some(header) = hand.own_header(&output) {
            return instead(output, hand.propose(hand.emptied(&header)));
        }
        let censored = |message: &Message| match message {
            Message::Lane(Lane::Parcel(_)) => true,
            Message::Lane(Lane::Deal(shard) | Lane::Shard(shard) | Lane::Repair(shard)) => {
                shard.label.id.packer == hand.me
            }
            _ => hand.is_own_block(message),
        };
        (!matches!(output, Output::Forward { .. }) && !sent(&output).is_some_and(censored)).then_some(output)
    }
}
