//! Everybody's lanes, as this validator receives them.
//!
//! Invariant: a batch is reported as held only once its transfers' signatures are checked, and as gone before it is
//! forgotten. What one packer can have kept, checked or relayed is bounded by its quota and its window (P5), besides the
//! batches that a leader cites.
//!
//! `receiving` takes shards and relays them, `checking` hands whole batches to workers, and `repairing` asks for what is lost.

mod checking;
mod naming;
mod receiving;
mod repairing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tessel_ledger::Batch;
use tessel_protocol::{AccountNumber, Address, Height, Signers, Time, ValidatorId};

use crate::bounds::Allowance;
use crate::context::{Context, USUAL_BLOCKS};
use crate::interface::Held;
use crate::message::Welcome;
use crate::shard::{BatchId, Claim, Root, Shard};
use crate::survey::Fading;

/// A packer's last batches may be cited after it has started again.
const KEPT_RUNS: usize = 2;

#[derive(Default)]
pub(crate) struct Gathering {
    lanes: BTreeMap<ValidatorId, Lane>,
    places: BTreeMap<BatchId, Place>,
    checks: checking::Checks,
    repairs: repairing::Repairs,
    /// When each batch's first shard came, until its losses are counted.
    uncounted: VecDeque<(Time, BatchId)>,
    /// Packers' signatures that have been checked ahead of their shards.
    foreseen: Vec<Claim>,
}

/// P5: how far the lanes are ahead of the blocks.
#[derive(Clone, Copy)]
pub(crate) struct Pressure {
    /// Of this validator's own lane.
    pub unpaid: usize,
    pub is_crowded: bool,
    /// Batches come faster than this validator checks them. The lanes then count as crowded.
    pub is_lagging: bool,
}

#[derive(Default)]
struct Lane {
    /// The newest last.
    runs: VecDeque<Run>,
    group: Option<Signers>,
    /// P7: it has spread a false signature, or bytes that spell no transfer.
    closed_until: Time,
    quota: Allowance,
    relayed: Allowance,
    repaired: Allowance,
    /// The bytes of its batches that are not known to be spent, and that blocks with room have not passed over.
    unpaid: usize,
    load: Fading<1_000>,
    /// Shards that were dealt to this validator's group, and those of them that did not come in time.
    dealt: Fading<500>,
    lost: Fading<500>,
}

struct Run {
    number: u32,
    key: Address,
    began: Time,
    /// After the highest batch that it is known to have.
    next: Option<u32>,
    /// Those who have passed on a shard that this key did not sign. The packer may have framed them, so that counts only here.
    forgers: BTreeSet<ValidatorId>,
}

/// One batch, from when it is first heard of until it expires.
struct Place {
    height: Height,
    /// That of the first shard that was signed. Any other version of the batch is ignored.
    root: Option<Root>,
    /// No more than restore it, which is also enough to complete any peer's.
    shards: Vec<Shard>,
    /// A bit for each shard that a relay or the packer has brought.
    come: u32,
    unpaid: usize,
    /// This validator's head when it was first heard of, or else when it was held.
    came: Height,
    stage: Stage,
}

enum Stage {
    Gathering(repairing::Wait),
    /// It waits for a worker, or is with one.
    Whole,
    /// It waits for this account to be final here.
    Unnumbered(AccountNumber),
    /// With the places of the entries that are not spent.
    Held(Arc<Batch>, Vec<u16>),
    /// It is only kept for peers that lack it, and so that it is not taken again.
    Over,
}

impl Place {
    fn new(cx: &Context, height: Height, stage: Stage) -> Self {
        Self { height, came: cx.view.head, root: None, shards: Vec::new(), come: 0, unpaid: 0, stage }
    }

    fn bytes(&self) -> usize {
        self.shards.first().map_or(0, |shard| shard.label.bytes.into())
    }

    fn set_unpaid(&mut self, lane: &mut Lane, bytes: usize) {
        lane.unpaid = lane.unpaid + bytes - std::mem::replace(&mut self.unpaid, bytes);
    }
}

impl Lane {
    fn run(&mut self, number: u32) -> Option<&mut Run> {
        self.runs.iter_mut().find(|run| run.number == number)
    }
}

impl Gathering {
    pub fn deadline(&self) -> Option<Time> {
        self.checks.deadline().into_iter().chain(self.repairs.deadline()).min()
    }

    pub fn review(&mut self, cx: &mut Context) {
        self.count_losses(cx);
        self.check(cx);
        self.repair(cx);
    }

    /// Junk fills a lane for nothing. So no lane counts for more than its window, and blocks must be full too, which costs fees.
    pub fn pressure(&self, cx: &Context) -> Pressure {
        let unpaid = self.lanes.get(&cx.view.me).map_or(0, |lane| lane.unpaid);
        let all: usize = self.lanes.values().map(|lane| lane.unpaid.min(cx.bounds.lane_window)).sum();
        let is_full = cx.full.is_some_and(|full| full + USUAL_BLOCKS > cx.view.height);
        let is_lagging = self.is_lagging(cx);
        Pressure {
            unpaid,
            is_crowded: is_lagging || (is_full && 4 * all >= 3 * cx.bounds.window),
            is_lagging,
        }
    }

    pub fn held(&self) -> impl Iterator<Item = (ValidatorId, &Batch)> {
        self.places.iter().filter_map(|(id, place)| match &place.stage {
            Stage::Held(batch, _) => Some((id.packer, &**batch)),
            _ => None,
        })
    }

    /// A lane's bytes in a second.
    pub fn load(&self, packer: ValidatorId, now: Time) -> f32 {
        self.lanes.get(&packer).map_or(0.0, |lane| lane.load.per_second(now))
    }

    /// In 256ths. It takes a few shards to say anything.
    pub fn loss(&self, packer: ValidatorId, now: Time) -> u8 {
        self.lanes.get(&packer).map_or(0.0, |lane| 256.0 * lane.lost.get(now) / (lane.dealt.get(now) + 1.0))
            as u8
    }

    /// Says whether the packer has started again. It is believed only once in a while, since a run has a memory of its own.
    pub fn on_welcome(&mut self, cx: &Context, from: ValidatorId, welcome: Welcome) -> bool {
        let lane = self.lanes.entry(from).or_default();
        let has_rested = lane.runs.back().is_none_or(|last| last.began + cx.bounds.period / 4 <= cx.now);
        let is_new = has_rested && lane.run(welcome.run).is_none();
        if is_new {
            lane.runs.drain(..lane.runs.len().saturating_sub(KEPT_RUNS - 1));
            let (number, key, forgers) = (welcome.run, welcome.key, BTreeSet::new());
            lane.runs.push_back(Run { number, key, began: cx.now, next: None, forgers });
        }
        lane.group = Some(welcome.group);
        is_new
    }

    /// Takes a batch that this validator has packed.
    pub fn add_own(&mut self, cx: &mut Context, batch: Batch, mut shards: Vec<Shard>) {
        let label = shards[0].label;
        shards.truncate(label.needed());
        self.lanes.entry(label.id.packer).or_default().load.add(label.bytes.into(), cx.now);
        self.places.insert(label.id, Place { shards, ..Place::new(cx, label.height, Stage::Whole) });
        self.hold(cx, label.id, batch);
    }

    fn hold(&mut self, cx: &mut Context, id: BatchId, batch: Batch) {
        let Some((place, lane)) = self.places.get_mut(&id).zip(self.lanes.get_mut(&id.packer)) else {
            return;
        };
        let (batch, bytes) = (Arc::new(batch), place.bytes());
        place.stage = Stage::Held(Arc::clone(&batch), (0..batch.entries().len() as u16).collect());
        place.came = cx.view.head;
        place.set_unpaid(lane, bytes);
        cx.report.held.push(Held { id, height: place.height, bytes, batch });
    }

    pub fn on_emptied(&mut self, cx: &mut Context, batches: &[BatchId]) {
        for id in batches {
            if let Some((place, lane)) = self.places.get_mut(id).zip(self.lanes.get_mut(&id.packer))
                && matches!(place.stage, Stage::Held(..))
            {
                place.stage = Stage::Over;
                place.set_unpaid(lane, 0);
                cx.report.gone.push(*id);
            }
        }
    }

    /// Lets go of what the final state has spent, and forgets what has expired.
    pub fn on_final(&mut self, cx: &mut Context) {
        let mut gone = Vec::new();
        let view = &cx.view;
        self.places.retain(|&id, place| {
            let (Some(lane), bytes) = (self.lanes.get_mut(&id.packer), place.bytes()) else { return false };
            let has_expired = place.height + cx.bounds.lifetime <= view.height;
            match &mut place.stage {
                // Most batches are emptied whole before then.
                Stage::Held(batch, unspent)
                    if has_expired
                        || place.height + (tessel_ledger::dbg::v("look", 4) as u32).min(cx.bounds.lifetime / 3) <= view.height =>
                {
                    match has_expired {
                        true => unspent.clear(),
                        false => batch.keep_unspent(unspent, &view.state, view.closed),
                    }
                    let unpaid = bytes * unspent.len() / batch.entries().len().max(1);
                    if unspent.is_empty() {
                        place.stage = Stage::Over;
                        gone.push(id);
                    }
                    place.set_unpaid(lane, unpaid);
                }
                Stage::Unnumbered(number) if *number < view.state.summary().accounts && !has_expired => {
                    place.stage = Stage::Whole;
                    self.checks.push(id, bytes, cx.now, false);
                }
                Stage::Whole | Stage::Unnumbered(_) if has_expired => gone.push(id),
                _ => {}
            }
            if has_expired || (cx.has_passed_over(place.came) && !matches!(place.stage, Stage::Whole)) {
                place.set_unpaid(lane, 0);
            }
            !has_expired
        });
        cx.report.gone.extend(gone);
        let has_places = |packer| {
            let first = BatchId { packer, run: 0, number: 0 };
            self.places.range(first..).next().is_some_and(|(id, _)| id.packer == packer)
        };
        self.lanes.retain(|&packer, _| cx.packers.near.contains(&packer) || has_places(packer));
        self.repairs.on_final(cx);
    }
}
