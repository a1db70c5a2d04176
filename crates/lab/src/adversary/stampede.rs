//! Keeps the honest validators behind by turns, so that they skip every round themselves.
//!
//! One that has passed over a whole run votes to skip the next (L9). The colluders make each skip certificate, and show it to
//! a few who are that far behind. Honest links only have to be slower than theirs.

use std::collections::BTreeMap;

use tessel_consensus::{LONGEST_RUN, Signal};
use tessel_protocol::{Round, Share, SkipCertificate, Time, ValidatorId};
use tessel_replica::{Best, Message};

use super::{Hand, NEVER, Tactic};

/// After this long with no new certificate, enough are brought to the front to skip a round by their timers.
const STUCK_MS: u64 = 400;

#[derive(Default)]
pub struct Stampede {
    /// The round of each honest validator, as far as is known.
    rounds: BTreeMap<ValidatorId, Round>,
    votes: BTreeMap<Round, BTreeMap<ValidatorId, Share>>,
    highest: Option<SkipCertificate>,
    certified_at: Time,
}

impl Stampede {
    fn front(&self) -> Round {
        self.highest.as_ref().map_or(Round(0), |it| it.round + 1)
    }

    fn show(&mut self, hand: &mut Hand, to: Vec<ValidatorId>) {
        let (front, best) = (self.front(), Best { skipped: self.highest.clone(), ..Best::default() });
        self.rounds.extend(to.iter().map(|&it| (it, front)));
        hand.send(to, Message::Signal { signal: Signal::Certified, best: Some(best.into()) });
    }

    fn last_first(&self) -> Vec<(Round, ValidatorId)> {
        let mut places: Vec<_> = self.rounds.iter().map(|(&validator, &round)| (round, validator)).collect();
        places.sort();
        places
    }
}

impl Tactic for Stampede {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        let Message::Signal { signal, best: Some(best) } = message else { return };
        if hand.allies()[0] != hand.me || hand.colludes(from) {
            return;
        }
        let known = self.rounds.entry(from).or_default();
        *known = best.round().max(*known);
        let &Signal::Skip { round, share, .. } = signal else { return };
        let front = self.front();
        let votes = self.votes.entry(round).or_default();
        votes.insert(from, share);
        if round >= front && hand.completes_a_quorum(votes.len()) {
            (self.highest, self.certified_at) = (Some(hand.certify_skip(round, votes)), hand.now);
            self.votes = self.votes.split_off(&round);
            // Those who share a round are behind again together, so they must be too few to be missed.
            let behind = self.last_first().into_iter().filter(|it| it.0 + LONGEST_RUN <= round);
            self.show(hand, behind.map(|it| it.1).take((hand.allies().len() / 2).max(1)).collect());
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        if hand.allies()[0] != hand.me {
            return NEVER;
        }
        // Whoever asks gets every vote while finality lags (L13).
        hand.send(hand.honest(), Message::Signal { signal: Signal::Hurry, best: None });
        if self.highest.is_some() && hand.now >= self.certified_at + STUCK_MS {
            let mut voters: Vec<_> =
                self.votes.get(&self.front()).into_iter().flat_map(|it| it.keys()).copied().collect();
            let mut wanted = Vec::new();
            for (_, validator) in self.last_first().into_iter().rev() {
                if !hand.completes_a_quorum(voters.len()) && !voters.contains(&validator) {
                    voters.push(validator);
                    wanted.push(validator);
                }
            }
            self.show(hand, wanted);
        }
        hand.now + STUCK_MS
    }
}
