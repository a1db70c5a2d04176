//! An archive goes back for the bodies that a snapshot passed over.
//!
//! It took the snapshot because one body was denied, and peers may well have the later ones. They are fetched newest
//! first, since only those after a body tell its nonces. So the store's history grows backward, and a restart goes on
//! from where that starts. A body that nobody gives is asked for again, ever more rarely, and never given up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_ledger::State;
use tessel_network::shards::Gathered;
use tessel_protocol::{BodyRef, Header, Height, Round, Time, ValidatorId};

use super::asking::Want;
use super::bodies::{STUCK_SLOTS, shards, whole};
use crate::chain::Blocks;
use crate::context::Context;
use crate::interface::{Fault, Lack, Output, Step};
use crate::message::Piece;
use crate::notice::Notice;
use crate::work::{Arrival, Recovered, Recovery, Rewound, Task};

/// Half of what a follower's link takes at once.
const WINDOW_BLOCKS: u32 = 8;
/// How long a denial counts, and the longest rest.
const PATIENCE_SLOTS: u32 = 150;

#[derive(Default)]
pub(super) struct Passed {
    window: BTreeMap<Height, Wanted>,
    /// The newest height that is lacking, and since when it has been that.
    next: Option<(Height, Time)>,
    /// Since when nothing is asked for, and for how long.
    rest: Option<(Time, Duration)>,
    /// A snapshot was taken, and since then no body has turned out to be beyond reach.
    is_under_way: bool,
    is_at_worker: bool,
    /// A root to count back from, once the store has it. A slow disk may never have the latest one.
    base: Option<(Height, State)>,
    rewound: Option<Rewound>,
    told: Option<Lack>,
}

struct Wanted {
    header: Header,
    stage: Stage,
    since: Time,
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
    }

    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    /// Starts the next job if it can, and returns what to ask for.
    pub fn review(
        &mut self,
        cx: &mut Context,
        blocks: &Blocks,
        is_follower: bool,
    ) -> Result<Vec<Want>, Fault> {
        self.rest.take_if(|(since, length)| cx.now.distance_to(*since) >= *length);
        if self.rest.is_some() || blocks.anchor().height() > blocks.root().height() + cx.limits.near_blocks {
            return Ok(Vec::new());
        }
        let (next, slot) = (blocks.store().history_start()? - 1, cx.chain.slot_duration());
        let &mut (_, since) = self.next.insert(self.next.filter(|it| it.0 == next).unwrap_or((next, cx.now)));
        let waited = cx.now.distance_to(since);
        self.move_window(cx, blocks, next)?;
        self.is_under_way &= self.window.contains_key(&next);
        match self.window.get(&next) {
            None if next == Height(0) => (self.rest, self.rewound) = (Some((cx.now, Duration::MAX)), None),
            // It is before a trusted checkpoint, and its header has yet to come.
            None => self.rest = Some((cx.now, slot)),
            Some(Wanted { stage: Stage::Asked(_), since, deniers, .. }) => {
                let (denials, peers) = (deniers.len(), cx.peers.others());
                if denials >= peers || cx.now.distance_to(*since) >= PATIENCE_SLOTS * slot {
                    self.tell(cx, blocks, next, peers.saturating_sub(denials))?;
                    self.rest =
                        (denials >= peers).then(|| (cx.now, waited.clamp(slot, PATIENCE_SLOTS * slot)));
                    self.is_under_way = false;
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
                let is_at_hand =
                    header.body == BodyRef::EMPTY || blocks.store().has_body(&header.checkpoint())?;
                let stage =
                    if is_at_hand { Stage::AtHand } else { Stage::Asked(Gathered::none_of(header.body)) };
                self.window.insert(height, Wanted { header, stage, since: cx.now, deniers: BTreeSet::new() });
            }
        }
        Ok(())
    }

    fn tell(&mut self, cx: &mut Context, blocks: &Blocks, next: Height, unheard: usize) -> Step {
        let lack = Lack { heights: blocks.store().last_body_before(next)? + 1..=next, unheard };
        if self.told.as_ref().is_none_or(|told| told.heights != lack.heights || told.unheard > unheard) {
            cx.output(Output::Lacking(self.told.insert(lack).clone()));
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

    /// Takes a piece that this peer was asked for, if it is of a body in the window.
    pub fn on_piece(&mut self, cx: &mut Context, from: ValidatorId, round: Round, piece: &Piece) {
        let Some(wanted) = self.window.values_mut().find(|it| it.header.round == round) else { return };
        let Stage::Asked(gathered) = &mut wanted.stage else { return };
        let arrival = match piece {
            Piece::Block(block) if block.header == wanted.header => {
                block.body.clone().map(|bytes| Arrival::Whole { from, bytes })
            }
            Piece::Shard(shard) if !gathered.add(shard) => return cx.distrust(from),
            Piece::Shard(_) => (gathered.short() == 0).then(|| Arrival::Shards(gathered.clone())),
            Piece::Pruned(_) => {
                wanted.deniers.insert(from);
                None
            }
            _ => None,
        };
        if let Some(arrival) = arrival {
            wanted.stage = Stage::Arrived(arrival);
            cx.notify(Notice::Changed);
        }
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

impl Wanted {
    fn want(&self, is_follower: bool) -> Option<Want> {
        let Stage::Asked(gathered) = &self.stage else { return None };
        let want = if is_follower { whole(&self.header) } else { shards(&self.header, gathered) };
        Some(Want { avoided: self.deniers.clone(), ..want })
    }

    fn take_arrival(&mut self) -> Option<(Height, BodyRef, Arrival)> {
        match std::mem::replace(&mut self.stage, Stage::AtHand) {
            Stage::Arrived(arrival) => return Some((self.header.height, self.header.body, arrival)),
            other => self.stage = other,
        }
        None
    }
}
