//! What has come of each node's transfers in this lane.
//!
//! A transfer that no block takes costs its sender nothing, and every validator a signature check. A packer cannot tell such
//! junk beforehand, since one rival can void any number. So it goes by the outcome: while much of its lane is left over,
//! a node gets room only in step with what has been paid for it. Transfers that their nodes do not expect to run are judged
//! together and apart, since any client can send those through an honest node.

use std::collections::{BTreeMap, VecDeque, hash_map};

use foldhash::HashMap;
use tessel_ledger::{Entry, Transfers};
use tessel_protocol::{Height, TransferId, ValidatorId};

use crate::context::Context;
use crate::survey::Fading;

/// The lane is strict while what was left over in about the last ten seconds is more than this part of a second's quota.
const WASTED_PART: f32 = 2.0;
/// A node may then have so many transfers unpaid, and so many times what was lately paid for it, less what was left over.
const LEAST_UNPAID: f32 = 24.0;
const PAID_FACTOR: f32 = 2.0;
const ENTRY_BYTES: usize = 78;

/// A node, or `None` for all the transfers that are not expected to run.
pub(super) type Origin = Option<ValidatorId>;

#[derive(Default)]
struct Source {
    unpaid: usize,
    paid: Fading<2_000>,
    wasted: Fading<60_000>,
}

struct Packed {
    source: Origin,
    is_left_over: bool,
}

#[derive(Default)]
pub(super) struct Sources {
    sources: BTreeMap<Origin, Source>,
    packed: HashMap<u64, Packed>,
    /// The same with the height at which they were packed, oldest first, before and after they are left over.
    fresh: VecDeque<(Height, u64)>,
    stale: VecDeque<(Height, u64)>,
    wasted: Fading<8_000>,
}

fn short(id: &TransferId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

impl Sources {
    /// Whether a source that has so many bytes waiting may add more.
    pub fn has_room(&self, cx: &Context, source: Origin, waiting_bytes: usize) -> bool {
        let doubtful = || self.sources.get(&None).map_or(0.0, |it| it.wasted.get(cx.now));
        let wasted = source.map_or_else(doubtful, |_| self.wasted.get(cx.now));
        if wasted * WASTED_PART <= (cx.bounds.lane_bytes_s / ENTRY_BYTES) as f32 {
            return true;
        }
        let earned =
            |it: &Source| PAID_FACTOR * it.paid.get(cx.now) - it.wasted.get(cx.now) - it.unpaid as f32;
        ((waiting_bytes / ENTRY_BYTES) as f32) < LEAST_UNPAID + self.sources.get(&source).map_or(0.0, earned)
    }

    /// These are about to be packed.
    pub fn on_packing(&mut self, cx: &Context, source: Origin, entries: &[Entry]) {
        for id in entries.iter().map(|entry| short(&entry.id())) {
            // One id can be signed by any number of keys. Only one of those can be paid.
            if let hash_map::Entry::Vacant(place) = self.packed.entry(id) {
                place.insert(Packed { source, is_left_over: false });
                self.fresh.push_back((cx.view.head, id));
                self.sources.entry(source).or_default().unpaid += 1;
            } else {
                self.waste(cx, source, 1.0);
            }
        }
    }

    fn waste(&mut self, cx: &Context, source: Origin, count: f32) {
        self.wasted.add(if source.is_some() { count } else { 0.0 }, cx.now);
        self.sources.entry(source).or_default().wasted.add(count, cx.now);
    }

    /// One that is paid late was no junk after all.
    pub fn on_paid(&mut self, cx: &Context, transfers: &Transfers) {
        for id in if self.packed.is_empty() { &[] } else { transfers.ids() } {
            if let Some(Packed { source, is_left_over }) = self.packed.remove(&short(id)) {
                self.waste(cx, source, if is_left_over { -1.0 } else { 0.0 });
                let source = self.sources.entry(source).or_default();
                source.unpaid -= usize::from(!is_left_over);
                source.paid.add(1.0, cx.now);
            }
        }
    }

    pub fn on_final(&mut self, cx: &Context) {
        let has_expired = |height: Height| height + cx.bounds.lifetime <= cx.view.height;
        while let Some((height, id)) =
            self.fresh.pop_front_if(|(at, _)| cx.has_passed_over(*at) || has_expired(*at))
        {
            if let Some(packed) = self.packed.get_mut(&id).filter(|it| !it.is_left_over) {
                packed.is_left_over = true;
                let source = packed.source;
                self.sources.entry(source).or_default().unpaid -= 1;
                self.waste(cx, source, 1.0);
                self.stale.push_back((height, id));
            }
        }
        while let Some((_, id)) = self.stale.pop_front_if(|(at, _)| has_expired(*at)) {
            if self.packed.get(&id).is_some_and(|it| it.is_left_over) {
                self.packed.remove(&id);
            }
        }
    }
}
