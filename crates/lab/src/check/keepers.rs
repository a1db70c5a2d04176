//! A body is pruned only once its keepers have it, and never by one of them or by an archive.

use std::collections::BTreeMap;

use tessel_protocol::{Chain, Height, ValidatorId};
use tessel_replica::Era;

use super::{Findings, Promise, Run, finality::disks_replaced};
use crate::epochs::Epochs;
use crate::record::{Entry, Fact};
use crate::seating::{keepers_in, recent_keepers};

/// A keeper's word is good for eight slots, and the pruning may then wait for a slow disk.
const STALE_SLOTS: u64 = 16;

pub(super) type LastPruned<'a> = BTreeMap<Era, &'a Chain>;

/// Returns, for each era, the epoch in which an honest validator last pruned it.
pub(super) fn check<'a>(run: &Run, epochs: &'a Epochs, findings: &mut Findings) -> LastPruned<'a> {
    let mut last_pruned = LastPruned::new();
    let mut chains = vec![epochs.first(); run.scenario.nodes()];
    for Entry { at, validator, fact } in run.honest_entries() {
        let chain = &mut chains[validator.index()];
        match fact {
            Fact::Started => *chain = epochs.first(),
            Fact::Entered { origin, .. } => *chain = epochs.begun_by(origin.hash).map_or(*chain, |it| it.0),
            _ => {}
        }
        let Fact::Pruned { heights, holders } = fact else { continue };
        let (first, last) = (heights.start, heights.end - 1);
        let (limits, what) = (run.scenario.shared_limits(), format!("heights {first} to {last}"));
        // A liar may have confirmed anything, and a disk may have been lost just after it was confirmed.
        let may_have_confirmed = |keeper: &&ValidatorId| {
            holders.contains(keeper)
                || !run.is_honest(**keeper)
                || disks_replaced(run, **keeper)
                    .any(|lost| lost <= *at && *at <= lost + run.slots_ms(STALE_SLOTS))
        };
        let flaw = |keepers: Vec<ValidatorId>| {
            let (confirmed, all) = (keepers.iter().filter(may_have_confirmed).count(), keepers.len());
            if run.scenario.is_archive(*validator) || keepers.contains(validator) {
                return Some(", which it keeps".into());
            }
            (2 * confirmed <= all).then(|| format!(" when {confirmed} of their {all} keepers had them"))
        };
        for era in Era::covering(&limits, heights.clone()) {
            last_pruned.insert(era, *chain);
            if let Some(flaws) = recent_keepers(era, chain).map(flaw).collect::<Option<Vec<String>>>() {
                findings.violate(Promise::BlocksKept, || {
                    format!("validator {validator} pruned {what}{}", flaws[0])
                });
            }
        }
    }
    last_pruned
}

/// Whether a validator must never drop the body of this height, being its keeper in every epoch from `since` on.
pub(super) fn keeps(run: &Run, epochs: &Epochs, validator: ValidatorId, height: Height, since: u32) -> bool {
    let era = Era::of(&run.scenario.shared_limits(), height);
    let is_keeper = |chain: &Chain| keepers_in(era, chain).contains(&validator);
    // A power cut may have taken the record of the last handovers.
    let since = epochs.chains().map(|chain| chain.epoch().number).max().unwrap_or(0).min(since);
    run.scenario.is_archive(validator)
        || epochs.chains().filter(|it| it.epoch().number >= since).all(is_keeper)
}
