//! Which of the coming leaders a challenge can still reach before their turns.
//!
//! A validator that is far from a quick chain sees each round a hop late, and is heard a hop later still. By then the next
//! leaders have proposed, and among many their next turns are minutes away. A long hop alone does not show that, since the
//! rounds are slow too if all links are. So it counts the rounds that it has seen pass in that time.
//!
//! The rules measure the hop only once a round is late, and none is if only the uplink is slow. So it also times the
//! question that it puts to one peer in each slot.

use std::collections::VecDeque;
use std::time::Duration;

use tessel_consensus::LONGEST_RUN;
use tessel_protocol::{Chain, Round, Time, ValidatorId};

use super::Validator;
use crate::chain::Blocks;
use crate::context::Context;

/// A round trip, and slack for a body to come by its relays and be executed.
const HOPS_TO_A_LEADER: f32 = 2.5;
/// It goes by the quickest of so many answers, so that a few slow or lying peers do not make it seem far.
const TIMED_ANSWERS: usize = 4;
/// A question is lost after this long.
const ANSWER_SLOTS: u32 = 2;

#[derive(Default)]
pub(super) struct Reach {
    /// The first round whose block has not been seen.
    next: Round,
    /// When that last changed, newest first. A run of skipped rounds counts once.
    changes: VecDeque<Time>,
    /// How many rounds pass while a block comes and a message goes. It is fixed for a round, so that its leaders are too.
    missed: u32,
    /// The question that is being timed, and the latest round trips, newest first.
    asked: Option<(ValidatorId, Time)>,
    round_trips: VecDeque<Duration>,
}

impl Reach {
    pub fn on_answer(&mut self, cx: &Context, from: ValidatorId) {
        if let Some((_, at)) = self.asked.take_if(|(peer, _)| *peer == from) {
            self.round_trips.push_front(cx.now.distance_to(at));
            self.round_trips.truncate(TIMED_ANSWERS);
        }
    }

    fn hop(&self) -> Duration {
        let quickest = self.round_trips.iter().min().filter(|_| self.round_trips.len() == TIMED_ANSWERS);
        quickest.map_or(Duration::ZERO, |round_trip| *round_trip / 2)
    }
}

impl Validator {
    /// This peer is being asked for its status.
    pub fn on_asking(&mut self, cx: &Context, peer: ValidatorId) {
        self.reach
            .asked
            .take_if(|(_, at)| cx.now.distance_to(*at) >= ANSWER_SLOTS * cx.chain.slot_duration());
        self.reach.asked.get_or_insert((peer, cx.now));
    }

    /// Finds the first round whose block has not been seen, from which the coming leaders count.
    pub fn look_ahead(&mut self, cx: &Context, blocks: &Blocks) {
        let next = blocks.round() + u32::from(blocks.of_round(blocks.round()).next().is_some());
        let reach = &mut self.reach;
        if std::mem::replace(&mut reach.next, next) != next {
            let way = self.rules.answered_hop().max(reach.hop()).mul_f32(HOPS_TO_A_LEADER);
            let seen = reach.changes.iter().filter(|&&at| cx.now.distance_to(at) < way).count() as u32;
            // Rounds come faster than beats only to one that is catching up.
            reach.missed = seen.min(way.div_duration_f32(cx.chain.beat_duration()) as u32);
            reach.changes.push_front(cx.now);
            reach.changes.truncate((LONGEST_RUN * cx.chain.long_beat()) as usize - 1);
        }
    }

    /// For a challenge, which is sent once, and perhaps so late in a round that it misses one more.
    pub fn stamping_leaders(&self, chain: &Chain) -> Vec<ValidatorId> {
        let mut leaders = self.leaders_in_reach(chain, 1 + usize::from(self.reach.missed > 0));
        leaders.sort();
        leaders.dedup();
        leaders
    }

    /// The next leader, in case the links have become quick again, and so many later ones that can be reached in time.
    fn leaders_in_reach(&self, chain: &Chain, later: usize) -> Vec<ValidatorId> {
        let Reach { next, missed, .. } = self.reach;
        let mut rounds = (0..LONGEST_RUN * chain.long_beat())
            .map(|ahead| next + ahead)
            .filter(|&round| !self.rules.is_absent(round));
        let first = rounds.next();
        let rounds = first.into_iter().chain(rounds.filter(|&round| round >= next + missed).take(later));
        rounds.map(|round| self.rules.leader(round)).filter(|&leader| leader != self.id()).collect()
    }
}
