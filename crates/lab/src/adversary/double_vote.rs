//! Votes for every block that it sees, and sends half of the collectors a vote that conflicts with its own.

use rand::RngExt;
use tessel_consensus::Signal;
use tessel_protocol::{ValidatorId, Vote};
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, sent};

pub struct DoubleVote;

impl Tactic for DoubleVote {
    fn hear(&mut self, hand: &mut Hand, _from: ValidatorId, message: &Message) {
        if let Message::Proposal { proposal, .. } = message {
            let collectors = hand.collectors(proposal.header.round);
            hand.send(collectors, hand.vote(proposal.header.link(), false));
        }
    }

    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        if let Some(Message::Signal { signal: Signal::Vote { vote, again: false, .. }, .. }) = sent(&output) {
            let target = hand.invent(vote.target().round);
            let conflicting = match *vote {
                Vote::Finalize { .. } if hand.rng.random() => Vote::Finalize { target },
                // S5: a link from the genesis that jumps over this round surrounds the vote.
                Vote::Finalize { .. } => {
                    Vote::Justify { source: hand.chain.origin(), target: hand.invent(target.round + 1) }
                }
                Vote::Justify { source, .. } => Vote::Justify { source, target },
            };
            let half = hand.recipients(&output).into_iter().step_by(2).collect();
            hand.send(half, hand.vote(conflicting, false));
        }
        Some(output)
    }
}
