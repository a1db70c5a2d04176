//! Whom to ask, which answers are welcome, and how long to wait for one.

use std::collections::{BTreeSet, VecDeque};

use tessel_protocol::{Time, ValidatorId};

use crate::chain::Blocks;
use crate::context::Context;
use crate::message::Request;

/// Answers are taken only to this number of the latest requests.
const REMEMBERED_REQUESTS: usize = 96;
/// How long a request, or a peer's help, counts.
const REMEMBERED_SLOTS: u64 = 8;
/// While this many answers to polls, or to requests for pieces, wait to be checked, more are dropped.
const MOST_UNCHECKED_ANSWERS: usize = 16;
/// A peer that has denied a body is not asked for another within this time.
const DENIED_MS: u64 = 500;
/// The wait for a piece is half as long again as the median of the latest answers took, plus some
/// slack, up to a limit. A median, so that a few peers cannot stretch it by dawdling.
const TIMED_ANSWERS: usize = 7;
const SLACK_MS: u64 = 500;
const LONGEST_WAIT_MS: u64 = 8_000;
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
    Checking,
    /// The peer said at this time that it has pruned these bodies.
    Denied(Time),
}

impl Asked {
    fn is_poll(&self) -> bool {
        matches!(self.request, Request::Chain(_))
    }
}

/// A peer that had something to give.
struct Helper {
    peer: ValidatorId,
    at: Time,
    answer_ms: u64,
}

#[derive(Default)]
pub(super) struct Asking {
    /// All three are newest first.
    asked: VecDeque<Asked>,
    answer_ms: VecDeque<u64>,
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
        let answer_ms = now.since(self.asked[position].at);
        self.answer_ms.truncate(TIMED_ANSWERS - 1);
        self.answer_ms.push_front(answer_ms);
        self.forget_helper(peer);
        self.helpers.truncate(REMEMBERED_HELPERS - 1);
        self.helpers.push_front(Helper { peer, at: now, answer_ms });
        let is_poll = self.asked[position].is_poll();
        let checking =
            self.asked.iter().filter(|it| it.answer == Answer::Checking && it.is_poll() == is_poll);
        if checking.count() >= MOST_UNCHECKED_ANSWERS {
            self.asked.remove(position);
            return None;
        }
        self.asked[position].answer = Answer::Checking;
        Some(self.asked[position].request.clone())
    }

    /// A peer's answer has been checked.
    pub fn finish(&mut self, peer: ValidatorId) {
        let position = self.asked.iter().rposition(|it| it.peer == peer && it.answer == Answer::Checking);
        position.and_then(|position| self.asked.remove(position));
    }

    /// Instead of [`Self::finish`], for a piece that a peer has pruned. It counts against the peer as
    /// silence would, or else one that only ever denies would outrank an archive that missed a request.
    pub fn deny(&mut self, peer: ValidatorId, now: Time) {
        let piece = self
            .asked
            .iter_mut()
            .find(|it| it.peer == peer && it.answer == Answer::Checking && !it.is_poll());
        piece.into_iter().for_each(|it| it.answer = Answer::Denied(now));
    }

    pub fn recent_deniers(&self, Context { chain, now, .. }: &Context) -> BTreeSet<ValidatorId> {
        let is_recent = |at: Time| now.0.abs_diff(at.0) < chain.scaled(DENIED_MS);
        let denied = self.asked.iter().filter(|it| matches!(it.answer, Answer::Denied(at) if is_recent(at)));
        denied.map(|it| it.peer).collect()
    }

    pub fn forget_helper(&mut self, peer: ValidatorId) {
        self.helpers.retain(|helper| helper.peer != peer);
    }

    pub fn is_checking_a_poll(&self) -> bool {
        self.asked.iter().any(|it| it.answer == Answer::Checking && it.is_poll())
    }

    /// The pieces that are being checked, or are not yet overdue, and who was asked for each.
    pub fn under_way(&self, Context { chain, now, .. }: &Context) -> Vec<(ValidatorId, Request)> {
        let mut times = Vec::from(self.answer_ms.clone());
        times.sort_unstable();
        let median = times.get(times.len() / 2).copied().unwrap_or_default();
        let wait = (median * 3 / 2 + chain.scaled(SLACK_MS)).min(chain.scaled(LONGEST_WAIT_MS));
        let is_under_way = |it: &Asked| match it.answer {
            Answer::Awaited => now.0.abs_diff(it.at.0) < wait,
            Answer::Checking => true,
            Answer::Denied(_) => false,
        };
        let pieces = self.asked.iter().filter(|it| !it.is_poll() && is_under_way(it));
        pieces.map(|it| (it.peer, it.request.clone())).collect()
    }

    pub fn ask(&mut self, cx: &mut Context, peer: ValidatorId, request: Request) {
        let mut places = 1..REMEMBERED_REQUESTS;
        self.asked
            .retain(|it| it.answer == Answer::Checking || (is_recent(cx, it.at) && places.next().is_some()));
        self.asked.push_front(Asked { peer, request: request.clone(), at: cx.now, answer: Answer::Awaited });
        cx.ask(peer, request);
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
        helpers.sort_by_key(|helper| helper.answer_ms);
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
    cx.now.0.abs_diff(at.0) < REMEMBERED_SLOTS * cx.chain.slot_ms()
}
