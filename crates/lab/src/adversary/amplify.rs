//! One validator brings back all-to-all: finding 10 of the first audits.
//!
//! It sends one vote of each kind for each coming round to everyone, and not just to the collectors. That
//! is no offence. If whoever has counted a vote announces the certificate, everyone tells everyone.

use tessel_protocol::{Round, Time, Vote};

use super::{Hand, NEVER, Tactic};

#[derive(Default)]
pub struct Amplify(Round);

impl Tactic for Amplify {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let round = hand.round() + 1;
        if std::mem::replace(&mut self.0, round) != round {
            let (source, target) = (hand.invent(round - 1), hand.invent(round));
            let votes = [Vote::Justify { source, target }, Vote::Finalize { target }];
            for message in votes.map(|vote| hand.vote(vote, false)).into_iter().chain([hand.skip(round)]) {
                hand.send(hand.others(), message);
            }
        }
        NEVER
    }
}
