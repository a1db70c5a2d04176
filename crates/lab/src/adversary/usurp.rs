//! Takes both hubs' places with claims just under the honest ones, and shows their certificates to whom it likes (L15).
//!
//! In all else it is honest, so the chain stays steady. It leaves honest leaders' timings unanswered, which raises their claims.

use std::collections::{BTreeMap, BTreeSet};

use tessel_consensus::{CLAIMED_ROUNDS, COLLECTORS, HUBS, LONGEST_RUN, Roster, Signal};
use tessel_protocol::{Certificate, KeepCertificate, Round, Share, Time, ValidatorId, Vote};
use tessel_replica::{Best, Message, Output, Recipients};

use super::snare::tactics;
use super::{Hand, Tactic, instead, sent};
use crate::scenario::tactics::{Hubs, Tactics};

const UNDERCUT_MS: u16 = 5;
/// A claim counts from this many rounds after it was made.
const HEARD_ROUNDS: u32 = 2;
/// A block may take this much longer than was claimed.
const DAWDLE_MS: u64 = 150;
/// Finality is shown to all in the first slots of each cycle, so that the doubts of the last one pass.
const CYCLE_SLOTS: u32 = 64;
const OPEN_SLOTS: u32 = 10;
const FORESEEN_BEATS: u32 = 8_192;

#[derive(Default)]
pub struct Usurp {
    least_honest_ms: Option<u16>,
    /// The colluders that have claimed lately.
    claims: BTreeMap<Round, ValidatorId>,
    /// The last timing that an honest leader has begun.
    timing: Option<Time>,
    /// Shares, by their round and their vote. A keep vote has none.
    tallies: BTreeMap<(Round, Option<Vote>), BTreeMap<ValidatorId, Share>>,
    confidant: Option<ValidatorId>,
}

impl Tactic for Usurp {
    fn hear(&mut self, hand: &mut Hand, from: ValidatorId, message: &Message) {
        let Message::Signal { signal, .. } = message else { return };
        match *signal {
            Signal::Call { round, quorum_ms: Some(_) } if hand.colludes(from) => self.note_claim(round, from),
            Signal::Call { quorum_ms, .. } => {
                self.least_honest_ms = self.least_honest_ms.into_iter().chain(quorum_ms).min()
            }
            Signal::Ready { sent } if !hand.colludes(from) => self.timing = sent,
            Signal::Vote { vote, share, .. } => {
                self.count(hand, (vote.target().round, Some(vote)), from, share)
            }
            Signal::Keep { round, share, .. } => self.count(hand, (round, None), from, share),
            _ => {}
        }
    }

    fn alter(&mut self, hand: &mut Hand, output: Output) -> Option<Output> {
        let Tactics { hubs, hollow, .. } = tactics(hand, hand.round());
        if let Output::Send { to: Recipients::Some(_), message } = &output
            && hollow
            && matches!(**message, Message::Shard(_))
        {
            return None;
        }
        let Some(message) = sent(&output).filter(|_| hubs != Hubs::Honest) else { return Some(output) };
        let Message::Signal { signal, best } = message else {
            // An answer might show what is final.
            let is_harmless = matches!(
                message,
                Message::Proposal { .. } | Message::Shard(_) | Message::Outline(_) | Message::Lane(_)
            );
            return (is_harmless || self.confidant.is_none()).then_some(output);
        };
        match *signal {
            Signal::Call { round, .. } => {
                let quorum_ms = self.least_honest_ms.map(|ms| ms.saturating_sub(UNDERCUT_MS));
                quorum_ms.inspect(|_| self.note_claim(round, hand.me));
                let best = best.as_ref().map(|best| Best { finalized: None, ..Best::clone(best) }.into());
                instead(output, Message::Signal { signal: Signal::Call { round, quorum_ms }, best })
            }
            Signal::Pong { sent, .. } if self.timing == Some(sent) => None,
            Signal::Vote { vote, .. } if !self.has_both(vote.target().round) => Some(output),
            Signal::Keep { round, .. } if !self.has_both(round) => Some(output),
            Signal::Vote { .. } | Signal::Keep { .. } => {
                let mut to = hand.recipients(&output);
                to.retain(|&it| hand.colludes(it));
                hand.send(to, message.clone());
                self.hear(hand, hand.me, message);
                None
            }
            Signal::Certified | Signal::Held(_) if self.has_both(hand.round()) => None,
            _ => Some(output),
        }
    }
}

impl Usurp {
    fn note_claim(&mut self, round: Round, by: ValidatorId) {
        self.claims.retain(|&made, _| made + CLAIMED_ROUNDS + LONGEST_RUN >= round);
        self.claims.insert(round, by);
    }

    fn has_both(&self, round: Round) -> bool {
        let claims = self.claims.range(round - CLAIMED_ROUNDS..=round - HEARD_ROUNDS);
        BTreeSet::from_iter(claims.map(|(_, by)| by)).len() >= HUBS
    }

    fn count(
        &mut self,
        hand: &mut Hand,
        key @ (round, vote): (Round, Option<Vote>),
        from: ValidatorId,
        share: Share,
    ) {
        self.tallies.retain(|&(counted, _), _| counted + LONGEST_RUN > round);
        if hand.slot().0 % CYCLE_SLOTS < OPEN_SLOTS || tactics(hand, round).hubs != Hubs::Confiding {
            self.confidant = None;
        } else if self.confidant.is_none() {
            self.confidant = last_on_duty(hand);
        }
        let (has_both, shares) = (self.has_both(round), self.tallies.entry(key).or_default());
        if shares.insert(from, share).is_some() || shares.len() != hand.chain.quorum() || !has_both {
            return;
        }
        let (mut to, mut arrival) = (hand.others(), hand.now);
        match (tactics(hand, round).hubs, vote, self.confidant) {
            (Hubs::Honest | Hubs::Silent, ..) => return,
            (Hubs::Dawdling, Some(Vote::Justify { .. }), _) => {
                to.retain(|&it| it != hand.leader(round + 1));
                arrival = arrival + hand.chain.scaled(DAWDLE_MS);
            }
            (_, Some(Vote::Finalize { .. }), Some(confidant)) => {
                to.retain(|&it| it == confidant || hand.colludes(it))
            }
            // It enters by the leader's call, and so never tells a leader what it knows (L2).
            (_, Some(Vote::Justify { .. }), Some(confidant)) => to.retain(|&it| it != confidant),
            _ => {}
        }
        // It signs for no other colluder, whose replica would take that for a sign of an old disk.
        let signers = hand.chain.members().set_of(shares.keys().copied());
        let Some(signature) = hand.chain.scheme().aggregate(&Vec::from_iter(shares.values())) else { return };
        let (signal, best) = match vote {
            None => (Signal::Held(KeepCertificate { round, signers, signature }.into()), None),
            Some(vote) => {
                let mut best = Best::default();
                let place = if vote.is_finalize() { &mut best.finalized } else { &mut best.justified };
                *place = Some(Certificate { vote, signers, signature });
                (Signal::Certified, Some(best))
            }
        };
        hand.send_to_arrive(arrival, to, Message::Signal { signal, best: best.map(Into::into) });
    }
}

/// The honest validator that is the last to be drawn as a collector or a helper, if each round takes a beat.
fn last_on_duty(hand: &Hand) -> Option<ValidatorId> {
    let (roster, beat, mut among) = (Roster::new(&hand.chain), hand.chain.beat_at(hand.now), hand.honest());
    let on_duty = |ahead| {
        roster.helpers(beat + ahead).into_iter().chain(roster.leaders(hand.round() + ahead, COLLECTORS + 1))
    };
    for drawn in (0..FORESEEN_BEATS).flat_map(on_duty) {
        if among.len() <= 1 {
            break;
        }
        among.retain(|&it| it != drawn);
    }
    among.pop()
}
