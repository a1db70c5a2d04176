//! Votes that pin a node's memory: finding 11 of the first audits.
//!
//! In each slot it sends the first honest validator a true vote, of either kind in turn. The message
//! also carries a certificate that the victim knows, and so need not check, with 4.8 kB in its bitmap
//! of signers. A node that keeps each validator's last messages, and not just their votes, keeps that too.

use tessel_consensus::Signal;
use tessel_protocol::{Certificate, Signers, Slot, Statement, Time};
use tessel_replica::{Best, Message};

use super::{Hand, Tactic};

/// Nearly the longest message that the transport carries.
const PADDING_BYTES: usize = 4_800;

#[derive(Default)]
pub struct Hoard(Slot);

impl Tactic for Hoard {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        let (slot, best) = (hand.slot(), hand.replica.status().best);
        if std::mem::replace(&mut self.0, slot) != slot
            && let Some(known) = if slot.0 % 2 == 0 { &best.justified } else { &best.finalized }
            && let Some(&victim) = hand.honest().first()
        {
            let padded = Certificate { signers: Signers::none(8 * PADDING_BYTES), ..known.clone() };
            let share = hand.sign(Statement::Vote(known.vote));
            let signal = Signal::Vote { vote: known.vote, share, again: false };
            let best = Best { finalized: Some(padded), ..Best::default() };
            // The colluders take turns, since a node puts only a few long messages together at once.
            let allies = hand.allies();
            let turn = allies.partition_point(|&ally| ally < hand.me) as u64;
            let arrival = hand.now + turn * hand.chain.slot_ms() / allies.len() as u64;
            hand.send_to_arrive(arrival, vec![victim], Message::Signal { signal, best: Some(best.into()) });
        }
        hand.chain.start_of(slot + 1)
    }
}
