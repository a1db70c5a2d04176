//! Hidden and late certificates: Casper's bouncing attack, and its like for skip certificates.
//!
//! As a collector it keeps honest votes, and completes certificates with the colluders' keys. A justify certificate
//! that the honest validators cannot make by themselves is a secret, to be shown when it hurts most.

use std::collections::BTreeMap;

use tessel_consensus::{COLLECTORS, LONGEST_RUN, Signal};
use tessel_protocol::{Certificate, Round, Share, Time, ValidatorId, Vote};
use tessel_replica::{Best, Message};

use super::{MARGIN_MS, by_turn, tactics};
use crate::adversary::{Hand, NEVER, Tactic};
use crate::scenario::tactics::{Reveal, Rush};

/// One would do, but its vote may not be needed.
const VICTIMS: usize = 3;

type Shares = BTreeMap<ValidatorId, Share>;

#[derive(Default)]
pub struct Hide {
    votes: BTreeMap<Vote, Shares>,
    skips: BTreeMap<Round, Shares>,
    /// The highest round that an honest validator has shown to be justified.
    known: Round,
}

impl Tactic for Hide {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        match message {
            _ if hand.colludes(from) => {}
            Message::Signal { signal, best } => {
                if let Some(justified) = best.as_ref().and_then(|best| best.justified.as_ref()) {
                    self.known = self.known.max(justified.vote.target().round);
                    self.votes.retain(|vote, _| vote.target().round > self.known);
                }
                match *signal {
                    Signal::Vote { vote, share, .. } if !vote.is_finalize() => {
                        self.on_vote(hand, from, vote, share)
                    }
                    Signal::Skip { round, share, .. } => self.on_skip(hand, from, round, share),
                    Signal::Call { round, .. } if reveal(hand, round) == Reveal::Bait => {
                        self.bait(hand, round)
                    }
                    _ => {}
                }
            }
            Message::Proposal { proposal, .. } if reveal(hand, proposal.header.round) == Reveal::Bounce => {
                let round = proposal.header.round;
                if let Some((secret, victims)) = self.take_secret(hand, round) {
                    show(hand, 0, victims, justifying(secret));
                }
            }
            _ => {}
        }
    }

    fn tick(&mut self, hand: &mut Hand) -> Time {
        let round = hand.round();
        if hand.leader(round) == hand.me
            && tactics(hand, round).flaunt
            && let Some((secret, _)) = self.take_secret(hand, round)
        {
            show(hand, hand.slowest_honest_link_ms() + MARGIN_MS, hand.others(), justifying(secret));
        }
        NEVER
    }
}

impl Hide {
    fn on_vote(&mut self, hand: &mut Hand, from: ValidatorId, vote: Vote, share: Share) {
        let (round, honest) = (vote.target().round, self.votes.entry(vote).or_default());
        if honest.insert(from, share).is_some() || !hand.just_completes(honest.len()) {
            return;
        }
        if !hand.colludes(hand.leader(round)) && tactics(hand, round).rush == Rush::Both {
            rush(hand, round, justifying(hand.certify(vote, honest)));
        }
        self.on_nearly_skipped(hand, round);
    }

    fn on_skip(&mut self, hand: &mut Hand, from: ValidatorId, round: Round, share: Share) {
        self.skips.retain(|&kept, _| kept + LONGEST_RUN > round);
        let honest = self.skips.entry(round).or_default();
        if honest.insert(from, share).is_some() {
            return;
        }
        let is_rushed = !hand.colludes(hand.leader(round)) && tactics(hand, round).rush != Rush::Nothing;
        if is_rushed && hand.just_completes(honest.len()) {
            let best = Best { skipped: Some(hand.certify_skip(round, honest)), ..Best::default() };
            rush(hand, round, best);
        }
        self.on_nearly_skipped(hand, round);
    }

    /// Acts if the honest validators are about to skip a round by themselves.
    fn on_nearly_skipped(&mut self, hand: &mut Hand, round: Round) {
        let is_near = |honest: &&Shares| {
            honest.len() + 1 >= hand.chain.quorum() && hand.completes_a_quorum(honest.len())
        };
        let Some(skips) = self.skips.get(&round).filter(is_near).cloned() else { return };
        let next = hand.leader(round + 1);
        // Where only the honest links are slow, the votes are still a hop from the honest collectors.
        let hop_ms =
            hand.slowest_honest_link_ms().saturating_sub(2 * hand.link_ms(next) + hand.chain.scaled(200));
        let hop_ms = if hand.links_jitter() { 0 } else { hop_ms };
        if tactics(hand, round).reveal == Reveal::LastMoment {
            if let Some((secret, _)) = self.take_secret(hand, round + 1) {
                let to = hand.others().into_iter().filter(|&it| it != next || hand.colludes(it)).collect();
                show(hand, hop_ms, to, justifying(secret));
            }
        } else if reveal(hand, round + 1) == Reveal::Lock
            && let Some((secret, victims)) = self.take_secret(hand, round + 1)
        {
            // The leader's wait is over before it hears of the lock, which comes just ahead of its call.
            let skipped = Best { skipped: Some(hand.certify_skip(round, &skips)), ..Best::default() };
            show(hand, hop_ms, vec![next], skipped);
            for victim in victims {
                let call_ms = hop_ms.max(hand.link_ms(next)) + hand.least_link_ms(next, victim);
                show(hand, call_ms.saturating_sub(MARGIN_MS), vec![victim], justifying(secret.clone()));
            }
        }
    }

    /// An honest leader has called.
    fn bait(&mut self, hand: &mut Hand, round: Round) {
        let leader = hand.leader(round);
        let Some(((secret, _), timers)) = self.take_secret(hand, round).zip(hand.timers_of(leader)) else {
            return;
        };
        let wait_ms = timers.wait.as_millis() as u64;
        show(
            hand,
            wait_ms.saturating_sub(hand.link_ms(leader) + MARGIN_MS),
            vec![leader],
            justifying(secret),
        );
    }

    /// The highest secret of a round before this one, and a few of its voters who are far from this one's leader.
    /// None of them is a coming collector, who would pass it on to everyone.
    fn take_secret(&mut self, hand: &Hand, round: Round) -> Option<(Certificate, Vec<ValidatorId>)> {
        let is_secret = |vote: &Vote, honest: &mut Shares| {
            (self.known + 1..round).contains(&vote.target().round)
                && hand.colludes(hand.leader(vote.target().round))
                && hand.completes_a_quorum(honest.len())
        };
        let (vote, honest) =
            self.votes.extract_if(.., is_secret).max_by_key(|(vote, _)| vote.target().round)?;
        let (leader, mut victims) = (hand.leader(round), by_turn(hand, round - 1));
        let collects =
            |it| (vote.target().round.0..=round.0).any(|round| hand.collectors(Round(round)).contains(it));
        let passes_on: Vec<_> = victims.iter().filter(|&it| collects(it)).copied().collect();
        victims.retain(|it| honest.contains_key(it) && !passes_on.contains(it));
        victims.sort_by_key(|&it| std::cmp::Reverse(hand.least_link_ms(it, leader)));
        victims.truncate(VICTIMS);
        Some((hand.certify(vote, &honest), victims))
    }
}

/// What is done with a secret in this round, if an honest validator leads it.
fn reveal(hand: &Hand, round: Round) -> Reveal {
    match tactics(hand, round).reveal {
        _ if hand.colludes(hand.leader(round)) => Reveal::Never,
        Reveal::Any => [Reveal::Bait, Reveal::Lock, Reveal::Bounce][hand.agree("reveal", round, 3)],
        reveal => reveal,
    }
}

fn justifying(certificate: Certificate) -> Best {
    Best { justified: Some(certificate), ..Best::default() }
}

/// The certificates arrive after `delay_ms`, or as soon as they can.
fn show(hand: &mut Hand, delay_ms: u64, to: Vec<ValidatorId>, best: Best) {
    let message = Message::Signal { signal: Signal::Certified, best: Some(best.into()) };
    hand.send_to_arrive(hand.now + delay_ms, to, message);
}

/// Sends a certificate of `round` to all but the honest leaders after it, whose time then runs without them.
fn rush(hand: &mut Hand, round: Round, best: Best) {
    let mut to = hand.others();
    to.retain(|&it| hand.colludes(it) || (1..=COLLECTORS).all(|ahead| hand.leader(round + ahead) != it));
    show(hand, 0, to, best);
}
