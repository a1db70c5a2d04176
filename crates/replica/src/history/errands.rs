//! Getting old blocks for clients and followers. What is fetched for them is not stored, so they cannot fill the disk.

use std::sync::Arc;

use tessel_protocol::{Height, Time};
use tessel_store::Heights;

use super::History;
use super::census::Census;
use super::stock::{covers, one, within};
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::Era;
use crate::interface::{Fault, Output, Step};
use crate::message::Holding;
use crate::notice::Notice;
use crate::work::{Errand, Found, OldBlock};

const MOST_ERRANDS: usize = 128;
const ERRAND_SLOTS: u32 = 8;
/// Errands open no census while this many are open for them, and each stays open for the slots below. That bounds
/// what clients can have this node ask its peers.
const MOST_CENSUSES: usize = 32;
const LINGERING_SLOTS: u32 = 4;

pub(super) struct Pending {
    ticket: u64,
    errand: Errand,
    since: Time,
}

impl Pending {
    pub fn era(&self, cx: &Context) -> Era {
        match &self.errand {
            Errand::Block(height) => Era::of(&cx.limits, *height),
            Errand::Holding(heights) => Era::of(&cx.limits, heights.start),
        }
    }
}

impl History {
    pub fn on_errand(&mut self, cx: &mut Context, ticket: u64, errand: Errand) {
        if self.errands.len() == MOST_ERRANDS {
            return cx.output(Output::Errand { ticket, found: Found::Busy });
        }
        self.errands.push(Pending { ticket, errand, since: cx.now });
        cx.notify(Notice::Changed);
    }

    pub(super) fn serves_errands(&self, cx: &Context, era: Era, census: &Census) -> bool {
        (census.is_for_errands && census.age < LINGERING_SLOTS)
            || self.errands.iter().any(|it| it.era(cx) == era)
    }

    pub(super) fn run_errands(&mut self, cx: &mut Context, blocks: &Blocks) -> Step {
        let mut place = 0;
        while let Some(pending) = self.errands.get(place) {
            let (ticket, era, errand) = (pending.ticket, pending.era(cx), pending.errand.clone());
            let is_late = cx.now.distance_to(pending.since) >= ERRAND_SLOTS * cx.chain.slot_duration();
            let found = match errand {
                _ if is_late => Some(Found::Busy),
                Errand::Block(height) => self.seek_block(cx, blocks, era, height)?,
                Errand::Holding(heights) => {
                    let passed = heights.start..heights.end.min(blocks.store().history_start()?);
                    let mut offered = within(&blocks.store().held()?, heights.clone());
                    let census = self.census_for_errand(cx, era);
                    offered.extend(census.iter().flat_map(|census| census.offered()));
                    let is_done = covers(&offered, passed) || census.is_some_and(|census| census.is_over(cx));
                    let may_get_more = heights.end > blocks.reported().height() + 1
                        || census.is_none_or(|census| census.unheard(cx) > 0);
                    is_done.then(|| Found::Holding(Holding::of(&offered, heights, may_get_more)))
                }
            };
            match found {
                Some(found) => {
                    self.errands.remove(place);
                    cx.output(Output::Errand { ticket, found });
                }
                None => place += 1,
            }
        }
        Ok(())
    }

    /// Starts a job for the block if it can, and says so if none will bring it.
    fn seek_block(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        era: Era,
        height: Height,
    ) -> Result<Option<Found>, Fault> {
        if self.jobs.contains_key(&height) || !self.has_room(cx, true) {
            return Ok(None);
        }
        if height > blocks.reported().height() || blocks.store().final_header(height)?.is_none() {
            let is_coming = blocks.store().holes().contains(&height);
            return Ok(Some(if is_coming { Found::Busy } else { Found::Nothing }));
        }
        if self.stock.held_now(blocks.store()).contains(&height) {
            return self.recheck(cx, blocks, height, true).map(|()| None);
        }
        let is_denied = self.rests.get(&era).is_some_and(|rest| rest.denied.contains(&height));
        let is_sought = cx.peers.me().is_some() && self.stock.wants(height) && !is_denied;
        let Some(census) = self.census_for_errand(cx, era) else { return Ok(None) };
        if census.is_over(cx) && !census.offered().contains(&height) {
            return Ok(Some(if census.is_telling() && !is_sought { Found::Nothing } else { Found::Busy }));
        }
        if let Some((peer, _)) = self.best_offer(cx, era, &Heights::from([one(height)])) {
            self.start_fetch(cx, blocks, peer, height, true)?;
        }
        Ok(None)
    }

    fn census_for_errand(&mut self, cx: &mut Context, era: Era) -> Option<&Census> {
        let open = self.censuses.values().filter(|census| census.is_for_errands).count();
        if !self.censuses.contains_key(&era) && open < MOST_CENSUSES {
            self.open_census(cx, era);
            self.censuses.get_mut(&era)?.is_for_errands = true;
        }
        self.censuses.get(&era)
    }

    pub(super) fn end_errands_for(&mut self, cx: &mut Context, block: &Arc<OldBlock>) {
        for Pending { ticket, .. } in
            self.errands.extract_if(.., |it| it.errand == Errand::Block(block.header.height))
        {
            cx.output(Output::Errand { ticket, found: Found::Block(Arc::clone(block)) });
        }
    }
}
