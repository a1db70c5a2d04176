//! Measuring this validator's own link and clock against a few peers', for its operator. No rule reads the result.
//!
//! One peer's answers cannot tell whose link is bad, or whose clock is wrong. So only what most of the panel bear out counts.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use tessel_protocol::{Time, ValidatorId};

use super::Directory;
use super::note::{Note, Response};

const PANEL: usize = 6;
/// For each of the panel. A peer takes ten notes a second from another.
const SOUND_EVERY: Duration = Duration::from_secs(2);
/// A minute's worth.
const KEPT_SOUNDINGS: usize = 30;
const LEAST_SOUNDINGS: usize = 10;
/// A peer that has missed so many in a row is down, or of a release that does not answer. It is replaced.
const MISSED_IN_A_ROW: usize = 10;

/// Over the last minute.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Sounded {
    pub round_trip: Duration,
    /// The mean difference between one round trip and the next. Queues cause that, and distance does not.
    pub jitter: Duration,
    /// The share of round trips that are lost.
    pub loss: f64,
    /// The least by which this clock is ahead of the peers', or behind if it is negative.
    pub clock_ahead_ms: i64,
}

struct Sounding {
    token: u64,
    sent: Instant,
    /// The round trip, and the peer's clock.
    answer: Option<(Duration, Time)>,
}

struct Member {
    id: ValidatorId,
    run: Option<u64>,
    /// Oldest first.
    soundings: VecDeque<Sounding>,
}

impl Member {
    /// Those since its last answer. They are no losses until it answers again, since it may be down.
    fn missed(&self) -> usize {
        self.soundings.iter().rev().take_while(|it| it.answer.is_none()).count()
    }

    fn sounded(&self, now: Instant, clock: Time) -> Option<Sounded> {
        let settled = Some(self.soundings.len() - self.missed()).filter(|&it| it >= LEAST_SOUNDINGS)?;
        let answers = || self.soundings.iter().filter_map(|it| Some((it.sent, it.answer?)));
        let mut trips = Vec::from_iter(answers().map(|(_, (trip, _))| trip));
        let swings: Duration = trips.windows(2).map(|pair| pair[0].abs_diff(pair[1])).sum();
        trips.sort_unstable();
        // The peer read its clock at some moment of the round trip. This one is read afresh, so setting it shows at once.
        let (sent, (trip, theirs)) = answers().next_back()?;
        let least = i128::from(clock.0) - i128::from(theirs.0) - (now - sent).as_millis() as i128;
        let ahead_ms = 0.clamp(least, least + trip.as_millis() as i128);
        Some(Sounded {
            round_trip: trips[trips.len() / 2],
            jitter: swings / trips.len() as u32,
            loss: 1.0 - trips.len() as f64 / settled as f64,
            clock_ahead_ms: ahead_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
        })
    }
}

pub(super) struct Panel {
    members: Vec<Member>,
    /// Drawn at each start.
    run: u64,
    /// This validator's clock, and when it was read.
    clock: Option<(Time, Instant)>,
}

impl Panel {
    pub fn new() -> Self {
        Self { members: Vec::new(), run: tessel_protocol::new_secret(), clock: None }
    }

    /// A node with no session sends nothing, so what went unanswered before this one began was not lost (B1751).
    pub fn start_over(&mut self) {
        self.members.iter_mut().for_each(|it| it.soundings.clear());
    }

    pub fn respond(&self, token: u64, now: Instant) -> Option<Response> {
        self.clock.map(|(clock, at)| Response { token, run: self.run, clock: clock + (now - at) })
    }

    pub fn on_response(&mut self, from: ValidatorId, Response { token, run, clock }: Response, now: Instant) {
        let Some(member) = self.members.iter_mut().find(|it| it.id == from) else { return };
        let Some(place) = member.soundings.iter().position(|it| it.token == token) else { return };
        let sounding = &mut member.soundings[place];
        sounding.answer.get_or_insert((now - sounding.sent, clock));
        // What a peer missed while it restarted was not lost on this validator's link.
        if member.run.replace(run) != Some(run) {
            member.soundings.drain(..place);
        }
    }
}

impl Directory {
    /// Call it at each tick. It sends three notes a second at most, however many peers there are, and ten more after a takeover.
    pub fn sound(&mut self, now: Instant, clock: Time) {
        let mut members = std::mem::take(&mut self.panel.members);
        members.retain(|it| self.chain.members().contains(it.id) && it.missed() < MISSED_IN_A_ROW);
        if members.len() < PANEL {
            let others = self.answering().filter(|&id| members.iter().all(|it| it.id != id));
            let drawn = others.choose(&mut rand::rng());
            members.extend(drawn.map(|id| Member { id, run: None, soundings: VecDeque::new() }));
        }
        let is_due = |it: &&mut Member| it.soundings.back().is_none_or(|last| last.sent + SOUND_EVERY <= now);
        if let Some(Member { id, soundings, .. }) = members.iter_mut().find(is_due) {
            let token = tessel_protocol::new_secret();
            soundings.drain(..soundings.len().saturating_sub(KEPT_SOUNDINGS - 1));
            soundings.push_back(Sounding { token, sent: now, answer: None });
            self.tell(*id, &Note::Sounding(token));
        }
        if let Some((id, token)) = self.keep_in_touch(&Vec::from_iter(members.iter().map(|it| it.id))) {
            self.tell(id, &Note::Sounding(token));
        }
        (self.panel.members, self.panel.clock) = (members, Some((clock, now)));
    }

    /// `None` until most of the panel have been sounded for long enough.
    pub fn sounded(&self, now: Instant, clock: Time) -> Option<Sounded> {
        let mut all = Vec::from_iter(self.panel.members.iter().filter_map(|it| it.sounded(now, clock)));
        let last = all.len().checked_sub(1).filter(|_| 2 * all.len() > self.panel.members.len())?;
        // Of an even number, the two in the middle must agree on the way.
        all.sort_by_key(|it| it.clock_ahead_ms);
        let clock_ahead_ms = 0.clamp(all[last / 2].clock_ahead_ms, all[last - last / 2].clock_ahead_ms);
        let mut better_half = |of: fn(&Sounded) -> f64| {
            all.sort_by(|a, b| of(a).total_cmp(&of(b)));
            all[..=last / 2].iter().map(of).sum::<f64>() / (last / 2 + 1) as f64
        };
        let (loss, jitter) = (better_half(|it| it.loss), better_half(|it| it.jitter.as_secs_f64()));
        all.sort_by_key(|it| it.round_trip);
        let (round_trip, jitter) = (all[last / 2].round_trip, Duration::from_secs_f64(jitter));
        Some(Sounded { round_trip, jitter, loss, clock_ahead_ms })
    }
}
