//! One validator brings back all-to-all: finding 10 of the first audits.
//!
//! It sends one vote of each kind for each coming slot to everyone, and not just to the stewards. That
//! is no offence. If whoever has counted a vote announces the certificate, everyone tells everyone.

use tessel_protocol::{Time, Vote};

use super::{Hand, Tactic, cue::Cue};

pub struct Amplify(Cue);

impl Amplify {
    pub fn new() -> Self {
        Self(Cue::at(-3_000))
    }
}

impl Tactic for Amplify {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(slot) = self.0.take(hand) {
            let (source, target) = (hand.invent(slot - 1), hand.invent(slot));
            for vote in [Vote::Justify { source, target }, Vote::Finalize { target }] {
                hand.send(hand.others(), hand.vote(vote, false));
            }
        }
        self.0.next(hand)
    }
}
