//! Which node has the session. `spec/checks/Serving.tla` is the rule.
//!
//! A vote is the seat's promise to keep a block and some certificates (S7 to S10), but those are on one node's disk, and
//! only the active node talks to peers. So the session goes to a node that can vote, and to one that has what was promised.
//! If each has a part, they take turns, and peers carry it from one to the other.
//!
//! All this is on the nodes' word, so a liar can take the session and cost the seat its votes. It can have nothing else signed.
//!
//! It reads no clock, and counts a waiting node's pulses instead. A node sends the next only when the last is answered, so
//! a signer that was frozen does not wake to find the active node silent.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_protocol::Round;

use super::{Pulse, Session};
use crate::Signer;

pub const PULSE_GAP: Duration = Duration::from_millis(25);

/// After the signer's start, a waiting node gets the session after so many pulses. The node that peers send to has that long
/// to ask first. A node that cannot vote always lets others go first for as long.
const COURTESY_PULSES: u32 = 16;
/// It takes the session once the active node has been silent for so many,
const SILENT_PULSES: u32 = 20;
/// or has been unheard, unable to vote or so many rounds behind for so many.
const AILING_PULSES: u32 = 4;
const BEHIND_ROUNDS: u32 = 4;
/// But peers take a while to move to a node, so a session is not judged that way at first. The links may be too slow for
/// that time, or the fault may be the peers'. So it doubles with each such change, until a node has been well.
const SETTLING_PULSES: u32 = 80;
const MOST_DOUBLINGS: u32 = 5;
/// A node that cannot vote or is unheard gains nothing by a long turn.
const MOST_DOUBLINGS_IN_VAIN: u32 = 2;
/// A node that lacks blocks or certificates has the time to settle, in which to get them from its peers. That doubles with
/// each turn until the seat keeps a new block, up to four round trips on the slowest links of promise 5.
const MOST_DOUBLINGS_TO_FETCH: u32 = 3;

/// The host's number for a connection.
pub type Caller = u64;

/// An epoch's number, and a round in it.
type Point = (u32, Round);

/// The highest justified block that is kept, and the first round that no certificate ends.
#[derive(Clone, Copy)]
pub(super) struct Stock {
    block: Point,
    round: Point,
}

impl Stock {
    /// What a store must have to stand behind the record. With no record, the seat may have promised anything.
    pub fn promised_by(signer: &Signer) -> Self {
        let all = (u32::MAX, Round(u32::MAX));
        if signer.record_marks().is_none() {
            return Self { block: all, round: all };
        }
        let (epoch, marks) =
            (signer.record_epoch().max(signer.chain.epoch().number), signer.marks().unwrap_or_default());
        let voted = Round(u32::try_from(marks.target / 2).unwrap_or(u32::MAX));
        let skipped_from = signer.skipped() - (super::Service::REACH - 2);
        Self { block: (epoch, signer.kept().max(marks.lock())), round: (epoch, voted.max(skipped_from)) }
    }

    /// Whether this has some of what was promised that the other lacks.
    fn adds_to(self, other: Self, promised: Self) -> bool {
        self.block.min(promised.block) > other.block || self.round.min(promised.round) > other.round
    }
}

/// What a node last said of itself.
#[derive(Clone, Copy)]
pub(super) struct Word {
    pub pulse: Pulse,
    /// A node of release 0.4.0 does not say.
    pub kept: Option<Round>,
    pub is_unable: bool,
}

impl Word {
    fn stock(&self, presumed: Point) -> Stock {
        let Pulse { epoch, round, .. } = self.pulse;
        Stock { block: self.kept.map_or(presumed, |kept| (epoch, kept)), round: (epoch, round) }
    }
}

/// Why a node has been given the session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    #[error("no other node had the seat")]
    Free,
    #[error("the active node fell silent")]
    Silent,
    #[error("the active node's peers did not answer it")]
    Unheard,
    #[error("the active node had halted, or its disk or its core was stuck")]
    Unable,
    #[error("the active node fell behind")]
    Behind,
    #[error("the active node lacked blocks or certificates that this one has")]
    Lacking,
    #[error("the signing record has changed")]
    Renewed,
}

pub(super) struct Roster {
    active: Option<Active>,
    waiting: BTreeMap<Caller, Waiting>,
    last: u64,
    has_served: bool,
    doublings: u32,
    doublings_to_fetch: u32,
    /// The highest block that any node has had a vote signed on, in this run.
    kept: Point,
}

struct Active {
    caller: Caller,
    session: Session,
    cause: Cause,
    word: Word,
    /// The highest block that it has had a vote signed on, in this session.
    kept: Point,
}

#[derive(Default)]
struct Waiting {
    pulses: u32,
    /// Its pulses since the active node's last call.
    unmatched: u32,
    /// Those in a row at which that one was ailing, and at which it lacked something and kept no new block.
    ailing: u32,
    lacking: u32,
    is_unable: bool,
}

impl Roster {
    /// Sessions are numbered on from `run`, so that no node mistakes one for an earlier run's.
    pub fn new(run: u64) -> Self {
        Self {
            active: None,
            waiting: BTreeMap::new(),
            last: run / 2,
            has_served: false,
            doublings: 0,
            doublings_to_fetch: 0,
            kept: Point::default(),
        }
    }

    pub fn is_free(&self) -> bool {
        self.active.is_none()
    }

    /// Those that could take over.
    pub fn standbys(&self) -> u16 {
        self.waiting.values().filter(|it| !it.is_unable).count().try_into().unwrap_or(u16::MAX)
    }

    pub fn cause(&self) -> Option<Cause> {
        self.active.as_ref().map(|it| it.cause)
    }

    /// The active node is to start again, since the record has changed under it.
    pub fn renew(&mut self) {
        if let Some(Active { caller, word, .. }) = self.active {
            self.give(caller, word, Cause::Renewed);
        }
    }

    fn give(&mut self, caller: Caller, word: Word, cause: Cause) {
        (self.last, self.has_served) = (self.last + 1, true);
        let kept = Point::default();
        self.active = Session::new(self.last).map(|session| Active { caller, session, cause, word, kept });
        self.waiting.clear();
    }

    /// Notes a call, and returns the caller's session.
    pub fn hear(&mut self, caller: Caller) -> Option<Session> {
        let session = self.active.as_ref().filter(|it| it.caller == caller)?.session;
        self.waiting.values_mut().for_each(|it| it.unmatched = 0);
        Some(session)
    }

    /// The active node has had a vote signed that says that it keeps this block.
    pub fn on_kept(&mut self, block: Point) {
        self.active.iter_mut().for_each(|it| it.kept = it.kept.max(block));
        if block > self.kept {
            (self.kept, self.doublings_to_fetch) = (block, 0);
            self.waiting.values_mut().for_each(|it| it.lacking = 0);
        }
    }

    pub fn on_pulse(&mut self, caller: Caller, word: Word, promised: Stock) {
        if let Some(active) = self.active.as_mut().filter(|it| it.caller == caller) {
            active.word = word;
        } else if let Some(cause) = self.judge(caller, word, promised) {
            self.give(caller, word, cause);
        }
    }

    /// Why this waiting node is due to have the session, if it is.
    fn judge(&mut self, caller: Caller, word: Word, promised: Stock) -> Option<Cause> {
        let waiting = self.waiting.entry(caller).or_default();
        (waiting.pulses, waiting.unmatched) = (waiting.pulses.saturating_add(1), waiting.unmatched + 1);
        waiting.is_unable = word.is_unable;
        let Some(active) = &self.active else {
            let goes_first = (self.has_served || word.pulse.was_active) && !word.is_unable;
            return (goes_first || waiting.unmatched >= COURTESY_PULSES).then_some(Cause::Free);
        };
        if waiting.unmatched >= SILENT_PULSES + if word.is_unable { COURTESY_PULSES } else { 0 } {
            return Some(Cause::Silent);
        }

        // A node that does not say what it keeps is given a turn, in which only its votes count.
        let present = active.word.stock(active.kept.max((active.word.pulse.epoch, Round(0))));
        let offered = word.stock((word.pulse.epoch, word.pulse.round - 1));
        let is_ahead = |round: Round, of: Round| round.0.saturating_sub(of.0) >= BEHIND_ROUNDS;
        let ailment = match active.word {
            _ if word.is_unable => None,
            Word { is_unable: true, .. } => Some(Cause::Unable),
            Word { pulse: Pulse { is_unheard: true, .. }, .. } => Some(Cause::Unheard),
            // Skips take a node ahead without any block.
            _ if present.adds_to(offered, promised) => None,
            Word { pulse, .. } => is_ahead(word.pulse.round, pulse.round).then_some(Cause::Behind),
        };
        // Even a node that cannot vote can show its peers a block.
        let is_lacking = offered.adds_to(present, promised)
            || word.kept.is_some_and(|kept| is_ahead(kept, present.block.1) && !word.is_unable);
        waiting.ailing = if ailment.is_some() { waiting.ailing.saturating_add(1) } else { 0 };
        waiting.lacking = if is_lacking { waiting.lacking.saturating_add(1) } else { 0 };
        if waiting.pulses >= SETTLING_PULSES && ailment.is_none() {
            self.doublings = 0;
        }

        let is_in_vain = ailment != Some(Cause::Behind);
        let doublings = if is_in_vain { self.doublings.min(MOST_DOUBLINGS_IN_VAIN) } else { self.doublings };
        if waiting.ailing >= AILING_PULSES && waiting.pulses >= SETTLING_PULSES << doublings {
            self.doublings = (self.doublings + 1).min(MOST_DOUBLINGS);
            // What it has is then a poor reason to go back to it soon.
            if is_in_vain {
                self.doublings_to_fetch = self.doublings_to_fetch.max(MOST_DOUBLINGS_IN_VAIN);
            }
            return ailment;
        }
        (waiting.lacking >= SETTLING_PULSES << self.doublings_to_fetch).then(|| {
            self.doublings_to_fetch = (self.doublings_to_fetch + 1).min(MOST_DOUBLINGS_TO_FETCH);
            Cause::Lacking
        })
    }

    pub fn on_gone(&mut self, caller: Caller) {
        self.active.take_if(|it| it.caller == caller);
        self.waiting.remove(&caller);
    }
}
