//! S8: no clock, however it moves, lets an honest validator sign far ahead of its peers.

use super::{Findings, Promise, Run};
use crate::record::Fact;
use crate::scenario::Action;
use tessel_protocol::Chain;

/// A quorum may vote for the slot after its clocks', and S8 allows two more.
const MOST_LEAD_SLOTS: u32 = 3;

pub(super) fn check(run: &Run, chain: &Chain, findings: &mut Findings) {
    let Some(skew_ms) = quorums_skew_ms(run) else { return };
    for entry in run.honest_entries() {
        let slot = match entry.fact {
            Fact::Voted(vote) => vote.target().slot,
            Fact::Proposed(block) => block.slot,
            _ => continue,
        };
        let reached = chain.slot_at(entry.at + skew_ms + run.record.clock_slack_ms);
        if slot > reached + MOST_LEAD_SLOTS {
            let (who, when) = (entry.validator, run.when(entry.at));
            findings.violate(Promise::HonestSigning, || {
                format!(
                    "validator {who} signed for slot {slot} at {when}, with no quorum past slot {reached}"
                )
            });
        }
    }
}

/// How far ahead a whole quorum's clocks can have been. `None` if the liars are one by themselves.
fn quorums_skew_ms(run: &Run) -> Option<u64> {
    let furthest_ms = |validator| {
        let skews = run.scenario.faults.iter().filter_map(|fault| match fault.action {
            Action::ClockSkew { ms, .. } if fault.action.names(validator) => u64::try_from(ms).ok(),
            _ => None,
        });
        if run.is_honest(validator) { skews.max().unwrap_or(0) } else { u64::MAX }
    };
    let mut skews_ms: Vec<_> = run.scenario.ids().map(furthest_ms).collect();
    skews_ms.sort_unstable_by(|a, b| b.cmp(a));
    Some(skews_ms[run.scenario.quorum() - 1]).filter(|&ms| ms < u64::MAX)
}
