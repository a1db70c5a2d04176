//! A leader is kept so busy answering that its block never leaves: finding 9 of the first audits.
//!
//! As a slot starts, a colluding steward of the next one plants a proposal with the leaders, whose
//! eight parts each travel with the header. The colluders then ask those leaders for it thousands of
//! times a second. Each request is a few bytes and each answer some five thousand. If answers are
//! urgent and not rationed, nothing else leaves.
//!
//! A ration for each peer leaves their sum. So each colluder also asks the next leader for the whole
//! body of this slot's block, while that leader has it at hand. In all else the colluders are honest.

use tessel_protocol::{BodyRef, Slot, Time, ValidatorId};
use tessel_replica::{Message, Request};

use super::{Hand, Tactic, cue::Cue, junk::Junk};

/// The longest part that travels with its header.
const PART_BYTES: usize = 512;
const VOLLEY_MS: u64 = 10;
/// Requests in a volley of all the colluders together, which is enough to fill a leader's link.
const VOLLEY_REQUESTS: usize = 120;
/// The most in one colluder's volley that its budget of datagrams lets through.
const MOST_OWN_REQUESTS: usize = 24;
/// A leader is asked from this long before its slot starts until the next one's has ended.
const LEAD_MS: u64 = 700;
/// When the requests for a body arrive: between its header's coming and its being final.
const BODY_MOMENTS: [i64; 4] = [20, 80, 140, 200];

pub struct Echo {
    /// The parts of the last preview heard.
    previewed: Vec<BodyRef>,
    ask_for_body: Cue,
    plant: Cue,
    junk: Junk,
}

impl Echo {
    pub fn new() -> Self {
        Self {
            previewed: Vec::new(),
            ask_for_body: Cue::at(-100),
            plant: Cue::at(-4_200),
            junk: Junk::of_part_bytes(PART_BYTES),
        }
    }

    fn ask_for_body(&self, hand: &mut Hand, slot: Slot) {
        let next_leader = honest_leaders(hand, &[slot + 1]);
        for moment in BODY_MOMENTS {
            let request = Request::Proposal { slot, parts: self.previewed.clone() };
            hand.send_to_arrive(hand.moment(slot, moment), next_leader.clone(), Message::Ask(request));
        }
    }

    fn plant(&self, hand: &mut Hand, slot: Slot) {
        // The worst-ranked is the least likely to be accused for it, by leading the slot as well.
        if hand.worst_ally(slot) == Some(hand.me) {
            let planted = hand.propose_with(self.junk.on_genesis(hand, slot), vec![self.junk.part.clone()]);
            let leaders = honest_leaders(hand, &[slot - 2, slot - 1, slot]);
            hand.send_to_arrive(hand.moment(slot - 1, 3), leaders, planted);
        }
    }
}

fn honest_leaders(hand: &mut Hand, slots: &[Slot]) -> Vec<ValidatorId> {
    let mut leaders: Vec<_> = slots.iter().map(|&slot| hand.stewards(slot)[0]).collect();
    leaders.retain(|&leader| !hand.colludes(leader));
    leaders.sort();
    leaders.dedup();
    leaders
}

impl Tactic for Echo {
    fn hear(&mut self, _hand: &mut Hand, _from: ValidatorId, message: &Message) {
        if let Message::Preview { parts, .. } = message {
            self.previewed.clone_from(parts);
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(slot) = self.ask_for_body.take(hand) {
            self.ask_for_body(hand, slot);
        }
        if let Some(slot) = self.plant.take(hand) {
            self.plant(hand, slot);
        }
        let led = hand.chain.slot_at(hand.now + hand.chain.scaled(LEAD_MS));
        let victims = honest_leaders(hand, &[led - 1, led]);
        let request = Request::Proposal { slot: hand.slot() + 1, parts: Vec::new() };
        for _ in 0..VOLLEY_REQUESTS.div_ceil(hand.allies().len()).min(MOST_OWN_REQUESTS) {
            hand.send(victims.clone(), Message::Ask(request.clone()));
        }
        hand.now + VOLLEY_MS
    }
}
