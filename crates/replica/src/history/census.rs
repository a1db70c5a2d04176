//! What peers say that they hold of one era.
//!
//! Keepers are asked first. While bodies are wanted, each later slot brings a few others in, drawn at random. What a peer
//! says cannot be checked, so one that fails to give what it has offered is struck off until the next census.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use tessel_protocol::{Height, Time, ValidatorId};
use tessel_store::Heights;

use super::stock::{covers, one, within};
use crate::context::Context;
use crate::era::{Era, keeper_count};
use crate::message::{Holding, MAX_HELD_RUNS, Request};

/// For how many slots peers are asked. A follower waits for its upstreams' own census too.
const ASKING_SLOTS: u32 = 3;
const FOLLOWER_ASKING_SLOTS: u32 = 8;
const DRAWN_PEERS: usize = 32;
const DRAWN_LEAVERS: usize = 8;
/// Most of those are switched off, so they are not waited for as long, and their silence means nothing.
const LEAVER_SLOTS: u32 = 2;
/// Older answers permit no pruning.
const FRESH_SLOTS: u32 = 8;
/// An honest peer may find a body damaged, and an upstream may have been lied to. So a few denials in a row are forgiven.
const MOST_DENIALS: u8 = 3;

pub(super) struct Census {
    era: Era,
    /// For a follower, its upstreams.
    keepers: Vec<ValidatorId>,
    /// Some other validators whose lots are lower than this node's.
    stand_ins: Vec<ValidatorId>,
    asked: BTreeSet<ValidatorId>,
    /// `None` for one that is struck off.
    answers: BTreeMap<ValidatorId, Option<Answer>>,
    /// Answers that have more runs than one message takes, and the height from which each goes on.
    unfinished: BTreeMap<ValidatorId, (Height, Answer)>,
    /// Offers are taken up from here on, and then from the start, so that the same false ones are not always first.
    first_taken: Height,
    opened_at: Time,
    /// How many slots this node has seen begin since then.
    pub age: u32,
    pub has_brought_any: bool,
    pub is_for_errands: bool,
}

struct Answer {
    held: Heights,
    is_kept: bool,
    denials: u8,
}

impl Census {
    /// It asks the keepers, so many of those who are `next` in line, and these `others`.
    pub fn open(
        cx: &mut Context,
        era: Era,
        next: usize,
        others: impl IntoIterator<Item = ValidatorId>,
    ) -> Self {
        let (mut keepers, mut stand_ins) = (Vec::from_iter(cx.peers.upstreams()), Vec::new());
        if let Some(me) = cx.peers.me() {
            keepers = era.by_lot(&cx.chain);
            stand_ins.extend(keepers.iter().take_while(|&&it| it != me).skip(keeper_count(&cx.chain)));
            keepers.truncate(keeper_count(&cx.chain));
        }
        stand_ins.truncate(next);
        let asked = keepers.iter().chain(&stand_ins).copied().chain(others);
        let asked = asked.filter(|&peer| Some(peer) != cx.peers.me()).collect();
        let first_taken = era.start() + cx.random_below(cx.limits.era_blocks as usize) as u32;
        let census = Self {
            era,
            keepers,
            stand_ins,
            asked,
            answers: BTreeMap::new(),
            unfinished: BTreeMap::new(),
            first_taken,
            opened_at: cx.now,
            age: 0,
            has_brought_any: false,
            is_for_errands: false,
        };
        census.ask(cx);
        census
    }

    /// A slot has begun.
    pub fn enter(&mut self, cx: &mut Context, wants_bodies: bool) {
        self.age += 1;
        if self.age < asking_slots(cx) {
            self.asked.extend(cx.some_peers(if wants_bodies { DRAWN_PEERS } else { 0 }));
            self.ask(cx);
            if wants_bodies {
                self.ask_leavers(cx);
            }
        }
    }

    /// They prune nothing that they held, and are in reach until their numbers go to others.
    pub fn ask_leavers(&mut self, cx: &mut Context) {
        let leavers = cx.chain.peers().numbers().iter().copied();
        let leavers = Vec::from_iter(leavers.filter(|&peer| has_left(cx, peer)));
        for &leaver in Vec::from_iter(leavers.sample(&mut cx.rng, DRAWN_LEAVERS)) {
            if self.asked.insert(leaver) {
                self.ask_one(cx, leaver);
            }
        }
    }

    fn ask(&self, cx: &mut Context) {
        self.asked
            .iter()
            .filter(|peer| !self.answers.contains_key(peer))
            .for_each(|&it| self.ask_one(cx, it));
    }

    fn ask_one(&self, cx: &mut Context, peer: ValidatorId) {
        cx.ask(peer, Request::Holding { start: self.awaited_from(peer), end: self.era.heights().end });
    }

    fn awaited_from(&self, peer: ValidatorId) -> Height {
        self.unfinished.get(&peer).map_or(self.era.start(), |(next, _)| *next)
    }

    /// Says whether the answer was awaited.
    pub fn on_answer(&mut self, cx: &mut Context, from: ValidatorId, holding: &Holding) -> bool {
        if holding.start != self.awaited_from(from)
            || !self.asked.contains(&from)
            || self.answers.contains_key(&from)
        {
            return false;
        }
        let (end, earlier) = (self.era.heights().end, self.unfinished.remove(&from));
        let held = within(&holding.heights(), holding.start..end);
        let next = held.last().map(|last| last.end).filter(|&next| held.len() == MAX_HELD_RUNS && next < end);
        let answer = match earlier {
            Some((_, earlier)) => Answer { held: &earlier.held | &held, ..earlier },
            None => Answer { held, is_kept: holding.is_kept, denials: 0 },
        };
        match next {
            Some(next) => {
                self.unfinished.insert(from, (next, answer));
                self.ask_one(cx, from);
            }
            None => _ = self.answers.insert(from, Some(answer)),
        }
        true
    }

    pub fn on_given(&mut self, peer: ValidatorId) {
        self.has_brought_any = true;
        if let Some(Some(answer)) = self.answers.get_mut(&peer) {
            answer.denials = 0;
        }
    }

    pub fn on_failure(&mut self, peer: ValidatorId, height: Height, is_denial: bool) {
        if let Some(place) = self.answers.get_mut(&peer) {
            place.take_if(|answer| {
                answer.held.remove(one(height));
                answer.denials += 1;
                !is_denial || answer.denials == MOST_DENIALS
            });
        }
    }

    pub fn is_keeper(&self, peer: ValidatorId) -> bool {
        self.keepers.contains(&peer)
    }

    /// No more answers are to be expected, from anybody.
    pub fn is_over(&self, cx: &Context) -> bool {
        let members = self.answers.keys().filter(|&&peer| !has_left(cx, peer)).count();
        let awaits_leavers = self.answers.len() < self.asked.len() && self.age < LEAVER_SLOTS;
        self.age > asking_slots(cx) || (members >= cx.peers.others() && !awaits_leavers)
    }

    /// The same of those who have been asked so far.
    pub fn is_answered(&self, cx: &Context) -> bool {
        self.is_over(cx) || self.answers.len() == self.asked.len()
    }

    /// Whether what nobody offers can be taken for lost: some keeper has answered, and nobody has been struck off.
    pub fn is_telling(&self) -> bool {
        self.answers.values().all(Option::is_some) && self.answers.keys().any(|&peer| self.is_keeper(peer))
    }

    /// Whether everybody who was asked has said their last word.
    pub fn is_conclusive(&self, cx: &Context) -> bool {
        self.unheard(cx) == 0
            && (cx.peers.me().is_some() || self.standing().all(|(_, answer)| !answer.is_kept))
    }

    /// How many have not answered, or not given what they offered.
    pub fn unheard(&self, cx: &Context) -> usize {
        let is_unheard =
            |peer: &&ValidatorId| self.answers.get(peer).map_or(!has_left(cx, **peer), Option::is_none);
        self.asked.iter().filter(is_unheard).count()
    }

    pub fn has_heard_most_keepers(&self) -> bool {
        2 * self.standing().filter(|&(peer, it)| it.is_kept && self.is_keeper(peer)).count()
            > self.keepers.len()
    }

    fn standing(&self) -> impl Iterator<Item = (ValidatorId, &Answer)> {
        self.answers.iter().filter_map(|(peer, answer)| Some((*peer, answer.as_ref()?)))
    }

    /// For each peer that offers any, one of the `wanted` heights that `is_free`.
    pub fn offers(
        &self,
        cx: &Context,
        wanted: &Heights,
        is_free: impl Fn(&Height) -> bool,
    ) -> impl Iterator<Item = (ValidatorId, Height)> {
        self.standing().filter(|(peer, _)| cx.peers.trusts(*peer)).filter_map(move |(peer, answer)| {
            let from = |first: Height| {
                let runs = answer.held.intersection(wanted);
                runs.flat_map(move |run| run.start.max(first).0..run.end.0).map(Height).find(&is_free)
            };
            Some((peer, from(self.first_taken).or_else(|| from(Height(0)))?))
        })
    }

    /// All that anybody offers.
    pub fn offered(&self) -> Heights {
        self.standing().flat_map(|(_, answer)| answer.held.iter().cloned()).collect()
    }

    /// How many peers have the whole era, and keep it for good.
    pub fn copies(&self) -> usize {
        self.standing()
            .filter(|(_, answer)| answer.is_kept && covers(&answer.held, self.era.heights()))
            .count()
    }

    /// The keepers and stand-ins who say that they have all of these heights. A keeper must say that it keeps them, or it
    /// disagrees with this node on who the keepers are.
    pub fn holders_of(&self, heights: &Heights) -> BTreeSet<ValidatorId> {
        let has_all = |peer: &ValidatorId| {
            self.answers.get(peer).and_then(Option::as_ref).is_some_and(|answer| {
                (answer.is_kept || !self.is_keeper(*peer))
                    && heights.iter().all(|run| covers(&answer.held, run.clone()))
            })
        };
        self.keepers.iter().chain(&self.stand_ins).copied().filter(has_all).collect()
    }

    pub fn is_fresh(&self, cx: &Context) -> bool {
        cx.now.distance_to(self.opened_at) <= FRESH_SLOTS * cx.chain.slot_duration()
    }
}

fn has_left(cx: &Context, peer: ValidatorId) -> bool {
    cx.peers.me().is_some() && !cx.chain.members().contains(peer)
}

fn asking_slots(cx: &Context) -> u32 {
    if cx.peers.me().is_some() { ASKING_SLOTS } else { FOLLOWER_ASKING_SLOTS }
}
