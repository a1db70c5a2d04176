//! No peer costs an honest node more than it may. The simulator's meter does the counting.

use super::{Findings, Promise, Run};
use crate::record::Fact;

pub(super) fn check(run: &Run, findings: &mut Findings) {
    for entry in run.honest_entries() {
        if let Fact::Overspent(words) = &entry.fact {
            let (who, when) = (entry.validator, run.when(entry.at));
            findings.violate(Promise::Resources, || format!("validator {who} at {when}: {words}"));
        }
    }
}
