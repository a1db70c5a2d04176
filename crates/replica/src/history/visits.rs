//! What is done once in a slot: closing censuses, pruning, opening others, and the slow search for loss.

use std::sync::Arc;

use tessel_protocol::Height;
use tessel_store::Heights;

use super::History;
use super::census::Census;
use super::stock::{covers, without};
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::{Era, keeper_count};
use crate::interface::{Lack, Output, Step};

/// How many eras it fetches at once, and how many it prunes.
pub(super) const MOST_ERAS: usize = 16;
/// How many of each kind get another try in one slot, after one that brought nothing.
const RETRIES_PER_SLOT: usize = 2;
const LONGEST_REST_SLOTS: u32 = 150;
/// After this long, answers are out of date, and other eras may be waiting.
const CENSUS_SLOTS: u32 = 64;
/// One era's copies are counted in so many slots.
const COUNTING_SLOTS: u32 = 4;
/// A validator's host has so long to find a body elsewhere, before its log or a client is told that nobody has it.
const SEEKING_SLOTS: u32 = 16;
const RECOUNTED_ERAS: usize = 4;

/// An era that still has a body missing or to spare, after a census.
#[derive(Default)]
pub(super) struct Rest {
    /// It doubles with each census in a row that brings nothing.
    slots: u32,
    waited: u32,
    /// How many the next census asks. That doubles too, while most keepers have the era and it still cannot be pruned.
    stand_ins: usize,
    /// A census has brought nothing.
    is_sought: bool,
    /// What has been logged as missing, and with how many peers unheard.
    told: Option<(Heights, usize)>,
    /// What every peer has said that it lacks, and none has offered since.
    pub denied: Heights,
}

impl Rest {
    pub fn end(&mut self) {
        self.waited = self.waited.max(self.slots);
    }
}

impl History {
    /// Also after a snapshot, so that no status shows its height without the gap that it has left.
    pub fn take_stock(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        for run in self.stock.refresh(cx, blocks)? {
            Era::covering(&cx.limits, run).for_each(|era| _ = self.rests.remove(&era));
        }
        self.publish(cx);
        Ok(())
    }

    pub(super) fn publish(&mut self, cx: &Context) {
        let status = Arc::make_mut(&mut self.status);
        status.era_blocks = cx.limits.era_blocks;
        status.kept = self.stock.kept(cx);
        status.passing = self.stock.passing(cx);
        (status.unfit, status.proved) = (self.stock.unfit(), self.stock.proved().cloned());
        let tried = self.rests.iter().filter(|(_, rest)| rest.is_sought).map(|(era, _)| era.heights());
        status.sought = &(&Heights::from_iter(tried) & self.stock.lacking()) | &self.seeking.adopted;
        status.hole_end = self.seeking.hole_end();
        // A validator's census says nothing of its upstreams.
        let rests = self.rests.values().filter(|_| cx.peers.me().is_none() || !self.has_upstreams);
        status.given_up = rests.flat_map(|rest| rest.denied.iter().cloned()).collect();
    }

    pub(super) fn visit_eras(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        self.take_stock(cx, blocks)?;
        self.rests.values_mut().for_each(|rest| rest.waited = rest.waited.saturating_add(1));
        let present = Era::of(&cx.limits, blocks.reported().height() + 1);
        self.seeking.enter(blocks, self.stock.held());
        self.audits.enter(cx);
        self.proving.read_bytes = 0;
        self.read_on(cx, blocks);
        for (era, census) in std::mem::take(&mut self.censuses) {
            self.go_on_with(cx, blocks, era, census, present);
            self.audit(cx, blocks, era)?;
        }
        for era in self.due(cx, self.stock.lacking()) {
            self.open_census(cx, era);
        }
        // A halted node's bodies are what a new chain is founded on.
        for era in self.due(cx, self.stock.spare()).into_iter().filter(|_| !blocks.is_halted()) {
            if era.start() < self.stock.floor() {
                self.prune(cx, era.heights());
            } else {
                self.open_census(cx, era);
            }
        }
        self.count_next(cx, present);
        self.publish(cx);
        self.recheck_next(cx, blocks, present)
    }

    pub(super) fn open_census(&mut self, cx: &mut Context, era: Era) {
        let wants_any = self.wants_any(cx, era);
        let others = self.suppliers.remembered().filter(|_| wants_any);
        let next = self.rests.get(&era).map_or(0, |rest| rest.stand_ins);
        let census = self.censuses.entry(era).or_insert_with(|| Census::open(cx, era, next, others));
        if wants_any {
            census.ask_leavers(cx);
        }
    }

    /// The eras to take up next, of those that have any of these heights. The newest of the untried go first.
    fn due(&self, cx: &Context, heights: &Heights) -> Vec<Era> {
        let mut eras = Vec::from_iter(heights.iter().flat_map(|run| Era::covering(&cx.limits, run.clone())));
        eras.dedup();
        let open = eras.extract_if(.., |era| self.censuses.contains_key(era)).count();
        let mut rested: Vec<_> = eras.extract_if(.., |era| self.rests.contains_key(era)).collect();
        rested.retain(|era| self.rests[era].waited >= self.rests[era].slots);
        rested.sort_by_key(|era| self.rests[era].waited - self.rests[era].slots);
        let retried = rested.into_iter().rev().take(RETRIES_PER_SLOT);
        eras.into_iter().rev().chain(retried).take(MOST_ERAS.saturating_sub(open)).collect()
    }

    /// Prunes the era if that is now allowed, and keeps the census open if it may yet bring anything.
    fn go_on_with(&mut self, cx: &mut Context, blocks: &Blocks, era: Era, mut census: Census, present: Era) {
        if !blocks.is_halted() {
            self.prune_if_safe(cx, era, &census);
        }
        let (lacking, wants_any) = (self.stock.lacking_in(era), self.wants_any(cx, era));
        let is_fetching = self.jobs.range(era.heights()).next().is_some()
            || census.offers(cx, &lacking, |_| true).any(|(peer, _)| !self.suppliers.has_failed(peer));
        let is_asking = if wants_any { !census.is_over(cx) } else { !census.is_answered(cx) };
        let is_busy = is_asking || is_fetching || self.awaits_proofs(cx, era, &census);
        if census.age < CENSUS_SLOTS && (is_busy || self.serves_errands(cx, era, &census)) {
            census.enter(cx, wants_any);
            self.censuses.insert(era, census);
            return;
        }
        if era < present && cx.peers.me().is_some() && era.start() >= self.stock.floor() {
            let is_whole_here = covers(self.stock.held(), era.heights()) && self.stock.keeps(era.heights());
            let copies = census.copies() + usize::from(is_whole_here);
            Arc::make_mut(&mut self.status).copies.insert(era.start(), copies as u16);
            self.adopt_unoffered(era, &census);
        }
        let earlier = self.rests.remove(&era);
        if !lacking.is_empty() || self.stock.spare().overlaps(&era.heights()) {
            self.rest(cx, era, &census, earlier);
        }
    }

    fn rest(&mut self, cx: &mut Context, era: Era, census: &Census, earlier: Option<Rest>) {
        let mut rest = earlier.unwrap_or_default();
        rest.waited = 0;
        rest.slots = if census.has_brought_any { 0 } else { (2 * rest.slots).clamp(1, LONGEST_REST_SLOTS) };
        rest.stand_ins = match self.needs_stand_ins(cx, era, census) {
            true => (2 * rest.stand_ins).clamp(keeper_count(&cx.chain), cx.chain.size()),
            false => 0,
        };
        let (lacking, unheard) =
            (without(&self.stock.lacking_in(era), &census.offered()), census.unheard(cx));
        let is_hopeless = cx.peers.me().is_none() || rest.slots.min(self.seeking.idle_slots) >= SEEKING_SLOTS;
        if census.is_conclusive(cx) && !census.has_brought_any && is_hopeless {
            rest.denied = lacking.clone();
        }
        let is_news = rest
            .told
            .as_ref()
            .is_none_or(|(told, before)| !without(&lacking, told).is_empty() || *before > unheard);
        rest.is_sought |= !census.has_brought_any;
        if is_news && !census.has_brought_any && is_hopeless {
            for run in lacking.iter() {
                cx.output(Output::Lacking(Lack { heights: run.start..=run.end - 1, unheard }));
            }
            rest.told = Some((lacking, unheard));
        }
        self.rests.insert(era, rest);
    }

    /// Goes round the eras that are complete, from one drawn at random. Those with few copies are counted again each
    /// time, since their keepers may only have been out of reach, and an alert is on until then.
    fn count_next(&mut self, cx: &mut Context, present: Era) {
        let (limits, first) = (cx.limits, Era::of(&cx.limits, self.stock.floor()));
        if first < present && cx.peers.me().is_some() && cx.turn().0.is_multiple_of(COUNTING_SLOTS) {
            let is_few = |copies: u16| 2 * usize::from(copies) <= keeper_count(&cx.chain);
            let scarce =
                self.status.copies.iter().filter(|(_, copies)| is_few(**copies)).take(RECOUNTED_ERAS);
            let scarce = Vec::from_iter(scarce.map(|(start, _)| Era::of(&limits, *start)));
            scarce.iter().for_each(|era| self.open_census(cx, *era));
            // Otherwise a long outage would leave more of them than can soon be counted again.
            if scarce.len() == RECOUNTED_ERAS {
                return;
            }
            let next =
                self.counted.map(Era::next).unwrap_or_else(|| Era::of(&limits, any_before(cx, present)));
            let era = *self.counted.insert(if (first..present).contains(&next) { next } else { first });
            self.open_census(cx, era);
        }
    }

    /// Reads back one block of a complete era, which comes to five eras a day. It begins at random, since nodes restart.
    fn recheck_next(&mut self, cx: &mut Context, blocks: &Blocks, present: Era) -> Step {
        let first = self.stock.held().first().map(|run| run.start).filter(|&first| first < present.start());
        // Reads of a slow disk must not pile up on the workers.
        let is_reading = self.rechecked.is_some_and(|last| self.jobs.contains_key(&last));
        let Some(first) = first.filter(|_| !is_reading) else { return Ok(()) };
        let from = self.rechecked.map_or_else(|| any_before(cx, present), |last| last + 1);
        let next =
            self.stock.held().overlapping(from..Height(u32::MAX)).next().map(|run| run.start.max(from));
        let next = *self.rechecked.insert(next.filter(|&next| next < present.start()).unwrap_or(first));
        self.recheck(cx, blocks, next, false)
    }
}

fn any_before(cx: &mut Context, era: Era) -> Height {
    Height(cx.random_below(era.start().0 as usize) as u32)
}
