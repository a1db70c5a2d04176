//! C4: voters that could not make a block from their batches tell the coming leaders, who then push their bodies.
//!
//! A hostile packer can give a leader batches that few others have, or have in another version. Nobody can prove that,
//! and a leader's word could frame an honest lane. So no lane is punished, and a false complaint costs only bytes.

use std::collections::{BTreeMap, VecDeque};

use tessel_consensus::Consensus;
use tessel_lanes::{BatchId, Report};
use tessel_protocol::{Round, Time, ValidatorId};

use crate::context::Context;
use crate::interface::Recipients;
use crate::message::Message;

/// Cited batches may be missing for so long, which allows for two repairs.
const PATIENCE_MS: u64 = 400;
/// A complaint is for the leaders of so many rounds, times the square of the recent failures, up to the second.
/// So one false outline costs little, and failing every few blocks gains a packer nothing.
const ROUNDS: f32 = 4.0;
const MOST_ROUNDS: f32 = 64.0;
/// What is left of a failure after each round.
const FADING: f32 = 15.0 / 16.0;
/// A leader is told so many rounds ahead, and remembers it for twice as long.
const AHEAD_ROUNDS: u32 = 3;

#[derive(Default)]
pub struct Complaints {
    /// For each outline, the batches that are still missing, and when they must have come.
    missing: VecDeque<(Time, Vec<BatchId>)>,
    /// A validator lacks the batches that were spread while it was away, and its own checks may be late.
    excused_until: Time,
    /// The weight of recent failures in the round of the last.
    failures: (Round, f32),
    /// The last round whose leader is to be told, and the last whose leader has been.
    until: Round,
    told: Round,
    /// Who has complained to this validator, and in which round.
    heard: BTreeMap<ValidatorId, Round>,
}

impl Complaints {
    pub fn excuse(&mut self, cx: &Context) {
        self.excused_until = cx.now + cx.chain.slot_duration();
    }

    pub fn is_excused(&self, cx: &Context) -> bool {
        (cx.now..cx.now + cx.chain.slot_duration() + 1).contains(&self.excused_until)
    }

    /// The present round's leader has cited these, which are not here.
    pub fn on_lacking(&mut self, cx: &Context, batches: Vec<BatchId>) {
        self.missing.push_back((cx.now + PATIENCE_MS, batches));
    }

    pub fn on_report(&mut self, cx: &Context, report: &Report) {
        if report.is_lagging {
            self.excuse(cx);
        }
        for (_, batches) in &mut self.missing {
            batches.retain(|id| report.held.iter().all(|held| held.id != *id));
        }
        self.missing.retain(|(_, batches)| !batches.is_empty());
    }

    /// The batches here did not make this round's block.
    pub fn on_failure(&mut self, cx: &Context, round: Round) {
        let (last, weight) = self.failures;
        if round > last && !self.is_excused(cx) {
            let weight = 1.0 + weight * FADING.powf((round.0 - last.0) as f32);
            self.failures = (round, weight);
            self.until = self.until.max(round + (ROUNDS * weight * weight).min(MOST_ROUNDS) as u32);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.missing.front().map(|&(due, _)| due)
    }

    pub fn review(&mut self, cx: &mut Context, rules: &Consensus) {
        let present = rules.round();
        let is_due = |(due, _): &mut (Time, _)| !(cx.now + 1..=cx.now + PATIENCE_MS).contains(due);
        while let Some((_, batches)) = self.missing.pop_front_if(is_due) {
            if !batches.iter().all(|id| cx.shelf.is_unchecked(id)) {
                self.on_failure(cx, present);
            }
        }
        self.told = self.told.max(present - 1);
        while self.told < self.until.min(present + AHEAD_ROUNDS) {
            self.told = self.told + 1;
            match rules.leader(self.told) {
                leader if Some(leader) == cx.peers.me() => self.on_complaint(leader, present),
                leader => cx.send(Recipients::Some(vec![leader]), Message::Lacking),
            }
        }
    }

    pub fn on_complaint(&mut self, from: ValidatorId, present: Round) {
        self.heard.insert(from, present);
    }

    /// Whether no quorum can do without those who complain. Half as many will do after a lost block, since others may abstain.
    pub fn call_for_pushing(&mut self, cx: &Context, present: Round, has_lost_a_block: bool) -> bool {
        self.heard.retain(|_, round| *round + 2 * AHEAD_ROUNDS >= present);
        self.heard.len()
            > if has_lost_a_block { cx.chain.size() / 6 } else { cx.chain.size() - cx.chain.quorum() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Bench;

    /// For how many rounds after the last of these failures leaders are told.
    fn span_after(rounds: &[u32]) -> u32 {
        let (mut bench, mut complaints) = (Bench::new(), Complaints::default());
        bench.at(5, 0);
        rounds.iter().for_each(|&round| complaints.on_failure(&bench.cx, Round(round)));
        complaints.until.0 - rounds[rounds.len() - 1]
    }

    #[test]
    fn a_lone_failure_is_soon_forgotten_and_repeated_ones_cover_the_rounds_between_them() {
        assert_eq!([span_after(&[10]), span_after(&[10, 110, 210])], [4, 4]);
        assert!(span_after(&[10, 16, 22, 28]) >= 6 * 4);
        assert_eq!(span_after(&Vec::from_iter(1..100)), 64);
    }

    #[test]
    fn a_validator_that_was_away_or_lags_does_not_complain_for_a_slot() {
        let (mut bench, mut complaints) = (Bench::new(), Complaints::default());
        bench.at(5, 0);
        complaints.on_report(&bench.cx, &Report { is_lagging: true, ..Report::default() });
        let mut fail_at = |slot, ms, round| {
            bench.at(slot, ms);
            complaints.on_failure(&bench.cx, Round(round));
            complaints.until
        };
        assert_eq!([fail_at(5, 3_900, 10), fail_at(6, 100, 11)], [Round(0), Round(15)]);
    }

    #[test]
    fn liars_alone_have_no_body_pushed_unless_a_block_was_lost() {
        let (bench, mut complaints) = (Bench::new(), Complaints::default());
        let (cx, liars) = (&bench.cx, (bench.cx.chain.size() - bench.cx.chain.quorum()) as u16);
        (0..liars).for_each(|liar| complaints.on_complaint(ValidatorId(liar), Round(10)));
        assert_eq!([false, true].map(|lost| complaints.call_for_pushing(cx, Round(12), lost)), [false, true]);
        complaints.on_complaint(ValidatorId(liars), Round(10));
        assert_eq!([12, 17].map(|round| complaints.call_for_pushing(cx, Round(round), false)), [true, false]);
    }
}
