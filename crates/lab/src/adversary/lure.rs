//! Offers a validator whose clock is ahead a block for the slot that its clock shows.
//!
//! A vote for it would surround every vote that the victim casts before that slot really comes. Only
//! the victim's record would stand in the way, and a disk can be lost.

use tessel_consensus::timetable::QUICK_LATE;
use tessel_protocol::Time;

use super::{Hand, Tactic};

const PAUSE_MS: u64 = 250;

pub struct Lure;

impl Tactic for Lure {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        for victim in hand.others() {
            let clock = hand.clock_of(victim);
            let slot = hand.chain.slot_at(clock);
            // To the victim the chain seems stalled, so it votes only late in a slot.
            if slot > hand.slot()
                && clock >= QUICK_LATE.of(&hand.chain, slot)
                && hand.stewards(slot).contains(&hand.me)
                && let Some(header) = hand.empty_child(hand.replica.status().justified, slot)
            {
                hand.send(vec![victim], hand.propose(header));
            }
        }
        hand.now + hand.chain.scaled(PAUSE_MS)
    }
}
