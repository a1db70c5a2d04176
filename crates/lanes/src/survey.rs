//! Greeting the packers, and so learning how long each lane would take with a parcel.

use std::collections::{BTreeMap, VecDeque};

use rand::RngExt;
use tessel_network::transport::Mtu;
use tessel_protocol::{Time, ValidatorId};

use crate::context::{Context, USUAL_BLOCKS};
use crate::lag::Lag;
use crate::message::{Hello, Message, Welcome};

const SAMPLES: usize = 8;
const RECENT_SAMPLES: usize = 3;
/// A packer counts as down once so many greetings in a row have had no answer.
const MOST_UNANSWERED: u32 = 3;
/// The first greetings, and those to a packer that is not known, come so many times as often.
const HASTE: u32 = 4;
/// About what a parcel loses when it has no answer.
const MISS_MS: f32 = 150.0;
/// The slowest hundredth of parcels wait far longer than the mean.
const LAG_WEIGHT: u64 = 4;
const CROWDED_PART: f32 = 8.0;
/// The longest round trip for which a [`Fault`] costs what it says.
const FARTHEST_MS: f32 = 400.0;
/// No parcel waits for a longer pause.
const MOST_PAUSE_MS: u64 = 1_000;
/// A round trip counts for no more than twice the least, and this.
const SPREAD_MS: u64 = 200;
/// The lanes are busy while over so many in a hundred have a backlog of over so long. That is more than usually lie.
const BUSY_PERCENT: usize = 40;
const QUEUE_MS: u16 = 100;
/// A lane is sound unless it would take so much longer than the median one.
const UNSOUND_MS: u64 = 1_000;

/// Why a packer is avoided, and how much that adds to its cost, in ms.
#[derive(Clone, Copy)]
pub(crate) enum Fault {
    /// A parcel did not get into a batch in time. That may be the fault of a link.
    Unseen = 100,
    /// Blocks have left out what it took.
    Unpaid = 400,
}

/// A quantity that halves in a fixed time.
#[derive(Default, Clone, Copy)]
pub(crate) struct Fading<const HALF_LIFE_MS: u32> {
    value: f32,
    at: Time,
}

impl<const HALF_LIFE_MS: u32> Fading<HALF_LIFE_MS> {
    pub fn get(&self, now: Time) -> f32 {
        self.value * (-(now.since(self.at) as f32) / HALF_LIFE_MS as f32).exp2()
    }

    /// The steady rate of additions that would keep it at this.
    pub fn per_second(&self, now: Time) -> f32 {
        self.get(now) * std::f32::consts::LN_2 * 1_000.0 / HALF_LIFE_MS as f32
    }

    pub fn add(&mut self, amount: f32, now: Time) {
        *self = Self { value: (self.get(now) + amount).max(0.0), at: now };
    }
}

#[derive(Default)]
pub(crate) struct Link {
    /// The newest last.
    round_trips_ms: VecDeque<u16>,
    /// The greetings that it has not answered: the token of each, and when it left.
    greetings: VecDeque<(u64, Time)>,
    unanswered: u32,
    is_open: bool,
    lag_ms: u16,
    /// By its last word.
    backlog_ms: u16,
    /// When it will have packed all that it is known to have.
    pub free_at_us: u64,
    /// The parcels that it lately did and did not answer in time.
    pub answered: Fading<500>,
    pub missed: Fading<500>,
    /// What it is held to cost for having lost what it took.
    blamed_ms: Fading<60_000>,
}

impl Link {
    fn recent(&self) -> impl Iterator<Item = u64> {
        self.round_trips_ms.iter().rev().take(RECENT_SAMPLES).map(|&ms| ms.into())
    }

    fn is_up(&self) -> bool {
        !self.round_trips_ms.is_empty() && self.unanswered <= MOST_UNANSWERED
    }

    pub fn has_queue(&self) -> bool {
        self.backlog_ms > QUEUE_MS
    }

    /// How long an answer may take, but for the packing.
    pub fn patience_ms(&self) -> u64 {
        // Its cost goes by the least, so a packer must not gain time by one late answer.
        let most = self.recent().min().map_or(0, |least| 2 * least + SPREAD_MS);
        self.recent().max().unwrap_or(0).min(most) * 5 / 4
            + (LAG_WEIGHT * u64::from(self.lag_ms)).min(MOST_PAUSE_MS)
    }

    /// How long a parcel takes to get there, with all that is held against the lane. `None` if it takes none.
    pub fn cost_ms(&self, now: Time) -> Option<u64> {
        let misses = self.missed.get(now) / (self.answered.get(now) + 2.0);
        let held_ms = (MISS_MS * misses + self.blamed_ms.get(now)) as u64;
        let way_ms = self.recent().min().filter(|_| self.is_open && self.is_up())? / 2;
        Some(way_ms + LAG_WEIGHT * u64::from(self.lag_ms) + held_ms)
    }

    /// When the greeting with this token left. Nobody can guess one, so no packer can seem nearer than it is.
    fn was_greeted(&mut self, token: u64) -> Option<Time> {
        let place = self.greetings.iter().position(|&(it, _)| it == token)?;
        self.greetings.drain(..=place).next_back().map(|(_, sent)| sent)
    }

    /// A parcel has been in its queue since then. The next may wait as long, whatever it says.
    pub fn has_kept_waiting(&mut self, since: Time, now: Time) {
        self.free_at_us = self.free_at_us.max(1_000 * (now + now.since(since)).0);
    }

    pub fn hear_of_backlog(&mut self, backlog_ms: u16, now: Time) {
        self.free_at_us = 1_000 * (now + u64::from(backlog_ms)).0;
        self.backlog_ms = backlog_ms;
    }
}

#[derive(Default)]
pub(crate) struct Survey {
    pub links: BTreeMap<ValidatorId, Link>,
    pub next: Time,
    pub mtu: Mtu,
    greeted: Option<Time>,
    rounds: u32,
    pub lag: Lag,
    /// Since when no lane has taken parcels, and how many blocks have become final meanwhile.
    shut: Option<(Time, u32)>,
    /// The chain goes on, and no lane takes this node's parcels.
    pub has_no_lane: bool,
}

impl Survey {
    /// Decides anew whether this validator is slow.
    pub fn compare_lags(&mut self, cx: &Context) {
        let others = self.links.iter().filter(|(packer, link)| **packer != cx.view.me && link.is_up());
        let mut lags = Vec::from_iter(others.map(|(_, link)| link.lag_ms));
        lags.sort_unstable();
        self.lag.compare(lags.get(lags.len() / 2).copied(), cx.now);
    }

    /// Lanes open within a period of a start, and close in a stall. Neither counts as having none.
    pub fn on_final(&mut self, cx: &Context) {
        let is_open = |packer| self.links.get(packer).is_some_and(|link| link.cost_ms(cx.now).is_some());
        let is_shut = !cx.view.is_behind && !cx.packers.present.iter().any(is_open);
        let (since, blocks) = self.shut.unwrap_or((cx.now, 0));
        self.shut = is_shut.then_some((since, blocks.saturating_add(1)));
        self.has_no_lane = is_shut && blocks >= USUAL_BLOCKS && since + cx.bounds.period <= cx.now;
    }

    /// A lane that then seems free has most likely filled since its last word.
    pub fn are_lanes_busy(&self) -> bool {
        let open = || self.links.values().filter(|link| link.is_open && link.is_up());
        100 * open().filter(|link| link.has_queue()).count() > BUSY_PERCENT * open().count()
    }

    /// Whether a parcel that has waited so long at this packer would wait as long at any.
    pub fn is_fair_wait(&self, packer: ValidatorId, ms: u64) -> bool {
        let stated_ms = self.links.get(&packer).map_or(0, |link| link.backlog_ms);
        ms < u64::from(stated_ms) + UNSOUND_MS && self.are_lanes_busy()
    }

    /// Those that are neither far behind the others, nor blamed for losing transfers.
    pub fn sound_lanes(&self, cx: &Context) -> Vec<ValidatorId> {
        let wait = |&packer: &ValidatorId| {
            let link = self.links.get(&packer)?;
            let is_blamed = link.blamed_ms.get(cx.now) >= f32::from(Fault::Unseen as u16);
            Some((link.cost_ms(cx.now).filter(|_| !is_blamed)? + u64::from(link.backlog_ms), packer))
        };
        let mut waits = Vec::from_iter(cx.packers.present.iter().filter_map(wait));
        waits.sort_unstable();
        let most_ms = waits.get(waits.len() / 2).map_or(0, |&(ms, _)| ms) + UNSOUND_MS;
        waits.into_iter().filter(|&(ms, _)| ms <= most_ms).map(|(_, packer)| packer).collect()
    }

    pub fn lag_ms(&self, cx: &Context) -> u16 {
        self.lag.told_ms(cx)
    }

    /// What this validator's own pauses may add to a wait.
    pub fn own_pauses_ms(&self, cx: &Context) -> u64 {
        LAG_WEIGHT * u64::from(self.lag.ms(cx.now))
    }

    /// Faults add up to twice the cost of the worst. In a crowd they say less.
    pub fn blame<'a>(&mut self, cx: &Context, packers: impl Iterator<Item = &'a ValidatorId>, fault: Fault) {
        for packer in packers {
            let scale = self.farness();
            if let Some(Link { blamed_ms, .. }) = self.links.get_mut(packer) {
                let room = scale - blamed_ms.get(cx.now) / (2.0 * f32::from(Fault::Unpaid as u16));
                blamed_ms.add(
                    f32::from(fault as u16) * room.max(0.0) / if cx.is_crowded { CROWDED_PART } else { 1.0 },
                    cx.now,
                );
            }
        }
    }

    /// Faults cost so many times as much on slow links, or a near liar would stay cheaper than any honest packer (B1810).
    fn farness(&self) -> f32 {
        let mut round_trips = Vec::from_iter(self.links.values().filter_map(|link| link.recent().min()));
        round_trips.sort_unstable();
        round_trips.get(2 * round_trips.len() / 3).map_or(1.0, |&ms| (ms as f32 / FARTHEST_MS).max(1.0))
    }

    /// Greets sooner, since some packer does not know this validator, or is not known to it.
    pub fn hasten(&mut self, cx: &Context) {
        self.next = self.next.min(self.greeted.map_or(cx.now, |last| last + cx.bounds.period / HASTE));
    }

    /// Greets every packer if that is due. `loss` is that of its lane.
    pub fn greet(&mut self, cx: &mut Context, loss: impl Fn(ValidatorId) -> u8) {
        if cx.now < self.next {
            return;
        }
        self.links.retain(|packer, _| cx.packers.near.contains(packer));
        self.compare_lags(cx);
        let least = |(&packer, link): (_, &Link)| Some((packer, *link.round_trips_ms.iter().min()?));
        let (round_trips, lag_ms) = (Vec::from_iter(self.links.iter().filter_map(least)), self.lag_ms(cx));
        for packer in cx.packers.near.clone() {
            let link = self.links.entry(packer).or_default();
            link.unanswered += 1;
            link.greetings.drain(..link.greetings.len().saturating_sub(SAMPLES - 1));
            let token = cx.secrets.random();
            link.greetings.push_back((token, cx.now));
            let hello =
                Hello { token, round_trips: round_trips.clone(), lag_ms, loss: loss(packer), mtu: self.mtu };
            cx.send(packer, Message::Hello(hello));
        }
        // Validators that started together should not stay in step.
        let period = if self.rounds < 2 { cx.bounds.period / HASTE } else { cx.bounds.period };
        self.next = cx.now + period.mul_f32(cx.rng.random_range(0.7..1.0));
        (self.greeted, self.rounds) = (Some(cx.now), self.rounds.saturating_add(1));
    }

    pub fn on_welcome(&mut self, cx: &Context, from: ValidatorId, welcome: &Welcome) {
        let link = self.links.entry(from).or_default();
        (link.is_open, link.lag_ms, link.unanswered) = (welcome.backlog_ms.is_some(), welcome.lag_ms, 0);
        link.hear_of_backlog(welcome.backlog_ms.unwrap_or(0), cx.now);
        if let Some(sent) = welcome.hello.and_then(|token| link.was_greeted(token)) {
            link.round_trips_ms.drain(..link.round_trips_ms.len().saturating_sub(SAMPLES - 1));
            link.round_trips_ms.push_back(cx.now.since(sent).try_into().unwrap_or(u16::MAX));
        } else if link.round_trips_ms.is_empty() {
            self.hasten(cx);
        }
    }
}
