//! What has come of each node's transfers in this lane.
//!
//! A transfer that no block takes costs its sender nothing, and every validator a signature check. A packer cannot tell such
//! junk beforehand, since one rival can void any number. So it goes by the outcome: while much of its lane expires unpaid,
//! a node gets room only in step with what has been paid for it. Transfers that their nodes do not expect to run are judged
//! together and apart, since any client can send those through an honest node.
//!
//! An honest node's transfers expire too, behind one that was lost. So there is always room for the one that they wait for.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use tessel_ledger::{Entry, Transfers};
use tessel_protocol::{Height, TransferId, ValidatorId};

use crate::context::Context;
use crate::survey::Fading;

/// The lane is strict while what expired in about the last ten seconds is more than this part of a second's quota.
const WASTED_PART: f32 = 2.0;
/// A node may then risk so many transfers for each that was paid for it in the last minutes, and so many more. That is far
/// more than a stall makes an honest node lose. A tight bound would refuse some nonces, and so have the later ones expire.
const PAID_FACTOR: f32 = 3.0;
const LEAST_UNPAID: f32 = 24.0;
const ENTRY_BYTES: usize = 78;

/// A node, or `None` for all the transfers that are not expected to run.
pub(super) type Origin = Option<ValidatorId>;

#[derive(Default)]
struct Source {
    unpaid: usize,
    paid: Fading<60_000>,
    wasted: Fading<60_000>,
}

#[derive(Default)]
pub(super) struct Sources {
    sources: BTreeMap<Origin, Source>,
    /// The transfers that are neither paid nor expired, each with the height at which it was last packed.
    packed: HashMap<u64, (Origin, Height)>,
    /// Oldest first. It also names those that are paid.
    by_age: VecDeque<(Height, u64)>,
    wasted: Fading<8_000>,
}

fn short(id: &TransferId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

fn is_strict(cx: &Context, wasted: f32) -> bool {
    wasted * WASTED_PART > (cx.bounds.lane_bytes_s / ENTRY_BYTES) as f32
}

impl Sources {
    /// Whether a source that has so many bytes waiting may add more.
    pub fn has_room(&self, cx: &Context, origin: Origin, waiting_bytes: usize) -> bool {
        let Some(Source { unpaid, paid, wasted }) = self.sources.get(&origin) else {
            return !is_strict(cx, self.wasted.get(cx.now))
                || ((waiting_bytes / ENTRY_BYTES) as f32) < LEAST_UNPAID;
        };
        let room = LEAST_UNPAID + PAID_FACTOR * paid.get(cx.now) - wasted.get(cx.now);
        !is_strict(cx, origin.map_or(wasted.get(cx.now), |_| self.wasted.get(cx.now)))
            || ((unpaid + waiting_bytes / ENTRY_BYTES) as f32) < room
    }

    /// These are about to be packed.
    pub fn on_packing(&mut self, cx: &Context, origin: Origin, entries: &[Entry]) {
        for entry in entries {
            let id = short(&entry.id());
            self.sources.entry(origin).or_default().unpaid += 1;
            // One id can be signed by any number of keys, and is paid once. A stranger's signing is not the one.
            if self.packed.contains_key(&id)
                && cx.view.state.check_settings(&cx.view.chain, entry.signed()).is_err()
            {
                self.waste(cx, origin);
                continue;
            }
            if let Some((earlier, _)) = self.packed.insert(id, (origin, cx.view.head)) {
                self.waste(cx, earlier);
            }
            self.by_age.push_back((cx.view.head, id));
        }
    }

    fn waste(&mut self, cx: &Context, origin: Origin) {
        self.wasted.add(if origin.is_some() { 1.0 } else { 0.0 }, cx.now);
        let source = self.sources.entry(origin).or_default();
        source.unpaid -= 1;
        source.wasted.add(1.0, cx.now);
    }

    pub fn on_paid(&mut self, cx: &Context, transfers: &Transfers) {
        for id in if self.packed.is_empty() { &[] } else { transfers.ids() } {
            if let Some((origin, _)) = self.packed.remove(&short(id)) {
                let source = self.sources.entry(origin).or_default();
                source.unpaid -= 1;
                source.paid.add(1.0, cx.now);
            }
        }
    }

    pub fn on_final(&mut self, cx: &Context) {
        while let Some((height, id)) =
            self.by_age.pop_front_if(|(at, _)| *at + cx.bounds.lifetime <= cx.view.height)
        {
            if let Some(&(origin, _)) = self.packed.get(&id).filter(|&&(_, last)| last == height) {
                self.packed.remove(&id);
                self.waste(cx, origin);
            }
        }
    }
}
