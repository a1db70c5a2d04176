//! Keep certificates, which the colluders can complete as soon as half of the honest validators have voted (S9).

use std::collections::BTreeMap;

use tessel_consensus::{COLLECTORS, Roster, Signal};
use tessel_protocol::{Round, Share, ValidatorId};
use tessel_replica::Message;

use super::tactics;
use crate::adversary::{Hand, Tactic};
use crate::scenario::tactics::Keeps;

/// How far ahead the colluders look for helpers, who answer a repeated vote with the certificate.
const FORESEEN_BEATS: u32 = 128;

#[derive(Default)]
pub struct Confide {
    round: Round,
    honest: BTreeMap<ValidatorId, Share>,
}

impl Tactic for Confide {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        let Message::Signal { signal: Signal::Keep { round, share, .. }, .. } = *message else { return };
        if hand.colludes(from) || round < self.round {
            return;
        }
        if round > self.round {
            *self = Self { round, honest: BTreeMap::new() };
        }
        if self.honest.insert(from, share).is_some() || !hand.just_completes(self.honest.len()) {
            return;
        }
        let mut to = hand.honest();
        to.retain(|&it| (1..=COLLECTORS).all(|ahead| hand.leader(round + ahead) != it));
        let to = match tactics(hand, round).keeps {
            Keeps::Withheld => return,
            Keeps::Rushed => to,
            Keeps::Confided => self.confidant(hand, to).into_iter().collect(),
        };
        let signal = Signal::Held(hand.certify_keep(round, &self.honest).into());
        hand.send(to, Message::Signal { signal, best: None });
    }
}

impl Confide {
    /// Of those who have yet to vote, the one who is a helper last.
    fn confidant(&self, hand: &Hand, mut among: Vec<ValidatorId>) -> Option<ValidatorId> {
        let (roster, beat) = (Roster::new(&hand.chain), hand.chain.beat_at(hand.now));
        among.retain(|it| !self.honest.contains_key(it));
        for helper in (0..FORESEEN_BEATS).flat_map(|ahead| roster.helpers(beat + ahead)) {
            if among.len() <= 1 {
                break;
            }
            among.retain(|&it| it != helper);
        }
        among.pop()
    }
}
