//! Whom to ask for a body, of those who offer it.
//!
//! The quickest is chosen, allowing for what it is giving already. So one that drips gets few jobs, and those that have
//! failed share a few between them, however many they are and whatever they offer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessel_protocol::{Interval, ValidatorId};

use super::most_jobs;
use crate::context::Context;

/// Those whose last job failed have one job in so many, until they have given a body again.
const FAILED_SHARE: usize = 4;
const REMEMBERED_PEERS: usize = 8;
/// An answer that takes this much longer than its peer's quickest has waited in a queue.
const QUEUE_INTERVAL: Interval = Interval::from_millis(200);

#[derive(Default)]
pub(super) struct Suppliers {
    /// How long each took over a request of its last job. `None` if that failed.
    paces: BTreeMap<ValidatorId, Option<Duration>>,
    quickest: BTreeMap<ValidatorId, Duration>,
    /// The last to give a body that they are not keepers of. Among 1,200, a draw would seldom find an archive again.
    remembered: VecDeque<ValidatorId>,
}

impl Suppliers {
    /// The lowest is the best. `None` if it may have no job now. `busy` has the peer of each fetch that is under way.
    pub fn cost(
        &self,
        cx: &Context,
        peer: ValidatorId,
        is_keeper: bool,
        busy: &[ValidatorId],
    ) -> Option<Duration> {
        let slot = cx.chain.slot_duration();
        let pace = match self.paces.get(&peer) {
            Some(Some(pace)) => (*pace).max(slot / 1_000),
            Some(None)
                if busy.iter().filter(|it| self.has_failed(**it)).count() < most_jobs(cx) / FAILED_SHARE =>
            {
                slot
            }
            Some(None) => return None,
            None => slot / 200,
        };
        let jobs = busy.iter().filter(|it| **it == peer).count() as u32;
        Some(pace * (jobs + 1) * if is_keeper { 1 } else { 2 })
    }

    pub fn has_failed(&self, peer: ValidatorId) -> bool {
        self.paces.get(&peer) == Some(&None)
    }

    /// Says whether that was about as quick as the peer has ever been.
    pub fn on_given(&mut self, cx: &Context, peer: ValidatorId, pace: Duration) -> bool {
        self.paces.insert(peer, Some(pace));
        let quickest = self.quickest.entry(peer).or_insert(pace);
        // It creeps up, since a path may become longer for good.
        *quickest = pace.min(*quickest + cx.chain.slot_duration() / 4_000);
        pace <= *quickest + cx.chain.duration_of(QUEUE_INTERVAL)
    }

    pub fn on_failed(&mut self, peer: ValidatorId) {
        self.paces.insert(peer, None);
    }

    pub fn remember(&mut self, peer: ValidatorId) {
        self.remembered.retain(|other| *other != peer);
        self.remembered.push_front(peer);
        self.remembered.truncate(REMEMBERED_PEERS);
    }

    pub fn remembered(&self) -> impl Iterator<Item = ValidatorId> {
        self.remembered.iter().copied()
    }
}
