//! What a host must know of a message to put it in the right queue. Both hosts, the node and the
//! simulator, ask here.

use tessel_network::shards;
use tessel_network::transport::Purpose;
use tessel_protocol::{Chain, ValidatorId};

use crate::interface::{Input, Recipients};
use crate::message::Message;

impl Input {
    /// The peer that this came from, if it is a message.
    pub fn sender(&self) -> Option<ValidatorId> {
        match self {
            Self::Message { from, .. } => Some(*from),
            _ => None,
        }
    }
}

impl Message {
    /// Why this is sent `to` these peers. `heard` is the peer whose message the replica was handling, if any.
    pub fn purpose(&self, chain: &Chain, to: &Recipients, heard: Option<ValidatorId>) -> Purpose {
        match (self.bare(), to) {
            (Self::Lane(message), _) => message.purpose(),
            // A proposer hands out shards, and a node asks for what it lacks, without being prompted.
            (Self::Shard(_) | Self::Ask(_), Recipients::One(peer)) if heard != Some(*peer) => Purpose::Own,
            (_, Recipients::One(_)) => Purpose::Answer,
            (Self::Shard(shard), _) => {
                Purpose::Relay { proposer: shard.proposer, over: shards::spread_time(chain, &shard.body) }
            }
            (Self::Proposal { .. }, _) => Purpose::Header,
            _ => Purpose::Own,
        }
    }
}
