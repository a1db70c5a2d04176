//! P4: taking shards, and relaying those that a packer deals.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_protocol::ValidatorId;

use super::repairing::Wait;
use super::{Gathering, Place, Stage};
use crate::bounds::Pace;
use crate::context::Context;
use crate::message::Message;
use crate::shard::{BatchId, Root, Shard};

/// A receiver allows a lane this part more than its quota, and so many times its window, since it may have paused, or be
/// some blocks behind.
const QUOTA_SLACK_PART: usize = 4;
const WINDOWS: usize = 3;
/// Each validator relays about as much as it receives. It relays up to so many times a lane's quota, since coding adds
/// to that, and not everyone relays.
const RELAYED_QUOTAS: usize = 3;
const LEAST_RELAYED_BURST: usize = 2_000_000;
/// A shard that is so long behind its batch's first counts as lost.
const LATE: Duration = Duration::from_millis(100);
/// A validator that is up to so many blocks behind goes on gathering, since fetching bodies would cost it more.
const MOST_AHEAD: u32 = 64;
/// So many batches before a new one are missed, if they have not come.
const MOST_MISSED: u32 = 32;
const MOST_FORESEEN: usize = 32;

impl Place {
    /// The signature must be the same too, or this validator could not pass the shard on.
    fn has_version(&self, shard: &Shard, root: Root) -> bool {
        self.root == Some(root)
            && self
                .shards
                .first()
                .is_some_and(|it| (it.label, it.signature) == (shard.label, shard.signature))
    }

    /// While a batch waits to be checked, a late part of the batch itself takes the place of a spare shard.
    fn spare_decoding(&mut self, shard: Shard) {
        let is_spare = |shard: &Shard| usize::from(shard.index) >= shard.label.needed().max(2);
        if matches!(self.stage, Stage::Whole)
            && !is_spare(&shard)
            && self.shards.iter().all(|it| it.index != shard.index)
            && let Some(spare) = self.shards.iter().position(is_spare)
        {
            self.shards[spare] = shard;
        }
    }
}

impl Gathering {
    pub fn relay(&mut self, cx: &mut Context, from: ValidatorId, shard: &Shard) {
        let per_second = RELAYED_QUOTAS * cx.bounds.lane_bytes_s;
        let pace = Pace { per_second, burst: per_second.max(LEAST_RELAYED_BURST) };
        if let Some(lane) = self.lanes.get_mut(&from).filter(|_| shard.label.id.packer == from)
            && let Some(group) = lane.group.as_ref().filter(|_| cx.packers.near.contains(&from))
            && lane.closed_until <= cx.now
            && shard.root().is_some()
            && lane.relayed.try_spend(group.count() * shard.link_bytes(), pace, cx.now)
        {
            let chain = cx.view.chain.clone();
            let audience = group.iter().filter(|&peer| peer != from && chain.members().contains(peer));
            // From another place each time, or the same validators would always be served last.
            let mut audience = Vec::from_iter(audience);
            let first = rand::RngExt::random_range(&mut cx.rng, 0..audience.len().max(1));
            audience.rotate_left(first);
            cx.send_to_all(audience.into_iter(), Message::Shard(shard.clone()));
        }
    }

    /// Checks the signatures of the new batches among these together, which costs little more than one does.
    pub fn foresee<'a>(&mut self, cx: &Context, shards: impl Iterator<Item = (ValidatorId, &'a Shard)>) {
        let (mut claims, chain) = (BTreeMap::new(), &cx.view.chain);
        for (from, shard) in shards {
            let id = shard.label.id;
            if claims.len() < MOST_FORESEEN
                && !claims.contains_key(&id)
                && self.places.get(&id).is_none_or(|place| place.root.is_none())
                && let Some(run) = self.lanes.get_mut(&id.packer).and_then(|lane| lane.run(id.run))
                && !run.forgers.contains(&from)
                && let Some(root) = shard.root()
            {
                claims.insert(id, shard.claim(root, run.key, chain));
            }
        }
        let claims = Vec::from_iter(claims.into_values());
        if claims.len() > 1 && chain.scheme().verify_transfers(&claims) {
            self.foreseen = claims;
        }
    }

    /// Says whether its lane's key is known.
    pub fn on_shard(&mut self, cx: &mut Context, from: ValidatorId, shard: Shard, is_repair: bool) -> bool {
        let (label, id) = (shard.label, shard.label.id);
        let Some(lane) =
            self.lanes.get_mut(&id.packer).filter(|it| it.runs.iter().any(|it| it.number == id.run))
        else {
            return !cx.packers.near.contains(&id.packer);
        };
        let Some(bit) = 1u32.checked_shl(shard.index.into()) else { return true };
        let came = if is_repair { 0 } else { bit };
        let mut place = self.places.get_mut(&id);
        let is_cited = match &mut place {
            Some(Place { stage: Stage::Gathering(wait), shards, .. })
                if shards.iter().all(|it| it.index != shard.index) =>
            {
                wait.is_cited()
            }
            Some(place) => {
                if place.come & bit == 0 && shard.root().is_some_and(|root| place.has_version(&shard, root)) {
                    place.come |= came;
                    place.spare_decoding(shard);
                }
                return true;
            }
            None => false,
        };
        let is_first = place.as_ref().is_none_or(|place| place.root.is_none());
        let pace = Pace {
            per_second: cx.bounds.lane_bytes_s + cx.bounds.lane_bytes_s / QUOTA_SLACK_PART,
            burst: WINDOWS * cx.bounds.lane_flight,
        };
        let is_in_bounds = || {
            cx.packers.near.contains(&id.packer)
                && (cx.view.height < label.height + cx.bounds.lifetime
                    && label.height < cx.view.head + MOST_AHEAD)
                && lane.closed_until <= cx.now
                && lane.quota.left(pace, cx.now) > 0
                && lane.unpaid < WINDOWS * cx.bounds.lane_window
        };
        if is_first && !is_cited && !is_in_bounds() {
            return true;
        }
        let Some((run, root)) = lane.run(id.run).filter(|it| !it.forgers.contains(&from)).zip(shard.root())
        else {
            return true;
        };
        if !is_first {
            if !place.as_ref().is_some_and(|place| place.has_version(&shard, root)) {
                return true;
            }
        } else if let claim = shard.claim(root, run.key, &cx.view.chain)
            && !(self.foreseen.contains(&claim) || cx.view.chain.scheme().verify_transfers(&[claim]))
        {
            run.forgers.insert(from);
            return true;
        } else {
            let next = run.next.unwrap_or(id.number).max(id.number.saturating_sub(MOST_MISSED));
            run.next = Some(next.max(id.number.saturating_add(1)));
            // A cited batch may claim any height, and must still expire.
            let height = label.height.min(cx.view.head + MOST_AHEAD);
            for id in (next..id.number).chain([id.number]).map(|number| BatchId { number, ..id }) {
                self.places.entry(id).or_insert_with(|| {
                    lane.quota.spend(cx.bounds.charge(0), pace, cx.now);
                    Place::new(cx, height, Stage::Gathering(Wait::begin(cx, &mut self.repairs, id)))
                });
            }
            // A leader could otherwise use up a lane's quota, by citing its old batches.
            let rest = usize::from(label.bytes).saturating_sub(cx.bounds.charge(0));
            lane.quota.spend(if is_cited { 0 } else { rest }, pace, cx.now);
            lane.load.add(label.bytes.into(), cx.now);
            self.uncounted.extend((!is_repair).then_some((cx.now, id)));
            if let Some(place) = self.places.get_mut(&id) {
                (place.root, place.height) = (Some(root), height);
                place.set_unpaid(lane, label.bytes.into());
            }
        }
        if let Some(place) = self.places.get_mut(&id) {
            place.come |= came;
            place.shards.push(shard);
            if place.shards.len() == label.needed() {
                self.repairs.forget(id, std::mem::replace(&mut place.stage, Stage::Whole));
                self.checks.push(id, label.bytes.into(), cx.now, is_cited);
                cx.report.whole.push(id);
            }
        }
        true
    }

    /// The first shard of each batch has come by definition, so it counts for nothing.
    pub(super) fn count_losses(&mut self, cx: &Context) {
        while let Some((_, id)) = self.uncounted.pop_front_if(|(came, _)| *came + LATE <= cx.now) {
            if let Some((place, lane)) = self.places.get(&id).zip(self.lanes.get_mut(&id.packer))
                && let Some(dealt) =
                    place.shards.first().map(|first| u32::from(first.dealt.min(first.label.shards)))
            {
                lane.dealt.add(dealt.saturating_sub(1) as f32, cx.now);
                lane.lost.add(dealt.saturating_sub(place.come.count_ones()) as f32, cx.now);
            }
        }
    }
}
