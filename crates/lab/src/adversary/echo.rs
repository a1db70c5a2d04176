//! A leader is kept so busy answering that its block never leaves: finding 9 of the first audits.
//!
//! The colluders ask the leaders of this round and the next for the last proposal, thousands of times a second.
//! Each request is a few bytes, and each answer a header. If answers are urgent and not rationed, nothing else leaves.
//!
//! A ration for each peer leaves their sum. So each colluder also asks for the shards of the head, which the leaders
//! have at hand. In all else the colluders are honest.

use tessel_protocol::Time;
use tessel_replica::{MAX_PIECES, Message, Request, Source};

use super::{Hand, Tactic};

const VOLLEY_MS: u64 = 10;
/// Requests in a volley of all the colluders together, which is enough to fill a leader's link.
const VOLLEY_REQUESTS: usize = 120;
/// The most in one colluder's volley that its budget of datagrams lets through.
const MOST_OWN_REQUESTS: usize = 24;

#[derive(Default)]
pub struct Echo(Time);

impl Tactic for Echo {
    fn tick(&mut self, hand: &mut Hand) -> Time {
        if self.0 <= hand.now {
            let round = hand.round();
            let mut victims = vec![hand.leader(round), hand.leader(round + 1)];
            victims.retain(|&leader| !hand.colludes(leader));
            victims.dedup();
            for _ in 0..VOLLEY_REQUESTS.div_ceil(hand.allies().len()).min(MOST_OWN_REQUESTS) {
                hand.send(victims.clone(), Message::Ask(Request::Proposal { round: round - 1 }));
            }
            let block = hand.replica.status().justified;
            if let Some(body) = hand.header(block).map(|header| header.body) {
                let (source, indices) = (Source::Shards { block, body }, (0..MAX_PIECES as u32).collect());
                hand.send(victims, Message::Ask(Request::Pieces { source, indices }));
            }
            self.0 = hand.now + VOLLEY_MS;
        }
        self.0
    }
}
