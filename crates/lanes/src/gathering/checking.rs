//! Having whole batches checked. Signatures cost less the more are checked together, so they wait for each other,
//! unless a block waits for them.

use std::collections::VecDeque;
use std::time::Duration;

use tessel_ledger::{Batch, Unreadable};
use tessel_protocol::Time;

use super::{Gathering, Stage};
use crate::context::Context;
use crate::shard::BatchId;
use crate::work::Task;

/// A job begins with so much, which is 600 transfers, or once its first batch has waited so long.
const ENOUGH_BYTES: usize = 48_000;
const PATIENCE: Duration = Duration::from_millis(100);
const MOST_BYTES: usize = 2 * ENOUGH_BYTES;
/// P7: as long as a packer's turn.
pub(super) const CLOSED_SLOTS: u32 = 64;
const MOST_JOBS: usize = 3;
/// With every job under way and a batch waiting for so long, batches come faster than they are checked.
const LAG: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Checks {
    waiting: VecDeque<(BatchId, usize, Time)>,
    bytes: usize,
    jobs: usize,
    /// A leader has cited one that waits.
    is_awaited: bool,
}

impl Checks {
    pub fn push(&mut self, id: BatchId, bytes: usize, now: Time, is_cited: bool) {
        self.waiting.insert(if is_cited { 0 } else { self.waiting.len() }, (id, bytes, now));
        self.is_awaited |= is_cited;
        self.bytes += bytes;
    }

    /// The next block cites these, so they go before all others.
    pub fn hurry(&mut self, cited: &[BatchId]) {
        self.is_awaited = true;
        let cited = foldhash::HashSet::from_iter(cited);
        self.waiting.make_contiguous().sort_by_key(|(id, ..)| !cited.contains(id));
    }

    fn oldest(&self) -> Option<Time> {
        self.waiting.iter().map(|&(.., since)| since).min()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.waiting.front().filter(|_| self.jobs < MOST_JOBS).map(|&(.., since)| since + PATIENCE)
    }

    fn is_due(&self, cx: &Context) -> bool {
        let is_urgent = self.is_awaited || (cx.view.is_leading && self.jobs == 0);
        self.deadline().is_some_and(|due| due <= cx.now || is_urgent || self.bytes >= ENOUGH_BYTES)
    }
}

impl Gathering {
    pub fn is_lagging(&self, cx: &Context) -> bool {
        self.checks.oldest().is_some_and(|since| since + tessel_ledger::dbg::v("lag", 200) <= cx.now)
    }

    /// How much longer than for company the oldest unchecked batch has waited.
    pub fn overdue_ms(&self, cx: &Context) -> u64 {
        self.checks.oldest().map_or(0, |since| cx.now.since(since + PATIENCE))
    }

    pub(super) fn check(&mut self, cx: &mut Context) {
        while self.checks.is_due(cx) {
            let (mut batches, left) = (Vec::new(), self.checks.bytes.saturating_sub(MOST_BYTES));
            while self.checks.bytes > left
                && let Some((id, bytes, _)) = self.checks.waiting.pop_front()
            {
                self.checks.bytes -= bytes;
                let place = self.places.get(&id).filter(|place| matches!(place.stage, Stage::Whole));
                batches.extend(place.map(|place| place.shards.clone()));
            }
            self.checks.jobs += 1; tessel_ledger::dbg::add("checked", batches.iter().map(|it| it[0].label.bytes as usize).sum::<usize>()/78); tessel_ledger::dbg::add("batches", batches.len());
            cx.work(Task::Check { batches, state: cx.view.state.clone(), closed: cx.view.closed });
        }
        self.checks.is_awaited &= !self.checks.waiting.is_empty();
    }

    pub fn on_checked(&mut self, cx: &mut Context, verdicts: Vec<(BatchId, Result<Batch, Unreadable>)>) {
        self.checks.jobs -= 1;
        for (id, verdict) in verdicts {
            let Some(place) = self.places.get_mut(&id).filter(|it| matches!(it.stage, Stage::Whole)) else {
                continue;
            };
            match verdict {
                Ok(batch) => self.hold(cx, id, batch),
                Err(Unreadable::Unnumbered(number)) => {
                    place.stage = Stage::Unnumbered(number);
                    // A validator that is level has every account that an honest node names, so it may complain (C4).
                    cx.report.gone.extend((!cx.view.is_behind).then_some(id));
                }
                Err(Unreadable::Malformed) => {
                    place.stage = Stage::Over;
                    cx.report.gone.push(id);
                    let until = cx.now + CLOSED_SLOTS * cx.view.chain.slot_duration();
                    self.lanes.entry(id.packer).and_modify(|lane| lane.closed_until = until);
                }
            }
        }
    }
}
