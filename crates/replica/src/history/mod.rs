//! Keeping old bodies: fetching those that this node should hold, and pruning the others once their keepers have them.
//!
//! Invariant: a validator never prunes an era that it keeps, nor any other before enough others have proved that they
//! can read it, as `pruning` says. Nothing fetched is stored before it is checked against its header. No vote waits for any of this.
//!
//! It is one loop over eras. In each slot, `visits` looks for eras that have a body missing or are old enough to prune, and
//! opens a `census` of each, which asks peers what they hold of it. Whenever there is room, a missing body is given to a
//! `fetch` from the best of the `suppliers` that offer it, within a `window`. `errands` do the same for clients and
//! followers. An era whose census brought nothing is left alone for ever longer, so what nobody has delays no other.

mod census;
mod errands;
mod fetch;
mod proving;
mod pruning;
mod salvage;
mod stock;
mod suppliers;
mod visits;
mod vouching;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tessel_protocol::{Header, Height, Slot, Time, ValidatorId, bls};
use tessel_store::Heights;

use self::census::Census;
use self::errands::Pending;
use self::fetch::{Fetch, Progress};
use self::proving::Proving;
use self::pruning::Audits;
use self::salvage::Seeking;
use self::stock::{Stock, one, without};
use self::suppliers::Suppliers;
use self::visits::Rest;
use self::vouching::Vouching;
use self::window::Window;
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::Era;
use crate::interface::{Fault, HistoryStatus, Settings, Step};
use crate::message::{Holding, RecordPage};
use crate::notice::Notice;
use crate::work::{Inspected, Inspection, Origin, Task};

/// With one request each, 360 kB of what it should hold are on their way to a validator.
const MOST_JOBS: usize = 16;
/// A node that is pressed rests for so long after each so many bytes of a body. Smaller bodies are hardly any work.
const PRESSED_REST: Duration = Duration::from_millis(250);
const PRESSED_BYTES: u32 = 25_000;
/// Half of what a follower's link takes.
const MOST_FOLLOWER_JOBS: usize = 8;
/// No job begins while the others have bodies of this size. One write may have to take them all, and votes wait for the disk.
const MOST_JOB_BYTES: usize = 4_000_000;

pub struct History {
    stock: Stock,
    censuses: BTreeMap<Era, Census>,
    rests: BTreeMap<Era, Rest>,
    suppliers: Suppliers,
    window: Window,
    jobs: BTreeMap<Height, Job>,
    errands: Vec<Pending>,
    vouching: Vouching,
    audits: Audits,
    seeking: Seeking,
    proving: Proving,
    /// The slot of the last visit to the eras.
    turn: Option<Slot>,
    /// The last block that was read back to find rot, and the last era whose copies were counted.
    rechecked: Option<Height>,
    counted: Option<Era>,
    status: Arc<HistoryStatus>,
    has_upstreams: bool,
    /// When the last body was begun, and how long a node that is pressed rests after it.
    last_fetch: (Time, Duration),
}

/// One block on its way.
struct Job {
    header: Arc<Header>,
    /// `None` while a worker or the disk has it.
    fetch: Option<Fetch>,
    is_errand: bool,
}

impl History {
    pub fn new(cx: &Context, settings: &Settings, key: Option<bls::PublicKey>, upstreams: u16) -> Self {
        let (censuses, rests, suppliers, window, jobs, errands, status) = Default::default();
        let stock = Stock::new(cx, settings, key);
        Self {
            stock,
            censuses,
            rests,
            suppliers,
            window,
            jobs,
            errands,
            vouching: Vouching::default(),
            audits: Audits::default(),
            proving: Proving::default(),
            seeking: Seeking::default(),
            turn: None,
            rechecked: None,
            counted: None,
            status,
            has_upstreams: upstreams > 0,
            last_fetch: Default::default(),
        }
    }

    /// The node has other peers, so what was known of the keepers no longer holds.
    pub fn on_other_peers(&mut self) {
        self.stock.redraw();
        self.jobs.retain(|_, job| job.fetch.is_none());
        self.proving.forget_askers();
        (self.censuses, self.audits, self.rests, self.suppliers, self.turn) = Default::default();
    }

    pub fn keep_from(&mut self, height: Height) {
        self.stock.keep_from(height);
    }

    pub fn status(&self) -> Arc<HistoryStatus> {
        Arc::clone(&self.status)
    }

    /// It has no deadline of its own, and relies on a few reviews in each slot. A node that `is_pressed` can barely follow the chain.
    pub fn review(&mut self, cx: &mut Context, blocks: &Blocks, is_pressed: bool) -> Step {
        if self.turn.replace(cx.turn()) != Some(cx.turn()) {
            self.visit_eras(cx, blocks)?;
        }
        let jobs = self.jobs.iter_mut().filter_map(|(height, job)| Some((*height, job.fetch.as_mut()?)));
        for (height, progress) in Vec::from_iter(jobs.map(|(height, fetch)| (height, fetch.review(cx)))) {
            self.on_progress(cx, blocks, height, progress);
        }
        self.run_errands(cx, blocks)?;
        // The link and the workers are for catching up first.
        if blocks.anchor().height() <= blocks.root().height() + cx.limits.near_blocks {
            while (!is_pressed || cx.now.distance_to(self.last_fetch.0) >= self.last_fetch.1)
                && self.has_room(cx, false)
                && self.fetch_next(cx, blocks)?
            {}
        }
        Ok(())
    }

    /// Errands have room of their own, half as much, so that clients cannot keep this node from its own eras.
    fn has_room(&self, cx: &Context, is_errand: bool) -> bool {
        let (jobs, share) =
            (self.jobs.values().filter(|job| job.is_errand == is_errand), 1 + usize::from(is_errand));
        let bytes: usize = jobs.clone().map(|job| job.header.body.size()).sum();
        let asking: usize = jobs.clone().flat_map(|job| &job.fetch).map(|it| it.recent_requests(cx)).sum();
        // A follower's stream finds its own pace.
        let is_link_free = cx.peers.me().is_none() || asking < self.window.requests() / share;
        jobs.count() < most_jobs(cx) / share && bytes < MOST_JOB_BYTES && is_link_free
    }

    /// Starts on a missing body, from a peer that has not failed if it can. Eras take turns, so a slow one has only its share.
    fn fetch_next(&mut self, cx: &mut Context, blocks: &Blocks) -> Result<bool, Fault> {
        let eras = self.censuses.keys().rev().copied().filter(|&era| self.stock.lacks(era));
        let offers =
            eras.filter_map(|era| Some((era, self.best_offer(cx, era, &self.stock.lacking_in(era))?)));
        let next = offers.min_by_key(|&(era, (peer, _))| {
            (self.suppliers.has_failed(peer), self.jobs.range(era.heights()).count())
        });
        next.map_or(Ok(false), |(_, (peer, height))| self.start_fetch(cx, blocks, peer, height, false))
    }

    /// One of these heights that has no job, and whom to ask for it.
    fn best_offer(&self, cx: &Context, era: Era, wanted: &Heights) -> Option<(ValidatorId, Height)> {
        let census = self.censuses.get(&era)?;
        let offers = census.offers(cx, wanted, |height| !self.jobs.contains_key(height));
        let busy = Vec::from_iter(self.jobs.values().filter_map(|job| Some(job.fetch.as_ref()?.peer)));
        let costed = offers.filter_map(|(peer, height)| {
            Some((self.suppliers.cost(cx, peer, census.is_keeper(peer), &busy)?, (peer, height)))
        });
        costed.min().map(|(_, offer)| offer)
    }

    fn start_fetch(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        peer: ValidatorId,
        height: Height,
        is_errand: bool,
    ) -> Result<bool, Fault> {
        let Some(header) = blocks.store().final_header(height)? else { return Ok(false) };
        self.last_fetch = (cx.now, PRESSED_REST * (header.body.bytes / PRESSED_BYTES));
        let fetch = Some(Fetch::start(cx, peer, &header, self.window.width()));
        self.jobs.insert(height, Job { header: header.into(), fetch, is_errand });
        Ok(true)
    }

    /// Has a worker check the store's own copy, which is fetched again if it turns out to be damaged.
    fn recheck(&mut self, cx: &mut Context, blocks: &Blocks, height: Height, is_errand: bool) -> Step {
        if !self.jobs.contains_key(&height)
            && let Some(header) = blocks.store().final_header(height)?.map(Arc::new)
        {
            inspect(cx, blocks, &header, Origin::Store(blocks.store().clone()));
            self.jobs.insert(height, Job { header, fetch: None, is_errand });
        }
        Ok(())
    }

    pub fn on_holding(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        from: ValidatorId,
        holding: &Holding,
    ) -> Step {
        let era = Era::of(&cx.limits, holding.start);
        let is_news = self.censuses.get_mut(&era).is_some_and(|census| census.on_answer(cx, from, holding));
        if is_news && self.wants_any(cx, era) {
            if let Some(rest) = self.rests.get_mut(&era).filter(|rest| !rest.denied.is_empty()) {
                rest.denied = without(&rest.denied, &holding.heights());
                self.publish(cx);
            }
            cx.notify(Notice::Changed);
        }
        if is_news { self.audit(cx, blocks, era) } else { Ok(()) }
    }

    fn wants_any(&self, cx: &Context, era: Era) -> bool {
        self.stock.lacks(era) || self.errands.iter().any(|errand| errand.era(cx) == era)
    }

    pub fn on_page(&mut self, cx: &mut Context, blocks: &Blocks, from: ValidatorId, page: &RecordPage) {
        let fetch = self.jobs.get_mut(&page.height).and_then(|job| job.fetch.as_mut());
        if let Some(progress) = fetch.filter(|fetch| fetch.peer == from).map(|fetch| fetch.on_page(cx, page))
        {
            self.on_progress(cx, blocks, page.height, progress);
        }
    }

    fn on_progress(&mut self, cx: &mut Context, blocks: &Blocks, height: Height, progress: Progress) {
        let Some(job) = self.jobs.get_mut(&height).filter(|_| progress != Progress::UnderWay) else { return };
        let Some(fetch) = job.fetch.take() else { return };
        let peer = fetch.peer;
        if progress == Progress::Whole {
            self.window.on_job(&cx.chain, self.suppliers.on_given(cx, peer, fetch.time_per_round_trip(cx)));
            return inspect(cx, blocks, &job.header, Origin::Peer(peer, fetch.into_pages()));
        }
        self.jobs.remove(&height);
        self.on_failure(cx, peer, height, progress == Progress::Denied);
    }

    fn on_failure(&mut self, cx: &mut Context, peer: ValidatorId, height: Height, is_denial: bool) {
        self.suppliers.on_failed(cx, peer);
        if let Some(census) = self.censuses.get_mut(&Era::of(&cx.limits, height)) {
            census.on_failure(peer, height, is_denial);
        }
        cx.notify(Notice::Changed);
    }

    pub fn on_inspected(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        Inspected { height, from, block }: Inspected,
    ) -> Step {
        let era = Era::of(&cx.limits, height);
        match (block.map(Arc::new), from) {
            (Some(block), _) => {
                // Its other offers were passed over meanwhile.
                if from.is_some_and(|peer| self.suppliers.on_checked(peer)) {
                    self.rests.values_mut().for_each(Rest::end);
                }
                if let Some((peer, census)) = from.zip(self.censuses.get_mut(&era)) {
                    census.on_given(peer);
                    if !census.is_keeper(peer) {
                        self.suppliers.remember(peer);
                    }
                }
                self.end_errands_for(cx, &block);
                if from.is_some() && self.stock.wants(height) {
                    cx.notify(Notice::Recovered(block));
                    return Ok(());
                }
            }
            (None, Some(liar)) => {
                cx.distrust(liar);
                self.on_failure(cx, liar, height, false);
            }
            // The store has noted any loss.
            (None, None) => self.take_stock(cx, blocks)?,
        }
        self.jobs.remove(&height);
        Ok(())
    }

    /// A block that it recovered is synced.
    pub fn on_stored(&mut self, height: Height) {
        self.jobs.remove(&height);
        self.seeking.adopted.remove(one(height));
        self.stock.on_stored(height);
    }
}

fn most_jobs(cx: &Context) -> usize {
    if cx.peers.me().is_some() { MOST_JOBS } else { MOST_FOLLOWER_JOBS }
}

fn inspect(cx: &mut Context, blocks: &Blocks, header: &Arc<Header>, origin: Origin) {
    cx.work(Task::Inspect(Inspection {
        header: Arc::clone(header),
        origin,
        later: blocks.root_state().clone(),
    }));
}
