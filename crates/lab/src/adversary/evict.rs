//! Any steward undoes the leader's head start: finding 12 of the first audits.
//!
//! As a slot starts, the best-ranked colluder among the next slot's stewards stands and previews no
//! parts. Nobody else has stood for that slot yet, so it is the one to follow. A node that follows only
//! one preview at a time then drops the parts that this slot's leader spread early, just before the
//! header names them. In all else the colluders are honest.

use tessel_protocol::Time;
use tessel_replica::Message;

use super::{Hand, Tactic, cue::Cue, hand::present};

pub struct Evict(Cue);

impl Evict {
    pub fn new() -> Self {
        Self(Cue::at(-400))
    }
}

impl Tactic for Evict {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(starting) = self.0.take(hand)
            && hand.best_ally(starting + 1) == Some(hand.me)
        {
            let (slot, parent) = (starting + 1, hand.replica.status().finalized);
            let opens = hand.moment(starting, 1);
            hand.send_to_arrive(opens, hand.others(), present(slot, starting));
            hand.send_to_arrive(
                opens + 1,
                hand.others(),
                Message::Preview { slot, parent, parts: Vec::new() },
            );
        }
        self.0.next(hand)
    }
}
