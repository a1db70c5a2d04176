//! A leader that wastes its slot in the way that does most harm to the slots around it.
//!
//! It proposes an empty block that skips whatever could still be finalized, which its voters then
//! never can. And it tells only three in four, which leaves `hide` a certificate to complete.
//! Where it does not lead, the block comes again just as the honest leader's is overdue (L1).

use tessel_consensus::timetable::{OVERDUE, is_strong, late};
use tessel_protocol::Time;

use super::{Hand, Tactic};

/// How long after the late time. A full block from the replica inside, for `split`, comes first.
const AFTER_MS: u64 = 300;

pub struct Sidetrack;

impl Tactic for Sidetrack {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let due = |hand: &Hand, slot| late(&hand.chain, slot) + hand.chain.scaled(AFTER_MS);
        let slot = hand.slot();
        if hand.now < due(hand, slot) {
            return due(hand, slot);
        }
        let first_colluder = hand.stewards(slot).into_iter().find(|&steward| hand.colludes(steward));
        let status = hand.replica.status();
        // An older block has been skipped already, and too many may be bound to it to go lower.
        let parent = if status.justified.round + 2 < slot { status.justified } else { status.finalized };
        if let Some(header) = hand.empty_child(parent, slot).filter(|_| first_colluder == Some(hand.me)) {
            let (_, most) = hand.divide(slot);
            let proposal = hand.propose(header);
            if is_strong(slot) {
                hand.send_to_arrive(OVERDUE.of(&hand.chain, slot), most.clone(), proposal.clone());
            }
            hand.send(most, proposal);
        }
        due(hand, slot + 1)
    }
}
