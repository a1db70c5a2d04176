//! Finding out that this node is current, with no clock and on nobody's word.
//!
//! An upstream that is cut off does not know it, and one that lies can show old blocks as if they were new. So a node draws a
//! challenge, and has it stamped into a block. That block was made after the draw, so it follows all that was final by then.
//!
//! Invariant: a challenge counts as **met** only once its trail leads to the stamp of a block that this node has reported. No peer's
//! answer, or silence, keeps another's from counting.
//!
//! A follower passes its batches to all its upstreams, and a validator to the coming leaders. `stamping` is a leader's end.

mod stamping;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_protocol::{Checkpoint, Hash, Interval, Time, ValidatorId};

use self::stamping::Stamping;
use crate::context::Context;
use crate::interface::{Doubt, Recipients};
use crate::message::{MAX_ASKED_CHALLENGES, Message, Request};
use crate::notice::Notice;
use crate::trail::{Batch, Leg, MAX_CHALLENGES, Trail, Trails};

const ASK_INTERVAL: Interval = Interval::from_millis(500);
/// A trail may come after its block, by up to so many stamped blocks for each four in a slot.
const KEPT_STAMPS: usize = 64;

/// One of this node's batches.
struct Passed {
    /// The challenge in it that this node drew.
    own: Hash,
    batch: Arc<Batch>,
    /// Those who were given it and have not answered with a short trail. `None` until it has been passed on.
    awaited: Option<Vec<ValidatorId>>,
    /// The stamp that each one's answer leads to, and the way there.
    answers: BTreeMap<ValidatorId, (Hash, Vec<Leg>)>,
    /// The shortest of those that a final block bears out.
    met_by: Option<Vec<Leg>>,
}

#[derive(Default)]
pub struct Challenges {
    /// Newest first.
    passed: VecDeque<Passed>,
    /// Each with its block.
    stamps: VecDeque<(Hash, Checkpoint)>,
    asked_at: Option<Time>,
    has_heard_upstream: bool,
    met: Option<Hash>,
    witness: Option<Checkpoint>,
    trails: Arc<Trails>,
    stamping: Stamping,
}

impl Challenges {
    /// The newest of this node's own challenges that is met.
    pub fn met(&self) -> Option<Hash> {
        self.met
    }

    /// E5: the earliest final block that is known to have met a challenge of this run.
    pub fn witness(&self) -> Option<Checkpoint> {
        self.witness
    }

    pub fn trails(&self) -> Arc<Trails> {
        Arc::clone(&self.trails)
    }

    /// Why a follower may lack a block that was final when it started, if it may.
    pub fn doubt(&self) -> Option<Doubt> {
        let doubt = if self.has_heard_upstream { Doubt::Unmet } else { Doubt::Unheard };
        self.met.is_none().then_some(doubt)
    }

    pub fn on_status(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.has_heard_upstream, true) {
            cx.notify(Notice::Changed);
        }
    }

    pub fn on_drawn(&mut self, cx: &mut Context, own: Hash, others: Vec<Hash>) {
        let batch = Arc::new(Batch::new(others.into_iter().take(MAX_CHALLENGES).chain([own])));
        self.passed.push_front(Passed { own, batch, awaited: None, answers: BTreeMap::new(), met_by: None });
        self.passed.truncate(MAX_ASKED_CHALLENGES);
        self.asked_at = None;
        cx.notify(Notice::Changed);
    }

    /// A validator passes each batch on once. If that comes to nothing, those who wait for it ask again.
    ///
    /// E5: if the next block may close the epoch, one that has no witness yet must be in it, whoever leads. So it asks everyone.
    pub fn ask_leaders(
        &mut self,
        cx: &mut Context,
        me: ValidatorId,
        may_close: bool,
        leaders: impl FnOnce() -> Vec<ValidatorId>,
    ) {
        let Some(newest) = self.passed.front_mut().filter(|it| it.awaited.is_none()) else { return };
        let leaders = if may_close && self.witness.is_none() { cx.peers.all().collect() } else { leaders() };
        let root = newest.batch.root();
        newest.awaited = Some([&leaders[..], &[me]].concat());
        self.stamping.take(me, root);
        if !leaders.is_empty() {
            cx.send(Recipients::Some(leaders), Message::Ask(Request::Challenges(vec![root])));
        }
    }

    /// A follower hears of nothing unless it asks. So it asks each upstream until that one has answered.
    pub fn ask_upstreams(&mut self, cx: &mut Context) {
        if self.asked_at.is_some_and(|at| cx.now.distance_to(at) < cx.chain.duration_of(ASK_INTERVAL)) {
            return;
        }
        self.asked_at = Some(cx.now);
        for passed in &mut self.passed {
            passed.awaited.get_or_insert_with(|| cx.peers.upstreams().collect());
        }
        for upstream in cx.peers.upstreams() {
            let open = self.passed.iter().take_while(|it| it.awaits(upstream));
            let roots = Vec::from_iter(open.map(|it| it.batch.root()));
            if !roots.is_empty() {
                cx.ask(upstream, Request::Challenges(roots));
            }
            if self.doubt() == Some(Doubt::Unheard) {
                cx.ask(upstream, Request::Status { nonce: 0 });
            }
        }
    }

    /// A validator would have this in the next block that this node leads.
    pub fn on_request(&mut self, from: ValidatorId, challenges: &[Hash]) {
        challenges.first().into_iter().for_each(|&newest| self.stamping.take(from, newest));
    }

    /// The stamp for a block that this node is about to cut, if anyone has asked for one.
    pub fn stamp(&mut self) -> Option<Hash> {
        self.stamping.stamp()
    }

    /// Keeps one answer for each batch from each peer that was given it.
    pub fn on_trail(&mut self, cx: &mut Context, from: ValidatorId, trail: &Trail) {
        let is_asked = |it: &&mut Passed| it.batch.root() == trail.challenge && it.awaits(from);
        let Some(passed) = self.passed.iter_mut().find(is_asked) else { return };
        if let (Some(awaited), false) = (&mut passed.awaited, trail.is_long()) {
            awaited.retain(|&peer| peer != from);
        }
        passed.answers.extend(trail.stamp().map(|stamp| (from, (stamp, trail.legs.clone()))));
        self.compare(cx);
    }

    /// A block with this stamp has been reported.
    pub fn on_final(&mut self, cx: &mut Context, block: Checkpoint, stamp: Hash) {
        self.stamps.push_front((stamp, block));
        self.stamps.truncate(KEPT_STAMPS * cx.chain.parameters().block_scale() as usize);
        for (asker, trail) in self.stamping.trails_to(stamp) {
            if Some(asker) == cx.peers.me() {
                self.on_trail(cx, asker, &trail);
            } else {
                cx.send(Recipients::One(asker), Message::Trail(trail));
            }
        }
        self.compare(cx);
    }

    /// Looks for answers that lead to a final block.
    fn compare(&mut self, cx: &mut Context) {
        let mut has_changed = false;
        for Passed { answers, met_by, .. } in &mut self.passed {
            let block_with = |stamp: &Hash| self.stamps.iter().find(|it| it.0 == *stamp).map(|it| it.1);
            for (_, (stamp, legs)) in answers.extract_if(.., |_, (stamp, _)| block_with(stamp).is_some()) {
                self.witness = self.witness.into_iter().chain(block_with(&stamp)).min();
                cx.challenge_met_in = self.witness.map(|it| it.round);
                if met_by.as_ref().is_none_or(|best| legs.len() < best.len()) {
                    (*met_by, has_changed) = (Some(legs), true);
                }
            }
        }
        if has_changed {
            let met = self.passed.iter().filter_map(|it| Some((it, it.met_by.clone()?)));
            self.met = met.clone().next().map(|(it, _)| it.own);
            self.trails = Arc::new(Trails(met.map(|(it, legs)| (Arc::clone(&it.batch), legs)).collect()));
            cx.notify(Notice::Changed);
        }
    }
}

impl Passed {
    fn awaits(&self, peer: ValidatorId) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.contains(&peer))
    }
}

#[cfg(test)]
mod tests;
