//! False voters. Collectors tell those who lack a withheld block who has voted for it, and it is asked of them.

use tessel_protocol::{Round, Time};
use tessel_replica::{Message, Request};

use super::tactics;
use crate::adversary::{Hand, NEVER, Tactic};

/// By then the honest collectors have named the true voters.
const LAST_WORD_MS: u64 = 120;

#[derive(Default)]
pub struct Mislead {
    entered: Round,
}

impl Tactic for Mislead {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let round = hand.round();
        if std::mem::replace(&mut self.entered, round) == round || !tactics(hand, round).mislead {
            return NEVER;
        }
        let round = round - 1;
        if hand.colludes(hand.leader(round)) && hand.collectors(round).contains(&hand.me) {
            let voters = hand.chain.members().set_of(hand.allies());
            let arrival = hand.now + hand.chain.scaled(LAST_WORD_MS);
            hand.send_to_arrive(arrival, hand.honest(), Message::Ask(Request::Fetch { round, voters }));
        }
        NEVER
    }
}
