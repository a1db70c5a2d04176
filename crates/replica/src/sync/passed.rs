//! An archive goes back for the bodies that a snapshot passed over.
//!
//! It took the snapshot because one body was denied, and peers may well have the later ones. They are fetched newest
//! first, since only those after a body tell its nonces. So the store's history grows backward, and a restart goes on
//! from where that starts. A body that nobody gives is asked for again, ever more rarely, and never given up.
//! Each time that fails, a `sweep` looks for older ones, and logs what nobody has. Meanwhile a `rescue` fetches the oldest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_ledger::State;
use tessel_network::shards::Gathered;
use tessel_protocol::{BodyRef, Header, Height, Interval, Round, Time, ValidatorId};

use super::asking::{Asking, Want};
use super::bodies::{STUCK_SLOTS, shards, whole};
use super::rescue::Rescue;
use super::snapshot::is_overdue;
use super::sweep::Sweeps;
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Step};
use crate::message::Piece;
use crate::notice::Notice;
use crate::work::{Arrival, Recovered, Recovery, Rewound, Salvaged, Task};

/// Half of what a follower's link takes at once.
const WINDOW_BLOCKS: u32 = 8;
/// How long a denial counts, and the longest rest.
const PATIENCE_SLOTS: u32 = 150;
/// A round trip on the slowest links, and a second try.
const QUIET_INTERVAL: Interval = Interval::from_millis(5_000);

#[derive(Default)]
pub(super) struct Passed {
    window: BTreeMap<Height, Wanted>,
    /// The newest height that is lacking, and since when it has been that.
    next: Option<(Height, Time)>,
    /// While any is lacking, the first round in which a vote shows that the chain has moved since it was passed over.
    moved_on_in: Round,
    /// The peers that have denied it or a later one.
    exhausted: BTreeSet<ValidatorId>,
    /// The height at which the last of those ran out.
    exhausted_at: Height,
    /// The lowest height of which each peer has given any part. One that has given in a stall counts as having all.
    /// Its silence did not stop the chain, which seldom has a quorum without it.
    givers: BTreeMap<ValidatorId, Height>,
    /// Since when nothing is asked for, and for how long.
    rest: Option<(Time, Duration)>,
    /// A snapshot was taken, and since then no sweep has come to its end.
    is_under_way: bool,
    is_at_worker: bool,
    /// A root to count back from, once the store has it. A slow disk may never have the latest one.
    base: Option<(Height, State)>,
    rewound: Option<Rewound>,
    sweeps: Sweeps,
    rescue: Option<Rescue>,
    /// Who has lately given a part of a body in the window, and when a rescue last began.
    last_giver: Option<ValidatorId>,
    rescue_at: Time,
    /// The lowest height at which a gap has begun, as far as it has seen. It may since have rescued some in the middle.
    gap_start: Option<Height>,
    /// Whether the chain stood still at the last review.
    is_stalled: bool,
}

pub(super) struct Wanted {
    pub header: Header,
    stage: Stage,
    pub since: Time,
    deniers: BTreeSet<ValidatorId>,
}

enum Stage {
    Asked(Gathered),
    Arrived(Arrival),
    /// It is empty, in the store, or with the worker.
    AtHand,
}

impl Passed {
    pub fn on_skipped(&mut self) {
        (self.rest, self.is_under_way) = (None, true);
        self.exhausted.clear();
        self.givers.clear();
        self.sweeps.stop();
        self.rescue = None;
    }

    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    /// Whether it lacks bodies that it has passed over since it started, or since its last vote, which was in `voted`.
    pub fn lacks_any_since(&self, voted: Round) -> bool {
        self.is_under_way || self.moved_on_in > voted
    }

    /// Whether this peer has nothing more to give, and nobody else is giving. One that has denied the next body that was
    /// lacking is taken to have no earlier one. One that has given what all those lack, and has only fallen silent, is waited for much longer.
    /// So it is if this peer has no record or store. It may be unable to vote, and then the chain waits for one that is silent.
    pub fn is_done_with(&self, cx: &Context, peer: ValidatorId, has_store: bool) -> bool {
        let has_more = |(giver, &lowest)| lowest <= self.exhausted_at && !self.exhausted.contains(giver);
        let patience = match has_store && !self.givers.iter().any(has_more) {
            true => cx.chain.duration_of(QUIET_INTERVAL),
            false => PATIENCE_SLOTS * cx.chain.slot_duration(),
        };
        let is_quiet = self.next.is_some_and(|(next, since)| {
            self.window.get(&next).is_none_or(|it| matches!(it.stage, Stage::Asked(_)))
                && cx.now.distance_to(since) >= patience
        });
        self.exhausted.contains(&peer) && (is_quiet || self.exhausted.len() >= cx.peers.others())
    }

    /// Starts the next jobs if it can, and returns what to ask for.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        asking: &mut Asking,
        is_follower: bool,
    ) -> Result<Vec<Want>, Fault> {
        if blocks.anchor().height() > blocks.root().height() + cx.limits.near_blocks {
            // After a restart only this shows that it lacks any, and its peers' answers come before it is near.
            if self.next.is_none() {
                let lacking = blocks.store().final_header(blocks.store().history_start()? - 1)?;
                self.moved_on_in = moved_on_in(blocks, lacking.as_ref())?;
            }
            return Ok(Vec::new());
        }
        self.is_stalled = is_overdue(cx, blocks.anchor().beat);
        let mut wants = Vec::new();
        match self.sweeps.start() {
            Some(start) if start + 1 == blocks.store().history_start()? => {
                wants = self.sweeps.review(cx, blocks, asking, is_follower)?;
                self.is_under_way &= self.sweeps.start().is_some();
            }
            // The body that was in the way has come.
            Some(_) => {
                self.sweeps.stop();
                self.rest = None;
            }
            None => {}
        }
        self.rest.take_if(|(since, length)| cx.now.distance_to(*since) >= *length);
        if self.rest.is_none() {
            wants.extend(self.go_back(cx, blocks, is_follower)?);
        }
        wants.extend(self.rescue(cx, blocks, is_follower)?);
        Ok(wants)
    }

    /// It keeps below the window, and leaves the gap to a sweep if there is one.
    fn rescue(&mut self, cx: &mut Context, blocks: &Blocks, is_follower: bool) -> Result<Vec<Want>, Fault> {
        let top = self.window.keys().next().filter(|_| self.sweeps.start().is_none());
        let top = top.map_or(Height(0), |lowest| *lowest - 1);
        if self.rescue.is_none()
            && cx.now.distance_to(self.rescue_at) >= cx.chain.slot_duration()
            && let Some(peer) = self.last_giver.take()
            && let Some(header) = blocks.store().final_header(top)?
        {
            let first = blocks.store().last_body_up_to(header.round)? + 1;
            let first = *self.gap_start.insert(first.min(self.gap_start.unwrap_or(first)));
            (self.rescue, self.rescue_at) = (Rescue::begin(cx, blocks, peer, first, top)?, cx.now);
        }
        let Some(rescue) = &mut self.rescue else { return Ok(Vec::new()) };
        let wants = rescue.review(cx, blocks, top, is_follower)?;
        self.rescue.take_if(|_| wants.is_none());
        Ok(wants.unwrap_or_default())
    }

    fn go_back(&mut self, cx: &mut Context, blocks: &Blocks, is_follower: bool) -> Result<Vec<Want>, Fault> {
        let (next, slot) = (blocks.store().history_start()? - 1, cx.chain.slot_duration());
        let &mut (_, since) = self.next.insert(self.next.filter(|it| it.0 == next).unwrap_or((next, cx.now)));
        let waited = cx.now.distance_to(since);
        self.move_window(cx, blocks, next)?;
        self.is_under_way &= self.window.contains_key(&next);
        self.moved_on_in = moved_on_in(blocks, self.window.get(&next).map(|it| &it.header))?;
        for &denier in self.window.get(&next).iter().flat_map(|it| &it.deniers) {
            if self.exhausted.insert(denier) {
                self.exhausted_at = next;
            }
        }
        match self.window.get(&next) {
            None if next == Height(0) => (self.rest, self.rewound) = (Some((cx.now, Duration::MAX)), None),
            // It is before a trusted checkpoint, and its header has yet to come.
            None => self.rest = Some((cx.now, slot)),
            Some(Wanted { stage: Stage::Asked(_), since, deniers, .. }) => {
                let (denials, peers) = (deniers.len(), cx.peers.others());
                if denials >= peers || cx.now.distance_to(*since) >= PATIENCE_SLOTS * slot {
                    self.sweeps.begin(next);
                    cx.notify(Notice::Changed);
                    self.rest =
                        (denials >= peers).then(|| (cx.now, waited.clamp(slot, PATIENCE_SLOTS * slot)));
                    self.window.clear();
                }
            }
            Some(_) => self.start_job(cx, blocks, next),
        }
        let asked = self.window.values().rev().take(if waited < STUCK_SLOTS * slot { usize::MAX } else { 1 });
        Ok(asked.filter_map(|wanted| wanted.want(is_follower)).collect())
    }

    fn move_window(&mut self, cx: &Context, blocks: &Blocks, next: Height) -> Step {
        let heights = (next + 1 - WINDOW_BLOCKS).0.max(1)..=next.0;
        self.window.retain(|height, _| heights.contains(&height.0));
        for height in heights.map(Height) {
            if !self.window.contains_key(&height)
                && let Some(header) = blocks.store().final_header(height)?
            {
                let is_stored = blocks.store().has_body(&header.checkpoint())?;
                self.window.insert(height, Wanted::new(cx, header, is_stored));
            }
        }
        Ok(())
    }

    fn start_job(&mut self, cx: &mut Context, blocks: &Blocks, next: Height) {
        let root = blocks.root();
        let Some(state) = blocks.state_at(root.checkpoint) else { return };
        if self.is_at_worker || blocks.is_writing_recovered() {
            return;
        }
        // A later snapshot may have passed over more, and then counting begins again.
        self.rewound.take_if(|rewound| rewound.height < next);
        let base = self.base.take().filter(|(height, _)| *height >= next);
        let base = base.unwrap_or_else(|| (root.height(), state.clone()));
        if self.rewound.is_none() && blocks.reported().height() < base.0 {
            self.base = Some(base);
            return;
        }
        let arrivals = self.window.values_mut().filter_map(Wanted::take_arrival).collect();
        let store = blocks.store().clone();
        cx.work(Task::Recover(Recovery { store, next, base, rewound: self.rewound.take(), arrivals }));
        self.is_at_worker = true;
    }

    /// Takes a piece that this peer was asked for, if it is of a body in the window, or for the sweep or the rescue.
    pub fn on_piece(&mut self, cx: &mut Context, from: ValidatorId, round: Round, piece: &Piece) {
        self.sweeps.on_piece(cx, from, round, piece);
        self.rescue.iter_mut().for_each(|rescue| rescue.on_piece(cx, from, round, piece));
        if let Some(wanted) = self.window.values_mut().find(|it| it.header.round == round) {
            if matches!(piece, Piece::Shard(_))
                || matches!(piece, Piece::Block(block) if block.body.is_some())
            {
                let height = if self.is_stalled { Height(0) } else { wanted.header.height };
                let lowest = self.givers.entry(from).or_insert(height);
                (*lowest, self.last_giver) = (height.min(*lowest), Some(from));
            }
            wanted.on_piece(cx, from, piece);
        }
    }

    pub fn on_salvaged(&mut self, cx: &mut Context, salvaged: Salvaged) {
        self.rescue.take_if(|_| salvaged.block.is_none());
        self.rescue.iter_mut().for_each(|rescue| rescue.on_salvaged(salvaged.height));
        self.sweeps.on_salvaged(cx, salvaged);
    }

    pub fn on_recovered(&mut self, cx: &mut Context, recovered: Recovered) {
        let Recovered { rewound, blocks, bodies, liars } = recovered;
        liars.into_iter().for_each(|liar| cx.distrust(liar));
        for (height, bytes) in bodies {
            self.window.entry(height).and_modify(|it| it.stage = Stage::Arrived(Arrival::Checked(bytes)));
        }
        // Any other that went to the worker was false, and is asked for again.
        let is_made = |height: &Height| blocks.iter().any(|(header, ..)| header.height == *height);
        self.window.retain(|height, it| !matches!(it.stage, Stage::AtHand) || is_made(height));
        (self.rewound, self.is_at_worker) = (rewound, false);
        cx.notify(Notice::Recovered(blocks));
    }
}

fn moved_on_in(blocks: &Blocks, lacking: Option<&Header>) -> Result<Round, Fault> {
    let Some(header) = lacking else { return Ok(Round(0)) };
    Ok(header.round.max(blocks.store().passed_in()? + 1))
}

impl Wanted {
    pub fn new(cx: &Context, header: Header, is_stored: bool) -> Self {
        let is_at_hand = is_stored || header.body == BodyRef::EMPTY;
        let stage = if is_at_hand {
            Stage::AtHand
        } else {
            Stage::Asked(Gathered::none_of(cx.chain.rules(), header.body))
        };
        Self { header, stage, since: cx.now, deniers: BTreeSet::new() }
    }

    pub fn on_piece(&mut self, cx: &mut Context, from: ValidatorId, piece: &Piece) {
        let Stage::Asked(gathered) = &mut self.stage else { return };
        let arrival = match piece {
            Piece::Block(block) if block.header == self.header => {
                block.body.clone().map(|bytes| Arrival::Whole { from, bytes })
            }
            Piece::Shard(shard) if !gathered.add(shard) => return cx.distrust(from),
            Piece::Shard(_) => (gathered.short() == 0).then(|| Arrival::Shards(gathered.clone())),
            Piece::Pruned(_) => {
                self.deniers.insert(from);
                None
            }
            _ => None,
        };
        if let Some(arrival) = arrival {
            self.stage = Stage::Arrived(arrival);
            cx.notify(Notice::Changed);
        }
    }

    pub fn want(&self, is_follower: bool) -> Option<Want> {
        let Stage::Asked(gathered) = &self.stage else { return None };
        let want = if is_follower { whole(&self.header) } else { shards(&self.header, gathered) };
        // The more have denied it, the more are asked at once, since a chain may be waiting to hear that a quorum has.
        let requests = if is_follower { want.requests } else { want.requests.max(self.deniers.len()) };
        Some(Want { avoided: self.deniers.clone(), requests, ..want })
    }

    pub fn take_arrival(&mut self) -> Option<(Height, BodyRef, Arrival)> {
        match std::mem::replace(&mut self.stage, Stage::AtHand) {
            Stage::Arrived(arrival) => return Some((self.header.height, self.header.body, arrival)),
            other => self.stage = other,
        }
        None
    }
}
