//! E13: which forks halt.
//!
//! Keys that have left can sign a fork at any later time, and nothing in it tells it from one that was signed then and
//! hidden. So a fork halts while its culprits are a third of the set, and for a while after. `spec/checks/Halting.tla`
//! has the same test, and journal/345 the proof that no test serves both cases.

use super::FROZEN_EPOCHS;
use crate::{Chain, Epoch, Members, Signers, Slot};

/// A smaller set changes by more than one in a hundred at a handover, so it can be gone long before a deposit thaws.
const LARGE_SET: usize = 100;

/// Whether all but so many of `then` make its quorum, with the liars whom `now` can bear.
fn is_outlived(then: &Members, staying: usize, now: &Members) -> bool {
    then.size() - staying + now.size() - now.quorum() >= then.quorum()
}

impl Epoch {
    /// The slot of its origin.
    pub fn slot(&self) -> Slot {
        Slot(self.beat.0 / u32::from(self.parameters.blocks_per_slot))
    }
}

impl Chain {
    /// Whether a fork of an earlier epoch no longer halts. `culprits` signed both of its certificates. Once that holds, it
    /// holds in every later epoch.
    pub fn is_spent(&self, epoch: u32, culprits: &Signers) -> bool {
        let mut epochs = self.epochs_from(epoch);
        let Some(then) = epochs.next() else { return false };
        let frozen_slots = u64::from(then.parameters.epoch_slots) * u64::from(FROZEN_EPOCHS);
        let (mut staying, mut seated_culprits) = (then.members.numbers().to_vec(), culprits.count());
        let (mut size, mut few_since) = (then.members.size(), None);
        epochs.any(|now| {
            if std::mem::replace(&mut size, now.members.size()) + now.newcomers.len() > size {
                // A number is vacant for an epoch at least between two holders.
                staying.retain(|&number| now.members.contains(number));
                seated_culprits = staying.iter().filter(|&&number| culprits.contains(number)).count();
            }
            if 3 * seated_culprits >= size {
                few_since = None;
                return false;
            }
            let since: &Epoch = few_since.get_or_insert(now);
            let has_thawed = now.number - since.number >= FROZEN_EPOCHS
                && u64::from(now.slot().0) >= u64::from(since.slot().0) + frozen_slots;
            has_thawed
                || (then.members.size() < LARGE_SET
                    && is_outlived(&then.members, staying.len(), &now.members))
        })
    }

    /// The same chain without the handovers from the first that is dated after this slot. Whoever did not see them happen
    /// judges a fork by this, since two thirds can sign a month of handovers in a second.
    pub fn as_of(&self, slot: Slot) -> Self {
        let early = self.epochs_from(1).find(|epoch| epoch.slot() > slot);
        early.and_then(|it| self.in_epoch(it.number - 1)).unwrap_or_else(|| self.clone())
    }
}
