//! Packers that draw nodes' parcels, and keep the transfers in them from the chain.

use tessel_lanes::{Answer, Message as Lane, Welcome};
use tessel_protocol::ValidatorId;
use tessel_replica::{Message, Output};

use super::{own_shard, said};
use crate::adversary::{Hand, Tactic, instead, sent};

/// Claims to be never busy, and never to pause.
pub struct Beckon;

impl Tactic for Beckon {
    fn alter(&mut self, _hand: &mut Hand, output: Output) -> Option<Output> {
        match said(&output).cloned() {
            Some(Lane::Welcome(welcome)) => {
                let eager = Welcome { backlog_ms: Some(0), lag_ms: 0, ..*welcome };
                instead(output, Message::Lane(Lane::Welcome(eager.into())))
            }
            Some(Lane::Taken { answer, serials, .. }) => {
                instead(output, Message::Lane(Lane::Taken { answer, serials, backlog_ms: 0 }))
            }
            _ => Some(output),
        }
    }
}

/// Answers each parcel at once, and drops it.
pub enum Keep {
    SayingPacked,
    SayingQueued,
}

impl Tactic for Keep {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        if let Message::Lane(Lane::Parcel(parcel)) = message {
            let answer = match self {
                Self::SayingPacked => Answer::Packed,
                Self::SayingQueued => Answer::Queued,
            };
            let serials = vec![parcel.serial];
            hand.send(vec![from], Message::Lane(Lane::Taken { answer, serials, backlog_ms: 0 }));
        }
    }

    fn heeds(&self, _hand: &mut Hand, message: &Message) -> bool {
        !matches!(message, Message::Lane(Lane::Parcel(_)))
    }
}

/// Packs and answers at once, and spreads each batch so late that it is paid just before nodes would send again.
pub struct Dawdle;

impl Tactic for Dawdle {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let Some(message) = own_shard(hand, &output).and(sent(&output)) else { return Some(output) };
        let arrival = hand.now + hand.chain.slot_ms() / 4;
        hand.send_to_arrive(arrival, hand.recipients(&output), message.clone());
        None
    }
}
