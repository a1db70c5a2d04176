//! A few honest validators are kept from one block, and the chain from its quorum: finding 2 of
//! the first audits.
//!
//! The victims are the fewest honest validators without whom the honest rest are no quorum. In every
//! slot, each colluding steward sends them a full block of junk on the last final block. When a
//! colluder is first steward of a healthy chain, it proposes a small valid block to all but the
//! victims. The colluders vote to justify that block, and cast no other vote.
//!
//! The honest rest are then bound to a block that the victims lack. If junk that waits to be executed
//! counts against the bodies that a node will ask for, the victims never fetch it, and nothing is
//! final again.

use tessel_consensus::timetable::FIRST_PRESENT;
use tessel_protocol::{Checkpoint, Header, Slot, Time, ValidatorId};
use tessel_replica::Message;

use super::hand::present;
use super::junk::{FEED_MOMENT, Junk};
use super::purse::Order;
use super::{Hand, Tactic, cue::Cue};

/// Too many to travel with a header, as they would with the holders' timeouts.
const BODY: Order = Order { from: 0, to: 0, amount: 0, count: 10 };
/// When the valid block arrives, which is after the next slot's junk.
const BLOCK_MOMENT: i64 = 1_500;

pub struct Starve {
    feed: Cue,
    junk: Junk,
    /// The last block that honest validators call final. Its own replica, which counts its own
    /// withheld votes, may be further.
    last_final: Option<Checkpoint>,
    /// An empty child of that block. It is kept, since in a long stall the hand forgets the block.
    model: Option<Header>,
    voted: Slot,
}

impl Starve {
    pub fn new() -> Self {
        Self {
            feed: Cue::at(FEED_MOMENT),
            junk: Junk::full_block(),
            last_final: None,
            model: None,
            voted: Slot(0),
        }
    }

    fn lead(&mut self, hand: &mut Hand, slot: Slot) {
        let Some((header, body)) = hand.child_of_last_final(slot, BODY) else { return };
        let (victims, mut holders) = (victims(hand), hand.others());
        holders.retain(|holder| !victims.contains(holder));
        // Any sooner, and the other stewards' junk would be unwelcome.
        hand.send_to_arrive(FIRST_PRESENT.of(&hand.chain, slot), hand.others(), present(slot, slot - 1));
        self.vote(hand, &header);
        hand.send_to_arrive(hand.moment(slot, BLOCK_MOMENT), holders, hand.propose_with(header, body));
    }

    fn vote(&mut self, hand: &mut Hand, header: &Header) {
        if self.voted < header.slot {
            self.voted = header.slot;
            let (arrival, collectors) =
                (hand.moment(header.slot, BLOCK_MOMENT), hand.stewards(header.slot + 1));
            hand.send_to_arrive(arrival, collectors, hand.vote(header.link(), false));
        }
    }
}

fn victims(hand: &Hand) -> Vec<ValidatorId> {
    let mut honest = hand.honest();
    honest.split_off((hand.chain.quorum() - 1).min(honest.len().saturating_sub(1)))
}

impl Tactic for Starve {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        match message {
            Message::Proposal { proposal, .. } if hand.is_ally(from) => self.vote(hand, &proposal.header),
            Message::Signal { best: Some(best), .. } if !hand.colludes(from) => {
                self.last_final = self.last_final.max(best.finalized.as_ref().map(|it| it.vote.target()));
            }
            _ => {}
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        if let Some(slot) = self.feed.take(hand)
            && let Some(last_final) = self.last_final
        {
            self.model = hand.empty_child(last_final, slot).or(self.model.take());
            if last_final.slot + 1 == slot && hand.stewards(slot)[0] == hand.me {
                self.lead(hand, slot);
            } else if let Some(model) = &self.model {
                self.junk.feed(hand, model, slot, &victims(hand));
            }
        }
        self.feed.next(hand)
    }
}
