//! Surrounds each of its finalize votes, and commits no other offence. A node records only an
//! offender's first, and that of `double_vote` is nearly always a double vote.

use tessel_consensus::Signal;
use tessel_protocol::Vote;
use tessel_replica::{Message, Output};

use super::{Hand, Tactic, sent};

/// The surrounding vote's target is so far ahead that no other vote of the run has its round.
const AHEAD_ROUNDS: u32 = 1_000_000;

pub struct SurroundVote;

impl Tactic for SurroundVote {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        if let Some(Message::Signal { signal: Signal::Vote { vote, again: false, .. }, .. }) = sent(&output)
            && vote.is_finalize()
        {
            let target = hand.invent(vote.target().round + AHEAD_ROUNDS);
            let surrounding = hand.vote(Vote::Justify { source: hand.chain.origin(), target }, false);
            hand.send(hand.recipients(&output), surrounding);
        }
        Some(output)
    }
}
