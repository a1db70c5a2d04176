//! A body is pruned only once its keepers have it, and never by one of them or by an archive.

use tessel_protocol::{Chain, Height, ValidatorId};
use tessel_replica::Era;

use super::{Findings, Promise, Run, finality::disks_replaced};
use crate::record::{Entry, Fact};

/// A keeper's word is good for eight slots, and the pruning may then wait for a slow disk.
const STALE_SLOTS: u64 = 16;

pub(super) fn check(run: &Run, chain: &Chain, findings: &mut Findings) {
    for Entry { at, validator, fact } in run.honest_entries() {
        let Fact::Pruned { heights, holders } = fact else { continue };
        let (first, last) = (heights.start, heights.end - 1);
        let (limits, what) = (run.scenario.shared_limits(), format!("heights {first} to {last}"));
        for era in Era::covering(&limits, heights.clone()) {
            let keepers = era.keepers(chain);
            // A liar may have confirmed anything, and a disk may have been lost just after it was confirmed.
            let may_have_confirmed = |keeper: &&ValidatorId| {
                holders.contains(keeper)
                    || !run.is_honest(**keeper)
                    || disks_replaced(run, **keeper)
                        .any(|lost| lost <= *at && *at <= lost + run.slots_ms(STALE_SLOTS))
            };
            let (confirmed, all) = (keepers.iter().filter(may_have_confirmed).count(), keepers.len());
            if keeps(run, chain, *validator, era.start()) {
                findings.violate(Promise::BlocksKept, || {
                    format!("validator {validator} pruned {what}, which it keeps")
                });
            } else if 2 * confirmed <= all {
                findings.violate(Promise::BlocksKept, || {
                    format!(
                        "validator {validator} pruned {what} when {confirmed} of their {all} keepers had them"
                    )
                });
            }
        }
    }
}

/// Whether a validator must never drop the body of this height.
pub(super) fn keeps(run: &Run, chain: &Chain, validator: ValidatorId, height: Height) -> bool {
    run.scenario.is_archive(validator)
        || Era::of(&run.scenario.shared_limits(), height).is_kept_by(chain, validator)
}
