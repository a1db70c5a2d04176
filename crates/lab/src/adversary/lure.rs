//! Offers a validator whose clock is ahead a block for the beat that its clock shows, in the round that a healthy
//! chain would then be in, and in its own next one.
//!
//! A vote for a far round would surround every vote that the victim casts before that round really comes. Only
//! the victim's record would stand in the way, and a disk can be lost.

use tessel_protocol::{Header, Time};

use super::{Hand, Tactic};

const PAUSE_MS: u64 = 250;
/// How many rounds it looks through for one that it leads.
const SEARCHED_ROUNDS: u32 = 64;

pub struct Lure;

impl Tactic for Lure {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let (present, head) = (hand.chain.beat_at(hand.now), hand.replica.status().justified);
        for victim in hand.others() {
            let beat = hand.chain.beat_at(hand.clock_of(victim));
            for first in [hand.round(), hand.round() + beat.0.saturating_sub(present.0)] {
                let own = (0..SEARCHED_ROUNDS)
                    .map(|ahead| first + ahead)
                    .find(|&round| hand.leader(round) == hand.me);
                if let Some(header) =
                    own.filter(|_| beat > present).and_then(|round| hand.empty_child(head, round))
                {
                    hand.send(vec![victim], hand.propose(Header { beat: beat.max(header.beat), ..header }));
                }
            }
        }
        hand.now + hand.chain.scaled(PAUSE_MS)
    }
}
