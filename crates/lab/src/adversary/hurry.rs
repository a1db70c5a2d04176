//! Makes a slow network look fast, and a sound slot look failed.
//!
//! It times out every slot at once, so that a leader has its quorum early and dares a full block.
//! And when the colluders hold enough witness seats to close a strong slot by themselves, they do.

use tessel_consensus::Signal;
use tessel_consensus::timetable::is_strong;
use tessel_protocol::Time;
use tessel_replica::Message;

use super::{Hand, Tactic};

pub struct Hurry;

impl Tactic for Hurry {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let (slot, say) = (hand.slot(), |signal| Message::Signal { signal, best: None });
        if is_strong(slot) {
            let stewards = hand.stewards(slot);
            hand.send(stewards, hand.timeout(slot - 1));
            let seats = [hand.stewards(slot + 1), hand.stewards(slot + 2)].concat();
            let held = seats.iter().filter(|&&seat| hand.colludes(seat)).count();
            // Only a few are told, or the quick slot would take over.
            if 2 * held > seats.len() && seats.contains(&hand.me) {
                let victims = hand.others().into_iter().step_by(4).collect();
                hand.send_to_arrive(hand.moment(slot, 50), victims, say(Signal::Miss(slot)));
            }
        }
        hand.chain.start_of(slot + 1)
    }
}
