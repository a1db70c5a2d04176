//! L18: naming batches to the incumbent before it is blamed for them, since a packer may have shown it none, or others.
//!
//! The incumbent fetches what it lacks. Where it has another version it answers with a shard, which convicts the packer.

use tessel_protocol::ValidatorId;

use super::checking::CLOSED_SLOTS;
use super::{Gathering, Place, Stage};
use crate::bounds::Pace;
use crate::context::Context;
use crate::message::{MOST_NAMES, Message};
use crate::shard::{BatchId, Root, Shard};

/// In a second, a peer's names start one fetch and an even share of so many more.
const SHARED_FETCHES_S: usize = 512;
const BURST_S: usize = 4;

pub(super) fn fetching(cx: &Context) -> Pace {
    let per_second = 1 + SHARED_FETCHES_S / cx.view.chain.size();
    Pace { per_second, burst: BURST_S * per_second }
}

impl Place {
    /// A packer's own batches have no root noted.
    fn version(&self) -> Option<Root> {
        self.root.or_else(|| self.shards.first()?.root())
    }
}

impl Gathering {
    pub fn name(&self, cx: &mut Context, batches: &[BatchId], to: ValidatorId) {
        let names =
            Vec::from_iter(batches.iter().filter_map(|id| Some((*id, self.places.get(id)?.version()?))));
        names.chunks(MOST_NAMES).for_each(|names| cx.send(to, Message::Named(names.to_vec())));
    }

    /// Says whether their lanes' keys are all known. Only a name that starts a fetch costs its sender anything, so honest
    /// validators, who name the same batches, add their allowances up.
    pub fn on_named(&mut self, cx: &mut Context, from: ValidatorId, names: &[(BatchId, Root)]) -> bool {
        let (mut lacking, mut rival) = (Vec::new(), None);
        for &(id, root) in names.iter().filter(|_| cx.view.is_leading && cx.view.chain.has_incumbents()) {
            match self.places.get(&id) {
                Some(place) if place.root.is_some_and(|own| own != root) => {
                    rival = place.shards.first().cloned()
                }
                Some(Place { stage: Stage::Gathering(wait), .. }) if !wait.is_fresh() => lacking.push(id),
                Some(_) => {}
                None => lacking.push(id),
            }
        }
        if let Some(shard) = rival.filter(|shard| self.repairs.may_answer(cx, from, shard)) {
            cx.send(from, Message::Rival(shard));
        }
        lacking.retain(|_| self.repairs.named.entry(from).or_default().try_spend(1, fetching(cx), cx.now));
        // Or a place that a packer had made by an early name could expire just as the fetch begins.
        for id in &lacking {
            if let Some(place) = self.places.get_mut(id).filter(|place| place.root.is_none()) {
                place.height = place.height.max(cx.view.head);
            }
        }
        lacking.is_empty() || self.want(cx, &lacking, from, false)
    }

    /// P7: two signed versions of one batch close its lane.
    pub fn on_rival(&mut self, cx: &mut Context, shard: &Shard) {
        let id = shard.label.id;
        if cx.view.chain.has_incumbents()
            && let Some((own, root)) = self.places.get(&id).and_then(|place| place.root).zip(shard.root())
            && own != root
            && let Some(lane) = self.lanes.get_mut(&id.packer)
            && let Some(run) = lane.run(id.run)
            && cx.view.chain.scheme().verify_transfers(&[shard.claim(root, run.key, &cx.view.chain)])
        {
            lane.closed_until = cx.now + CLOSED_SLOTS * cx.view.chain.slot_duration();
            cx.report.convicted.push(id.packer);
        }
    }
}
