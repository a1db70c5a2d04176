//! Which leaders a transfer is sent to now: the first that it can reach before that cuts its block, and any later one that
//! is so far away that waiting would be too late.
//!
//! A leader cuts once it has the certificate of the round before and its beat has come. That certificate reaches it no more
//! than one hop before it reaches this node, since it could have come this way. So whatever left a round trip before this
//! node saw the round begin was in time, and whatever leaves afterwards is late. The exception is a leader that waits: for
//! its beat, after a skipped round, or for a transfer after an empty block.
//!
//! Nothing here is trusted. A wrong guess costs a transfer a round, or the leader a copy.

use std::collections::VecDeque;
use std::time::Duration;

use tessel_consensus::{Consensus, LONGEST_RUN};
use tessel_ledger::Turn;
use tessel_protocol::{Chain, Interval, Round, Time};

use super::round_trips::RoundTrips;
use crate::chain::Blocks;
use crate::context::Context;

/// For a leader to read a transfer and check its signature.
const CHECKING: Interval = Interval::from_millis(20);
/// By so much a round may well be quicker than those before it.
const JITTER: Interval = Interval::from_millis(50);
/// For a leader to take in what all nodes renew at once.
const RENEWING: Interval = Interval::from_millis(250);
const TIMED_ROUNDS: usize = 8;
/// However far the coming leaders seem to be, only so many are sent to at once.
const MOST_OPEN_TURNS: usize = 3;
/// A leader's round trip is timed so many rounds before it is needed.
const PROBED_ROUNDS: u32 = 4;

/// How many rounds ahead a transfer may be sent: enough for a round trip of a slot.
pub(super) fn horizon(chain: &Chain) -> u32 {
    LONGEST_RUN.max(chain.beats_per_slot() + 2)
}

#[derive(Default)]
pub(super) struct Timetable {
    /// The first round whose leader has not cut yet, or will not have when a transfer gets there.
    pub first: Round,
    /// The rounds that were that before, and until when, newest first.
    cuts: VecDeque<(Round, Time)>,
    /// How long the quicker of those took.
    pub pace: Duration,
    /// When `first` is expected to pass, and whether that is because its beat comes then.
    next_cut: Time,
    awaits_beat: bool,
    pub open: Vec<Turn>,
    /// Whether there is no more time to wait for the block before, and see what it lacks.
    pub is_urgent: bool,
    /// When those two change, unless something happens before.
    pub deadline: Option<Time>,
    pub round_trips: RoundTrips,
}

impl Timetable {
    pub fn review(&mut self, cx: &Context, blocks: &Blocks, rules: &Consensus) {
        self.find_first(cx, blocks, rules);
        let mut turns = self.turns(cx, rules);
        let (mut open, mut deadline) =
            (Vec::from_iter(turns.next()), self.awaits_beat.then_some(self.next_cut));
        for turn in turns {
            let opens = self.in_time_until(cx, turn);
            if cx.now < opens {
                // An overdue cut is expected at any moment, and the later ones move on with the time.
                let is_fixed = opens <= self.next_cut;
                deadline = deadline.into_iter().chain(is_fixed.then_some(opens)).min();
            } else if cx.now < opens + 2 * self.pace && open.len() < MOST_OPEN_TURNS {
                open.push(turn);
            }
        }
        open.retain(|turn| Some(turn.leader) != cx.peers.me());
        let urgent_from =
            open.iter().map(|&turn| self.in_time_until(cx, turn) - cx.chain.duration_of(RENEWING)).min();
        self.is_urgent = urgent_from.is_none_or(|from| from <= cx.now);
        self.deadline = deadline.into_iter().chain(urgent_from.filter(|_| !self.is_urgent)).min();
        self.open = open;
    }

    fn find_first(&mut self, cx: &Context, blocks: &Blocks, rules: &Consensus) {
        let round = blocks.round();
        let is_justified = blocks.certificates().justified_round() + 1 == round;
        let parent = blocks.of_round(round - 1).next().map(|it| &it.header).filter(|_| is_justified);
        let hop = self.round_trips.to(rules.leader(round)) / 2;
        let last_call = parent
            .filter(|it| it.transfers > 0)
            .map(|it| cx.chain.time_of(cx.chain.beat_of(Some(it)) + 1) - hop);
        let is_late = last_call.is_some_and(|it| it <= cx.now) || blocks.of_round(round).next().is_some();
        let first = round + u32::from(is_late);
        if first != self.first {
            self.cuts.retain(|&(cut, _)| cut < first);
            if first > self.first {
                self.cuts.push_front((self.first, cx.now));
                self.cuts.truncate(TIMED_ROUNDS + 1);
            }
            let pairs = self.cuts.iter().zip(self.cuts.iter().skip(1));
            let mut took = Vec::from_iter(pairs.map(|(later, earlier)| later.1.distance_to(earlier.1)));
            took.sort_unstable();
            // Rounds come faster than beats only to a node that is catching up.
            self.pace = took.get(took.len() / 4).copied().unwrap_or_default().max(cx.chain.beat_duration());
            self.first = first;
        }
        let by_beat = last_call.filter(|_| !is_late);
        let by_pace = self.cuts.front().filter(|_| is_late).map(|&(_, last)| last.min(cx.now) + self.pace);
        (self.next_cut, self.awaits_beat) =
            (by_beat.or(by_pace).unwrap_or(cx.now).max(cx.now), by_beat.is_some());
    }

    /// From `first` on, but for leaders that are known to be absent.
    fn turns<'a>(&self, cx: &Context, rules: &'a Consensus) -> impl Iterator<Item = Turn> + use<'a> {
        let first = self.first;
        let rounds = (0..horizon(&cx.chain)).map(move |ahead| first + ahead);
        rounds
            .filter(|&round| !rules.is_absent(round))
            .map(|round| Turn { round, leader: rules.leader(round) })
    }

    /// Until when a transfer could, or can, be sent with good hope of being in that turn's block.
    pub fn in_time_until(&self, cx: &Context, Turn { round, leader }: Turn) -> Time {
        let cut = match round.0.checked_sub(self.first.0) {
            Some(ahead) => self.next_cut + ahead * self.pace - cx.chain.duration_of(JITTER),
            None => self.cuts.iter().find(|(cut, _)| *cut <= round).map_or(Time(0), |&(_, at)| at),
        };
        cut - self.round_trips.to(leader) - cx.chain.duration_of(CHECKING)
    }

    /// Times the round trips to the leaders whose turns are next to open.
    pub fn probe(&mut self, cx: &mut Context, rules: &Consensus) {
        let on_the_way = self.round_trips.usual().div_duration_f32(self.pace) as u32;
        // Not all validators ask a leader in the same round.
        let own = cx.peers.me().map_or(0, |me| u32::from(me.0) % PROBED_ROUNDS);
        for turn in self.turns(cx, rules).take((on_the_way + PROBED_ROUNDS + own) as usize) {
            self.round_trips.probe(cx, turn.leader);
        }
    }
}
