//! Whom to ask, which answers are welcome, and how long to wait for one.
//!
//! Colluders can make themselves preferred, so no progress rests on a preference: some polls, and
//! every piece that is asked for again, also go to a peer drawn at random.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tessel_protocol::{Interval, Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::message::Request;

/// Answers are taken only to this number of the latest requests. Quick colluders can shrink the wait
/// for a piece to the slack, so it is what is then asked during the longest wait.
const REMEMBERED_REQUESTS: usize = 512;
/// How long a request, or a peer's help, counts.
const REMEMBERED_SLOTS: u32 = 8;
/// While this many answers to polls, or to requests for pieces, wait to be checked, more are dropped.
const MOST_UNCHECKED_ANSWERS: usize = 16;
/// A peer that has denied a body is not asked for another within this time.
const DENIED_INTERVAL: Interval = Interval::from_millis(500);
/// The wait for a piece is half as long again as the median of the latest useful answers took, plus
/// some slack, up to a limit. A median, so that a few peers cannot stretch it by dawdling.
const TIMED_ANSWERS: usize = 7;
const SLACK: Interval = Interval::from_millis(500);
const LONGEST_WAIT: Interval = Interval::from_millis(8_000);
/// A piece goes to the best of the peers that have helped lately, and of some drawn at random.
const REMEMBERED_HELPERS: usize = 32;
const DRAWN_STRANGERS: usize = 16;

struct Asked {
    peer: ValidatorId,
    request: Request,
    at: Time,
    answer: Answer,
}

#[derive(PartialEq)]
enum Answer {
    Awaited,
    /// How long it took, for as long as the peer can still earn credit by it.
    Checking(Option<Duration>),
    /// The peer said at this time that it has pruned these bodies.
    Denied(Time),
}

impl Asked {
    fn is_poll(&self) -> bool {
        matches!(self.request, Request::Chain(_))
    }

    fn is_checking(&self) -> bool {
        matches!(self.answer, Answer::Checking(_))
    }

    fn overlaps(&self, request: &Request) -> bool {
        match (&self.request, request) {
            (Request::Bodies(earlier), Request::Bodies(now)) => {
                now.first().is_some_and(|it| earlier.contains(it))
            }
            (earlier, now) => earlier == now,
        }
    }
}

/// A peer whose answer was complete, passed its checks and held something new.
struct Helper {
    peer: ValidatorId,
    at: Time,
    answer_time: Duration,
}

#[derive(Default)]
pub(super) struct Asking {
    /// All three are newest first.
    asked: VecDeque<Asked>,
    answer_times: VecDeque<Duration>,
    helpers: VecDeque<Helper>,
}

impl Asking {
    /// The request that a peer's message answers, if `fits` accepts any. [`Self::finish`] or
    /// [`Self::deny`] must follow.
    pub fn answered(
        &mut self,
        peer: ValidatorId,
        now: Time,
        fits: impl Fn(&Request) -> bool,
    ) -> Option<Request> {
        let position = self
            .asked
            .iter()
            .position(|it| it.peer == peer && it.answer == Answer::Awaited && fits(&it.request))?;
        let answer_time = now.duration_since(self.asked[position].at);
        let is_poll = self.asked[position].is_poll();
        let checking = self.asked.iter().filter(|it| it.is_checking() && it.is_poll() == is_poll);
        if checking.count() >= MOST_UNCHECKED_ANSWERS {
            self.asked.remove(position);
            return None;
        }
        self.asked[position].answer = Answer::Checking(Some(answer_time));
        Some(self.asked[position].request.clone())
    }

    /// The answer that is being checked has brought something new.
    pub fn credit(&mut self, peer: ValidatorId, now: Time) {
        if let Some(checked) = self.asked.iter_mut().rfind(|it| it.peer == peer && it.is_checking())
            && let Answer::Checking(answer_time) = &mut checked.answer
            && let Some(answer_time) = answer_time.take()
        {
            self.answer_times.truncate(TIMED_ANSWERS - 1);
            self.answer_times.push_front(answer_time);
            self.helpers.retain(|helper| helper.peer != peer);
            self.helpers.truncate(REMEMBERED_HELPERS - 1);
            self.helpers.push_front(Helper { peer, at: now, answer_time });
        }
    }

    /// The peer has less than was asked for, so it is no helper, whatever its answer brings.
    pub fn discredit(&mut self, peer: ValidatorId) {
        self.helpers.retain(|helper| helper.peer != peer);
        let checking = self.asked.iter_mut().filter(|it| it.peer == peer && it.is_checking());
        checking.for_each(|it| it.answer = Answer::Checking(None));
    }

    /// A peer's answer has been checked.
    pub fn finish(&mut self, peer: ValidatorId) {
        let position = self.asked.iter().rposition(|it| it.peer == peer && it.is_checking());
        position.and_then(|position| self.asked.remove(position));
    }

    /// Instead of [`Self::finish`], for a piece that a peer has pruned. It counts against the peer as
    /// silence would, or else one that only ever denies would outrank an archive that missed a request.
    pub fn deny(&mut self, peer: ValidatorId, now: Time) {
        let piece = self.asked.iter_mut().find(|it| it.peer == peer && it.is_checking() && !it.is_poll());
        piece.into_iter().for_each(|it| it.answer = Answer::Denied(now));
    }

    pub fn recent_deniers(&self, Context { chain, now, .. }: &Context) -> BTreeSet<ValidatorId> {
        let is_recent = |at: Time| now.distance_to(at) < chain.duration_of(DENIED_INTERVAL);
        let denied = self.asked.iter().filter(|it| matches!(it.answer, Answer::Denied(at) if is_recent(at)));
        denied.map(|it| it.peer).collect()
    }

    pub fn is_checking_a_poll(&self) -> bool {
        self.asked.iter().any(|it| it.is_checking() && it.is_poll())
    }

    /// The pieces that are being checked, or are not yet overdue, and who was asked for each.
    pub fn under_way(&self, Context { chain, now, .. }: &Context) -> Vec<(ValidatorId, Request)> {
        let mut times = Vec::from(self.answer_times.clone());
        times.sort_unstable();
        let median = times.get(times.len() / 2).copied().unwrap_or_default();
        let wait = (median * 3 / 2 + chain.duration_of(SLACK)).min(chain.duration_of(LONGEST_WAIT));
        let is_under_way = |it: &Asked| match it.answer {
            Answer::Awaited => now.distance_to(it.at).as_millis() < wait.as_millis(),
            Answer::Checking(_) => true,
            Answer::Denied(_) => false,
        };
        let pieces = self.asked.iter().filter(|it| !it.is_poll() && is_under_way(it));
        pieces.map(|it| (it.peer, it.request.clone())).collect()
    }

    pub fn ask(&mut self, cx: &mut Context, peer: ValidatorId, request: Request) {
        let mut places = 1..REMEMBERED_REQUESTS;
        self.asked.retain(|it| it.is_checking() || (is_recent(cx, it.at) && places.next().is_some()));
        self.asked.push_front(Asked { peer, request: request.clone(), at: cx.now, answer: Answer::Awaited });
        cx.ask(peer, request);
    }

    /// If a piece has been asked for before, in vain, a peer drawn at random to ask for it as well.
    pub fn second_supplier(
        &self,
        cx: &mut Context,
        request: &Request,
        excluded: &BTreeSet<ValidatorId>,
    ) -> Option<ValidatorId> {
        self.asked.iter().find(|it| it.overlaps(request))?;
        cx.some_peers(excluded.len() + 1).into_iter().find(|peer| !excluded.contains(peer))
    }

    /// The best peer to ask for a piece, since a wrong choice costs more than a round trip. Those who
    /// have helped come first, the quickest before the rest, and those who left one unanswered last.
    pub fn supplier(
        &self,
        cx: &mut Context,
        blocks: &Blocks,
        excluded: &BTreeSet<ValidatorId>,
    ) -> Option<ValidatorId> {
        let mut strangers = cx.some_peers(excluded.len() + DRAWN_STRANGERS);
        strangers.sort_by_key(|&peer| !signed_best(blocks, peer));
        let mut helpers: Vec<_> = self.helpers.iter().filter(|helper| is_recent(cx, helper.at)).collect();
        helpers.sort_by_key(|helper| helper.answer_time);
        let peers = helpers.into_iter().map(|helper| helper.peer).chain(strangers);
        let eligible = peers.filter(|peer| !excluded.contains(peer) && cx.peers.trusts(*peer));
        eligible.min_by_key(|&peer| self.pieces_owed_by(peer))
    }

    fn pieces_owed_by(&self, peer: ValidatorId) -> usize {
        self.asked.iter().filter(|it| it.peer == peer && !it.is_poll()).count()
    }
}

/// Of two peers, one that signed the highest certificate, and so is likely to be up and ahead.
pub(super) fn peer_to_poll(cx: &mut Context, blocks: &Blocks) -> Option<ValidatorId> {
    // Not always, since a block can outlive its signers' copies on a node that fetched it.
    let (peers, takes_any) = (cx.some_peers(2), cx.random_below(4) == 0);
    peers.into_iter().min_by_key(|&peer| !takes_any && !signed_best(blocks, peer))
}

fn signed_best(blocks: &Blocks, peer: ValidatorId) -> bool {
    blocks.certificates().best().justified.as_ref().is_some_and(|best| best.signers.contains(peer))
}

fn is_recent(cx: &Context, at: Time) -> bool {
    cx.now.distance_to(at) < REMEMBERED_SLOTS * cx.chain.slot_duration()
}
