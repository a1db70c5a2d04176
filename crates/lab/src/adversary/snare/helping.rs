//! An ally's round: it carries its share of the body to the chosen few, and votes if that is to be seen.

use std::sync::Arc;

use tessel_protocol::{Header, Round, ValidatorId, Vote};
use tessel_replica::{Message, Output, Recipients};

use super::reigning::is_served;
use super::{holders, tactics};
use crate::adversary::{Hand, Tactic};
use crate::scenario::tactics::{Keeps, Reveal};

#[derive(Default)]
pub struct Help {
    holders: (Round, Vec<ValidatorId>),
}

impl Tactic for Help {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        match message {
            _ if !hand.is_ally(from) || is_served(hand, hand.round()) => {}
            Message::Proposal { proposal, .. } if proposal.header.proposer == from => {
                vote(hand, &proposal.header)
            }
            Message::Shard(shard) if shard.proposer == from => {
                if self.holders.0 != shard.round {
                    self.holders = (shard.round, holders(hand, shard.round));
                }
                // One by one, since the outbox spreads a shard for many over time, as a relay's.
                let message = Arc::new(message.clone());
                for &holder in &self.holders.1 {
                    hand.emit(Output::Send { to: Recipients::One(holder), message: Arc::clone(&message) });
                }
            }
            _ => {}
        }
    }
}

/// A finalize vote, and the keep vote that it needs, can wait at the collectors until the honest validators' come.
pub(super) fn vote(hand: &mut Hand, header: &Header) {
    let tactics = tactics(hand, header.round);
    let justify = (tactics.reveal == Reveal::AtOnce).then(|| header.link());
    let finalize = tactics.finalize.then(|| Vote::Finalize { target: header.checkpoint() });
    for vote in justify.into_iter().chain(finalize) {
        hand.send(hand.collectors(header.round), hand.vote(vote, false));
    }
    if tactics.finalize && tactics.keeps == Keeps::Withheld {
        hand.send(hand.collectors(header.round), hand.keep(header.round));
    }
}
