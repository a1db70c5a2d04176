//! A node that has said that it holds proof of a fork reports nothing more as final, and gives no receipt.

use std::collections::BTreeMap;
use std::ops::Range;

use tessel_protocol::{Time, ValidatorId};

use super::{Findings, Promise, Run};
use crate::record::{Answer, Fact, Reply};
use crate::scenario::{Action, Fault};

/// A receipt's time is when its client had verified it, which is a little after the node gave it.
const RECEIPT_SLACK_SLOTS: u64 = 1;

pub(super) fn check(run: &Run, findings: &mut Findings) {
    let mut halts: BTreeMap<ValidatorId, Range<Time>> = BTreeMap::new();
    for entry in run.honest_entries() {
        let (who, at) = (entry.validator, entry.at);
        let halted = halts.get(&who).filter(|halt| halt.contains(&at));
        match (&entry.fact, halted) {
            (Fact::Accused { fork: true, .. }, None) => _ = halts.insert(who, at..forgets(run, who, at)),
            (Fact::Finalized(block), Some(halt)) => findings.violate(Promise::Halting, || {
                let (round, since, at) = (block.checkpoint.round, run.when(halt.start), run.when(at));
                format!("validator {who} halted at {since}, and called round {round} final at {at}")
            }),
            _ => {}
        }
    }
    let slack_ms = run.slots_ms(RECEIPT_SLACK_SLOTS) + run.record.clock_slack_ms;
    for &Answer { row, at, node, reply } in &run.record.answers {
        if let (Reply::Receipt { .. }, Some(halt)) = (reply, halts.get(&node))
            && (halt.start + slack_ms..halt.end).contains(&at)
        {
            findings.violate(Promise::Halting, || {
                let (since, at) = (run.when(halt.start), run.when(at));
                format!("validator {node} halted at {since}, and gave a receipt for row {row} at {at}")
            });
        }
    }
}

/// When the scenario next takes away the disk that holds a validator's evidence.
fn forgets(run: &Run, who: ValidatorId, halted: Time) -> Time {
    let replaces = |fault: &&Fault| {
        matches!(fault.action, Action::Wipe { .. } | Action::RestoreDisk { .. }) && fault.action.names(who)
    };
    let mut times = run.scenario.faults.iter().filter(replaces).map(|fault| run.record.start + fault.at_ms());
    times.find(|&at| at + super::FAULT_SLACK_MS >= halted).unwrap_or(Time(u64::MAX))
}
