//! What the host is to seek among upstreams and followers, since the replica's peers do not give it.
//!
//! The last copy may be at an archive that follows no keeper. So a node also takes in what it need not keep, if the keepers
//! or an upstream lack that, and holds it until they have it.

use std::sync::Arc;

use tessel_protocol::Height;
use tessel_store::Heights;

use super::census::Census;
use super::stock::without;
use super::{History, Job};
use crate::chain::Blocks;
use crate::context::Context;
use crate::era::Era;
use crate::interface::Salvage;
use crate::notice::Notice;
use crate::work::{CheckedSegment, OldBlock};

/// A hole that has not shrunk for so long is sought elsewhere.
const HOLE_SLOTS: u32 = 4;
const MOST_ADOPTED_RUNS: usize = 4_096;

#[derive(Default)]
pub(super) struct Seeking {
    /// The bodies that it seeks for others.
    pub adopted: Heights,
    /// Where the hole ends, and for how many slots it has.
    hole_end: Option<Height>,
    hole_age: u32,
    /// Since the host last found a body.
    pub idle_slots: u32,
}

impl Seeking {
    /// A slot has begun.
    pub fn enter(&mut self, blocks: &Blocks, held: &Heights) {
        let is_same = std::mem::replace(&mut self.hole_end, blocks.hole_end()) == blocks.hole_end();
        self.hole_age = if is_same { self.hole_age.saturating_add(1) } else { 0 };
        self.idle_slots = self.idle_slots.saturating_add(1);
        self.adopted = without(&self.adopted, held);
    }

    pub fn hole_end(&self) -> Option<Height> {
        self.hole_end.filter(|_| self.hole_age >= HOLE_SLOTS)
    }

    fn adopt(&mut self, heights: Heights) {
        self.adopted.extend(heights.into_iter().take(MOST_ADOPTED_RUNS.saturating_sub(self.adopted.len())));
    }
}

impl History {
    pub fn on_salvage(&mut self, cx: &mut Context, blocks: &Blocks, salvage: Salvage) {
        match salvage {
            Salvage::Block(block) => self.on_found(cx, block),
            Salvage::Headers(headers) => headers.0.into_iter().for_each(|it| fill_in(cx, blocks, it)),
            Salvage::Wanted(heights) => {
                let heights =
                    heights.start.max(self.stock.floor())..heights.end.min(blocks.reported().height());
                if !heights.is_empty() {
                    self.seeking.adopt(self.stock.held().gaps(&heights).collect());
                }
            }
        }
    }

    fn on_found(&mut self, cx: &mut Context, block: Arc<OldBlock>) {
        let height = block.header.height;
        let is_wanted = self.stock.wants(height) || self.seeking.adopted.contains(&height);
        if is_wanted && !self.jobs.contains_key(&height) && self.has_room(cx, false) {
            self.jobs
                .insert(height, Job { header: Arc::clone(&block.header), fetch: None, is_errand: false });
            self.seeking.idle_slots = 0;
            self.end_errands_for(cx, &block);
            cx.notify(Notice::Recovered(block));
        }
    }

    /// A validator's census of a complete era has ended.
    pub(super) fn adopt_unoffered(&mut self, era: Era, census: &Census) {
        self.seeking.adopted = without(&self.seeking.adopted, &census.offered());
        if census.has_heard_most_keepers() {
            let known = &census.offered() | self.stock.held();
            self.seeking.adopt(known.gaps(&era.heights()).collect());
        }
    }
}

fn fill_in(
    cx: &mut Context,
    blocks: &Blocks,
    CheckedSegment { certificates, mut fetched, .. }: CheckedSegment,
) {
    let Some(header) = fetched.headers.pop().filter(|it| blocks.lacks_earlier(cx, it.round)) else { return };
    for certificate in certificates {
        cx.notify(match header.epoch() {
            epoch if epoch < cx.chain.epoch().number => Notice::VerifiedOld { epoch, certificate },
            _ => Notice::Verified(certificate),
        });
    }
    cx.notify(Notice::OldHeader(header));
}
