//! Junk crowds out an honest leader's block: finding 13 of the first audits.
//!
//! Each colluding steward sends everyone a full block of junk, which waits for ever to be
//! executed. A colluder that leads stands as usual and never proposes, so that no final block sweeps
//! the junk away. A node that gathers no new body while too many bytes wait then loses the next honest
//! leader's block as well, and the junk grows on.

use tessel_protocol::Time;
use tessel_replica::Output;

use super::junk::{FEED_MOMENT, Junk};
use super::{Hand, Tactic, cue::Cue, sent};

pub struct Backlog {
    feed: Cue,
    junk: Junk,
}

impl Backlog {
    pub fn new() -> Self {
        Self { feed: Cue::at(FEED_MOMENT), junk: Junk::full_block() }
    }
}

impl Tactic for Backlog {
    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        (!sent(&output).is_some_and(|message| hand.is_own_block(message))).then_some(output)
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(slot) = self.feed.take(hand)
            && let Some(model) = hand.empty_child(hand.replica.status().finalized, slot)
        {
            self.junk.feed(hand, &model, slot, &hand.others());
        }
        self.feed.next(hand)
    }
}
