//! Whom to ask for a body, of those who offer it.
//!
//! The quickest is chosen, allowing for what it is giving already, so one that drips gets few jobs. One that has failed
//! goes last, with one job at a time, after a pause that doubles up to as many slots as there are peers. So all liars
//! together waste about one job, and an honest peer that was away always gets its turn.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessel_protocol::{Interval, Time, ValidatorId};

use crate::context::Context;

const REMEMBERED_PEERS: usize = 8;
/// An answer that takes this much longer than its peer's quickest has waited in a queue.
const QUEUE_INTERVAL: Interval = Interval::from_millis(200);

#[derive(Default)]
struct Conduct {
    /// How long it took over a round trip of its last job that ended well, and of its quickest.
    paces: Option<(Duration, Duration)>,
    /// If it has failed since, when, and the pause that it was given.
    failure: Option<(Time, Duration)>,
}

#[derive(Default)]
pub(super) struct Suppliers {
    conducts: BTreeMap<ValidatorId, Conduct>,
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
        let (slot, jobs) = (cx.chain.slot_duration(), busy.iter().filter(|it| **it == peer).count() as u32);
        let pace = match self.conducts.get(&peer) {
            Some(&Conduct { failure: Some((at, pause)), .. }) => {
                return (jobs == 0 && cx.now.distance_to(at) >= pause).then_some(Duration::MAX);
            }
            Some(&Conduct { paces: Some((last, _)), .. }) => last.max(slot / 1_000),
            _ => slot / 200,
        };
        Some(pace * (jobs + 1) * if is_keeper { 1 } else { 2 })
    }

    pub fn has_failed(&self, peer: ValidatorId) -> bool {
        self.conducts.get(&peer).is_some_and(|conduct| conduct.failure.is_some())
    }

    /// Says whether that was about as quick as the peer has ever been.
    pub fn on_given(&mut self, cx: &Context, peer: ValidatorId, pace: Duration) -> bool {
        let conduct = self.conducts.entry(peer).or_default();
        // The quickest creeps up, since a path may become longer for good.
        let quickest =
            conduct.paces.map_or(pace, |(_, quickest)| pace.min(quickest + cx.chain.slot_duration() / 4_000));
        conduct.paces = Some((pace, quickest));
        pace <= quickest + cx.chain.duration_of(QUEUE_INTERVAL)
    }

    /// What it gave was true. Says whether it had failed before.
    pub fn on_checked(&mut self, peer: ValidatorId) -> bool {
        self.conducts.entry(peer).or_default().failure.take().is_some()
    }

    /// Jobs that fail together count once.
    pub fn on_failed(&mut self, cx: &Context, peer: ValidatorId) {
        let (slot, failure) = (cx.chain.slot_duration(), &mut self.conducts.entry(peer).or_default().failure);
        let pause = match *failure {
            Some((at, pause)) if cx.now.distance_to(at) < pause => return,
            Some((_, pause)) => (2 * pause).min(slot * cx.peers.others() as u32),
            None => slot / 2,
        };
        *failure = Some((cx.now, pause));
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
